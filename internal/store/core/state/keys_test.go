package state_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newRevokeKeyWrite(tokenID string, keyID []byte) *wire.Write {
	return &wire.Write{TokenId: tokenID, Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}}
}

func TestRevokedKeysReachTheDirectoryAndSurviveASnapshot(t *testing.T) {
	h := newHarness(t)
	low, high := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	h.requireRefused(newRevokeKeyWrite("operator", low), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireRefused(newRevokeKeyWrite("admin", low[1:]), wire.Refusal_CODE_INVALID, "id")
	for _, keyID := range [][]byte{high, low, high} {
		h.requireSaved(newRevokeKeyWrite("admin", keyID))
	}
	snapshot := h.state.TakeSnapshot()

	reinstate := &wire.Write{TokenId: "admin", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: low}}
	h.requireSaved(reinstate)
	h.requireRefused(reinstate, wire.Refusal_CODE_NOT_FOUND, "id")
	assert.Equal(t, [][]byte{high}, h.state.BuildDirectory(false).RevokedKeyIds)
	assert.Equal(t, [][]byte{low, high}, restoreCopy(t, snapshot).ListRevokedKeys())
}

func TestExpiredTokenCannotWriteAndCannotBeTheLastAdmin(t *testing.T) {
	h := newFleetHarness(t)
	h.setTime("2030-01-01T00:00:00Z")
	expiring := newToken("expiring", "admin")
	expiring.ExpiresUnixMicros = time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC).UnixMicro()
	h.requireSaved(newTokenWrite(expiring))
	write := newRuleWrite("expiring", "cap", newRule("operator", &wire.Scope{Fleet: true}))
	h.requireSaved(write)
	h.requireRefused(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "admin"}}, wire.Refusal_CODE_CONFLICT, "id")

	h.setTime("2030-01-02T00:00:00Z")
	assert.Equal(t, "has expired", h.requireRefused(write, wire.Refusal_CODE_UNAUTHENTICATED, "token").Message)
}

func TestDevicesArePagedByWholeDepots(t *testing.T) {
	h := newHarness(t)
	for _, depotID := range []string{"a", "b", "c"} {
		var chargerIDs []string
		for index := range 600 {
			chargerIDs = append(chargerIDs, fmt.Sprint(depotID, index))
		}
		depot := newDepot(depotID, chargerIDs...)
		for _, charger := range depot.Chargers {
			charger.FallbackAmps = 0
		}
		h.putDepots(depot)
	}
	limited := newToken("limited", "viewer")
	limited.DepotIds = []string{"b"}
	h.requireSaved(newTokenWrite(limited))
	readDevices := func(tokenID string, filter *wire.DeviceFilter) *wire.ReadResult {
		return h.state.Read(&wire.Read{TokenId: tokenID, Query: &wire.Read_Devices{Devices: filter}}).Decode()
	}

	first := readDevices("admin", &wire.DeviceFilter{})
	require.Len(t, first.Devices, 1200)
	assert.True(t, first.Truncated)
	second := readDevices("admin", &wire.DeviceFilter{AfterDepotId: first.Devices[1199].DepotId})
	assert.Len(t, second.Devices, 600)
	assert.False(t, second.Truncated)
	assert.Len(t, readDevices("limited", &wire.DeviceFilter{}).Devices, 600)
	assert.NotNil(t, readDevices("limited", &wire.DeviceFilter{ChargerId: "a1"}).Refusal)
	assert.Len(t, readDevices("admin", &wire.DeviceFilter{ChargerId: "a1"}).Devices, 1)
	assert.Empty(t, readDevices("admin", &wire.DeviceFilter{ChargerId: "a1", DepotId: "b"}).Devices)
}
