package controller

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxReportedRuleCount allows a rule for each charger of the largest depot, and keeps a report far below stream.MaxMessageBytes.
const maxReportedRuleCount = 10_000

// limitActiveRules omits the rules of the lowest tiers first.
func limitActiveRules(report *wire.DepotReport) {
	if len(report.ActiveRules) <= maxReportedRuleCount {
		return
	}
	kept := make([]*wire.Rule, 0, maxReportedRuleCount)
	for _, tier := range []rules.Tier{rules.TierSafety, rules.TierUtility, rules.TierOperator} {
		for _, rule := range report.ActiveRules {
			if rule.Tier == string(tier) && len(kept) < maxReportedRuleCount {
				kept = append(kept, rule)
			}
		}
	}
	report.OmittedRuleCount = uint32(len(report.ActiveRules) - len(kept))
	report.ActiveRules = wire.SortRules(kept)
}
