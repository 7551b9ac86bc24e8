package consensus

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/store/replica/replicapb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of the recovery simulation")
	seedCount = flag.Uint64("seed-count", 40, "seeds that the recovery simulation runs")
	isTraced  = flag.Bool("trace-simulation", false, "print every fault and Raft event")
)

const (
	faultDuration = 12 * time.Second
	healTimeout   = 30 * time.Second
)

// schedule injects random faults into a cluster of three or five members and a spare.
type schedule struct {
	*cluster
	memberCount int
	faults      []fault
	// weights gives each seed its own mix of faults.
	weights []int
	backups map[*machine][]diskImage
	// damaged holds the machines that have lost data and do not vote again yet.
	damaged map[*machine]bool
	counts  map[string]int
	// ignoresRejoins lets further disks be lost while a member with intact data rejoins.
	ignoresRejoins bool
}

type fault struct {
	name   string
	inject func(*schedule, *machine)
}

var faults = []fault{
	{"kill", (*schedule).killAndDisconnect},
	{"kill and restart", func(s *schedule, m *machine) { s.kill(m); s.start(m) }},
	{"power loss", func(s *schedule, m *machine) { s.cutPower(m) }},
	{"reboot", func(s *schedule, m *machine) { s.cutPower(m); s.start(m) }},
	{"full power loss", func(s *schedule, _ *machine) { s.cutPower(s.machines...) }},
	{"wipe", func(s *schedule, m *machine) { s.loseDisk(m, diskImage{}) }},
	{"rollback", (*schedule).rollBack},
	{"rollback and reboot", func(s *schedule, m *machine) { s.rollBack(m); s.cutPower(m); s.start(m) }},
	{"rollback and full power loss", func(s *schedule, m *machine) { s.rollBack(m); s.cutPower(s.machines...); s.start(s.machines...) }},
	{"pause", (*schedule).pause},
	{"partition", func(s *schedule, m *machine) { s.partition([]*machine{m, s.drawMachine()}) }},
	{"one-way partition", func(s *schedule, m *machine) {
		s.blockLinks([]*machine{m}, []*machine{s.drawMachine(), s.drawMachine()})
	}},
	{"bad network", (*schedule).degradeNetwork},
	{"slow disk", func(s *schedule, m *machine) { m.maxWriteLatency = stepInterval + s.drawDuration(2*electionTimeout) }},
	{"drain", func(s *schedule, m *machine) { s.drainAndRestart(m) }},
	{"membership change", (*schedule).changeMembers},
}

// slowMemberFaults make catch-ups outlast terms, and leaders hand over.
var slowMemberFaults = []fault{
	{"slow link", func(s *schedule, m *machine) { m.linkBytesPerSecond = 200 + s.random.IntN(1000) }},
	{"slow state machine", func(s *schedule, m *machine) { m.applyBytesPerSecond = 200 + s.random.IntN(1000) }},
	{"slow snapshot", func(s *schedule, m *machine) {
		m.snapshotDuration = s.drawDuration(4 * electionTimeout)
		s.kill(m)
		s.runLoad(2 * electionTimeout)
		s.start(m)
	}},
	{"CPU loss", func(s *schedule, slow *machine) {
		for range recentWindowCount {
			for _, m := range s.machines {
				if m.process != nil && !m.process.isPaused(s.now) {
					m.process.RecordCPULoss(map[*machine]uint32{slow: 60}[m])
				}
			}
		}
	}},
	{"pause of the leader", func(s *schedule, _ *machine) {
		if leader := s.findLeader(); leader != nil {
			s.pause(leader)
		}
	}},
}

func newSlowMemberSchedule(seed uint64) *schedule {
	s := newSchedule(seed)
	s.faults = slices.Concat(faults, slowMemberFaults)
	repeatCount := 1 + len(s.weights)/len(slowMemberFaults)
	for index := range slowMemberFaults {
		s.weights = append(s.weights, slices.Repeat([]int{len(faults) + index}, repeatCount)...)
	}
	return s
}

func newSchedule(seed uint64) *schedule {
	memberCount := 3 + 2*int(seed%2)
	s := &schedule{
		cluster:     newCluster(seed, memberCount, 1),
		memberCount: memberCount,
		faults:      faults,
		backups:     map[*machine][]diskImage{},
		damaged:     map[*machine]bool{},
		counts:      map[string]int{},
	}
	for index := range faults {
		s.weights = append(s.weights, slices.Repeat([]int{index}, s.random.IntN(3)*s.random.IntN(3))...)
	}
	s.weights = append(s.weights, 0)
	if *isTraced {
		s.trace = os.Stdout
	}
	return s
}

