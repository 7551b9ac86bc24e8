package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// maxElectionTimeoutFactor bounds a follower's adaptive timeout, as a multiple of its base. With the
// default base, that leaves 250 ms for the failover out of the 1 s that P7 allows.
const maxElectionTimeoutFactor = 3

const (
	maxElectionBackoffExponent = 4
	// slowDiskRatio is how much faster a peer's disk must be to take over.
	slowDiskRatio = 4
	// slowDiskTimeouts is how long, in election timeouts, a disk may be slow.
	slowDiskTimeouts = 4
)

// electionState replaces Raft's election timer, which draws from a global random
// source and waits up to twice the timeout. Only a leader calls RawNode.Tick.
type electionState struct {
	leaderContactTime time.Duration
	// leaderContactMicros is that time by the host's monotonic clock, which also counts missed ticks.
	leaderContactMicros int64
	// leaderTimeout is the silence from leaderContactTime after which the leader counts as failed.
	leaderTimeout     time.Duration
	campaignTime      time.Duration
	nextHeartbeatTime time.Duration
	// fastDiskTime is when the write latency was last under two ticks.
	fastDiskTime time.Duration
	// unblockedTime is when this node last did not lead, or served, or had no successor that could serve.
	unblockedTime time.Duration
	// leaderlessTermCount counts the terms since the last message from a leader.
	leaderlessTermCount int
	isTransferring      bool
	isDraining          bool
	// handoverTime is when a leader last asked this node to take over, or 0.
	handoverTime time.Duration
	// transfereeID is the target of this leader's latest transfer.
	transfereeID uint64
	// hasYielded is set from observePreVote until there is a leader, and isYielding until
	// that or this node's next campaign.
	hasYielded, isYielding bool
	// isPreferred is set from the pre-vote of a peer with a shorter log until there is a leader. That peer cannot win this node's vote.
	isPreferred bool
}

// Drain makes the node transfer its leadership and never campaign again.
func (n *Node) Drain() {
	n.election.isDraining = true
	n.peers.nextPeerStatusTime = n.now
}

// IsDrained reports whether another node leads or none can take over.
func (n *Node) IsDrained() bool {
	if n.role == raft.StateLeader {
		return !n.election.isTransferring && n.findSuccessor() == nil
	}
	// A transfer may still need this node's vote.
	return n.leaderID != raft.None || n.now-n.election.leaderContactTime > n.config.ElectionTimeout
}

// ReportDisconnect reports that the stream from the named peer has ended. If that
// is the leader, an election starts without waiting for the timeout. After a false
// alarm the other followers, which still reach the leader, ignore the pre-vote.
func (n *Node) ReportDisconnect(name string) {
	if n.role != raft.StateFollower || n.leaderID == raft.None || n.findName(n.leaderID) != name {
		return
	}
	n.scheduleCampaign(0)
	n.forgetLeader()
}

func (n *Node) tickElection() {
	e := &n.election
	if n.role != raft.StateLeader || n.getWriteLatency() < 2*n.config.GetTickInterval() {
		e.fastDiskTime = n.now
	}
	if n.role == raft.StateLeader {
		n.tickLeader()
		return
	}
	e.isTransferring, e.transfereeID, e.unblockedTime = false, raft.None, n.now
	n.clients.adequateTime, n.clients.startTime, n.otherReplica.adequateTime = n.now, n.now, n.now
	if n.leaderID != raft.None && n.now-e.leaderContactTime >= e.leaderTimeout {
		n.forgetLeader()
	}
	// Waiting for the disk keeps a slow one from aborting its own election.
	if n.now >= e.campaignTime && n.isEligibleToLead() && n.isWriterIdle() && !n.defersCampaign() {
		e.campaignTime = n.now + n.drawDelay(n.config.ElectionTimeout/2)
		e.isYielding = false
		requireSuccess("campaign", n.raft.Campaign())
	}
}

