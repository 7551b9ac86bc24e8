package wire

import "github.com/veltra-depots/ampgrant/internal/common/core/rules"

// AuditTierAdmin is the tier of the audit entries that are not about a rule or a planning item.
const AuditTierAdmin = "admin"

// AuditTiers lists the tiers of audit entries, those of rules from the highest.
var AuditTiers = [...]string{string(rules.TierSafety), string(rules.TierUtility), string(rules.TierOperator), AuditTierAdmin}

// GetAuditTier returns the higher tier of two rules, of which either may be nil.
func GetAuditTier(a, b *Rule) string {
	for _, tier := range AuditTiers {
		if a.GetTier() == tier || b.GetTier() == tier {
			return tier
		}
	}
	return AuditTierAdmin
}

// GetTier returns the tier whose retention applies to the entry.
func (e *AuditEntry) GetTier() string {
	if e.HasPlanningItem() {
		return string(rules.TierOperator)
	}
	return GetAuditTier(e.Rule, e.PreviousRule)
}

// HasPlanningItem reports whether the entry is about a departure, a vehicle, plan settings or a tariff.
func (e *AuditEntry) HasPlanningItem() bool {
	return e.PlanningItem != nil || e.PreviousPlanningItem != nil
}