// run returns the first violation.
func (s *schedule) run() (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = errors.Join(s.checker.violation, fmt.Errorf("panic: %v\n%s", value, debug.Stack()))
		}
	}()
	for s.now < faultDuration && s.checker.violation == nil {
		// Short gaps land faults in the middle of elections and rejoins.
		s.runLoad(s.drawDuration([]time.Duration{20, 100, 300, 900}[s.random.IntN(4)] * time.Millisecond))
		if s.random.IntN(5) < 2 {
			s.repair()
			continue
		}
		next, target := s.faults[s.weights[s.random.IntN(len(s.weights))]], s.drawMachine()
		if leader := s.findLeader(); leader != nil && s.random.IntN(4) == 0 {
			target = leader
		}
		s.logf("fault: %s, on %s", next.name, target.name)
		s.counts["faults"]++
		next.inject(s, target)
	}
	s.requireProgress()
	s.counts["acknowledged writes"], s.counts["reads"] = len(s.checker.acknowledged), s.checker.readCount
	s.counts["terms with a leader"], s.counts["outdated snapshots"] = len(s.checker.leaders), s.outdatedSnapshotCount
	return s.checker.violation
}

func (s *schedule) runLoad(duration time.Duration) {
	s.runUntil(duration, func() bool {
		for _, m := range s.machines {
			if s.random.IntN(100) == 0 {
				s.backups[m] = append(s.backups[m], m.disk)
			}
			if m.process == nil || m.process.isPaused(s.now) {
				continue
			}
			if s.damaged[m] && m.process.writer.mark != nil && m.process.isVoter() && isVoterIn(s.checker.configuration, m.name, m.process.raftID) {
				delete(s.damaged, m)
			}
			if m.process.leadership.IsLeader && s.random.IntN(10) == 0 {
				s.propose(m)
			}
			if s.random.IntN(30) == 0 {
				m.process.requestRead(s.cluster)
			}
		}
		return false
	})
}

func (s *schedule) drawMachine() *machine {
	return s.machines[s.random.IntN(len(s.machines))]
}

// repair undoes each fault with a probability of three quarters.
func (s *schedule) repair() {
	if s.random.IntN(4) != 0 {
		s.healNetwork()
	}
	for _, m := range s.machines {
		if s.random.IntN(4) != 0 {
			m.restoreSpeed()
			s.start(m)
		}
	}
}

func (m *machine) restoreSpeed() {
	m.maxWriteLatency, m.linkBytesPerSecond, m.applyBytesPerSecond, m.snapshotDuration = 2*time.Millisecond, 0, 0, 0
}

func (s *schedule) degradeNetwork(*machine) {
	s.network.lossRate, s.network.outlierRate = s.random.Float64()/4, s.random.Float64()/8
	s.network.maxDelay = stepInterval + s.drawDuration(2*heartbeatInterval)
}

func (s *schedule) pause(m *machine) {
	if m.process != nil {
		m.process.resumeTime = s.now + s.drawDuration(6*electionTimeout)
	}
}

func (s *schedule) drainAndRestart(m *machine) {
	if m.process != nil {
		m.process.Drain()
		s.runUntil(electionTimeout, m.process.IsDrained)
		s.killAndDisconnect(m)
		s.start(m)
	}
}

func (s *schedule) changeMembers(m *machine) {
	leader := s.findLeader()
	if leader == nil {
		return
	}
	members := leader.process.applier.configuration.GetMembers()
	if len(members) > s.memberCount {
		s.logf("remove %s: %v", m.name, leader.process.RemoveMember(m.name))
		return
	}
	for _, spare := range s.machines {
		if !leader.process.IsMember(spare.name) {
			s.logf("add %s: %v", spare.name, leader.process.AddMember(spare.name, spare.getAddress()))
		}
	}
}

// rollBack prefers recent backups, which are the hardest to tell from a current disk.
func (s *schedule) rollBack(m *machine) {
	if backups := s.backups[m]; len(backups) > 0 {
		age := s.random.IntN(1 + s.random.IntN(len(backups)))
		s.loseDisk(m, backups[len(backups)-1-age])
	}
}

// loseDisk replaces a disk if that leaves a majority of members with their data and
// their vote. A member in the middle of a rejoin has no vote.
func (s *schedule) loseDisk(target *machine, image diskImage) {
	failedCount := 0
	for _, m := range s.machines {
		if m == target || s.damaged[m] || !s.ignoresRejoins && s.isRejoining(m) {
			failedCount++
		}
	}
	if failedCount > s.memberCount/2 {
		return
	}
	s.counts["lost disks"]++
	s.replaceDisk(target, image)
	s.damaged[target] = true
}

