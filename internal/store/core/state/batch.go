package state

import (
	"cmp"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

func (s *State) applyRuleBatch(write *wire.Write, token *wire.Token, operations []*wire.RuleOperation) *wire.WriteResult {
	if len(operations) >= rulebook.MinParallelOperationCount && !write.DryRun {
		return s.applyLargeRuleBatch(token, operations)
	}
	// The edit of a single write stays on the stack.
	edits := slices.Grow(make([]rulebook.Edit, 0, 1), len(operations))[:len(operations)]
	if !s.history.hasOpenJobs() {
		s.resolver.Arena.Reset()
	}
	edits, refusal := s.rules.CompleteBatch(token, edits, s.rules.ResolveOperations(token, operations, edits, 0, &s.resolver))
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	if write.DryRun {
		return s.previewRuleBatch(edits[:len(operations)], edits[len(operations):])
	}
	s.revision++
	s.totals.MoveTotals(edits)
	for index := range edits {
		job := historyJob{tokenID: token.Id, edit: edits[index]}
		if job.edit.HasCapHistory {
			job.capEdit = s.locateCapEdit(&job.edit)
		}
		s.queueHistoryJob(&job)
	}
	s.applyRuleEdits(edits)
	result := s.slabs.results.takeElement()
	result.Version = s.revision
	return result
}

func (s *State) applyLargeRuleBatch(token *wire.Token, operations []*wire.RuleOperation) *wire.WriteResult {
	s.fleet.UpdateLabelIndex()
	edits := make([]rulebook.Edit, len(operations))
	rangeRefusals := rulebook.MapRanges(len(edits), func(start, end int) *wire.Refusal {
		return s.rules.ResolveOperations(token, operations[:end], edits, start, &rulebook.Resolver{RuleCursor: &packed.Cursor{}, ChargerCursor: &packed.Cursor{}})
	})
	edits, refusal := s.rules.CompleteBatch(token, edits, cmp.Or(rangeRefusals...))
	if refusal != nil {
		return &wire.WriteResult{Refusal: refusal}
	}
	s.revision++
	s.totals.MoveTotals(edits)
	s.history.finishJobs()
	var workers sync.WaitGroup
	workers.Go(func() { s.recordCapEdits(edits) })
	workers.Go(func() { s.recordLargeBatchAudit(token.Id, edits) })
	workers.Go(func() {
		for index := range edits {
			s.publishRuleEdit(&edits[index])
		}
	})
	s.rules.Set.ApplyAll(func(yield func(ruleset.Edit) bool) {
		for index := 0; index < len(edits) && yield(edits[index].GetSetEdit()); {
			index++
		}
	})
	workers.Wait()
	return &wire.WriteResult{Version: s.revision}
}

func (s *State) recordCapEdits(edits []rulebook.Edit) {
	for index := range edits {
		s.recordCapEdit(&edits[index])
	}
}

func (s *State) recordLargeBatchAudit(tokenID string, edits []rulebook.Edit) {
	if s.isReplaying(migrate.HistoryInState) {
		s.recordBatchAudit(s.history.getTrail(), tokenID, edits)
		return
	}
	s.history.getTrail().AppendSegments(s.fleet.ClusterVersion, rulebook.MapRanges(len(edits), func(start, end int) *audit.Trail {
		segment := s.history.getTrail().NewSegment(start)
		s.recordBatchAudit(segment, tokenID, edits[start:end])
		return segment
	}))
}

func (s *State) recordBatchAudit(trail *audit.Trail, tokenID string, edits []rulebook.Edit) {
	for index := range edits {
		s.getHistoryStamp().recordRuleAudit(trail, tokenID, getRuleAction(&edits[index]), &edits[index])
	}
}

func (s *State) applyRuleEdits(edits []rulebook.Edit) {
	for index := range edits {
		s.publishRuleEdit(&edits[index])
		s.rules.Set.ApplyDeferringTargets(edits[index].GetSetEdit(), &s.history)
	}
}
