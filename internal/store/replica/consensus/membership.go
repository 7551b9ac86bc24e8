package consensus

import (
	"errors"
	"fmt"
	"net"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

const (
	// MaxMemberCount is the most members that a cluster can have.
	MaxMemberCount = 9
	maxNameBytes   = 128
)

var (
	// ErrInvalidChange reports a membership change that was refused.
	ErrInvalidChange = errors.New("invalid membership change")
	// ErrChangePending reports that a membership change is not committed yet.
	// The call must be repeated until it returns something else.
	ErrChangePending = errors.New("a membership change is in progress")
)

// ValidateMember checks the syntax of a member's name and address.
func ValidateMember(name, address string) error {
	if name == "" || len(name) > maxNameBytes {
		return fmt.Errorf("member name %q must have 1 to %d bytes", name, maxNameBytes)
	}
	if host, port, err := net.SplitHostPort(address); err != nil || host == "" || port == "" {
		return fmt.Errorf("address %q of member %s must be HOST:PORT", address, name)
	}
	return nil
}

// AddMember returns nil once name is a member at address. The member has no Raft
// ID at first; it gets one, and then a vote, like any node with an empty disk.
func (n *Node) AddMember(name, address string) error {
	if err := ValidateMember(name, address); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidChange, err)
	}
	if err := n.checkReadyForChange(); err != nil {
		return err
	}
	configuration := n.applier.configuration
	for _, member := range configuration.GetMembers() {
		if member.GetName() == name && member.GetAddress() == address {
			return nil
		}
		if member.GetName() == name || member.GetAddress() == address {
			return fmt.Errorf("%w: member %s already exists at address %s", ErrInvalidChange, member.GetName(), member.GetAddress())
		}
	}
	if len(configuration.GetMembers()) >= MaxMemberCount {
		return fmt.Errorf("%w: adding %s exceeds the limit of %d members", ErrInvalidChange, name, MaxMemberCount)
	}
	n.proposeMembers(putMember(configuration, &replicapb.Member{Name: name, Address: address}))
	return ErrChangePending
}

// RemoveMember returns nil once name is not a member. A leader that is asked to
// remove itself transfers leadership instead. ProbeRemoval comes first.
func (n *Node) RemoveMember(name string) error {
	if err := n.checkReadyForChange(); err != nil {
		return err
	}
	if !n.IsMember(name) {
		return nil
	}
	remaining := removeMember(n.applier.configuration, name)
	if err := n.checkRemoval(name, remaining); err != nil {
		return err
	}
	if name != n.config.Name {
		n.proposeMembers(remaining)
	} else if successor := n.findSuccessor(); successor != nil {
		n.transferLeadership(successor)
	}
	return ErrChangePending
}

// RemovalProbe is the state of ProbeRemoval between calls. It starts as the zero value.
type RemovalProbe struct {
	entry     *replicapb.EntryID
	startTime time.Duration
}

// ProbeRemoval returns nil once a majority of the voters other than name has stored a new
// entry. A peer status does not show that: its sender's disk may hang, or it may receive nothing.
func (n *Node) ProbeRemoval(name string, probe *RemovalProbe) error {
	if err := n.checkReadyForChange(); err != nil || findMember(n.applier.configuration, name).GetVoterId() == raft.None {
		return err
	}
	remaining := removeMember(n.applier.configuration, name)
	if err := n.checkRemoval(name, remaining); err != nil {
		return err
	}
	if probe.entry.GetTerm() != n.log.hardState.GetTerm() {
		requireSuccess("propose an empty entry", n.raft.Propose(nil))
		n.advance()
		*probe = RemovalProbe{entry: n.log.getLast(), startTime: n.now}
	}
	switch {
	case hasQuorum(remaining, func(member *replicapb.Member) bool {
		return n.getProgress(member.GetVoterId()).Match >= probe.entry.GetIndex()
	}):
		return nil
	case n.now-probe.startTime < n.getStallTimeout():
		return ErrChangePending
	}
	return fmt.Errorf("%w: without %s, the voters that store an entry within %v are not a majority", ErrInvalidChange, name, n.getStallTimeout())
}

