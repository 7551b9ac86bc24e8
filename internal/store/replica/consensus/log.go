package consensus

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// entryOverheadBytes is about what an entry takes in memory besides its data.
const entryOverheadBytes = 160

// memoryLog is the log as Raft reads it. It includes entries that are still
// being written; Raft itself tracks which are durable.
type memoryLog struct {
	*raft.MemoryStorage
	hardState *raftpb.HardState
	// snapshot is nil until an empty node has received one.
	snapshot *replicapb.SnapshotHeader
	// configurations holds the newest committed configuration, then the
	// uncommitted ones. It is empty while snapshot is nil.
	configurations []*replicapb.Configuration
	// isSnapshotRequested is set when Raft needed a newer snapshot for a follower, or the last one failed.
	isSnapshotRequested  bool
	corruptSnapshotIndex uint64
	// appliedConfiguration is the one with which Raft starts, or nil without a snapshot.
	appliedConfiguration *replicapb.Configuration
}

func loadLog(stored Stored) (*memoryLog, error) {
	l := &memoryLog{MemoryStorage: raft.NewMemoryStorage()}
	if stored.Snapshot != nil {
		l.installSnapshot(stored.Snapshot)
	}
	if err := l.appendEntries(stored.Entries); err != nil {
		return nil, err
	}
	// A torn write can keep entries and lose the hard state that followed them.
	// The entries then imply a term, and each configuration implies that the one
	// before it was committed.
	term, vote := stored.HardState.GetTerm(), stored.HardState.GetVote()
	if lastTerm := l.getLast().GetTerm(); lastTerm > term {
		term, vote = lastTerm, raft.None
	}
	commit := max(stored.HardState.GetCommit(), stored.Snapshot.GetLast().GetIndex())
	if count := len(l.configurations); count >= 2 {
		commit = max(commit, l.configurations[count-2].GetIndex())
	}
	l.setHardState(term, vote, commit)
	return l, nil
}

// InitialState implements raft.Storage. After a gap, Raft starts beyond the snapshot.
func (l *memoryLog) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return l.hardState, buildConfState(l.appliedConfiguration), nil
}

// Snapshot implements raft.Storage. A follower refuses a snapshot that does not
// list its ID, so a snapshot from before the last membership change is withheld.
// So is one from which the entries in memory do not continue, and one that is corrupt.
func (l *memoryLog) Snapshot() (*raftpb.Snapshot, error) {
	if l.snapshot.GetConfiguration().GetIndex() < l.getCommittedConfiguration().GetIndex() ||
		l.snapshot.GetLast().GetIndex() < l.getDroppedIndex() || l.snapshot.GetLast().GetIndex() == l.corruptSnapshotIndex {
		l.isSnapshotRequested = true
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return l.MemoryStorage.Snapshot()
}

func (l *memoryLog) setHardState(term, vote, commit uint64) {
	l.hardState = &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
	requireSuccess("set hard state", l.SetHardState(l.hardState))
	for len(l.configurations) > 1 && l.configurations[1].GetIndex() <= commit {
		l.configurations = l.configurations[1:]
	}
}

func (l *memoryLog) appendEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	l.configurations = slices.DeleteFunc(l.configurations, func(c *replicapb.Configuration) bool {
		return c.GetIndex() >= entries[0].GetIndex()
	})
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		configuration, err := decodeConfiguration(entry)
		if err != nil {
			return fmt.Errorf("decode the configuration at index %d: %w", entry.GetIndex(), err)
		}
		l.configurations = append(l.configurations, configuration)
	}
	return l.Append(entries)
}

// installSnapshot replaces the whole log.
func (l *memoryLog) installSnapshot(header *replicapb.SnapshotHeader) {
	requireSuccess("install snapshot", l.ApplySnapshot(&raftpb.Snapshot{
		Data: encodeHeader(header),
		Metadata: &raftpb.SnapshotMetadata{
			Index:     new(header.GetLast().GetIndex()),
			Term:      new(header.GetLast().GetTerm()),
			ConfState: buildConfState(header.GetConfiguration()),
		},
	}))
	l.snapshot = header
	l.configurations = []*replicapb.Configuration{header.GetConfiguration()}
}

// recordSnapshot records a stored snapshot of this log.
func (l *memoryLog) recordSnapshot(header *replicapb.SnapshotHeader) {
	_, err := l.CreateSnapshot(header.GetLast().GetIndex(), buildConfState(header.GetConfiguration()), encodeHeader(header))
	requireSuccess("record snapshot", err)
	l.snapshot = header
}

// dropEntries frees the entries up to appliedIndex, except for about retainedBytes
// that let a slow follower do without a snapshot.
func (l *memoryLog) dropEntries(appliedIndex uint64, retainedBytes int) {
	for _, entry := range slices.Backward(l.getEntries(l.getDroppedIndex()+1, appliedIndex)) {
		if retainedBytes -= getEntryBytes(entry); retainedBytes < 0 {
			requireSuccess("compact log", l.Compact(entry.GetIndex()))
			return
		}
	}
}

// getDroppedIndex returns the index that precedes the entries in memory.
func (l *memoryLog) getDroppedIndex() uint64 {
	firstIndex, _ := l.FirstIndex()
	return firstIndex - 1
}

// getEntries returns the entries from firstIndex to lastIndex inclusive.
func (l *memoryLog) getEntries(firstIndex, lastIndex uint64) []*raftpb.Entry {
	if firstIndex > lastIndex {
		return nil
	}
	entries, err := l.Entries(firstIndex, lastIndex+1, math.MaxUint64)
	requireSuccess("read entries", err)
	return entries
}

func (l *memoryLog) getLast() *replicapb.EntryID {
	index, _ := l.LastIndex()
	term, _ := l.Term(index)
	return &replicapb.EntryID{Term: term, Index: index}
}

// contains reports whether the log has the entry, or committed state beyond it.
func (l *memoryLog) contains(id *replicapb.EntryID) bool {
	if id.GetIndex() <= max(l.snapshot.GetLast().GetIndex(), l.getDroppedIndex()) {
		return true
	}
	term, err := l.Term(id.GetIndex())
	return err == nil && term == id.GetTerm()
}

func (l *memoryLog) getCommittedConfiguration() *replicapb.Configuration {
	if len(l.configurations) == 0 {
		return nil
	}
	return l.configurations[0]
}

func (l *memoryLog) hasUncommittedConfiguration() bool {
	return len(l.configurations) > 1
}

func getEntryBytes(entry *raftpb.Entry) int {
	return len(entry.GetData()) + entryOverheadBytes
}

// isBehind reports whether a log that ends at a is less up to date than one that ends at b.
func isBehind(a, b *replicapb.EntryID) bool {
	return a.GetTerm() < b.GetTerm() || a.GetTerm() == b.GetTerm() && a.GetIndex() < b.GetIndex()
}

func encodeHeader(header *replicapb.SnapshotHeader) []byte {
	data, err := header.MarshalVT()
	requireSuccess("encode snapshot header", err)
	return data
}
