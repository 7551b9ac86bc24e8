package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// maxSingleWriteExcessBytes is the excess of a queue from which single writes wait too. Batches wait at any
// excess, and the largest one stays below this, so that it delays no other writer of its tier.
const maxSingleWriteExcessBytes = facts.HeadroomBytes / 4

// boundFactQueues holds routine writes back while the record store works off a backlog, and drops facts while it is down.
func (s *server) boundFactQueues(term *leaderTerm) {
	var supervisor facts.Supervisor
	// Another goroutine reads the positions, so that a hung disk of the record store counts as a stall.
	var stored atomic.Pointer[[]*wire.FactPosition]
	stored.Store(new([]*wire.FactPosition))
	requests := make(chan *facts.Pending, 1)
	defer close(requests)
	s.goroutines.Go(func() {
		for pending := range requests {
			stored.Store(new(s.listStoredPositions(pending)))
		}
	})
	for start, interval := time.Now(), factTransferInterval; wait.Sleep(term.ctx, interval) == nil; {
		if migrate.FactsDroppedAtOnce.AppliesTo(readState(s.machine, (*state.State).GetClusterVersion)) {
			start = time.Now()
			continue
		}
		pending := readState(s.machine, (*state.State).CopyPendingFacts)
		select {
		case requests <- pending:
		default:
		}
		decision := supervisor.Decide(pending, *stored.Load(), term.log.LacksSpace(), time.Since(start))
		term.proposer.holdLanes(selectHeldLanes(decision.ExcessBytes))
		// One entry may not drop all, so the next decision follows at once.
		if interval = factTransferInterval; len(decision.Dropped) > 0 && term.commitEntry(term.ctx, &wire.Entry{DroppedFacts: decision.Dropped}) == nil {
			interval = timerInterval
		}
	}
}

// selectHeldLanes takes the ExcessBytes of a facts.Decision. The last queue is the operators', and holds no utility back.
func selectHeldLanes(excessBytes []int) (isHeld [laneCount]bool) {
	if len(excessBytes) == 0 {
		return isHeld
	}
	operatorBytes, utilityBytes := slices.Max(excessBytes), slices.Max(excessBytes[:len(excessBytes)-1])
	isHeld[laneBulkOperator], isHeld[laneOperatorBatch], isHeld[laneOperator] = operatorBytes > 0, operatorBytes > 0, operatorBytes > maxSingleWriteExcessBytes
	isHeld[laneBulkUtility], isHeld[laneUtility] = utilityBytes > 0, utilityBytes > maxSingleWriteExcessBytes
	return isHeld
}

// holdLanes closes the lanes until its next call. Their writes are refused after maxThrottleDelay.
func (p *proposer) holdLanes(isHeld [laneCount]bool) {
	p.changeLanes(func() { p.lanes.isHeld = isHeld })
}
