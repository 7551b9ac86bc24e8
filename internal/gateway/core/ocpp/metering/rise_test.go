package metering_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestRiseAboveThePowerOfTheStationNeedsAConfirmation(t *testing.T) {
	for name, test := range map[string]struct {
		// The readings are a minute apart, and both lists are above a start of 5 MWh.
		risesWh, expectedWh []float64
	}{
		"within the power":     {[]float64{300, 600}, []float64{300, 600}},
		"one wrong sample":     {[]float64{50_000, 600, 50_000}, []float64{0, 600, 600}},
		"confirmed":            {[]float64{20_000, 40_000, 60_000}, []float64{0, 40_000, 60_000}},
		"above every battery":  {[]float64{2e6, 3e6, 900}, []float64{0, 0, 900}},
		"register that stalls": {[]float64{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4400}, []float64{0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 4400}},
	} {
		var register metering.Register
		register.Record(metering.Reading{StartWh: new(5e6)}, startedAt, 22_000)
		for index, riseWh := range test.risesWh {
			register.Record(metering.Reading{RegisterWh: new(5e6 + riseWh)}, startedAt.Add(time.Duration(index+1)*time.Minute), 22_000)
			require.InDelta(t, test.expectedWh[index], register.GetEnergyWh(), 0, "%s, reading %d", name, index)
		}
	}
}

// No reading is live, as in the first minutes of a connection.
func TestKnownFaultOfALastingJumpOfTheRegister(t *testing.T) {
	var register metering.Register
	register.Record(metering.Reading{StartWh: new(5e6)}, startedAt, 22_000)
	for index, riseWh := range []float64{50_300, 50_600} {
		register.Record(metering.Reading{RegisterWh: new(5e6 + riseWh)}, startedAt.Add(time.Duration(index+1)*time.Minute), 22_000)
	}
	var failure error
	if energyWh := register.GetEnergyWh(); energyWh > 1000 {
		failure = fmt.Errorf("a station of 22 kW has %.0f Wh after 2 minutes", energyWh)
	}
	knownbug.ExpectFailure(t, "a lasting jump of the register counts", "has 50600 Wh", failure)
}

func TestSampledStartIsReplacedOnlyByTwoLowerReadingsThatFollowIt(t *testing.T) {
	for name, test := range map[string]struct {
		registersWh []float64
		expectedWh  float64
	}{
		"first sample too high":      {[]float64{90_000, 60_000, 60_300, 60_600}, 600},
		"one sample of 0":            {[]float64{60_000, 0, 60_300, 60_600}, 600},
		"two samples of 0":           {[]float64{60_000, 0, 0, 60_300, 60_600}, 600},
		"one sample in kWh":          {[]float64{60_000, 60, 60_300, 60_600}, 600},
		"two low samples while idle": {[]float64{60_000, 60_000, 60, 60, 60_300, 60_600}, 600},
	} {
		var register metering.Register
		for index, registerWh := range test.registersWh {
			register.Record(metering.Reading{RegisterWh: &registerWh}, startedAt.Add(time.Duration(index)*time.Minute), 22_000)
		}
		require.InDelta(t, test.expectedWh, register.GetEnergyWh(), 0, name)
	}
}

func TestLateStartConfirmsAReadingBelowTheFirstSample(t *testing.T) {
	var register metering.Register
	for index, reading := range []metering.Reading{{RegisterWh: new(9e4)}, {RegisterWh: new(60_300.0)}, {StartWh: new(6e4), RegisterWh: new(60_600.0), IsFinal: true}} {
		register.Record(reading, startedAt.Add(time.Duration(index)*time.Minute), 22_000)
	}
	require.InDelta(t, 600, register.GetEnergyWh(), 0)
}

func TestLateStartAddsNoJump(t *testing.T) {
	var register metering.Register
	for index, riseWh := range []float64{300, 600, 50_900, 51_200} {
		register.Record(metering.Reading{RegisterWh: new(5e6 + riseWh), IsLive: true}, startedAt.Add(time.Duration(index)*time.Minute), 22_000)
	}
	register.Record(metering.Reading{StartWh: new(5e6), RegisterWh: new(5e6 + 51_500), IsLive: true, IsFinal: true}, startedAt.Add(4*time.Minute), 22_000)
	require.InDelta(t, 900, register.GetEnergyWh(), 0)
	require.True(t, register.HasJumped())
}
