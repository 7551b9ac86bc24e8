package rulebook

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// MaxTotalsPerDepot limits the totals of one tier that cover a depot and have not ended.
// Each division takes time in proportion to the pairs of total and depot.
const MaxTotalsPerDepot = 16

// checkTotalCounts refuses a batch only for a depot whose count it raises.
func (b *Book) checkTotalCounts(caller *wire.Token, edits []Edit) *wire.Refusal {
	if !slices.ContainsFunc(edits, b.mayAddTotal) {
		return nil
	}
	savedTotals, editedTotals := groupTotals(b.listWideRulesAfter(nil)), groupTotals(b.listWideRulesAfter(edits))
	for tierIndex, list := range editedTotals {
		savesTotal := func(edit Edit) bool {
			return edit.NewRule.Rule.IsTotal() && getTierIndex(edit.NewRule.Rule) == tierIndex
		}
		if len(list) <= MaxTotalsPerDepot || !slices.ContainsFunc(edits, savesTotal) {
			continue
		}
		reserve := b.newTokenReserve(caller, string(ruleset.Tiers[tierIndex]))
		savedCounts, counts, ownCounts := b.countTotals(savedTotals[tierIndex]), b.countTotals(list), b.countTotals(reserve.listOwnRules(list))
		for _, depot := range b.Fleet.SortedDepots {
			count := counts[depot.Summary]
			isRaised := count > savedCounts[depot.Summary] || b.Fleet.IsReplaying(migrate.NoTokenReserves)
			if count > MaxTotalsPerDepot && isRaised && (reserve == nil || ownCounts[depot.Summary] > TokenTotalReserve) {
				return refuseTotalCount("rules", count, tierIndex, depot.ID)
			}
		}
	}
	return nil
}

// mayAddTotal is false for an edit of a total's value, except before Version4, which checks every depot even then.
func (b *Book) mayAddTotal(edit Edit) bool {
	rule := edit.NewRule.Rule
	if !edit.IsWide || !rule.IsTotal() {
		return false
	}
	saved := b.Set.GetWideRule(rule.Id)
	return !edit.IsUpdate || !saved.IsTotal() || b.Fleet.IsReplaying(migrate.NoTokenReserves)
}

// checkDepotTotalCounts refuses a change whose labels raise a depot's count above the limit.
func (b *Book) checkDepotTotalCounts(edits []*fleet.DepotEdit) *wire.Refusal {
	for tierIndex, list := range groupTotals(b.listWideRulesAfter(nil)) {
		if len(list) <= MaxTotalsPerDepot {
			continue
		}
		scopes := labelSelectors{}
		for _, rule := range list {
			scopes.addSelector(rule.Scope.Labels)
		}
		for _, edit := range edits {
			if edit.NewConfig == nil {
				continue
			}
			count := scopes.countMatches(edit.NewConfig.Labels)
			if count > MaxTotalsPerDepot && (edit.OldConfig == nil || count > scopes.countMatches(edit.OldConfig.Labels)) {
				return refuseTotalCount("labels", fleet.FormatLabels(edit.NewConfig.Labels), tierIndex, edit.ID)
			}
		}
	}
	return nil
}

func refuseTotalCount(field string, value any, tierIndex int, depotID string) *wire.Refusal {
	return refusals.Newf(wire.Refusal_CODE_LIMIT_EXCEEDED, field, value,
		"exceeds the limit of %d %s totals that cover depot %s", MaxTotalsPerDepot, ruleset.Tiers[tierIndex], depotID)
}

// groupTotals returns the rules that have a total, by getTierIndex.
func groupTotals(wideRules []*wire.Rule) (list [len(ruleset.Tiers)][]*wire.Rule) {
	for _, rule := range wideRules {
		if rule.IsTotal() {
			list[getTierIndex(rule)] = append(list[getTierIndex(rule)], rule)
		}
	}
	return list
}

func (b *Book) countTotals(list []*wire.Rule) map[*fleet.ConfigSummary]int {
	counts := map[*fleet.ConfigSummary]int{}
	byScope := map[string][]*wire.Rule{}
	for _, rule := range list {
		key := fmt.Sprintf("%q", rule.Scope.Labels)
		byScope[key] = append(byScope[key], rule)
	}
	for _, sameScope := range byScope {
		for summary := range b.iterateScopeDepots(sameScope[0]) {
			counts[summary] += len(sameScope)
		}
	}
	return counts
}
