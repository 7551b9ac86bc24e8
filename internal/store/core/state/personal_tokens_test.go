package state_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func (h *harness) createGroupToken(id, role string) {
	_, record := token.Generate(id, role)
	record.Group = id
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_CreateToken{CreateToken: record}})
}

func (h *harness) newSignOn(id, role string, groupTokenIDs ...string) *wire.Write {
	_, record := token.Generate(id, role)
	record.GroupTokenIds, record.CreatedUnixMicros = groupTokenIDs, h.state.GetUnixMicros()
	record.ExpiresUnixMicros = record.CreatedUnixMicros + time.Hour.Microseconds()
	return &wire.Write{TokenId: groupTokenIDs[0], Change: &wire.Write_CreateToken{CreateToken: record}}
}

func (h *harness) listPersonalTokenIDs() (ids []string) {
	for _, stored := range decodeSnapshot(h.t, h.state.TakeSnapshot()).Tokens {
		if stored.IsPersonal() {
			ids = append(ids, stored.Id)
		}
	}
	return ids
}

func newTokenRevocation(callerID, id string) *wire.Write {
	return &wire.Write{TokenId: callerID, Change: &wire.Write_RevokeTokenId{RevokeTokenId: id}}
}

func TestPersonalTokenEndsWithAnyOfItsGroups(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("north", token.RoleOperator)
	h.createGroupToken("south", token.RoleOperator)
	h.requireRefused(h.newSignOn("a~1", token.RoleAdmin, "north"), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireRefused(h.newSignOn("a~1", token.RoleAdmin, "admin"), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireSaved(h.newSignOn("a~1", token.RoleOperator, "north", "south"))
	h.requireSaved(h.newSignOn("b~1", token.RoleOperator, "north"))
	h.requireRefused(newTokenRevocation("a~1", "b~1"), wire.Refusal_CODE_FORBIDDEN, "token")

	h.requireSaved(newTokenRevocation("admin", "south"))
	assert.Equal(t, []string{"b~1"}, h.listPersonalTokenIDs())
	h.requireSaved(newTokenRevocation("b~1", "b~1"))
	assert.Empty(t, h.listPersonalTokenIDs())
}

func TestSignOnEndsExpiredTokensAndThePersonsOldest(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("staff", token.RoleViewer)
	h.requireSaved(h.newSignOn("b~1", token.RoleViewer, "staff"))
	for number := 11; number > 0; number-- {
		h.advanceTime(time.Second)
		h.requireSaved(h.newSignOn(fmt.Sprint("a~", number), token.RoleViewer, "staff"))
	}
	assert.Len(t, h.listPersonalTokenIDs(), 11)
	assert.NotContains(t, h.listPersonalTokenIDs(), "a~11")
	h.advanceTime(time.Hour)
	h.requireSaved(h.newSignOn("c~1", token.RoleViewer, "staff"))
	assert.Equal(t, []string{"c~1"}, h.listPersonalTokenIDs())
}

func TestLastAdminTokenWithASecretOutlastsTheIdentityProvider(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("admins", token.RoleAdmin)
	h.requireSaved(h.newSignOn("a~1", token.RoleAdmin, "admins"))
	h.requireRefused(newTokenRevocation("a~1", "admin"), wire.Refusal_CODE_CONFLICT, "id")
}

// newCheckedSignOn is the sign-on of a viewer with an ID token of this moment, as an api node sends it.
func (h *harness) newCheckedSignOn(id string, groupTokenIDs ...string) *wire.Write {
	write := h.newSignOn(id, token.RoleViewer, groupTokenIDs...)
	write.SignOn = &wire.SignOn{IssuedUnixMicros: h.state.GetUnixMicros()}
	for _, stored := range h.state.BuildDirectory(true).Tokens {
		if slices.Contains(groupTokenIDs, stored.Id) {
			write.SignOn.GroupFingerprints = append(write.SignOn.GroupFingerprints, stored.GetFingerprint())
		}
	}
	return write
}

func TestSignOnFailsIfAnyOfItsGroupsTokensWasReplaced(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("north", token.RoleViewer)
	h.createGroupToken("south", token.RoleViewer)
	delayed := h.newCheckedSignOn("a~1", "north", "south")
	h.requireSaved(newTokenRevocation("admin", "south"))
	h.createGroupToken("south", token.RoleViewer)

	h.requireRefused(delayed, wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireSaved(h.newCheckedSignOn("a~1", "north", "south"))
}

func TestRevocationEndsThePersonsEarlierIDTokens(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("staff", token.RoleViewer)
	h.requireSaved(h.newCheckedSignOn("a~1", "staff"))
	replayed, other := h.newCheckedSignOn("a~2", "staff"), h.newCheckedSignOn("b~1", "staff")
	h.requireSaved(newTokenRevocation("admin", "a~1"))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	h.requireRefused(replayed, wire.Refusal_CODE_UNAUTHENTICATED, "id_token")
	h.advanceTime(time.Second)
	h.requireSaved(other)
	h.requireSaved(h.newCheckedSignOn("a~2", "staff"))
}

func TestPersonMayHaveMoreDepotsThanAGroup(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("staff", token.RoleViewer)
	write := h.newSignOn("a~1", token.RoleViewer, "staff")
	for index := range 1200 {
		write.GetCreateToken().DepotIds = append(write.GetCreateToken().DepotIds, fmt.Sprint("depot-", index))
	}
	h.requireSaved(write)
}

func TestRevocationEndsEarlierIDTokensOfAProviderWhoseClockIsAhead(t *testing.T) {
	h := newHarness(t)
	h.createGroupToken("staff", token.RoleViewer)
	newFastSignOn := func(id string) *wire.Write {
		write := h.newCheckedSignOn(id, "staff")
		write.SignOn.IssuedUnixMicros = h.now.Add(2 * time.Minute).UnixMicro()
		return write
	}
	h.requireSaved(newFastSignOn("a~1"))
	replayed := newFastSignOn("a~2")
	h.advanceTime(5 * time.Second)
	unused := newFastSignOn("a~3")
	h.requireSaved(newTokenRevocation("admin", "a~1"))

	h.requireRefused(replayed, wire.Refusal_CODE_UNAUTHENTICATED, "id_token")
	h.requireRefused(unused, wire.Refusal_CODE_UNAUTHENTICATED, "id_token")
	h.advanceTime(time.Second)
	h.requireSaved(newFastSignOn("a~4"))
}
