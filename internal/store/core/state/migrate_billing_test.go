package state_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestBillingCopiesOfVersion4WaitForTheOutboxWhateverBecameOfTheirCharger(t *testing.T) {
	start := []byte(`[2,"a","StartTransaction",{"idTag":"73915804"}]`)
	firmware, err := (&chargerpb.OcppDeviceState{FirmwareVersion: "1.0"}).MarshalVT()
	require.NoError(t, err)
	handover, err := (&wire.Version4DeviceState{Handover: &wire.Version4Handover{UnrelayedCalls: [][]byte{[]byte(`[2,"b","StatusNotification",{}]`), start}}}).MarshalVT()
	require.NoError(t, err)

	for name, write := range map[string]*wire.Write{"kept": nil, "retired": newRetireWrite("n1"), "removed": newTopologyWrite([]string{"north"})} {
		t.Run(name, func(t *testing.T) {
			h := newFleetHarness(t)
			snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
			snapshot.FormatVersion, snapshot.Lineage = state.Version4, nil
			replayed, err := state.Restore(snapshot)
			require.NoError(t, err)
			applyEntry := func(version uint32, entry *wire.Entry) (holdsIDTag bool) {
				entry.FormatVersion, entry.UnixMicros = version, h.now.UnixMicro()
				_, err := replayed.Apply(entry)
				require.NoError(t, err)
				replayed = restoreCopy(t, replayed.TakeSnapshot())
				var encoded bytes.Buffer
				require.NoError(t, replayed.TakeSnapshot().Encode(&encoded))
				return bytes.Contains(encoded.Bytes(), []byte("73915804"))
			}
			newOwnerEntry := func(number uint64) *wire.Entry {
				record := &wire.ChargerRecord{DeviceId: []byte("device"), OcppDeviceState: bytes.Join([][]byte{firmware, handover}, nil)}
				return &wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: "north", Epoch: h.getDepot("north").epoch, Number: number, Records: []*wire.ChargerRecord{record}}}}
			}
			require.True(t, applyEntry(state.Version4, newOwnerEntry(1)))
			if write != nil {
				prepared, refusal := state.PrepareWrite(write)
				require.Nil(t, refusal)
				require.True(t, applyEntry(state.Version4, &wire.Entry{Writes: []*wire.ClientWrite{prepared}}))
				require.Greater(t, replayed.GetRevision(), snapshot.Revision)
			}
			require.False(t, replayed.HasMigratedBilling())

			require.True(t, applyEntry(state.Version5, &wire.Entry{}))
			billing, isRestored := replayed.ListVersion4Billing()
			require.Len(t, billing, 1)
			require.Equal(t, "n1", billing[0].ChargerId)
			require.Equal(t, [][]byte{start}, billing[0].Handover.UnrelayedCalls)
			require.False(t, isRestored)
			require.False(t, replayed.HasMigratedBilling())

			require.False(t, applyEntry(state.Version5, &wire.Entry{HasImportedBilling: true}))
			require.True(t, replayed.HasMigratedBilling())
			require.False(t, applyEntry(state.Version5, newOwnerEntry(2)), "an owner from before the raise brings no copy back")
		})
	}
}
