package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
)

// getSteadyError returns how far the machine's steady clock is ahead of the true time, at which each leader starts it.
func (c *cluster) getSteadyError(m *machine) time.Duration {
	return time.Duration(m.process.GetSteadyClock().Read(m.readClocks(c.now).BootMicros))*time.Microsecond - c.now
}

func TestSteadyClockIgnoresWallClocksAcrossFailovers(t *testing.T) {
	s := newScenario(t, 3)
	origin := s.leader.process.GetSteadyClock().Origin
	for index := range 6 {
		leader := s.findLeader()
		for _, m := range s.machines {
			m.clockError = s.drawDuration(48*time.Hour) - 24*time.Hour
		}
		if index%2 == 0 {
			s.kill(leader)
		} else {
			s.cutPower(leader)
		}
		s.write()
		assert.Equal(t, origin, s.findLeader().process.GetSteadyClock().Origin)
		assert.InDelta(t, 0, s.getSteadyError(s.findLeader()), float64(time.Duration(index+1)*4*time.Millisecond))
		s.start(leader)
		s.waitUntilHealthy()
	}
}

func TestWrongWallClockCausesNoElection(t *testing.T) {
	s := newScenario(t, 3)
	s.leader.clockError = 24 * time.Hour
	assert.Zero(t, s.countElections(5*time.Second, s.write))
	assert.Zero(t, s.getSteadyError(s.leader))
}

func TestSteadyClockSurvivesARestartOfAllProcesses(t *testing.T) {
	for _, memberCount := range []int{1, 3} {
		s := newScenario(t, memberCount)
		origin := s.leader.process.GetSteadyClock().Origin
		s.write()
		s.kill(s.machines...)
		s.runFor(time.Minute)
		s.start(s.machines...)
		s.write()
		assert.Equal(t, origin, s.findLeader().process.GetSteadyClock().Origin)
		assert.InDelta(t, 0, s.getSteadyError(s.findLeader()), float64(4*time.Millisecond))

		s.cutPower(s.machines...)
		s.start(s.machines...)
		s.write()
		assert.NotEqual(t, origin, s.findLeader().process.GetSteadyClock().Origin, "no clock outlives the reboot of all machines")
	}
}

func TestFollowersCopyASlewInBothDirections(t *testing.T) {
	for _, sign := range []int64{1, -1} {
		s := newScenario(t, 3)
		s.leader.process.SlewSteadyClock(s.leader.process.leadership.Term, sign*1_000_000)
		s.runFor(40 * time.Second)
		assert.Equal(t, time.Duration(sign)*20*time.Millisecond, s.getSteadyError(s.leader))
		for _, m := range s.followers {
			lag := s.getSteadyError(s.leader) - s.getSteadyError(m)
			assert.True(t, lag >= -100*time.Microsecond && lag <= 3*time.Millisecond, "%s lags by %v", m.name, lag)
		}
	}
}

func TestMemberClocksBoundTheWallClocksOnASlowNetwork(t *testing.T) {
	s := newScenario(t, 3)
	s.network.minDelay = 40 * time.Millisecond
	s.followers[0].clockError, s.followers[1].clockError = time.Hour, -time.Minute
	s.runFor(time.Second)
	host := s.leader.readClocks(s.now)
	for _, clock := range s.leader.process.ListMemberClocks() {
		expectedMicros := s.findMachine(clock.Name).clockError.Microseconds()
		offset := clock.Offset.Subtract(host.UnixMicros - host.BootMicros)
		assert.True(t, offset.IsKnown && offset.MinMicros <= expectedMicros && expectedMicros <= offset.MaxMicros, "%s: %+v", clock.Name, offset)
		assert.Less(t, offset.MaxMicros-offset.MinMicros, (100 * time.Millisecond).Microseconds())
	}
}

// No fault may put a leader's clock ahead, or make a right wall clock seem wrong.
func TestRandomFaultsNeverAdvanceTheSteadyClock(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		s := newSchedule(seed)
		s.checkStep = func() {
			leader := s.findLeader()
			if leader == nil || leader.process.isPaused(s.now) {
				return
			}
			require.LessOrEqual(t, s.getSteadyError(leader), time.Duration(0), "seed %d at %v", seed, s.now)
			host := leader.readClocks(s.now)
			var offsets []clocksync.Offset
			for _, clock := range leader.process.ListMemberClocks() {
				offsets = append(offsets, clock.Offset.Subtract(host.UnixMicros-host.BootMicros))
			}
			require.Zero(t, clocksync.FindMedian(offsets).GetDeviation(), "seed %d at %v", seed, s.now)
		}
		require.NoError(t, s.run(), "seed %d", seed)
	}
}

func TestRandomFaultsWithWrongClocksLoseNothing(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount/4; seed++ {
		s := newSchedule(seed)
		s.drawMachine().clockError, s.drawMachine().clockError = time.Hour, -time.Minute
		require.NoError(t, s.run(), "seed %d", seed)
	}
}
