package meter_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	gridRatingAmps      = 400
	gridMaxBaseLoadAmps = 250
	// The vehicles follow a limit after reactionSeconds, and their samples show that after sampleSeconds.
	reactionSeconds, sampleSeconds = 4, 9
)

// gridLoop is a circuit whose chargers get all that the estimate leaves. It has one reading a second.
type gridLoop struct {
	t          *testing.T
	estimator  meter.GridEstimator
	isMeasured bool
	baseLoad   []int32
	// limits has the chargers' sum in each second.
	limits []unit.Amps
}

func newGridLoop(t *testing.T, isMeasured bool) *gridLoop {
	return &gridLoop{t: t, isMeasured: isMeasured, limits: slices.Repeat([]unit.Amps{gridRatingAmps - gridMaxBaseLoadAmps}, sampleSeconds)}
}

func spreadAmps(amps unit.Amps) meter.PhaseAmps {
	return meter.PhaseAmps{amps, amps, amps}
}

// runBeside returns the limits of the next secondCount seconds.
func (l *gridLoop) runBeside(baseLoadAmps int32, secondCount int) []unit.Amps {
	for range secondCount {
		second := len(l.limits)
		circuit := &meter.GridCircuit{
			Voltage: 230, CapAmps: gridRatingAmps, MaxBaseLoad: spreadAmps(gridMaxBaseLoadAmps), BaseLoad: l.baseLoad, Exposure: spreadAmps(l.limits[second-1]),
			HasUnmeasuredDraw: !l.isMeasured, SampleLag: 15 * time.Second,
		}
		if l.isMeasured {
			circuit.LeastDraw = spreadAmps(min(l.limits[second-sampleSeconds], l.limits[second-1]))
		}
		reading := &wire.Reading{Amps: slices.Repeat([]int32{baseLoadAmps + int32(l.limits[second-reactionSeconds])}, 3)}
		estimate, err := l.estimator.Estimate(unit.Instant(time.Duration(second)*time.Second), reading, circuit)
		require.NoError(l.t, err)
		l.baseLoad, l.limits = estimate.Amps, append(l.limits, max(gridRatingAmps-unit.Amps(estimate.Amps[0]), 0))
	}
	return l.limits[len(l.limits)-secondCount:]
}

func TestGridEstimateFollowsTheBaseLoadWithoutOscillation(t *testing.T) {
	loop := newGridLoop(t, true)
	assert.Equal(t, []unit.Amps{150, 340}, slices.Compact(slices.Clone(loop.runBeside(60, 120))))
	assert.Equal(t, []unit.Amps{200}, slices.Compact(slices.Clone(loop.runBeside(200, 120))), "one cut, at the first reading")
	assert.Equal(t, []unit.Amps{100}, slices.Compact(slices.Clone(loop.runBeside(300, 120))), "above the maximum")
	assert.Equal(t, []unit.Amps{390}, slices.Compact(slices.Clone(loop.runBeside(10, 120)[45:])))
}

func TestUnmeasuredChargersGetHalfOfTheRoomAtAGridMeter(t *testing.T) {
	loop := newGridLoop(t, false)
	assert.Equal(t, []unit.Amps{150, 190}, slices.Compact(slices.Clone(loop.runBeside(20, 300))))
	assert.Equal(t, []unit.Amps{150}, slices.Compact(slices.Clone(loop.runBeside(200, 300)[45:])), "never less than without a meter")
}

func TestOneWrongGridReadingDoesNotLastAboveTheMaximum(t *testing.T) {
	loop := newGridLoop(t, true)
	loop.runBeside(60, 60)
	loop.runBeside(5000, 1)
	loop.runBeside(-100, 1) // The vehicles have stopped.
	assert.LessOrEqual(t, loop.baseLoad[0], int32(gridMaxBaseLoadAmps))
}

func TestGridReadingBelowTheChargersDrawIsRefused(t *testing.T) {
	circuit := &meter.GridCircuit{Voltage: 230, CapAmps: gridRatingAmps, Exposure: spreadAmps(100), LeastDraw: spreadAmps(100), ChargerWatts: 69000}
	reading := &wire.Reading{Watts: []int32{23000, 4600, 23000}, PowerFactorPercent: 80}
	_, err := new(meter.GridEstimator).Estimate(0, reading, circuit)
	require.ErrorContains(t, err, "L2 shows 70 A less than the 100 A that the chargers draw")

	circuit.MaxExportAmps = 80
	estimate, err := new(meter.GridEstimator).Estimate(0, reading, circuit)
	require.NoError(t, err)
	assert.Equal(t, []int32{0, 0, 0}, estimate.Amps, "the margin of watts takes no load above the maximum")
	assert.EqualValues(t, -18400, estimate.NetWatts)
}
