package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// deadlockTimeout leaves the chargers that can yield to an unknown limit the time to get their lower grants.
const deadlockTimeout = 5 * time.Second

// breakHeadroomDeadlock stops OCPP chargers that each wait for current which only another's accepted grant frees. After a restore,
// two that hold 12 A under a cap of 24 A count as 32 A each. It stops only as many as let one of them have its minimum.
func (r *Reconciler) breakHeadroomDeadlock(now unit.Instant) {
	var waiting []int
	for index := range r.chargers {
		if c := &r.chargers[index]; c.lacksHeadroom && c.condition != allocation.Silent && !c.progress.MustStop {
			waiting = append(waiting, index)
		}
	}
	if len(waiting) < 2 || !slices.Equal(waiting, r.deadlockedChargers) {
		r.deadlockedChargers, r.deadlockedSince = waiting, now
		return
	}
	if now.Sub(r.deadlockedSince) < deadlockTimeout {
		return
	}
	r.deadlockedSince = now
	// Idle chargers come first, so that they are stopped before any vehicle.
	slices.SortStableFunc(waiting, func(a, b int) int { return cmp.Compare(min(r.demands[a].MaxAmps, 1), min(r.demands[b].MaxAmps, 1)) })
	freeAmps := slices.Clone(r.policy.Caps)
	for index := range r.chargers {
		amps := r.ledger.GetAccount(index).GetExposure()
		if c := &r.chargers[index]; c.progress.MustStop {
			amps = 0
		} else if c.condition != allocation.Silent && !c.lacksHeadroom {
			amps = r.getRemainingLimit(index) // The rest is free once its vehicle has settled.
		}
		freeAmps.Add(&r.layout.Chargers[index], -amps)
	}
	for _, index := range r.listStopsForHeadroom(waiting, freeAmps) {
		r.chargers[index].progress.MustStop = true
		r.dirty.Add(index)
	}
}

// listStopsForHeadroom returns the first of the waiting chargers whose stops leave one of the others its minimum. It returns
// nil if one will have that anyway, or if no stops suffice. freeAmps is what will be left of each cap, and is modified.
func (r *Reconciler) listStopsForHeadroom(waiting []int, freeAmps layout.Counters) (stopped []int) {
	isShort := func(index int, counter int32) bool {
		return freeAmps[counter]+r.ledger.GetAccount(index).GetExposure() < r.planner.GetLowerAmps(index)
	}
	fits := func(index int) bool {
		return !slices.ContainsFunc(r.layout.Chargers[index].Counters, func(counter int32) bool { return isShort(index, counter) })
	}
	if slices.ContainsFunc(waiting, fits) {
		return nil
	}
	kept := waiting[len(waiting)-1]
	for _, index := range waiting[:len(waiting)-1] {
		blocksKept := func(counter int32) bool {
			return slices.Contains(r.layout.Chargers[kept].Counters, counter) && isShort(kept, counter)
		}
		if config := &r.layout.Chargers[index]; slices.ContainsFunc(config.Counters, blocksKept) {
			stopped = append(stopped, index)
			freeAmps.Add(config, r.ledger.GetAccount(index).GetExposure())
		}
	}
	if !fits(kept) {
		return nil
	}
	return stopped
}
