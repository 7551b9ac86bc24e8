package store

import (
	"math"
	"time"
)

// While a follower that a failover needs is behind, the routine lanes share the room that its progress makes. See journal/failover-backlog.md.
const (
	// minFailoverBytesPerSecond is about 300 rule writes/s. Each lane has that much without any room, so that one slow follower stops no operator.
	minFailoverBytesPerSecond = 32 << 10
	failoverRefillBytes       = int(minFailoverBytesPerSecond * timerInterval / time.Second)
)

// failoverGate is a part of the linkGate. Its zero value limits nothing.
type failoverGate struct {
	isLimited bool
	// roomBytes is the room at the latest measurement, less what was proposed since.
	roomBytes int
	// debtBytes is what each lane has proposed without room, and minFailoverBytesPerSecond has not yet covered.
	debtBytes [laneCount]int
}

func (g *failoverGate) lacksRoom(l lane) bool {
	return g.isLimited && g.roomBytes <= 0 && l.isRoutine()
}

func (g *failoverGate) isClosed(l lane) bool {
	return g.lacksRoom(l) && g.debtBytes[l] >= failoverRefillBytes
}

func (g *failoverGate) chargeProposal(proposed *proposal, sizeBytes int) {
	chargedLane := proposed.lane
	if proposed.isLeadingFragment() {
		chargedLane = lane(proposed.entry.Fragment.Lane)
	}
	if g.lacksRoom(chargedLane) {
		g.debtBytes[chargedLane] += sizeBytes
	}
	g.roomBytes -= sizeBytes
}

// setRoom takes the result of MeasureFailoverRoom, and must be called every timerInterval.
func (g *failoverGate) setRoom(roomBytes int) {
	g.isLimited, g.roomBytes = roomBytes < math.MaxInt, roomBytes
	for l := range g.debtBytes {
		g.debtBytes[l] = max(g.debtBytes[l]-failoverRefillBytes, 0)
	}
}
