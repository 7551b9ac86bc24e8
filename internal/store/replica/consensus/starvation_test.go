package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// starve lets the machines run for a tenth of 100 ms, under load.
func (s *scenario) starve(machines ...*machine) {
	const period = 100 * time.Millisecond
	for _, m := range machines {
		s.propose(m)
		m.process.resumeTime = s.now + 9*period/10
	}
	s.runFor(period)
}

func TestStarvedLeaderHandsOverOnceWithinTwoSeconds(t *testing.T) {
	s := newScenario(t, 3)
	assert.EqualValues(t, 1, s.countElections(2*time.Second, func() { s.starve(s.leader) }))
	assert.Zero(t, s.countElections(10*time.Second, func() { s.starve(s.leader) }))
	require.NotSame(t, s.leader, s.findLeader())
	s.write()
}

func TestEquallyStarvedMembersKeepTheirLeader(t *testing.T) {
	s := newScenario(t, 3)
	assert.Zero(t, s.countElections(20*time.Second, func() { s.starve(s.machines...) }))
}

func TestLoadThatStallsEveryLeaderTriesEachMemberOnce(t *testing.T) {
	s := newScenario(t, 3)
	starveLeader := func() {
		if leader := s.findLeader(); leader != nil {
			s.starve(leader)
		} else {
			s.runFor(stepInterval)
		}
	}
	assert.EqualValues(t, 2, s.countElections(time.Minute, starveLeader))
}

func TestMemberWhoseStarvationHasEndedLeadsAgain(t *testing.T) {
	s := newScenario(t, 3)
	for range 4 {
		leader := s.findLeader()
		assert.EqualValues(t, 1, s.countElections(4*time.Second, func() { s.starve(leader) }))
		s.runFor(2 * time.Second)
	}
}

func TestOnePauseMovesNoLeadership(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.resumeTime = s.now + 3*electionTimeout/4
	assert.Zero(t, s.countElections(2*time.Second, func() { s.runFor(stepInterval) }))
}

func TestFullDiskMovesLeadershipAndOnlyAMajorityOfThemLacksSpace(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.SetDiskFull(true)
	assert.EqualValues(t, 1, s.countElections(time.Second, s.write))
	assert.False(t, s.findLeader().process.LacksSpace())

	s.findLeader().process.SetDiskFull(true)
	assert.EqualValues(t, 1, s.countElections(time.Second, s.write))
	assert.True(t, s.findLeader().process.LacksSpace())

	s.findLeader().process.SetDiskFull(true)
	assert.Zero(t, s.countElections(time.Second, s.write))
}

func TestStoppedMemberHasNoRoom(t *testing.T) {
	s := newScenario(t, 3)
	s.kill(s.followers[0])
	s.runFor(4 * electionTimeout)
	assert.False(t, s.leader.process.LacksSpace())

	s.followers[1].process.SetDiskFull(true)
	s.runFor(electionTimeout)
	assert.True(t, s.leader.process.LacksSpace())
}

func TestFreeSpaceThatSwingsAroundTheThresholdMovesLeadershipRarely(t *testing.T) {
	s := newScenario(t, 3)
	count := s.countElections(time.Minute, func() {
		for _, m := range s.machines {
			m.process.SetDiskFull(s.random.IntN(2) == 0)
		}
		s.runFor(2 * electionTimeout)
	})
	assert.LessOrEqual(t, count, uint64(4))
}
