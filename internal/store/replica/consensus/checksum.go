package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// ErrDiverged reports that this node's state machine is not that of the majority.
var ErrDiverged = errors.New("the state of this member has diverged")

// Proof says what the other members have shown of this node's state machine. See journal/state-proof.md.
type Proof int32

const (
	// ProofPending holds from each load of a snapshot until a majority of the voters has reported this node's checksum.
	ProofPending Proof = iota
	// ProofVerified lasts across terms, so a failover waits for no checksum.
	ProofVerified
	// ProofDisputed holds from a peer's different checksum or effects until a majority agrees with this node again.
	// A verified node first gives the other members up to verdictTimeouts to outvote that peer.
	ProofDisputed
)

const (
	// effectHashCount is how many entries a peer may lag and still be compared: about 2 s at the peak.
	effectHashCount = 1 << 14
	// differenceTimeouts is how long, in election timeouts, a node remembers a difference for a term of its own.
	differenceTimeouts = 40
	// verdictTimeouts bounds, in election timeouts, the time from the request of a checksum until the members have compared it.
	verdictTimeouts = 4
)

type checksumState struct {
	proof      Proof
	latest     *replicapb.StateChecksum
	recordedAt time.Duration
	// mismatchedNames lists the peers that mismatchCount includes for latest.
	mismatchedNames []string
	mismatchCount   int

	// effects is the latest hash since a checksum's proposal, and effectHashes has the recent ones, indexed by their entry count.
	effects      *replicapb.EffectHash
	effectHashes []uint64
	// effectMismatchNames has the peers with other effects until the checksum of a later proposal than mismatchProposalID, which alone can clear this node.
	effectMismatchNames []string
	mismatchProposalID  uint64

	differingNames []string
	differedAt     time.Duration
	// awaitsVerdict is set from the difference at verdictStart until a majority agrees with this node again.
	awaitsVerdict bool
	verdictStart  time.Duration
	// isDifferenceUnsafe is set if a wrong state may have been served or may prevail. It ends with differingNames.
	isDifferenceUnsafe bool
	// agreedAt has, by peer, recordedAt of the latest checksum that it has confirmed since this node loaded its state.
	// ledAt has when each peer was last the leader.
	agreedAt, ledAt map[string]time.Duration
}

// GetProof returns ProofVerified unless Config.ComparesStates is set.
func (n *Node) GetProof() Proof {
	if !n.config.ComparesStates {
		return ProofVerified
	}
	return n.checksums.proof
}

// RecordChecksum makes the peer statuses carry checksum, in place of the previous one.
func (n *Node) RecordChecksum(checksum *replicapb.StateChecksum) {
	c := &n.checksums
	c.latest, c.recordedAt, c.mismatchedNames = checksum, n.now, nil
	if id := checksum.GetProposalId(); id != c.mismatchProposalID && id == c.effects.GetProposalId() {
		c.effectMismatchNames = nil
	}
	n.peers.nextPeerStatusTime = n.now
}

// RecordEffects takes the rolling hash after each of some entries. They follow those of
// the previous call with this proposalID, or else the proposal of that checksum.
func (n *Node) RecordEffects(proposalID uint64, hashes []uint64) {
	c := &n.checksums
	if c.effectHashes == nil {
		c.effectHashes = make([]uint64, effectHashCount)
	}
	next := &replicapb.EffectHash{ProposalId: proposalID}
	if proposalID == c.effects.GetProposalId() {
		next.EntryCount, next.Value = c.effects.GetEntryCount(), c.effects.GetValue()
	}
	for _, next.Value = range hashes {
		next.EntryCount++
		c.effectHashes[next.EntryCount%effectHashCount] = next.Value
	}
	c.effects = next
}

// ForgetChecksums precedes the load of a snapshot. The caller records nothing more of the previous state.
func (n *Node) ForgetChecksums() {
	c := &n.checksums
	c.proof, c.latest, c.effects, c.effectMismatchNames, c.awaitsVerdict = ProofPending, nil, nil, nil, false
	clear(c.agreedAt)
}

// NeedsChecksum reports whether this node or a peer that has caught up lacks its proof.
func (n *Node) NeedsChecksum() bool {
	return n.GetProof() != ProofVerified || n.checksums.awaitsVerdict || slices.ContainsFunc(n.applier.configuration.GetMembers(), func(member *replicapb.Member) bool {
		peerStatus := n.getRecentPeerStatus(member.GetName())
		return peerStatus.GetLacksProof() && !peerStatus.GetIsLagging() && peerStatus.GetLast().GetIndex() >= n.peers.recentCommitIndices[maxLagPeerStatusCount-1] &&
			peerStatus.GetState() != replicapb.PeerStatus_STATE_RECOVERING
	})
}

// ListDifferingNames returns the peers whose state has lately differed from this node's, since ClearDifferingNames.
func (n *Node) ListDifferingNames() []string {
	if c := &n.checksums; n.now-c.differedAt <= differenceTimeouts*n.config.ElectionTimeout {
		return slices.Clone(c.differingNames)
	}
	return nil
}

// ListUnsafeDifferences is ListDifferingNames, but nil while each of those peers is an outvoted follower. Such a peer has served nothing,
// and its earlier agreement shows that it is the one that has changed.
func (n *Node) ListUnsafeDifferences() []string {
	if !n.checksums.isDifferenceUnsafe {
		return nil
	}
	return n.ListDifferingNames()
}

// ClearDifferingNames follows the application of an entry that reports a divergence.
func (n *Node) ClearDifferingNames() {
	n.checksums.differingNames = nil
}

