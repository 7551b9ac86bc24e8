package consensus

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestInvalidMembershipChangesAreRefused(t *testing.T) {
	s := newScenario(t, 3)
	leader, follower := s.leader.process, s.followers[0]
	assert.ErrorIs(t, follower.process.AddMember("D", "D:7000"), ErrNotLeader)
	assert.ErrorContains(t, leader.AddMember("", "D:7000"), `member name ""`)
	assert.ErrorContains(t, leader.AddMember("D", "D"), `address "D"`)
	assert.ErrorIs(t, leader.AddMember("D", follower.getAddress()), ErrInvalidChange)
	assert.ErrorIs(t, leader.AddMember(follower.name, "D:7000"), ErrInvalidChange)

	s.kill(follower)
	s.runFor(4 * electionTimeout)
	assert.ErrorContains(t, leader.RemoveMember(s.followers[1].name), "not a majority")
	assert.Len(t, leader.GetStatus().Members, 3)
}

func TestVoterIsNotRemovedBeforeItsReplacementVotes(t *testing.T) {
	s := newScenario(t, 3)
	added := &machine{name: "D", maxWriteLatency: stepInterval}
	s.machines = append(s.machines, added)
	s.start(added)
	s.kill(added)
	leader, removed := s.leader.process, s.followers[0].name
	s.waitUntil("D is a member", func() bool { return leader.AddMember(added.name, added.getAddress()) == nil })
	assert.ErrorContains(t, leader.RemoveMember(removed), "member D has no vote yet")

	s.start(added)
	s.waitUntil("the voter is removed", func() bool {
		require.GreaterOrEqual(t, len(buildConfState(s.checker.configuration).Voters), 3)
		return leader.RemoveMember(removed) == nil
	})
	s.waitUntilHealthy()
}

func TestProposalsPastTheLimitAreRefused(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.writer.isActive = true
	require.NoError(t, s.leader.process.Propose(s.leader.process.leadership.Term, make([]byte, maxUnappliedBytes)))
	assert.ErrorIs(t, s.leader.process.Propose(s.leader.process.leadership.Term, []byte("x")), ErrOverloaded)
}

func TestReadInProgressEndsWhenTheLastFollowerIsRemoved(t *testing.T) {
	s := newScenario(t, 2)
	leader, follower := s.leader.process, s.followers[0]
	require.ErrorIs(t, leader.RemoveMember(follower.name), ErrChangePending)
	s.waitUntil("the follower holds the change", func() bool {
		return follower.process.log.hasUncommittedConfiguration() && follower.process.isWriterIdle()
	})
	// The follower's acknowledgement is on its way, and it gets no later heartbeat.
	s.blockLinks([]*machine{s.leader}, []*machine{follower})
	round, err := leader.RequestRead()
	require.NoError(t, err)
	require.Len(t, leader.applier.configuration.GetMembers(), 2)
	s.waitUntil("the read is confirmed", func() bool { return leader.Node.reads.confirmedRound >= round })
	assert.Len(t, leader.applier.configuration.GetMembers(), 1)
}

func TestFollowerCatchesUpAfterEntriesLeaveMemory(t *testing.T) {
	s := newScenario(t, 3)
	s.kill(s.followers[0])
	log := s.leader.process.log
	followerIndex := log.getLast().GetIndex()
	for writeCount := 0; log.getDroppedIndex() <= max(followerIndex, log.snapshot.GetLast().GetIndex()); writeCount++ {
		require.Less(t, writeCount, 200, "entries after the snapshot leave memory")
		s.write()
	}
	s.start(s.followers[0])
	s.waitUntil("the follower has applied the log", func() bool {
		return s.followers[0].process.applier.appliedIndex == log.getLast().GetIndex()
	})
}

func TestEntriesForASlowFollowerStayInMemoryUpToABound(t *testing.T) {
	s := newScenario(t, 3)
	log, follower := s.leader.process.log, s.followers[0]
	s.network.isHeld = func(p packet) bool { return p.To == follower.name && p.Raft.GetType() == raftpb.MsgApp }
	followerIndex := log.getLast().GetIndex()
	entriesPerSnapshot := s.snapshotLogBytes / entryOverheadBytes
	for range 2 * entriesPerSnapshot {
		s.write()
	}
	assert.LessOrEqual(t, log.getDroppedIndex(), followerIndex)
	for range 2 * entriesPerSnapshot {
		s.write()
	}
	assert.Greater(t, log.getDroppedIndex(), followerIndex)
}

func TestReelectedLeaderRefusesProposalsOfItsEarlierTerm(t *testing.T) {
	s := newScenario(t, 3)
	leader, endedTerm := s.leader.process, s.leader.process.leadership.Term
	for _, follower := range s.followers {
		follower.process.Drain()
	}
	s.partition([]*machine{s.leader})
	s.waitUntil("the leader steps down", func() bool { return !leader.leadership.IsLeader })
	s.healNetwork()
	s.waitUntil("it leads again", func() bool { return leader.leadership.IsLeader })
	assert.ErrorIs(t, leader.Propose(endedTerm, []byte("x")), ErrNotLeader)
	assert.NoError(t, leader.Propose(leader.leadership.Term, []byte("x")))
}
