package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/common/core/detector"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	heartbeatsPerBeacon = 2
	// peerExpiryTimeouts is the silence, in election timeouts, after which a
	// peer's last beacon is discarded.
	peerExpiryTimeouts = 40
)

// peer is what this node has received from another, which need not be a member.
type peer struct {
	name string
	// raftID is the sender of its last Raft message.
	raftID              uint64
	clusterID           string
	beacon              *replicapb.Beacon
	beaconTime          time.Duration
	nextEmptyAppendTime time.Duration
	// timeout applies while the peer leads. It follows the delays of its beacons.
	timeout detector.AdaptiveTimeout
}

type peerTable struct {
	// list is a slice so that iteration is deterministic.
	list           []*peer
	nextBeaconTime time.Duration
	// beaconCommitIndex is the commit index when beacons were last sent.
	beaconCommitIndex uint64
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

// ReceiveBeacon handles a beacon from the peer with the name from. The caller has
// checked that clusterID is this node's, or that one of the two is empty.
func (n *Node) ReceiveBeacon(from, clusterID string, beacon *replicapb.Beacon) {
	p := n.peers.getOrAdd(from)
	if p.beacon.GetIncarnation() != beacon.GetIncarnation() {
		n.renewChallenge()
	} else {
		p.timeout.ObserveSilence(n.now-p.beaconTime-heartbeatsPerBeacon*n.config.HeartbeatInterval, n.config.ElectionTimeout, n.now)
	}
	if p.beacon == nil || p.beacon.GetChallenge() != beacon.GetChallenge() {
		n.peers.nextBeaconTime = n.now
	}
	p.clusterID, p.beacon, p.beaconTime = clusterID, beacon, n.now
}

// GetAddresses returns the address of each node that this one sends to. Besides
// the members, that is any node that sends beacons, so that a removed or
// long-absent node learns the present configuration.
func (n *Node) GetAddresses() map[string]string {
	addresses := map[string]string{}
	if n.raft == nil {
		maps.Copy(addresses, n.config.Peers)
	}
	for _, p := range n.peers.list {
		for _, configuration := range p.beacon.GetConfigurations() {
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
		if other := p.beacon.GetConfigurations(); getFirst(other).GetIndex() > getFirst(newest).GetIndex() {
			newest = other
		}
	}
	return newest
}

func (n *Node) tickPeers() {
	if n.now < n.peers.nextBeaconTime {
		return
	}
	n.peers.nextBeaconTime = n.now + heartbeatsPerBeacon*n.config.HeartbeatInterval
	n.peers.beaconCommitIndex = n.log.hardState.GetCommit()
	for _, p := range n.peers.list {
		if n.now-p.beaconTime > peerExpiryTimeouts*n.config.ElectionTimeout {
			p.beacon = nil
		}
	}
	for _, name := range slices.Sorted(maps.Keys(n.GetAddresses())) {
		beacon := n.buildBeacon()
		beacon.EchoedChallenge = n.peers.getOrAdd(name).beacon.GetChallenge()
		n.outbox = append(n.outbox, Message{To: name, Beacon: beacon})
	}
}

func (n *Node) buildBeacon() *replicapb.Beacon {
	return &replicapb.Beacon{
		Incarnation:        n.recovery.incarnation,
		State:              n.getState(),
		RaftId:             n.raftID,
		HasLostData:        n.recovery.hasLostData,
		Term:               n.log.hardState.GetTerm(),
		Last:               n.log.getLast(),
		Configurations:     slices.Clone(n.log.configurations),
		Challenge:          n.recovery.challenge,
		WriteLatencyMicros: n.getWriteLatency().Microseconds(),
		IsDraining:         n.election.isDraining,
		Version:            n.config.Version,
		StateChecksum:      n.checksums.latest,
	}
}

func (n *Node) getState() replicapb.Beacon_State {
	switch {
	case n.raft == nil:
		return replicapb.Beacon_STATE_RECOVERING
	case n.role == raft.StateLeader:
		return replicapb.Beacon_STATE_LEADER
	case findMember(getFirst(n.getNewestConfigurations()), n.config.Name) == nil:
		return replicapb.Beacon_STATE_REMOVED
	case !n.isVoter():
		return replicapb.Beacon_STATE_LEARNER
	case n.role == raft.StateFollower:
		return replicapb.Beacon_STATE_FOLLOWER
	default:
		return replicapb.Beacon_STATE_CANDIDATE
	}
}

// getRecentBeacon returns the named peer's beacon, or nil if the peer is silent.
func (n *Node) getRecentBeacon(name string) *replicapb.Beacon {
	if p := n.peers.find(name); p != nil && n.now-p.beaconTime <= 2*n.config.ElectionTimeout {
		return p.beacon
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

// getRunningID returns the ID that the sender of beacon uses or asks for, or 0 for nil.
func getRunningID(beacon *replicapb.Beacon) uint64 {
	if beacon.GetState() == replicapb.Beacon_STATE_RECOVERING {
		return beacon.GetIncarnation()
	}
	return beacon.GetRaftId()
}

func isLiveVoter(member *replicapb.Member, beacon *replicapb.Beacon) bool {
	return member.GetVoterId() != raft.None && getRunningID(beacon) == member.GetVoterId()
}

func getFirst(configurations []*replicapb.Configuration) *replicapb.Configuration {
	if len(configurations) == 0 {
		return nil
	}
	return configurations[0]
}
