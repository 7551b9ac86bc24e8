package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// scheduleStop saves a cap of 0 A that starts after delay, and lasts for a minute.
func (f *fixture) scheduleStop(delay time.Duration) {
	end := f.readStoreClock().Add(delay + time.Minute)
	f.scheduleRule(&wire.Rule{Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(0)), EndUnixMicros: new(int64(end))}, delay)
}

func TestIncreaseIntervalHoldsNoStationAtAStepThatAJumpHasMadeLate(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		status.Clock, status.Ocpp.Anchor = status.Clock-f.storeClockError.Microseconds(), status.Ocpp.Anchor-int64(f.storeClockError/time.Second)
	}
	f.scheduleStop(2 * time.Minute)
	f.runStations(5 * time.Second)
	require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	require.Zero(t, f.getLatestGrant("a").Steps[0].MaxAmps)
	f.storeClockError += 5 * time.Minute
	f.runStations(10 * time.Second)
	require.Equal(t, []int32{64}, f.listGrantedAmps("a"))
}

// By the charger's clock, its step is not due yet. The stored ceiling has that step too, and has fallen with the jump (S18).
func TestJumpPastAWholeScheduledCapStopsNoVehicle(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32)
	f.scheduleStop(20 * time.Second)
	f.run(2 * time.Second)
	f.clearLogs()
	f.storeClockError += 2 * time.Minute
	f.run(5 * time.Second)
	f.requireLimits(32)
	expectFault(t, f.hasStopped("a"), "the vehicle stops for a cap that has ended")
}

// The jump makes the cap near, so the steps rise from the fallbacks. Each charger holds the other's part until it has a new grant.
func TestSiteRaisesAStepOnceAJumpDelaysNoOther(t *testing.T) {
	f := newFallbackFreeFixture(t, 64, 0, 32, 32)
	f.delegateToSite()
	f.putScheduledCap(20, 10*time.Minute)
	f.devices["a"].linkDelay, f.devices["b"].linkDelay = 50*time.Millisecond, 400*time.Millisecond
	f.run(5 * time.Second)
	f.clearLogs()
	f.storeClockError += 10*time.Minute - 13*time.Second
	f.run(15 * time.Second)
	require.Equal(t, []int32{32, 10}, f.devices["a"].limits)
	require.Equal(t, []int32{32, 10}, f.devices["b"].limits)
}
