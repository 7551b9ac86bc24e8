package consensus

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

func TestLateMemberCountsAMismatchBeforeTheDivergedOneStops(t *testing.T) {
	s := newScenario(t, 3)
	diverged, late := s.followers[0].process, s.followers[1].process
	diverged.RecordChecksum(&replicapb.StateChecksum{ProposalId: 1, Value: []byte("wrong")})
	s.leader.process.RecordChecksum(&replicapb.StateChecksum{ProposalId: 1, Value: []byte("right")})
	s.runFor(2 * electionTimeout)
	late.RecordChecksum(&replicapb.StateChecksum{ProposalId: 1, Value: []byte("right")})
	assert.NoError(t, late.CompareChecksums())
	assert.Equal(t, 1, late.GetStatus().ChecksumMismatchCount)
	s.runFor(2 * heartbeatInterval)
	assert.ErrorIs(t, diverged.CompareChecksums(), ErrDiverged)
}

// comparingScenario has members that need a proof.
type comparingScenario struct{ *scenario }

func newComparingScenario(t *testing.T, memberCount int) comparingScenario {
	s := comparingScenario{newScenario(t, memberCount)}
	for _, m := range s.machines {
		m.process.config.ComparesStates = true
	}
	return s
}

// recordChecksums gives a value to each of the first machines.
func (s comparingScenario) recordChecksums(proposalID uint64, values ...string) {
	for index, value := range values {
		s.machines[index].process.RecordEffects(proposalID, nil)
		s.machines[index].process.RecordChecksum(&replicapb.StateChecksum{ProposalId: proposalID, Value: []byte(value)})
	}
}

// listProofs returns each machine's after one exchange of peer statuses.
func (s comparingScenario) listProofs() (proofs []Proof) {
	s.runFor(3 * heartbeatInterval)
	for _, m := range s.machines {
		assert.NoError(s.t, m.process.CompareChecksums())
		proofs = append(proofs, m.process.GetProof())
	}
	return proofs
}

func TestProofNeedsAMajority(t *testing.T) {
	assert.Equal(t, []Proof{ProofVerified}, newComparingScenario(t, 1).listProofs())

	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a")
	assert.Equal(t, []Proof{ProofPending, ProofPending, ProofPending}, s.listProofs())
	assert.NotEmpty(t, s.machines[0].process.GetStatus().Problem)
	s.recordChecksums(2, "a", "b")
	assert.Equal(t, []Proof{ProofDisputed, ProofDisputed, ProofPending}, s.listProofs())
	assert.Equal(t, []string{"B"}, s.machines[0].process.ListDifferingNames())
	s.recordChecksums(3, "a", "b", "a")
	assert.Equal(t, []Proof{ProofVerified, ProofDisputed, ProofVerified}, s.listProofs())
	assert.Empty(t, s.machines[0].process.GetStatus().Problem)
}

func TestProofOutlastsAFailoverButNotASnapshot(t *testing.T) {
	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a", "a", "a")
	s.listProofs()
	s.leader.process.Drain()
	s.measureFailover()
	assert.Equal(t, []Proof{ProofVerified, ProofVerified, ProofVerified}, s.listProofs())
	assert.False(t, s.findLeader().process.NeedsChecksum())

	s.machines[0].process.ForgetChecksums()
	assert.Equal(t, []Proof{ProofPending, ProofVerified, ProofVerified}, s.listProofs())
	assert.True(t, s.findLeader().process.NeedsChecksum())
}

func TestDifferentEffectsAreDisputedUntilALaterChecksum(t *testing.T) {
	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a", "a", "a")
	s.listProofs()
	// Members apply entries in different batches, and at different times.
	s.machines[0].process.RecordEffects(1, []uint64{1, 2, 3, 4})
	s.machines[1].process.RecordEffects(1, []uint64{1})
	s.machines[1].process.RecordEffects(1, []uint64{2})
	assert.Equal(t, []Proof{ProofVerified, ProofVerified, ProofVerified}, s.listProofs())

	s.machines[1].process.RecordEffects(1, []uint64{9})
	s.listProofs()
	s.runFor(verdictTimeouts * electionTimeout)
	assert.Equal(t, []Proof{ProofDisputed, ProofVerified, ProofVerified}, s.listProofs())
	s.recordChecksums(1, "a")
	assert.Equal(t, ProofDisputed, s.listProofs()[0], "that checksum is from before the difference")
	assert.True(t, s.machines[0].process.NeedsChecksum())
	s.recordChecksums(2, "a", "b", "a")
	assert.Equal(t, []Proof{ProofVerified, ProofDisputed, ProofVerified}, s.listProofs())
}

func TestOutvotedFollowerLeavesTheProofIntact(t *testing.T) {
	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a", "a", "a")
	s.listProofs()
	leader, diverged, other := s.leader.process, s.followers[0].process, s.followers[1].process
	leader.RecordEffects(1, []uint64{1})
	diverged.RecordEffects(1, []uint64{9})
	s.listProofs()
	assert.Equal(t, ProofVerified, leader.GetProof())
	assert.True(t, leader.NeedsChecksum())

	for node, value := range map[*process]string{leader: "a", diverged: "b", other: "a"} {
		node.RecordEffects(2, nil)
		node.RecordChecksum(&replicapb.StateChecksum{ProposalId: 2, Value: []byte(value)})
	}
	s.listProofs()

	assert.Equal(t, []Proof{ProofVerified, ProofDisputed}, []Proof{leader.GetProof(), diverged.GetProof()})
	assert.Empty(t, leader.ListUnsafeDifferences())
	assert.Empty(t, other.ListUnsafeDifferences())
}

func TestDivergedLeaderIsDisputedAtOnceAndReportedByItsSuccessor(t *testing.T) {
	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a", "a", "a")
	s.listProofs()
	s.leader.process.RecordEffects(1, []uint64{9})
	for _, follower := range s.followers {
		follower.process.RecordEffects(1, []uint64{1})
	}

	s.listProofs()

	assert.Equal(t, ProofDisputed, s.leader.process.GetProof())
	assert.Equal(t, []string{s.leader.name}, s.followers[0].process.ListUnsafeDifferences())
}

func TestFollowerThatNobodyCanOutvoteIsDisputedAtOnce(t *testing.T) {
	s := newComparingScenario(t, 3)
	s.recordChecksums(1, "a", "a", "a")
	s.listProofs()
	s.kill(s.followers[1])
	s.runFor(2 * electionTimeout)
	s.leader.process.RecordEffects(1, []uint64{1})
	s.followers[0].process.RecordEffects(1, []uint64{9})

	s.runFor(3 * heartbeatInterval)

	assert.NoError(t, s.leader.process.CompareChecksums())
	assert.Equal(t, ProofDisputed, s.leader.process.GetProof())
	assert.NotEmpty(t, s.leader.process.ListUnsafeDifferences())
}
