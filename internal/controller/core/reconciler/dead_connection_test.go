package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A gateway hands the new owner the last Status of its connection, on which the vehicle was paused.
func TestStopOnADeadConnectionStartsNoPauseAfterATakeover(t *testing.T) {
	for connectionID, isPaused := range map[uint64]bool{4: false, 5: true} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		d := f.devices["a"]
		d.changeStatus = func(status *chargerpb.Status) {
			status.BootId, status.Ocpp.Handover = 5, &chargerpb.OcppHandover{Running: []*chargerpb.OcppTransaction{{OutletId: 1, TransactionId: "1"}}}
		}
		f.runStations(time.Minute)
		epoch := f.getLatestGrant("a").Epoch
		f.takeOver()
		clock := f.readStoreClock()
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: connectionID, Clock: int64(clock), Epoch: epoch, Sequence: 9, Ocpp: &chargerpb.OcppStatus{
			ReadingCount: 1, Anchor: clock.ToTime().Unix(), Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Activity: chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING,
		}})
		f.runStations(time.Second)
		require.Equal(t, isPaused, f.getReport("a").Constraint.Kind == "min_pause", "connection %d", connectionID)
	}
}

// The store has no handover that would show which of the two connections is dead.
func TestLimitOnALaterConnectionEndsThePauseOfADeadOne(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
	d := f.devices["a"]
	d.changeStatus = func(status *chargerpb.Status) { status.BootId = 5 }
	f.runStations(time.Minute)
	grant := f.getLatestGrant("a")
	f.takeOver()
	f.clearLogs()
	for index, limitAmps := range []int32{0, grant.LimitAmps} {
		clock := f.readStoreClock()
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
			BootId: uint64(4 + index), Clock: int64(clock), Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: limitAmps,
			Ocpp: &chargerpb.OcppStatus{
				ReadingCount: 1, Anchor: clock.ToTime().Unix(), ExpiresAt: grant.ExpiresAt,
				Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Activity: chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING,
			},
		})
	}
	f.run(time.Second)
	require.Equal(t, []int32{64}, f.listGrantedAmps("a"))
}