// defersCampaign gives a better candidate half a timeout to win.
func (n *Node) defersCampaign() bool {
	e := &n.election
	return !e.isPreferred && n.now < e.campaignTime+n.config.ElectionTimeout/2 && n.hasBetterCandidate()
}

// prepareForCampaign precedes the Step of message. A follower that lacks CPU misses ticks and sees its leader's messages late,
// so its own timeout would delay the election. It takes a peer's timeout for the leader's failure if it has heard nothing for most of one.
func (n *Node) prepareForCampaign(message *raftpb.Message) {
	switch silence := time.Duration(n.clock.host.MonotonicMicros-n.election.leaderContactMicros) * time.Microsecond; {
	case n.role != raft.StateFollower || n.leaderID == raft.None:
	case message.GetType() == raftpb.MsgTimeoutNow:
		n.election.handoverTime = n.now
	case message.GetType() == raftpb.MsgPreVote && silence >= n.config.ElectionTimeout*3/4:
		n.scheduleCampaign(0)
		n.forgetLeader()
	}
}

func (n *Node) tickLeader() {
	e := &n.election
	e.recordLeaderContact(n.now, n.config.ElectionTimeout)
	e.campaignTime = n.now + n.config.ElectionTimeout
	if n.now >= e.nextHeartbeatTime {
		e.nextHeartbeatTime = n.now + n.getLeaderTickInterval()
		n.extendQuorumCheck()
		n.raft.Tick()
		n.advance()
	}
	e.isTransferring = n.raft.BasicStatus().LeadTransferee != raft.None
	if n.role != raft.StateLeader || e.isTransferring {
		return
	}
	latency := n.getWriteLatency()
	isDiskStalled := latency >= n.config.ElectionTimeout/2
	isDiskSlow := n.now-e.fastDiskTime >= slowDiskTimeouts*n.config.ElectionTimeout
	var successor *replicapb.PeerStatus
	if e.isDraining {
		successor = n.findSuccessor()
	} else if isDiskStalled || isDiskSlow {
		successor = n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
			return n.getClientDeficit(candidate.GetStableClientCounts()) <= n.getClientDeficit(n.clients.counts.Stable)
		})
	}
	if successor != nil && (e.isDraining || getWriteLatency(successor)*slowDiskRatio < latency) {
		n.transferLeadership(successor)
	} else if !n.transferIfUnapplied() && !n.transferIfDegraded() && !n.transferIfOtherReplicaLacks() && !n.transferIfSlow() {
		n.transferIfCutOff()
	}
}

// transferIfUnapplied hands over if this leader has yet to apply the committed entries of earlier terms, as
// after its restart, and a voter has applied them. An election compares only the stored logs.
func (n *Node) transferIfUnapplied() (hasTransferred bool) {
	var successor *replicapb.PeerStatus
	if !n.proposals.isServing && n.applier.appliedIndex < n.log.hardState.GetCommit() {
		successor = n.findSuccessorAmong(func(candidate *replicapb.PeerStatus) bool {
			return !candidate.GetIsLagging() && n.getClientDeficit(candidate.GetStableClientCounts()) <= n.getClientDeficit(n.clients.counts.Stable)
		})
	}
	// A long backlog shortens the wait.
	if lag := n.getApplyPosition(n.config.Name).lag; successor != nil && n.now-n.election.unblockedTime+lag < n.config.ElectionTimeout {
		return false
	}
	if n.election.unblockedTime = n.now; successor != nil {
		n.transferLeadership(successor)
	}
	return successor != nil
}

// getLeaderTickInterval stretches the heartbeat interval like the longest timeout of a
// peer. Raft counts in these ticks how long a leader may lack a quorum before it steps
// down, and late followers are as little a reason for that as a late leader is.
func (n *Node) getLeaderTickInterval() time.Duration {
	longest := n.config.ElectionTimeout
	for _, p := range n.peers.list {
		longest = max(longest, p.timeout.GetTimeout(n.config.ElectionTimeout, n.now))
	}
	return time.Duration(float64(n.config.HeartbeatInterval) * (float64(longest) / float64(n.config.ElectionTimeout)))
}

