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
