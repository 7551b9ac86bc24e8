package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestLeadershipFollowsTheClocksOfTheMajority(t *testing.T) {
	const hour = time.Hour
	for name, test := range map[string]struct {
		// clockErrors has the leader's first.
		clockErrors           []time.Duration
		expectedClockError    time.Duration
		expectedElectionCount uint64
	}{
		"leader ahead":          {[]time.Duration{hour, 0, 0}, 0, 1},
		"leader behind":         {[]time.Duration{-time.Second, 0, 0}, 0, 1},
		"small difference":      {[]time.Duration{maxClockDifference, 0, 0}, maxClockDifference, 0},
		"wrong follower":        {[]time.Duration{0, hour, 0}, 0, 0},
		"leader has the median": {[]time.Duration{0, hour, -hour}, 0, 0},
		"all clocks differ":     {[]time.Duration{hour, -hour, 0}, 0, 1},
		"two members":           {[]time.Duration{hour, 0}, hour, 0},
		"two of four":           {[]time.Duration{hour, hour, 0, 0}, hour, 0},
		"two of five":           {[]time.Duration{hour, hour, 0, 0, 0}, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, len(test.clockErrors))
			for index, m := range s.followers {
				m.clockError = test.clockErrors[1+index]
			}
			require.Zero(t, s.countElections(electionTimeout, func() {}))
			s.leader.clockError = test.clockErrors[0]
			assert.Equal(t, test.expectedElectionCount, s.countElections(electionTimeout, func() {}))
			assert.Equal(t, test.expectedClockError, s.findLeader().clockError)
			assert.Zero(t, s.countElections(25*time.Second, func() {}))
			s.write()
		})
	}
}

func TestLeaderProposesNothingAfterAStepOfItsClock(t *testing.T) {
	s := newScenario(t, 3)
	leader := s.leader.process
	s.leader.clockError = 24 * time.Hour
	leader.setClock(s.now)
	require.ErrorIs(t, leader.Propose(leader.leadership.Term, []byte("dated a day ahead")), ErrNotLeader)
	assert.Less(t, s.measureFailover(), heartbeatInterval)
}

// Each member sees its own step one peer status before the others'.
func TestStepOfAllClocksCausesAtMostOneTransferFromEachMember(t *testing.T) {
	s := newScenario(t, 3)
	for _, m := range s.machines {
		m.clockError = time.Hour
	}
	assert.LessOrEqual(t, s.countElections(electionTimeout, func() {}), uint64(3))
	assert.Zero(t, s.countElections(25*time.Second, func() {}))
	s.write()
}

func TestMemberWithAWrongClockIsNotTheNextLeader(t *testing.T) {
	for index := range 2 {
		for _, isGraceful := range []bool{false, true} {
			s := newScenario(t, 3)
			s.followers[index].clockError = time.Hour
			s.runFor(electionTimeout)
			if isGraceful {
				s.leader.process.Drain()
			} else {
				s.kill(s.leader)
			}
			assert.Less(t, s.measureFailover(), 2*electionTimeout)
			assert.Zero(t, s.findLeader().clockError)
		}
	}
}

func TestLeaderWithAWrongClockServesWithoutASuitableSuccessor(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"earlier release": func(s *scenario) {
			s.followers[0].omitsClock = true
			s.followers[0].process.SetClock(0, 0)
		},
		"no clients": func(s *scenario) { setClientCounts(s.leader, 2) },
		"slow disks": func(s *scenario) {
			s.followers[0].maxWriteLatency, s.followers[1].maxWriteLatency = 4*heartbeatInterval, 4*heartbeatInterval
		},
		"stalled state machines": func(s *scenario) {
			s.followers[0].process.isApplierStalled, s.followers[1].process.isApplierStalled = true, true
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 3)
			injectFault(s)
			require.Zero(t, s.countElections(time.Second, s.write))
			s.leader.clockError = time.Hour
			assert.Zero(t, s.countElections(5*time.Second, s.write))
		})
	}
}

func TestFailedTransfersFromAWrongClockBackOff(t *testing.T) {
	s := newScenario(t, 3)
	s.network.isHeld = func(p packet) bool { return p.Raft.GetType() == raftpb.MsgTimeoutNow }
	s.leader.clockError = time.Hour
	var transferDuration time.Duration
	s.runUntil(time.Minute, func() bool {
		if s.leader.process.election.isTransferring {
			transferDuration += stepInterval
		}
		return false
	})
	assert.InDelta(t, 3*electionTimeout, transferDuration, float64(electionTimeout/2), "transfers start at 0, 10 and 30 s")
	s.write()
}

func TestDelaysAndPausesMakeNoClockWrong(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		s := newSchedule(seed)
		s.network.isHeld = func(p packet) bool {
			if p.PeerStatus.GetHasWrongClock() {
				t.Fatalf("seed %d: %s reports a wrong clock at %v", seed, p.sender.machine.name, s.now)
			}
			return false
		}
		require.NoError(t, s.run(), "seed %d", seed)
	}
}

func TestRandomFaultsWithWrongClocksLoseNothing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		s := newSchedule(seed)
		s.drawMachine().clockError, s.drawMachine().clockError = time.Hour, -time.Minute
		require.NoError(t, s.run(), "seed %d", seed)
		require.True(t, s.runUntil(healTimeout, func() bool {
			// Only writes update the latency of a successor whose disk was slow.
			s.runLoad(electionTimeout)
			return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process.leadership.IsLeader && m.clockError == 0 })
		}), "seed %d: the leader has a wrong clock\n%s", seed, s.describe())
	}
}
