// Package backlog orders the energy and event reports of a site node until the record store has them.
//
// Reports that wait are merged into batches, so that the backlog of an outage takes few round trips. The store ignores
// a report whose number it has seen, so a batch must never grow once it may have been sent, also not after a restart.
// Each entry therefore says whether it starts a batch. See journal/site-spool.md.
package backlog

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxBytes bounds the encoded reports in a queue.
const MaxBytes = 64 << 20

// Entry is one report, as it is kept on disk.
type Entry struct {
	// Report is accepted by DecodeReport.
	Report      []byte
	StartsBatch bool
}

// Queue numbers its entries from 0, and those of earlier processes up to -1. Its zero value is ready.
type Queue struct {
	batches   []*Batch
	sizeBytes int
	nextIndex int64
	// unsaved has the entries before nextIndex that are neither on disk nor in the store.
	unsaved []Entry
	// unsavedState is nil if the disk has the latest.
	unsavedState *wire.ReportingState
	// hasGap is set from a loss of entries until the next report of events.
	hasGap bool
	// nowUnixMicros is the date of the latest report that Append has taken, or 0.
	nowUnixMicros int64
}

// Append takes a report of energy or events. It returns false if the queue is full.
func (q *Queue) Append(report *wire.RecordCommand) (isAccepted bool) {
	next := getHeader(report)
	q.nowUnixMicros = next.unixMicros
	// The store would defer a report from a later epoch for ever. It is from a cluster that has been replaced.
	if slices.ContainsFunc(q.batches, func(b *Batch) bool { return b.isInherited && b.latest[next.kind].epoch > next.epoch }) {
		for len(q.batches) > 0 && q.batches[0].isInherited {
			q.Remove(q.batches[0])
		}
	}
	if q.sizeBytes+report.SizeVT() > MaxBytes {
		return false
	}
	q.addReport(report, false)
	return true
}

// AppendInherited takes a report that continues the epoch of an earlier process. It follows Restore, and precedes Append.
// It returns false if the queue is full, unless isFinal is set.
func (q *Queue) AppendInherited(report *wire.RecordCommand, isFinal bool) (isAccepted bool) {
	if isAccepted = isFinal || q.sizeBytes+report.SizeVT() <= MaxBytes; isAccepted {
		q.addReport(report, true)
	}
	return isAccepted
}

func (q *Queue) addReport(report *wire.RecordCommand, isInherited bool) {
	next := getHeader(report)
	if next.kind == kindEvents && q.hasGap {
		report, q.hasGap = report.CloneVT(), false
		events := report.GetEvents()
		events.Events = slices.Insert(events.Events, 0, &wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP, UnixMicros: events.UnixMicros})
	}
	encoded, _ := report.MarshalVT() // No field of a report can fail.
	last := len(q.batches) - 1
	entry := Entry{Report: encoded, StartsBatch: last < 0 || q.batches[last].isInherited != isInherited || !q.batches[last].accepts(next, len(encoded))}
	if entry.StartsBatch {
		q.batches = append(q.batches, &Batch{firstIndex: q.nextIndex, isInherited: isInherited})
	}
	q.batches[len(q.batches)-1].addReport(next, encoded)
	q.unsaved, q.sizeBytes = append(q.unsaved, entry), q.sizeBytes+len(encoded)
	q.nextIndex++
}

// Restore puts the entries of earlier processes in front. hasGap says that some are lost. Call it once.
// It returns the date of the latest entry, or 0.
func (q *Queue) Restore(entries []Entry, hasGap bool) (latestUnixMicros int64) {
	var restored []*Batch
	for position, entry := range entries {
		if entry.StartsBatch || position == 0 {
			restored = append(restored, &Batch{firstIndex: int64(position - len(entries)), isSealed: true, isInherited: true})
		}
		next := getHeader(DecodeReport(entry.Report))
		restored[len(restored)-1].addReport(next, entry.Report)
		q.sizeBytes, latestUnixMicros = q.sizeBytes+len(entry.Report), max(latestUnixMicros, next.unixMicros)
	}
	q.batches, q.hasGap = append(restored, q.batches...), hasGap
	return latestUnixMicros
}

// SealFirst returns the batch to send, or nil. It gets no further reports.
func (q *Queue) SealFirst() *Batch {
	if len(q.batches) == 0 {
		return nil
	}
	q.batches[0].isSealed, q.batches[0].nowUnixMicros = true, q.nowUnixMicros
	return q.batches[0]
}

// Remove takes a result of SealFirst that the store has saved or refused. If Restore has put others in front of it, it stays and is sent again.
func (q *Queue) Remove(sent *Batch) {
	if len(q.batches) > 0 && q.batches[0] == sent {
		q.batches[0], q.batches, q.sizeBytes = nil, q.batches[1:], q.sizeBytes-sent.sizeBytes
		q.dropUnsaved(q.getFirstIndex())
	}
}

func (q *Queue) getFirstIndex() int64 {
	if len(q.batches) == 0 {
		return q.nextIndex
	}
	return q.batches[0].firstIndex
}

func (q *Queue) dropUnsaved(endIndex int64) {
	if keptCount := q.nextIndex - endIndex; keptCount < int64(len(q.unsaved)) {
		q.unsaved = slices.Clone(q.unsaved[int64(len(q.unsaved))-keptCount:])
	}
}

// Change makes the disk equal to a queue.
type Change struct {
	// The entries before FirstIndex are deleted.
	FirstIndex int64
	// Added ends before EndIndex.
	Added    []Entry
	EndIndex int64
	// State is nil if it has not changed. It is saved atomically with Added, since a report of a lower epoch would discard those.
	State *wire.ReportingState
}

// SetState makes state a part of the next Change.
func (q *Queue) SetState(state *wire.ReportingState) {
	q.unsavedState = state
}

// GetChange returns the same entries again until RecordSaved.
func (q *Queue) GetChange() Change {
	return Change{FirstIndex: q.getFirstIndex(), Added: q.unsaved, EndIndex: q.nextIndex, State: q.unsavedState}
}

// RecordSaved takes a result of GetChange that is durable.
func (q *Queue) RecordSaved(change Change) {
	if q.dropUnsaved(change.EndIndex); q.unsavedState == change.State {
		q.unsavedState = nil
	}
}

// Usage describes the reports that the store lacks.
type Usage struct {
	SizeBytes int
	// UnsavedCount of them are only in memory.
	UnsavedCount int
}

// GetUsage returns the present usage.
func (q *Queue) GetUsage() Usage {
	return Usage{UnsavedCount: len(q.unsaved), SizeBytes: q.sizeBytes}
}
