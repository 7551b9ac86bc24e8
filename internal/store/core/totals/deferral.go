package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// A depot asks for no current that its charging plan defers, so the other depots get it. Each plan is told
// the budget of a second division, in which nothing is deferred. That number limits no charger.

// listUndeferredAmps returns the goal of each entry of a BudgetPlan without any deferral, or nil if no depot defers current.
func (v *Divider) listUndeferredAmps() (goalAmps []int32) {
	isDeferring := func(budget *wire.Budget) bool { return v.Fleet.Depots[budget.DepotId].Demand.GetUndeferred() != nil }
	if !slices.ContainsFunc(v.Table.List, func(t *Total) bool { return slices.ContainsFunc(t.Budgets, isDeferring) }) {
		return nil
	}
	list := make([]*Total, len(v.Table.List))
	for index, original := range v.Table.List {
		list[index] = original.clone()
		for _, budget := range list[index].Budgets {
			if budget.UndeferredAmps != nil { // A goal stays within a margin of the previous one.
				budget.Amps = *budget.UndeferredAmps
			}
		}
	}
	plan := v.planBudgetsBy(list, func(d *fleet.Depot) *depotEstimate {
		estimate := v.newDepotEstimate(d)
		if full := d.Demand.GetUndeferred(); full != nil {
			demand := d.Demand.CloneVT()
			demand.MinimumAmps, demand.VehicleAmps, demand.StandbyAmps, demand.LowestBudgetAmps = full.MinimumAmps, full.VehicleAmps, full.StandbyAmps, full.LowestBudgetAmps
			estimate.demand = demand
		}
		return estimate
	})
	for _, entry := range plan.Entries {
		goalAmps = append(goalAmps, entry.GoalAmps)
	}
	return goalAmps
}

// updateUndeferredAmps takes the result of listUndeferredAmps, and the index of the budget's entry.
func updateUndeferredAmps(budget *wire.Budget, goalAmps []int32, index int) (hasChanged bool) {
	if goalAmps == nil {
		hasChanged, budget.UndeferredAmps = budget.UndeferredAmps != nil, nil
		return hasChanged
	}
	if hasChanged = budget.UndeferredAmps == nil || *budget.UndeferredAmps != goalAmps[index]; hasChanged {
		budget.UndeferredAmps = new(goalAmps[index])
	}
	return hasChanged
}
