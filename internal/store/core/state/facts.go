package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// The fields of wire.Snapshot that are copied without the generated code.
const (
	routineAuditField   = 12
	criticalAuditField  = 13
	auditField          = 17
	openCapPeriodsField = 71
	capRecordsField     = 72
)

// factBudgets is the retention of everything that the state emits.
var factBudgets = slices.Concat(audit.ListBudgets(), caplog.ListBudgets())

// listFactQueues returns the queues in the order of their transfer, in which no tier delays a higher one.
func listFactQueues(trail *audit.Trail, log *caplog.Log) []*facts.Queue {
	queues, capQueues := []*facts.Queue{trail.GetQueue(string(rules.TierSafety)), trail.GetQueue(wire.AuditTierAdmin)}, log.ListQueues()
	for index := range capQueues {
		queues = append(queues, &capQueues[index])
	}
	return append(queues, trail.GetQueue(string(rules.TierUtility)), trail.GetQueue(string(rules.TierOperator)))
}

func (s *State) findFactQueue(streamID uint32) *facts.Queue {
	for _, queue := range listFactQueues(s.history.getTrail(), s.history.getCapLog()) {
		if uint32(queue.GetStream().ID) == streamID {
			return queue
		}
	}
	return nil
}

// CopyPendingFacts returns what the record store has not confirmed. The copy stays valid while the state changes. It is read-only.
func (s *State) CopyPendingFacts() *facts.Pending {
	if s.isReplaying(migrate.HistoryInState) {
		return &facts.Pending{}
	}
	pending := &facts.Pending{Budgets: factBudgets, UnixMicros: s.GetRetentionUnixMicros()}
	for _, queue := range listFactQueues(s.history.getTrail(), s.history.getCapLog()) {
		pending.Queues = append(pending.Queues, *queue)
	}
	return pending
}

// GetRetentionUnixMicros returns the time by which records expire. A clock that may be ahead must
// not expire them, since no correction would bring them back. It is read-only.
func (s *State) GetRetentionUnixMicros() int64 {
	return s.rules.Clock.UnixMicros - max(s.clockJumps.sumMicros, 0)
}

// ConfirmFacts is what an entry's stored_facts does, for a restore that fills the record store offline.
func (s *State) ConfirmFacts(positions []*wire.FactPosition) {
	for _, position := range positions {
		if queue := s.findFactQueue(position.Stream); queue != nil && !s.isReplaying(migrate.HistoryInState) {
			queue.Confirm(position.Number, s.rules.Clock.UnixMicros)
		}
	}
}

func (s *State) dropFacts(positions []*wire.FactPosition) {
	for _, position := range positions {
		if queue := s.findFactQueue(position.Stream); queue != nil {
			queue.Drop(position.Number)
		}
	}
}

// skipLostFactNumbers numbers later facts from above number, since the record store may have those of entries that a restore has lost.
func (s *State) skipLostFactNumbers(number uint64) {
	s.history.getTrail().LatestNumber = max(s.history.getTrail().LatestNumber, number)
	s.history.getCapLog().SkipLostNumbers(number)
}

func (e *snapshotEncoder) writeFacts(trail *audit.Trail, log *caplog.Log) {
	routine, critical := trail.ListVersion1Entries()
	for _, fact := range routine {
		e.writeField(routineAuditField, fact.Data)
	}
	for _, fact := range critical {
		e.writeField(criticalAuditField, fact.Data)
	}
	for index := range trail.Queues {
		for _, fact := range trail.Queues[index].ListFacts() {
			e.writeField(auditField, fact.Data)
		}
	}
	for _, part := range log.ListSnapshotParts() {
		e.writePart(&wire.Snapshot{CapHistory: part})
	}
	for _, period := range log.IterateOpenPeriods() {
		e.writeField(openCapPeriodsField, period)
	}
	for _, queue := range log.ListQueues() {
		for _, fact := range queue.ListFacts() {
			e.writeField(capRecordsField, fact.Data)
		}
	}
	for _, queue := range listFactQueues(trail, log) {
		if header := queue.EncodeHeader(); header != nil {
			e.writePart(&wire.Snapshot{FactQueues: []*wire.StoredFactQueue{header}})
		}
	}
}

func (s *State) restoreFacts(snapshot *wire.Snapshot) {
	s.history.getTrail().Restore(snapshot, encodeAuditEntry)
	s.history.getCapLog().Restore(snapshot)
	for _, header := range snapshot.FactQueues {
		if queue := s.findFactQueue(header.Stream); queue != nil {
			queue.RestoreHeader(header)
		}
	}
}
