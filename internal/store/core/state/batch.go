package state

import (
	"cmp"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Every safety write waits while a batch is applied, so the independent parts of a large
// one run in parallel. The result is the same as in order.
const (
	minParallelOperationCount = 2_000
	checkWorkerCount          = 4
)

// mapRanges divides the indexes below count into ranges, and returns the result of compute for each, in order.
func mapRanges[Result any](count int, compute func(start, end int) Result) []Result {
	if count < minParallelOperationCount {
		return []Result{compute(0, count)}
	}
	results := make([]Result, checkWorkerCount)
	var workers sync.WaitGroup
	for worker := range results {
		workers.Go(func() { results[worker] = compute(worker*count/checkWorkerCount, (worker+1)*count/checkWorkerCount) })
	}
	workers.Wait()
	return results
}

func (s *State) applyRuleBatch(write *wire.Write, token *wire.Token, operations []*wire.RuleOperation) *wire.WriteResult {
	if len(operations) >= minParallelOperationCount && !write.DryRun {
		return s.applyLargeRuleBatch(token, operations)
	}
	// The edit of a single write stays on the stack.
	edits := slices.Grow(make([]ruleEdit, 0, 1), len(operations))[:len(operations)]
	s.resolver.arena.Reset()
	edits, refusal := s.completeBatch(token, edits, s.resolveOperations(token, operations, edits, 0, &s.resolver))
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	if write.DryRun {
		return s.previewRuleBatch(edits[:len(operations)], edits[len(operations):])
	}
	s.revision++
	s.moveTotals(edits)
	s.recordCapEdits(edits)
	s.recordBatchAudit(&s.audit, token.Id, edits)
	s.applyRuleEdits(edits)
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) applyLargeRuleBatch(token *wire.Token, operations []*wire.RuleOperation) *wire.WriteResult {
	s.updateLabelIndex()
	edits := make([]ruleEdit, len(operations))
	refusals := mapRanges(len(edits), func(start, end int) *wire.Refusal {
		return s.resolveOperations(token, operations[:end], edits, start, &resolver{ruleCursor: &packed.Cursor{}, chargerCursor: &packed.Cursor{}})
	})
	edits, refusal := s.completeBatch(token, edits, cmp.Or(refusals...))
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	s.moveTotals(edits)
	var workers sync.WaitGroup
	workers.Go(func() { s.recordCapEdits(edits) })
	workers.Go(func() { s.recordLargeBatchAudit(token.Id, edits) })
	workers.Go(func() {
		for index := range edits {
			s.publishRuleEdit(&edits[index])
		}
	})
	s.rules.ApplyAll(func(yield func(ruleset.Edit) bool) {
		for index := 0; index < len(edits) && yield(edits[index].getSetEdit()); {
			index++
		}
	})
	workers.Wait()
	return &wire.WriteResult{Version: s.revision}
}

// resolveOperations fills edits from firstIndex on, up to the first refused operation.
// It is read-only while the label index is current.
func (s *State) resolveOperations(token *wire.Token, operations []*wire.RuleOperation, edits []ruleEdit, firstIndex int, r *resolver) *wire.Refusal {
	for index := firstIndex; index < len(operations); index++ {
		edits[index] = s.resolveOperation(operations[index], r)
		edits[index].displacesOldRule = !edits[index].isUpdate && s.mustDisplaceRule(token, edits[index].oldRule.rule, operations[index].Rule)
		if refusal := s.checkRuleOperation(token, operations[index], &edits[index]); refusal != nil {
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

// completeBatch returns all edits of the batch, or the refusal of an operation, or else of the batch as a whole.
func (s *State) completeBatch(token *wire.Token, edits []ruleEdit, operationRefusal *wire.Refusal) ([]ruleEdit, *wire.Refusal) {
	if operationRefusal != nil {
		return nil, operationRefusal
	}
	if !s.isReplaying(migrate.NoRuleDisplacement) {
		if refusal := s.checkFormerOwner(token, edits); refusal != nil {
			return nil, refusal
		}
	}
	edits = s.appendDisplacedRules(edits)
	if refusal := s.checkRuleCounts(token, edits); refusal != nil {
		return nil, refusal
	}
	return edits, s.checkTotalCounts(token, edits)
}

func (s *State) recordCapEdits(edits []ruleEdit) {
	for index := range edits {
		s.recordCapEdit(&edits[index])
	}
}

func (s *State) recordLargeBatchAudit(tokenID string, edits []ruleEdit) {
	if s.isReplaying(migrate.HistoryInState) {
		s.recordBatchAudit(&s.audit, tokenID, edits)
		return
	}
	s.audit.AppendSegments(mapRanges(len(edits), func(start, end int) *audit.Trail {
		segment := s.audit.NewSegment(start)
		s.recordBatchAudit(segment, tokenID, edits[start:end])
		return segment
	}))
}

func (s *State) recordBatchAudit(trail *audit.Trail, tokenID string, edits []ruleEdit) {
	for index := range edits {
		action := actionPutRule
		if edits[index].newRule.rule == nil {
			action = actionDeleteRule
		}
		s.recordRuleAudit(trail, tokenID, action, &edits[index])
	}
}

func (s *State) applyRuleEdits(edits []ruleEdit) {
	for index := range edits {
		s.applyRuleEdit(&edits[index])
	}
}
