package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

func TestCapStaysEnforcedInATakeoverBesideAStepThatItDoesNotNeed(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	rule := f.putCap("utility", 10)
	f.scheduleCap("night", 10, 10*time.Second)
	f.run(5 * time.Second)
	require.True(t, f.getEnforcement(rule).Enforced)
	f.setCutOff("a", true)
	f.isOwnerDead = true
	f.run(6 * time.Second)
	f.isOwnerDead = false
	for range 2 {
		require.NotEmpty(t, f.getRecord(0).StepCeilings)
		f.takeOver()
		f.run(3 * time.Second)
		require.True(t, f.getEnforcement(rule).Enforced)
	}
}

func TestStoredSumThatRestsOnAStepEnforcesNoCapWithoutASchedule(t *testing.T) {
	f := newFixture(t, reconciler.DefaultConfig, 64, "a")
	f.scheduleCap("night", 10, 20*time.Second)
	f.run(time.Second)
	f.setCutOff("a", true)
	f.sharedClockError = time.Minute
	f.takeOver()
	f.run(3 * time.Second)
	require.EqualValues(t, 10, f.takeSnapshot().Depots[0].SumCeilings[0])
	rule := f.putCap("utility", 12)
	f.takeOver()
	f.run(time.Second)
	f.requireLimits(32)
	require.False(t, f.getEnforcement(rule).Enforced)
}

func TestDisconnectWhileVehiclesSettleStopsNoNeighborBeforeAScheduledCap(t *testing.T) {
	f := newFallbackFreeFixture(t, 60, 0, 32, 32, 32)
	for _, config := range f.depot.Chargers {
		config.SettleSeconds = 15
	}
	f.putTopology()
	f.run(20 * time.Second)
	f.requireLimits(20, 20, 20)
	f.scheduleCap("night", 24, 13*time.Second)
	f.run(7 * time.Second)
	f.requireLimits(8, 8, 8)
	f.clearLogs()
	f.setCutOff("c", true)
	f.owner.HandleDetach(f.devices["c"].handle, f.devices["c"].route)
	f.run(15 * time.Second)
	require.Equal(t, []int32{8}, f.devices["a"].limits)
	require.Equal(t, []int32{8}, f.devices["b"].limits)
}

func TestDeletionJustBeforeAStartEndsNoMinimumPause(t *testing.T) {
	for _, linkDelay := range []time.Duration{0, 50 * time.Millisecond} {
		for lead := time.Duration(0); lead < time.Second; lead += stepDuration {
			f := newFallbackFreeFixture(t, 64, 0, 32)
			f.depot.Chargers[0].MinPauseSeconds, f.devices["a"].linkDelay = 10, linkDelay
			f.putTopology()
			f.run(time.Second)
			f.clearLogs()
			f.scheduleCap("stop", 0, 5*time.Second)
			f.run(5*time.Second - lead)
			f.deleteRule("stop")
			f.run(5 * time.Second)
			require.Contains(t, [][]int32{{32}, {32, 0}}, f.devices["a"].limits, "linkDelay %v, lead %v", linkDelay, lead)
			f.run(7 * time.Second)
			f.requireLimits(32)
		}
	}
}

func TestEditKeepsACapEnforcedBesideAnInheritedStep(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	rule := f.putCap("utility", 10)
	f.scheduleCap("night", 6, 10*time.Second)
	f.run(5 * time.Second)
	f.setCutOff("a", true)
	f.isOwnerDead = true
	f.run(6 * time.Second)
	f.isOwnerDead = false
	f.takeOver()
	f.run(500 * time.Millisecond)
	require.True(t, f.getEnforcement(rule).Enforced)
	f.putTopology()
	f.run(stepDuration)
	require.True(t, f.getEnforcement(rule).Enforced)

	// The sum that rests on the step must not replace the other one.
	rule = f.putCap("safety", 8)
	f.run(stepDuration)
	require.False(t, f.getEnforcement(rule).Enforced)
}

func TestDeletionDuringAMeteredRenewalEndsNoMinimumPause(t *testing.T) {
	for delay := 10 * time.Second; delay < 16*time.Second; delay += 130 * time.Millisecond {
		for _, lead := range []time.Duration{700 * time.Millisecond, 900 * time.Millisecond} {
			f := newFallbackFreeFixture(t, 60, 50, 32)
			f.depot.Chargers[0].MinPauseSeconds, f.devices["a"].linkDelay = 10, 400*time.Millisecond
			f.putTopology()
			f.run(8 * time.Second)
			f.scheduleCap("stop", 0, delay)
			f.run(delay - 3*time.Second)
			f.clearLogs()
			f.run(3*time.Second - lead)
			f.deleteRule("stop")
			f.run(5 * time.Second)
			limits := f.devices["a"].limits
			require.NotContains(t, limits[:len(limits)-1], int32(0), "delay %v, lead %v", delay, lead)
			f.run(10 * time.Second)
			f.requireLimits(32)
		}
	}
}

// risesAgainAfterTakeover raises a paced charger from 16 A to amps. The owner stores only the writes of storedStepCount Steps.
func risesAgainAfterTakeover(t *testing.T, amps int32, storedStepCount int) bool {
	f := newFallbackFreeFixture(t, 64, 0, 16)
	f.depot.Chargers[0].MinIncreaseIntervalSeconds = 15
	f.putTopology()
	f.run(20 * time.Second)
	f.setDemand("a", amps)
	f.run(time.Duration(storedStepCount) * stepDuration)
	f.dropsWrites = true
	f.run(100 * time.Millisecond)
	f.requireLimits(amps)
	f.dropsWrites = false
	f.clearLogs()
	f.takeOver()
	f.run(2 * time.Second)
	f.setDemand("a", 32)
	f.run(12 * time.Second)
	hasRisen := len(f.devices["a"].limits) > 1
	f.run(2 * time.Second)
	f.requireLimits(32)
	return hasRisen
}

func TestPacedIncreaseWaitsUntilASuccessorWouldKnowOfIt(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 16)
	f.depot.Chargers[0].MinIncreaseIntervalSeconds = 15
	f.putTopology()
	f.run(20 * time.Second)
	f.dropsWrites = true
	f.setDemand("a", 18) // This is within the stored ceiling.
	f.run(500 * time.Millisecond)
	f.requireLimits(16)
	f.dropsWrites = false
	f.run(time.Second)
	f.requireLimits(18)
}

func TestTakeoverJustAfterAnIncreaseEndsNoIncreaseInterval(t *testing.T) {
	require.False(t, risesAgainAfterTakeover(t, 18, 1))
	require.False(t, risesAgainAfterTakeover(t, 28, 1), "the increase waits for the write of its ceiling")
}
