package consensus

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

const (
	loadProposalBytes  = 250
	loadBytesPerSecond = loadProposalBytes * int(time.Second/stepInterval) / 2
)

// newLoadScenario keeps the whole log in memory.
func newLoadScenario(t *testing.T, memberCount int) *scenario {
	s := newScenario(t, memberCount)
	s.proposalPadding = strings.Repeat(".", loadProposalBytes-len("A-1000"))
	for _, m := range s.machines {
		m.process.config.SnapshotLogBytes = 1 << 30
	}
	s.snapshotLogBytes = 1 << 30
	return s
}

// offerLoad offers loadBytesPerSecond, and returns the share for which the leader had room.
func (s *scenario) offerLoad(duration time.Duration) float64 {
	offeredCount, admittedCount := 0, 0
	for deadline := s.now + duration; s.now < deadline; s.runFor(2 * stepInterval) {
		require.NoError(s.t, s.checker.violation)
		if offeredCount++; s.leader.process.GetFailoverRoom() > 0 {
			admittedCount++
			s.propose(s.leader)
		}
	}
	return float64(admittedCount) / float64(offeredCount)
}

func (s *scenario) getMemberStatus(m *machine) MemberStatus {
	return s.leader.process.getMemberStatus(findMember(s.checker.configuration, m.name))
}

func TestFailoverWaitsForNoBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		slowDown    func(followers []*machine)
	}{
		"one link of three members": {3, func(followers []*machine) { followers[0].linkBytesPerSecond = loadBytesPerSecond / 2 }},
		"two links of five members": {5, func(followers []*machine) {
			followers[0].linkBytesPerSecond, followers[1].linkBytesPerSecond = loadBytesPerSecond/4, loadBytesPerSecond/2
		}},
		"all followers' state machines": {3, func(followers []*machine) {
			followers[0].applyBytesPerSecond, followers[1].applyBytesPerSecond = loadBytesPerSecond/2, loadBytesPerSecond/2
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoadScenario(t, test.memberCount)
			test.slowDown(s.followers)
			s.offerLoad(8 * time.Second)
			assert.InDelta(t, 0.47, s.offerLoad(4*time.Second), 0.07, "the load has the rate of the follower that a failover needs")
			assert.True(t, s.getMemberStatus(s.followers[0]).LimitsWrites || s.getMemberStatus(s.followers[1]).LimitsWrites)
			s.kill(s.leader)
			assert.Less(t, s.measureFailover(), 3*electionTimeout)
		})
	}
}

func TestFollowersThatNoFailoverWaitsForLimitNothing(t *testing.T) {
	for name, test := range map[string]struct {
		memberCount int
		inject      func(*scenario, *machine)
	}{
		"one link of five members": {5, func(_ *scenario, m *machine) { m.linkBytesPerSecond = loadBytesPerSecond / 2 }},
		"one state machine":        {3, func(_ *scenario, m *machine) { m.applyBytesPerSecond = loadBytesPerSecond / 2 }},
		"all state machines of a group that limits only its log": {3, func(s *scenario, _ *machine) {
			s.leader.process.config.LimitsOnlyLogLag = true
			s.followers[0].applyBytesPerSecond, s.followers[1].applyBytesPerSecond = loadBytesPerSecond/2, loadBytesPerSecond/2
		}},
		"a slow fsync":         {3, func(_ *scenario, m *machine) { m.maxWriteLatency = 2 * electionTimeout }},
		"a hung disk":          {3, func(_ *scenario, m *machine) { m.maxWriteLatency = time.Hour }},
		"a freeze and its end": {3, func(s *scenario, m *machine) { m.process.resumeTime = s.now + 2*time.Second }},
		"a one-way cut":        {3, func(s *scenario, m *machine) { s.blockLinks([]*machine{s.leader}, []*machine{m}) }},
		"a long round trip":    {3, func(s *scenario, _ *machine) { s.network.minDelay = zoneRoundTrip / 2 }},
		"a catch-up that gains on the log": {3, func(s *scenario, m *machine) {
			m.process.resumeTime, m.linkBytesPerSecond = s.now+time.Second, 2*loadBytesPerSecond
			m.linkFreeTime = m.process.resumeTime
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoadScenario(t, test.memberCount)
			test.inject(s, s.followers[0])
			assert.Greater(t, s.offerLoad(4*time.Second), 0.99)
		})
	}
}

func TestLagOfOneStateMachineIsShownAndBounded(t *testing.T) {
	s := newLoadScenario(t, 3)
	slow := s.followers[0]
	slow.applyBytesPerSecond = loadBytesPerSecond / 5
	s.leader.process.config.MaxUnappliedFollowerBytes = 20 * loadBytesPerSecond
	s.offerLoad(5 * time.Second)
	assert.InDelta(t, 4, s.getMemberStatus(slow).Lag.Seconds(), 0.5)
	assert.InDelta(t, 4, slow.process.GetStatus().Lag.Seconds(), 0.5)
	assert.Less(t, s.getMemberStatus(s.followers[1]).Lag, 2*heartbeatInterval)
	assert.Greater(t, s.offerLoad(15*time.Second), 0.99, "only the follower's memory bounds that lag")
	s.offerLoad(8 * time.Second)
	assert.Less(t, s.offerLoad(time.Second), 0.2)
}

