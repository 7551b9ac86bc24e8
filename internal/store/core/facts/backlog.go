package facts

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// StallTimeout is how long the record store may store no waiting fact until it counts as down. It covers an election and a restart.
	StallTimeout = 15 * time.Second
	// fullDiskStallTimeout replaces it while the disks are full.
	fullDiskStallTimeout = 2 * time.Second
	// FullDiskQueueDivisor gives the part of its QueueBytes to which a queue may grow while the disks are full.
	FullDiskQueueDivisor = 16
	// maxDroppedCount bounds the facts of a queue that one entry drops, to about 20 ms of work.
	maxDroppedCount = 20_000
)

// Supervisor decides for the control leader what bounds the queues. While the record store makes progress,
// writes wait for it. Otherwise the oldest facts are dropped. Its zero value is for the start of a term.
type Supervisor struct {
	// progressTime is when a fact was last stored, or none was waiting.
	progressTime time.Duration
	// These two are indexed like Pending.Queues. fittingBytes has the sizes from before the disks became full.
	storedNumbers []uint64
	fittingBytes  []int
}

// Decision is the result of Supervisor.Decide. It has at most one of its fields.
type Decision struct {
	// ExcessBytes has, for each of Pending.Queues, by how much the facts that wait for the record store exceed its QueueBytes.
	ExcessBytes []int
	// Dropped is for the dropped_facts of an entry.
	Dropped []*wire.FactPosition
}

// Decide takes the result of pending.ListPositions, which is nil without a replica, and the time since the start of the term.
func (s *Supervisor) Decide(pending *Pending, stored []*wire.FactPosition, lacksSpace bool, now time.Duration) (decision Decision) {
	if len(s.storedNumbers) != len(pending.Queues) {
		s.storedNumbers, s.fittingBytes = make([]uint64, len(pending.Queues)), nil
	}
	if s.recordProgress(pending, stored) {
		s.progressTime = now
	}
	if !lacksSpace || s.fittingBytes == nil {
		s.fittingBytes = s.fittingBytes[:0]
		for index := range pending.Queues {
			s.fittingBytes = append(s.fittingBytes, pending.Queues[index].sizeBytes)
		}
	}
	stall := now - s.progressTime
	isDown := stall >= StallTimeout || lacksSpace && stall >= fullDiskStallTimeout
	for index := range pending.Queues {
		queue := &pending.Queues[index]
		limitBytes := queue.stream.QueueBytes
		if !isDown {
			decision.ExcessBytes = append(decision.ExcessBytes, queue.measureExcess(s.storedNumbers[index]))
			continue
		}
		if lacksSpace {
			limitBytes = min(limitBytes, max(limitBytes/FullDiskQueueDivisor, s.fittingBytes[index]))
		}
		if count := queue.countOverflow(limitBytes, maxDroppedCount); count > 0 {
			decision.Dropped = append(decision.Dropped, &wire.FactPosition{Stream: uint32(queue.stream.ID), Number: queue.facts[count-1].Number})
		}
	}
	return decision
}

// recordProgress reports whether the record store has got a fact since the previous call, or has them all.
func (s *Supervisor) recordProgress(pending *Pending, stored []*wire.FactPosition) bool {
	hasAdvanced, isWaiting := false, false
	for index := range pending.Queues {
		queue, previousNumber := &pending.Queues[index], s.storedNumbers[index]
		number := max(previousNumber, queue.confirmedNumber)
		for _, position := range stored {
			if position.Stream == uint32(queue.stream.ID) {
				number = max(number, position.Number)
			}
		}
		s.storedNumbers[index] = number
		hasAdvanced, isWaiting = hasAdvanced || number > previousNumber, isWaiting || queue.countThrough(number) < len(queue.facts)
	}
	return hasAdvanced || !isWaiting
}

// measureExcess returns by how much the facts above storedNumber exceed QueueBytes, or 0.
func (q *Queue) measureExcess(storedNumber uint64) int {
	excessBytes := q.sizeBytes - q.stream.QueueBytes
	for _, fact := range q.facts[:q.countThrough(storedNumber)] {
		if excessBytes <= 0 {
			break
		}
		excessBytes -= len(fact.Data)
	}
	return max(excessBytes, 0)
}
