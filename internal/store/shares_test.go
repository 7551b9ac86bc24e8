package store

import (
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// shareFixture is a leader with 120 depots of 100 chargers, and the controllers a, b and c.
type shareFixture struct {
	t            *testing.T
	machine      *machine
	log          *stalledLog
	term         *leaderTerm
	appliedCount int
}

func newShareFixture(t *testing.T) *shareFixture {
	f := &shareFixture{t: t, machine: newAdminMachine(), log: &stalledLog{term: 2}}
	var proposals []*proposal
	for index := range 120 {
		proposals = append(proposals, newDepotProposal(t, fmt.Sprint("depot-", index), 100))
	}
	for _, name := range []string{"a", "b", "c"} {
		registration := newControllerProposal(wire.ControllerCommand_ACTION_REGISTER, state.ControllerID{Name: name, Incarnation: 1})
		registration.entry.ControllerCommands[0].MaxMovedChargerCount = 0
		proposals = append(proposals, registration)
	}
	for _, applied := range proposals {
		applied.entry.FormatVersion = state.FormatVersion
		require.NoError(t, f.machine.applyGroup(nil, []*proposal{applied}))
	}
	f.term = newLeaderTerm(2, termConfig{log: f.log, machine: f.machine, presence: &presenceTable{},
		logger: slog.New(slog.DiscardHandler), metrics: newMetrics(prometheus.NewRegistry(), f.machine)})
	f.machine.replaceTerm(f.term)
	t.Cleanup(func() { f.machine.replaceTerm(nil) })
	return f
}

func (f *shareFixture) countDepots() map[string]int {
	counts := map[string]int{}
	for _, depot := range f.machine.state.BuildDirectory(false).Depots {
		counts[depot.Owner]++
	}
	return counts
}

// runFor has each controller report no spare CPU while it owns more depots than its capacity.
func (f *shareFixture) runFor(duration time.Duration, capacities map[string]int) {
	for range duration / balanceStepInterval {
		time.Sleep(balanceStepInterval + timerInterval)
		counts := f.countDepots()
		for name, capacity := range capacities {
			var scarcityPercent uint32
			if counts[name] > capacity {
				scarcityPercent = 100
			}
			f.term.cpuUsages.recordScarcity(state.ControllerID{Name: name, Incarnation: 1}, scarcityPercent, time.Now())
		}
		f.term.proposeBalanceStep()
		f.term.proposeShareChange()
		require.NoError(f.t, f.machine.Apply(f.log.entries[f.appliedCount:]))
		f.appliedCount = len(f.log.entries)
	}
}

func TestControllerWithoutSpareCPUOwnsFewerDepotsUntilItHasSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newShareFixture(t)
		f.runFor(20*time.Second, map[string]int{"a": 100, "b": 20, "c": 100})
		counts := f.countDepots()
		require.InDelta(t, 17, counts["b"], 3)
		require.InDelta(t, counts["a"], counts["c"], 1)

		f.runFor(time.Minute, map[string]int{"a": 100, "b": 100, "c": 100})
		require.InDelta(t, 40, f.countDepots()["b"], 1)
	})
}

func TestNoDepotMovesWhileAllControllersHaveOrLackCPU(t *testing.T) {
	for _, capacity := range []int{10, 100} {
		synctest.Test(t, func(t *testing.T) {
			f := newShareFixture(t)
			f.runFor(time.Minute, map[string]int{"a": capacity, "b": capacity, "c": capacity})
			require.Empty(t, f.log.entries)
		})
	}
}

func TestControllerThatNeverHasSpareCPUKeepsSomeDepots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newShareFixture(t)
		capacities := map[string]int{"a": 100, "b": -1, "c": 100}
		f.runFor(30*time.Second, capacities)
		require.InDelta(t, 6, f.countDepots()["b"], 1)
		entryCount := len(f.log.entries)
		f.runFor(time.Minute, capacities)
		require.Len(t, f.log.entries, entryCount)
	})
}
