package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
)

// runOldDiskSchedule commits a write on A and B while C is down, rolls B back,
// and starts B and C with A down.
func (s *scenario) runOldDiskSchedule(isMarkLost bool) {
	a, b, c := s.leader, s.followers[0], s.followers[1]
	backup := b.disk
	s.kill(c)
	s.write()
	s.kill(a)
	s.replaceDisk(b, backup)
	if isMarkLost {
		s.cutPower(b)
	}
	s.start(b, c)
}

func TestOldDiskWaitsForTheNodeWithTheWrite(t *testing.T) {
	for name, isMarkLost := range map[string]bool{"mark kept": false, "mark lost": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			s.runOldDiskSchedule(isMarkLost)
			s.requireNoLeader()
			status := s.followers[0].process.GetStatus()
			assert.Equal(t, "recovering", status.State)
			assert.Equal(t, []string{s.leader.name}, status.WaitingFor)

			s.start(s.leader)
			s.write()
			s.waitUntilHealthy()
		})
	}
}

func TestOldDiskLosesTheWriteWithoutRecovery(t *testing.T) {
	s := newScenario(t, 3)
	s.bypassRecovery = true
	s.runOldDiskSchedule(true)
	s.runFor(healTimeout)
	assert.ErrorIs(t, s.checker.violation, errWriteLost)
}

// After all have reported, the only node with the write goes down again. The two
// others are a majority, and must still not elect each other.
func TestResumedNodeVotesAsIfItHadTheBestLog(t *testing.T) {
	s := newScenario(t, 3)
	s.runOldDiskSchedule(true)
	s.network.isHeld = func(p packet) bool { return p.Raft != nil }
	s.start(s.leader)
	s.waitUntil("the old disk resumes", func() bool { return s.followers[0].process.raft != nil })
	s.kill(s.leader)
	s.network = network{maxDelay: stepInterval}
	s.requireNoLeader()

	s.start(s.leader)
	s.write()
	s.waitUntilHealthy()
}

func TestPeerStatusesFromBeforeARestartAreNotReports(t *testing.T) {
	s := newScenario(t, 3)
	a, b, c := s.machines[0], s.machines[1], s.machines[2]
	isOldPeerStatus := func(p packet) bool {
		return p.To == c.name && p.sender.machine == a && p.PeerStatus.GetState() == replicapb.PeerStatus_STATE_FOLLOWER
	}
	s.network.isHeld = isOldPeerStatus
	s.kill(s.machines...)
	s.start(s.machines...)
	s.waitUntil("A leads", func() bool { return s.findLeader() == a && s.isHealthy() })
	backup := c.disk
	s.partition([]*machine{b})
	s.write()

	s.healNetwork()
	s.network.isHeld = func(p packet) bool { return p.sender.machine == a && !isOldPeerStatus(p) }
	s.replaceDisk(c, backup)
	s.cutPower(c)
	s.start(c)
	s.requireNoLeader()
	assert.Equal(t, []string{a.name}, c.process.GetStatus().WaitingFor)
}

func TestLearnerWithTheLongestLogDoesNotBlockRecovery(t *testing.T) {
	s := newScenario(t, 3)
	learner := s.followers[0]
	s.replaceDisk(learner, diskImage{})
	s.start(learner)
	s.waitUntil("the node is a learner", func() bool { return learner.process.raft != nil })
	// The leader promotes only a learner whose peer statuses it receives.
	s.network.isHeld = func(p packet) bool { return p.sender.machine == learner }
	s.runFor(4 * electionTimeout)
	s.network.isHeld = func(p packet) bool { return p.sender.machine == learner && p.PeerStatus != nil }
	s.runFor(electionTimeout)

	s.partition(s.followers[1:])
	s.leader.maxWriteLatency = time.Hour
	s.propose(s.leader)
	s.waitUntil("only the learner has the entry", func() bool { return learner.syncedDisk.getLastIndex() > s.leader.disk.getLastIndex() })
	s.leader.process.write, s.leader.maxWriteLatency = nil, stepInterval
	s.cutPower(s.machines...)
	s.healNetwork()
	s.start(s.machines...)
	s.write()
	s.waitUntilHealthy()
}

func TestKillDuringAnOverwriteDoesNotMakeTheDiskLookOld(t *testing.T) {
	s := newScenario(t, 3)
	deposed := s.leader
	s.partition([]*machine{deposed})
	s.propose(deposed)
	s.measureFailover()
	s.healNetwork()
	s.waitUntil("the entry is overwritten and the mark is not", func() bool {
		p := deposed.process
		return p.write != nil && p.isWriteDurable && !p.log.contains(deposed.mark.GetLast())
	})
	s.kill(deposed)
	s.start(deposed)
	assert.Equal(t, "follower", deposed.process.GetStatus().State)
	s.waitUntilHealthy()
}