// isRejoining holds until the member's own disk shows that it votes, which is also
// when it first reports itself ready.
func (s *schedule) isRejoining(m *machine) bool {
	stored, err := loadLog(m.syncedDisk.Stored)
	requireSuccess("load log", err)
	if findMember(s.checker.configuration, m.name) != nil && !isVoterIn(stored.getCommittedConfiguration(), m.name, m.disk.Identity.GetRaftId()) {
		return true
	}
	configurations := []*replicapb.Configuration{s.checker.configuration}
	for _, other := range s.machines {
		configurations = append(configurations, other.lastNode.log.configurations...)
	}
	return slices.ContainsFunc(configurations, func(c *replicapb.Configuration) bool {
		member := findMember(c, m.name)
		return c.GetIndex() >= s.checker.configuration.GetIndex() && member != nil &&
			(member.GetLearnerId() != 0 || !isVoterIn(c, m.name, m.disk.Identity.GetRaftId()))
	})
}

// requireProgress ends all faults. Every member must then vote and apply a new write.
func (s *schedule) requireProgress() {
	s.healNetwork()
	for _, m := range s.machines {
		m.restoreSpeed()
	}
	s.start(s.machines...)
	previousCount := len(s.checker.acknowledged)
	if !s.runUntil(healTimeout, func() bool {
		if leader := s.findLeader(); leader != nil && len(s.checker.acknowledged) == previousCount {
			s.propose(leader)
		}
		return len(s.checker.acknowledged) > previousCount && s.isHealthy()
	}) {
		s.checker.report(fmt.Errorf("%w:\n%s", errNoProgress, s.describe()))
	}
}

// isHealthy reports whether every member runs, votes and has applied everything.
func (c *cluster) isHealthy() bool {
	for _, member := range c.checker.configuration.GetMembers() {
		p := c.findMachine(member.GetName()).process
		if p == nil || p.appliedIndex != c.checker.getLastIndex() || p.raftID != member.GetVoterId() || p.GetStatus().Problem != "" {
			return false
		}
	}
	return c.findLeader() != nil
}

func (c *cluster) describe() (text string) {
	for _, m := range c.machines {
		text += fmt.Sprintf("%s: %s %v\n", m.name, m.lastNode.GetStatus().Problem, m.lastNode.buildPeerStatus())
	}
	return text
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	assert.Positive(t, runSchedules(t, newSchedule)["acknowledged writes"])
}

func TestRandomFaultsWithSlowMembersLoseNothing(t *testing.T) {
	assert.Positive(t, runSchedules(t, newSlowMemberSchedule)["outdated snapshots"])
}

// runSchedules returns the sums of their counts.
func runSchedules(t *testing.T, buildSchedule func(seed uint64) *schedule) map[string]int {
	var group errgroup.Group
	var mutex sync.Mutex
	totals := map[string]int{}
	group.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		group.Go(func() error {
			s := buildSchedule(seed)
			assert.NoError(t, s.run(), "replay with -first-seed %d -seed-count 1 -trace-simulation", seed)
			mutex.Lock()
			defer mutex.Unlock()
			for name, count := range s.counts {
				totals[name] += count
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
	t.Log(totals)
	return totals
}

// With a member in the middle of a rejoin, the loss of a further minority of disks
// may stop the cluster. It must not lose a write, or make a replica diverge.
func TestDiskLossDuringARejoinCostsOnlyProgress(t *testing.T) {
	// These seeds ended without progress when the test was written.
	seeds := []uint64{162, 474, 635, 660}
	for seed := range *seedCount / 4 {
		seeds = append(seeds, *firstSeed+seed)
	}
	for _, seed := range seeds {
		s := newSchedule(seed)
		s.ignoresRejoins = true
		if err := s.run(); !errors.Is(err, errNoProgress) {
			assert.NoError(t, err, "seed %d", seed)
		}
	}
}

func TestDiskLossDuringARejoinNeedsNoOverride(t *testing.T) {
	s := newScenario(t, 3)
	rejoining := s.followers[0]
	s.cutPower(rejoining)
	s.start(rejoining)
	s.waitUntil("the old ID has lost its vote", func() bool { return findMember(s.checker.configuration, rejoining.name).GetVoterId() == 0 })
	s.replaceDisk(s.leader, diskImage{})
	(&schedule{cluster: s.cluster}).requireProgress()
	knownbug.ExpectFailure(t, "disk-loss-during-rejoin", errNoProgress.Error(), s.checker.violation)
}

func TestRandomFaultsLoseWritesWithoutRecovery(t *testing.T) {
	for seed := range uint64(1000) {
		s := newSchedule(seed)
		s.bypassRecovery = true
		s.weights = s.weights[:0]
		for index, fault := range faults {
			if fault.name == "kill" || strings.HasPrefix(fault.name, "rollback") {
				s.weights = append(s.weights, index)
			}
		}
		if err := s.run(); errors.Is(err, errWriteLost) {
			t.Logf("seed %d: %v", seed, err)
			return
		}
	}
	t.Fatal("no schedule lost a write")
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(2) {
		first, second := newSchedule(seed), newSchedule(seed)
		require.NoError(t, errors.Join(first.run(), second.run()))
		assert.Equal(t, first.checker.digests, second.checker.digests)
		assert.Equal(t, first.random.Uint64(), second.random.Uint64())
	}
}
