package access

import (
	"cmp"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
)

// A personal token comes from a single sign-on. An api node creates it in the name of a group's token, whose rights it has.
// Sign-ons are not audited and have limits of their own, so that no person can displace an admin's records or tokens (P6).

const (
	// MaxPersonalTokenCount limits those that have not expired.
	MaxPersonalTokenCount = 2_000
	// MaxTokensPerPerson is the count beyond which a sign-on ends the person's oldest token.
	MaxTokensPerPerson = 10
	maxGroupBytes      = 256
)

func validateSignOnFields(created *wire.Token) error {
	switch {
	case len(created.Group) > maxGroupBytes:
		return invalid.Errorf("group", len(created.Group), "exceeds the limit of %d bytes", maxGroupBytes)
	case created.IsPersonal() && (!token.IsPersonalID(created.Id) || created.ExpiresUnixMicros == 0 || created.Group != ""):
		return invalid.Errorf("id", created.Id, "must be that of a person, whose token expires")
	}
	return nil
}

// GetPersonName returns the part of a personal token's id that names the person.
func GetPersonName(personal *wire.Token) string {
	return personal.Id[:strings.LastIndex(personal.Id, token.PersonSeparator)]
}

// ListPersonalTokens returns them from the oldest.
func (t *Table) ListPersonalTokens() []*wire.Token {
	personal := slices.DeleteFunc(maputil.GetSortedValues(t.Tokens), func(stored *wire.Token) bool { return !stored.IsPersonal() })
	slices.SortStableFunc(personal, func(a, b *wire.Token) int { return cmp.Compare(a.CreatedUnixMicros, b.CreatedUnixMicros) })
	return personal
}

// RecordPersonRevocation follows an admin's revocation of personal. It keeps the latest MaxPersonalTokenCount people.
// ID tokens are dated by the provider's clock, so it adds the greatest lead of that clock which the person's sign-ons have shown.
func (t *Table) RecordPersonRevocation(personal *wire.Token, storeUnixMicros int64) {
	name, unixMicros := GetPersonName(personal), storeUnixMicros
	for _, other := range t.Tokens {
		if other.IsPersonal() && GetPersonName(other) == name {
			unixMicros = max(unixMicros, storeUnixMicros+other.ProviderLeadMicros)
		}
	}
	for _, earlier := range t.PersonRevocations {
		if earlier.Name == name {
			unixMicros = max(unixMicros, earlier.UnixMicros)
		}
	}
	others := slices.DeleteFunc(slices.Clone(t.PersonRevocations), func(revocation *wire.PersonRevocation) bool { return revocation.Name == name })
	t.PersonRevocations = others[max(len(others)+1-MaxPersonalTokenCount, 0):]
	t.PersonRevocations = append(t.PersonRevocations, &wire.PersonRevocation{Name: name, UnixMicros: unixMicros})
}

// IsRevokedSince reports whether an admin has revoked a token of the same person since unixMicros. An ID token
// of that time may name a group that the person has left, or have leaked with the revoked token.
func (t *Table) IsRevokedSince(personal *wire.Token, unixMicros int64) bool {
	name := GetPersonName(personal)
	return slices.ContainsFunc(t.PersonRevocations, func(revocation *wire.PersonRevocation) bool {
		return revocation.Name == name && revocation.UnixMicros >= unixMicros
	})
}
