package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// A depot asks for no current that its charging plan defers, so the other depots get it. Each plan is told
// the budget of a second division, in which nothing is deferred. That number limits no charger.

// listUndeferredAmps returns the goal of each entry of a budgetPlan without any deferral, or nil if no depot defers current.
func (s *State) listUndeferredAmps() (goalAmps []int32) {
	isDeferring := func(budget *wire.Budget) bool { return s.depots[budget.DepotId].demand.GetUndeferred() != nil }
	if !slices.ContainsFunc(s.totals.list, func(t *total) bool { return slices.ContainsFunc(t.budgets, isDeferring) }) {
		return nil
	}
	totals := make([]*total, len(s.totals.list))
	for index, original := range s.totals.list {
		totals[index] = original.clone()
		for _, budget := range totals[index].budgets {
			if budget.UndeferredAmps != nil { // A goal stays within a margin of the previous one.
				budget.Amps = *budget.UndeferredAmps
			}
		}
	}
	plan := s.planBudgetsBy(totals, func(d *depot) *depotEstimate {
		estimate := s.newDepotEstimate(d)
		if full := d.demand.GetUndeferred(); full != nil {
			demand := d.demand.CloneVT()
			demand.MinimumAmps, demand.VehicleAmps, demand.StandbyAmps, demand.LowestBudgetAmps = full.MinimumAmps, full.VehicleAmps, full.StandbyAmps, full.LowestBudgetAmps
			estimate.demand = demand
		}
		return estimate
	})
	for _, entry := range plan.entries {
		goalAmps = append(goalAmps, entry.goalAmps)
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
