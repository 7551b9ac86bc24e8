package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// TokenSpec is what a token may do.
type TokenSpec struct {
	ID   string `json:"id"`
	Role string `json:"role" enum:"admin,safety,utility,operator,meter,viewer"`
	// If Depots or Labels is set, the token is limited to the listed depots and
	// to those that have all the labels. Each must be nil or have an element.
	Depots []string          `json:"depots,omitzero"`
	Labels map[string]string `json:"labels,omitzero"`
	// Group, if set, gives the token no secret. Members of that group get its rights at a single sign-on.
	Group string `json:"group,omitempty" doc:"If set, the token has no secret, and members of this group get its rights at a single sign-on."`
	// ExpiresAt is nil for a token that does not expire.
	ExpiresAt *time.Time `json:"expires_at,omitempty"`
}

// Token describes a token without its secret.
type Token struct {
	TokenSpec
	CreatedAt time.Time `json:"created_at,omitzero"`
	// Disabled is set from a restore that may have lost its revocation until EnableTokens.
	Disabled bool `json:"disabled,omitempty"`
}

// TokenList has all tokens, in id order.
type TokenList struct {
	Tokens []Token `json:"tokens"`
}

// CreatedToken is the only response that contains a secret.
type CreatedToken struct {
	TokenSpec
	// Bearer is the value for the Authorization header. It is empty for a group's token.
	Bearer string `json:"token,omitempty"`
}

// CreateToken creates a token. It is not retried, since each attempt has a new
// secret. After ErrOutcomeUnknown, revoke the id and create it again.
func (c *Client) CreateToken(ctx context.Context, spec TokenSpec) (*CreatedToken, error) {
	return fetchJSON[CreatedToken](ctx, c, request{method: http.MethodPost, path: "/v1/tokens", body: spec, singleAttempt: true})
}

// ListTokens returns all tokens.
func (c *Client) ListTokens(ctx context.Context) (*TokenList, error) {
	return fetchJSON[TokenList](ctx, c, newGetRequest("/v1/tokens", nil))
}

// GetOwnToken describes the client's token.
func (c *Client) GetOwnToken(ctx context.Context) (*Token, error) {
	return fetchJSON[Token](ctx, c, newGetRequest("/v1/identity", nil))
}

// RevokeToken deletes a token. No api node accepts it after the result's CompletesInSeconds.
func (c *Client) RevokeToken(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, "/v1/tokens/"+url.PathEscape(id), nil, options))
}
