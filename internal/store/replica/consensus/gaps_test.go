package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// resumeKinds has the ways in which a machine's clocks pass a gap.
var resumeKinds = map[string]struct {
	gap  time.Duration
	pass func(m *machine, gap time.Duration)
}{
	"clocks stand still":     {1100 * time.Millisecond, func(m *machine, gap time.Duration) { m.bootTime += gap }},
	"boot clock counts":      {1100 * time.Millisecond, func(m *machine, gap time.Duration) { m.suspendedTime += gap }},
	"clocks are set forward": {11 * time.Second, func(*machine, time.Duration) {}},
}

// resumeFromSnapshot gives target the memory and disk that snapshot had at snapshotTime. A second scenario with the same seed supplies it.
func (s *scenario) resumeFromSnapshot(target, snapshot *machine, snapshotTime time.Duration, kind string) {
	s.runFor(snapshotTime + resumeKinds[kind].gap - s.now)
	*target, s.network.packets = *snapshot, nil
	target.process.machine = target
	resumeKinds[kind].pass(target, s.now-snapshotTime)
}

func TestMemberThatResumesFromAMemorySnapshotLosesNoWrite(t *testing.T) {
	for kind := range resumeKinds {
		for _, isLeader := range []bool{false, true} {
			s, twin := newScenario(t, 3), newScenario(t, 3)
			resumed, snapshot, current, lagging := s.followers[0], twin.followers[0], s.leader, s.followers[1]
			if isLeader {
				resumed, snapshot, current = s.leader, twin.leader, s.followers[0]
			}
			s.kill(lagging)
			s.write()
			s.kill(current, resumed)
			s.resumeFromSnapshot(resumed, snapshot, twin.now, kind)
			s.start(lagging)
			s.requireNoLeader()
			require.NoError(t, s.checker.violation, kind)
			assert.Equal(t, []string{current.name}, resumed.process.GetStatus().WaitingFor, kind)

			s.kill(resumed)
			s.start(resumed)
			s.requireNoLeader()

			s.start(current)
			s.write()
			s.waitUntilHealthy()
		}
	}
}

// pauseWithGap stops m for the gap of a kind.
func (c *cluster) pauseWithGap(m *machine, kind string) {
	if m.process != nil && !m.process.isPaused(c.now) {
		m.process.resumeTime = c.now + resumeKinds[kind].gap
		m.handleResume = func() { resumeKinds[kind].pass(m, resumeKinds[kind].gap) }
	}
}

func TestOthersServeWhileOneMemberHasAGap(t *testing.T) {
	for kind := range resumeKinds {
		for _, isLeader := range []bool{false, true} {
			s := newScenario(t, 3)
			paused := map[bool]*machine{true: s.leader, false: s.followers[0]}[isLeader]
			s.pauseWithGap(paused, kind)
			if isLeader {
				assert.Less(t, s.measureFailover(), 2*electionTimeout)
			}
			s.runFor(paused.process.resumeTime - s.now - electionTimeout)
			for end := s.now + 6*electionTimeout; s.now < end; {
				start := s.now
				s.writeTo(s.getOthers(paused))
				require.Less(t, s.now-start, electionTimeout, kind)
			}
			s.waitUntilHealthy()
			assert.Equal(t, 1, paused.process.GetStatus().GapCount, kind)
		}
	}
}

// writeTo is write for a cluster in which a paused member still takes itself for the leader.
func (s *scenario) writeTo(candidates []*machine) {
	previousCount := len(s.checker.acknowledged)
	for _, m := range candidates {
		if m.process.leadership.IsLeader {
			s.propose(m)
		}
	}
	s.waitUntil("a write is acknowledged", func() bool { return len(s.checker.acknowledged) > previousCount })
}

func TestStallsOfABusyMachineNeedNoThirdMember(t *testing.T) {
	s := newScenario(t, 3)
	s.kill(s.followers[0])
	for _, stalled := range [][]*machine{{s.leader}, {s.followers[1]}, {s.leader, s.followers[1]}} {
		for _, m := range stalled {
			m.process.resumeTime = s.now + 9*time.Second
		}
		s.runFor(10 * time.Second)
		s.write()
	}
	assert.Zero(t, s.leader.process.GetStatus().GapCount+s.followers[1].process.GetStatus().GapCount)
}

func TestClusterResumesAfterAGapOfAllMembers(t *testing.T) {
	for kind := range resumeKinds {
		for _, memberCount := range []int{1, 3} {
			s := newScenario(t, memberCount)
			for _, m := range s.machines {
				s.pauseWithGap(m, kind)
			}
			s.runFor(resumeKinds[kind].gap + stepInterval)
			start := s.now
			s.write()
			assert.Less(t, s.now-start, 2*electionTimeout, kind)
		}
	}
}

func TestRandomFaultsWithGapsLoseNothing(t *testing.T) {
	gapCount := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		s := newSchedule(seed)
		s.checkStep = func() {
			if s.now < faultDuration && s.random.IntN(1500) == 0 {
				s.pauseWithGap(s.drawMachine(), []string{"clocks stand still", "boot clock counts"}[s.random.IntN(2)])
			}
		}
		require.NoError(t, s.run(), "seed %d", seed)
		for _, m := range s.machines {
			gapCount += m.lastNode.GetStatus().GapCount
		}
	}
	assert.Positive(t, gapCount)
}

// A second scenario with the same seed supplies the snapshot of a follower's memory and disk.
func TestMemberThatResumesAtOnceFromAMemorySnapshotLosesNoWrite(t *testing.T) {
	s, snapshot := newScenario(t, 3), newScenario(t, 3).followers[0]
	resumed, lagging := s.followers[0], s.followers[1]
	s.kill(lagging)
	s.write()
	s.kill(s.leader)
	*resumed, s.network.packets = *snapshot, nil
	resumed.process.machine = resumed
	s.start(lagging)

	s.runFor(healTimeout)

	knownbug.ExpectFailure(t, "memory-snapshot-rollback", errWriteLost.Error(), s.checker.violation)
}
