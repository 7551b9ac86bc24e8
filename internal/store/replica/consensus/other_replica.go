package consensus

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A member has a replica of each Raft group, and the leader of either reads its own replica of the other. So a leader
// whose other replica stays unready hands over to a member that has both. See journal/two-groups.md.

// otherReplicaTimeouts is how long, in election timeouts, a successor must have been better. It outlasts an election in the other group.
const otherReplicaTimeouts = 8

type otherReplicaState struct {
	isLacking bool
	// adequateTime is when this node last did not lead, had its other replica, or had no successor with one.
	adequateTime time.Duration
}

// SetOtherReplicaReady reports the state of the member's replica of the other Raft group.
func (n *Node) SetOtherReplicaReady(isReady bool) {
	n.otherReplica.isLacking = !isReady
}

// transferIfOtherReplicaLacks chooses no successor that would serve the clients of this group worse.
func (n *Node) transferIfOtherReplicaLacks() (hasTransferred bool) {
	hasBoth := func(candidate *replicapb.PeerStatus) bool { return !candidate.GetLacksOtherReplica() }
	if !n.otherReplica.isLacking || n.findSuccessorAmong(hasBoth) == nil {
		n.otherReplica.adequateTime = n.now
	}
	if n.now-n.otherReplica.adequateTime < otherReplicaTimeouts*n.config.ElectionTimeout {
		return false
	}
	successor := n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
		return hasBoth(candidate) && (n.isDiskFull || !candidate.GetIsDiskFull()) && n.canServeAsWell(candidate) &&
			candidate.GetStallPercent() <= max(n.getStallPercent(), starvedStallPercent/stallRatio)
	})
	if successor == nil {
		return false
	}
	n.otherReplica.adequateTime = n.now
	n.config.Logger.Warningf("this member's replica of the other Raft group is not ready")
	n.transferLeadership(successor)
	return true
}
