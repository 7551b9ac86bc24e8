package verify

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// toleranceMs covers the pause before each request of a scenario.
const toleranceMs = 0.01

func (s *scenario) setDemand(id string, amps int32) {
	s.updateState(id, func(state *historypb.ChargerState) { state.DemandMaxAmps = amps })
}

func TestConvergence(t *testing.T) {
	runPromiseCases(t, []promiseCase{
		{name: "prompt controller", record: func(s *scenario) {
			s.cutNorth(20, 900*time.Millisecond)
			s.advance(10 * time.Second)
		}},
		{name: "delayed controller", record: func(s *scenario) { s.cutNorth(20, time.Second) },
			expectedChecks: []string{"p99"}, expectedMessage: "is 1005.0, above 1000.0"},
		{name: "frozen controller that still renews", record: func(s *scenario) {
			s.putRule("cap", formatCap(20))
			s.renewLeases(20*time.Second, "a", "b", "c", "d")
		}, expectedChecks: []string{"p99", "changes_converge", "final_limits"}, expectedMessage: "is never"},
		{name: "one charger never converges", record: func(s *scenario) {
			s.putRule("cap", formatCap(20))
			s.setLimit("a", 10)
			s.advance(2 * time.Second)
		}, expectedChecks: []string{"p99", "changes_converge"}},
		{name: "charger leaves its target without a change", record: func(s *scenario) {
			s.setLimit("a", 10)
			s.advance(6 * time.Second)
		}, expectedChecks: []string{"final_limits"}, expectedMessage: "holds 10 A instead of 20 A"},
		{name: "delay during a fault", record: func(s *scenario) {
			s.recordMarker(history.MarkerFaultStart)
			s.cutNorth(20, 3*time.Second)
			s.recordMarker(history.MarkerFaultEnd)
			s.advance(10 * time.Second)
		}},
		{name: "delay after the recovery time", record: func(s *scenario) {
			s.recordMarker(history.MarkerFaultStart)
			s.recordMarker(history.MarkerFaultEnd)
			s.advance(DefaultRecoveryTime)
			s.cutNorth(20, 3*time.Second)
		}, expectedChecks: []string{"p99"}},
		{name: "change during a fault never converges", record: func(s *scenario) {
			s.recordMarker(history.MarkerFaultStart)
			s.putRule("cap", formatCap(20))
			s.recordMarker(history.MarkerFaultEnd)
			s.advance(DefaultRecoveryTime + 2*time.Second)
		}, expectedChecks: []string{"changes_converge"}},
		{name: "daily window opens and is applied", record: func(s *scenario) {
			s.putRule("night", formatCap(20, `"daily": {"start": "22:00", "end": "06:00"}`))
			s.advance(9900 * time.Millisecond)
			s.setLimit("a", 10)
			s.setLimit("b", 10)
			s.advance(10 * time.Second)
		}},
		{name: "daily window opens and is ignored", record: func(s *scenario) {
			s.putRule("night", formatCap(20, `"daily": {"start": "22:00", "end": "06:00"}`))
			s.advance(20 * time.Second)
		}, expectedChecks: []string{"final_limits", "scheduled_caps"}},
		{name: "write with unknown outcome was applied", record: func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(20), 0, "")
			s.setLimit("a", 10)
			s.setLimit("b", 10)
			s.advance(10 * time.Second)
		}},
		{name: "write with unknown outcome was applied but not saved", record: func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(20), 0, "")
			s.setLimit("a", 10)
			s.setLimit("b", 10)
			s.advance(10 * time.Second)
			s.getMissingRule("cap")
		}, expectedChecks: []string{"final_limits"}},
	})
}

func TestLatencyIsThatOfTheSlowestChargerFromTheScheduledTime(t *testing.T) {
	s := newScenario(t)
	request := newPut("cap", formatCap(20), 2)
	request.ScheduledUnixNanos = s.client.readClock(s.elapsed)
	s.advance(7 * time.Millisecond)
	request.SentUnixNanos = s.client.readClock(s.elapsed)
	s.recordEvent(s.client, &historypb.Event{Request: request})
	s.version = 2
	s.setLimit("a", 10)
	s.advance(30 * time.Millisecond)
	s.setLimit("b", 10)
	s.putRule("loose", formatCap(30))

	report := s.finish(Options{})
	expected := Distribution{P50: 42, P99: 42, Max: 42, Count: 1}
	assert.Equal(t, expected, report.ConvergenceMs)
	assert.Equal(t, expected, report.HottestDepotConvergenceMs)
	assert.Equal(t, expected, report.SafetyCutMs, "the cap of 30 A already held")
	assert.Equal(t, "north", report.HottestDepotID)
	assert.InDelta(t, 8, report.WriteAckMs.Max, toleranceMs)
	assert.InDelta(t, 0.5, report.NoEffectFraction, 1e-9)
	assert.Equal(t, 2, report.LimitChangeCount)
}

