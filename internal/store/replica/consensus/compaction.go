package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

func (n *Node) queueSnapshotIfDue() {
	a := &n.applier
	isDue := n.log.isSnapshotRequested || a.bytesSinceSnapshot >= n.getSnapshotThresholdBytes()
	if !isDue || a.isSnapshotting || a.queued.GetIndex() <= n.log.snapshot.GetLast().GetIndex() {
		return
	}
	a.isSnapshotting, a.bytesSinceSnapshot = true, 0
	a.tasks = append(a.tasks, Task{Snapshot: &replicapb.SnapshotHeader{Last: a.queued, Configuration: a.configuration}})
}

// getSnapshotThresholdBytes grows with the state, so that snapshots stay at most
// a third of all bytes written.
func (n *Node) getSnapshotThresholdBytes() int {
	return max(n.config.SnapshotLogBytes, 2*n.applier.snapshotBytes)
}

// getRetainedBytes is how far a follower may fall behind without needing a snapshot.
func (n *Node) getRetainedBytes() int {
	return n.getSnapshotThresholdBytes() / 4
}

// GetAppliedEntries returns the applied entries after index, or none if they are
// no longer in memory. They are committed, so no later write replaces them.
func (n *Node) GetAppliedEntries(index uint64) []*raftpb.Entry {
	if index < n.log.getDroppedIndex() {
		return nil
	}
	return n.log.getEntries(index+1, n.applier.appliedIndex)
}

// FinishSnapshot reports that the snapshot that a task asked for is stored.
func (n *Node) FinishSnapshot(header *replicapb.SnapshotHeader, sizeBytes int) {
	a := &n.applier
	a.isSnapshotting, a.snapshotBytes, a.bytesSinceDrop = false, sizeBytes, 0
	if header.GetLast().GetIndex() <= n.log.snapshot.GetLast().GetIndex() {
		return
	}
	retainedBytes := n.getRetainedBytes()
	if n.isAnyFollowerCatchingUp() {
		// Otherwise it could need another snapshot by the time it has this one.
		retainedBytes = 2 * n.getSnapshotThresholdBytes()
	}
	n.log.recordSnapshot(header)
	n.log.dropEntries(header.GetLast().GetIndex(), retainedBytes)
	n.log.isSnapshotRequested = false
	n.writer.isDirty, n.writer.isSnapshotDirty = true, true
}

// dropEntriesIfDue frees applied entries between snapshots. They stay on disk.
// The entries after a new snapshot are kept until they are in its log, and until
// every follower that receives it has had time to fetch them.
func (n *Node) dropEntriesIfDue() {
	a := &n.applier
	if a.isSnapshotting || n.writer.isSnapshotDirty || n.isAnyFollowerCatchingUp() {
		a.bytesSinceDrop = 0
	} else if a.bytesSinceDrop >= n.getRetainedBytes() {
		n.log.dropEntries(a.appliedIndex, n.getRetainedBytes())
		a.bytesSinceDrop = 0
	}
}
