package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// One sample is from the start of the session, and the other from the end of an outage. A vehicle that
// counted as drawing nothing would be paused last in the order, and could then never show a draw.
func TestSamplesAroundAnOutageProveNoIdleVehicle(t *testing.T) {
	for name, outage := range map[string]time.Duration{"outage": 70 * time.Second, "no outage": 0} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased, LeaseSeconds: 120}, "a", "b")
		f.devices["b"].demand.MaxAmps = 64
		var sampledAt int64
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			if sampledAt != 0 {
				status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = new(int32(0)), sampledAt
			}
		}
		f.runStations(5 * time.Second)
		sampledAt = int64(f.readStoreClock())
		f.runStations(time.Second)
		f.run(outage)
		f.runStations(71*time.Second - outage)
		sampledAt = int64(f.readStoreClock())
		f.runStations(time.Second)

		f.putCap("utility", 20)
		f.runStations(time.Second)
		require.Equal(t, outage > 0, f.getReport("a").TargetAmps > 0, name)
	}
}
