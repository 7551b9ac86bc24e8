package store

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// lane is a class of proposals with its own queue and backpressure, so that no tier
// can use up the capacity of another.
type lane int

// The small and the bulk lanes are each in the order of wire.Priorities.
const (
	// laneControl holds controllers' writes and the leader's own entries.
	laneControl lane = iota
	laneSafety
	laneUtility
	laneOperator
	laneBulkSafety
	laneBulkUtility
	laneBulkOperator
	laneReading
	// laneOperatorBatch is shed first, so that a few tokens that send batches do not delay all single writes of their tier.
	laneOperatorBatch
	laneCount
)

const (
	// windowBytes bounds a lane's entries that are in the log and not yet applied, and
	// so the work ahead of a safety write: about 1,000 rule writes. The bulk lanes
	// share one window.
	windowBytes = 128 << 10
	// smallEntryWindowBytes replaces it for entries up to maxSmallEntryBytes. Those
	// arrive evenly, so most of them await replication and not the state machine. It
	// admits 50,000 writes/s while a commit takes 70 ms. See journal/scale-out.md.
	smallEntryWindowBytes = 512 << 10
	maxSmallEntryBytes    = 16 << 10
	// That window shrinks while the entries of one commit take over maxApplyDuration to apply, since a
	// safety write waits for them. Two group commits' worth keeps the state machine busy.
	maxApplyDuration         = 16 * time.Millisecond
	minSmallEntryWindowBytes = 64 << 10
	windowStepBytes          = 16 << 10
	// maxQueuedEntryBytes is the memory that a lane's queue of large batches may reach.
	// They count toward its backlog with windowBytes each, so that one large batch
	// does not get all others refused.
	maxQueuedEntryBytes = 2 * wire.MaxWriteBytes
	// minExclusiveBacklogBytes lets 512 exclusive entries wait, however short they are.
	minExclusiveBacklogBytes = 4 << 10
	// maxMergedWriteCount waiting writes of totals share one entry, and so one division.
	maxMergedWriteCount = 32
)

// getWriteLane takes changesTotals from the store, since an api node cannot tell that a write deletes a total.
func getWriteLane(write *wire.Write, changesTotals bool) lane {
	writeLane := write.GetLane(write.SizeVT())
	rank := slices.Index(wire.Priorities[:], writeLane.Priority)
	if rank < 0 {
		rank = len(wire.Priorities) - 1
	}
	switch {
	case writeLane.IsBulk || changesTotals:
		return laneBulkSafety + lane(rank)
	case writeLane.IsReading:
		return laneReading
	case writeLane.IsBatch:
		return laneOperatorBatch
	}
	return laneSafety + lane(rank)
}

// String returns the lane's label in metrics.
func (l lane) String() string {
	switch l {
	case laneControl:
		return "control"
	case laneSafety, laneBulkSafety:
		return "safety"
	default:
		return "routine"
	}
}

func (l lane) getUrgency() replica.Urgency {
	if l == laneSafety || l == laneBulkSafety {
		return replica.Urgent
	}
	return replica.Routine
}

func (l lane) isBulk() bool {
	return l >= laneBulkSafety && l <= laneBulkOperator
}

// getMaxBacklogBytes is the backlog at which the lane refuses further proposals. That
// of the lower tiers is about 20,000 rule writes.
func (l lane) getMaxBacklogBytes() int {
	switch l {
	case laneControl:
		return 64 << 20
	case laneSafety, laneBulkSafety:
		return 16 << 20
	default:
		return 2 << 20
	}
}

// isExclusive reports whether the entry may occupy the state machine for long. No
// bulk entry enters the log behind it until it is applied, so that a safety write
// waits for at most one of them.
func (p *proposal) isExclusive() bool {
	if !p.lane.isBulk() {
		return false
	}
	return p.sizeBytes > windowBytes || p.changesTotals ||
		slices.ContainsFunc(p.entry.Writes, func(write *wire.ClientWrite) bool { return write.Write.RebuildsDepots() })
}

func (p *proposal) getBacklogBytes() int {
	if p.isExclusive() {
		return min(max(p.sizeBytes, minExclusiveBacklogBytes), windowBytes)
	}
	return p.sizeBytes
}

// laneSet decides which proposal enters the log next.
type laneSet struct {
	queues [laneCount][]*proposal
	// backlogBytes covers the queue and the log.
	backlogBytes, queuedBytes, inLogBytes [laneCount]int
	// hasExclusiveEntry is set from an exclusive entry's proposal until it is applied.
	hasExclusiveEntry bool
	// pauseCount is the number of pauses after exclusive entries that have not ended.
	pauseCount     int
	latestBulkLane lane
	// withheldBytes is what the window of small entries lacks of smallEntryWindowBytes.
	withheldBytes int
	throttle      throttle
	gate          linkGate
	// isHeld marks the lanes that wait for the record store.
	isHeld [laneCount]bool
	shares [laneCount]tokenShares
}

func (s *laneSet) isFull(l lane) bool {
	return s.backlogBytes[l] >= l.getMaxBacklogBytes() || s.queuedBytes[l] >= maxQueuedEntryBytes
}

// mustWait keeps the order within a lane.
func (s *laneSet) mustWait(submitted *proposal, now time.Time) bool {
	if submitted.lane == laneControl && !submitted.isFromController {
		return false
	}
	return len(s.queues[submitted.lane]) > 0 || !s.isWindowOpen(submitted, now)
}

