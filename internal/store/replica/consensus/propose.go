package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxUnappliedBytes bounds proposals that are accepted and not yet applied. A
// single larger proposal is accepted when there are no others.
const maxUnappliedBytes = 128 << 20

// proposalState lasts for one term of leadership.
type proposalState struct {
	// isServing is set once this leader has applied an entry of its own term.
	isServing bool
	// held is the next group commit.
	held           []*raftpb.Entry
	unappliedBytes int
	// isPaced is set from each batch until ReleaseBatch.
	isPaced        bool
	failoverLimits [3]failoverLimit
}

// Propose accepts data for the log if this node leads in term, so that no work of an
// ended term reaches the log after the node is elected again. If it returns an error, data was not appended.
func (n *Node) Propose(term uint64, data []byte) error {
	if len(data) == 0 {
		return errors.New("proposal data is empty")
	}
	p, entry := &n.proposals, &raftpb.Entry{Data: data}
	if !p.isServing || term != n.log.hardState.GetTerm() || n.election.isTransferring {
		return ErrNotLeader
	}
	if p.unappliedBytes > 0 && p.unappliedBytes+getEntryBytes(entry) > maxUnappliedBytes {
		return ErrOverloaded
	}
	p.held = append(p.held, entry)
	p.unappliedBytes += getEntryBytes(entry)
	n.chargeFailoverLimits(len(data))
	if !p.isPaced {
		n.advance()
	}
	return nil
}

// IsHoldingProposals reports whether proposals wait for ReleaseBatch. They do after
// each batch, so the caller can limit the rate of batches more finely than in ticks.
func (n *Node) IsHoldingProposals() bool {
	return n.proposals.isPaced && len(n.proposals.held) > 0
}

// GetHeldBytes returns the data of the proposals that wait for the next group commit.
func (n *Node) GetHeldBytes() int {
	return getDataBytes(n.proposals.held)
}

// GetEntryBytes returns the data of the message's entries.
func (m Message) GetEntryBytes() int {
	return getDataBytes(m.Raft.GetEntries())
}

func getDataBytes(entries []*raftpb.Entry) (sizeBytes int) {
	for _, entry := range entries {
		sizeBytes += len(entry.GetData())
	}
	return sizeBytes
}

// ReleaseBatch allows the next batch of proposals.
func (n *Node) ReleaseBatch() {
	n.proposals.isPaced = false
	n.advance()
}

// flushProposals appends the held proposals once the disk is free, so that the
// network carries one append per fsync. It reports whether it appended any.
func (n *Node) flushProposals() bool {
	return !n.proposals.isPaced && n.isWriterIdle() && n.appendHeldProposals()
}

// appendHeldProposals holds back while a membership change is uncommitted. Every
// append with later proposals then tells its receiver of that commit, so a node
// that takes itself for a learner never holds a vote's worth of client data.
func (n *Node) appendHeldProposals() bool {
	p := &n.proposals
	if len(p.held) == 0 || n.log.hasUncommittedConfiguration() {
		return false
	}
	// Raft drops proposals during a transfer and after a step down.
	if n.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &n.raftID, Entries: p.held}) != nil {
		return false
	}
	p.held, p.isPaced = nil, true
	return true
}

func (n *Node) observeApplied(entries []*raftpb.Entry) {
	if n.role != raft.StateLeader {
		return
	}
	for _, entry := range entries {
		if entry.GetTerm() != n.log.hardState.GetTerm() {
			continue
		}
		n.proposals.isServing = true
		if IsProposal(entry) {
			n.proposals.unappliedBytes -= getEntryBytes(entry)
		}
	}
}

// ListReplicatingVoters returns the other voters to which a leader streams its entries, and how many of them a commit needs.
func (n *Node) ListReplicatingVoters() (names []string, requiredCount int) {
	if n.role != raft.StateLeader {
		return nil, 0
	}
	voterCount := 0
	for _, member := range n.applier.configuration.GetMembers() {
		if member.GetVoterId() == raft.None {
			continue
		}
		voterCount++
		if member.GetVoterId() != n.raftID && n.getProgress(member.GetVoterId()).State == tracker.StateReplicate {
			names = append(names, member.GetName())
		}
	}
	return names, voterCount / 2
}
