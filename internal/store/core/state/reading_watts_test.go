package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newWattsReading(powerFactorPercent int32, watts ...int32) *wire.Write {
	reading := &wire.Reading{DepotId: "n", CircuitId: "B1", Watts: watts, PowerFactorPercent: powerFactorPercent}
	return &wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: reading}}
}

func (h *harness) getLatestAmps() []int32 {
	return h.getLatestReading().Amps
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

func (h *harness) getLatestReading() *wire.Reading {
	readings := decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots[0].Readings
	return readings[len(readings)-1]
}

// editMeter changes the circuit of newMeteredHarness, which needs a confirmation.
func (h *harness) editMeter(field string, change func(*wire.Circuit)) {
	edit := parseSiteChange("n r/B1:a")
	change(edit.GetTopology().PutDepots[0].Circuits[1])
	h.requireRefused(edit.CloneVT(), wire.Refusal_CODE_CONFLICT, field)
	edit.GetTopology().AllowLoosening = true
	h.requireSaved(edit)
}

func TestExportIsRefusedBeyondTheDeclaredGeneration(t *testing.T) {
	h := newMeteredHarness(t)
	h.requireRefused(newBaseLoadReading(5, -1, 5), wire.Refusal_CODE_INVALID, "amps")
	h.requireRefused(newWattsReading(80, 5, 5, -1), wire.Refusal_CODE_INVALID, "watts")

	h.editMeter("max_export_amps", func(circuit *wire.Circuit) { circuit.MaxExportAmps = 10 })
	h.requireRefused(newBaseLoadReading(-11, 0, 0), wire.Refusal_CODE_INVALID, "amps")
	h.requireRefused(newWattsReading(80, -2301, 0, 0), wire.Refusal_CODE_INVALID, "watts")
	h.requireSaved(newBaseLoadReading(-10, 3, 0))
	assert.Equal(t, []int32{0, 3, 0}, h.getLatestAmps())
	assert.EqualValues(t, -7*230, h.getLatestReading().ResolveNetWatts(230))
	h.requireSaved(newWattsReading(80, -2300, 1656, 1000))
	assert.Equal(t, []int32{0, 10, 7}, h.getLatestAmps())
	assert.EqualValues(t, 356, h.getLatestReading().ResolveNetWatts(230), "without the margin of the conversion")
}

func TestSlowMetersReadingIsRepeatedForItsPeriod(t *testing.T) {
	h := newMeteredHarness(t)
	h.editMeter("meter_period_seconds", func(circuit *wire.Circuit) { circuit.MeterPeriodSeconds = 15 })
	h.requireSaved(newBaseLoadReading(900, 0, 0))
	first := h.getLatestReading()
	for range 30 {
		h.advanceTime(time.Second)
	}
	last := h.getLatestReading()
	assert.Equal(t, 15*time.Second, time.Duration(last.UnixMicros-first.UnixMicros)*time.Microsecond)
	assert.Equal(t, first.Revision+15, last.Revision)
	assert.Empty(t, last.ObservedMaxAmps, "a repetition is no second reading")
	assert.False(t, h.state.IsScheduleDue(h.state.GetUnixMicros()+time.Minute.Microseconds()))

	ended := h.requireSaved(newBaseLoadReading(1, 0, 0))
	h.advanceTime(wire.ReadingDuration)
	assert.Equal(t, ended, h.getLatestReading().Revision, "a reading that has ended in an outage")
}

func TestPowerOfAReadingOmitsItsRounding(t *testing.T) {
	h := newMeteredHarness(t)
	saveReading := func(estimate *wire.BaseLoadEstimate) int64 {
		write := newBaseLoadReading(1, 1, 1)
		reading := write.GetReading()
		reading.RoundingMilliamps, reading.IncludesChargers, reading.Estimate = 2400, estimate != nil, estimate
		h.requireSaved(write)
		return h.getLatestReading().ResolveNetWatts(230)
	}
	assert.EqualValues(t, 138, saveReading(nil), "0.2 A on each phase")
	assert.EqualValues(t, 138, saveReading(&wire.BaseLoadEstimate{Amps: []int32{1, 1, 1}, NetWatts: 690}))
	h.downgradeToVersion5()
	assert.EqualValues(t, 690, saveReading(nil))
}
