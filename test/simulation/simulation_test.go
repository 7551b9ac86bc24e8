package simulation

import (
	"cmp"
	"flag"
	"fmt"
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
	scheduleCount = flag.Uint64("schedules", defaultScheduleCount, "number of schedules, with consecutive seeds")
	printsTrace   = flag.Bool("trace-events", false, "print the whole trace of a violation, instead of its last lines")
	keepsGoing    = flag.Bool("keep-going", false, "run all schedules, and list every violation instead of one trace")
	properties    = flag.String("properties", "", "report only violations of these, such as P1,P3,P5")
	editKindName  = flag.String("edit-kind", "", "run only the edit schedules of this kind, such as rephase")
)

const (
	defaultScheduleCount = 1000
	traceTailLineCount   = 60
	safetyProperties     = "P1,P3,P5,panic"
	// A held update is a fault that the checks of P8 do not know, and stops vehicles as a blocked path does.
	slowSessionProperties = safetyProperties + ",P4,history,status,ceilings,admission"
)

// testOptions is indexed by the name of a test.
var testOptions = map[string]Options{
	"TestTotalSchedules": {Features: Features{HasTotals: true}},
	"TestMeterSchedules": {Features: Features{HasMeters: true}},
	"TestOCPPSchedules":  {Features: Features{HasOCPP: true}},
	"TestEditSchedules":  {Features: Features{HasEdits: true}},
	"TestQuirkSchedules": {Features: Features{HasOCPP: true, HasQuirks: true}},

	"TestSlowMeterSchedules":            {HasSlowMeters: true, Features: Features{HasMeters: true}},
	"TestLeaseOverloadSchedules":        {HasLeaseOverload: true, Features: Features{HasMeters: true}},
	"TestLeaseOverloadOCPPSchedules":    {HasLeaseOverload: true, Features: Features{HasMeters: true, HasOCPP: true}},
	"TestLeaseOverloadOfflineSchedules": {HasLeaseOverload: true, HasOfflineLimits: true, Features: Features{HasMeters: true}},
	"TestLeaseOverloadQuirkSchedules":   {HasLeaseOverload: true, Features: Features{HasMeters: true, HasOCPP: true, HasQuirks: true}},

	"TestGridMeterSchedules": {HasSlowMeters: true, Features: Features{HasMeters: true, HasOverdraw: true}, runSequence: (*world).runSteadyGridMeter, Properties: safetyProperties},

	"TestPlanSchedules":        {HasDepartures: true},
	"TestPlanOfflineSchedules": {HasDepartures: true, HasOfflineLimits: true},
	"TestPlanTotalSchedules":   {HasDepartures: true, Features: Features{HasTotals: true}},

	"TestSiteSchedules":       {HasSites: true, HasOfflineLimits: true},
	"TestSiteOutageSchedules": {HasSites: true, HasOfflineLimits: true, runSequence: (*world).runSiteOutage},
	"TestSiteOCPPSchedules":   {HasSites: true, HasOfflineLimits: true, Features: Features{HasOCPP: true}},
	"TestSiteTotalSchedules":  {HasSites: true, HasOfflineLimits: true, Features: Features{HasTotals: true}},
	"TestSiteEditSchedules":   {HasSites: true, HasOfflineLimits: true, Features: Features{HasEdits: true}},
	"TestSiteMeterSchedules":  {HasSites: true, HasOfflineLimits: true, HasLeaseOverload: true, Features: Features{HasMeters: true}},
	"TestSitePlanSchedules":   {HasSites: true, HasOfflineLimits: true, HasDepartures: true},

	"TestSiteChangingTotalSchedules": {HasSites: true, HasOfflineLimits: true, HasChangingTotals: true, Features: Features{HasTotals: true}},

	"TestSlowSessionSchedules/any":    {HasSlowSessions: true, Properties: slowSessionProperties},
	"TestSlowSessionSchedules/meters": {HasSlowSessions: true, Properties: slowSessionProperties, Features: Features{HasMeters: true}},
	"TestSlowSessionSchedules/totals": {HasSlowSessions: true, Properties: slowSessionProperties, Features: Features{HasTotals: true}},
	"TestSlowSessionSchedules/edits":  {HasSlowSessions: true, Properties: slowSessionProperties, Features: Features{HasEdits: true}},
	"TestSlowSessionSchedules/sites":  {HasSlowSessions: true, Properties: slowSessionProperties, HasSites: true, HasOfflineLimits: true},

	"TestLateEditSchedules": {HasSlowSessions: true, HasLateEdits: true, Features: Features{HasEdits: true}},

	"TestOfflineSchedules":     {HasOfflineLimits: true},
	"TestOfflineEditSchedules": {HasOfflineLimits: true, Features: Features{HasEdits: true}},
	"TestOfflineOCPPSchedules": {HasOfflineLimits: true, Features: Features{HasOCPP: true}},
}

