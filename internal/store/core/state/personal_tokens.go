package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
)

func (s *State) createPersonalToken(caller, created *wire.Token, signOn *wire.SignOn) *wire.WriteResult {
	isChecked := signOn != nil && !s.isReplaying(migrate.UncheckedSignOns)
	if isChecked && s.access.IsRevokedSince(created, signOn.IssuedUnixMicros) {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_UNAUTHENTICATED, "id_token", "", "was issued before a token of %s was revoked; sign on again", access.GetPersonName(created))}
	}
	for _, id := range created.GroupTokenIds {
		// A token with that id may have been replaced since the api node has read it.
		group := s.access.Tokens[id]
		isReplaced := isChecked && !slices.Contains(signOn.GroupFingerprints, group.GetFingerprint())
		if isReplaced || caller.Group == "" || group.GetGroup() == "" || group.Role != created.Role || group.IsDisabled || s.recovery.Restricts(id) {
			return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_FORBIDDEN, "token", id, "no longer gives its group the role %s", created.Role)}
		}
	}
	var ended []*wire.Token
	ownCount, validCount := 1, 1
	for _, stored := range slices.Backward(s.access.ListPersonalTokens()) {
		isOwn := access.GetPersonName(stored) == access.GetPersonName(created)
		switch {
		case stored.HasExpired(s.rules.Clock.UnixMicros) || isOwn && ownCount == access.MaxTokensPerPerson:
			ended = append(ended, stored)
			continue
		case isOwn:
			ownCount++
		}
		validCount++
	}
	if validCount > access.MaxPersonalTokenCount || s.access.Tokens[created.Id] != nil {
		return &wire.WriteResult{Refusal: refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", created.Id, "exceeds the limit of %d tokens from single sign-on", access.MaxPersonalTokenCount)}
	}
	for _, stored := range ended {
		s.removeToken(stored)
	}
	if isChecked {
		created.ProviderLeadMicros = max(signOn.IssuedUnixMicros-s.rules.Clock.UnixMicros, 0)
	}
	s.addToken(created)
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) signOut(caller *wire.Token) *wire.WriteResult {
	s.revision++
	s.removeToken(caller)
	return &wire.WriteResult{Version: s.revision}
}

// removeDerivedTokens follows the revocation of a token, which may be a group's.
func (s *State) removeDerivedTokens(revoked *wire.Token) {
	if revoked.Group == "" {
		return
	}
	for _, personal := range s.access.ListPersonalTokens() {
		if slices.Contains(personal.GroupTokenIds, revoked.Id) {
			s.removeToken(personal)
		}
	}
}
