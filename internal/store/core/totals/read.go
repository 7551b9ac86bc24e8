package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// CloneForRead copies the totals that a query reads.
func (t *Table) CloneForRead(read *wire.Read) (clone Table) {
	for _, total := range t.List {
		if read.GetBudgets() != nil || total.Rule.Id == read.GetRuleId() {
			clone.List = append(clone.List, total.clone())
		}
	}
	return clone
}

// ListHeldAmps returns a slice that is indexed like the budgets.
func (t *Total) ListHeldAmps() []int32 {
	heldAmps := make([]int32, len(t.Budgets))
	for index, budget := range t.Budgets {
		heldAmps[index] = budget.HeldAmps
	}
	return heldAmps
}

// ReadTotal returns nil unless the rule has a total that has not ended.
func (v *Divider) ReadTotal(caller *wire.Token, ruleID string) *wire.TotalStatus {
	total := v.Table.findTotal(ruleID)
	if total == nil {
		return nil
	}
	total = v.addUnreportedAmps(total)
	status := &wire.TotalStatus{
		IsEnforced: v.isTotalProven(total, isActiveBudget),
		IsSecured:  v.isTotalProven(total, func(*wire.Budget) bool { return true }),
	}
	for _, budget := range total.Budgets {
		if v.Rules.Access.CanAccessDepot(caller, budget.DepotId) {
			status.Budgets = append(status.Budgets, budget)
		}
	}
	return status
}

// IsEnforced is that field of ReadTotal. It is read-only.
func (v *Divider) IsEnforced(total *Total) bool {
	return v.isTotalProven(v.addUnreportedAmps(total), isActiveBudget)
}

// addUnreportedAmps returns a copy of total.
func (v *Divider) addUnreportedAmps(total *Total) *Total {
	total = total.clone()
	for _, budget := range total.Budgets {
		budget.HeldAmps += v.Fleet.Depots[budget.DepotId].GetUnreportedAmps(budget)
	}
	return total
}

// isTotalProven is isTotalHeld, unless a selected budget is that of an offline site, or of a depot whose voltage or base load is unknown.
func (v *Divider) isTotalProven(total *Total, isSelected func(*wire.Budget) bool) bool {
	isUnknown := func(budget *wire.Budget) bool {
		depot := v.Fleet.Depots[budget.DepotId]
		return isSelected(budget) && (depot.Loads.IsPlaceholder || v.isOffline(depot) || v.Host.GetHold(budget.DepotId) != nil)
	}
	return !slices.ContainsFunc(total.Budgets, isUnknown) && v.isTotalHeld(total, isSelected)
}

// isTotalHeld reports whether the selected budgets are reported and together fit the total.
func (v *Divider) isTotalHeld(total *Total, isSelected func(*wire.Budget) bool) bool {
	limits := v.newTotalLimits(total)
	free := limits.appendLimits(nil)
	for _, budget := range total.Budgets {
		// A depot that has drained keeps its budget until the end of the entry.
		if !isSelected(budget) || v.Fleet.Depots[budget.DepotId] == nil {
			continue
		}
		if !budget.HasCurrentReport() {
			return false
		}
		free.Take(limits.listWeights(v.Fleet.Depots[budget.DepotId], 0), budget.SubtractDuplicates(budget.HeldAmps))
	}
	return slices.Min(free) >= 0
}