func TestMain(m *testing.M) {
	// The live heap is a few megabytes, so by default the collector would run
	// almost continuously and double the cost of a schedule.
	debug.SetGCPercent(2000)
	// On a busy machine a collection is slow, and all that is allocated meanwhile counts as live. That let a sweep grow to 12 GB.
	debug.SetMemoryLimit(2 << 30)
	m.Run()
}

// summary is the result of a range of seeds.
type summary struct {
	Statistics
	scheduleCount int
	// violations is ordered by seed.
	violations []*Violation
}

func (s *summary) add(statistics Statistics) {
	s.scheduleCount++
	s.EventCount += statistics.EventCount
	s.GrantCount += statistics.GrantCount
	s.PauseCount += statistics.PauseCount
	s.EnforcedCapCount += statistics.EnforcedCapCount
	s.RecordedExcessCount += statistics.RecordedExcessCount
	s.SecuredCapCount += statistics.SecuredCapCount
	s.EnforcedTotalCount += statistics.EnforcedTotalCount
	s.SecuredTotalCount += statistics.SecuredTotalCount
	s.FallbackRaiseCount += statistics.FallbackRaiseCount
	s.KeptCurrentCount += statistics.KeptCurrentCount
	s.DepartureCount += statistics.DepartureCount
	s.OrderCount += statistics.OrderCount
	s.OfflineCheckCount += statistics.OfflineCheckCount
	s.OfflineTargetCount += statistics.OfflineTargetCount
	s.SimulatedTime += statistics.SimulatedTime
	for name, count := range statistics.ActionCounts {
		s.ActionCounts[name] += count
	}
}

func completeOptions(options Options, seed uint64) Options {
	options.Seed, options.Properties, options.EditKind = seed, cmp.Or(*properties, options.Properties), cmp.Or(*editKindName, options.EditKind)
	return options
}

