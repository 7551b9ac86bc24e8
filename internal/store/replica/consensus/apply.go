package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// maxCollectedBytes take about 5 ms to apply, which a follower adds to its start as a leader.
const maxCollectedBytes = 256 << 10

// Leadership is a node's view of who leads.
type Leadership struct {
	// Name and Address are empty while no leader is known.
	Name    string
	Address string
	Term    uint64
	// IsLeader reports that this node leads and has applied every entry of
	// earlier terms.
	IsLeader bool
}

// Task is work for the state machine. One of its exported fields is set.
type Task struct {
	// Restore names a stored snapshot that replaces the state.
	Restore *replicapb.SnapshotHeader
	// Entries are committed. Those for which IsProposal holds are to be applied.
	Entries []*raftpb.Entry
	// Snapshot asks to store the state under this header, which may happen in
	// the background, and then to call FinishSnapshot.
	Snapshot *replicapb.SnapshotHeader
	// Leadership announces a change.
	Leadership *Leadership

	responses []*raftpb.Message
}

// IsProposal reports whether entry holds data that was given to Propose.
func IsProposal(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

type applierState struct {
	tasks []Task
	// These describe the tasks that have entries.
	entryTaskCount, entryTaskBytes int
	// queued is the last entry in any task, and configuration is the one in
	// force there. Raft counts its quorums by that configuration.
	queued        *replicapb.EntryID
	configuration *replicapb.Configuration
	appliedIndex  uint64
	// appliedBytes is the volume of the entries that this process has applied.
	appliedBytes int
	leadership   Leadership
	// catchUpIndex is the lowest last index that any leader has reported since the start or the
	// latest snapshot from a leader, or 0. The node is not ready until it has applied that far.
	catchUpIndex uint64

	isSnapshotting     bool
	bytesSinceSnapshot int
	snapshotAt         time.Duration
	snapshotBytes      int
	bytesSinceDrop     int
}

// HasTasks reports whether TakeTasks would return any.
func (n *Node) HasTasks() bool {
	return len(n.applier.tasks) > 0
}

// AreTasksDue is HasTasks, except that a follower collects committed entries until the tick before its next peer status,
// which reports their effects. Nothing waits for them, and few entries at a time cost more, in wake-ups and cache misses.
func (n *Node) AreTasksDue() bool {
	return n.HasTasks() && !n.isCollectingEntries()
}

func (n *Node) isCollectingEntries() bool {
	a := &n.applier
	return n.config.CollectsEntries && n.role == raft.StateFollower && n.leaderID != raft.None && n.hasCaughtUp() && n.GetProof() == ProofVerified &&
		len(a.tasks) > 0 && len(a.tasks) == a.entryTaskCount && a.entryTaskBytes < maxCollectedBytes &&
		n.now+n.config.GetTickInterval() < n.peers.nextPeerStatusTime
}

// isBehindIndex reports whether the state machine lacks the entry at index, other than by collecting entries while it is idle.
func (n *Node) isBehindIndex(index uint64) bool {
	a := &n.applier
	isIdle := len(a.tasks) > 0 && len(a.tasks) == a.entryTaskCount && a.tasks[0].Entries[0].GetIndex() == a.appliedIndex+1
	return a.appliedIndex < index && (!n.config.CollectsEntries || !isIdle || a.entryTaskBytes >= maxCollectedBytes)
}

// TakeTasks returns the queued tasks.
func (n *Node) TakeTasks() []Task {
	tasks := n.applier.tasks
	n.applier.tasks, n.applier.entryTaskCount, n.applier.entryTaskBytes = nil, 0, 0
	return tasks
}

// FinishTask reports that the state machine has carried out task.
func (n *Node) FinishTask(task Task) {
	if task.Restore != nil {
		n.applier.appliedIndex = task.Restore.GetLast().GetIndex()
	}
	if len(task.Entries) == 0 {
		return
	}
	n.applier.appliedIndex = task.Entries[len(task.Entries)-1].GetIndex()
	for _, entry := range task.Entries {
		n.applier.appliedBytes += len(entry.GetData())
	}
	n.observeApplied(task.Entries)
	n.releaseReads()
	n.deliver(task.responses)
	n.advance()
}

// restoreSnapshot queues a snapshot that is durable as the base of the log.
func (n *Node) restoreSnapshot(header *replicapb.SnapshotHeader) {
	a := &n.applier
	a.tasks = append(a.tasks, Task{Restore: header})
	a.queued, a.configuration, a.bytesSinceSnapshot = header.GetLast(), header.GetConfiguration(), 0
	a.catchUpIndex = 0
}

// updateCatchUpIndex never raises the index, so a follower becomes ready under continuous writes too.
func (n *Node) updateCatchUpIndex() {
	if n.leaderID == raft.None || n.hasCaughtUp() {
		return
	}
	leaderIndex := n.log.getLast().GetIndex()
	if n.role != raft.StateLeader {
		leaderIndex = n.getRecentPeerStatus(n.findName(n.leaderID)).GetLast().GetIndex()
	}
	if a := &n.applier; leaderIndex != 0 && (a.catchUpIndex == 0 || leaderIndex < a.catchUpIndex) {
		a.catchUpIndex = leaderIndex
	}
}

// hasCaughtUp is false while the node replays its log. It cannot take over until then, so
// a rolling restart that went on to the leader would stall all writes.
func (n *Node) hasCaughtUp() bool {
	return n.applier.catchUpIndex != 0 && n.applier.appliedIndex >= n.applier.catchUpIndex
}

// queueEntries handles a MsgStorageApply.
func (n *Node) queueEntries(message *raftpb.Message) {
	a, entries := &n.applier, message.GetEntries()
	for _, entry := range entries {
		a.bytesSinceSnapshot += getEntryBytes(entry)
		a.bytesSinceDrop += getEntryBytes(entry)
		a.entryTaskBytes += getEntryBytes(entry)
		if entry.GetType() == raftpb.EntryConfChange {
			n.applyConfiguration(entry)
		}
	}
	last := entries[len(entries)-1]
	a.queued = &replicapb.EntryID{Term: last.GetTerm(), Index: last.GetIndex()}
	a.tasks = append(a.tasks, Task{Entries: entries, responses: message.GetResponses()})
	a.entryTaskCount++
}

// publishLeadership queues a change of leadership behind the entries before it.
func (n *Node) publishLeadership() {
	a := &n.applier
	current := Leadership{Term: n.log.hardState.GetTerm(), IsLeader: n.proposals.isServing}
	if n.leaderID != raft.None {
		current.Name = n.findName(n.leaderID)
		current.Address = findMember(n.log.getCommittedConfiguration(), current.Name).GetAddress()
	}
	if current == a.leadership {
		return
	}
	// A stalled state machine keeps only the newest of consecutive changes.
	if count := len(a.tasks); count > 0 && a.tasks[count-1].Leadership != nil && !a.leadership.IsLeader {
		a.tasks = a.tasks[:count-1]
	}
	a.leadership = current
	a.tasks = append(a.tasks, Task{Leadership: new(current)})
}
