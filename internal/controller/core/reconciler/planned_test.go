package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newPlannedFixture has a vehicle on 40 A, beside a planned OCPP charger of 32 A that has no device.
func newPlannedFixture(t *testing.T) *fixture {
	f := newFixture(t, slacklessConfig, 40, "a")
	planned := topology.Charger{ID: "new", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP, Planned: true}
	f.depot.Chargers = append(f.depot.Chargers, wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{planned}}).Chargers...)
	f.putTopology()
	f.run(2 * time.Second)
	f.takeOver()
	f.run(2 * time.Second)
	f.requireLimits(32)
	return f
}

func TestFirstConnectionEndsPlanning(t *testing.T) {
	for name, follow := range map[string]func(*fixture){
		"nothing":                     func(*fixture) {},
		"edit before the write":       (*fixture).putTopology,
		"takeover after the write":    func(f *fixture) { f.run(time.Second); f.takeOver() },
		"edit that repeats the field": func(f *fixture) { f.run(time.Second); f.putTopology() },
		"edit that sets it again": func(f *fixture) {
			f.run(time.Second)
			for _, isPlanned := range []bool{false, true} {
				f.depot.Chargers[1] = f.depot.Chargers[1].CloneVT()
				f.depot.Chargers[1].IsPlanned = isPlanned
				f.putTopology()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newPlannedFixture(t)
			assert.True(t, f.getReport("new").IsPlanned)
			_, err := f.owner.Attach("new", []byte("new"))
			require.NoError(t, err)
			follow(f)
			f.run(3 * time.Second)
			assert.Equal(t, []any{false, int32(32)}, []any{f.getReport("new").IsPlanned, f.getReport("new").ExposureAmps})
			f.requireLimits(8)
		})
	}
}

func TestClaimMarksAPlannedChargerUntilItsBindingIsStored(t *testing.T) {
	f := newPlannedFixture(t)
	isMarked := func() bool {
		f.owner.RenewClaim(f.now)
		return f.owner.GetClaim().Devices[0].IsPlanned
	}
	require.True(t, isMarked())
	f.dropsWrites = true
	_, err := f.owner.Attach("new", []byte("new"))
	require.NoError(t, err)
	f.run(time.Second)
	require.True(t, isMarked(), "the store lacks the binding")

	f.dropsWrites = false
	f.owner.HandleStreamReset()
	f.run(time.Second)
	require.False(t, isMarked())
}

func TestRestoreCountsAPlannedChargerUntilItIsIsolated(t *testing.T) {
	f := newPlannedFixture(t)
	f.restore()
	f.putTopology()
	f.run(2 * time.Second)
	assert.Equal(t, []any{false, int32(32)}, []any{f.getReport("new").IsPlanned, f.getReport("new").ExposureAmps})

	f.saveWrite(&wire.Write{Change: &wire.Write_IsolateChargerId{IsolateChargerId: "new"}})
	f.run(2 * time.Second)
	assert.Equal(t, []any{true, int32(0)}, []any{f.getReport("new").IsPlanned, f.getReport("new").ExposureAmps})
}
