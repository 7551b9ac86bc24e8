package meter_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/test/knownbug"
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

func convertSecond(second int) unit.Instant {
	return unit.Instant(time.Duration(second) * time.Second)
}

func newGridCircuit(baseLoad []int32) *meter.GridCircuit {
	return &meter.GridCircuit{Voltage: 230, RatingAmps: gridRatingAmps, CapAmps: gridRatingAmps, MaxBaseLoad: spreadAmps(gridMaxBaseLoadAmps), BaseLoad: baseLoad}
}

func newPromptDraw(amps unit.Amps) meter.ChargerDraw {
	return meter.ChargerDraw{LeastAmps: amps, PhaseMask: 0b111, Watts: 3 * 230 * int64(amps), SampleLag: meter.PromptSampleLag, IsPrompt: true}
}

func recordChargers(estimator *meter.GridEstimator, second int, exposureAmps unit.Amps, draws ...meter.ChargerDraw) {
	estimator.RecordExposure(convertSecond(second), spreadAmps(exposureAmps))
	estimator.RecordDraws(convertSecond(second), draws)
}

// runBeside returns the limits of the next secondCount seconds.
func (l *gridLoop) runBeside(baseLoadAmps int32, secondCount int) []unit.Amps {
	for range secondCount {
		second := len(l.limits)
		circuit := newGridCircuit(l.baseLoad)
		draw := newPromptDraw(min(l.limits[second-sampleSeconds], l.limits[second-1]))
		if !l.isMeasured {
			draw.LeastAmps, draw.IsUnmeasured = 0, true
		}
		recordChargers(&l.estimator, second, l.limits[second-1], draw)
		reading := &wire.Reading{Amps: slices.Repeat([]int32{baseLoadAmps + int32(l.limits[second-reactionSeconds])}, 3)}
		estimate, err := l.estimator.Estimate(convertSecond(second), reading, circuit)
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
	limits := loop.runBeside(10, 120)
	assert.Equal(t, []unit.Amps{150, 340, 390}, slices.Compact(slices.Clone(limits)), "a reading just after an increase proves less")
	assert.EqualValues(t, 390, limits[75])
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
	circuit := &meter.GridCircuit{Voltage: 230, CapAmps: gridRatingAmps, RatingAmps: gridRatingAmps}
	estimator := new(meter.GridEstimator)
	for second := range 10 {
		recordChargers(estimator, second, 100, newPromptDraw(100))
	}
	reading := &wire.Reading{Watts: []int32{23000, 4600, 23000}, PowerFactorPercent: 80}
	_, err := estimator.Estimate(convertSecond(9), reading, circuit)
	require.ErrorContains(t, err, "L2 shows 70 A less than the 100 A that the chargers draw")

	circuit.MaxExportAmps = 80
	estimate, err := estimator.Estimate(convertSecond(9), reading, circuit)
	require.NoError(t, err)
	assert.Equal(t, []int32{0, 0, 0}, estimate.Amps, "the margin of watts takes no load above the maximum")
	assert.EqualValues(t, -18400, estimate.NetWatts)
}

func TestShortfallBesideSlowSamplesIsRefusedOnceALaterSampleConfirmsIt(t *testing.T) {
	const fallSecond, sampleSecond, lagSeconds = 200, 260, 75
	for name, laterSampleAmps := range map[string]unit.Amps{"taper": 24, "failed meter": 96} {
		var estimator meter.GridEstimator
		var baseLoad []int32
		firstRefusedSecond := 0
		for second := range 400 {
			draw, readingAmps := meter.ChargerDraw{LeastAmps: 96, PhaseMask: 0b111, SampleLag: lagSeconds * time.Second}, int32(5+96)
			if second >= fallSecond {
				readingAmps = 5 + 24
			}
			if second >= sampleSecond {
				draw.LeastAmps = laterSampleAmps
			}
			recordChargers(&estimator, second, 96, draw)
			estimate, err := estimator.Estimate(convertSecond(second), &wire.Reading{Amps: slices.Repeat([]int32{readingAmps}, 3)}, newGridCircuit(baseLoad))
			if err != nil {
				firstRefusedSecond = cmp.Or(firstRefusedSecond, second)
				continue
			}
			require.Zero(t, firstRefusedSecond, "a refusal lasts")
			baseLoad = estimate.Amps
			require.GreaterOrEqual(t, baseLoad[0], int32(5), "%s, second %d", name, second)
		}
		assert.EqualValues(t, 5, baseLoad[0], name)
		assert.Equal(t, map[string]int{"failed meter": fallSecond + lagSeconds}[name], firstRefusedSecond, name)
	}
}

func TestCutBeforeTheFirstReadingsProvesNoLoadAboveTheMaximum(t *testing.T) {
	var estimator meter.GridEstimator
	var estimates []int32
	for second := range 8 {
		recordChargers(&estimator, second, 20, newPromptDraw(20))
		estimate, err := estimator.Estimate(convertSecond(second), &wire.Reading{Amps: []int32{390, 390, 390}}, newGridCircuit(nil))
		require.NoError(t, err)
		estimates = append(estimates, estimate.Amps[0])
	}
	assert.Equal(t, []int32{250, 250, 250, 250, 250, 250, 370, 370}, estimates)
}

// checkLastEstimate has a vehicle whose samples stay at 100 A. It draws 60 A at each reading from taperSecond on.
func checkLastEstimate(t *testing.T, baseLoadAmps int32, taperSecond, lastSecond int) error {
	var estimator meter.GridEstimator
	circuit := newGridCircuit(nil)
	for second := range lastSecond + 1 {
		recordChargers(&estimator, second, 100, newPromptDraw(100))
		readingAmps := baseLoadAmps + 100
		if second >= taperSecond {
			readingAmps -= 40
		}
		estimate, err := estimator.Estimate(convertSecond(second), &wire.Reading{Amps: slices.Repeat([]int32{readingAmps}, 3)}, circuit)
		require.NoError(t, err)
		for phase, amps := range circuit.BaseLoad {
			circuit.ObservedMax[phase] = max(circuit.ObservedMax[phase], unit.Amps(min(amps, estimate.Amps[phase])))
		}
		circuit.BaseLoad = estimate.Amps
	}
	if circuit.BaseLoad[0] < baseLoadAmps {
		return fmt.Errorf("a base load of %d A counts as %d A", baseLoadAmps, circuit.BaseLoad[0])
	}
	return nil
}

func TestTaperLowersNoBaseLoadBeforeItsSample(t *testing.T) {
	require.NoError(t, checkLastEstimate(t, 200, 30, 35), "within the maximum")
	require.NoError(t, checkLastEstimate(t, 300, 30, 35), "at the observed maximum")
}

func TestKnownFaultOfDipsThatNoSampleShows(t *testing.T) {
	knownbug.ExpectFailure(t, "dips between samples at a grid meter", "counts as 60 A", checkLastEstimate(t, 100, 30, 70))
}

// The reading of the 6th second is the first that can prove a load above the maximum.
func TestKnownFaultOfATaperAfterOneReadingAboveTheMaximum(t *testing.T) {
	knownbug.ExpectFailure(t, "taper after one reading above the maximum at a grid meter", "counts as 260 A", checkLastEstimate(t, 300, 7, 8))
}
