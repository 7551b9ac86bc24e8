package totals

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// MoveTotals precedes the application of edits. It gives the budgets of each total that loses its id to a total of the
// same tier and scope with a new id. A total without budgets lets each depot use its stored ceilings, which may exceed it.
func (v *Divider) MoveTotals(edits []rulebook.Edit) {
	if len(v.Table.List) == 0 || v.Fleet.IsReplaying(migrate.SecondDivision) {
		return
	}
	type totalKey struct{ tier, labels string }
	getKey := func(rule *wire.Rule) totalKey { return totalKey{rule.Tier, fleet.FormatLabels(rule.Scope.Labels)} }
	removed := map[totalKey][]*Total{}
	for index := range edits {
		if edit := &edits[index]; edit.IsWide && edit.OldRule.Rule.IsWide() && (edit.DisplacesOldRule || edit.NewRule.Rule == nil) {
			if old := v.Table.findTotal(edit.OldRule.Rule.Id); old != nil {
				removed[getKey(old.Rule)] = append(removed[getKey(old.Rule)], old)
			}
		}
	}
	if len(removed) == 0 {
		return
	}
	v.recordTotalPeaks()
	// The displaced rules are last, so they get their own budgets first.
	for _, edit := range slices.Backward(edits) {
		added := edit.NewRule.Rule
		if !added.IsTotal() || edit.OldRule.Rule != nil || v.Table.findTotal(added.Id) != nil {
			continue
		}
		if candidates := removed[getKey(added)]; len(candidates) > 0 {
			v.renameTotal(candidates[len(candidates)-1], added.Id)
			removed[getKey(added)] = candidates[:len(candidates)-1]
		}
	}
}

// renameTotal replaces each budget in one update, so that no owner is without it.
func (v *Divider) renameTotal(renamed *Total, ruleID string) {
	old := &Total{Rule: renamed.Rule}
	renamed.Rule = renamed.Rule.CloneVT()
	renamed.Rule.Id = ruleID
	slices.SortFunc(v.Table.List, func(a, b *Total) int { return cmp.Compare(a.Rule.Id, b.Rule.Id) })
	for _, budget := range renamed.Budgets {
		v.Host.SendBudget(*v.Revision, old, budget, rulebook.PhaseAbsent)
		budget.Version = *v.Revision
		v.Host.SendBudget(*v.Revision, renamed, budget, GetBudgetPhase(budget))
	}
	v.Table.isOutdated = true
}
