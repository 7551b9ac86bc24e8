package consensus

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3"
)

func TestSnapshotTransferOutlastsItsTerm(t *testing.T) {
	const transferDuration = 3 * time.Second
	for name, endTerm := range map[string]func(*scenario){
		"another member leads": func(s *scenario) { s.leader.process.Drain() },
		"the sender leads again": func(s *scenario) {
			s.followers[1].process.Drain()
			s.partition([]*machine{s.leader})
			s.runFor(3 * electionTimeout)
			clear(s.network.blocked)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			behind := s.followers[0]
			s.killAndDisconnect(behind)
			s.runFor(4 * electionTimeout)
			for range 100 {
				s.write()
			}
			behind.snapshotDuration = transferDuration
			s.start(behind)
			s.waitUntil("the transfer starts", func() bool { return behind.receivedSnapshotCount > 0 })
			startTime := s.now
			s.runFor(electionTimeout)
			endTerm(s)
			s.waitUntilHealthy()
			assert.Equal(t, 1, s.outdatedSnapshotCount)
			assert.Equal(t, 1, behind.receivedSnapshotCount)
			assert.Less(t, s.now-startTime, transferDuration+electionTimeout)
		})
	}
}

func TestCatchUpOverASlowLinkSendsLittleTwice(t *testing.T) {
	const proposalBytes, proposalCount, linkBytesPerSecond = 50_000, 20, 500_000
	s := newLoadScenario(t, 3)
	behind := s.followers[0]
	s.killAndDisconnect(behind)
	s.proposalPadding = strings.Repeat(".", proposalBytes)
	for range proposalCount {
		s.write()
	}
	s.runFor(heartbeatInterval)
	behind.linkBytesPerSecond = linkBytesPerSecond
	s.kill(s.leader)
	s.start(behind)
	assert.Less(t, s.measureFailover(), proposalCount*proposalBytes*time.Second/linkBytesPerSecond+2*electionTimeout)
}

// newCatchUpScenario returns a new leader whose only follower needs 10 s to catch up.
func newCatchUpScenario(t *testing.T) (s *scenario, behind *machine) {
	s = newLoadScenario(t, 3)
	behind = s.followers[0]
	s.killAndDisconnect(behind)
	s.offerLoad(2 * time.Second)
	behind.linkBytesPerSecond = loadBytesPerSecond / 5
	s.kill(s.leader)
	s.start(behind)
	s.leader = s.followers[1]
	s.waitUntil("the other follower is elected", func() bool { return s.leader.process.role == raft.StateLeader })
	s.runFor(catchUpSilenceTimeouts * electionTimeout)
	return s, behind
}

func TestLostHeartbeatsOfANeededCatchUpDeposeNoLeader(t *testing.T) {
	s, behind := newCatchUpScenario(t)
	expectedTerm := s.leader.process.GetTerm()
	for range 4 {
		endTime := s.now + 4*electionTimeout
		s.network.isHeld = func(p packet) bool { return s.now < endTime && p.sender.machine == behind }
		s.runFor(6 * electionTimeout)
	}
	s.write()
	assert.Equal(t, expectedTerm, s.leader.process.GetTerm())
}

func TestLeaderStepsDownWithoutTheFollowerThatCatchesUp(t *testing.T) {
	s, behind := newCatchUpScenario(t)
	s.blockLinks([]*machine{s.leader}, []*machine{behind})
	assert.True(t, s.runUntil((catchUpSilenceTimeouts+3)*electionTimeout, func() bool { return s.leader.process.role != raft.StateLeader }))
}

func TestLaggingFollowerDelaysNoFailoverOfALeaderThatReceivesNothing(t *testing.T) {
	s := newLoadScenario(t, 3)
	s.followers[0].linkBytesPerSecond = loadBytesPerSecond / 4
	s.offerLoad(time.Second)
	s.blockLinks(s.followers, []*machine{s.leader})
	assert.True(t, s.runUntil(2*electionTimeout+heartbeatInterval, func() bool { return s.leader.process.role != raft.StateLeader }))
}