// runSchedules uses all CPUs. Unless runsAll is set, it starts no further schedule after a violation.
func runSchedules(count uint64, options Options, runsAll bool) summary {
	result := summary{Statistics: Statistics{ActionCounts: map[string]int{}}}
	var mutex sync.Mutex
	var startedCount atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for offset := startedCount.Add(1) - 1; offset < count; offset = startedCount.Add(1) - 1 {
				statistics, violation := Run(completeOptions(options, *firstSeed+offset))
				mutex.Lock()
				if result.add(statistics); violation != nil {
					if result.violations = append(result.violations, violation); !runsAll {
						startedCount.Store(count)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(result.violations, func(a, b *Violation) int { return cmp.Compare(a.Seed, b.Seed) })
	return result
}

func recordTrace(seed uint64, options Options) (string, Statistics) {
	var trace strings.Builder
	options.Trace = &trace
	statistics, _ := Run(completeOptions(options, seed))
	return trace.String(), statistics
}

// checkSchedules fails with the trace of the lowest seed that has a violation, or with a list of all.
func checkSchedules(t *testing.T, count uint64, options Options) summary {
	t.Parallel()
	result := runSchedules(count, options, *keepsGoing)
	t.Logf("%d schedules, %.0f simulated hours: %+v", result.scheduleCount, result.SimulatedTime.Hours(), result.Statistics)
	if len(result.violations) == 0 {
		return result
	}
	first := result.violations[0]
	if *keepsGoing {
		for _, violation := range result.violations {
			fmt.Printf("%v %+v %s\n", violation, violation.Features, violation.Steps)
		}
	} else {
		trace, _ := recordTrace(first.Seed, options)
		lines := strings.SplitAfter(trace, "\n")
		if !*printsTrace {
			lines = lines[max(len(lines)-traceTailLineCount, 0):]
		}
		fmt.Print(strings.Join(lines, ""))
	}
	t.Fatalf("%v\nreplay: go test ./test/simulation -run %s -first-seed %d -schedules 1 -trace-events", first, t.Name(), first.Seed)
	return result
}

// TestSchedules lets each seed draw its features.
func TestSchedules(t *testing.T) {
	result := checkSchedules(t, *scheduleCount, Options{})
	if result.scheduleCount < defaultScheduleCount {
		return
	}
	for _, action := range slices.Concat(actions, nativeActions, circuitActions, ocppActions, meterActions, totalActions, overdrawActions) {
		require.Positive(t, result.ActionCounts[action.name], action.name)
	}
	for _, story := range stories {
		require.Positive(t, result.ActionCounts[story.name], story.name)
	}
	require.NotContains(t, []int{
		result.GrantCount, result.PauseCount, result.RecordedExcessCount,
		result.EnforcedCapCount, result.SecuredCapCount, result.EnforcedTotalCount, result.SecuredTotalCount,
	}, 0)
}

// The next three have one feature each, so that no other masks its faults.

func TestTotalSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestMeterSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestGridMeterSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestSlowMeterSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestLeaseOverloadSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestLeaseOverloadOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestLeaseOverloadOfflineSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestLeaseOverloadQuirkSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestChargersWithoutTrustGetNoLeaseOverload(t *testing.T) {
	options := testOptions["TestLeaseOverloadQuirkSchedules"]
	options.Properties, options.runSequence = "", (*world).runLeaseOverloadWithoutTrust
	checkSchedules(t, (*scheduleCount+49)/50, options)
}

func TestOCPPSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
}

func TestQuirkSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+9)/10, testOptions[t.Name()])
}

func getSequenceOptions(name string) Options {
	return Options{Features: sequences[name].features, Sequence: name, Properties: safetyProperties}
}

func TestSequences(t *testing.T) {
	t.Parallel()
	for name := range sequences {
		t.Run(name, func(t *testing.T) { checkSchedules(t, *scheduleCount, getSequenceOptions(name)) })
	}
}

func TestReportedExpiryIsNotUndoneUnderAPendingCap(t *testing.T) {
	checkSchedules(t, (*scheduleCount+4)/5, Options{
		Features: Features{HasSecondPath: true}, Properties: safetyProperties + ",admission", runSequence: (*world).runExpiryUnderPendingCap,
	})
}

func TestCorrectedClockStopsNoVehicle(t *testing.T) {
	options := getSequenceOptions("reconnect with a wrong clock")
	options.Properties = "P8"
	checkSchedules(t, (*scheduleCount+4)/5, options)
}

func TestTemporaryGuardStrandsNoVehicle(t *testing.T) {
	options := getSequenceOptions("second restore after a temporary guard")
	options.Properties = "P4"
	checkSchedules(t, (*scheduleCount+9)/10, options)
}

func TestExpiredGrantProlongsNoPause(t *testing.T) {
	options := getSequenceOptions("start of a vehicle before a long outage")
	options.Properties = "P8"
	checkSchedules(t, (*scheduleCount+4)/5, options)
}

func TestSeedReplaysExactly(t *testing.T) {
	t.Parallel()
	previousTrace := ""
	for seed := range uint64(100) {
		expectedTrace, expectedStatistics := recordTrace(seed, Options{})
		actualTrace, _ := recordTrace(seed, Options{})
		require.Equal(t, expectedTrace, actualTrace, "seed %d", seed)
		require.NotEqual(t, previousTrace, actualTrace)
		untracedStatistics, _ := Run(Options{Seed: seed})
		require.Equal(t, expectedStatistics, untracedStatistics, "seed %d", seed)
		previousTrace = actualTrace
	}
}
