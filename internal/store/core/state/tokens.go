package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxTokenCount limits the tokens of a cluster.
const MaxTokenCount = 5_000

func isAdmin(caller *wire.Token) bool {
	return caller.Role == token.RoleAdmin
}

// credential is a wire.Caller, wire.Write or wire.Read.
type credential interface {
	GetTokenId() string
	GetTokenFingerprint() uint64
}

// authenticate compares the fingerprint too, because a rotation gives the id of a revoked token to a new one.
func (s *State) authenticate(request credential) (*wire.Token, *wire.Refusal) {
	tokenID, fingerprint := request.GetTokenId(), request.GetTokenFingerprint()
	caller := s.tokens[tokenID]
	if caller == nil || fingerprint != 0 && fingerprint != caller.GetFingerprint() {
		return nil, refuse(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "is unknown or revoked")
	}
	if caller.IsDisabled {
		return nil, refuse(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "%s", wire.DisabledTokenMessage)
	}
	if caller.HasExpired(s.clock.unixMicros) {
		return nil, refuse(wire.Refusal_CODE_UNAUTHENTICATED, "token", tokenID, "has expired")
	}
	return caller, nil
}

// AuthorizeBackup returns nil if the caller may download a backup. It is read-only.
func (s *State) AuthorizeBackup(request *wire.Caller) *wire.Refusal {
	caller, refusal := s.authenticate(request)
	if refusal == nil && !isAdmin(caller) {
		return refuse(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; this operation needs the role admin", caller.Role)
	}
	return refusal
}

// AuthorizeMembershipChange returns nil if the caller may add, remove or forget a node. It is read-only.
func (s *State) AuthorizeMembershipChange(request *wire.Caller) *wire.Refusal {
	refusal := s.AuthorizeBackup(request)
	if refusal == nil && s.recovery.Restricts(request.TokenId) {
		return refuse(wire.Refusal_CODE_FORBIDDEN, "token", request.TokenId, "%s", s.recovery.ExplainRestriction())
	}
	return refusal
}

func (s *State) canAccessDepot(caller *wire.Token, depotID string) bool {
	return caller.CanAccessDepot(depotID, s.getLastSummary(depotID).getLabels())
}

// coversScope reports whether the token's limits include every depot that scope
// selects. A label scope must imply the token's labels, because depots that are
// added later join it.
func (s *State) coversScope(caller *wire.Token, scope *wire.Scope) bool {
	switch {
	case !caller.IsLimited():
		return true
	case scope.Charger != "":
		isAccessible := func(depot *depot) bool { return depot != nil && s.canAccessDepot(caller, depot.id) }
		charger := s.chargers.getCharger(scope.Charger)
		return isAccessible(charger.configuredDepot) && isAccessible(charger.countingDepot)
	case scope.Depot != "":
		return s.canAccessDepot(caller, scope.Depot)
	default:
		return hasLabels(scope.Labels, caller.Labels)
	}
}

// authorizeRule checks that the caller may put, replace or delete rule.
func (s *State) authorizeRule(caller *wire.Token, rule *wire.Rule) *wire.Refusal {
	const code = wire.Refusal_CODE_FORBIDDEN
	if !isAdmin(caller) && caller.Role != rule.Tier {
		return refuse(code, "tier", rule.Tier, "token %s has the role %s", caller.Id, caller.Role)
	}
	if !s.coversScope(caller, rule.Scope) {
		return refuse(code, "scope", "", "is outside the depots to which token %s is limited", caller.Id)
	}
	return nil
}

// canSeeRule reports whether rule concerns any depot that the caller may access.
func (s *State) canSeeRule(caller *wire.Token, rule *wire.Rule) bool {
	return rule.Scope.Fleet || s.coversScope(caller, rule.Scope) ||
		slices.ContainsFunc(s.appendTargetDepots(nil, s.resolveRule(rule)), func(depot *depot) bool {
			return s.canAccessDepot(caller, depot.id)
		})
}

func (s *State) createToken(write *wire.Write, created *wire.Token) *wire.WriteResult {
	var refusal *wire.Refusal
	switch {
	case s.tokens[created.Id] != nil:
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "id", created.Id, "a token with this id exists")
	case len(s.tokens) >= MaxTokenCount && len(s.tokens)-len(s.listPersonalTokens()) >= MaxTokenCount:
		refusal = refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", created.Id, "exceeds the limit of %d tokens", MaxTokenCount)
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.addToken(created)
	s.recordAudit(write.TokenId, actionCreateToken, created.Id)
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) addToken(created *wire.Token) {
	s.revision++
	s.tokens[created.Id] = created
	s.trustLaterToken(created.Id)
	s.effects.DirectoryChanged = true
}

func (s *State) revokeToken(write *wire.Write, id string) *wire.WriteResult {
	var refusal *wire.Refusal
	switch {
	case s.tokens[id] == nil && slices.Contains(s.recovery.GetRevokedTokenIds(), id):
		return &wire.WriteResult{Version: s.revision} // The admin repeats the lost revocations, and a node was sooner.
	case s.tokens[id] == nil:
		refusal = refuse(wire.Refusal_CODE_NOT_FOUND, "id", id, "no such token")
	case !s.hasOtherAdmin(id):
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "id", id, "is the last admin token; create another one first")
	case !s.hasOtherPermanentAdmin(id):
		refusal = refuse(wire.Refusal_CODE_CONFLICT, "id", id, "is the last admin token that does not expire; create another one first")
	}
	if refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	s.rememberRevokedToken(s.tokens[id].GetFingerprint())
	s.deleteToken(write.TokenId, s.tokens[id])
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) deleteToken(callerID string, revoked *wire.Token) {
	s.removeToken(revoked)
	s.recordAudit(callerID, actionRevokeToken, revoked.Id)
	s.removeDerivedTokens(revoked)
}

func (s *State) removeToken(removed *wire.Token) {
	s.keys.ForgetToken(removed.GetFingerprint())
	delete(s.tokens, removed.Id)
	s.effects.DirectoryChanged = true
}

func (s *State) hasOtherAdmin(tokenID string) bool {
	for _, other := range s.tokens {
		if other.Id != tokenID && isAdmin(other) && !other.IsDisabled {
			return true
		}
	}
	return false
}

// hasOtherPermanentAdmin matters because nothing could create a token once the last admin's has expired. A group's
// token does not count, since it depends on the identity provider.
func (s *State) hasOtherPermanentAdmin(tokenID string) bool {
	for _, other := range s.tokens {
		if other.Id != tokenID && isAdmin(other) && !other.IsDisabled && other.ExpiresUnixMicros == 0 && other.Group == "" {
			return true
		}
	}
	return false
}
