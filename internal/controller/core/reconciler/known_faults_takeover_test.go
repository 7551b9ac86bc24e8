package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file has expected failures for rows of docs/known-faults.md in which an owner lacks evidence, mostly after a takeover.

// takeOverWithNewConnections reconnects all OCPP chargers in a takeover. Their readings show no limit.
func (f *fixture) takeOverWithNewConnections() {
	f.takeOver()
	f.clearLogs()
	connectionID := uint64(f.readStoreClock())
	for _, d := range f.devices {
		d.changeStatus = func(status *chargerpb.Status) { status.BootId = connectionID }
	}
}

func TestReconnectUnderAPendingCapStopsNoVehicleWhoseReadingShowsNoLimit(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.runStations(2 * time.Minute)
	f.putCap("utility", 30)
	f.runStations(3 * time.Second)
	f.takeOverWithNewConnections()
	f.runStations(2 * time.Minute)
	require.EqualValues(t, 15, f.getLatestGrant("a").LimitAmps)
	expectFault(t, slices.Contains(f.listGrantedAmps("a"), 0), "the vehicle stops")
}

// measureWaitForCurrent returns how long an OCPP vehicle without an increase interval waits for its neighbour's cut.
func measureWaitForCurrent(t *testing.T, hasTakeover bool) time.Duration {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.depot.Chargers[1].MinIncreaseIntervalSeconds = 0
	f.putTopology()
	f.putCap("utility", 30)
	f.runStations(2 * time.Minute)
	startTime := f.now
	f.devices["b"].demand.MaxAmps = 64
	f.runStations(3 * time.Second)
	require.Zero(t, f.getLatestGrant("b").LimitAmps)
	if hasTakeover {
		f.takeOver()
	}
	f.putCap("utility", 15)
	f.runStations(time.Second)
	f.putCap("utility", 30)
	for f.getLatestGrant("b").GetLimitAmps() == 0 {
		require.Less(t, f.now.Sub(startTime), 3*time.Minute)
		f.runStations(200 * time.Millisecond)
	}
	return f.now.Sub(startTime)
}

func TestTakeoverStartsNoMinimumPauseOfAWaitingOCPPVehicle(t *testing.T) {
	const minPause = time.Minute
	require.Less(t, measureWaitForCurrent(t, false), minPause)
	expectFault(t, measureWaitForCurrent(t, true) >= minPause, "the vehicle waits for its minimum pause")
}

// stopsEarlyAfterLateAnswers reports whether a vehicle is at 0 A, 2 s before a scheduled cap of 0 A.
func stopsEarlyAfterLateAnswers(t *testing.T, minPauseSeconds int32) bool {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.depot.Chargers[0].MinPauseSeconds = minPauseSeconds
	f.putTopology()
	f.devices["a"].linkDelay = 2 * time.Second
	f.run(30 * time.Second)
	f.scheduleCap("stop", 0, 15*time.Second)
	f.run(8 * time.Second)
	f.requireLimits(32)
	f.devices["a"].linkDelay = 0
	f.run(5 * time.Second)
	return f.devices["a"].GetLimit().ActiveAmps == 0
}

func TestLateAnswersStartNoMinimumPauseEarly(t *testing.T) {
	require.False(t, stopsEarlyAfterLateAnswers(t, 0))
	expectFault(t, stopsEarlyAfterLateAnswers(t, 60), "the pause starts early")
}

func TestTakeoverAfterAWithdrawalOfStandbyCurrentStartsNoMinimumPause(t *testing.T) {
	f := newEmptyFixture(t, reconciler.DefaultConfig, 32)
	f.addCharger("a")
	f.addCharger("b").MinPauseSeconds = 60
	f.devices["b"].declaresNothing = true
	f.takeOver()
	f.setDemand("a", 16)
	f.run(5 * time.Second)
	f.requireLimits(16, 6)
	f.setDemand("a", 32)
	f.run(100 * time.Millisecond)
	require.Zero(t, f.devices["b"].GetLimit().ActiveAmps)
	f.isOwnerDead = true
	f.setDemand("b", 32)
	f.isOwnerDead = false
	f.takeOver()
	f.run(10 * time.Second)
	isPaused := f.devices["b"].GetLimit().ActiveAmps == 0
	f.run(time.Minute)
	f.requireLimits(16, 16)
	expectFault(t, isPaused, "the vehicle waits for its minimum pause")
}

func TestTakeoverChangesNoLimitOfAPlan(t *testing.T) {
	f := newOrderedFixture(t)
	f.clearLogs()
	f.takeOver()
	f.run(100 * time.Millisecond)
	f.finishPlan()
	f.requireLimits(8, 32)
	expectFault(t, slices.Contains(f.devices["b"].limits, 20), "the vehicles share equally until the first plan")
}
