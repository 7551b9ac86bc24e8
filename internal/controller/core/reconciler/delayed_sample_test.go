package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The Status that accepts a cut arrives after the earlier lease has ended, and has the first copy of a sample.
func TestDelayedSampleFromBeforeAnOwnCutIsNoOverdraw(t *testing.T) {
	for sampleAmps, isOverdrawing := range map[int32]bool{40: false, 64: true} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		f.putCap("safety", 40)
		f.runStations(time.Minute)
		sampledAt := int64(f.readStoreClock())
		f.putCap("safety", 20)
		f.run(10 * time.Minute)
		f.devices["a"].changeStatus = func(status *chargerpb.Status) {
			status.Clock, status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = sampledAt+time.Second.Microseconds(), &sampleAmps, sampledAt
		}
		f.runStations(time.Second)
		require.Equal(t, isOverdrawing, f.getRecord(0).IsOverdrawing, "sample of %d A", sampleAmps)
	}
}
