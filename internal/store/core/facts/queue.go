package facts

import (
	"math"
	"sort"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// arenaBytes is the size of the allocations that hold the facts' data.
	arenaBytes = 16 << 10
	// HeadroomBytes bounds the memory of a queue that safety writes fill faster than the record store empties it.
	// It is four times the output of the largest batch.
	HeadroomBytes = 1 << 30
)

// Queue has the facts of a stream that the record store has not confirmed. Nothing
// is overwritten, so a copy of the struct stays readable while the original changes.
type Queue struct {
	stream    *Stream
	facts     []Fact
	sizeBytes int
	arena     []byte

	confirmedNumber     uint64
	confirmedUnixMicros int64
	// overflow is replaced, never modified.
	overflow *wire.FactLoss
	// legacyChunks is empty from format version 5.
	legacyChunks []legacyChunk
}

// NewQueue returns an empty queue.
func NewQueue(stream *Stream) Queue {
	return Queue{stream: stream}
}

// GetStream returns the argument of NewQueue.
func (q *Queue) GetStream() *Stream {
	return q.stream
}

// ListFacts returns the queued facts, oldest first. The caller must not modify them.
func (q *Queue) ListFacts() []Fact {
	return q.facts
}

// GetSizeBytes returns the size of the queued facts' data.
func (q *Queue) GetSizeBytes() int {
	return q.sizeBytes
}

// Append copies data. It drops the oldest facts only if the queue exceeds the stream's QueueBytes by HeadroomBytes.
func (q *Queue) Append(formatVersion uint32, number uint64, data []byte) {
	q.Load(number, data)
	q.dropOverflow(formatVersion)
}

// AppendQueue is Append for each fact of later, but shares their data.
func (q *Queue) AppendQueue(formatVersion uint32, later *Queue) {
	q.reserveFacts(len(later.facts))
	q.facts, q.sizeBytes = append(q.facts, later.facts...), q.sizeBytes+later.sizeBytes
	q.dropOverflow(formatVersion)
}

// reserveFacts doubles the list, which append would grow by a quarter and so copy five times.
func (q *Queue) reserveFacts(count int) {
	if length := len(q.facts) + count; length > cap(q.facts) {
		q.facts = append(make([]Fact, 0, 2*length), q.facts...)
	}
}

func (q *Queue) dropOverflow(formatVersion uint32) {
	limitBytes := q.stream.QueueBytes
	if q.sizeBytes <= limitBytes {
		return
	}
	if formatVersion >= headroomVersion {
		limitBytes += HeadroomBytes
	}
	q.dropOldest(q.countOverflow(limitBytes, len(q.facts)))
}

// countOverflow returns how many of the oldest facts exceed limitBytes, up to maxCount.
func (q *Queue) countOverflow(limitBytes, maxCount int) (count int) {
	for sizeBytes := q.sizeBytes; sizeBytes > limitBytes && count < maxCount; count++ {
		sizeBytes -= len(q.facts[count].Data)
	}
	return count
}

// Drop turns the queued facts up to and including number into a loss.
func (q *Queue) Drop(number uint64) {
	q.dropOldest(q.countThrough(number))
}

func (q *Queue) dropOldest(count int) {
	if count == 0 {
		return
	}
	loss := &wire.FactLoss{AfterNumber: q.facts[0].Number - 1, ThroughNumber: q.facts[count-1].Number, Start: math.MaxInt64, End: math.MinInt64}
	for _, fact := range q.facts[:count] {
		summary := q.stream.Summarize(fact.Data)
		loss.Start, loss.End = min(loss.Start, summary.Start), max(loss.End, summary.End)
	}
	q.removeOldest(count)
	q.overflow = joinLosses(q.overflow, loss)
}

// Load is Append without the bound, for the facts of a snapshot.
func (q *Queue) Load(number uint64, data []byte) {
	if cap(q.arena)-len(q.arena) < len(data) {
		q.arena = make([]byte, 0, max(len(data), arenaBytes))
	}
	q.reserveFacts(1)
	start := len(q.arena)
	q.arena = append(q.arena, data...)
	q.facts = append(q.facts, Fact{number, q.arena[start:len(q.arena):len(q.arena)]})
	q.sizeBytes += len(data)
}

func (q *Queue) removeOldest(count int) {
	for _, fact := range q.facts[:count] {
		q.sizeBytes -= len(fact.Data)
	}
	if q.facts = q.facts[count:]; len(q.facts) == 0 {
		q.facts = nil
	}
}

// countThrough returns the number of queued facts up to and including number.
func (q *Queue) countThrough(number uint64) int {
	return sort.Search(len(q.facts), func(index int) bool { return q.facts[index].Number > number })
}

// Confirm removes the facts up to and including number, which the record store has.
func (q *Queue) Confirm(number uint64, unixMicros int64) {
	if number <= q.confirmedNumber {
		return
	}
	q.confirmedNumber, q.confirmedUnixMicros = number, unixMicros
	q.removeOldest(q.countThrough(number))
	if q.overflow.GetThroughNumber() <= number {
		q.overflow = nil
	}
}

// EncodeHeader returns all but the facts, or nil if that is empty.
func (q *Queue) EncodeHeader() *wire.StoredFactQueue {
	if q.confirmedNumber == 0 && q.overflow == nil {
		return nil
	}
	return &wire.StoredFactQueue{
		Stream: uint32(q.stream.ID), ConfirmedNumber: q.confirmedNumber, ConfirmedUnixMicros: q.confirmedUnixMicros, Overflow: q.overflow,
	}
}

// RestoreHeader is the inverse of EncodeHeader. It accepts nil.
func (q *Queue) RestoreHeader(stored *wire.StoredFactQueue) {
	q.confirmedNumber, q.confirmedUnixMicros, q.overflow = stored.GetConfirmedNumber(), stored.GetConfirmedUnixMicros(), stored.GetOverflow()
}

// joinLosses returns a loss that covers both. a may be nil.
func joinLosses(a, b *wire.FactLoss) *wire.FactLoss {
	if a == nil {
		return b
	}
	return &wire.FactLoss{
		AfterNumber: min(a.AfterNumber, b.AfterNumber), ThroughNumber: max(a.ThroughNumber, b.ThroughNumber), Start: min(a.Start, b.Start), End: max(a.End, b.End),
	}
}
