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
	ProofDisputed
)

const (
	// effectHashCount is how many entries a peer may lag and still be compared: about 2 s at the peak.
	effectHashCount = 1 << 14
	// differenceTimeouts is how long, in election timeouts, a node remembers a difference for a term of its own.
	differenceTimeouts = 40
)

type checksumState struct {
	proof      Proof
	latest     *replicapb.StateChecksum
	recordedAt time.Duration
	// isMismatchCounted is set once mismatchCount includes latest.
	isMismatchCounted bool
	mismatchCount     int

	// effects is the latest hash since a checksum's proposal, and effectHashes has the recent ones, indexed by their entry count.
	effects      *replicapb.EffectHash
	effectHashes []uint64
	// hasEffectMismatch is set until the checksum of a later proposal than mismatchProposalID, which alone can clear this node.
	hasEffectMismatch  bool
	mismatchProposalID uint64

	differingNames []string
	differedAt     time.Duration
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
	c.latest, c.recordedAt, c.isMismatchCounted = checksum, n.now, false
	if id := checksum.GetProposalId(); id != c.mismatchProposalID && id == c.effects.GetProposalId() {
		c.hasEffectMismatch = false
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
	c.proof, c.latest, c.effects, c.hasEffectMismatch = ProofPending, nil, nil, false
}

// NeedsChecksum reports whether this node or a peer that has caught up lacks its proof.
func (n *Node) NeedsChecksum() bool {
	return n.GetProof() != ProofVerified || slices.ContainsFunc(n.applier.configuration.GetMembers(), func(member *replicapb.Member) bool {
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

// ClearDifferingNames follows the application of an entry that reports a divergence.
func (n *Node) ClearDifferingNames() {
	n.checksums.differingNames = nil
}

// CompareChecksums updates the proof. It returns ErrDiverged if a majority of the voters agrees on another
// checksum than this node's. Without such a majority nothing shows which node is wrong.
func (n *Node) CompareChecksums() error {
	c, members := &n.checksums, n.log.getCommittedConfiguration().GetMembers()
	for _, member := range members {
		n.compareEffects(member.GetName())
	}
	isOnlyVoter := n.isVoter() && hasQuorum(members, func(voter *replicapb.Member) bool { return voter.GetName() == n.config.Name })
	if c.latest == nil && !isOnlyVoter {
		return nil
	}
	for _, member := range members {
		other := n.getComparableChecksum(member.GetName())
		if other == nil || bytes.Equal(other, c.latest.GetValue()) {
			continue
		}
		if !c.isMismatchCounted {
			c.isMismatchCounted = true
			n.recordDifference(member.GetName(), "state checksums differ: %s has %x, and this member has %x", other, c.latest.GetValue())
		}
		// The wait lets the peers count the mismatch before this node stops.
		if n.now-c.recordedAt >= n.config.ElectionTimeout && hasQuorum(members, func(voter *replicapb.Member) bool {
			return slices.Equal(n.getComparableChecksum(voter.GetName()), other)
		}) {
			return fmt.Errorf("%w: its checksum is %x, and that of the majority is %x", ErrDiverged, c.latest.GetValue(), other)
		}
	}
	if c.proof != ProofVerified && !c.hasEffectMismatch && hasQuorum(members, n.hasSameChecksum) {
		c.proof, n.peers.nextPeerStatusTime = ProofVerified, n.now
	}
	return nil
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
	if !c.hasEffectMismatch || c.mismatchProposalID != other.GetProposalId() {
		c.hasEffectMismatch, c.mismatchProposalID = true, other.GetProposalId()
		n.recordDifference(name, "the effects of entries differ: %s has the hash %x, and this member has %x", other.GetValue(), c.effectHashes[count%effectHashCount])
	}
}

func (n *Node) recordDifference(name, format string, other, own any) {
	n.config.Logger.Errorf(format, name, other, own)
	c := &n.checksums
	if c.differingNames = n.ListDifferingNames(); !slices.Contains(c.differingNames, name) {
		c.differingNames = append(c.differingNames, name)
	}
	c.proof, c.differedAt = ProofDisputed, n.now
	c.mismatchCount++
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
