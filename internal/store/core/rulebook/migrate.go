package rulebook

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Only the entries of versions 1 and 2 reach this file.

// checkEffectVersion refuses a cap that a node of Version1 would ignore.
func (b *Book) checkEffectVersion(rule *wire.Rule) *wire.Refusal {
	if !b.Fleet.IsReplaying(migrate.NoWattsTotalsOrReadings) || rule.MaxWatts == nil && rule.TotalMaxAmps == nil && rule.TotalMaxWatts == nil {
		return nil
	}
	return refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", rule.Id, "caps in watts and totals need cluster version %d; upgrade all nodes first", migrate.Version2)
}

// checkSharedRuleCounts is the check of Version1, in which all tiers and ended rules
// share one limit.
func (b *Book) checkSharedRuleCounts(edits []Edit) *wire.Refusal {
	var added ruleset.TierCounts
	putsOnlySafetyRules := true
	for index := range edits {
		newRule := edits[index].NewRule.Rule
		added.AddRule(edits[index].OldRule.Rule, -1)
		added.AddRule(newRule, 1)
		putsOnlySafetyRules = putsOnlySafetyRules && (newRule == nil || newRule.IsSafety())
	}
	return checkRuleCount(b.Set.GetCounts().GetSum(), added.GetSum(), putsOnlySafetyRules, "rules")
}

// checkSafetyTargets is what Version1 has in place of checkLoosening.
func (b *Book) checkSafetyTargets(plan *fleet.TopologyPlan) *wire.Refusal {
	for _, edit := range plan.Edits {
		if edit.OldConfig == nil {
			continue
		}
		for _, rule := range b.listRulesLosingTarget(plan, edit) {
			if rule.IsSafety() && !b.Clock.HasRuleEnded(rule) {
				return refusals.Newf(wire.Refusal_CODE_CONFLICT, "rule_id", rule.Id,
					"the change of depot %s would lift safety rule %s; change or delete that rule first", edit.ID, rule.Id)
			}
		}
	}
	return nil
}

// listRulesLosingTarget returns, in id order, the rules whose depot, circuit or
// charger the edit removes, or whose label scope the depot leaves.
func (b *Book) listRulesLosingTarget(plan *fleet.TopologyPlan, edit *fleet.DepotEdit) []*wire.Rule {
	after := fleet.SummarizeConfig(edit.NewConfig)
	losing := slices.DeleteFunc(b.listSharedRules(b.indexGuardedRules(), b.Fleet.GetSummary(edit.ID)), func(rule *wire.Rule) bool {
		// A removed depot drains, so a wide rule loses nothing.
		return after.IsInScope(rule.Scope) || after == nil && rule.IsWide()
	})
	for _, charger := range edit.OldConfig.Chargers {
		if plan.FindDestination(edit, charger.Id) == nil {
			losing = slices.AppendSeq(losing, b.Set.IterateTargetRules(ruleset.GetChargerTarget(charger.Id), ruleset.ClassGuarded))
		}
	}
	return wire.SortRules(losing)
}

// appendActiveDepots is AppendTargetDepots for the depots in which the rule is active now.
func (b *Book) appendActiveDepots(depots []*fleet.Depot, resolved ResolvedRule) []*fleet.Depot {
	return slices.DeleteFunc(b.AppendTargetDepots(depots, resolved), func(depot *fleet.Depot) bool {
		return !b.Clock.IsRuleActive(resolved.Rule, depot)
	})
}
