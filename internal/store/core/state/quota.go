package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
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

// tiers lists the tiers in the order of getTierIndex.
var tiers = [...]rules.Tier{rules.TierSafety, rules.TierUtility, rules.TierOperator}

func getTierIndex(rule *wire.Rule) int {
	switch rules.Tier(rule.Tier) {
	case rules.TierSafety:
		return 0
	case rules.TierUtility:
		return 1
	default:
		return 2
	}
}

// ruleCount counts rules, and those of them that are wide.
type ruleCount struct {
	all, wide int
}

// tierCounts is indexed by getTierIndex.
type tierCounts [len(tiers)]ruleCount

// addRule ignores a nil rule.
func (c *tierCounts) addRule(rule *wire.Rule, change int) {
	if rule == nil {
		return
	}
	count := &c[getTierIndex(rule)]
	count.all += change
	if rule.IsWide() {
		count.wide += change
	}
}

func (c *tierCounts) getSum() (sum ruleCount) {
	for _, count := range c {
		sum.all, sum.wide = sum.all+count.all, sum.wide+count.wide
	}
	return sum
}

// checkRuleCounts never refuses a batch that does not raise a count.
func (s *State) checkRuleCounts(caller *wire.Token, edits []ruleEdit) *wire.Refusal {
	if s.isReplaying(migrate.SharedRuleLimits) {
		return s.checkSharedRuleCounts(edits)
	}
	var added tierCounts
	for index := range edits {
		if rule := edits[index].oldRule.rule; rule != nil && !s.clock.hasRuleEnded(rule) {
			added.addRule(rule, -1)
		}
		if rule := edits[index].newRule.rule; rule != nil && !s.clock.hasRuleEnded(rule) {
			added.addRule(rule, 1)
		}
	}
	for index, tier := range tiers {
		saved, ended := s.rules.counts[index], s.timers.endedCounts[index]
		current := ruleCount{saved.all - ended.all, saved.wide - ended.wide}
		refusal := checkRuleCount(current, added[index], tier == rules.TierSafety, string(tier)+" rules")
		if refusal != nil && !s.newTokenReserve(caller, string(tier)).fitsRules(edits) {
			return refusal
		}
	}
	return nil
}

func getRuleLimit(isSafety bool) ruleCount {
	if isSafety {
		return ruleCount{MaxRuleCount + SafetyRuleReserve, MaxWideRuleCount + SafetyWideRuleReserve}
	}
	return ruleCount{MaxRuleCount, MaxWideRuleCount}
}

func checkRuleCount(current, added ruleCount, hasReserve bool, subject string) *wire.Refusal {
	limit := getRuleLimit(hasReserve)
	const code = wire.Refusal_CODE_LIMIT_EXCEEDED
	if count := current.all + added.all; added.all > 0 && count > limit.all {
		return refuse(code, "rules", count, "exceeds the limit of %d %s", limit.all, subject)
	}
	if count := current.wide + added.wide; added.wide > 0 && count > limit.wide {
		return refuse(code, "rules", count, "exceeds the limit of %d %s with a fleet or label scope", limit.wide, subject)
	}
	return nil
}
