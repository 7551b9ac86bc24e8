package simulation

import (
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed     = flag.Uint64("first-seed", 1, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 1000, "number of schedules, with consecutive seeds")
	printsTrace   = flag.Bool("trace-events", false, "print the whole trace of a violation, instead of its last lines")
	isSafetyOnly  = flag.Bool("safety-only", false, "report only violations of P1, P3 and P5")
)

const traceTailLineCount = 60

var safetyPromises = []Property{PropertyCaps, PropertyOrder, PropertyLease}

func TestMain(m *testing.M) {
	// The live heap is a few megabytes, so by default the collector would run
	// almost continuously and double the cost of a schedule.
	debug.SetGCPercent(2000)
	m.Run()
}

// summary is the result of a range of seeds.
type summary struct {
	Statistics
	scheduleCount int
	// violation is that of the lowest seed.
	violation *Violation
}

func (s *summary) add(statistics Statistics, violation *Violation) {
	s.scheduleCount++
	s.EventCount += statistics.EventCount
	s.GrantCount += statistics.GrantCount
	s.EnforcedCapCount += statistics.EnforcedCapCount
	s.RecordedExcessCount += statistics.RecordedExcessCount
	s.SecuredCapCount += statistics.SecuredCapCount
	s.EnforcedTotalCount += statistics.EnforcedTotalCount
	s.SecuredTotalCount += statistics.SecuredTotalCount
	s.SimulatedTime += statistics.SimulatedTime
	for name, count := range statistics.ActionCounts {
		s.ActionCounts[name] += count
	}
	if violation != nil && (s.violation == nil || violation.Seed < s.violation.Seed) {
		s.violation = violation
	}
}

// runSchedules uses all CPUs, and starts no further schedule after a violation.
func runSchedules(firstSeed, count uint64, kind Options) summary {
	result := summary{Statistics: Statistics{ActionCounts: map[string]int{}}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				statistics, violation := Run(Options{Seed: firstSeed + offset, SkipsInvariants: *isSafetyOnly, HasMeters: kind.HasMeters, HasTotals: kind.HasTotals, HasOCPP: kind.HasOCPP, HasOCPPRestores: kind.HasOCPPRestores})
				if violation != nil && *isSafetyOnly && !slices.Contains(safetyPromises, violation.Property) {
					violation = nil
				}
				if violation != nil {
					startedCount.Store(count)
				}
				mutex.Lock()
				result.add(statistics, violation)
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return result
}

func recordTrace(seed uint64, kind Options) (string, Statistics) {
	var trace strings.Builder
	statistics, _ := Run(Options{Seed: seed, Trace: &trace, SkipsInvariants: *isSafetyOnly, HasMeters: kind.HasMeters, HasTotals: kind.HasTotals, HasOCPP: kind.HasOCPP, HasOCPPRestores: kind.HasOCPPRestores})
	return trace.String(), statistics
}

func failWithTrace(t *testing.T, violation *Violation, kind Options) {
	trace, _ := recordTrace(violation.Seed, kind)
	lines := strings.SplitAfter(trace, "\n")
	if !*printsTrace {
		lines = lines[max(len(lines)-traceTailLineCount, 0):]
	}
	_, err := os.Stdout.WriteString(strings.Join(lines, ""))
	require.NoError(t, err)
	t.Fatalf("%v\nreplay: go test ./test/simulation -run %s -first-seed %d -schedules 1 -trace-events", violation, t.Name(), violation.Seed)
}

func TestSchedules(t *testing.T) {
	result := runSchedules(*firstSeed, *scheduleCount, Options{})
	if result.violation != nil {
		failWithTrace(t, result.violation, Options{})
	}
	t.Logf("%d schedules, %.0f simulated hours, %d events, %d grants, %d lowered caps enforced, %d secured caps started, actions: %v", result.scheduleCount,
		result.SimulatedTime.Hours(), result.EventCount, result.GrantCount, result.EnforcedCapCount, result.SecuredCapCount, result.ActionCounts)
}

func TestTotalSchedules(t *testing.T) {
	result := runSchedules(*firstSeed, *scheduleCount, Options{HasTotals: true})
	if result.violation != nil {
		failWithTrace(t, result.violation, Options{HasTotals: true})
	}
	t.Logf("%d schedules, %d totals enforced, %d secured totals started", result.scheduleCount, result.EnforcedTotalCount, result.SecuredTotalCount)
	if result.scheduleCount >= 300 {
		require.Positive(t, result.EnforcedTotalCount)
		require.Positive(t, result.SecuredTotalCount)
	}
}

func TestSchedulesExerciseEveryAction(t *testing.T) {
	result := runSchedules(1, 300, Options{})
	for _, action := range actions {
		require.Positive(t, result.ActionCounts[action.name], action.name)
	}
	for _, story := range stories {
		require.Positive(t, result.ActionCounts[story.name], story.name)
	}
	require.Positive(t, result.GrantCount)
	require.Positive(t, result.SecuredCapCount)
	require.Positive(t, result.EnforcedCapCount)
	require.Positive(t, result.RecordedExcessCount)
}

func TestSeedReplaysExactly(t *testing.T) {
	previousTrace := ""
	for seed := range uint64(100) {
		kind := Options{HasOCPP: seed%10 == 0}
		expectedTrace, expectedStatistics := recordTrace(seed, kind)
		actualTrace, _ := recordTrace(seed, kind)
		require.Equal(t, expectedTrace, actualTrace, "seed %d", seed)
		require.NotEqual(t, previousTrace, actualTrace)
		untracedStatistics, _ := Run(Options{Seed: seed, HasOCPP: kind.HasOCPP, HasOCPPRestores: kind.HasOCPPRestores})
		require.Equal(t, expectedStatistics, untracedStatistics, "seed %d", seed)
		previousTrace = actualTrace
	}
}

// TestOCPPSchedules runs a fifth as many, because each lasts longer.
func TestOCPPSchedules(t *testing.T) {
	result := runSchedules(*firstSeed, (*scheduleCount+4)/5, Options{HasOCPP: true})
	if result.violation != nil {
		failWithTrace(t, result.violation, Options{HasOCPP: true})
	}
	t.Logf("%d schedules, %.0f simulated hours, %d grants", result.scheduleCount, result.SimulatedTime.Hours(), result.GrantCount)
	for _, action := range ocppActions {
		require.True(t, result.ActionCounts[action.name] > 0 || result.scheduleCount < 100, action.name)
	}
}

func TestOCPPRestoreSchedules(t *testing.T) {
	kind := Options{HasOCPP: true, HasOCPPRestores: true}
	if result := runSchedules(*firstSeed, (*scheduleCount+4)/5, kind); result.violation != nil {
		failWithTrace(t, result.violation, kind)
	}
}