// runForgottenVoteSchedule has B forget its vote for C. The leader A then
// completes a quorum round without B, and B catches up from A. Afterwards E's
// delayed vote elects C, and D asks B for its vote in the same term.
func (s *scenario) runForgottenVoteSchedule() {
	a, b, c, d, e := s.leader, s.followers[0], s.followers[1], s.followers[2], s.followers[3]
	campaign := func(candidate *machine, voters ...*machine) {
		for _, voter := range append(voters, candidate) {
			voter.process.forgetLeader()
		}
		require.NoError(s.t, candidate.process.raft.Campaign())
		s.runFor(heartbeatInterval)
	}
	backup := b.disk
	s.partition([]*machine{b, c, e})
	s.network.isHeld = func(p packet) bool { return p.To == e.name && p.Raft.GetType() == raftpb.MsgVote }
	campaign(c, b, e)
	require.Equal(s.t, c.process.raftID, b.disk.HardState.GetVote())
	c.process.resumeTime = s.now + time.Hour
	s.replaceDisk(b, backup)
	s.cutPower(b)

	clear(s.network.blocked)
	s.partition([]*machine{c})
	a.process.requestRead(s.cluster)
	s.waitUntil("A completes a quorum round without B", func() bool { return s.checker.readCount > 0 })
	s.start(b)
	s.runFor(2 * electionTimeout)

	s.healNetwork()
	s.partition([]*machine{c, e})
	e.process.forgetLeader()
	c.process.resumeTime = 0
	s.kill(a)
	s.start(a)
	campaign(d, b)
	s.healNetwork()
	s.runFor(4 * electionTimeout)
}

func TestForgottenVoteIsHarmlessUnderANewID(t *testing.T) {
	s := newScenario(t, 5)
	s.runForgottenVoteSchedule()
	s.write()
	s.waitUntilHealthy()
}

func TestForgottenVoteElectsTwoLeadersUnderTheOldID(t *testing.T) {
	s := newScenario(t, 5)
	s.bypassRecovery = true
	s.runForgottenVoteSchedule()
	assert.ErrorIs(t, s.checker.violation, errTwoLeaders)
}

func TestMarkLetsOneOfTwoKilledNodesRestoreTheQuorum(t *testing.T) {
	s := newScenario(t, 3)
	raftID := s.leader.process.raftID
	s.kill(s.leader, s.followers[0])
	s.requireNoLeader()
	s.start(s.leader)
	s.write()
	assert.Equal(t, raftID, s.leader.process.raftID)
}

func TestFullPowerLossWaitsForAllVoters(t *testing.T) {
	s := newScenario(t, 5)
	s.cutPower(s.machines...)
	s.start(s.machines[:4]...)
	s.requireNoLeader()
	assert.Equal(t, []string{"E"}, s.machines[0].process.GetStatus().WaitingFor)
	s.start(s.machines[4])
	s.write()
	s.waitUntilHealthy()
}

func TestMinorityRejoinsAtOnceWithoutAnElection(t *testing.T) {
	s := newScenario(t, 5)
	term := s.leader.process.leadership.Term
	s.replaceDisk(s.followers[0], diskImage{})
	s.cutPower(s.followers[1])
	s.start(s.machines...)
	s.waitUntil("both vote again", func() bool {
		require.GreaterOrEqual(t, len(buildConfState(s.checker.configuration).Voters), 4)
		return s.isHealthy()
	})
	assert.Equal(t, term, s.leader.process.leadership.Term)
}

func TestRejoinSurvivesAPowerLossAtEveryStep(t *testing.T) {
	for delay := time.Duration(0); delay < 8*heartbeatInterval; delay += 3 * stepInterval {
		s := newScenario(t, 3)
		s.replaceDisk(s.followers[0], diskImage{})
		s.start(s.followers[0])
		s.runFor(delay)
		s.cutPower(s.machines...)
		s.start(s.machines...)
		s.write()
		s.waitUntilHealthy()
	}
}

func TestMajorityOfEmptyDisksNeedsTheOperator(t *testing.T) {
	s := newScenario(t, 3)
	for _, m := range s.followers {
		s.replaceDisk(m, diskImage{})
	}
	s.start(s.machines...)
	s.requireNoLeader()
	assert.Contains(t, s.followers[0].process.GetStatus().Problem, "too many members have lost their logs")
}

func TestMarkRolledBackWithTheDiskIsReported(t *testing.T) {
	s := newScenario(t, 3)
	m := s.followers[0]
	backup, mark := m.disk, m.mark
	s.write()
	s.waitUntilHealthy()
	s.replaceDisk(m, backup)
	m.mark = mark
	s.start(m)
	s.runFor(electionTimeout)
	assert.ErrorIs(t, s.checker.violation, ErrMarkDisproved)
}
