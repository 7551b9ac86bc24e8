package ruleset

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Tiers lists the tiers in the order of GetTierIndex.
var Tiers = [...]rules.Tier{rules.TierSafety, rules.TierUtility, rules.TierOperator}

const operatorIndex = 2

// GetTierIndex returns a lower index for a higher tier.
func GetTierIndex(tier string) int {
	switch rules.Tier(tier) {
	case rules.TierSafety:
		return 0
	case rules.TierUtility:
		return 1
	default:
		return operatorIndex
	}
}

// Count counts rules, and those of them that are wide.
type Count struct {
	All, Wide int
}

func (c *Count) add(isWide bool, change int) {
	if c.All += change; isWide {
		c.Wide += change
	}
}

// TierCounts is indexed by GetTierIndex.
type TierCounts [len(Tiers)]Count

// AddRule ignores a nil rule.
func (c *TierCounts) AddRule(rule *wire.Rule, change int) {
	if rule != nil {
		c[GetTierIndex(rule.Tier)].add(rule.IsWide(), change)
	}
}

// GetSum adds up the tiers.
func (c TierCounts) GetSum() (sum Count) {
	for _, count := range c {
		sum.All, sum.Wide = sum.All+count.All, sum.Wide+count.Wide
	}
	return sum
}
