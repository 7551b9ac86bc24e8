package simulation

import (
	"testing"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The first depot's cap is deleted just before a total that cuts the slow chargers of the second.
func TestKnownFaultOfAnIncreaseUnderANewTotal(t *testing.T) {
	run := func(w *world) {
		w.saveRule(&wire.Rule{Id: "earlier", Tier: "utility", Scope: &wire.Scope{Depot: depotIDs[0]}, MaxAmps: new(int32(0))})
		w.plugAllVehicles()
		w.runUntil(w.now + 2*maxLease)
		for _, d := range w.devices {
			if d.slot.placement.depotIndex == 1 {
				d.setApplyDelay(4 * time.Second)
			}
		}
		w.saveRule(&wire.Rule{Id: "earlier"})
		// The increase waits for the answer to this commit, which has its targets.
		for commitCount, timeoutAt := w.store.commitCount, w.now+time.Second; w.store.commitCount == commitCount && w.now < timeoutAt; {
			w.runUntil(w.now + 100*time.Microsecond)
		}
		// The total has room for every grant that was sent before it.
		totalAmps := w.sumRootLoads(func(d *device) int32 { return d.observation.exposureAmps })
		w.saveBindingCap("binding", totalAmps, 0)
		w.runUntil(w.now + 3*time.Second)
		if amps := w.sumRootLoads((*device).getDrawAmps); amps > totalAmps {
			w.oracle.reportViolation(PropertyAdmission, "the vehicles rise above the new total of %d A, to %d A", totalAmps, amps)
		}
	}
	expectFault(t, "increase under a new total", knownFault{Features{HasTotals: true}, run, PropertyAdmission, "rise above the new total"}, Options{})
}

func (w *world) sumRootLoads(getAmps func(*device) int32) int32 {
	var sums circuitAmps
	for _, d := range w.devices {
		sums.add(d.slot.placement, getAmps(d))
	}
	return getRootLoad(0, &sums, &noBaseLoad) + getRootLoad(1, &sums, &noBaseLoad)
}
