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

// runFor has each controller report the busy percent of its depots, beside what other processes take.
func (f *shareFixture) runFor(duration time.Duration, percentPerDepot float64, otherPercents map[string]float64) {
	for range duration / balanceStepInterval {
		time.Sleep(balanceStepInterval + timerInterval)
		for name, count := range f.countDepots() {
			busyPercent := float64(count)*percentPerDepot + otherPercents[name]
			f.term.cpuUsages.recordUsage(state.ControllerID{Name: name, Incarnation: 1}, uint32(busyPercent), time.Now())
		}
		f.term.proposeBalanceStep()
		f.term.proposeShareChange()
		require.NoError(f.t, f.machine.Apply(f.log.entries[f.appliedCount:]))
		f.appliedCount = len(f.log.entries)
	}
}

func TestControllerThatLosesHalfOfItsCPUIsRelievedInOneStepUntilItHasItAgain(t *testing.T) {
	for _, percentPerDepot := range []float64{0.7, 1, 1.3, 1.6} {
		synctest.Test(t, func(t *testing.T) {
			f, halfOfB := newShareFixture(t), map[string]float64{"b": 50}
			f.runFor(5*time.Second, percentPerDepot, nil)
			f.runFor(2500*time.Millisecond, percentPerDepot, halfOfB)
			require.LessOrEqual(t, f.countDepots()["b"], 30)

			f.runFor(3*time.Second, percentPerDepot, halfOfB)
			counts, entryCount := f.countDepots(), len(f.log.entries)
			require.Less(t, float64(counts["b"])*percentPerDepot+50, max(75, float64(counts["a"])*percentPerDepot+20))
			require.GreaterOrEqual(t, counts["b"], 14, "the reduction of the share of b overshoots")
			require.InDelta(t, counts["a"], counts["c"], 1)
			f.runFor(5*time.Minute, percentPerDepot, halfOfB)
			require.Len(t, f.log.entries, entryCount, "no depot moves back and forth")

			f.runFor(time.Minute, percentPerDepot, nil)
			require.InDelta(t, 40, f.countDepots()["b"], 1)
		})
	}
}

func TestTakeoverIsDividedByIdleCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newShareFixture(t)
		f.runFor(5*time.Second, 0.25, map[string]float64{"b": 60})
		require.NoError(t, f.term.proposer.submitProposal(f.term.newExpiry(state.ControllerID{Name: "c", Incarnation: 1}), laneControl))
		require.NoError(t, f.machine.Apply(f.log.entries))
		require.Equal(t, map[string]int{"a": 70, "b": 50}, f.countDepots())
	})
}

func TestNoDepotMovesWhileAllControllersHaveOrLackCPU(t *testing.T) {
	for _, percentPerDepot := range []float64{1, 2.5} {
		synctest.Test(t, func(t *testing.T) {
			f := newShareFixture(t)
			f.runFor(time.Minute, percentPerDepot, nil)
			require.Empty(t, f.log.entries)
		})
	}
}

func TestNoDepotMovesForABriefLackOfCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newShareFixture(t)
		for range 30 {
			f.runFor(1900*time.Millisecond, 1, nil)
			f.runFor(800*time.Millisecond, 1, map[string]float64{"b": 60})
		}
		require.Empty(t, f.log.entries)
	})
}

func TestControllerThatNeverHasSpareCPUKeepsSomeDepots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, allOfB := newShareFixture(t), map[string]float64{"b": 100}
		f.runFor(30*time.Second, 1, allOfB)
		require.InDelta(t, 6, f.countDepots()["b"], 1)
		entryCount := len(f.log.entries)
		f.runFor(time.Minute, 1, allOfB)
		require.Len(t, f.log.entries, entryCount)
	})
}
