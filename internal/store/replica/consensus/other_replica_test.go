package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLeaderWithoutItsOtherReplicaHandsOverOnceToAMemberWithBoth(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.SetOtherReplicaReady(false)
	s.followers[0].process.SetOtherReplicaReady(false)
	assert.EqualValues(t, 1, s.countElections(20*time.Second, s.write))
	assert.Same(t, s.followers[1], s.findLeader())
}

func TestElectionOrOutageOfTheOtherGroupMovesNoLeadership(t *testing.T) {
	s := newScenario(t, 3)
	for _, m := range s.machines {
		m.process.SetOtherReplicaReady(false)
	}
	assert.Zero(t, s.countElections(10*time.Second, s.write))
	s.followers[0].process.SetOtherReplicaReady(true)
	assert.Zero(t, s.countElections(time.Second, s.write))
	s.leader.process.SetOtherReplicaReady(true)
	assert.Zero(t, s.countElections(10*time.Second, s.write))
}

func TestLeaderWithoutItsOtherReplicaPassesOverAFullDisk(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.process.SetOtherReplicaReady(false)
	for _, m := range s.followers {
		m.process.SetDiskFull(true)
	}
	assert.Zero(t, s.countElections(10*time.Second, s.write))
}
