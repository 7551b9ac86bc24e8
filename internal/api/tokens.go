package api

import (
	"cmp"
	"context"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (s *server) registerTokenOperations(r *router) {
	register(r, operation{
		id: "create-token", route: "POST /v1/tokens", summary: "Create a token",
		access: accessAdmin, bodyType: reflect.TypeFor[client.TokenSpec](),
	}, s.createToken)
	register(r, operation{id: "list-tokens", route: "GET /v1/tokens", summary: "List tokens, without secrets", access: accessAdmin}, s.listTokens)
	register(r, operation{id: "revoke-token", route: "DELETE /v1/tokens/{id}", summary: "Revoke a token", access: accessAdmin}, s.revokeToken)
	register(r, operation{id: "get-identity", route: "GET /v1/identity", summary: "Describe the caller's token", isLookup: true, outageAccess: outageAccessAlways}, s.getIdentity)
}

// bodyInput is the input of an operation that has only a body.
type bodyInput struct {
	RawBody []byte
}

type createTokenOutput struct {
	CacheControl string `header:"Cache-Control"`
	Body         client.CreatedToken
}

// createToken takes no Idempotency-Key: a replayed success would come with a
// new secret that the store does not know.
func (s *server) createToken(ctx context.Context, caller *wire.Token, input *bodyInput) (*createTokenOutput, error) {
	var spec client.TokenSpec
	if err := document.DecodeJSON(input.RawBody, &spec); err != nil {
		return nil, err
	}
	if err := cmp.Or(topology.ValidateID("id", spec.ID), validateTokenLimits(&spec), validateTokenExpiry(spec.ExpiresAt)); err != nil {
		return nil, err
	}
	bearer, record := token.Generate(spec.ID, spec.Role)
	record.DepotIds, record.Labels, record.Group = spec.Depots, spec.Labels, spec.Group
	if spec.Group != "" {
		bearer = ""
	}
	if spec.ExpiresAt != nil {
		record.ExpiresUnixMicros = spec.ExpiresAt.UnixMicro()
	}
	if err := s.saveToken(ctx, caller, record, nil); err != nil {
		return nil, err
	}
	return &createTokenOutput{CacheControl: "no-store", Body: client.CreatedToken{TokenSpec: spec, Bearer: bearer}}, nil
}

// saveToken takes signOn for a person's token, and otherwise nil.
func (s *server) saveToken(ctx context.Context, caller, record *wire.Token, signOn *wire.SignOn) error {
	_, err := s.writeStore(ctx, caller, WriteParameters{}, &wire.Write{Change: &wire.Write_CreateToken{CreateToken: record}, SignOn: signOn})
	if err == nil {
		s.directory.waitUntil(ctx, func(d *directory) bool {
			return slices.Equal(d.tokens[record.Id].GetSecretSha256(), record.SecretSha256)
		})
	}
	return err
}

// validateTokenLimits refuses an empty limit, which the store would read as none.
func validateTokenLimits(spec *client.TokenSpec) error {
	const message = "is empty; omit it for a token without this limit"
	switch {
	case spec.Depots != nil && len(spec.Depots) == 0:
		return invalid.Errorf("depots", "", message)
	case spec.Labels != nil && len(spec.Labels) == 0:
		return invalid.Errorf("labels", "", message)
	}
	return nil
}

func validateTokenExpiry(expiresAt *time.Time) error {
	if expiresAt != nil && !expiresAt.After(time.Now()) {
		return invalid.Errorf("expires_at", expiresAt.Format(time.RFC3339), "is in the past")
	}
	return nil
}

func (s *server) revokeToken(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	if err := token.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	response, err := s.applyWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_RevokeTokenId{RevokeTokenId: input.ID}})
	if err == nil && !input.DryRun {
		s.lease.completeRevocation(ctx, &response.Body)
	}
	return response, err
}

func (s *server) listTokens(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.TokenList], error) {
	entries, err := s.readDirectory(ctx, caller)
	if err != nil {
		return nil, err
	}
	tokens := convertAll(entries.Tokens, convertToken)
	slices.SortFunc(tokens, func(a, b client.Token) int { return strings.Compare(a.ID, b.ID) })
	return &output[client.TokenList]{client.TokenList{Tokens: tokens}}, nil
}

func (s *server) getIdentity(ctx context.Context, caller *wire.Token, _ *struct{}) (*output[client.Token], error) {
	if !s.store.IsDirectoryFresh() {
		if err := s.checkCutOff(fetchSummaries(ctx, s.directory.getLatest())); err != nil {
			return nil, err
		}
	}
	return &output[client.Token]{convertToken(caller)}, nil
}

func convertToken(record *wire.Token) client.Token {
	converted := client.Token{TokenSpec: client.TokenSpec{ID: record.Id, Role: record.Role, Depots: record.DepotIds, Labels: record.Labels, Group: record.Group}}
	converted.Disabled = record.IsDisabled
	if record.CreatedUnixMicros != 0 {
		converted.CreatedAt = time.UnixMicro(record.CreatedUnixMicros).UTC()
	}
	if record.ExpiresUnixMicros != 0 {
		converted.ExpiresAt = new(clampTime(time.UnixMicro(record.ExpiresUnixMicros).UTC()))
	}
	return converted
}
