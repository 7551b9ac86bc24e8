package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// lastingRoomTimeouts, in election timeouts, spans several snapshots, each of which takes space and frees it again.
const lastingRoomTimeouts = 120

// hasLastingRoom keeps members whose free space swings around the threshold from passing the leadership on. A
// leader that was elected, or has led for long, takes any voter with room, since that may just have got it from an admin.
func (n *Node) hasLastingRoom(candidate *replicapb.PeerStatus) bool {
	p, duration := n.peers.find(n.findName(candidate.GetRaftId())), lastingRoomTimeouts*n.config.ElectionTimeout
	return !candidate.GetIsDiskFull() && (!n.wasHandedLeadership(duration) || p.fullDiskTime == 0 || n.now-p.fullDiskTime >= duration)
}

// SetDiskFull reports whether the node's disk has no room beyond its reserve.
func (n *Node) SetDiskFull(isFull bool) {
	n.isDiskFull = isFull
}

// LacksSpace reports whether a voter's disk is full, and the running voters with room are no majority.
func (n *Node) LacksSpace() bool {
	voterCount, roomCount, isAnyDiskFull := 0, 0, false
	for _, member := range n.applier.configuration.GetMembers() {
		if member.GetVoterId() == raft.None {
			continue
		}
		peerStatus := n.getRecentPeerStatus(member.GetName())
		isRunning, isFull := isLiveVoter(member, peerStatus), peerStatus.GetIsDiskFull()
		if member.GetName() == n.config.Name {
			isRunning, isFull = true, n.isDiskFull
		}
		voterCount, isAnyDiskFull = voterCount+1, isAnyDiskFull || isFull
		if isRunning && !isFull {
			roomCount++
		}
	}
	return isAnyDiskFull && 2*roomCount <= voterCount
}

// AbandonSnapshot reports that the snapshot that a task asked for was not stored. The node asks for another.
func (n *Node) AbandonSnapshot() {
	n.applier.isSnapshotting, n.log.isSnapshotRequested = false, true
}