func (s *laneSet) isWindowOpen(next *proposal, now time.Time) bool {
	switch {
	case s.gate.needsFragment(next) || s.gate.isClosed(next) || s.isThrottled(next.lane, now):
		return false
	case next.lane == laneControl || next.lane == laneSafety:
		return true
	case !next.lane.isBulk() && next.lane != laneOperatorBatch && next.sizeBytes <= maxSmallEntryBytes:
		return s.inLogBytes[next.lane] < smallEntryWindowBytes-s.withheldBytes
	case !next.lane.isBulk():
		return s.inLogBytes[next.lane] < windowBytes
	case s.hasExclusiveEntry:
		return false
	case s.pauseCount > 0 && next.lane != laneBulkSafety:
		return false
	}
	return s.inLogBytes[laneBulkSafety]+s.inLogBytes[laneBulkUtility]+s.inLogBytes[laneBulkOperator] < windowBytes
}

func (s *laneSet) isThrottled(l lane, now time.Time) bool {
	return s.isHeld[l] || s.throttle.isClosed(l, now)
}

// adjustWindow takes the time for which the state machine has applied the entries that were waiting for it.
func (s *laneSet) adjustWindow(applyDuration time.Duration) {
	if applyDuration <= maxApplyDuration {
		s.withheldBytes = max(s.withheldBytes-windowStepBytes, 0)
		return
	}
	s.withheldBytes = smallEntryWindowBytes - max((smallEntryWindowBytes-s.withheldBytes)*3/4, minSmallEntryWindowBytes)
}

func (s *laneSet) enqueueProposal(submitted *proposal) {
	if replaced := s.gate.waitingWrites[submitted.writer]; replaced != nil {
		s.backlogBytes[replaced.lane] -= replaced.getBacklogBytes()
		s.queuedBytes[replaced.lane] -= replaced.sizeBytes
		*replaced = *submitted
	} else {
		s.queues[submitted.lane] = slices.Insert(s.queues[submitted.lane], s.findQueueIndex(submitted), submitted)
		submitted.hasWaited = true
		s.countWrites(submitted, (*fair.Shares).AddTask)
		if submitted.writer != (depotWriter{}) {
			s.gate.waitingWrites[submitted.writer] = submitted
		}
	}
	s.backlogBytes[submitted.lane] += submitted.getBacklogBytes()
	s.queuedBytes[submitted.lane] += submitted.sizeBytes
}

// getAdmissionOrder puts the higher tiers first. The two lower bulk lanes take turns, so that neither starves the other.
func (s *laneSet) getAdmissionOrder() [laneCount - 1]lane {
	if s.latestBulkLane == laneBulkUtility {
		return [...]lane{laneControl, laneReading, laneBulkSafety, laneUtility, laneBulkOperator, laneBulkUtility, laneOperator, laneOperatorBatch}
	}
	return [...]lane{laneControl, laneReading, laneBulkSafety, laneUtility, laneBulkUtility, laneBulkOperator, laneOperator, laneOperatorBatch}
}

func (s *laneSet) dequeueMerged(l lane) *proposal {
	next := s.dequeueProposal(l)
	isMergeable := func(p *proposal) bool {
		return p.changesTotals && p.sizeBytes < windowBytes/2 && !p.hasProposedFragments()
	}
	for len(s.queues[l]) > 0 && isMergeable(next) && isMergeable(s.queues[l][0]) && len(next.entry.Writes) < maxMergedWriteCount {
		next.appendWrites(s.dequeueProposal(l))
	}
	return next
}

// takeOverdue dequeues a proposal that the throttle has held for too long, or returns nil.
func (s *laneSet) takeOverdue(now time.Time) *proposal {
	for l, queue := range s.queues {
		if len(queue) > 0 && now.Sub(queue[0].submittedAt) > maxThrottleDelay && s.isThrottled(lane(l), now) {
			return s.dequeueProposal(lane(l))
		}
	}
	return nil
}

func (s *laneSet) dequeueProposal(l lane) *proposal {
	queue := s.queues[l]
	next := queue[0]
	queue[0], s.queues[l] = nil, queue[1:]
	delete(s.gate.waitingWrites, next.writer)
	s.countWrites(next, (*fair.Shares).RemoveTask)
	s.backlogBytes[l] -= next.getBacklogBytes()
	s.queuedBytes[l] -= next.sizeBytes
	return next
}

func (s *laneSet) addToLog(proposed *proposal, now time.Time) {
	s.throttle.chargeProposal(proposed, now)
	s.countWrites(proposed, (*fair.Shares).AddTask)
	s.backlogBytes[proposed.lane] += proposed.getBacklogBytes()
	s.inLogBytes[proposed.lane] += proposed.sizeBytes
	s.hasExclusiveEntry = s.hasExclusiveEntry || proposed.isExclusive()
	if proposed.lane.isBulk() {
		s.latestBulkLane = proposed.lane
	}
}

func (s *laneSet) removeFromLog(committed *proposal) {
	s.backlogBytes[committed.lane] -= committed.getBacklogBytes()
	s.inLogBytes[committed.lane] -= committed.sizeBytes
	s.countWrites(committed, (*fair.Shares).RemoveTask)
}
