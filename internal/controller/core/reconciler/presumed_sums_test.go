package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newPresumedSumFixture has three vehicles at 16 A of 48 A. The first is cut off, and counts at 32 A as after a
// site's closure. The third is slow. It returns once the owner has ended its presumption that the rating holds.
func newPresumedSumFixture(t *testing.T) *fixture {
	f := newOfflineFixture(t, 48, 48, 3)
	f.plug("a", "b", "c")
	f.devices["c"].applyDelay = 3 * time.Second
	f.devices["c"].SetApplyDelay(3 * time.Second)
	f.run(2 * raiseTime)
	f.requireLimits(16, 16, 16)
	f.devices["a"].dropsUplink, f.devices["a"].dropsDownlink = true, true
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		record := stored.Records[0]
		stored.AreSumCeilingsOutdated, record.IsEstimate, record.LimitCeilingAmps, record.FallbackCeilingAmps = true, true, 32, 32
	})
	f.takeOver()
	f.clearLogs()
	for end := f.now.Add(time.Minute); f.devices["b"].GetLimit().ActiveAmps == 16; f.run(stepDuration) {
		require.Less(t, f.now, end)
	}
	return f
}

func TestEndOfAPresumedSumStopsNoVehicleBesideASlowCharger(t *testing.T) {
	f := newPresumedSumFixture(t)
	f.run(20 * time.Second)
	f.requireLimits(16, 8, 8)
	require.False(t, f.hasStopped("b"))
}

func TestSafetyCapBelowAnEndedPresumedSumWaitsForNoSlowCharger(t *testing.T) {
	f := newPresumedSumFixture(t)
	f.putCap("safety", 46)
	f.run(100 * time.Millisecond)
	require.Zero(t, f.devices["b"].GetLimit().ActiveAmps)
}