func (n *Node) findSuccessor() *replicapb.PeerStatus {
	return n.findSuccessorAmong(func(*replicapb.PeerStatus) bool { return true })
}

// findSuccessorAmong returns the peer status of the eligible live voter with the lowest
// client deficit, then clearly the least loss of CPU, and then the fastest disk, or nil. Writes wait
// during a transfer, so a voter that lags, stalls, or that has just failed to take over, is the last choice.
func (n *Node) findSuccessorAmong(isEligible func(*replicapb.PeerStatus) bool) *replicapb.PeerStatus {
	estimateDelay := func(peerStatus, other *replicapb.PeerStatus) time.Duration {
		if peerStatus.GetIsLagging() || peerStatus.GetStallPercent() >= starvedStallPercent || peerStatus.GetRaftId() == n.election.transfereeID {
			return getWriteLatency(peerStatus) + n.config.ElectionTimeout
		}
		if losesLessCPU(other, peerStatus.GetCpuLossPercent()) {
			return getWriteLatency(peerStatus) + n.config.ElectionTimeout/2
		}
		return getWriteLatency(peerStatus)
	}
	var successor *replicapb.PeerStatus
	for _, member := range n.applier.configuration.GetMembers() {
		peerStatus := n.getRecentPeerStatus(member.GetName())
		if !isLiveVoter(member, peerStatus) || peerStatus.GetIsDraining() || !isEligible(peerStatus) ||
			n.getProgress(member.GetVoterId()).State != tracker.StateReplicate {
			continue
		}
		if successor == nil || cmp.Or(
			cmp.Compare(n.getClientDeficit(peerStatus.GetStableClientCounts()), n.getClientDeficit(successor.GetStableClientCounts())),
			cmp.Compare(estimateDelay(peerStatus, successor), estimateDelay(successor, peerStatus)),
		) < 0 {
			successor = peerStatus
		}
	}
	return successor
}

func (n *Node) transferLeadership(successor *replicapb.PeerStatus) {
	n.config.Logger.Warningf("transferring leadership to %s; own write latency is %v", n.findName(successor.GetRaftId()), n.getWriteLatency())
	n.appendHeldProposals()
	n.election.isTransferring, n.election.transfereeID = true, successor.GetRaftId()
	n.raft.TransferLeader(successor.GetRaftId())
	n.advance()
}

// wasHandedLeadership reports whether that has happened within duration.
func (n *Node) wasHandedLeadership(duration time.Duration) bool {
	return n.election.handoverTime != 0 && n.now-n.election.handoverTime < duration
}

func (n *Node) isEligibleToLead() bool {
	return n.isVoter() && n.recovery.floor == nil && !n.election.isDraining
}

// forgetLeader lets the node grant votes again.
func (n *Node) forgetLeader() {
	requireSuccess("forget leader", n.raft.ForgetLeader())
	n.advance()
}

func (n *Node) observeLeaderMessage(from string, message *raftpb.Message) {
	isFromLeader := message.GetFrom() == n.leaderID && message.GetTerm() == n.log.hardState.GetTerm()
	if isFromLeader && message.GetType() != raftpb.MsgPreVote {
		timeout := n.peers.getOrAdd(from).timeout.GetTimeout(n.config.ElectionTimeout, n.now)
		n.election.recordLeaderContact(n.now, min(timeout, maxElectionTimeoutFactor*n.config.ElectionTimeout)-n.getPreVoteDuration())
		n.election.leaderContactMicros = n.clock.host.MonotonicMicros
		n.scheduleCampaign(n.election.leaderTimeout)
	}
}

