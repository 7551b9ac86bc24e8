package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func setClientCounts(m *machine, counts ...uint32) {
	m.process.SetClientCounts(ClientCounts{Reachable: counts, Stable: counts})
}

func (s *scenario) countElections(duration time.Duration, step func()) uint64 {
	firstTerm := s.leader.process.leadership.Term
	s.runUntil(duration, func() bool { step(); return false })
	return s.leader.process.leadership.Term - firstTerm
}

func TestLeadershipFollowsTheClients(t *testing.T) {
	for name, test := range map[string]struct {
		// counts has the leader's first.
		counts        [3][]uint32
		expectedIndex int
	}{
		"no controller":                   {[3][]uint32{{0, 2}, {0, 2}, {2, 2}}, 2},
		"no api node":                     {[3][]uint32{{2, 0}, {2, 2}, {2, 0}}, 1},
		"a minority of the controllers":   {[3][]uint32{{1, 2}, {4, 2}, {1, 2}}, 1},
		"one isolated client":             {[3][]uint32{{1, 1}, {2, 2}, {2, 2}}, 0},
		"no member has an api node":       {[3][]uint32{{2, 0}, {2, 0}, {2, 0}}, 0},
		"only the leader has controllers": {[3][]uint32{{2, 0}, {0, 2}, {0, 2}}, 0},
		"only a follower has controllers": {[3][]uint32{{0, 2}, {2, 0}, {0, 2}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			machines := append([]*machine{s.leader}, s.followers...)
			for index, m := range machines {
				setClientCounts(m, test.counts[index]...)
			}
			s.runFor(electionTimeout)
			assert.Equal(t, machines[test.expectedIndex].name, s.findLeader().name)
			assert.Zero(t, s.countElections(20*time.Second, func() {}))
		})
	}
}

func TestCutThatFollowsTheLeaderCausesFewElections(t *testing.T) {
	s := newScenario(t, 3)
	cutLeader := func() {
		for _, m := range s.machines {
			setClientCounts(m, 1)
		}
		if leader := s.findLeader(); leader != nil {
			setClientCounts(leader, 0)
		}
	}
	s.countElections(20*time.Second, cutLeader)
	assert.InDelta(t, 10, s.countElections(40*time.Second, cutLeader), 1)
}

func TestSlowDiskKeepsLeadershipIfNoOtherMemberHasClients(t *testing.T) {
	s := newScenario(t, 3)
	setClientCounts(s.leader, 2)
	s.leader.maxWriteLatency = 2 * heartbeatInterval
	assert.Zero(t, s.countElections(20*electionTimeout, s.write))
}
