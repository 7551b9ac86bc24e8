package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/common/core/detector"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	heartbeatsPerPeerStatus = 2
	// maxLagPeerStatusCount is how far a learner may be behind at its promotion: 300 ms with the
	// default timing, which covers the longest supported round trip and a slow fsync.
	maxLagPeerStatusCount = 6
	// peerExpiryTimeouts is the silence, in election timeouts, after which a
	// peer's last status is discarded.
	peerExpiryTimeouts = 40
)

// peer is what this node has received from another, which need not be a member.
type peer struct {
	name string
	// raftID is the sender of its last Raft message.
	raftID              uint64
	clusterID           string
	peerStatus          *replicapb.PeerStatus
	peerStatusTime      time.Duration
	nextEmptyAppendTime time.Duration
	// latestAppend is the latest one with entries.
	latestAppend appendID
	// fullDiskTime is that of its latest peer status with a full disk, or 0.
	fullDiskTime time.Duration
	// answerTime is that of its latest answer to a heartbeat, or of its vote.
	answerTime time.Duration
	// isSendingSnapshot is set from a MsgSnap until ReportSnapshot, in any term.
	isSendingSnapshot bool
	// timeout applies while the peer leads. It follows the delays of its peer statuses.
	timeout detector.AdaptiveTimeout
	// peerStatusBootMicros is this node's boot clock at the arrival of peerStatus, and
	// wallOffset how far the peer's wall clock was then ahead of that clock.
	peerStatusBootMicros int64
	wallOffset           clocksync.Offset
	// roundTrip follows the shortest recent one, and is 0 until there is a sample.
	roundTrip time.Duration
}

// observeRoundTrip lets the estimate rise by 1% for each sample, so that stalls hardly affect it.
func (p *peer) observeRoundTrip(sample time.Duration) {
	if p.roundTrip == 0 {
		p.roundTrip = sample
	}
	p.roundTrip = min(sample, p.roundTrip+p.roundTrip/100)
}

type peerTable struct {
	// list is a slice so that iteration is deterministic.
	list               []*peer
	nextPeerStatusTime time.Duration
	// recentCommitIndices has the commit index at the latest peer statuses, newest first.
	recentCommitIndices [maxLagPeerStatusCount]uint64
}

func (t *peerTable) find(name string) *peer {
	for _, p := range t.list {
		if p.name == name {
			return p
		}
	}
	return nil
}

func (t *peerTable) getOrAdd(name string) *peer {
	p := t.find(name)
	if p == nil {
		p = &peer{name: name}
		t.list = append(t.list, p)
	}
	return p
}

// ReceivePeerStatus handles a peer status from the peer with the name from. The caller has
// checked that clusterID is this node's, or that one of the two is empty.
func (n *Node) ReceivePeerStatus(from, clusterID string, peerStatus *replicapb.PeerStatus) {
	p := n.peers.getOrAdd(from)
	if p.peerStatus.GetIncarnation() != peerStatus.GetIncarnation() {
		// The former machine of a member has its name, but gets nothing that is sent to its address.
		if own := n.recovery.incarnation; peerStatus.GetEchoedIncarnation() != own && n.getRecentPeerStatus(from).GetEchoedIncarnation() == own {
			return
		}
		n.renewChallenge()
	} else {
		p.timeout.ObserveSilence(n.now-p.peerStatusTime-heartbeatsPerPeerStatus*n.config.HeartbeatInterval, n.config.ElectionTimeout, n.now)
	}
	if p.peerStatus == nil || p.peerStatus.GetChallenge() != peerStatus.GetChallenge() {
		n.peers.nextPeerStatusTime = n.now
	}
	p.clusterID, p.peerStatus, p.peerStatusTime = clusterID, peerStatus, n.now
	if peerStatus.GetIsDiskFull() {
		p.fullDiskTime = n.now
	}
	n.observePeerClocks(p)
}

// GetAddresses returns the address of each node that this one sends to. Besides
// the members, that is any node that sends peer statuses, so that a removed or
// long-absent node learns the present configuration.
func (n *Node) GetAddresses() map[string]string {
	addresses := map[string]string{}
	if n.raft == nil {
		maps.Copy(addresses, n.config.Peers)
	}
	for _, p := range n.peers.list {
		for _, configuration := range p.peerStatus.GetConfigurations() {
			if member := findMember(configuration, p.name); member != nil {
				addresses[p.name] = member.GetAddress()
			}
		}
	}
	for _, configuration := range slices.Concat(n.log.configurations, n.getNewestConfigurations()) {
		for _, member := range configuration.GetMembers() {
			addresses[member.GetName()] = member.GetAddress()
		}
	}
	delete(addresses, n.config.Name)
	return addresses
}

// getNewestConfigurations returns the configurations of the node, this one
// included, that knows the newest committed one.
func (n *Node) getNewestConfigurations() []*replicapb.Configuration {
	newest := n.log.configurations
	for _, p := range n.peers.list {
		if other := p.peerStatus.GetConfigurations(); getFirst(other).GetIndex() > getFirst(newest).GetIndex() {
			newest = other
		}
	}
	return newest
}

