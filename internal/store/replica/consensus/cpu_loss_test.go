package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3"
)

const cpuWindow = CPUWindowTimeouts * electionTimeout

// countElectionsWithLoss gives each running member its loss after each window.
func (s *scenario) countElectionsWithLoss(duration time.Duration, getPercent func(*machine) int) int {
	return int(s.countElections(duration, func() {
		for _, m := range s.machines {
			if m.process != nil {
				m.process.RecordCPULoss(uint32(getPercent(m)))
			}
		}
		s.runFor(cpuWindow)
	}))
}

// selectLoss returns a loss with noise, which is higher by percent on the slow machines.
func (s *scenario) selectLoss(percent int, isSlow func(*machine) bool) func(*machine) int {
	return func(m *machine) int {
		if isSlow(m) {
			return percent + s.random.IntN(15)
		}
		return s.random.IntN(15)
	}
}

func TestLeaderWithHalfOfItsCPUHandsOverOnceToTheFasterFollower(t *testing.T) {
	for index := range 2 {
		s := newScenario(t, 3)
		fast := s.followers[index]
		assert.Zero(t, s.countElectionsWithLoss(10*time.Second, s.selectLoss(40, func(m *machine) bool { return m == s.followers[1-index] })))
		getPercent := s.selectLoss(45, func(m *machine) bool { return m != fast })
		assert.Equal(t, 1, s.countElectionsWithLoss(recentWindowCount*cpuWindow, getPercent))
		assert.Zero(t, s.countElectionsWithLoss(time.Minute, getPercent))
		assert.Same(t, fast, s.findLeader())
	}
}

func TestCPULossMovesNoLeadershipWithoutAGain(t *testing.T) {
	for name, getPercent := range map[string]func(*scenario, *machine) int{
		"all members lose as much": func(s *scenario, _ *machine) int { return 30 + s.random.IntN(40) },
		"the leader loses a little more": func(s *scenario, m *machine) int {
			return map[*machine]int{s.leader: 20}[m] + 15 + s.random.IntN(10)
		},
		"the leader's losses are brief": func(s *scenario, m *machine) int {
			if m == s.leader && s.now/cpuWindow%4 < recentWindowCount-1 {
				return 90
			}
			return 0
		},
	} {
		s := newScenario(t, 3)
		assert.Zero(t, s.countElectionsWithLoss(time.Minute, func(m *machine) int { return getPercent(s, m) }), name)
	}
}

func TestLossThatTheLeadersLoadCausesMovesLeadershipOnce(t *testing.T) {
	s := newScenario(t, 3)
	isLeading := func(m *machine) bool { return m.process.role == raft.StateLeader }
	s.countElectionsWithLoss(10*time.Second, s.selectLoss(0, isLeading))
	assert.Equal(t, 1, s.countElectionsWithLoss(6*time.Minute, s.selectLoss(45, isLeading)))
}

func TestLossThatMovesBetweenMachinesMovesLeadershipOncePerTenure(t *testing.T) {
	const duration = 3 * time.Minute
	s := newScenario(t, 3)
	count := s.countElectionsWithLoss(duration, s.selectLoss(50, func(m *machine) bool { return m == s.machines[s.now/(2500*time.Millisecond)%3] }))
	assert.Positive(t, count)
	assert.LessOrEqual(t, count, int(duration/(minTenureTimeouts*electionTimeout)))
}

// A loss of 60% can exceed the margin within a tenure, so it has a higher limit than the 50% of the test above.
func TestLargeLossThatMovesBetweenMachinesMovesLeadershipAtMostSixTimesAMinute(t *testing.T) {
	s := newScenario(t, 3)
	count := s.countElectionsWithLoss(time.Minute, s.selectLoss(60, func(m *machine) bool { return m == s.machines[s.now/(2500*time.Millisecond)%3] }))
	assert.Positive(t, count)
	assert.LessOrEqual(t, count, 6)
}

func TestMemberOfUnknownSpeedIsNoFasterSuccessor(t *testing.T) {
	s := newScenario(t, 3)
	assert.Zero(t, s.countElections(10*time.Second, func() {
		s.leader.process.RecordCPULoss(90)
		s.runFor(cpuWindow)
	}))
}

func TestSlowFollowerNeitherWinsNorDelaysAnElection(t *testing.T) {
	for name, slowDown := range map[string]func(*scenario, *machine){
		"it loses CPU": func(s *scenario, slow *machine) {
			s.countElectionsWithLoss(2*time.Second, s.selectLoss(50, func(m *machine) bool { return m == slow }))
		},
		"its state machine lags": func(s *scenario, slow *machine) {
			slow.process.isApplierStalled = true
			s.write()
			s.runFor(time.Second)
		},
		"it misses most ticks": func(s *scenario, slow *machine) {
			s.checkStep = func() {
				if !slow.process.isPaused(s.now) {
					slow.process.resumeTime = s.now + 4*slow.process.config.GetTickInterval()
				}
			}
			s.runFor(time.Second)
		},
	} {
		for index := range 2 {
			s := newScenario(t, 3)
			slowDown(s, s.followers[index])
			expectedTerm := s.leader.process.GetTerm() + 1
			s.kill(s.leader)
			assert.Less(t, s.measureFailover(), 2*electionTimeout, name)
			assert.Same(t, s.followers[1-index], s.findLeader(), name)
			assert.Equal(t, expectedTerm, s.findLeader().process.GetTerm(), name)
		}
	}
}

func TestSlowFollowerWithTheLongerLogHandsOverAtOnce(t *testing.T) {
	s := newScenario(t, 3)
	slow, fast := s.followers[0], s.followers[1]
	slow.process.isApplierStalled = true
	s.write()
	s.runFor(time.Second)
	s.blockLinks([]*machine{s.leader}, []*machine{fast})
	s.write()
	s.killAndDisconnect(s.leader)
	assert.Less(t, s.measureFailover(), electionTimeout)
	assert.Same(t, fast, s.findLeader())
}

func TestSuccessorThatLosesMostOfItsCPUHandsOverWithinItsTenure(t *testing.T) {
	s := newScenario(t, 3)
	for range 2 {
		s.countElectionsWithLoss(15*time.Second, func(*machine) int { return 0 })
		leader := s.findLeader()
		assert.Equal(t, 1, s.countElectionsWithLoss(recentWindowCount*cpuWindow, s.selectLoss(70, func(m *machine) bool { return m == leader })))
	}
}
