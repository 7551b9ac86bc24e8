package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A sample arrives that late if it waits in the charger's queue, or if the gateway merges its Status with the next.
func TestSampleFromBeforeAnIncreaseShowsNoUnusedCurrent(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	var latestCappedClock, sampledAt int64
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if status.LimitAmps == 12 {
			latestCappedClock = status.Clock
		} else {
			sampledAt = latestCappedClock
		}
		if sampledAt != 0 {
			status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(int32(12)), sampledAt
		}
	}
	for range 3 {
		rule := f.putCap("operator", 12)
		f.runStations(20 * time.Second)
		f.deleteRule(rule.Id)
		f.runStations(45 * time.Second)
		require.NotZero(t, sampledAt)
		require.EqualValues(t, 64, f.getLatestGrant("a").LimitAmps)
	}
}
