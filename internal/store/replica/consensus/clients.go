package consensus

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// Only the leader serves clients, so one that keeps its quorum and loses its clients must
// hand over. The members compare their client counts, and leadership moves only to a
// member that is strictly better. A cut that stays as it is therefore causes one transfer.
const (
	// maxClientBackoffExponent keeps the delay of a transfer at 4 s with the default
	// election timeout, well below a lease.
	maxClientBackoffExponent = 5
	// clientBackoffTimeouts is how long, in election timeouts, a node must lead with its clients
	// for its next loss of them to count as a new fault. Until then each transfer doubles the delay.
	clientBackoffTimeouts = 8
)

// ClientCounts has one element for each role of clients, the most important role first.
type ClientCounts struct {
	// Reachable counts the clients that have not timed out, and Stable those that have had
	// uninterrupted contact for some time. A client that starts, stops or flaps is thus not
	// stable at one member while it is unreachable at another.
	Reachable, Stable []uint32
}

type clientState struct {
	counts ClientCounts
	// adequateTime is when this node last did not lead, or had no better successor.
	adequateTime time.Duration
	// startTime is when it last did not lead, or started a transfer.
	startTime       time.Duration
	backoffExponent int
}

// SetClientCounts takes ownership of counts.
func (n *Node) SetClientCounts(counts ClientCounts) {
	n.clients.counts = counts
}

// getClientDeficit has one bit for each role of which counts has under half as many clients
// as some member has. The loss of one client causes none unless it is the only one of
// its role. A lower value is better.
func (n *Node) getClientDeficit(counts []uint32) (deficit uint) {
	for role, highest := range n.clients.counts.Stable {
		for _, p := range n.peers.list {
			highest = max(highest, getCount(n.getRecentPeerStatus(p.name).GetStableClientCounts(), role))
		}
		deficit <<= 1
		if 2*getCount(counts, role) < highest {
			deficit |= 1
		}
	}
	return deficit
}

func getCount(counts []uint32, role int) uint32 {
	if role >= len(counts) {
		return 0
	}
	return counts[role]
}

// transferIfCutOff hands over to a voter that has had a lower client deficit for some time.
func (n *Node) transferIfCutOff() {
	c := &n.clients
	deficit := n.getClientDeficit(c.counts.Reachable)
	successor := n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
		return n.getClientDeficit(candidate.GetStableClientCounts()) < deficit && getWriteLatency(candidate) < n.config.ElectionTimeout
	})
	if successor == nil {
		c.adequateTime = n.now
		if n.now-c.startTime >= clientBackoffTimeouts*n.config.ElectionTimeout {
			c.backoffExponent = 0
		}
	} else if n.now-c.adequateTime >= n.config.ElectionTimeout/2<<c.backoffExponent {
		n.config.Logger.Warningf("this member reaches %v clients of each role, and another %v", c.counts.Reachable, successor.GetStableClientCounts())
		c.adequateTime, c.startTime, c.backoffExponent = n.now, n.now, min(c.backoffExponent+1, maxClientBackoffExponent)
		n.transferLeadership(successor)
	}
}
