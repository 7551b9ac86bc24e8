package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/api/signon"
	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// signOnsPerSecond bounds what callers without a token cost this node, the store and the identity provider.
	signOnsPerSecond = 20
	signOnTimeout    = 9 * time.Second
)

// registerSignOn adds the only endpoints that take no token, and sign-out.
func (s *server) registerSignOn(r *router, mux *http.ServeMux) {
	register(r, operation{id: "sign-out", route: "DELETE /v1/identity", summary: "Revoke the caller's token, if it is from a single sign-on"}, s.signOut)
	limiter := rate.NewLimiter(signOnsPerSecond, signOnsPerSecond)
	handle := func(route string, respond func(context.Context, io.Reader) (any, error)) {
		mux.HandleFunc(route, func(w http.ResponseWriter, request *http.Request) {
			w.Header().Set(client.OriginHeader, "api")
			w.Header().Set("Cache-Control", "no-store")
			if s.signOn != nil && !limiter.Allow() {
				writeProblem(w, newProblem(http.StatusTooManyRequests, "this api node has too many sign-ons at once"))
				return
			}
			ctx, cancel := context.WithTimeout(request.Context(), signOnTimeout)
			defer cancel()
			_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(signOnTimeout)) // Without it, the server's own timeout applies.
			result, err := respond(ctx, request.Body)
			if errors.Is(err, signon.ErrProviderUnavailable) {
				s.node.Logger.Warn("single sign-on failed", "error", err)
				err = newProblem(http.StatusBadGateway, signon.ErrProviderUnavailable.Error())
			}
			if err != nil {
				writeProblem(w, s.convertError("sign-on", err))
				return
			}
			content, err := json.Marshal(result)
			writeContent(w, "application/json", content, err)
		})
	}
	handle("GET /v1/sign-on", s.getSignOnSettings)
	handle("POST /v1/sign-on", s.signOnPerson)
}

func (s *server) getSignOnSettings(ctx context.Context, _ io.Reader) (_ any, err error) {
	var settings client.SignOnSettings
	if s.signOn != nil {
		settings.AuthorizationURL, err = s.signOn.GetAuthorizationURL(ctx)
	}
	return settings, err
}

func readSignOnRequest(body io.Reader) (*client.SignOnRequest, error) {
	content, err := io.ReadAll(io.LimitReader(body, smallBodyBytes+1))
	if err != nil || len(content) > smallBodyBytes {
		return nil, newFieldProblem(http.StatusBadRequest, "body", "", "must arrive in time, and have at most %d bytes", smallBodyBytes)
	}
	request := new(client.SignOnRequest)
	if err := document.DecodeJSON(content, request); err != nil {
		return nil, err
	}
	codeFields := []string{request.Code, request.CodeVerifier, request.RedirectURI, request.Nonce}
	if request.IDToken == "" && slices.Contains(codeFields, "") || request.IDToken != "" && slices.Max(codeFields) != "" {
		return nil, invalid.Errorf("id_token", "", "or all of code, code_verifier, redirect_uri and nonce must be given, but not both")
	}
	return request, nil
}

func (s *server) signOnPerson(ctx context.Context, body io.Reader) (any, error) {
	if s.signOn == nil {
		return nil, newProblem(http.StatusNotFound, "this api node has no --oidc-issuer")
	}
	request, err := readSignOnRequest(body)
	if err != nil {
		return nil, err
	}
	if !s.store.IsDirectoryFresh() { // A code can be redeemed only once.
		return nil, newProblem(http.StatusServiceUnavailable, "the node reaches no store leader, so it cannot create a token")
	}
	person, err := s.signOn.VerifyPerson(ctx, request)
	if errors.Is(err, signon.ErrProviderUnavailable) {
		return nil, err
	}
	if err != nil {
		return nil, newProblem(http.StatusUnauthorized, err.Error())
	}
	tokens := s.directory.getLatest().tokens
	bearer, record, err := s.signOn.CreateToken(person, request.Role, maps.Values(tokens))
	if err != nil {
		return nil, newProblem(http.StatusForbidden, err.Error())
	}
	signOn := &wire.SignOn{IssuedUnixMicros: person.IssueTime.UnixMicro()}
	for _, id := range record.GroupTokenIds {
		signOn.GroupFingerprints = append(signOn.GroupFingerprints, tokens[id].GetFingerprint())
	}
	if err := s.saveToken(ctx, tokens[record.GroupTokenIds[0]], record, signOn); err != nil {
		return nil, err
	}
	s.node.Logger.Info("a person has signed on", "token_id", record.Id, "role", record.Role, "group_token_ids", record.GroupTokenIds)
	return client.CreatedToken{TokenSpec: convertToken(record).TokenSpec, Bearer: bearer}, nil
}

func (s *server) signOut(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.WriteResult], error) {
	if !caller.IsPersonal() {
		return nil, newFieldProblem(http.StatusConflict, "token", caller.Id, "is not from a single sign-on, so only an admin revokes it")
	}
	return s.revokeToken(ctx, caller, &actionInput{ID: caller.Id})
}
