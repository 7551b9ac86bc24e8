package access

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet/fleettest"
)

func newTestTable(tokens ...*wire.Token) *Table {
	table := NewTable(tokens)
	table.Fleet = fleettest.NewFleet(fleettest.NewConfig("a", "north", 1), fleettest.NewConfig("b", "south", 1))
	return &table
}

func TestOnlyAValidTokenAuthenticates(t *testing.T) {
	_, stored := token.Generate("ops", token.RoleAdmin)
	stored.ExpiresUnixMicros = 1_000
	table, request := newTestTable(stored), &wire.Write{TokenId: "ops", TokenFingerprint: stored.GetFingerprint()}
	isAccepted := func(request *wire.Write, unixMicros int64) bool {
		caller, refusal := table.AuthenticateAt(request, unixMicros)
		assert.NotEqual(t, caller == nil, refusal == nil)
		return refusal == nil
	}
	assert.True(t, isAccepted(request, 999))
	assert.False(t, isAccepted(request, 1_001), "expired")
	assert.False(t, isAccepted(&wire.Write{TokenId: "other"}, 0), "unknown")
	assert.False(t, isAccepted(&wire.Write{TokenId: "ops", TokenFingerprint: request.TokenFingerprint + 1}, 0), "rotated")
	table.DisableTokens()
	assert.False(t, isAccepted(request, 0), "disabled")
	assert.False(t, stored.IsDisabled, "a snapshot may share the token")
}

func TestLimitedTokenWritesOnlyItsTierInItsDepots(t *testing.T) {
	north := map[string]string{"region": "north"}
	table, caller := newTestTable(), &wire.Token{Id: "north", Role: "operator", Labels: north}
	for _, scope := range []*wire.Scope{{Depot: "a"}, {Charger: "a-0"}, {Labels: north}} {
		assert.Nil(t, table.AuthorizeRule(caller, &wire.Rule{Tier: "operator", Scope: scope}), scope)
		assert.Equal(t, "tier", table.AuthorizeRule(caller, &wire.Rule{Tier: "safety", Scope: scope}).GetField(), scope)
	}
	for _, scope := range []*wire.Scope{{Depot: "b"}, {Charger: "b-0"}, {Charger: "unknown"}, {Fleet: true}, {Labels: map[string]string{"region": "south"}}} {
		assert.Equal(t, "scope", table.AuthorizeRule(caller, &wire.Rule{Tier: "operator", Scope: scope}).GetField(), scope)
	}
}

func TestLastPermanentAdminCannotBeRevoked(t *testing.T) {
	table := newTestTable(&wire.Token{Id: "permanent", Role: token.RoleAdmin}, &wire.Token{Id: "temporary", Role: token.RoleAdmin, ExpiresUnixMicros: 1})
	assert.Equal(t, wire.Refusal_CODE_CONFLICT, table.CheckTokenRevocation("permanent").GetCode())
	assert.Equal(t, wire.Refusal_CODE_NOT_FOUND, table.CheckTokenRevocation("other").GetCode())
	assert.Nil(t, table.CheckTokenRevocation("temporary"))
}

func TestRevokedNodeKeyIsForgottenAndGetsNoSalt(t *testing.T) {
	table, seed := newTestTable(), []byte("seed")
	kept, revoked := &wire.NodeKey{KeyId: []byte{1}, Role: gatewayRole}, &wire.NodeKey{KeyId: []byte{2}, Role: gatewayRole}
	table.AddNodeKeys([]*wire.NodeKey{kept, revoked, kept})
	assert.Len(t, table.NodeKeys, 2)

	table.RevokedKeyIDs = [][]byte{revoked.KeyId}
	table.ForgetRevokedNodeKeys(7)
	table.AddNodeKeys([]*wire.NodeKey{revoked})
	assert.Equal(t, []*wire.NodeKey{kept}, table.NodeKeys)
	assert.EqualValues(t, 7, table.GatewayRevocationRevision)
	assert.Nil(t, table.DeriveTicketSalt(revoked.KeyId, seed))
	salt := table.DeriveTicketSalt(kept.KeyId, seed)
	table.RevokedKeyIDs = append(table.RevokedKeyIDs, []byte{3})
	assert.NotEqual(t, salt, table.DeriveTicketSalt(kept.KeyId, seed))
}