func TestLimitEndsWithItsCause(t *testing.T) {
	for name, test := range map[string]struct {
		change  func(*scenario, *machine)
		timeout time.Duration
	}{
		"the link recovers":  {func(_ *scenario, m *machine) { m.linkBytesPerSecond = 0 }, 3 * time.Second},
		"the follower fails": {func(s *scenario, m *machine) { s.kill(m) }, electionTimeout + 2*heartbeatInterval},
		"its disk hangs":     {func(_ *scenario, m *machine) { m.maxWriteLatency = time.Hour }, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoadScenario(t, 3)
			s.followers[0].linkBytesPerSecond = loadBytesPerSecond / 2
			require.Less(t, s.offerLoad(3*time.Second), 0.8)
			test.change(s, s.followers[0])
			s.offerLoad(test.timeout)
			assert.Equal(t, math.MaxInt, s.leader.process.GetFailoverRoom())
		})
	}
}

func TestBurstIsAdmittedAtTheRateOfTheFollowerThatAFailoverNeeds(t *testing.T) {
	const fragmentBytes, linkBytesPerSecond = 16 << 10, 512 << 10
	for name, test := range map[string]struct {
		slowDown           func(*machine)
		minBytes, maxBytes int
	}{
		"a slow link": {func(m *machine) { m.linkBytesPerSecond = linkBytesPerSecond }, 2 * linkBytesPerSecond, 4 * linkBytesPerSecond},
		"a hung disk": {func(m *machine) { m.maxWriteLatency = time.Hour }, 4 << 20, math.MaxInt},
		"no fault":    {func(*machine) {}, 8 << 20, math.MaxInt},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLoadScenario(t, 3)
			s.proposalPadding = strings.Repeat(".", fragmentBytes)
			test.slowDown(s.followers[0])
			admittedBytes := 0
			for deadline := s.now + 3*time.Second; s.now < deadline; s.runFor(stepInterval) {
				if s.leader.process.GetBurstRoom() > 0 {
					admittedBytes += fragmentBytes
					s.propose(s.leader)
				}
			}
			assert.GreaterOrEqual(t, admittedBytes, test.minBytes)
			assert.LessOrEqual(t, admittedBytes, test.maxBytes)
		})
	}
}

func TestApplyRoomBoundsTheStateMachinesOfAGroupThatLimitsOnlyItsLog(t *testing.T) {
	s := newLoadScenario(t, 3)
	s.leader.process.config.LimitsOnlyLogLag = true
	s.followers[0].applyBytesPerSecond, s.followers[1].applyBytesPerSecond = loadBytesPerSecond/2, loadBytesPerSecond/2
	for deadline := s.now + 20*time.Second; s.now < deadline; s.runFor(2 * stepInterval) {
		require.Equal(t, math.MaxInt, s.leader.process.GetFailoverRoom())
		if s.leader.process.GetApplyRoom() > 0 {
			s.propose(s.leader)
		}
	}
	assert.InDelta(t, maxSeparateApplyLagTimeouts*electionTimeout.Seconds(), s.getMemberStatus(s.followers[0]).Lag.Seconds(), 1.5)
}

// Of three members, the slow one is in every majority without the leader.
func TestFailoverBesideASlowFollowerTakesUnderASecond(t *testing.T) {
	s := newLoadScenario(t, 3)
	s.followers[0].maxWriteLatency = 2 * time.Second
	s.offerLoad(2 * time.Second)
	s.leader.process.resumeTime = s.now + time.Hour
	var failure error
	if duration := s.measureFailover(); duration > time.Second {
		failure = fmt.Errorf("the first commit has taken %v", duration)
	}
	knownbug.ExpectFailure(t, "commit-waits-for-a-slow-follower", "the first commit has taken", failure)
}

func TestLagHistoryKeepsItsOldestSample(t *testing.T) {
	var history lagHistory
	for index := range 10 * maxLagSampleCount {
		history.addSample(lagSample{time: time.Duration(index) * time.Second, index: uint64(index + 1), appliedBytes: 10 * (index + 1)})
	}
	now := 10 * maxLagSampleCount * time.Second
	assert.LessOrEqual(t, len(history.samples), maxLagSampleCount)
	assert.Equal(t, now, history.getLag(0, now))
	assert.Equal(t, 5*time.Second, history.getLag(10*maxLagSampleCount-5, now))
	assert.InDelta(t, 7000, history.estimateBytes(700), 1)
}
