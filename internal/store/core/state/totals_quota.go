package state

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// MaxTotalsPerDepot limits the totals of one tier that cover a depot and have not ended.
// Each division takes time in proportion to the pairs of total and depot.
const MaxTotalsPerDepot = 16

// checkTotalCounts refuses a batch only for a depot whose count it raises.
func (s *State) checkTotalCounts(caller *wire.Token, edits []ruleEdit) *wire.Refusal {
	if !slices.ContainsFunc(edits, s.mayAddTotal) {
		return nil
	}
	savedTotals, editedTotals := groupTotals(s.listWideRulesAfter(nil)), groupTotals(s.listWideRulesAfter(edits))
	for tierIndex, totals := range editedTotals {
		savesTotal := func(edit ruleEdit) bool {
			return edit.newRule.rule.IsTotal() && getTierIndex(edit.newRule.rule) == tierIndex
		}
		if len(totals) <= MaxTotalsPerDepot || !slices.ContainsFunc(edits, savesTotal) {
			continue
		}
		reserve := s.newTokenReserve(caller, string(ruleset.Tiers[tierIndex]))
		savedCounts, counts, ownCounts := s.countTotals(savedTotals[tierIndex]), s.countTotals(totals), s.countTotals(reserve.listOwnRules(totals))
		for _, depot := range s.sortedDepots {
			count := counts[depot.summary]
			isRaised := count > savedCounts[depot.summary] || s.isReplaying(migrate.NoTokenReserves)
			if count > MaxTotalsPerDepot && isRaised && (reserve == nil || ownCounts[depot.summary] > TokenTotalReserve) {
				return refuseTotalCount("rules", count, tierIndex, depot.id)
			}
		}
	}
	return nil
}

// mayAddTotal is false for an edit of a total's value, except before Version4, which checks every depot even then.
func (s *State) mayAddTotal(edit ruleEdit) bool {
	rule := edit.newRule.rule
	if !edit.isWide || !rule.IsTotal() {
		return false
	}
	saved := s.rules.GetWideRule(rule.Id)
	return !edit.isUpdate || !saved.IsTotal() || s.isReplaying(migrate.NoTokenReserves)
}

// checkDepotTotalCounts refuses a change whose labels raise a depot's count above the limit.
func (s *State) checkDepotTotalCounts(edits []*depotEdit) *wire.Refusal {
	for tierIndex, totals := range groupTotals(s.listWideRulesAfter(nil)) {
		if len(totals) <= MaxTotalsPerDepot {
			continue
		}
		scopes := labelSelectors{}
		for _, rule := range totals {
			scopes.addSelector(rule.Scope.Labels)
		}
		for _, edit := range edits {
			if edit.newConfig == nil {
				continue
			}
			count := scopes.countMatches(edit.newConfig.Labels)
			if count > MaxTotalsPerDepot && (edit.oldConfig == nil || count > scopes.countMatches(edit.oldConfig.Labels)) {
				return refuseTotalCount("labels", formatLabels(edit.newConfig.Labels), tierIndex, edit.id)
			}
		}
	}
	return nil
}

func refuseTotalCount(field string, value any, tierIndex int, depotID string) *wire.Refusal {
	return refuse(wire.Refusal_CODE_LIMIT_EXCEEDED, field, value,
		"exceeds the limit of %d %s totals that cover depot %s", MaxTotalsPerDepot, ruleset.Tiers[tierIndex], depotID)
}

// groupTotals returns the rules that have a total, by getTierIndex.
func groupTotals(wideRules []*wire.Rule) (totals [len(ruleset.Tiers)][]*wire.Rule) {
	for _, rule := range wideRules {
		if rule.IsTotal() {
			totals[getTierIndex(rule)] = append(totals[getTierIndex(rule)], rule)
		}
	}
	return totals
}

func (s *State) countTotals(totals []*wire.Rule) map[*configSummary]int {
	counts := map[*configSummary]int{}
	byScope := map[string][]*wire.Rule{}
	for _, rule := range totals {
		key := fmt.Sprintf("%q", rule.Scope.Labels)
		byScope[key] = append(byScope[key], rule)
	}
	for _, sameScope := range byScope {
		for summary := range s.iterateScopeDepots(sameScope[0]) {
			counts[summary] += len(sameScope)
		}
	}
	return counts
}
