package wire

import "github.com/veltra-depots/ampgrant/internal/common/core/rules"

// HasCapHistory reports whether the rule exists and its enforcement is recorded.
// The other two tiers can set nothing but caps.
func (r *Rule) HasCapHistory() bool {
	return r != nil && r.Tier != string(rules.TierOperator)
}

// GetCapTier returns the name of one of the two tiers that have a cap history.
func GetCapTier(isSafety bool) string {
	if isSafety {
		return string(rules.TierSafety)
	}
	return string(rules.TierUtility)
}

// IsRun reports whether the period stands for merged versions, whose effects are not kept.
func (p *CapPeriod) IsRun() bool {
	return p.Rule.Version == 0
}
