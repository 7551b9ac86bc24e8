package reconciler_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// saveCapDuringAcknowledgement leaves b a target of 10 A just after it has risen to 32 A.
func (f *fixture) saveCapDuringAcknowledgement() {
	f.devices["a"].linkDelay, f.devices["b"].linkDelay = 50*time.Millisecond, 50*time.Millisecond
	for f.setDemand("b", 32); f.devices["b"].GetLimit().ActiveAmps < 32; {
		f.run(stepDuration)
	}
	f.clearLogs()
	f.putCap("utility", 20)
	f.run(2 * time.Second)
	f.requireLimits(10, 10)
}

func TestCapCutsNoChargerBelowItsTargetDuringAnAcknowledgement(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 7)
	f.saveCapDuringAcknowledgement()
	require.Equal(t, []int32{32, 10}, f.devices["b"].limits)
}

func TestStandbyCurrentDuringAWithdrawalStopsNoVehicleThatNeedsMore(t *testing.T) {
	f := newFixture(t, slacklessConfig, 20, "a", "b")
	f.requireLimits(10, 10)
	b := f.devices["b"]
	b.linkDelay = 200 * time.Millisecond
	f.setDemand("b", 0)
	f.run(250 * time.Millisecond) // The withdrawal is on its way.
	f.setDemand("a", 10)
	f.run(50 * time.Millisecond)
	f.clearLogs()
	b.demand.MinAmps = 10
	f.setDemand("b", 32)
	f.run(3 * time.Second)
	require.Equal(t, []int32{10}, b.limits)
}

// reconnectStation opens a new connection, on which an OCPP charger has accepted no grant before the next one.
func (f *fixture) reconnectStation(id string, change func(*chargerpb.Status)) {
	f.clearLogs()
	connectionID := uint64(f.readStoreClock())
	f.devices[id].changeStatus = func(status *chargerpb.Status) {
		status.BootId = connectionID
		change(status)
	}
}

func acceptNoGrant(status *chargerpb.Status) {
	status.Epoch, status.Sequence, status.LimitAmps, status.Ocpp.ExpiresAt = 0, 0, 0, 0
}

// newLongUnansweredStation has a vehicle at an OCPP charger whose answers have been lost for over a lease.
func newLongUnansweredStation(t *testing.T) *fixture {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: 60}, "a")
	f.depot.Chargers[0].MinPauseSeconds = 0
	f.putTopology()
	f.runStations(2 * time.Minute)
	f.putCap("utility", 40)
	f.run(5 * time.Second)
	f.owner.HandleDetach(f.devices["a"].handle, f.devices["a"].route)
	f.run(40 * time.Second)
	return f
}

func TestOCPPChargerThatReturnsAfterLostAnswersIsNotStopped(t *testing.T) {
	f := newLongUnansweredStation(t)
	f.reconnectStation("a", func(*chargerpb.Status) {})
	f.runStations(5 * time.Second)
	require.Equal(t, []int32{40}, slices.Compact(f.listGrantedAmps("a")))
}

func TestOCPPChargerThatReconnectsAndAcceptsNothingLosesItsCurrent(t *testing.T) {
	f := newLongUnansweredStation(t)
	for range 10 {
		f.reconnectStation("a", acceptNoGrant)
		f.runStations(20 * time.Second)
	}
	require.Equal(t, []int32{0}, slices.Compact(f.listGrantedAmps("a")))
}

func TestVehicleThatVoidsAWithdrawalOnANewConnectionIsNotStopped(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.runStations(2 * time.Minute)
	f.takeOver()
	f.devices["a"].demand.MaxAmps = 0 // An outdated report has no vehicle.
	f.reconnectStation("a", acceptNoGrant)
	f.runStations(4 * time.Second)
	require.True(t, f.getLatestGrant("a").GetRequiresIdle())
	f.devices["a"].demand.MaxAmps = 64
	f.runStations(2 * time.Second)
	require.False(t, slices.ContainsFunc(f.deliveries, func(sent delivery.Delivery) bool {
		grant := sent.Frame.Grant
		return grant != nil && grant.LimitAmps == 0 && !grant.RequiresIdle
	}))
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
}

func TestVehicleThatArrivesJustBeforeAStartWaitsForItsStep(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 0)
	f.scheduleCap("night", 16, 5*time.Second)
	f.run(4 * time.Second)
	f.devices["a"].linkDelay = 600 * time.Millisecond
	f.clearLogs()
	f.setDemand("b", 32)
	f.run(3 * time.Second)
	require.Equal(t, []int32{0, 8}, f.devices["b"].limits)
}
