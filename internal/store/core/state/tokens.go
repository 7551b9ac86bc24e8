package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

func (s *State) authenticate(request access.Credential) (*wire.Token, *wire.Refusal) {
	return s.access.AuthenticateAt(request, s.rules.Clock.UnixMicros)
}

// AuthorizeBackup returns nil if the caller may download a backup. It is read-only.
func (s *State) AuthorizeBackup(request *wire.Caller) *wire.Refusal {
	caller, refusal := s.authenticate(request)
	if refusal == nil && !access.IsAdmin(caller) {
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", caller.Id, "has the role %s; this operation needs the role admin", caller.Role)
	}
	return refusal
}

// AuthorizeMembershipChange returns nil if the caller may add, remove or forget a node. It is read-only.
func (s *State) AuthorizeMembershipChange(request *wire.Caller) *wire.Refusal {
	refusal := s.AuthorizeBackup(request)
	if refusal == nil && s.recovery.Restricts(request.TokenId) {
		return refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", request.TokenId, "%s", s.recovery.ExplainRestriction())
	}
	return refusal
}

func (s *State) createToken(write *wire.Write, created *wire.Token) *wire.WriteResult {
	if refusal := s.access.CheckTokenCreation(created); refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.addToken(created)
	s.recordAudit(write.TokenId, actionCreateToken, created.Id)
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) addToken(created *wire.Token) {
	s.revision++
	s.access.Tokens[created.Id] = created
	s.trustLaterToken(created.Id)
	s.effects.DirectoryChanged = true
}

func (s *State) revokeToken(write *wire.Write, id string) *wire.WriteResult {
	if s.access.Tokens[id] == nil && slices.Contains(s.recovery.GetRevokedTokenIds(), id) {
		return &wire.WriteResult{Version: s.revision} // The admin repeats the lost revocations, and a node was sooner.
	}
	if refusal := s.access.CheckTokenRevocation(id); refusal != nil || write.DryRun {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	s.rememberRevokedToken(s.access.Tokens[id].GetFingerprint())
	if revoked := s.access.Tokens[id]; revoked.IsPersonal() && !s.isReplaying(migrate.UncheckedSignOns) {
		s.access.RecordPersonRevocation(revoked, s.rules.Clock.UnixMicros)
	}
	s.deleteToken(write.TokenId, s.access.Tokens[id])
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) deleteToken(callerID string, revoked *wire.Token) {
	s.removeToken(revoked)
	s.recordAudit(callerID, actionRevokeToken, revoked.Id)
	s.removeDerivedTokens(revoked)
}

func (s *State) removeToken(removed *wire.Token) {
	s.keys.ForgetToken(removed.GetFingerprint())
	delete(s.access.Tokens, removed.Id)
	s.effects.DirectoryChanged = true
}
