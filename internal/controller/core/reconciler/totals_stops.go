package reconciler

import (
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Only the store knows whether a total has room for a vehicle, so a budget stops one only if the division meant
// it to (P8). A budget that fits the minimums and yet would stop a running vehicle is still rising, or was divided
// by an earlier report. The vehicle then keeps its minimum until the next division. That is safe, because the
// store still counts that current as held (S16).

// keepVehiclesUntilDivision undoes the stops in p that no division has meant. allocate is what has set p's targets.
func (r *Reconciler) keepVehiclesUntilDivision(p *allocation.Planner, budgeted *policy.Policy, allocate func(*allocation.Planner, *policy.Policy)) {
	if len(r.totals.budgetIDs) == 0 || r.site.isStoreLost {
		return
	}
	// The division has left out the deferred vehicles, so none of them is kept, or displaces one that is.
	if allocateUndeferred := allocate; p.Order != nil && r.reportsDeferrals() {
		allocate = func(other *allocation.Planner, rules *policy.Policy) {
			if capped := p.Order.CapDeferredVehicles(&rules.Limits, r.demands); capped != nil {
				rules = rules.Clone()
				rules.Limits = *capped
			}
			allocateUndeferred(other, rules)
		}
	}
	// A stop that equal sharing would avoid is the charging plan's, and no division would undo it.
	getEqualShares := sync.OnceValue(func() []unit.Amps {
		equal := allocation.NewPlanner(r.layout, r.demands, r.isFast)
		allocate(equal, budgeted)
		return equal.Targets
	})
	// findKept returns the minimums that the vehicles keep if getCap replaces the budgets, or nil if that undoes no selected charger's stop.
	findKept := func(isSelected func(index int) bool, getCap func(*wire.Rule) int32) *allocation.Planner {
		isStopped := func(index int) bool {
			return p.Targets[index] == 0 && r.isRunning(index) && isSelected(index) && (p.Order == nil || getEqualShares()[index] == 0)
		}
		if !layout.ContainsIndex(len(r.chargers), isStopped) {
			return nil
		}
		kept := r.allocateMinimums(budgeted, getCap, allocate)
		if kept == nil || !layout.ContainsIndex(len(r.chargers), func(index int) bool { return isStopped(index) && kept.Targets[index] > 0 }) {
			return nil
		}
		// After a restore, a kept vehicle may be running on a lost reading. It must not displace one whose share fits the budget.
		isDisplaced := func(index int) bool { return kept.Targets[index] == 0 && p.Targets[index] > 0 && r.isRunning(index) }
		if r.authority.IsUnconfirmed() && r.meters.horizon != nil && layout.ContainsIndex(len(r.chargers), isDisplaced) {
			return nil
		}
		r.totals.keepsVehicles = true
		return kept
	}
	isSilent := func(index int) bool { return r.chargers[index].condition == allocation.Silent }
	if kept := findKept(func(index int) bool { return !isSilent(index) }, r.getCapForMinimums); kept != nil {
		p.Targets, p.WorstCaseTargets = kept.Targets, kept.WorstCaseTargets
	}
	// A grant of 0 A would wait for a silent charger, and stop its vehicle when it is reachable again.
	kept := findKept(isSilent, func(budget *wire.Rule) int32 { return max(budget.AvailableAmps, r.getCapForMinimums(budget)) })
	if kept == nil {
		return
	}
	for index := range r.chargers {
		if isSilent(index) && p.Targets[index] == 0 {
			p.GetWorstCaseTargets()[index] = kept.GetWorstCaseTargets()[index]
			p.Targets[index] = kept.Targets[index]
		}
	}
}

// getCapForMinimums returns the cap that a budget sets for the minimums of running vehicles.
func (r *Reconciler) getCapForMinimums(budget *wire.Rule) int32 {
	if budget.FitsMinimums || r.hasNeedFallen(budget) {
		return topology.MaxCircuitAmps
	}
	return max(*budget.MaxAmps, budget.KeptAmps)
}

// hasNeedFallen reports whether the totals have room for the depot's minimums now, although they had
// none by the report that an active budget was divided by. A silent charger may have answered since.
func (r *Reconciler) hasNeedFallen(budget *wire.Rule) bool {
	if budget.AvailableAmps == 0 || r.policy.GetRule(budget.Id) == nil {
		return false
	}
	demand := r.newDemandModel().ComputeDemand(r.planner.Allocator, r.policy, r.totals.budgetIDs)
	return max(*demand.FixedAmps, demand.LowestBudgetAmps) <= budget.AvailableAmps
}

// allocateMinimums allocates with getCap in place of each budget, and then leaves only the minimums
// of the running vehicles. It returns nil if getCap raises no budget.
func (r *Reconciler) allocateMinimums(budgeted *policy.Policy, getCap func(*wire.Rule) int32, allocate func(*allocation.Planner, *policy.Policy)) *allocation.Planner {
	var raised []*wire.Rule
	for _, id := range r.totals.budgetIDs {
		budget := budgeted.GetRule(id)
		if budget == nil {
			continue
		}
		if capAmps := getCap(budget); capAmps > *budget.MaxAmps {
			budget = budget.CloneVT()
			budget.MaxAmps, raised = &capAmps, append(raised, budget)
		}
	}
	if len(raised) == 0 {
		return nil
	}
	relaxed, p := budgeted.Clone(), allocation.NewPlanner(r.layout, r.demands, r.isFast)
	relaxed.Apply(raised, nil)
	allocate(p, relaxed)
	for _, targets := range [...][]unit.Amps{p.Targets, p.WorstCaseTargets} {
		for index, amps := range targets {
			if targets[index] = min(amps, p.GetLowerAmps(index)); !r.isRunning(index) {
				targets[index] = 0
			}
		}
	}
	return p
}

// stopVehiclesOnReadings sets the targets of the vehicles to 0 A that only a reading lets charge beyond the horizon. The store does
// not count their current as held once the reading ends, so keeping them above a budget could break a secured total. It follows
// the allocation, or a neighbour that a cap stops in favor of such a vehicle would pass for one that the budget stops.
func (r *Reconciler) stopVehiclesOnReadings(p *allocation.Planner, h *schedule.Horizon) {
	for index := range r.chargers {
		ceiling := r.ledger.GetAccount(index).GetCeiling()
		if r.meters.horizon != nil && ceiling.GetAmpsAt(h.AfterReadings.From, unit.DistantPast) < p.GetLowerAmps(index) {
			p.Targets[index], p.GetWorstCaseTargets()[index] = 0, 0
		}
	}
}