// checkRemoval keeps a removal from leaving the cluster one failure away from
// having no quorum for good.
func (n *Node) checkRemoval(name string, remaining []*replicapb.Member) error {
	if findMember(n.applier.configuration, name).GetVoterId() == raft.None {
		return nil
	}
	isGone := n.config.FollowsRemovals && name != n.config.Name && n.getRecentPeerStatus(name) == nil
	for _, member := range remaining {
		if member.GetVoterId() != raft.None || isGone {
			continue
		}
		if n.getRecentPeerStatus(member.GetName()) != nil {
			return ErrChangePending
		}
		return fmt.Errorf("%w: member %s has no vote yet; start it or remove it before removing %s", ErrInvalidChange, member.GetName(), name)
	}
	isLive := func(member *replicapb.Member) bool {
		return member.GetName() == n.config.Name || isLiveVoter(member, n.getRecentPeerStatus(member.GetName()))
	}
	if !hasQuorum(remaining, isLive) {
		return fmt.Errorf("%w: without %s, the healthy voters are not a majority", ErrInvalidChange, name)
	}
	return nil
}

// IsMember reports whether the committed configuration has the named member.
func (n *Node) IsMember(name string) bool {
	return findMember(n.log.getCommittedConfiguration(), name) != nil
}

func (n *Node) checkReadyForChange() error {
	if !n.proposals.isServing {
		return ErrNotLeader
	}
	if n.election.isTransferring || n.log.hasUncommittedConfiguration() ||
		n.applier.appliedIndex < n.log.getCommittedConfiguration().GetIndex() {
		return ErrChangePending
	}
	return nil
}

// reconcileMembers takes one step toward a configuration in which every member
// votes under the ID that it runs with. Each step changes at most one voter.
func (n *Node) reconcileMembers() {
	if n.checkReadyForChange() != nil {
		return
	}
	if next := n.findMemberUpdate(); next != nil {
		n.config.Logger.Warningf("changing member %s to voter ID %x and learner ID %x", next.GetName(), next.GetVoterId(), next.GetLearnerId())
		n.proposeMembers(putMember(n.applier.configuration, next))
	}
}

func (n *Node) findMemberUpdate() *replicapb.Member {
	members := n.applier.configuration.GetMembers()
	// An old ID is removed before the new one is promoted: with both as voters,
	// one more restart of that node would cost two votes. The promotion follows
	// even if the learner has failed, so that quorums never shrink by two.
	for _, member := range members {
		if member.GetIsPromotionDue() {
			return buildMember(member, member.GetLearnerId(), raft.None)
		}
	}
	for _, member := range members {
		if next := n.getNextMemberState(member); next != nil {
			return next
		}
	}
	return nil
}

// getNextMemberState returns member after its next step, or nil if there is none.
func (n *Node) getNextMemberState(member *replicapb.Member) *replicapb.Member {
	runningID := n.raftID
	if member.GetName() != n.config.Name {
		runningID = getRunningID(n.getRecentPeerStatus(member.GetName()))
	}
	voterID, learnerID := member.GetVoterId(), member.GetLearnerId()
	switch {
	case runningID == raft.None, runningID == voterID && learnerID == raft.None:
		return nil
	case runningID == voterID:
		return buildMember(member, voterID, raft.None)
	case runningID != learnerID:
		return buildMember(member, voterID, runningID)
	case !n.isCaughtUp(learnerID):
		return nil
	case voterID == raft.None:
		return buildMember(member, learnerID, raft.None)
	default:
		next := buildMember(member, raft.None, learnerID)
		next.IsPromotionDue = true
		return next
	}
}

func buildMember(member *replicapb.Member, voterID, learnerID uint64) *replicapb.Member {
	return &replicapb.Member{Name: member.GetName(), Address: member.GetAddress(), VoterId: voterID, LearnerId: learnerID}
}

func (n *Node) proposeMembers(members []*replicapb.Member) {
	requireSuccess("propose configuration", n.raft.ProposeConfChange(encodeConfiguration(members)))
	n.advance()
}

// isCaughtUp reports whether raftID holds what was committed maxLagPeerStatusCount peer
// statuses ago. Under steady writes, a distant member never acknowledges the newest entries.
func (n *Node) isCaughtUp(raftID uint64) bool {
	return n.getProgress(raftID).Match >= max(n.peers.recentCommitIndices[maxLagPeerStatusCount-1], n.applier.configuration.GetIndex())
}

func (n *Node) getProgress(raftID uint64) tracker.Progress {
	var result tracker.Progress
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == raftID {
			result = progress
		}
	})
	return result
}