func TestSupersededTargetCountsOnlyUnderAGrantThatReflectsTheChange(t *testing.T) {
	for grantVersion, expectedMs := range map[uint64]float64{2: 4, 1: 106} {
		s := newScenario(t)
		s.putRule("c", `{"tier": "operator", "scope": {"charger": "c"}, "max_amps": 10}`)
		s.putRule("c", `{"tier": "operator", "scope": {"charger": "c"}, "max_amps": 8}`)
		s.applyGrant("c", s.sendGrant("c", 10, func(g *chargerpb.Grant) { g.RuleVersion = grantVersion }))
		s.advance(100 * time.Millisecond)
		s.setLimit("c", 8)
		report := s.finish(Options{SeriesInterval: time.Millisecond})
		assert.InDelta(t, expectedMs, report.Series[0].ConvergenceMs.Max, toleranceMs, "grant version %d", grantVersion)
	}
}

func TestRevertedChangeDoesNotConvergeBeforeTheRevertIsSaved(t *testing.T) {
	s := newScenario(t)
	sent := s.elapsed
	s.advance(500 * time.Millisecond)
	s.recordRequestSince(sent, newPut("cap", formatCap(20), 2))
	s.recordRequestSince(sent+time.Millisecond, newPut("cap", formatCap(40), 3))
	report := s.finish(Options{})
	assert.InDelta(t, 502, report.ConvergenceMs.Max, toleranceMs)
	assert.InDelta(t, 502, report.SafetyCutMs.Max, toleranceMs)
}

func TestPlugEventBetweenSendAndSaveConverges(t *testing.T) {
	s := newScenario(t)
	s.setDemand("b", 0)
	s.setLimit("b", 6)
	s.setLimit("a", 32)
	sent := s.elapsed
	s.setDemand("b", 32)
	s.version++
	s.recordRequestSince(sent, newPut("cap", formatCap(20), s.version))
	s.setLimit("a", 10)
	s.setLimit("b", 10)

	report := s.finish(Options{})
	assertViolatedChecks(t, report)
	assert.Equal(t, Distribution{P50: 5, P99: 5, Max: 5, Count: 1}, report.PlugToLimitMs)
	assert.InDelta(t, 6, report.ConvergenceMs.Max, toleranceMs)
	assert.Zero(t, s.finish(Options{PlugDepotID: "south"}).PlugToLimitMs.Count)
}

func TestImpairedChargerIsAFixedLoad(t *testing.T) {
	s := newScenario(t)
	s.updateState("a", func(state *historypb.ChargerState) { state.Impaired = true })
	s.putRule("cap", formatCap(30))
	s.setLimit("b", 10)
	s.advance(10 * time.Second)
	report := s.finish(Options{})
	assertViolatedChecks(t, report)
	assert.InDelta(t, 3, report.ConvergenceMs.Max, toleranceMs)
}

func TestUtilizationAndMismatchAreTimeAverages(t *testing.T) {
	s := newScenario(t)
	s.setLimit("c", 6)
	s.advance(time.Second)
	s.setLimit("c", 32)
	s.advance(time.Second)
	s.expireLease("d")
	s.recordRequest(http.MethodPut, "/v1/rules/r", formatCap(50), http.StatusTooManyRequests, "{}")
	report := s.finish(Options{})
	assert.InDelta(t, 1-26.0/104/2, report.Utilization, 0.002)
	assert.InDelta(t, 1.0/4/2, report.MismatchFraction, 0.002)
	assert.InDelta(t, 1, report.GrantsPerSecond, 0.01)
	assert.Equal(t, 1, report.LeaseExpiryCount)
	assert.Equal(t, 1, report.FailedWriteCount)
}

