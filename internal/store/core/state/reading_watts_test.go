package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newWattsReading(powerFactorPercent int32, watts ...int32) *wire.Write {
	reading := &wire.Reading{DepotId: "n", CircuitId: "B1", Watts: watts, PowerFactorPercent: powerFactorPercent}
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: reading}}
}

func (h *harness) getLatestAmps() []int32 {
	readings := decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots[0].Readings
	return readings[len(readings)-1].Amps
}

func TestWattsAreRoundedUpAtTheLowestVoltageAndPowerFactor(t *testing.T) {
	h := newMeteredHarness(t)
	// 10 A draw 1,656 W at 207 V and a power factor of 0.8.
	h.requireSaved(newWattsReading(80, 1656, 1657, 0))
	assert.Equal(t, []int32{10, 11, 0}, h.getLatestAmps())
	h.requireSaved(newWattsReading(1, 1, 0, topology.MaxPhaseWatts))
	assert.Equal(t, []int32{1, 0, topology.MaxCircuitAmps}, h.getLatestAmps())

	edit := parseSiteChange("n r/B1:a")
	edit.GetTopology().PutDepots[0].Voltage = 120
	h.requireSaved(edit)
	h.requireSaved(newWattsReading(100, 1080, 1081, 0))
	assert.Equal(t, []int32{10, 11, 0}, h.getLatestAmps(), "at 108 V")
}

func TestWattsRaiseTheObservedMaximum(t *testing.T) {
	h := newMeteredHarness(t)
	for range 2 {
		h.requireSaved(newWattsReading(100, 0, 60*207, 0))
	}
	assert.Equal(t, []int32{0, 60, 0}, h.getObservedMax())
}
