package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newNightFixture has one OCPP charger with the default trust, in a depot where it is 21:00.
func newNightFixture(t *testing.T) *fixture {
	f := newStationFixture(t, topology.OCPPModel{LeaseSeconds: 60, ReplyTimeoutSeconds: 5}, "a")
	f.depot.TimeZone = "Asia/Tokyo"
	f.putTopology()
	return f
}

// getShortfall returns the only charger's totals in the latest report that has any.
func (f *fixture) getShortfall() *wire.Shortfall {
	return append(caphistory.SumShortfalls(f.nights[0]).Chargers, &wire.Shortfall{})[0]
}

func TestVehicleIsLimitedOnlyIfItDrawsItsLimit(t *testing.T) {
	for _, test := range []struct{ capAmps, expectedSeconds int32 }{{200, 0}, {20, 0}, {14, 180}} {
		f := newNightFixture(t)
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(min(status.LimitAmps, 16)), status.Clock
		}
		f.putCap("operator", test.capAmps)
		f.runStations(3 * time.Minute)
		require.InDelta(t, test.expectedSeconds, f.getShortfall().LimitedSeconds, 12, "cap of %d A", test.capAmps)
	}
}

func TestVehicleIsPausedOnceTheLeaseOfItsUncontrolledChargerHasEnded(t *testing.T) {
	f := newNightFixture(t)
	f.runStations(time.Minute)
	require.Zero(t, f.getShortfall().PausedSeconds)
	f.owner.HandleDetach(f.devices["a"].handle, f.devices["a"].route)
	f.run(2 * time.Minute)
	require.InDelta(t, 85, f.getShortfall().PausedSeconds, 20)
}

func TestVehicleThatMustBePluggedInAgainCountsAsPaused(t *testing.T) {
	f := newNightFixture(t)
	f.devices["a"].demand.MaxAmps = 0
	f.devices["a"].changeStatus = func(status *chargerpb.Status) { status.Ocpp.HasStrandedVehicle = true }
	f.runStations(time.Minute)
	require.InDelta(t, 60, f.getShortfall().PausedSeconds, 12)
}

func TestOutageCountsOnlyWhileASessionRan(t *testing.T) {
	// The lease ends about 35 s into the outage of 120 s.
	for _, test := range []struct{ leftAtSeconds, nextArrivalSeconds, expectedSeconds int64 }{{2, 0, 0}, {80, 0, 45}, {2, 90, 30}} {
		f := newNightFixture(t)
		connector, device := &chargerpb.Connector{Id: 1}, f.devices["a"]
		var cutOffAt int64
		device.changeStatus = func(status *chargerpb.Status) {
			cutOffAt, connector.Session = status.Clock, &chargerpb.Session{Id: 1, SampledAt: status.Clock}
			status.Connectors = []*chargerpb.Connector{connector.CloneVT()}
		}
		f.runStations(time.Minute)
		f.owner.HandleDetach(device.handle, device.route)
		f.run(2 * time.Minute)
		connector.Session, connector.EndedSessions = nil, []*chargerpb.Session{{Id: 1, EndedAt: cutOffAt + test.leftAtSeconds*1e6}}
		if test.nextArrivalSeconds > 0 {
			connector.Session = &chargerpb.Session{Id: 2, StartedAt: cutOffAt + test.nextArrivalSeconds*1e6}
		}
		device.changeStatus = func(status *chargerpb.Status) { status.Connectors = []*chargerpb.Connector{connector.CloneVT()} }
		device.demand.MaxAmps = 0
		f.runStations(time.Minute)
		require.InDelta(t, test.expectedSeconds, f.getShortfall().PausedSeconds, 20, "%+v", test)
	}
}
