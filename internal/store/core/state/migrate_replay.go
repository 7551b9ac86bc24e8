package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Only the entries of versions 1 and 2 reach this file.

// checkEffectVersion refuses a cap that a node of Version1 would ignore.
func (s *State) checkEffectVersion(rule *wire.Rule) *wire.Refusal {
	if !s.isReplaying(migrate.NoWattsTotalsOrReadings) || rule.MaxWatts == nil && rule.TotalMaxAmps == nil && rule.TotalMaxWatts == nil {
		return nil
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "id", rule.Id, "caps in watts and totals need cluster version %d; upgrade all nodes first", Version2)
}

// checkSharedRuleCounts is the check of Version1, in which all tiers and ended rules
// share one limit.
func (s *State) checkSharedRuleCounts(edits []ruleEdit) *wire.Refusal {
	var added ruleset.TierCounts
	putsOnlySafetyRules := true
	for index := range edits {
		newRule := edits[index].newRule.rule
		added.AddRule(edits[index].oldRule.rule, -1)
		added.AddRule(newRule, 1)
		putsOnlySafetyRules = putsOnlySafetyRules && (newRule == nil || newRule.IsSafety())
	}
	return checkRuleCount(s.rules.GetCounts().GetSum(), added.GetSum(), putsOnlySafetyRules, "rules")
}

// checkSafetyTargets is what Version1 has in place of checkLoosening.
func (s *State) checkSafetyTargets(plan *topologyPlan) *wire.Refusal {
	for _, edit := range plan.edits {
		if edit.oldConfig == nil {
			continue
		}
		for _, rule := range s.listRulesLosingTarget(plan, edit) {
			if rule.IsSafety() && !s.clock.hasRuleEnded(rule) {
				return refuse(wire.Refusal_CODE_CONFLICT, "rule_id", rule.Id,
					"the change of depot %s would lift safety rule %s; change or delete that rule first", edit.id, rule.Id)
			}
		}
	}
	return nil
}

// listRulesLosingTarget returns, in id order, the rules whose depot, circuit or
// charger the edit removes, or whose label scope the depot leaves.
func (s *State) listRulesLosingTarget(plan *topologyPlan, edit *depotEdit) []*wire.Rule {
	after := summarizeConfig(edit.newConfig)
	losing := slices.DeleteFunc(s.listSharedRules(s.indexGuardedRules(), s.getSummary(edit.id)), func(rule *wire.Rule) bool {
		// A removed depot drains, so a wide rule loses nothing.
		return after.isInScope(rule.Scope) || after == nil && rule.IsWide()
	})
	for _, charger := range edit.oldConfig.Chargers {
		if plan.findDestination(edit, charger.Id) == nil {
			losing = slices.AppendSeq(losing, s.rules.IterateTargetRules(ruleset.GetChargerTarget(charger.Id), ruleset.ClassGuarded))
		}
	}
	return wire.SortRules(losing)
}

// appendActiveDepots is appendTargetDepots for the depots in which the rule is active now.
func (s *State) appendActiveDepots(depots []*depot, resolved resolvedRule) []*depot {
	return slices.DeleteFunc(s.appendTargetDepots(depots, resolved), func(depot *depot) bool {
		return !s.clock.isRuleActive(resolved.rule, depot)
	})
}

// limitVersion2Report returns what a reported heldAmps counts for in an entry of format version 2. A new owner
// then reported its inherited ceilings, although the grants below them had fitted the budget.
func (s *State) limitVersion2Report(depot *depot, budget *wire.Budget, usage *wire.BudgetUsage, heldAmps int32) int32 {
	hasDelayedSteps := slices.ContainsFunc(depot.records, func(r record) bool { return r.stepDelayMillis > 0 })
	if budget.IsScheduled || budget.ReportedVersion == 0 || s.recovery != nil || depot.loads.hasForeignSlots || hasDelayedSteps {
		return heldAmps
	}
	addedAmps := max(usage.BaseLoadAmps-budget.BaseLoadAmps, usage.MaxBaseLoadAmps-budget.MaxBaseLoadAmps, 0)
	return min(heldAmps, budget.HeldAmps+addedAmps)
}
