package access

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

// MaxTokenDepotCount limits the depots that a token names.
const MaxTokenDepotCount = 1_000

// ValidateToken checks all of a new token that does not depend on the state.
func ValidateToken(created *wire.Token) error {
	err := topology.ValidateLabels("labels", created.GetLabels())
	maxDepotCount := topology.MaxDepotCount // A person has the depots of several tokens.
	if !created.IsPersonal() {
		maxDepotCount, err = MaxTokenDepotCount, cmp.Or(topology.ValidateID("id", created.GetId()), err)
	}
	switch {
	case err != nil:
		return err
	case !slices.Contains(token.Roles, created.Role):
		return invalid.Errorf("role", created.Role, "must be one of %v", token.Roles)
	case IsAdmin(created) && created.IsLimited():
		return invalid.Errorf("role", created.Role, "cannot be limited to depots or labels")
	case len(created.SecretSha256) != sha256.Size:
		return invalid.Errorf("secret_sha256", "", "must have %d bytes", sha256.Size)
	case len(created.DepotIds) > maxDepotCount:
		return invalid.Errorf("depots", len(created.DepotIds), "exceeds the limit of %d depots", maxDepotCount)
	}
	for _, id := range created.DepotIds {
		if err := topology.ValidateID("depots", id); err != nil {
			return err
		}
	}
	return validateSignOnFields(created)
}

// MaxTokenCount limits the tokens of a cluster.
const MaxTokenCount = 5_000

// IsAdmin reports whether the token has the role admin.
func IsAdmin(caller *wire.Token) bool {
	return caller.Role == token.RoleAdmin
}

// Credential is a wire.Caller, wire.Write or wire.Read.
type Credential interface {
	GetTokenId() string
	GetTokenFingerprint() uint64
}

// AuthenticateAt compares the fingerprint too, because a rotation gives the id of a revoked token to a new one.
func (t *Table) AuthenticateAt(request Credential, unixMicros int64) (*wire.Token, *wire.Refusal) {
	tokenID, fingerprint := request.GetTokenId(), request.GetTokenFingerprint()
	caller := t.Tokens[tokenID]
	if caller == nil || fingerprint != 0 && fingerprint != caller.GetFingerprint() {
		return nil, refusals.Newf(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "is unknown or revoked")
	}
	if caller.IsDisabled {
		return nil, refusals.Newf(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "%s", wire.DisabledTokenMessage)
	}
	if caller.HasExpired(unixMicros) {
		return nil, refusals.Newf(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "has expired")
	}
	return caller, nil
}

// CanAccessDepot goes by the depot's last labels.
func (t *Table) CanAccessDepot(caller *wire.Token, depotID string) bool {
	return caller.CanAccessDepot(depotID, t.Fleet.GetLastSummary(depotID).GetLabels())
}

// CoversScope reports whether the token's limits include every depot that scope
// selects. A label scope must imply the token's labels, because depots that are
// added later join it.
func (t *Table) CoversScope(caller *wire.Token, scope *wire.Scope) bool {
	switch {
	case !caller.IsLimited():
		return true
	case scope.Charger != "":
		isAccessible := func(depot *fleet.Depot) bool { return depot != nil && t.CanAccessDepot(caller, depot.ID) }
		charger := t.Fleet.Chargers.GetCharger(scope.Charger)
		return isAccessible(charger.ConfiguredDepot) && isAccessible(charger.CountingDepot)
	case scope.Depot != "":
		return t.CanAccessDepot(caller, scope.Depot)
	default:
		return fleet.HasLabels(scope.Labels, caller.Labels)
	}
}

// AuthorizeRule checks that the caller may put, replace or delete rule.
func (t *Table) AuthorizeRule(caller *wire.Token, rule *wire.Rule) *wire.Refusal {
	const code = wire.Refusal_CODE_FORBIDDEN
	if !IsAdmin(caller) && caller.Role != rule.Tier {
		return refusals.Newf(code, "tier", rule.Tier, "token %s has the role %s", caller.Id, caller.Role)
	}
	if !t.CoversScope(caller, rule.Scope) {
		return refusals.Newf(code, "scope", "", "is outside the depots to which token %s is limited", caller.Id)
	}
	return nil
}

// CheckTokenCreation takes a token that ValidateToken accepts.
func (t *Table) CheckTokenCreation(created *wire.Token) (refusal *wire.Refusal) {
	switch {
	case t.Tokens[created.Id] != nil:
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", created.Id, "a token with this id exists")
	case len(t.Tokens) >= MaxTokenCount && len(t.Tokens)-len(t.ListPersonalTokens()) >= MaxTokenCount:
		refusal = refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", created.Id, "exceeds the limit of %d tokens", MaxTokenCount)
	}
	return refusal
}

// CheckTokenRevocation keeps the cluster from losing its last admin.
func (t *Table) CheckTokenRevocation(id string) (refusal *wire.Refusal) {
	switch {
	case t.Tokens[id] == nil:
		refusal = refusals.Newf(wire.Refusal_CODE_NOT_FOUND, "id", id, "no such token")
	case !t.hasOtherAdmin(id):
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", id, "is the last admin token; create another one first")
	case !t.hasOtherPermanentAdmin(id):
		refusal = refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", id, "is the last admin token that does not expire; create another one first")
	}
	return refusal
}

func (t *Table) hasOtherAdmin(tokenID string) bool {
	for _, other := range t.Tokens {
		if other.Id != tokenID && IsAdmin(other) && !other.IsDisabled {
			return true
		}
	}
	return false
}

// hasOtherPermanentAdmin matters because nothing could create a token once the last admin's has expired. A group's
// token does not count, since it depends on the identity provider.
func (t *Table) hasOtherPermanentAdmin(tokenID string) bool {
	for _, other := range t.Tokens {
		if other.Id != tokenID && IsAdmin(other) && !other.IsDisabled && other.ExpiresUnixMicros == 0 && other.Group == "" {
			return true
		}
	}
	return false
}
