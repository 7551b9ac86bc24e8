package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// moveTotals precedes the application of edits. It gives the budgets of each total that loses its id to a total of the
// same tier and scope with a new id. A total without budgets lets each depot use its stored ceilings, which may exceed it.
func (s *State) moveTotals(edits []ruleEdit) {
	if len(s.totals.list) == 0 || s.isReplaying(migrate.SecondDivision) {
		return
	}
	type totalKey struct{ tier, labels string }
	getKey := func(rule *wire.Rule) totalKey { return totalKey{rule.Tier, formatLabels(rule.Scope.Labels)} }
	removed := map[totalKey][]*total{}
	for index := range edits {
		if edit := &edits[index]; edit.isWide && edit.oldRule.rule.IsWide() && (edit.displacesOldRule || edit.newRule.rule == nil) {
			if old := s.totals.findTotal(edit.oldRule.rule.Id); old != nil {
				removed[getKey(old.rule)] = append(removed[getKey(old.rule)], old)
			}
		}
	}
	if len(removed) == 0 {
		return
	}
	s.recordTotalPeaks()
	// The displaced rules are last, so they get their own budgets first.
	for _, edit := range slices.Backward(edits) {
		added := edit.newRule.rule
		if !added.IsTotal() || edit.oldRule.rule != nil || s.totals.findTotal(added.Id) != nil {
			continue
		}
		if candidates := removed[getKey(added)]; len(candidates) > 0 {
			s.renameTotal(candidates[len(candidates)-1], added.Id)
			removed[getKey(added)] = candidates[:len(candidates)-1]
		}
	}
}

// renameTotal replaces each budget in one update, so that no owner is without it.
func (s *State) renameTotal(renamed *total, ruleID string) {
	old := &total{rule: renamed.rule}
	renamed.rule = renamed.rule.CloneVT()
	renamed.rule.Id = ruleID
	slices.SortFunc(s.totals.list, func(a, b *total) int { return cmp.Compare(a.rule.Id, b.rule.Id) })
	for _, budget := range renamed.budgets {
		s.sendBudget(s.revision, old, budget, phaseAbsent)
		budget.Version = s.revision
		s.sendBudget(s.revision, renamed, budget, getBudgetPhase(budget))
	}
	s.totals.isOutdated = true
}
