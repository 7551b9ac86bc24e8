package rulebook

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Limits on the rules of one tier that have not ended. The safety tier may exceed
// each by its reserve.
const (
	MaxRuleCount      = 1_000_000
	SafetyRuleReserve = 100_000
	// Wide rules have a fleet or label scope.
	MaxWideRuleCount      = 1_000
	SafetyWideRuleReserve = 1_000
)

func getTierIndex(rule *wire.Rule) int {
	return ruleset.GetTierIndex(rule.Tier)
}

// checkRuleCounts never refuses a batch that does not raise a count.
func (b *Book) checkRuleCounts(caller *wire.Token, edits []Edit) *wire.Refusal {
	if b.Fleet.IsReplaying(migrate.SharedRuleLimits) {
		return b.checkSharedRuleCounts(edits)
	}
	var added ruleset.TierCounts
	for index := range edits {
		if edits[index].IsUpdate {
			continue
		}
		if rule := edits[index].OldRule.Rule; rule != nil && !b.Clock.HasRuleEnded(rule) {
			added.AddRule(rule, -1)
		}
		if rule := edits[index].NewRule.Rule; rule != nil && !b.Clock.HasRuleEnded(rule) {
			added.AddRule(rule, 1)
		}
	}
	if added == (ruleset.TierCounts{}) {
		return nil
	}
	for index, tier := range ruleset.Tiers {
		saved, ended := b.Set.GetCounts()[index], b.Set.GetEndedCounts()[index]
		current := ruleset.Count{All: saved.All - ended.All, Wide: saved.Wide - ended.Wide}
		refusal := checkRuleCount(current, added[index], tier == rules.TierSafety, string(tier)+" rules")
		if refusal != nil && !b.newTokenReserve(caller, string(tier)).fitsRules(edits) {
			return refusal
		}
	}
	return nil
}

// GetRuleLimit returns the limits of one tier.
func GetRuleLimit(isSafety bool) ruleset.Count {
	if isSafety {
		return ruleset.Count{All: MaxRuleCount + SafetyRuleReserve, Wide: MaxWideRuleCount + SafetyWideRuleReserve}
	}
	return ruleset.Count{All: MaxRuleCount, Wide: MaxWideRuleCount}
}

func checkRuleCount(current, added ruleset.Count, hasReserve bool, subject string) *wire.Refusal {
	limit := GetRuleLimit(hasReserve)
	const code = wire.Refusal_CODE_LIMIT_EXCEEDED
	if count := current.All + added.All; added.All > 0 && count > limit.All {
		return refusals.Newf(code, "rules", count, "exceeds the limit of %d %s", limit.All, subject)
	}
	if count := current.Wide + added.Wide; added.Wide > 0 && count > limit.Wide {
		return refusals.Newf(code, "rules", count, "exceeds the limit of %d %s with a fleet or label scope", limit.Wide, subject)
	}
	return nil
}
