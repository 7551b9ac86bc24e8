package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// maxWaitingResponses bounds the responses that wait for a stalled disk.
const maxWaitingResponses = 4 * maxInflightMessages

// Write is one group commit. Its parts take effect in the order of the fields.
type Write struct {
	// MarkBefore, if set, replaces the mark.
	MarkBefore *replicapb.Mark
	// Identity, if set, replaces the identity.
	Identity *replicapb.Identity
	// SnapshotIndex, if not 0, names a stored snapshot. It and the next two
	// fields then replace the whole log atomically.
	SnapshotIndex uint64
	// Entries replace any stored entries from their first index on.
	Entries []*raftpb.Entry
	// HardState is nil while the node has no snapshot, and so no log on disk.
	HardState *raftpb.HardState
	// Mark, if set, replaces the mark once all of the above is durable.
	Mark *replicapb.Mark
}

// writerState tracks how the log in memory differs from the one on disk.
type writerState struct {
	// isDirty is set if a write is needed. A newer commit index alone needs none.
	isDirty         bool
	isIdentityDirty bool
	isSnapshotDirty bool
	// firstDirtyIndex is 0 if no entry has changed.
	firstDirtyIndex uint64
	// responses wait for the next write, activeResponses for the one in progress.
	responses       []*raftpb.Message
	activeResponses []*raftpb.Message

	isActive  bool
	startTime time.Duration
	// averageLatency is a moving average over the last few writes.
	averageLatency time.Duration
	mark           *replicapb.Mark
}

// HasWrite reports whether TakeWrite would return a write.
func (n *Node) HasWrite() bool {
	return n.writer.isDirty && !n.writer.isActive
}

// TakeWrite returns everything that has become dirty as one write, or nil.
func (n *Node) TakeWrite() *Write {
	if !n.HasWrite() {
		return nil
	}
	w, write := &n.writer, &Write{}
	if w.isIdentityDirty {
		write.Identity = &replicapb.Identity{ClusterId: n.clusterID, Name: n.config.Name, RaftId: n.raftID}
	}
	if w.isSnapshotDirty {
		write.SnapshotIndex = n.log.snapshot.GetLast().GetIndex()
		w.firstDirtyIndex = write.SnapshotIndex + 1
	}
	if w.firstDirtyIndex != 0 {
		write.Entries = n.log.getEntries(w.firstDirtyIndex, n.log.getLast().GetIndex())
	}
	if n.log.snapshot != nil {
		write.HardState = n.log.hardState
	}
	if n.raft == nil {
		write.MarkBefore = &replicapb.Mark{} // It belongs to no cluster, so a restart does not undo the recovery.
	} else if n.recovery.floor == nil {
		n.addMarks(write)
	}
	*w = writerState{activeResponses: w.responses, isActive: true, startTime: n.now, averageLatency: w.averageLatency, mark: write.Mark}
	return write
}

func (n *Node) buildMark() *replicapb.Mark {
	return &replicapb.Mark{
		ClusterId: n.clusterID,
		RaftId:    n.raftID,
		Term:      n.log.hardState.GetTerm(),
		Vote:      n.log.hardState.GetVote(),
		Last:      n.log.getLast(),
		Steady:    n.readSteadyClock(),
	}
}

func (n *Node) addMarks(write *Write) {
	write.Mark = n.buildMark()
	if n.writer.mark == nil || n.log.contains(n.writer.mark.GetLast()) {
		return
	}
	// The write overwrites the marked entry, so a kill before the new mark would
	// make a current disk look old.
	write.MarkBefore = n.writer.mark.CloneVT()
	write.MarkBefore.Replacement = write.Mark.GetLast()
	if write.SnapshotIndex == 0 {
		first := write.Entries[0]
		write.MarkBefore.Replacement = &replicapb.EntryID{Term: first.GetTerm(), Index: first.GetIndex()}
	}
}

// FinishWrite reports that the write from TakeWrite is complete.
func (n *Node) FinishWrite() {
	w := &n.writer
	w.averageLatency += (n.now - w.startTime - w.averageLatency) / 4
	responses := w.activeResponses
	w.isActive, w.activeResponses = false, nil
	n.deliverWriteResponses(responses)
	n.advance()
}

func (n *Node) deliverWriteResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetType() == raftpb.MsgStorageAppendResp && !raft.IsEmptySnap(response.GetSnapshot()) &&
			response.GetSnapshot().GetMetadata().GetIndex() == n.log.snapshot.GetLast().GetIndex() {
			n.restoreSnapshot(n.log.snapshot)
		}
	}
	n.deliver(responses)
}

// queueWrite handles a MsgStorageAppend.
func (n *Node) queueWrite(message *raftpb.Message) {
	w := &n.writer
	if snapshot := message.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		header := &replicapb.SnapshotHeader{}
		requireSuccess("decode snapshot header", header.UnmarshalVT(snapshot.GetData()))
		n.log.installSnapshot(header)
		w.isDirty, w.isSnapshotDirty = true, true
	}
	if entries := message.GetEntries(); len(entries) > 0 {
		requireSuccess("append entries", n.log.appendEntries(entries))
		if w.firstDirtyIndex == 0 || entries[0].GetIndex() < w.firstDirtyIndex {
			w.firstDirtyIndex = entries[0].GetIndex()
		}
		w.isDirty = true
	}
	if message.Term != nil {
		n.updateHardState(message)
	}
	switch {
	case w.isDirty:
		w.responses = append(w.responses, message.GetResponses()...)
	case w.isActive:
		w.activeResponses = append(w.activeResponses, message.GetResponses()...)
	default:
		n.deliverWriteResponses(message.GetResponses())
	}
}

func (n *Node) updateHardState(message *raftpb.Message) {
	previous, previousConfiguration := n.log.hardState, n.log.getCommittedConfiguration()
	n.log.setHardState(message.GetTerm(), message.GetVote(), message.GetCommit())
	if raft.MustSync(n.log.hardState, previous, 0) {
		n.writer.isDirty = true
	}
	// Recovery relies on each disk knowing whether it belongs to a voter.
	if n.log.getCommittedConfiguration() != previousConfiguration {
		n.writer.isDirty = true
		n.peers.nextPeerStatusTime = n.now
	}
}

func (n *Node) isWriterIdle() bool {
	return !n.writer.isDirty && !n.writer.isActive
}

func (n *Node) isWriterBacklogged() bool {
	return len(n.writer.responses)+len(n.writer.activeResponses) >= maxWaitingResponses
}

// getWriteLatency returns the recent write latency, or the age of the write in
// progress if that is greater.
func (n *Node) getWriteLatency() time.Duration {
	if n.writer.isActive {
		return max(n.writer.averageLatency, n.now-n.writer.startTime)
	}
	return n.writer.averageLatency
}

// getStallTimeout is how long a member may take to store an entry before it counts as unhealthy.
func (n *Node) getStallTimeout() time.Duration {
	return 8 * n.config.ElectionTimeout
}
