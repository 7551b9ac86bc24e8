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

// Two cuts are accepted within the settle time, and both of their Status messages are delayed.
func TestDelayedSampleFromBeforeTwoOwnCutsIsNoOverdraw(t *testing.T) {
	for sampleAmps, isOverdrawing := range map[int32]bool{40: false, 64: true} {
		f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustLeased}, "a")
		f.putCap("safety", 40)
		f.runStations(time.Minute)
		cutAt := f.readStoreClock()
		var grants []*chargerpb.Grant
		for _, amps := range []int32{30, 20} {
			f.putCap("safety", amps)
			f.run(200 * time.Millisecond)
			grants = append(grants, f.getLatestGrant("a"))
			require.Equal(t, amps, f.getLatestGrant("a").LimitAmps)
		}
		f.run(10 * time.Minute)
		for index, grant := range grants {
			f.devices["a"].changeStatus = func(status *chargerpb.Status) {
				status.Clock, status.Sequence, status.LimitAmps = int64(cutAt.Add(time.Duration(index+1)*200*time.Millisecond)), grant.Sequence, grant.LimitAmps
				if index == 1 {
					status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt = &sampleAmps, int64(cutAt)
				}
			}
			f.runStations(200 * time.Millisecond)
		}
		f.run(time.Second)
		require.Equal(t, isOverdrawing, f.getRecord(0).IsOverdrawing, "sample of %d A", sampleAmps)
	}
}

// The charger was applying an increase to 13 A when its link stalled. Its messages reach a successor after the lease has ended.
func TestDelayedSampleFromDuringAPredecessorsIncreaseIsNoOverdraw(t *testing.T) {
	for sampleAmps, isOverdrawing := range map[int32]bool{13: false, 32: true} {
		f := newFallbackFreeFixture(t, 13, 0, 32)
		d, grant := f.devices["a"], f.getLatestGrant("a")
		f.setCutOff("a", true)
		f.takeOver()
		f.run(time.Minute)
		for index, amps := range []int32{0, sampleAmps, sampleAmps, sampleAmps} {
			clock := grant.ExpiresAt - (time.Duration(20-5*index) * time.Second).Microseconds()
			f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: grant.BootId, Clock: clock, Epoch: grant.Epoch, MeasuredAmps: &amps})
			f.run(5 * time.Second)
		}
		require.Equal(t, isOverdrawing, f.getRecord(0).IsOverdrawing, "sample of %d A", sampleAmps)
	}
}
