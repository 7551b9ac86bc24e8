package consensus

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	ticksPerHeartbeat   = 5
	maxAppendBytes      = 256 << 10
	maxInflightMessages = 1024
	maxInflightBytes    = 16 << 20
	maxApplyingBytes    = 16 << 20
)

var (
	// ErrNotLeader reports that this node does not lead.
	ErrNotLeader = errors.New("this store node is not the leader")
	// ErrOverloaded reports that too many proposed bytes are not yet applied.
	ErrOverloaded = errors.New("too many uncommitted proposals")
	// ErrMarkDisproved reports that the node lacks entries that it acknowledged,
	// although its mark matched its disk. It must restart without the mark.
	ErrMarkDisproved = errors.New("the data directory and the high-water mark were rolled back together")
)

// Config configures a Node.
type Config struct {
	Name string
	// Version is the highest cluster version that the state machine supports.
	Version uint32
	// Peers maps names to addresses that are used until a configuration has them.
	Peers             map[string]string
	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	SnapshotLogBytes  int
	// EarlySnapshotLogBytes, unless it is 0, is the log volume that a start should have to replay at most.
	EarlySnapshotLogBytes int
	// FollowerRetainedBytes, unless it is 0, limits the applied entries that a follower keeps in memory for the case that it becomes the leader.
	FollowerRetainedBytes int
	// MaxUnappliedFollowerBytes, from which GetFailoverRoom follows any follower of a failover's majority, defaults to 1 GiB.
	MaxUnappliedFollowerBytes int
	// LimitsOnlyLogLag is set if the proposals that GetFailoverRoom can hold back cause little of the state machine's work. GetApplyRoom is for the others.
	LimitsOnlyLogLag bool
	// ComparesStates is set if the caller records checksums. The node is then not ready without a Proof.
	ComparesStates bool
	// CollectsEntries is set if nothing waits for a follower's state machine. See AreTasksDue.
	CollectsEntries bool
	// FollowsRemovals is set if another group has decided each removal. That of a silent member then waits for no new member's vote.
	FollowsRemovals bool
	// Random is the only source of randomness. It must be seeded differently for
	// each process, because it draws Raft IDs.
	Random *rand.Rand
	Logger raft.Logger
}

// GetTickInterval returns how often Tick must be called.
func (c Config) GetTickInterval() time.Duration {
	return c.HeartbeatInterval / ticksPerHeartbeat
}

// Stored is the content of a data directory; the zero value is an empty one.
type Stored struct {
	Identity  *replicapb.Identity
	Snapshot  *replicapb.SnapshotHeader
	HardState *raftpb.HardState
	// Entries follow the snapshot.
	Entries []*raftpb.Entry
}

// Message is a Raft message or a peer status for the peer with the name To.
type Message struct {
	To         string
	Raft       *raftpb.Message
	PeerStatus *replicapb.PeerStatus
}

// Node is the deterministic part of one replica.
type Node struct {
	config Config
	// now counts ticks, so time stands still while the process is paused.
	now       time.Duration
	clusterID string
	raftID    uint64
	log       *memoryLog
	// raft is nil while the node is recovering. It then counts toward no quorum.
	raft     *raft.RawNode
	role     raft.StateType
	leaderID uint64
	outbox   []Message

	starvation   starvationState
	cpuLoss      cpuLossState
	isDiskFull   bool
	otherReplica otherReplicaState

	peers     peerTable
	recovery  recoveryState
	election  electionState
	writer    writerState
	applier   applierState
	proposals proposalState
	reads     readState
	checksums checksumState
	clients   clientState
	clock     clockState
	lags      lagHistory
	catchUp   catchUpState
}

// New returns a node that starts from stored. mark is nil if there is none.
func New(config Config, stored Stored, mark *replicapb.Mark) (*Node, error) {
	log, err := loadLog(stored)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config:    config,
		clusterID: stored.Identity.GetClusterId(),
		raftID:    stored.Identity.GetRaftId(),
		log:       log,
	}
	if stored.Snapshot != nil {
		n.restoreSnapshot(stored.Snapshot)
	}
	n.resumeSteadyClock(mark)
	n.startRecovery(mark)
	n.advance()
	return n, nil
}

