package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReceiverStepsInlineOnlyWhileMostlyIdle(t *testing.T) {
	var load receiverLoad
	var now time.Duration
	// Each phase is long, so the next one also shows that its balance is bounded.
	for _, phase := range []struct{ waitDuration, workDuration, expectedBudget time.Duration }{
		{900 * time.Microsecond, 100 * time.Microsecond, maxInlineStepDuration},
		{100 * time.Microsecond, 900 * time.Microsecond, 0},
		{900 * time.Microsecond, 100 * time.Microsecond, maxInlineStepDuration},
	} {
		for updateIndex := range 1_000 {
			load.startWaiting(now)
			now += phase.waitDuration
			if budget := load.startWorking(now); updateIndex >= 20 && budget != phase.expectedBudget {
				t.Fatalf("phase %+v, update %d: inlineBudget is %v", phase, updateIndex, budget)
			}
			now += phase.workDuration
		}
	}
}

func TestASaturatedReceiverStepsOnlyDepotsWithASafetyRule(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		f.receiveUpdates(newCapUpdate("south", 2, 8))
		north, south := f.getDepot("north"), f.getDepot("south")
		// A step moves a depot's deadline into the future.
		isStepped := func(d *depot) bool { return time.Duration(d.deadline.Load()) > f.readClock() }
		stepBoth := func(hasSpareTime bool) []bool {
			north.deadline.Store(0)
			south.deadline.Store(0)
			f.stepByLoad([]*depot{north, south}, hasSpareTime)
			return []bool{isStepped(north), isStepped(south)}
		}
		require.Equal(t, []bool{true, true}, stepBoth(true))
		require.False(t, f.hasLateStep())
		require.Equal(t, []bool{false, true}, stepBoth(false))
		require.Len(t, f.wakeTimers, 1)
		time.Sleep(urgentDuration)
		require.Equal(t, []bool{false, false}, stepBoth(false))
		require.True(t, f.hasLateStep())
	})
}
