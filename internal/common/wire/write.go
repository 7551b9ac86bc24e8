package wire

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

const (
	// MaxWriteBytes limits the encoded size of one Write.
	MaxWriteBytes = 48 << 20
	// maxSmallWriteBytes is about 200 rule operations, which are applied within 1 ms.
	maxSmallWriteBytes = 16 << 10
	// minBatchOperationCount operations cost more than the request that carries them.
	minBatchOperationCount = 16
)

// Priorities lists the priorities of writes, highest first.
var Priorities = [...]Priority{Priority_PRIORITY_SAFETY, Priority_PRIORITY_UTILITY, Priority_PRIORITY_OPERATOR}

// WriteLane is a class of writes that share their queues.
type WriteLane struct {
	Priority Priority
	// IsBulk is set for writes that may take long to apply.
	IsBulk bool
	// IsReading is set for a meter's reading. A rise is a safety cut, so it must pass the rules of its priority.
	IsReading bool
	// IsBatch is set for an operator's batch that is not bulk.
	IsBatch bool
}

// GetLane takes the encoded size of the write.
func (w *Write) GetLane(sizeBytes int) WriteLane {
	isBulk := sizeBytes > maxSmallWriteBytes || w.RebuildsDepots() || w.ChangesTotals(nil)
	return WriteLane{
		Priority: w.Priority, IsBulk: isBulk, IsReading: !isBulk && w.GetReading() != nil && w.Priority == Priority_PRIORITY_UTILITY,
		IsBatch: !isBulk && len(w.GetRules().GetOperations()) >= minBatchOperationCount && w.Priority == Priority_PRIORITY_OPERATOR,
	}
}

// ChangesTotals reports whether the write saves a total, or replaces or deletes one of savedTotalIDs, which is
// sorted. Its entry then divides all totals anew.
func (w *Write) ChangesTotals(savedTotalIDs []string) bool {
	return slices.ContainsFunc(w.GetRules().GetOperations(), func(operation *RuleOperation) bool {
		_, isSaved := slices.BinarySearch(savedTotalIDs, operation.Id)
		return isSaved || operation.Rule.IsTotal()
	})
}

// RebuildsDepots reports whether the cost of the write may follow the size of the
// depots that it names, rather than its own. That holds for all but rules, planning items, readings and credentials.
func (w *Write) RebuildsDepots() bool {
	return w.GetRules() == nil && w.GetPlanning() == nil && w.GetReading() == nil && w.GetCreateToken() == nil && !w.IsRevocation()
}

// IsRevocation reports whether the write revokes a token or a key.
func (w *Write) IsRevocation() bool {
	return w.GetRevokeTokenId() != "" || len(w.GetRevokeKeyId()) > 0
}

// IsSafety reports whether the rule exists and is of the safety tier.
func (r *Rule) IsSafety() bool {
	return r.GetTier() == string(rules.TierSafety)
}

// IsWide reports whether the rule exists and has a fleet or label scope.
func (r *Rule) IsWide() bool {
	return r != nil && r.Scope.GetDepot() == "" && r.Scope.GetCharger() == ""
}