// GetClusterID returns the cluster's ID, or "" until an empty node has joined one.
func (n *Node) GetClusterID() string {
	return n.clusterID
}

// GetTerm returns the highest term that the node has seen.
func (n *Node) GetTerm() uint64 {
	return n.log.hardState.GetTerm()
}

// GetCommitIndex returns the highest index that this node knows to be committed.
func (n *Node) GetCommitIndex() uint64 {
	return n.log.hardState.GetCommit()
}

// GetLog returns the index of the snapshot and all entries after it, committed or not.
// Only a recovering node is sure to have them in memory.
func (n *Node) GetLog() (snapshotIndex uint64, entries []*raftpb.Entry, err error) {
	if n.raft != nil || n.recovery.isAfterGap || n.log.snapshot == nil {
		return 0, nil, errors.New("the node has recovered, or has no log")
	}
	snapshotIndex = n.log.snapshot.GetLast().GetIndex()
	return snapshotIndex, n.log.getEntries(snapshotIndex+1, n.log.getLast().GetIndex()), nil
}

// Tick advances time by the tick interval.
func (n *Node) Tick() {
	n.now += n.config.GetTickInterval()
	n.tickClock()
	n.tickStarvation()
	n.tickPeers()
	n.continueRecovery()
	if n.raft == nil {
		return
	}
	n.tickLag()
	n.installOutdatedSnapshot()
	n.queueSnapshotIfDue()
	n.dropEntriesIfDue()
	n.tickElection()
	n.advance()
	n.reconcileMembers()
}

// Step handles a Raft message from the peer with the name from, which the caller
// has checked to be of this cluster. Before a MsgSnap, the caller must have
// stored its snapshot. The only error is ErrMarkDisproved.
func (n *Node) Step(from string, message *raftpb.Message) error {
	if n.raft == nil || message.GetTo() != n.raftID || !n.isAcceptable(message) {
		return nil
	}
	if message.GetType() == raftpb.MsgHeartbeat && message.GetTerm() >= n.log.hardState.GetTerm() &&
		message.GetCommit() > n.log.getLast().GetIndex() {
		return fmt.Errorf("%w: %s holds an acknowledgement of index %d, but the log ends at %d",
			ErrMarkDisproved, from, message.GetCommit(), n.log.getLast().GetIndex())
	}
	p := n.peers.getOrAdd(from)
	if p.raftID = message.GetFrom(); message.GetType() == raftpb.MsgHeartbeatResp || message.GetType() == raftpb.MsgVoteResp {
		p.answerTime = n.now
	}
	if message.GetType() == raftpb.MsgSnap && message.GetTerm() < n.log.hardState.GetTerm() {
		n.catchUp.outdatedSnapshot = message.GetSnapshot()
		return nil
	}
	if n.election.isYielding && message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject() {
		return nil
	}
	n.prepareForCampaign(message)
	// Raft refuses only responses from IDs that are no longer members.
	_ = n.raft.Step(message)
	n.advance()
	n.observeLeaderMessage(from, message)
	n.observePreVote(from, message)
	return nil
}

func (n *Node) isAcceptable(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgAppResp, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		return true
	case raftpb.MsgApp, raftpb.MsgSnap:
		return !n.isWriterBacklogged()
	case raftpb.MsgVote, raftpb.MsgPreVote:
		return !n.isWriterBacklogged() && n.isAtFloor(&replicapb.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()})
	case raftpb.MsgTimeoutNow:
		return n.isEligibleToLead()
	default:
		return false
	}
}

// ReportUnreachable reports that messages to the named peer may have been lost.
func (n *Node) ReportUnreachable(name string) {
	if n.role != raft.StateLeader {
		return
	}
	member := findMember(n.applier.configuration, name)
	n.raft.ReportUnreachable(member.GetVoterId())
	n.raft.ReportUnreachable(member.GetLearnerId())
}

