package wire

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

// MaxWriteBytes limits the encoded size of one Write.
const MaxWriteBytes = 48 << 20

// IsSafety reports whether the write travels in the safety lane: it puts a
// safety rule, revokes a token or has SafetyLane set, and is not a dry run.
func (w *Write) IsSafety() bool {
	if w.DryRun {
		return false
	}
	return w.SafetyLane || w.GetRevokeTokenId() != "" ||
		slices.ContainsFunc(w.GetRules().GetOperations(), func(operation *RuleOperation) bool {
			return operation.Rule.IsSafety()
		})
}

// IsSafety reports whether the rule exists and is of the safety tier.
func (r *Rule) IsSafety() bool {
	return r.GetTier() == string(rules.TierSafety)
}
