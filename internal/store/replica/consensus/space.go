package consensus

import "go.etcd.io/raft/v3"

// SetDiskFull reports whether the node's disk has no room beyond its reserve.
func (n *Node) SetDiskFull(isFull bool) {
	n.isDiskFull = isFull
}

// LacksSpace reports whether so many voters have full disks that the others are no majority.
func (n *Node) LacksSpace() bool {
	voterCount, fullCount := 0, 0
	for _, member := range n.applier.configuration.GetMembers() {
		if member.GetVoterId() == raft.None {
			continue
		}
		voterCount++
		if member.GetName() == n.config.Name && n.isDiskFull || n.getRecentPeerStatus(member.GetName()).GetIsDiskFull() {
			fullCount++
		}
	}
	return fullCount > 0 && 2*fullCount >= voterCount
}

// AbandonSnapshot reports that the snapshot that a task asked for was not stored. The node asks for another.
func (n *Node) AbandonSnapshot() {
	n.applier.isSnapshotting, n.log.isSnapshotRequested = false, true
}
