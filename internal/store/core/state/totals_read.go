package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxTotalsPerDepot limits the totals of one tier that cover a depot and have not ended.
// Each division takes time in proportion to the pairs of total and depot.
const MaxTotalsPerDepot = 16

// checkTotalCounts never refuses a batch that saves no total.
func (s *State) checkTotalCounts(edits []ruleEdit) *wire.Refusal {
	var totals []*wire.Rule
	var isTierEdited [len(tiers)]bool
	for index := range edits {
		if rule := edits[index].newRule.rule; rule.IsTotal() {
			totals, isTierEdited[getTierIndex(rule)] = append(totals, rule), true
		}
	}
	if len(totals) == 0 {
		return nil
	}
	isEdited := listEditedIDs(edits)
	s.rules.wide.Scan(func(id string, rule *wire.Rule) bool {
		if rule.IsTotal() && !isEdited[id] && isTierEdited[getTierIndex(rule)] {
			totals = append(totals, rule)
		}
		return true
	})
	counts := make([][len(tiers)]int, len(s.sortedDepots))
	for _, rule := range slices.DeleteFunc(totals, s.clock.hasRuleEnded) {
		for index, depot := range s.sortedDepots {
			count := &counts[index][getTierIndex(rule)]
			if depot.summary.isInScope(rule.Scope) {
				*count++
			}
			if *count > MaxTotalsPerDepot {
				return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, "rules", *count,
					"exceeds the limit of %d %s totals that cover depot %s", MaxTotalsPerDepot, rule.Tier, depot.id)
			}
		}
	}
	return nil
}

func listEditedIDs(edits []ruleEdit) map[string]bool {
	isEdited := map[string]bool{}
	for index := range edits {
		if rule := edits[index].oldRule.rule; rule.IsWide() {
			isEdited[rule.Id] = true
		}
	}
	return isEdited
}

// cloneForRead copies the totals that a query reads.
func (t *totalTable) cloneForRead(read *wire.Read) (clone totalTable) {
	for _, total := range t.list {
		if read.GetBudgets() != nil || total.rule.Id == read.GetRuleId() {
			clone.list = append(clone.list, total.clone())
		}
	}
	return clone
}

// readTotal returns nil unless the rule has a total that has not ended.
func (s *State) readTotal(caller *wire.Token, ruleID string) *wire.TotalStatus {
	total := s.totals.findTotal(ruleID)
	if total == nil {
		return nil
	}
	status := &wire.TotalStatus{
		IsEnforced: s.isTotalHeld(total, func(budget *wire.Budget) bool { return !budget.IsScheduled }),
		IsSecured:  s.isTotalHeld(total, func(*wire.Budget) bool { return true }),
	}
	for _, budget := range total.budgets {
		if s.canAccessDepot(caller, budget.DepotId) {
			status.Budgets = append(status.Budgets, budget.CloneVT())
		}
	}
	return status
}

// isTotalHeld reports whether the selected budgets are reported and together fit the total.
func (s *State) isTotalHeld(total *total, isSelected func(*wire.Budget) bool) bool {
	free := appendLimits(nil, total.rule)
	for _, budget := range total.budgets {
		if !isSelected(budget) {
			continue
		}
		if !budget.HasCurrentReport() {
			return false
		}
		free.Take(s.depots[budget.DepotId].listWeights(total.rule, 0), budget.HeldAmps)
	}
	return slices.Min(free) >= 0
}
