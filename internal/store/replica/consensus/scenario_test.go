package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
