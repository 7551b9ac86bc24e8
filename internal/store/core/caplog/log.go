// Package caplog records the safety and utility caps and each night's shortfalls, and answers queries about them.
//
// A Log is part of the control state. It has only what is still open: the present version of each rule, and the
// labels and the latest report of each depot. Whatever has ended becomes an immutable wire.CapRecord, which package
// facts moves to the record store. Package caphistory turns the records of an answer into a timeline.
package caplog

import (
	"iter"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// Fleet is what a Log needs of the rest of the state.
type Fleet interface {
	// FindDepot returns an epoch of 0 for a depot without an owner.
	FindDepot(id string) (ownerEpoch uint64, exists bool)
	HasDepot(id string) bool
	// FindRule returns a nil rule if there is none with id.
	FindRule(id string) Rule
}

// Rule is a rule with its resolved target. Its zero value is an absent rule.
type Rule struct {
	*wire.Rule
	// ChargerDepotID is the depot that counts the rule's charger, if there is one.
	ChargerDepotID string
	// LacksCircuit is set if the rule names a circuit that its depot does not have.
	LacksCircuit bool
}

// Log is the control state's part of the cap history.
type Log struct {
	// isStarted is false in format version 1. startedAt and the next three are as in a wire.StoredCapHistory.
	isStarted    bool
	startedAt    int64
	latestNumber uint64
	era          uint32
	voidRanges   []*wire.NumberRange
	// openPeriods has an encoded wire.OpenCapPeriod for each saved safety and utility rule.
	openPeriods packed.Map
	// periodBuffer is scratch space, which a clone does not share.
	periodBuffer []byte
	// The values of these two are replaced, never modified.
	depots      map[string]*wire.StoredDepotHistory
	riseBuckets map[string]*wire.RiseBucket
	// removedDepots has the nights of depots that were removed in format version 4.
	removedDepots map[string]*wire.StoredDepotHistory
	// queues is indexed like streams.
	queues [len(streams)]facts.Queue
}

// New returns an empty log that has not started.
func New() Log {
	l := Log{
		depots: map[string]*wire.StoredDepotHistory{}, riseBuckets: map[string]*wire.RiseBucket{}, removedDepots: map[string]*wire.StoredDepotHistory{},
	}
	for index := range streams {
		l.queues[index] = facts.NewQueue(&streams[index].Stream)
	}
	return l
}

// Clone returns a copy for reading. It is not read-only.
func (l *Log) Clone() Log {
	copied := *l
	copied.periodBuffer = nil
	copied.openPeriods, copied.depots = l.openPeriods.Clone(), maps.Clone(l.depots)
	copied.removedDepots, copied.riseBuckets = maps.Clone(l.removedDepots), maps.Clone(l.riseBuckets)
	return copied
}

// IsStarted reports whether the log records anything.
func (l *Log) IsStarted() bool {
	return l.isStarted
}

// ListQueues returns the log's own queues, the most important first.
func (l *Log) ListQueues() []facts.Queue {
	return l.queues[:]
}

// Recorder changes a Log on behalf of one log entry.
type Recorder struct {
	*Log
	Fleet         Fleet
	FormatVersion uint32
	UnixMicros    int64
	Revision      uint64
}

// Start begins the history of a cluster. An upgraded one has no records of its earlier time.
func (r Recorder) Start(isUpgrade bool) {
	if r.isStarted = true; isUpgrade {
		r.startedAt = r.UnixMicros
	}
}

func (r Recorder) appendRecord(record *wire.CapRecord) {
	record.AppendedAt = r.UnixMicros
	if r.isReplaying(migrate.HistoryInState) {
		r.appendLegacyRecord(record)
		return
	}
	r.latestNumber++
	record.Number, record.Era = r.latestNumber, r.era
	r.queues[findStream(record.Class, record.IsSafety)].Append(r.FormatVersion, record.Number, facts.AppendMessage(nil, record))
}

// SkipLostNumbers numbers later records from above number, and voids those in between.
func (l *Log) SkipLostNumbers(number uint64) {
	if l.isStarted && l.latestNumber < number {
		l.voidRanges = append(slices.Clip(l.voidRanges), &wire.NumberRange{AfterNumber: l.latestNumber, ThroughNumber: number})
		l.latestNumber = number
	}
}

// RecordRestore says that rules may have come and gone since startMicros.
func (r Recorder) RecordRestore(startMicros int64) {
	if r.isStarted {
		r.appendRecord(&wire.CapRecord{Class: spanClass, Gap: &wire.CapGap{Cause: wire.CapGap_CAUSE_RESTORED, Start: startMicros, End: r.UnixMicros}})
	}
}

// isVoid reports whether a stored record is from entries that a restore has lost. The restored state has reopened its subject.
func (l *Log) isVoid(number uint64) bool {
	return slices.ContainsFunc(l.voidRanges, func(void *wire.NumberRange) bool { return void.AfterNumber < number && number <= void.ThroughNumber })
}

// ListSnapshotParts returns all of the log but its open periods and its queues.
func (l *Log) ListSnapshotParts() (parts []*wire.StoredCapHistory) {
	if !l.isStarted {
		return nil
	}
	parts = append(parts, &wire.StoredCapHistory{
		StartedAt: l.startedAt, RiseBuckets: getSortedValues(l.riseBuckets), LatestNumber: l.latestNumber, Era: l.era, VoidRanges: l.voidRanges,
	})
	for _, depot := range append(getSortedValues(l.depots), getSortedValues(l.removedDepots)...) {
		parts = append(parts, &wire.StoredCapHistory{Depots: []*wire.StoredDepotHistory{depot}})
	}
	return parts
}

// IterateOpenPeriods yields each rule id with its encoded wire.OpenCapPeriod.
func (l *Log) IterateOpenPeriods() iter.Seq2[[]byte, []byte] {
	return l.openPeriods.Ascend("")
}

// Restore loads all of snapshot's cap history but the headers of the queues.
func (l *Log) Restore(snapshot *wire.Snapshot) {
	stored := snapshot.CapHistory
	if stored == nil {
		return
	}
	l.isStarted, l.startedAt, l.latestNumber, l.era, l.voidRanges = true, stored.StartedAt, stored.LatestNumber, stored.Era, stored.VoidRanges
	for _, depot := range stored.Depots {
		if depot.Span.End == 0 {
			l.depots[depot.DepotId] = depot
		} else {
			l.removedDepots[depot.DepotId] = depot
		}
	}
	for _, bucket := range stored.RiseBuckets {
		l.riseBuckets[bucket.DepotId] = bucket
	}
	for _, period := range snapshot.OpenCapPeriods {
		l.saveOpenPeriod(period)
	}
	if migrate.HistoryInState.AppliesTo(snapshot.FormatVersion) {
		l.restoreLegacyRecords(snapshot)
		return
	}
	for _, record := range snapshot.CapRecords {
		l.queues[findStream(record.Class, record.IsSafety)].Load(record.Number, facts.AppendMessage(nil, record))
	}
}

// getSortedValues returns the values of a map in key order.
func getSortedValues[V any](values map[string]V) []V {
	sorted := make([]V, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		sorted = append(sorted, values[key])
	}
	return sorted
}
