package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

const zoneRoundTrip = 70 * time.Millisecond

// newDistantScenario runs for long enough that the members have measured the new round trip.
func newDistantScenario(t *testing.T) *scenario {
	s := newScenario(t, 3)
	s.network.minDelay, s.network.maxDelay = zoneRoundTrip/2, stepInterval
	s.runFor(30 * time.Second)
	return s
}

// The timeout with the pre-vote, the vote and the first commit, after the leader's last message has arrived.
func TestDistantFailoverTakesTwoRoundTripsBeyondTheTimeout(t *testing.T) {
	for laggingIndex := range 2 {
		s := newDistantScenario(t)
		lagging := s.followers[laggingIndex]
		s.network.isHeld = func(p packet) bool {
			return p.sender.machine == s.leader && p.To == lagging.name && p.Raft.GetType() == raftpb.MsgApp
		}
		s.write()
		s.kill(s.leader)
		assert.LessOrEqual(t, s.measureFailover(), zoneRoundTrip/2+electionTimeout+2*zoneRoundTrip+3*heartbeatInterval)
	}
}

func TestDistantLeaderMayStallForAsLongAsANearOne(t *testing.T) {
	s := newDistantScenario(t)
	expected := s.leader.process.leadership
	s.blockLinks([]*machine{s.leader}, s.followers)
	s.runFor(electionTimeout - 2*heartbeatInterval)
	clear(s.network.blocked)
	s.runFor(time.Second)
	assert.Equal(t, expected, s.findLeader().process.leadership)
}

func TestDistantReadDoesNotWaitForTheRoundInProgress(t *testing.T) {
	s := newDistantScenario(t)
	leader := s.leader.process
	_, err := leader.RequestRead()
	require.NoError(t, err)
	s.runFor(stepInterval)
	round, err := leader.RequestRead()
	require.NoError(t, err)
	isConfirmed := func() bool { return leader.Node.reads.confirmedRound >= round }
	assert.False(t, s.runUntil(zoneRoundTrip, isConfirmed), "the earlier round proves nothing for a later read")
	assert.True(t, s.runUntil(heartbeatInterval, isConfirmed))
}
