package reconciler

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// updateDemands is the demand stage for what time changes, such as the end of a minimum pause or of a plan.
// An event changes one charger's demand only, and so calls updateDemand at once.
func (r *Reconciler) updateDemands(now unit.Instant) {
	if now >= r.scanAt {
		r.scanTimers(now)
		r.ageOrder(now)
	}
}

// updateDemand sets the demand by which the charger is allocated: the vehicle's own, less its vehicle.DemandLimit.
func (r *Reconciler) updateDemand(index int) {
	c := &r.chargers[index]
	demand := c.demandLimit.Apply(&r.layout.Chargers[index], c.progress.Demand)
	if !demand.IsEquivalent(r.demands[index]) {
		r.needsAllocation = true
		r.dirty.Add(index)
	}
	r.demands[index] = demand
}
