package store

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// The log is one queue, and TCP sends it in order. The lanes' windows bound the work ahead of a safety write on a LAN,
// but a distant link that loses packets needs seconds for them. So proposals stay in their lanes, where a safety
// write overtakes them, until the links to a majority have room. See journal/zones.md.
const (
	// Routine proposals enter the log while the links need less than maxRoutineLinkDelay for what they hold. Those of
	// controllers, for which increases wait, have a longer limit and so go first.
	maxRoutineLinkDelay    = 80 * time.Millisecond
	maxControllerLinkDelay = 2 * maxRoutineLinkDelay
	// A write waits for up to maxBurstWait, since a congestion window takes seconds to recover from a loss. Once its
	// lane has had a queue for sustainedCongestionDuration, waiting gains nothing, and the limit is maxCongestedWait.
	maxBurstWait                = 2 * time.Second
	maxCongestedWait            = 200 * time.Millisecond
	sustainedCongestionDuration = 3 * time.Second
)

// linkGate holds the room of the links at the latest measurement, less what was proposed since.
type linkGate struct {
	routineRoomBytes, controllerRoomBytes int
	// congestedSince is when each lane began to have a proposal that waits for the links, or zero.
	congestedSince [laneCount]time.Time
	// refusedAt keeps a lane congested although a refusal has emptied its queue.
	refusedAt     [laneCount]time.Time
	waitingWrites map[depotWriter]*proposal
	failover      failoverGate
}

// depotWriter is the source of DepotWrites of which each repeats what the unanswered ones before it have (S7).
type depotWriter struct {
	session *session
	depotID string
	epoch   uint64
}

func newLinkGate() linkGate {
	return linkGate{
		routineRoomBytes: math.MaxInt, controllerRoomBytes: math.MaxInt, waitingWrites: map[depotWriter]*proposal{}, failover: failoverGate{burstRoomBytes: math.MaxInt},
	}
}

// isClosed is never true for safety writes, meter readings and the leader's own entries.
func (g *linkGate) isClosed(next *proposal) bool {
	switch next.lane {
	case laneSafety, laneReading:
		return false
	case laneControl:
		return next.isFromController && g.controllerRoomBytes <= 0
	default:
		return g.routineRoomBytes <= 0 || g.failover.isClosed(next.lane)
	}
}

func (g *linkGate) chargeBytes(sizeBytes int) {
	g.routineRoomBytes -= sizeBytes
	g.controllerRoomBytes -= sizeBytes
}

func (p *proposer) isHoldingControllers() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.lanes.gate.controllerRoomBytes <= 0 || len(p.lanes.queues[laneControl]) > 0
}

// measureLinks must be called every timerInterval.
func (p *proposer) measureLinks() {
	routineRoomBytes, controllerRoomBytes := p.log.MeasureRoom(maxRoutineLinkDelay), p.log.MeasureRoom(maxControllerLinkDelay)
	failoverRoomBytes, burstRoomBytes := p.log.MeasureFailoverRoom(), p.log.MeasureBurstRoom()
	p.mutex.Lock()
	defer p.unlockAndSend()
	p.lanes.gate.failover.setRoom(failoverRoomBytes, burstRoomBytes-p.fragmentInLogBytes)
	p.lanes.gate.routineRoomBytes, p.lanes.gate.controllerRoomBytes = routineRoomBytes, controllerRoomBytes
	p.refillWindowsLocked()
	for l := range laneCount {
		if l.isRoutine() {
			p.refuseCongestedLocked(l, time.Now())
		}
	}
}

// refuseCongestedLocked refuses the proposals of a lane that have waited too long for the links.
func (p *proposer) refuseCongestedLocked(l lane, now time.Time) {
	queue, since := p.lanes.queues[l], &p.lanes.gate.congestedSince[l]
	switch {
	case len(queue) == 0:
		if now.Sub(p.lanes.gate.refusedAt[l]) >= sustainedCongestionDuration {
			*since = time.Time{}
		}
		return
	case !p.lanes.gate.isClosed(queue[0]):
		return
	case since.IsZero():
		*since = now
	}
	maxWait := maxBurstWait
	if now.Sub(*since) >= sustainedCongestionDuration {
		maxWait = maxCongestedWait
	}
	for _, next := range queue {
		// A large write whose first fragments are in the log is making progress. One below its share has not caused the congestion.
		if age := now.Sub(next.submittedAt); age <= maxWait || next.isBelowShare && age <= maxBurstWait || next.hasProposedFragments() {
			return
		}
		p.lanes.gate.refusedAt[l] = now
		p.metrics.congestedWrites.Add(float64(len(next.entry.Writes)))
		p.lanes.dequeueProposal(l).handleFailure(replica.ErrOverloaded)
	}
}
