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

// failoverGate is a part of the linkGate.
type failoverGate struct {
	isLimited bool
	// These two are the room at the latest measurement, less what was proposed since. The second is for the bulk lanes.
	roomBytes, burstRoomBytes int
	// debtBytes is what each lane has proposed without room, and minFailoverBytesPerSecond has not yet covered.
	debtBytes [laneCount]int
}

func (g *failoverGate) lacksRoom(l lane) bool {
	return l.isRoutine() && (g.isLimited && g.roomBytes <= 0 || l.isBulk() && g.burstRoomBytes <= 0)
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
	g.burstRoomBytes -= sizeBytes
}

// setRoom takes the results of MeasureFailoverRoom and MeasureBurstRoom, and must be called every timerInterval.
func (g *failoverGate) setRoom(roomBytes, burstRoomBytes int) {
	g.isLimited, g.roomBytes, g.burstRoomBytes = roomBytes < math.MaxInt, roomBytes, burstRoomBytes
	for l := range g.debtBytes {
		g.debtBytes[l] = max(g.debtBytes[l]-failoverRefillBytes, 0)
	}
}