// CompareChecksums updates the proof. It returns ErrDiverged if a majority of the voters agrees on another
// checksum than this node's. Without such a majority nothing shows which node is wrong.
func (n *Node) CompareChecksums() error {
	c, members := &n.checksums, n.log.getCommittedConfiguration().GetMembers()
	if c.agreedAt == nil {
		c.agreedAt, c.ledAt = map[string]time.Duration{}, map[string]time.Duration{}
	}
	if n.leaderID != raft.None {
		c.ledAt[n.findName(n.leaderID)] = n.now
	}
	defer n.decideDispute(members)
	for _, member := range members {
		n.compareEffects(member.GetName())
	}
	isOnlyVoter := n.isVoter() && hasQuorum(members, func(voter *replicapb.Member) bool { return voter.GetName() == n.config.Name })
	if c.latest == nil && !isOnlyVoter {
		return nil
	}
	for _, member := range members {
		other := n.getComparableChecksum(member.GetName())
		if other == nil {
			continue
		}
		if bytes.Equal(other, c.latest.GetValue()) {
			c.agreedAt[member.GetName()] = c.recordedAt
			continue
		}
		if !slices.Contains(c.mismatchedNames, member.GetName()) {
			c.mismatchedNames = append(c.mismatchedNames, member.GetName())
			n.recordDifference(member.GetName(), "state checksums differ: %s has %x, and this member has %x", other, c.latest.GetValue())
		}
		// The wait lets the peers count the mismatch before this node stops.
		if n.now-c.recordedAt >= n.config.ElectionTimeout && hasQuorum(members, func(voter *replicapb.Member) bool {
			return slices.Equal(n.getComparableChecksum(voter.GetName()), other)
		}) {
			return fmt.Errorf("%w: its checksum is %x, and that of the majority is %x", ErrDiverged, c.latest.GetValue(), other)
		}
	}
	if (c.proof != ProofVerified || c.awaitsVerdict) && len(c.effectMismatchNames) == 0 && hasQuorum(members, n.hasSameChecksum) {
		c.proof, c.awaitsVerdict, n.peers.nextPeerStatusTime = ProofVerified, false, n.now
	}
	return nil
}

// decideDispute keeps the proof only while a majority that has not differed is running, and may yet agree with this node.
func (n *Node) decideDispute(members []*replicapb.Member) {
	c := &n.checksums
	mayAgree := func(voter *replicapb.Member) bool {
		name := voter.GetName()
		return name == n.config.Name || n.getRecentPeerStatus(name) != nil && !slices.Contains(c.differingNames, name)
	}
	if c.awaitsVerdict && (c.isDifferenceUnsafe || n.now-c.verdictStart > verdictTimeouts*n.config.ElectionTimeout || !hasQuorum(members, mayAgree)) {
		c.proof, c.isDifferenceUnsafe = ProofDisputed, true
	}
}

// hasSameChecksum counts a member of another version, which may encode the same state differently, as agreeing.
func (n *Node) hasSameChecksum(member *replicapb.Member) bool {
	name := member.GetName()
	if peerStatus := n.getRecentPeerStatus(name); name == n.config.Name || peerStatus != nil && peerStatus.GetVersion() != n.config.Version {
		return member.GetVoterId() != raft.None
	}
	return n.checksums.latest != nil && bytes.Equal(n.getComparableChecksum(name), n.checksums.latest.GetValue())
}

// compareEffects does nothing unless this node has the hash of the entry that the peer has applied last.
func (n *Node) compareEffects(name string) {
	c, peerStatus := &n.checksums, n.getRecentPeerStatus(name)
	other := peerStatus.GetEffectHash()
	count, ownCount := other.GetEntryCount(), c.effects.GetEntryCount()
	if count == 0 || count > ownCount || ownCount-count >= effectHashCount || other.GetProposalId() != c.effects.GetProposalId() ||
		peerStatus.GetVersion() != n.config.Version || c.effectHashes[count%effectHashCount] == other.GetValue() {
		return
	}
	if c.mismatchProposalID != other.GetProposalId() {
		c.effectMismatchNames = nil
	}
	if !slices.Contains(c.effectMismatchNames, name) {
		c.effectMismatchNames, c.mismatchProposalID = append(c.effectMismatchNames, name), other.GetProposalId()
		n.recordDifference(name, "the effects of entries differ: %s has the hash %x, and this member has %x", other.GetValue(), c.effectHashes[count%effectHashCount])
	}
}

func (n *Node) recordDifference(name, format string, other, own any) {
	n.config.Logger.Errorf(format, name, other, own)
	c := &n.checksums
	c.isDifferenceUnsafe = len(n.ListUnsafeDifferences()) > 0 || !n.isProvenFollower(name)
	if c.differingNames = n.ListDifferingNames(); !slices.Contains(c.differingNames, name) {
		c.differingNames = append(c.differingNames, name)
	}
	if c.differedAt = n.now; !c.awaitsVerdict {
		c.awaitsVerdict, c.verdictStart = true, n.now
	}
	c.mismatchCount++
}

// isProvenFollower reports whether the peer has confirmed a checksum of this node's state that was requested after it had last been the leader.
func (n *Node) isProvenFollower(name string) bool {
	agreedAt, hasAgreed := n.checksums.agreedAt[name]
	ledAt, hasLed := n.checksums.ledAt[name]
	return hasAgreed && (!hasLed || agreedAt-ledAt > verdictTimeouts*n.config.ElectionTimeout)
}

// getComparableChecksum returns nil unless the peer has reported a checksum for the same proposal and version.
func (n *Node) getComparableChecksum(name string) []byte {
	p := n.peers.find(name)
	if p == nil || n.checksums.latest == nil || p.peerStatus.GetVersion() != n.config.Version {
		return nil
	}
	if checksum := p.peerStatus.GetStateChecksum(); checksum.GetProposalId() == n.checksums.latest.GetProposalId() {
		return checksum.GetValue()
	}
	return nil
}
