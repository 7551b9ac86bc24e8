package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestReportsOfVersion4ReplayAndEndWithTheUpgrade(t *testing.T) {
	h, leaked := newFleetHarness(t), newToken("leaked", "safety")
	leaked.SecretSha256[0] = 1
	revision := h.requireSaved(newTokenWrite(leaked))
	snapshot := decodeSnapshot(t, h.state.TakeSnapshot())
	snapshot.FormatVersion, snapshot.Lineage, snapshot.Revision = state.Version4, nil, revision+100
	snapshot.Recovery = &wire.Recovery{TokenId: "admin", RecoveredRevision: revision, RevocationRevision: revision, GenerationRevision: revision + 100}
	replayed, err := state.Restore(snapshot)
	require.NoError(t, err)
	north := newDepot("north", "n1", "unknown")
	report := &wire.LostEpoch{Epoch: revision + 1, Depot: north, Readings: []*wire.Reading{{CircuitId: "left", Amps: []int32{80, 0, 0}}}}
	for _, charger := range north.Chargers {
		report.Chargers = append(report.Chargers, &wire.LostCharger{
			Slot:   &wire.DrainingCharger{Charger: charger, CircuitIds: []string{charger.Circuit}},
			Record: &wire.ChargerRecord{DeviceId: []byte(charger.Id), LimitCeilingAmps: 20, FallbackCeilingAmps: 6, IsOverdrawing: charger.Id == "n1"},
		})
	}
	north.Chargers = nil

	_, err = replayed.Apply(&wire.Entry{
		FormatVersion: state.Version4, UnixMicros: h.now.UnixMicro(), LostEpochs: []*wire.LostEpoch{report},
		LostRevocations: &wire.Revocations{Revision: revision + 1, TokenFingerprints: []uint64{leaked.GetFingerprint()}},
	})
	require.NoError(t, err)
	h.state = restoreCopy(t, replayed.TakeSnapshot())
	assert.Equal(t, []int32{80, 0, 0}, h.readBaseLoadAmps("north"))
	assert.Equal(t, []string{"leaked"}, h.state.GetRecovery().RevokedTokenIds)
	require.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).LostEpochs.GetPending(), 1)

	_, err = h.state.Apply(&wire.Entry{FormatVersion: state.Version5, UnixMicros: h.now.UnixMicro()})
	require.NoError(t, err)
	h.connectController("a", 2)
	assert.Nil(t, decodeSnapshot(t, h.state.TakeSnapshot()).LostEpochs)
	assert.True(t, h.getDepot("north").getRecord("n1").IsOverdrawing)
	assert.Equal(t, []string{"unknown"}, h.getDepot("north").listDrainingIDs())
	assert.Equal(t, 2, h.state.GetHeldDepotCount())
}
