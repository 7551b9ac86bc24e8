package verify

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const capStart = 20 * time.Second

// scheduleCap saves a cap of 20 A on north from capStart on.
func (s *scenario) scheduleCap() {
	s.putRule("cap", formatCap(20, fmt.Sprintf(`"start_time": %q`, scenarioStart.Add(capStart).Format(time.RFC3339))))
}

func withStep(at time.Duration, amps int32) func(*chargerpb.Grant) {
	return func(g *chargerpb.Grant) {
		g.Steps = append(g.Steps, &chargerpb.Step{Clock: at.Microseconds(), MaxAmps: amps})
	}
}

func (s *scenario) takeStep(id string, amps int32) {
	s.updateState(id, func(state *historypb.ChargerState) {
		state.ActiveAmps, state.FallbackAmps = min(state.ActiveAmps, amps), min(state.FallbackAmps, amps)
	})
}

func (s *scenario) cutOffA() {
	s.updateState("a", func(state *historypb.ChargerState) { state.Impaired, state.Lossy = true, true })
}

// cutBAtStart lowers b around a, which is cut off and keeps 20 A.
func (s *scenario) cutBAtStart() {
	s.elapsed = capStart
	s.setLimit("b", 0)
}

func TestScheduledCaps(t *testing.T) {
	const stepTime = capStart - 400*time.Millisecond
	runPromiseCases(t, []promiseCase{
		{name: "a cut-off charger steps by itself, and a lost grant has the step too", record: func(s *scenario) {
			s.scheduleCap()
			s.applyGrant("a", s.sendGrant("a", 20, withStep(stepTime, 10)))
			s.applyGrant("b", s.sendGrant("b", 20, withStep(stepTime, 10)))
			s.advance(10 * time.Second)
			s.cutOffA()
			s.sendGrant("a", 20, withStep(stepTime, 10))
			s.elapsed = stepTime
			s.takeStep("a", 10)
			s.takeStep("b", 10)
			s.advance(2 * time.Second)
		}},
		{name: "a lost grant lacks the step", expectedChecks: []string{"scheduled_caps"}, record: func(s *scenario) {
			s.scheduleCap()
			s.applyGrant("a", s.sendGrant("a", 20, withStep(stepTime, 10)))
			s.applyGrant("b", s.sendGrant("b", 20, withStep(stepTime, 10)))
			s.advance(10 * time.Second)
			s.sendGrant("a", 20)
			s.elapsed = stepTime
			s.takeStep("a", 10)
			s.takeStep("b", 10)
			s.advance(2 * time.Second)
		}},
		{
			name: "the chargers were reachable, but were not told", record: func(s *scenario) {
				s.scheduleCap()
				s.advance(16 * time.Second)
				s.cutOffA()
				s.cutBAtStart()
			},
			expectedChecks: []string{"scheduled_caps"}, expectedMessage: "exposure of 40 A, above the cap of 20 A",
		},
		{name: "a charger was cut off before the cap was saved", record: func(s *scenario) {
			s.cutOffA()
			s.scheduleCap()
			s.cutBAtStart()
		}},
		{name: "a charger boots at its lowest step", record: func(s *scenario) {
			s.applyGrant("a", s.sendGrant("a", 20, withStep(time.Hour, 0)))
			s.takeStep("a", 0)
			s.rebootCharger("a")
		}},
		{name: "a charger boots above a step", expectedChecks: []string{"boot_limit"}, record: func(s *scenario) {
			s.applyGrant("a", s.sendGrant("a", 20, withStep(time.Hour, 0)))
			s.rebootCharger("a")
		}},
		{name: "a charger steps to a current that no step has", expectedChecks: []string{"granted_limit"}, record: func(s *scenario) {
			s.applyGrant("a", s.sendGrant("a", 20, withStep(time.Second, 10)))
			s.takeStep("a", 12)
		}},
	})
}

func TestStoppedSimulatorTakesItsStepsOnlyAfterTheLastClient(t *testing.T) {
	const stepTime = 2 * time.Second
	for name, test := range map[string]struct {
		clientEnd, increaseTime time.Duration
		expectedChecks          []string
	}{
		"increase after the step":      {time.Second, 3 * time.Second, nil},
		"increase before the step":     {time.Second, 1900 * time.Millisecond, []string{"ratings"}},
		"step was missed during a run": {2100 * time.Millisecond, 3 * time.Second, []string{"ratings"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t)
			s.applyGrant("a", s.sendGrant("a", 20, withStep(stepTime, 10)))
			s.elapsed = test.clientEnd
			s.recordMarker(history.MarkerMeasureEnd)
			s.elapsed = test.increaseTime
			s.sendGrant("b", 30)
			s.advance(time.Second)
			s.sendGrant("b", 30)
			s.stopProcesses()
			report, err := Check(s.directory, Options{})
			require.NoError(t, err)
			assertViolatedChecks(t, report, test.expectedChecks...)
		})
	}
}

func TestRestore(t *testing.T) {
	raiseAfter := func(markers ...string) func(*scenario) {
		return func(s *scenario) {
			s.setLimit("a", 10)
			for _, kind := range markers {
				s.recordMarker(kind)
			}
			s.setLimit("b", 20)
			s.setLimit("a", 20)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "an increase after the confirmation", record: raiseAfter(history.MarkerRestore, history.MarkerRestoreConfirmation)},
		{name: "an increase before it", record: raiseAfter(history.MarkerRestore), expectedChecks: []string{"restore_increases"}, expectedMessage: "charger a to 20 A"},
	})
}

func TestSettling(t *testing.T) {
	raiseAfter := func(delay time.Duration) func(*scenario) {
		return func(s *scenario) {
			topology := strings.Replace(testTopology, `"id": "a",`, `"id": "a", "settle_seconds": 3,`, 1)
			require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(topology), 0o600))
			s.setLimit("a", 10)
			s.advance(delay)
			s.setLimit("b", 30)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "an increase waits for the vehicle", record: raiseAfter(3 * time.Second)},
		{name: "an increase follows the acknowledgement", record: raiseAfter(2900 * time.Millisecond), expectedChecks: []string{"ratings"}},
	})
}

func TestFallbackMinimum(t *testing.T) {
	grantFallback := func(amps int32) func(*scenario) {
		return func(s *scenario) {
			s.updateState("a", func(state *historypb.ChargerState) { state.DemandMinAmps = 8 })
			s.applyGrant("a", s.sendGrant("a", 20, func(g *chargerpb.Grant) { g.FallbackAmps = amps }))
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "no fallback", record: grantFallback(0)},
		{name: "the vehicle's minimum", record: grantFallback(8)},
		{name: "below it", record: grantFallback(6), expectedChecks: []string{"fallback_minimum"}, expectedMessage: "minimum of 8 A"},
	})
}