func (n *Node) tickPeers() {
	if n.now < n.peers.nextPeerStatusTime {
		return
	}
	n.peers.nextPeerStatusTime = n.now + heartbeatsPerPeerStatus*n.config.HeartbeatInterval
	isLagging := n.isBehindIndex(n.peers.recentCommitIndices[0])
	copy(n.peers.recentCommitIndices[1:], n.peers.recentCommitIndices[:])
	n.peers.recentCommitIndices[0] = n.log.hardState.GetCommit()
	for _, p := range n.peers.list {
		if n.now-p.peerStatusTime > peerExpiryTimeouts*n.config.ElectionTimeout {
			p.peerStatus = nil
		}
	}
	for _, name := range slices.Sorted(maps.Keys(n.GetAddresses())) {
		peerStatus := n.buildPeerStatus()
		peerStatus.IsLagging = isLagging
		peerStatus.EchoedChallenge = n.peers.getOrAdd(name).peerStatus.GetChallenge()
		peerStatus.EchoedIncarnation = n.peers.getOrAdd(name).peerStatus.GetIncarnation()
		peerStatus.EchoedBootMicros = n.buildClockEcho(n.peers.getOrAdd(name))
		n.outbox = append(n.outbox, Message{To: name, PeerStatus: peerStatus})
	}
}

func (n *Node) buildPeerStatus() *replicapb.PeerStatus {
	return &replicapb.PeerStatus{
		Incarnation:         n.recovery.incarnation,
		State:               n.getState(),
		RaftId:              n.raftID,
		HasLostData:         n.recovery.hasLostData,
		Term:                n.log.hardState.GetTerm(),
		Last:                n.log.getLast(),
		Configurations:      slices.Clone(n.log.configurations),
		Challenge:           n.recovery.challenge,
		WriteLatencyMicros:  n.getWriteLatency().Microseconds(),
		IsDraining:          n.election.isDraining,
		StallPercent:        n.getStallPercent(),
		CpuLossPercent:      n.cpuLoss.estimatePercent(),
		IsDiskFull:          n.isDiskFull,
		LacksOtherReplica:   n.otherReplica.isLacking,
		AppliedIndex:        new(n.applier.appliedIndex),
		IsReceivingSnapshot: n.now < n.catchUp.receivingEndTime,
		Version:             n.config.Version,
		StateChecksum:       n.checksums.latest,
		EffectHash:          n.checksums.effects,
		LacksProof:          n.GetProof() != ProofVerified,
		StableClientCounts:  n.clients.counts.Stable,
		UnixMicros:          n.clock.host.UnixMicros,
		BootMicros:          n.clock.host.BootMicros,
		Steady:              n.readSteadyClock(),
	}
}

func (n *Node) getState() replicapb.PeerStatus_State {
	switch {
	case n.raft == nil:
		return replicapb.PeerStatus_STATE_RECOVERING
	case n.role == raft.StateLeader:
		return replicapb.PeerStatus_STATE_LEADER
	case findMember(getFirst(n.getNewestConfigurations()), n.config.Name) == nil:
		return replicapb.PeerStatus_STATE_REMOVED
	case !n.isVoter():
		return replicapb.PeerStatus_STATE_LEARNER
	case n.role == raft.StateFollower:
		return replicapb.PeerStatus_STATE_FOLLOWER
	default:
		return replicapb.PeerStatus_STATE_CANDIDATE
	}
}

// getRecentPeerStatus returns the named peer's status, or nil if the peer is silent.
func (n *Node) getRecentPeerStatus(name string) *replicapb.PeerStatus {
	if p := n.peers.find(name); p != nil && n.now-p.peerStatusTime <= 2*n.config.ElectionTimeout {
		return p.peerStatus
	}
	return nil
}

// findName returns the name of the node with raftID, or "" if it is unknown.
func (n *Node) findName(raftID uint64) string {
	if raftID == n.raftID {
		return n.config.Name
	}
	for _, p := range n.peers.list {
		if p.raftID == raftID {
			return p.name
		}
	}
	for _, member := range n.applier.configuration.GetMembers() {
		if member.GetVoterId() == raftID || member.GetLearnerId() == raftID {
			return member.GetName()
		}
	}
	return ""
}

// getRunningID returns the ID that the sender of peer status uses or asks for, or 0 for nil.
func getRunningID(peerStatus *replicapb.PeerStatus) uint64 {
	if peerStatus.GetState() == replicapb.PeerStatus_STATE_RECOVERING {
		return peerStatus.GetIncarnation()
	}
	return peerStatus.GetRaftId()
}

func isLiveVoter(member *replicapb.Member, peerStatus *replicapb.PeerStatus) bool {
	return member.GetVoterId() != raft.None && getRunningID(peerStatus) == member.GetVoterId()
}

func getFirst(configurations []*replicapb.Configuration) *replicapb.Configuration {
	if len(configurations) == 0 {
		return nil
	}
	return configurations[0]
}