func TestLatencyPerDepot(t *testing.T) {
	s := newScenario(t)
	s.putRule("tariff", `{"tier": "operator", "scope": {"fleet": true}, "charger_max_amps": 10}`)
	for _, id := range []string{"a", "b", "c", "d"} {
		s.setLimit(id, 10)
	}
	s.cutNorth(12, 100*time.Millisecond)
	s.recordWrite("DELETE", "/v1/rules/cap", "")
	s.setLimit("a", 10)
	s.setLimit("b", 10)

	perDepot := s.finish(Options{LatencyPerDepot: true}).ConvergenceMs
	assert.Equal(t, 2, perDepot.Count)
	assert.InDelta(t, 5, perDepot.P50, toleranceMs)
	assert.InDelta(t, 9, perDepot.Max, toleranceMs)
	assert.InDelta(t, 9, s.finish(Options{}).ConvergenceMs.P50, toleranceMs)
}

func TestFaultWindowSelectsChanges(t *testing.T) {
	s := newScenario(t)
	s.cutNorth(30, 10*time.Millisecond)
	s.recordMarker(history.MarkerFaultStart)
	s.cutNorth(24, 2*time.Second)
	s.cutNorth(20, 10*time.Millisecond)
	report := s.finish(Options{FaultWindow: 2 * time.Second, SeriesInterval: time.Second})
	assert.Equal(t, 1, report.ConvergenceMs.Count)
	assert.InDelta(t, 2005, report.ConvergenceMs.P50, toleranceMs)
	require.Len(t, report.Series, 3)
	assert.Equal(t, []int{2, 0, 1}, []int{report.Series[0].ConvergenceMs.Count, report.Series[1].ConvergenceMs.Count, report.Series[2].ConvergenceMs.Count})
}

func TestRecoveryNeedsAFreshGrantThatMatches(t *testing.T) {
	s := newScenario(t)
	successor, killed := s.controller, s.startProcess("host")
	s.controller = killed
	s.setLimit("d", 32)
	s.controller = successor
	s.recordMarker(history.MarkerFaultStart)
	faultStart := s.elapsed
	s.updateState("c", func(state *historypb.ChargerState) { state.Connected = false })
	s.advance(time.Second)
	s.epoch++
	s.setLimit("d", 32)
	s.updateState("c", func(state *historypb.ChargerState) { state.Connected = true })
	s.setLimit("c", 16)
	s.advance(300 * time.Millisecond)
	s.setLimit("c", 32)
	expectedMs := convertToMs(int64(s.elapsed - faultStart))

	report := s.finish(Options{MeasureRecovery: true})
	assert.Equal(t, 2, report.RecoveryChargerCount)
	assert.InDelta(t, expectedMs, report.RecoveryMs, toleranceMs)
}

func TestOutageFiguresAreThoseOfTheWorstSecond(t *testing.T) {
	s := newScenario(t)
	s.cutNorth(38, 900*time.Millisecond)
	s.recordMarker(history.MarkerFaultStart)
	s.advance(time.Millisecond)
	s.cutNorth(36, 600*time.Millisecond)
	s.advance(time.Second)
	for amps := 34; amps > 20; amps -= 2 {
		s.cutNorth(amps, 10*time.Millisecond)
	}
	s.recordMarker(history.MarkerFaultEnd)
	s.advance(2100 * time.Millisecond)
	s.cutNorth(12, 800*time.Millisecond)
	report := s.finish(Options{MeasureOutages: true})
	require.Len(t, report.Outages, 1)
	assert.Equal(t, 1, report.ConvergenceMs.Count)
	assert.InDelta(t, 605, report.ConvergenceMs.P50, toleranceMs)
	assert.InDelta(t, 605, report.SafetyCutMs.P99, toleranceMs)
}

func TestScheduledCapIsLateUntilItHolds(t *testing.T) {
	for _, delay := range []time.Duration{-time.Second, 300 * time.Millisecond} {
		s := newScenario(t)
		s.putRule("night", formatCap(0, `"daily": {"start": "22:00", "end": "06:00"}`))
		s.advance(10*time.Second - s.elapsed + delay)
		for _, id := range []string{"a", "b"} {
			s.applyGrant(id, s.sendGrant(id, 0))
		}
		s.advance(3 * time.Second)
		report := s.finish(Options{MeasureSchedule: true})
		expectedMs := convertToMs(int64(max(delay, 0)))
		assert.InDelta(t, expectedMs, *report.LateMs, 10)
		assert.InDelta(t, expectedMs, report.ConvergenceMs.P99, 10)
		assert.Equal(t, 1, report.ConvergenceMs.Count)
		assert.Equal(t, 2, report.StopCount)
	}
}
