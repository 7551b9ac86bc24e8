package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// cloneForRead copies the totals that a query reads.
func (t *totalTable) cloneForRead(read *wire.Read) (clone totalTable) {
	for _, total := range t.list {
		if read.GetBudgets() != nil || total.rule.Id == read.GetRuleId() {
			clone.list = append(clone.list, total.clone())
		}
	}
	return clone
}

// ListTotalIDs returns the sorted rule ids of the totals that have not ended. It is read-only.
func (s *State) ListTotalIDs() []string {
	ids := make([]string, len(s.totals.list))
	for index, total := range s.totals.list {
		ids[index] = total.rule.Id
	}
	return ids
}

// ListExceededTotalIDs returns the sorted rule ids of the totals whose depots hold more than the total. It is read-only.
func (s *State) ListExceededTotalIDs() (ids []string) {
	for _, total := range s.totals.list {
		if s.measureTotalExcess(total, total.listHeldAmps()) != nil {
			ids = append(ids, total.rule.Id)
		}
	}
	return ids
}

// listHeldAmps returns a slice that is indexed like the budgets.
func (t *total) listHeldAmps() []int32 {
	heldAmps := make([]int32, len(t.budgets))
	for index, budget := range t.budgets {
		heldAmps[index] = budget.HeldAmps
	}
	return heldAmps
}

// readTotal returns nil unless the rule has a total that has not ended.
func (s *State) readTotal(caller *wire.Token, ruleID string) *wire.TotalStatus {
	total := s.totals.findTotal(ruleID)
	if total == nil {
		return nil
	}
	total = total.clone()
	for _, budget := range total.budgets {
		budget.HeldAmps += s.depots[budget.DepotId].getUnreportedAmps(budget)
	}
	status := &wire.TotalStatus{
		IsEnforced: s.isTotalProven(total, func(budget *wire.Budget) bool { return !budget.IsScheduled }),
		IsSecured:  s.isTotalProven(total, func(*wire.Budget) bool { return true }),
	}
	for _, budget := range total.budgets {
		if s.canAccessDepot(caller, budget.DepotId) {
			status.Budgets = append(status.Budgets, budget)
		}
	}
	return status
}

// getUnreportedAmps returns by how much the depot's readings exceed the base load in the latest report on budget.
func (d *depot) getUnreportedAmps(budget *wire.Budget) int32 {
	if len(d.loads.circuits) == 0 || len(d.readings) == 0 || budget.IsScheduled || !budget.IsReported() {
		return 0
	}
	return max(0, d.sumReadings()-max(budget.BaseLoadAmps, budget.MaxBaseLoadAmps))
}

// isTotalProven is isTotalHeld, unless a selected budget is that of a depot whose voltage or base load is unknown.
func (s *State) isTotalProven(total *total, isSelected func(*wire.Budget) bool) bool {
	isUnknown := func(budget *wire.Budget) bool {
		return isSelected(budget) && (s.depots[budget.DepotId].loads.isPlaceholder || s.getHold(budget.DepotId) != nil)
	}
	return !slices.ContainsFunc(total.budgets, isUnknown) && s.isTotalHeld(total, isSelected)
}

// isTotalHeld reports whether the selected budgets are reported and together fit the total.
func (s *State) isTotalHeld(total *total, isSelected func(*wire.Budget) bool) bool {
	limits := s.newTotalLimits(total)
	free := limits.appendLimits(nil)
	for _, budget := range total.budgets {
		// A depot that has drained keeps its budget until the end of the entry.
		if !isSelected(budget) || s.depots[budget.DepotId] == nil {
			continue
		}
		if !budget.HasCurrentReport() {
			return false
		}
		free.Take(limits.listWeights(s.depots[budget.DepotId], 0), budget.SubtractDuplicates(budget.HeldAmps))
	}
	return slices.Min(free) >= 0
}
