package rulebook

import (
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Every safety write waits while a batch is applied, so the independent parts of a large
// one run in parallel. The result is the same as in order.
const (
	MinParallelOperationCount = 2_000
	CheckWorkerCount          = 4
)

// MapRanges divides the indexes below count into ranges, and returns the result of compute for each, in order.
func MapRanges[Result any](count int, compute func(start, end int) Result) []Result {
	if count < MinParallelOperationCount {
		return []Result{compute(0, count)}
	}
	results := make([]Result, CheckWorkerCount)
	var workers sync.WaitGroup
	for worker := range results {
		workers.Go(func() { results[worker] = compute(worker*count/CheckWorkerCount, (worker+1)*count/CheckWorkerCount) })
	}
	workers.Wait()
	return results
}

// ResolveOperations fills edits from firstIndex on, up to the first refused operation.
// It is read-only while the label index is current.
func (b *Book) ResolveOperations(token *wire.Token, operations []*wire.RuleOperation, edits []Edit, firstIndex int, r *Resolver) *wire.Refusal {
	for index := firstIndex; index < len(operations); index++ {
		edits[index] = b.ResolveOperation(operations[index], r)
		edits[index].DisplacesOldRule = !edits[index].IsUpdate && b.mustDisplaceRule(token, edits[index].OldRule.Rule, operations[index].Rule)
		if refusal := b.checkRuleOperation(token, operations[index], &edits[index]); refusal != nil {
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

// CompleteBatch returns all edits of the batch, or the refusal of an operation, or else of the batch as a whole.
func (b *Book) CompleteBatch(token *wire.Token, edits []Edit, operationRefusal *wire.Refusal) ([]Edit, *wire.Refusal) {
	if operationRefusal != nil {
		return nil, operationRefusal
	}
	if !b.Fleet.IsReplaying(migrate.NoRuleDisplacement) {
		if refusal := b.checkFormerOwner(token, edits); refusal != nil {
			return nil, refusal
		}
	}
	edits = b.appendDisplacedRules(edits)
	if refusal := b.checkRuleCounts(token, edits); refusal != nil {
		return nil, refusal
	}
	return edits, b.checkTotalCounts(token, edits)
}
