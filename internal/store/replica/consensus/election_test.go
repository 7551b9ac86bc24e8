package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailoverTimes(t *testing.T) {
	for name, test := range map[string]struct {
		inject func(*scenario)
		limit  time.Duration
	}{
		"silence":       {func(s *scenario) { s.kill(s.leader) }, electionTimeout + 2*heartbeatInterval},
		"broken stream": {func(s *scenario) { s.killAndDisconnect(s.leader) }, 2 * heartbeatInterval},
		"drain":         {func(s *scenario) { s.leader.process.Drain() }, heartbeatInterval},
		"stalled disk":  {func(s *scenario) { s.leader.maxWriteLatency = time.Hour; s.propose(s.leader) }, electionTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			test.inject(s)
			assert.LessOrEqual(t, s.measureFailover(), test.limit)
		})
	}
}

func TestSlowDiskGivesUpLeadershipUnlessAllAreSlow(t *testing.T) {
	s := newScenario(t, 3)
	writeFor := func(duration time.Duration) {
		for deadline := s.now + duration; s.now < deadline; {
			s.write()
		}
	}
	for _, m := range s.machines {
		m.maxWriteLatency = 2 * heartbeatInterval
	}
	writeFor(8 * electionTimeout)
	assert.Same(t, s.leader, s.findLeader())
	s.followers[1].maxWriteLatency = stepInterval
	writeFor(8 * electionTimeout)
	assert.Same(t, s.followers[1], s.findLeader())
}

func TestDrainingLeaderSkipsALaggingFollower(t *testing.T) {
	for index := range 2 {
		s := newScenario(t, 3)
		s.followers[index].process.isApplierStalled = true
		s.write()
		s.runFor(electionTimeout)
		s.leader.process.Drain()
		assert.LessOrEqual(t, s.measureFailover(), heartbeatInterval)
	}
}

func TestNewLeaderThatHasNotAppliedItsLogHandsOver(t *testing.T) {
	for index := range 2 {
		s := newScenario(t, 3)
		s.followers[index].process.isApplierStalled = true
		s.write()
		s.runFor(electionTimeout)
		s.killAndDisconnect(s.leader)
		assert.LessOrEqual(t, s.measureFailover(), electionTimeout+4*heartbeatInterval)
	}
}

func TestLeadershipStaysWhileNoMemberHasAppliedItsLog(t *testing.T) {
	s := newScenario(t, 3)
	for _, m := range s.followers {
		m.process.isApplierStalled = true
	}
	expectedTerm := s.leader.process.leadership.Term + 1
	s.killAndDisconnect(s.leader)
	s.runFor(20 * electionTimeout)
	assert.Equal(t, expectedTerm, s.followers[0].process.GetStatus().Term)
}

func TestRestartedFollowerIsReadyOnceItHasAppliedItsLog(t *testing.T) {
	s := newScenario(t, 3)
	restarted := s.followers[0]
	s.kill(restarted)
	s.write()
	s.start(restarted)
	restarted.process.isApplierStalled = true
	s.runFor(4 * electionTimeout)
	assert.Contains(t, restarted.process.GetStatus().Problem, "the log has been applied up to index 0")

	restarted.process.isApplierStalled = false
	s.waitUntilHealthy()
	restarted.process.isApplierStalled = true
	s.write()
	s.runFor(electionTimeout)
	assert.Empty(t, restarted.process.GetStatus().Problem, "later lag must not make readiness flap")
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

func TestDistantMembersElectALeaderInOneTerm(t *testing.T) {
	for _, roundTrip := range []time.Duration{60 * time.Millisecond, 120 * time.Millisecond} {
		for phase := range heartbeatInterval / stepInterval {
			s := newScenario(t, 3)
			s.network.minDelay = roundTrip / 2
			s.runFor(2*electionTimeout + phase*stepInterval)
			expectedTerm := s.leader.process.leadership.Term + 1
			s.kill(s.leader)
			assert.LessOrEqual(t, s.measureFailover(), electionTimeout+3*heartbeatInterval+4*roundTrip, "round trip %v", roundTrip)
			assert.Equal(t, expectedTerm, s.findLeader().process.leadership.Term, "round trip %v", roundTrip)
		}
	}
}

// Each member in turn is silent for longer than the election timeout, as on a starved machine.
func TestRepeatedStallsStopCausingElections(t *testing.T) {
	s := newScenario(t, 3)
	stallEachMember := func() {
		for _, m := range s.machines {
			s.partition([]*machine{m})
			s.runFor(electionTimeout * 3 / 2)
			s.healNetwork()
			s.runFor(electionTimeout)
		}
	}
	stallEachMember()
	s.waitUntilHealthy()
	expected := s.findLeader().process.leadership
	for range 20 {
		stallEachMember()
	}
	s.waitUntilHealthy()
	assert.Equal(t, expected, s.findLeader().process.leadership)
}

func TestLeaderThatFreezesAfterStallsIsReplacedWithinThreeTimeouts(t *testing.T) {
	s := newScenario(t, 3)
	for _, duration := range []time.Duration{electionTimeout * 3 / 4, electionTimeout * 5 / 4, electionTimeout * 2} {
		s.partition([]*machine{s.leader})
		s.runFor(duration)
		s.healNetwork()
		s.runFor(2 * heartbeatInterval)
	}
	require.Same(t, s.leader, s.findLeader())
	s.kill(s.leader)
	assert.LessOrEqual(t, s.measureFailover(), 3*electionTimeout+2*heartbeatInterval)
}
