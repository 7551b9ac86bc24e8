package storeclient

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestRevocationsOutlastAnUnconfirmedRestore(t *testing.T) {
	newStatus := func(generationRevision, revision uint64, fingerprints ...uint64) *wire.MemberStatus {
		return &wire.MemberStatus{LeaderTerm: 1, UnconfirmedGenerationRevision: generationRevision, RevocationRevision: revision, RevokedTokenFingerprints: fingerprints}
	}
	for name, test := range map[string]struct {
		statuses []*wire.MemberStatus
		expected []uint64
	}{
		"repeated":  {[]*wire.MemberStatus{newStatus(0, 10, 1), newStatus(100, 100), newStatus(100, 101, 2)}, []uint64{1, 2}},
		"abandoned": {[]*wire.MemberStatus{newStatus(0, 10, 1), newStatus(100, 100), newStatus(0, 11, 1, 3)}, []uint64{1, 3}},
		"confirmed": {[]*wire.MemberStatus{newStatus(0, 10, 1), newStatus(0, 102, 1, 4), newStatus(100, 101), newStatus(0, 11)}, []uint64{1, 4}},
	} {
		var memory revocationMemory
		last := newStatus(200, 200)
		for _, status := range append(test.statuses, last, last) {
			memory.recordStatus(status)
		}
		lost := memory.getLostRevocations(last)
		assert.Equal(t, test.expected, lost.TokenFingerprints, name)
		assert.Less(t, lost.Revision, last.UnconfirmedGenerationRevision, name)
	}
}

func TestListOfARestartedNodeRanksBelowThatOfARunningOne(t *testing.T) {
	var running, restarted revocationMemory
	running.recordStatus(&wire.MemberStatus{RevocationRevision: 10})
	for _, revision := range []uint64{100, 200} {
		status := &wire.MemberStatus{UnconfirmedGenerationRevision: revision, RevocationRevision: revision, RevokedKeyIds: [][]byte{{1}, {2}}}
		status.RecoveredRevision, status.LaterKeyIds = 5, [][]byte{{1}}
		running.recordStatus(status)
		restarted.recordStatus(status)
	}
	assert.Less(t, restarted.lost.Revision, running.lost.Revision)
	assert.EqualValues(t, 100, restarted.lost.UnconfirmedRevision)
	assert.Equal(t, [][]byte{{1}}, restarted.lost.UnconfirmedKeyIds, "the other key is from the backup")
	assert.EqualValues(t, 5, restarted.lost.Revision)
	assert.Contains(t, restarted.lost.KeyIds, []byte{2})
}
