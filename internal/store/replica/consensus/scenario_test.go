package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// scenario scripts a cluster that starts healthy.
type scenario struct {
	*cluster
	t         *testing.T
	leader    *machine
	followers []*machine
}

func newScenario(t *testing.T, memberCount int) *scenario {
	s := &scenario{cluster: newCluster(1, memberCount, 0), t: t}
	s.waitUntilHealthy()
	s.write()
	s.runFor(electionTimeout)
	s.leader = s.findLeader()
	s.followers = s.getOthers(s.leader)
	return s
}

func (s *scenario) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	isReached := s.runUntil(healTimeout, condition)
	require.NoError(s.t, s.checker.violation)
	require.True(s.t, isReached, "timed out waiting until %s\n%s", description, s.describe())
}

func (s *scenario) waitUntilHealthy() {
	s.t.Helper()
	s.waitUntil("the cluster is healthy", s.isHealthy)
}

func (s *scenario) write() {
	s.t.Helper()
	previousCount := len(s.checker.acknowledged)
	s.waitUntil("a write is acknowledged", func() bool {
		if leader := s.findLeader(); leader != nil && len(leader.process.proposals) == 0 && len(s.checker.acknowledged) == previousCount {
			s.propose(leader)
		}
		return len(s.checker.acknowledged) > previousCount
	})
}

func (s *scenario) requireNoLeader() {
	s.t.Helper()
	s.runFor(4 * electionTimeout)
	require.False(s.t, s.runUntil(20*electionTimeout, func() bool { return s.findLeader() != nil }))
}

// measureFailover returns the time until a node other than the leader leads.
func (s *scenario) measureFailover() time.Duration {
	start := s.now
	s.waitUntil("another node leads", func() bool {
		return slices.ContainsFunc(s.followers, func(m *machine) bool { return m.process.leadership.IsLeader })
	})
	return s.now - start
}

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

func TestFailoverTimes(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(*scenario)
		limit  time.Duration
	}{
		"silence":       {func(s *scenario) { s.kill(s.leader) }, electionTimeout + 2*heartbeatInterval},
		"broken stream": {func(s *scenario) { s.killAndDisconnect(s.leader) }, 2 * heartbeatInterval},
		"drain":         {func(s *scenario) { s.leader.process.Drain() }, heartbeatInterval},
		"stuck disk":    {func(s *scenario) { s.leader.maxWriteLatency = time.Hour; s.propose(s.leader) }, electionTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			test.inject(s)
			assert.LessOrEqual(t, s.measureFailover(), test.limit)
		})
	}
}

func TestFalseDisconnectCausesNoElection(t *testing.T) {
	s := newScenario(t, 3)
	expected := s.leader.process.leadership
	s.partition(s.followers[:1])
	s.followers[0].process.ReportDisconnect(s.leader.name)
	s.runFor(4 * electionTimeout)
	s.healNetwork()
	s.write()
	s.waitUntilHealthy()
	assert.Equal(t, expected, s.leader.process.leadership)
}

func TestElectionSucceedsWhenAllDisksAreSlow(t *testing.T) {
	s := newScenario(t, 3)
	for _, m := range s.machines {
		m.maxWriteLatency = 4 * electionTimeout
	}
	s.kill(s.leader)
	s.write()
}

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

func TestProposalsPastTheLimitAreRefused(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.writer.isActive = true
	require.NoError(t, s.leader.process.Propose(make([]byte, maxUnappliedBytes)))
	assert.ErrorIs(t, s.leader.process.Propose([]byte("x")), ErrOverloaded)
}
