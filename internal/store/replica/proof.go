package replica

import (
	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
	"github.com/veltra-depots/ampgrant/internal/store/replica/disk"
	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// Proof says what the other members have shown of this node's state machine.
type Proof = consensus.Proof

// See package consensus.
const (
	ProofPending  = consensus.ProofPending
	ProofVerified = consensus.ProofVerified
	ProofDisputed = consensus.ProofDisputed
)

// GetProof takes no lock.
func (r *Replica) GetProof() Proof {
	return Proof(r.proof.Load())
}

// RecordChecksum takes the checksum of the state machine after the proposal with this id, unless isCurrent, which runs
// with the core locked, says that a snapshot has replaced that state. If a majority reports another one, Run discards the data and returns ErrDiverged.
func (r *Replica) RecordChecksum(proposalID uint64, checksum []byte, isCurrent func() bool) {
	r.update(func() {
		if isCurrent() {
			r.core.RecordChecksum(&replicapb.StateChecksum{ProposalId: proposalID, Value: checksum})
		}
	})
}

// RecordEffects is consensus.Node.RecordEffects. The state machine calls it from Apply.
func (r *Replica) RecordEffects(proposalID uint64, hashes []uint64) {
	r.update(func() { r.core.RecordEffects(proposalID, hashes) })
}

// ForgetChecksums withdraws the proof. The state machine calls it from Restore.
func (r *Replica) ForgetChecksums() {
	r.update(r.core.ForgetChecksums)
}

// GetComparison reports whether a member lacks its proof, and has the result of consensus.Node.ListUnsafeDifferences.
func (r *Replica) GetComparison() (needsChecksum bool, differingNames []string) {
	r.update(func() { needsChecksum, differingNames = r.core.NeedsChecksum(), r.core.ListUnsafeDifferences() })
	return needsChecksum, differingNames
}

// ClearDifferingNames follows the application of an entry that reports a divergence.
func (r *Replica) ClearDifferingNames() {
	r.update(r.core.ClearDifferingNames)
}

// ReplayDiscarded applies the log that a member has discarded as diverged. The member may be running.
func ReplayDiscarded(dataDirectory string, stateMachine StateMachine) error {
	directory := disk.OpenQuarantine(dataDirectory)
	stored, err := directory.Read()
	if err != nil {
		return err
	}
	if stored.Snapshot == nil {
		return ErrEmpty
	}
	// The stored commit index may lag, and the entries beyond it have probably been acknowledged.
	return replayLog(directory, stored.Snapshot.GetLast().GetIndex(), stored.Entries, stateMachine)
}
