package state_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
)

var provisionalSeed = []byte("provisional")

func newSeedEntry(value byte) *wire.Entry {
	return &wire.Entry{TicketSeed: bytes.Repeat([]byte{value}, access.TicketSeedBytes)}
}

func TestRevokedKeyNeverGetsTheCurrentTicketSalt(t *testing.T) {
	h := newHarness(t)
	device, leaked, remaining := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32)
	require.False(t, h.state.NeedsTicketSeed())
	h.requireSaved(newRevokeKeyWrite("admin", device))
	require.True(t, h.state.NeedsTicketSeed())
	require.Empty(t, h.state.DeriveTicketSalt(remaining, provisionalSeed))
	require.True(t, h.applyEntry(newSeedEntry(1)).DirectoryChanged)
	leakedSalt := h.state.DeriveTicketSalt(leaked, provisionalSeed)
	require.NotEmpty(t, leakedSalt)

	h.requireSaved(newRevokeKeyWrite("admin", leaked))

	salt := h.state.DeriveTicketSalt(remaining, provisionalSeed)
	assert.NotEmpty(t, salt)
	assert.NotEqual(t, leakedSalt, salt)
	assert.Empty(t, h.state.DeriveTicketSalt(leaked, provisionalSeed))
	h.applyEntry(newSeedEntry(2))
	assert.Equal(t, salt, restoreCopy(t, h.state.TakeSnapshot()).DeriveTicketSalt(remaining, provisionalSeed), "after a second seed and a snapshot")
}

func TestDirectoryDatesOnlyTheRevocationOfAGateway(t *testing.T) {
	h := newFleetHarness(t)
	device, api, gateway := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32), bytes.Repeat([]byte{3}, 32)
	h.applyEntry(&wire.Entry{PutNodeKeys: []*wire.NodeKey{{KeyId: api, Role: "api"}, {KeyId: gateway, Role: "gateway"}}})

	version := h.requireSaved(newRevokeKeyWrite("admin", gateway))
	h.requireSaved(newRevokeKeyWrite("admin", device))
	h.requireSaved(newRevokeKeyWrite("admin", api))

	assert.Equal(t, version, restoreCopy(t, h.state.TakeSnapshot()).BuildDirectory(false).GatewayRevocationRevision)
}

func TestTicketSaltDependsOnTheSeed(t *testing.T) {
	var salts [][]byte
	for value := range byte(2) {
		h := newHarness(t)
		h.requireSaved(newRevokeKeyWrite("admin", bytes.Repeat([]byte{1}, 32)))
		h.applyEntry(newSeedEntry(value))
		salts = append(salts, h.state.DeriveTicketSalt(nil, provisionalSeed))
	}
	assert.NotEqual(t, salts[0], salts[1])
}

func TestStateOfVersion3NeedsNoTicketSeed(t *testing.T) {
	h := newHarness(t)
	h.requireSaved(newRevokeKeyWrite("admin", bytes.Repeat([]byte{1}, 32)))
	h.downgradeToVersion3(func(*wire.Snapshot) {})
	assert.False(t, h.state.NeedsTicketSeed())
}

func TestRestoredStateHasATicketSaltBeforeItsSeed(t *testing.T) {
	h := newHarness(t)
	leaked := bytes.Repeat([]byte{1}, 32)
	h.requireSaved(newRevokeKeyWrite("admin", leaked))
	h.applyEntry(newSeedEntry(1))
	backup := h.state.TakeSnapshot()
	backup.RemoveTicketSeed()

	h.restoreBackup(restoreCopy(t, backup), "recovery", 1)

	salt := h.state.DeriveTicketSalt(nil, provisionalSeed)
	assert.NotEmpty(t, salt)
	assert.Empty(t, h.state.DeriveTicketSalt(leaked, provisionalSeed))
	assert.True(t, h.applyEntry(newSeedEntry(2)).DirectoryChanged)
	assert.NotEqual(t, salt, h.state.DeriveTicketSalt(nil, provisionalSeed))
}
