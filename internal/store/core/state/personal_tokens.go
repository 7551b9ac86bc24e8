package state

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A personal token comes from a single sign-on. An api node creates it in the name of a group's token, whose rights it has.
// Sign-ons are not audited and have limits of their own, so that no person can displace an admin's records or tokens (P6).

const (
	// MaxPersonalTokenCount limits those that have not expired.
	MaxPersonalTokenCount = 2_000
	// maxTokensPerPerson is the count beyond which a sign-on ends the person's oldest token.
	maxTokensPerPerson = 10
	maxGroupBytes      = 256
)

var personalIDPattern = regexp.MustCompile(`^[!-~]{1,110}` + token.PersonSeparator + `[a-z0-9]{1,16}$`)

func validateSignOnFields(created *wire.Token) error {
	switch {
	case len(created.Group) > maxGroupBytes:
		return invalid.Errorf("group", len(created.Group), "exceeds the limit of %d bytes", maxGroupBytes)
	case created.IsPersonal() && (!personalIDPattern.MatchString(created.Id) || created.ExpiresUnixMicros == 0 || created.Group != ""):
		return invalid.Errorf("id", created.Id, "must be that of a person, whose token expires")
	}
	return nil
}

func getPersonName(personal *wire.Token) string {
	return personal.Id[:strings.LastIndex(personal.Id, token.PersonSeparator)]
}

// listPersonalTokens returns them from the oldest.
func (s *State) listPersonalTokens() []*wire.Token {
	personal := slices.DeleteFunc(getSortedValues(s.tokens), func(stored *wire.Token) bool { return !stored.IsPersonal() })
	slices.SortStableFunc(personal, func(a, b *wire.Token) int { return cmp.Compare(a.CreatedUnixMicros, b.CreatedUnixMicros) })
	return personal
}

func (s *State) createPersonalToken(caller, created *wire.Token) *wire.WriteResult {
	for _, id := range created.GroupTokenIds {
		// A token with that id may have been replaced since the api node has read it.
		if group := s.tokens[id]; caller.Group == "" || group.GetGroup() == "" || group.Role != created.Role || group.IsDisabled || s.recovery.Restricts(id) {
			return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_FORBIDDEN, "token", id, "no longer gives its group the role %s", created.Role)}
		}
	}
	var ended []*wire.Token
	ownCount, validCount := 1, 1
	for _, stored := range slices.Backward(s.listPersonalTokens()) {
		isOwn := getPersonName(stored) == getPersonName(created)
		switch {
		case stored.HasExpired(s.clock.unixMicros) || isOwn && ownCount == maxTokensPerPerson:
			ended = append(ended, stored)
			continue
		case isOwn:
			ownCount++
		}
		validCount++
	}
	if validCount > MaxPersonalTokenCount || s.tokens[created.Id] != nil {
		return &wire.WriteResult{Refusal: refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "id", created.Id, "exceeds the limit of %d tokens from single sign-on", MaxPersonalTokenCount)}
	}
	for _, stored := range ended {
		s.removeToken(stored)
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
	for _, personal := range s.listPersonalTokens() {
		if slices.Contains(personal.GroupTokenIds, revoked.Id) {
			s.removeToken(personal)
		}
	}
}