// TakeMessages returns the messages to send. The slice is valid until the next
// call of any method.
func (n *Node) TakeMessages() []Message {
	messages := n.outbox
	n.outbox = n.outbox[:0]
	return messages
}

func (n *Node) startRaft() {
	n.log.appliedConfiguration = n.applier.configuration
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        n.raftID,
		HeartbeatTick:             1,
		ElectionTick:              int(n.config.ElectionTimeout / n.config.HeartbeatInterval),
		Storage:                   n.log,
		Applied:                   n.applier.queued.GetIndex(),
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyingBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		ReadOnlyOption:            raft.ReadOnlySafe,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    n.config.Logger,
	})
	requireSuccess("start raft", err)
	n.raft = node
	// The first write syncs what a killed process left in the page cache, and
	// renews the mark. Every reply waits for it.
	n.writer.isDirty = true
	n.peers.nextPeerStatusTime = n.now
	n.scheduleCampaign(2 * n.config.HeartbeatInterval)
}

// advance runs Raft until it has nothing more to do.
func (n *Node) advance() {
	if n.raft == nil {
		return
	}
	for {
		for n.raft.HasReady() {
			n.handleReady(n.raft.Ready())
		}
		if !n.flushProposals() && !n.startReadRound() {
			break
		}
	}
	n.clearFloorIfReached()
	n.updateCatchUpIndex()
	n.publishLeadership()
}

func (n *Node) handleReady(ready raft.Ready) {
	previousTerm := n.log.hardState.GetTerm()
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			n.queueWrite(message)
		case raft.LocalApplyThread:
			n.queueEntries(message)
		default:
			n.send(message)
		}
	}
	n.confirmReads(ready.ReadStates)
	hasTermChanged := n.log.hardState.GetTerm() != previousTerm
	if hasTermChanged {
		n.observeTermChange()
	}
	if ready.SoftState != nil {
		isElected := n.role != raft.StateLeader && ready.RaftState == raft.StateLeader
		n.role, n.leaderID = ready.RaftState, ready.Lead
		if isElected {
			n.skipProbes()
		}
	}
	if n.proposals.isServing && (hasTermChanged || n.role != raft.StateLeader) {
		n.proposals = proposalState{}
		n.failReads()
	}
}

// deliver passes on responses that had to wait for a write or for the state machine.
func (n *Node) deliver(responses []*raftpb.Message) {
	if n.raft == nil {
		return
	}
	for _, response := range responses {
		if response.GetTo() == n.raftID {
			// Raft refuses only this node's own acknowledgement after its removal.
			_ = n.raft.Step(response)
		} else {
			n.send(response)
		}
	}
}

func (n *Node) send(message *raftpb.Message) {
	name := n.findName(message.GetTo())
	if name == "" {
		return
	}
	peer := n.peers.getOrAdd(name)
	n.stripRepeatedProbe(peer, message)
	if message.GetType() == raftpb.MsgApp && !n.log.hasUncommittedConfiguration() {
		// Raft announces each new commit index with an empty append, which would
		// double the traffic. The next append or heartbeat carries it anyway.
		// Empty appends also detect loss, so one passes per heartbeat interval.
		// The commit of a configuration is urgent: it ends a rejoin.
		if len(message.GetEntries()) == 0 && n.now < peer.nextEmptyAppendTime {
			return
		}
		peer.nextEmptyAppendTime = n.now + n.config.HeartbeatInterval
	}
	if message.GetType() == raftpb.MsgSnap && !n.startSnapshotTransfer(peer, message) {
		return
	}
	n.outbox = append(n.outbox, Message{To: name, Raft: message})
}

// requireSuccess panics on an error that only a programming mistake can cause.
func requireSuccess(operation string, err error) {
	if err != nil {
		panic(fmt.Sprintf("consensus: %s: %v", operation, err))
	}
}
