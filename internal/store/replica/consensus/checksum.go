package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// ErrDiverged reports that this node's state machine is not that of the majority.
var ErrDiverged = errors.New("the state of this member has diverged")

type checksumState struct {
	latest     *replicapb.StateChecksum
	recordedAt time.Duration
	// isMismatchCounted is set once mismatchCount includes latest.
	isMismatchCounted bool
	mismatchCount     int
}

// RecordChecksum makes the peer statuses carry checksum, in place of the previous one.
func (n *Node) RecordChecksum(checksum *replicapb.StateChecksum) {
	n.checksums = checksumState{latest: checksum, recordedAt: n.now, mismatchCount: n.checksums.mismatchCount}
}

// CompareChecksums returns ErrDiverged if a majority of the voters agrees on another
// checksum than this node's. Without such a majority nothing shows which node is wrong,
// and the mismatch is only counted and logged.
func (n *Node) CompareChecksums() error {
	c := &n.checksums
	if c.latest == nil {
		return nil
	}
	members := n.log.getCommittedConfiguration().GetMembers()
	for _, member := range members {
		other := n.getComparableChecksum(member)
		if other == nil || bytes.Equal(other, c.latest.GetValue()) {
			continue
		}
		if !c.isMismatchCounted {
			c.isMismatchCounted = true
			c.mismatchCount++
			n.config.Logger.Errorf("state checksums differ: %s has %x, and this member has %x", member.GetName(), other, c.latest.GetValue())
		}
		// The wait lets the peers count the mismatch before this node stops.
		if n.now-c.recordedAt >= n.config.ElectionTimeout && hasQuorum(members, func(voter *replicapb.Member) bool { return slices.Equal(n.getComparableChecksum(voter), other) }) {
			return fmt.Errorf("%w: its checksum is %x, and that of the majority is %x", ErrDiverged, c.latest.GetValue(), other)
		}
	}
	return nil
}

// getComparableChecksum returns nil unless the peer has reported a checksum for the
// same proposal. Another version may encode the same state differently.
func (n *Node) getComparableChecksum(member *replicapb.Member) []byte {
	p := n.peers.find(member.GetName())
	if p == nil || p.peerStatus.GetVersion() != n.config.Version {
		return nil
	}
	if checksum := p.peerStatus.GetStateChecksum(); checksum.GetProposalId() == n.checksums.latest.GetProposalId() {
		return checksum.GetValue()
	}
	return nil
}
