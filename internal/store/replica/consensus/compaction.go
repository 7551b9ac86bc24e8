package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// A start replays the log after the snapshot, so a state machine that must return quickly takes early snapshots too.
const (
	// earlySnapshotDivisor makes them due when a replay would take about as long as the load of the snapshot.
	earlySnapshotDivisor = 4
	// earlySnapshotInterval bounds their share of the disk's bandwidth.
	earlySnapshotInterval = 4 * time.Second
)

// getSnapshotProgress returns 1 or more once a snapshot is due.
func (n *Node) getSnapshotProgress() float64 {
	a := &n.applier
	progress := float64(a.bytesSinceSnapshot) / float64(n.getSnapshotThresholdBytes())
	if n.config.EarlySnapshotLogBytes == 0 {
		return progress
	}
	earlyProgress := float64(a.bytesSinceSnapshot) / float64(max(n.config.EarlySnapshotLogBytes, a.snapshotBytes/earlySnapshotDivisor))
	return max(progress, min(earlyProgress, float64(n.now-a.snapshotAt)/float64(earlySnapshotInterval)))
}

// RequestSnapshot makes one due, whatever the log's volume.
func (n *Node) RequestSnapshot() {
	n.log.isSnapshotRequested = true
	n.advance()
}

func (n *Node) queueSnapshotIfDue() {
	a := &n.applier
	isDue := n.log.isSnapshotRequested || n.getSnapshotProgress() >= 1
	if !isDue || a.isSnapshotting || a.queued.GetIndex() <= n.log.snapshot.GetLast().GetIndex() {
		return
	}
	a.isSnapshotting, a.bytesSinceSnapshot, a.snapshotAt = true, 0, n.now
	a.tasks = append(a.tasks, Task{Snapshot: &replicapb.SnapshotHeader{Last: a.queued, Configuration: a.configuration}})
}

// getSnapshotThresholdBytes grows with the state, so that snapshots stay at most
// a third of all bytes written while the log grows fast.
func (n *Node) getSnapshotThresholdBytes() int {
	return max(n.config.SnapshotLogBytes, 2*n.applier.snapshotBytes)
}

// getRetainedBytes is how far a silent follower may fall behind without needing a snapshot.
func (n *Node) getRetainedBytes() int {
	if n.role != raft.StateLeader && n.config.FollowerRetainedBytes > 0 {
		return min(n.config.FollowerRetainedBytes, n.getSnapshotThresholdBytes()/4)
	}
	return n.getSnapshotThresholdBytes() / 4
}

// GetAppliedEntries returns the applied entries after index, or none if they are
// no longer in memory. They are committed, so no later write replaces them.
func (n *Node) GetAppliedEntries(index uint64) []*raftpb.Entry {
	entries := n.GetCommittedEntries(index)
	return entries[:min(uint64(len(entries)), max(n.applier.appliedIndex, index)-index)]
}

// GetCommittedEntries is GetAppliedEntries with those that wait for the state machine.
func (n *Node) GetCommittedEntries(index uint64) []*raftpb.Entry {
	if index < n.log.getDroppedIndex() {
		return nil
	}
	return n.log.getEntries(index+1, n.log.hardState.GetCommit())
}

// FinishSnapshot reports that the snapshot that a task asked for is stored.
func (n *Node) FinishSnapshot(header *replicapb.SnapshotHeader, sizeBytes int) {
	a := &n.applier
	a.isSnapshotting, a.snapshotBytes, a.bytesSinceDrop = false, sizeBytes, 0
	if header.GetLast().GetIndex() <= n.log.snapshot.GetLast().GetIndex() {
		return
	}
	n.log.recordSnapshot(header)
	// The first call bounds the memory that a slow follower can occupy.
	n.log.dropEntries(header.GetLast().GetIndex(), 2*n.getSnapshotThresholdBytes())
	n.log.dropEntries(min(header.GetLast().GetIndex(), n.getDroppableIndex()), n.getRetainedBytes())
	n.log.isSnapshotRequested = false
	n.writer.isDirty, n.writer.isSnapshotDirty = true, true
}

// ReportCorruptSnapshot reports that the stored snapshot at index cannot be read. If that is
// the current one, the node takes another instead of sending it again.
func (n *Node) ReportCorruptSnapshot(index uint64) {
	if n.raft == nil || index != n.log.snapshot.GetLast().GetIndex() {
		return
	}
	n.log.corruptSnapshotIndex, n.log.isSnapshotRequested = index, true
	// A new snapshot needs a later entry. If Raft refuses this one, the next leader appends its own.
	_ = n.raft.Propose(nil)
	n.advance()
}

// dropEntriesIfDue frees applied entries between snapshots. They stay on disk.
// The entries after a new snapshot are kept until they are in its log.
func (n *Node) dropEntriesIfDue() {
	a := &n.applier
	if a.bytesSinceDrop >= n.getRetainedBytes()/4 && !a.isSnapshotting && !n.writer.isSnapshotDirty {
		n.log.dropEntries(n.getDroppableIndex(), n.getRetainedBytes())
		a.bytesSinceDrop = 0
	}
}

// getDroppableIndex returns the last applied index that no live follower needs.
// A slow one could otherwise need a new snapshot after each one that it receives.
func (n *Node) getDroppableIndex() uint64 {
	index := n.applier.appliedIndex
	if n.role == raft.StateLeader {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if progress.State == tracker.StateSnapshot || n.getRecentPeerStatus(n.findName(id)) != nil {
				index = min(index, progress.Match)
			}
		})
	}
	return index
}
