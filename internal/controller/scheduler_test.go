package controller

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

// isStepped relies on a step moving the depot's deadline into the future.
func (f *deferralFixture) isStepped(depotID string) bool {
	synctest.Wait()
	return time.Duration(f.getDepot(depotID).deadline.Load()) > f.readClock()
}

func (f *deferralFixture) startStepWorkers() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var workers sync.WaitGroup
	workers.Go(func() { f.runStepWorkers(ctx) })
	synctest.Wait()
	return func() { cancel(); workers.Wait() }
}

func TestASaturatedReceiverStepsOnlyDepotsWithAPendingSafetyCap(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		// The stored ceiling of each depot's charger is 20 A.
		f.receiveUpdates(newCapUpdate("north", 2, 25), newCapUpdate("south", 3, 8))
		stepBoth := func(inlineBudget time.Duration) []bool {
			f.requestSteps(f.listDepots(), inlineBudget)
			return []bool{f.isStepped("north"), f.isStepped("south")}
		}
		require.Equal(t, []bool{true, true}, stepBoth(maxInlineStepDuration))
		require.Equal(t, []bool{false, true}, stepBoth(0))
		require.False(t, f.hasLateStep())
		time.Sleep(2 * maxStepDelay)
		require.True(t, f.hasLateStep())

		defer f.startStepWorkers()()
		require.True(t, f.isStepped("north"))
		require.False(t, f.hasLateStep())
	})
}

func TestRoutineStepsWaitForTheNextRoundOnlyUnderLoad(t *testing.T) {
	for name, addLoad := range map[string]func(*deferralFixture){
		"scarce CPU":    func(f *deferralFixture) { f.scheduler.policy = batching.NewPolicy(1) },
		"many messages": func(f *deferralFixture) { f.scheduler.recordMessages(f.readClock(), 10_000) },
	} {
		t.Run(name, func(t *testing.T) {
			runDeferralTest(t, func(f *deferralFixture) {
				defer f.startStepWorkers()()
				north := []*depot{f.getDepot("north")}
				for range 3 {
					f.scheduler.recordMessages(f.readClock(), 10)
					f.requestSteps(north, maxInlineStepDuration)
					require.True(t, f.isStepped("north"))
				}

				addLoad(f)
				f.requestSteps(north, maxInlineStepDuration)
				f.requestSteps(north, maxInlineStepDuration)
				f.applyUpdate(newSessionUpdate(newCapUpdate("south", 2, 8)), maxInlineStepDuration)
				require.True(t, f.isStepped("south"), "a safety rule waits for no round")
				require.False(t, f.isStepped("north"))
				time.Sleep(time.Duration(batching.Routine))
				require.True(t, f.isStepped("north"))
			})
		})
	}
}

func TestNoWorkerWaitsForADepotThatAnotherIsStepping(t *testing.T) {
	runDeferralTest(t, func(f *deferralFixture) {
		north := f.getDepot("north")
		north.mutex.Lock()
		defer north.mutex.Unlock()
		north.isStepping.Store(true)
		f.requestSteps([]*depot{north, f.getDepot("south")}, maxInlineStepDuration)
		require.True(t, f.isStepped("south"))
	})
}
