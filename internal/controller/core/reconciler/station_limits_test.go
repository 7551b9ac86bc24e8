package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A failed write can delete the leased profile, so the vehicle has 0 A although its last accepted limit is higher.
func TestSamplesOfARefusingChargerCostItsVehicleNoPrecedence(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a", "b")
	f.devices["b"].demand.MaxAmps = 64
	f.runStations(time.Minute)
	accepted := f.getLatestGrant("a")
	f.devices["a"].changeStatus = func(status *chargerpb.Status) {
		if status.Sequence != accepted.Sequence {
			status.Ocpp.Refusal = &chargerpb.OcppRefusal{Epoch: status.Epoch, Sequence: status.Sequence}
		}
		status.Sequence, status.LimitAmps, status.Ocpp.ExpiresAt = accepted.Sequence, accepted.LimitAmps, status.Clock+time.Minute.Microseconds()
		status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(int32(0)), status.Clock
	}
	f.putCap("operator", 100)
	f.runStations(3 * time.Minute)
	f.devices["a"].changeStatus = nil
	f.putCap("operator", 20)
	f.runStations(3 * time.Minute)
	require.Equal(t, []int32{20, 0}, []int32{f.getLatestGrant("a").LimitAmps, f.getLatestGrant("b").LimitAmps})
}

func TestChargerWithAnUnusableClockKeepsItsShareOfAnOfflineLimit(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a", "b")
	f.depot.Circuits[0].OfflineAmps = new(int32(40))
	f.depot.MarkDynamicFallbacks()
	f.putTopology()
	f.runStations(2 * time.Minute)
	require.EqualValues(t, 40, f.getLatestGrant("a").FallbackAmps)
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Ocpp.IsClockStuck, status.Ocpp.ClockOffsetSeconds = true, 600 }
	f.putCap("operator", 40)
	for range 60 {
		f.runStations(2 * time.Second)
		require.EqualValues(t, 40, f.getLatestGrant("a").FallbackAmps)
	}
}
