package consensus

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// The leader's wall clock dates the log, so a leader whose clock differs from those of a majority
// transfers its leadership. The member with the median clock never does. See journal/bugs/wrong-clock-shifts-rules.md.
const (
	// maxClockDifference is below the step back of 1 s that ends all meter readings, so the
	// transfer from a leader whose clock drifts ahead ends none.
	maxClockDifference = 500 * time.Millisecond
	// clockBackoffTimeouts is the minimum time, in election timeouts, between two such transfers from one node.
	clockBackoffTimeouts = 40
)

type clockState struct {
	// monotonicMicros and unixMicros are the arguments of the latest SetClock.
	monotonicMicros, unixMicros int64
	// nextTransferTime is transferBackoff after the latest transfer.
	nextTransferTime, transferBackoff time.Duration
}

// clockOffset bounds a peer's wall clock less this node's monotonic clock. A delayed message
// or a paused process only widens the bounds, and a step of this node's wall clock does not affect them.
type clockOffset struct {
	minMicros, maxMicros int64
	isKnown              bool
}

// SetClock takes simultaneous readings of a monotonic clock and the wall clock. The caller
// reads them after it has received the input of the next call.
func (n *Node) SetClock(monotonicTime time.Duration, unixMicros int64) {
	n.clock.monotonicMicros, n.clock.unixMicros = monotonicTime.Microseconds(), unixMicros
}

// measureClockOffset relies on the peer having read its clock between the echoed time and now.
func (n *Node) measureClockOffset(peerStatus *replicapb.PeerStatus) clockOffset {
	return clockOffset{
		minMicros: peerStatus.GetUnixMicros() - n.clock.monotonicMicros,
		maxMicros: peerStatus.GetUnixMicros() - peerStatus.GetEchoedMonotonicMicros(),
		isKnown:   peerStatus.GetUnixMicros() != 0 && peerStatus.GetEchoedIncarnation() == n.recovery.incarnation,
	}
}

// compareClock returns 1 if this node's wall clock is certainly more than maxClockDifference
// ahead of the named peer's, -1 if it is as far behind, and otherwise 0.
func (n *Node) compareClock(name string) int {
	p, ownMicros := n.peers.find(name), n.clock.unixMicros-n.clock.monotonicMicros
	switch {
	case p == nil || !p.clockOffset.isKnown:
		return 0
	case ownMicros > p.clockOffset.maxMicros+maxClockDifference.Microseconds():
		return 1
	case ownMicros < p.clockOffset.minMicros-maxClockDifference.Microseconds():
		return -1
	default:
		return 0
	}
}

// compareClockWithMajority returns the result of compareClock for a majority of the voters, or 0 without one.
func (n *Node) compareClockWithMajority() int {
	for _, sign := range [...]int{1, -1} {
		if hasQuorum(n.applier.configuration.GetMembers(), func(voter *replicapb.Member) bool { return n.compareClock(voter.GetName()) == sign }) {
			return sign
		}
	}
	return 0
}

func (n *Node) hasWrongClock() bool {
	return n.compareClockWithMajority() != 0
}

// transferIfClockIsWrong picks only a successor that has no reason to transfer the leadership back.
// Without one, and during the backoff, this node keeps serving.
func (n *Node) transferIfClockIsWrong() (hasTransferred bool) {
	c, sign := &n.clock, n.compareClockWithMajority()
	if sign == 0 || n.now < c.nextTransferTime {
		return false
	}
	successor := n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
		return n.compareClock(n.findName(candidate.GetRaftId())) == sign && !candidate.GetHasWrongClock() && !candidate.GetIsLagging() &&
			n.getClientDeficit(candidate.GetStableClientCounts()) <= n.getClientDeficit(n.clients.counts.Stable) &&
			getWriteLatency(candidate) < max(2*n.config.GetTickInterval(), slowDiskRatio*n.getWriteLatency())
	})
	if successor == nil {
		return false
	}
	if n.now-c.nextTransferTime < c.transferBackoff {
		c.transferBackoff *= 2
	} else {
		c.transferBackoff = clockBackoffTimeouts * n.config.ElectionTimeout
	}
	c.nextTransferTime = n.now + c.transferBackoff
	n.config.Logger.Errorf("this member's clock differs from that of a majority by more than %v: it reads %v, and its successor's %v",
		maxClockDifference, time.UnixMicro(c.unixMicros).UTC(), time.UnixMicro(successor.GetUnixMicros()).UTC())
	n.transferLeadership(successor)
	return true
}
