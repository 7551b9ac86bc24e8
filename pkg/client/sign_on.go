package client

import (
	"context"
	"net/http"
)

// SignOnSettings says where a person signs on.
type SignOnSettings struct {
	// AuthorizationURL is empty without single sign-on. A client adds redirect_uri, state, nonce, code_challenge and code_challenge_method to its query.
	AuthorizationURL string `json:"authorization_url,omitempty"`
}

// SignOnRequest has either an ID token of the cluster's OpenID Connect client, or the four fields of an authorization code.
type SignOnRequest struct {
	IDToken      string `json:"id_token,omitempty"`
	Code         string `json:"code,omitempty"`
	CodeVerifier string `json:"code_verifier,omitempty"`
	RedirectURI  string `json:"redirect_uri,omitempty"`
	Nonce        string `json:"nonce,omitempty"`
	// Role selects one of the person's roles. It is empty for the most privileged.
	Role string `json:"role,omitempty"`
}

// GetSignOnSettings needs no token.
func (c *Client) GetSignOnSettings(ctx context.Context) (*SignOnSettings, error) {
	return fetchJSON[SignOnSettings](ctx, c, newGetRequest("/v1/sign-on", nil))
}

// SignOn needs no token, and returns one for the person. It is not retried, since a code is valid once.
func (c *Client) SignOn(ctx context.Context, signOn SignOnRequest) (*CreatedToken, error) {
	return fetchJSON[CreatedToken](ctx, c, request{method: http.MethodPost, path: "/v1/sign-on", body: signOn, singleAttempt: true})
}

// SignOut revokes the client's token, which must be from SignOn.
func (c *Client) SignOut(ctx context.Context) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, request{method: http.MethodDelete, path: "/v1/identity", singleAttempt: true})
}
