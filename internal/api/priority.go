package api

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// choosePriority follows the caller's role, not what the write claims: an operator's
// batch that names a safety rule must not fill the safety queue before it is refused.
// An admin may write any tier, so the highest tier that the write puts decides.
func choosePriority(caller *wire.Token, write *wire.Write) wire.Priority {
	// A reading must pass a flood of operators' rules, and a faulty meter must not fill the safety queue.
	if caller.Role == token.RoleMeter {
		return wire.Priority_PRIORITY_UTILITY
	}
	if caller.Role != token.RoleAdmin {
		return getTierPriority(caller.Role)
	}
	if write.IsRevocation() {
		return wire.Priority_PRIORITY_SAFETY
	}
	priority := wire.Priority_PRIORITY_UTILITY
	if write.GetRules() != nil || write.GetPlanning() != nil {
		priority = wire.Priority_PRIORITY_OPERATOR
	}
	for _, operation := range write.GetRules().GetOperations() {
		switch rules.Tier(operation.Rule.GetTier()) {
		case rules.TierSafety:
			return wire.Priority_PRIORITY_SAFETY
		case rules.TierOperator:
		default:
			// The tier of a deleted rule is unknown here.
			priority = wire.Priority_PRIORITY_UTILITY
		}
	}
	return priority
}

// getTierPriority takes a role that is named after its tier.
func getTierPriority(role string) wire.Priority {
	switch rules.Tier(role) {
	case rules.TierSafety:
		return wire.Priority_PRIORITY_SAFETY
	case rules.TierUtility:
		return wire.Priority_PRIORITY_UTILITY
	default:
		return wire.Priority_PRIORITY_OPERATOR
	}
}
