package controller

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxReportedRuleCount allows a rule for each charger of the largest depot, and keeps a report far below stream.MaxMessageBytes.
	maxReportedRuleCount = 10_000
	// maxCompleteRuleBytes is the size up to which a report has any number of rules. An api node reserves
	// 24 times as much for the response, which leaves room for the other requests of its token.
	maxCompleteRuleBytes = 4 << 20
	// ruleChunkBytes is the size at which a message of a streamed report takes no further rule.
	ruleChunkBytes = 128 << 10
)

// limitActiveRules omits the rules of the lowest tiers first.
func limitActiveRules(report *wire.DepotReport) {
	if len(report.ActiveRules) <= maxReportedRuleCount || fitsCompleteReport(report.ActiveRules) {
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

func fitsCompleteReport(activeRules []*wire.Rule) bool {
	sizeBytes := 0
	for _, rule := range activeRules {
		if sizeBytes += rule.SizeVT(); sizeBytes > maxCompleteRuleBytes {
			return false
		}
	}
	return true
}

// sendInChunks sends the report without its rules, and then those in their order.
func sendInChunks(report *wire.DepotReport, send func(*wire.DepotReport) error) error {
	remaining := report.ActiveRules
	report.ActiveRules, report.OmittedRuleCount = nil, uint32(len(remaining))
	err := send(report)
	for err == nil && len(remaining) > 0 {
		count := 0
		for sizeBytes := 0; count < len(remaining) && sizeBytes < ruleChunkBytes; count++ {
			sizeBytes += remaining[count].SizeVT()
		}
		err = send(&wire.DepotReport{ActiveRules: remaining[:count]})
		remaining = remaining[count:]
	}
	return err
}
