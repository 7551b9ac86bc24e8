package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Only the store knows whether a total has room for a vehicle, so a budget stops one only if the division meant
// it to (P8). A budget that fits the minimums and yet would stop a running vehicle is still rising, or was divided
// by an earlier report. The vehicle then keeps its minimum until the next division. That is safe, because the
// store still counts that current as held (S16).

// keepVehiclesUntilDivision undoes the stops in p that no division has meant. allocate is what has set p's targets.
func (r *Reconciler) keepVehiclesUntilDivision(p *planner, budgeted *policy.Policy, allocate func(*planner, *policy.Policy)) {
	if len(r.totals.budgetIDs) == 0 {
		return
	}
	// findKept returns the minimums that the vehicles keep without some budgets, or nil if that undoes no selected charger's stop.
	findKept := func(isSelected func(index int) bool, isIgnored func(*wire.Rule) bool) *planner {
		isStopped := func(index int) bool { return p.targets[index] == 0 && r.isRunning(index) && isSelected(index) }
		if !containsIndex(len(r.chargers), isStopped) {
			return nil
		}
		kept := r.allocateMinimums(budgeted, isIgnored, allocate)
		if kept == nil || !containsIndex(len(r.chargers), func(index int) bool { return isStopped(index) && kept.targets[index] > 0 }) {
			return nil
		}
		r.totals.keepsVehicles = true
		return kept
	}
	isSilent := func(index int) bool { return r.chargers[index].condition == silent }
	if kept := findKept(func(index int) bool { return !isSilent(index) }, (*wire.Rule).GetFitsMinimums); kept != nil {
		p.targets, p.worstCaseTargets = kept.targets, kept.worstCaseTargets
	}
	// The division has counted a silent charger at its whole limit, which may not fit although its minimum does.
	// A grant of 0 A would wait for it, and stop its vehicle when it is reachable again.
	kept := findKept(isSilent, func(budget *wire.Rule) bool { return budget.FitsMinimums || !budget.IsSafety() })
	if kept == nil {
		return
	}
	for index := range r.chargers {
		if isSilent(index) && p.targets[index] == 0 {
			p.getWorstCaseTargets()[index] = kept.getWorstCaseTargets()[index]
			p.targets[index] = kept.targets[index]
		}
	}
}

// allocateMinimums allocates without the ignored budgets, and then leaves only the minimums of
// the running vehicles. It returns nil if no budget is ignored.
func (r *Reconciler) allocateMinimums(budgeted *policy.Policy, isIgnored func(*wire.Rule) bool, allocate func(*planner, *policy.Policy)) *planner {
	ids := slices.DeleteFunc(slices.Clone(r.totals.budgetIDs), func(id string) bool {
		budget := budgeted.GetRule(id)
		return budget == nil || !isIgnored(budget)
	})
	if len(ids) == 0 {
		return nil
	}
	unbudgeted, p := budgeted.Clone(), newPlanner(r.layout, r.demands, r.isFast)
	unbudgeted.Apply(nil, ids)
	allocate(p, unbudgeted)
	for _, targets := range [...][]unit.Amps{p.targets, p.worstCaseTargets} {
		for index, amps := range targets {
			if targets[index] = min(amps, p.getLowerAmps(index)); !r.isRunning(index) {
				targets[index] = 0
			}
		}
	}
	return p
}

// dependsOnReadingAt reports whether only a reading lets some running vehicle charge beyond the horizon. The store does
// not count that current as held once the reading ends, so keeping the vehicle above a budget could break a secured total.
func (r *Reconciler) dependsOnReadingAt(h *schedule.Horizon) bool {
	return len(r.totals.budgetIDs) > 0 && containsIndex(len(r.chargers), func(index int) bool {
		ceiling, lowerAmps := r.ledger.GetAccount(index).GetCeiling(), r.planner.getLowerAmps(index)
		return r.isRunning(index) && ceiling.GetAmpsAt(h.From, unit.DistantPast) >= lowerAmps && ceiling.GetAmpsAt(h.AfterReadings.From, unit.DistantPast) < lowerAmps
	})
}

func containsIndex(count int, isSelected func(index int) bool) bool {
	for index := range count {
		if isSelected(index) {
			return true
		}
	}
	return false
}