// getPreVoteDuration returns by how much the pre-vote overlaps the leader's timeout. A message from the leader
// cancels a pre-vote, so the leader may be silent for as long as between near members.
func (n *Node) getPreVoteDuration() time.Duration {
	shortest := n.config.ElectionTimeout / 3
	for _, member := range n.applier.configuration.GetMembers() {
		if p := n.peers.find(member.GetName()); p != nil && member.GetVoterId() != n.leaderID {
			shortest = min(shortest, p.roundTrip)
		}
	}
	return shortest.Truncate(n.config.GetTickInterval())
}

// skipProbes gives a new leader the rejections that its first appends would meet at the voters whose logs are shorter,
// which saves its first commit a round trip. A rejection only lowers the index that is sent next, so an outdated one is harmless.
func (n *Node) skipProbes() {
	for _, member := range n.applier.configuration.GetMembers() {
		p, id := n.peers.find(member.GetName()), member.GetVoterId()
		if p == nil || !isLiveVoter(member, p.peerStatus) || n.now-p.peerStatusTime > n.config.ElectionTimeout/2 {
			continue
		}
		last, probedIndex := p.peerStatus.GetLast(), n.getProgress(id).Next-1
		if last.GetIndex() < probedIndex {
			_ = n.raft.Step(&raftpb.Message{ // Raft refuses only responses from IDs that are not members.
				Type: raftpb.MsgAppResp.Enum(), From: &id, To: &n.raftID, Term: new(n.log.hardState.GetTerm()),
				Reject: new(true), Index: &probedIndex, RejectHint: new(last.GetIndex()), LogTerm: new(last.GetTerm()),
			})
		}
	}
}

func (e *electionState) recordLeaderContact(now, timeout time.Duration) {
	e.leaderContactTime, e.leaderTimeout, e.leaderlessTermCount = now, timeout, 0
	e.hasYielded, e.isYielding, e.isPreferred = false, false, false
}

// observePreVote lets a peer's campaign go first if its log is better, or as good and
// its name is lower. When a round trip exceeds the stagger of scheduleCampaign, both
// would otherwise win their pre-votes and split the vote. A node yields only once
// between two leaders, since that peer may be unable to receive the answers.
func (n *Node) observePreVote(from string, message *raftpb.Message) {
	e := &n.election
	if message.GetType() != raftpb.MsgPreVote || n.leaderID != raft.None || e.hasYielded {
		return
	}
	own, other := n.log.getLast(), &replicapb.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
	if e.isPreferred = e.isPreferred || isBehind(other, own); message.GetTerm() <= n.log.hardState.GetTerm() || isBehind(other, own) {
		return
	}
	if isBehind(own, other) || from < n.config.Name {
		e.hasYielded, e.isYielding = true, true
		e.campaignTime = max(e.campaignTime, n.now+n.config.ElectionTimeout/2)
	}
}

// observeTermChange gives the new term's election time to finish, and more each
// time, in case disks or links are slower than the timeout assumes.
func (n *Node) observeTermChange() {
	e := &n.election
	e.campaignTime = n.now + n.drawDelay(n.config.ElectionTimeout<<min(e.leaderlessTermCount, maxElectionBackoffExponent))
	e.leaderlessTermCount++
}

// scheduleCampaign staggers the voters by name, one heartbeat interval apart, so
// that the first attempt does not split the vote.
func (n *Node) scheduleCampaign(delay time.Duration) {
	delay += 2 * n.config.GetTickInterval()
	for _, member := range n.log.getCommittedConfiguration().GetMembers() {
		if member.GetName() < n.config.Name && member.GetVoterId() != n.leaderID {
			delay += n.config.HeartbeatInterval
		}
	}
	n.election.campaignTime = n.now + delay
}

// drawDelay returns a random delay between half of limit and limit.
func (n *Node) drawDelay(limit time.Duration) time.Duration {
	return limit/2 + time.Duration(n.config.Random.Int64N(int64(limit/2)))
}

func getWriteLatency(peerStatus *replicapb.PeerStatus) time.Duration {
	return time.Duration(peerStatus.GetWriteLatencyMicros()) * time.Microsecond
}
