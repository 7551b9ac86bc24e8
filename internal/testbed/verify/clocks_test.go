package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newSkewedScenario puts each process on its own host, with offsets of tens of
// milliseconds and drift, and alternates a cap for 20 s.
func newSkewedScenario(t *testing.T, clientHost string, controllerDelay time.Duration) *scenario {
	s := newScenarioOnHosts(t, clientHost, "controllers", "simulators")
	s.controller.offset, s.controller.driftPPM = -40*time.Millisecond, -50
	s.simulator.offset, s.simulator.driftPPM = 25*time.Millisecond, 80
	if clientHost == "simulators" {
		s.client.offset, s.client.driftPPM = s.simulator.offset, s.simulator.driftPPM
	}
	alternateCap(s, controllerDelay)
	return s
}

func alternateCap(s *scenario, controllerDelay time.Duration) {
	s.startChargers()
	for round := 0; s.elapsed < 20*time.Second; round++ {
		s.cutNorth(30+round%2*10, controllerDelay)
		s.setLimit("a", 6)
		s.setLimit("b", 21)
		s.setLimit("b", int32(15+round%2*5))
		s.setLimit("a", int32(15+round%2*5))
		s.advance(200 * time.Millisecond)
	}
}

func TestClockOffsetOfMinutesFakesNoViolation(t *testing.T) {
	for _, offset := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		s := newScenarioOnHosts(t, "simulators", "controllers", "simulators")
		s.controller.offset = offset
		alternateCap(s, 0)
		report := s.finish(Options{})
		assertViolatedChecks(t, report)
		assert.Less(t, report.ClockErrorMs, 2.0)
	}
}

func TestClockOffsetsFakeNoViolationAndNoLatency(t *testing.T) {
	// A host with clients only is off by the 1 ms by which the scenario's grants
	// follow its acknowledgements.
	for clientHost, expectedMs := range map[string]float64{"simulators": 5, "clients": 4} {
		t.Run(clientHost, func(t *testing.T) {
			report := newSkewedScenario(t, clientHost, 0).finish(Options{})
			assertViolatedChecks(t, report)
			assert.InDelta(t, expectedMs, report.ConvergenceMs.P50, 0.3)
			assert.InDelta(t, 5, report.ConvergenceMs.Max, report.ClockErrorMs)
			assert.Positive(t, report.ClockErrorMs)
			assert.Less(t, report.ClockErrorMs, 2.0)
		})
	}
}

func TestClockOffsetsHideNoViolation(t *testing.T) {
	s := newSkewedScenario(t, "clients", 0)
	s.cutNorth(40, 0)
	cut := s.sendGrant("a", 10)
	s.sendGrant("b", 30)
	s.applyGrant("a", cut)
	assertViolatedChecks(t, s.finish(Options{}), "ratings", "raising_grants")
}

func TestClockCorrectionHidesNoDelayedController(t *testing.T) {
	for _, clientHost := range []string{"simulators", "clients"} {
		assertViolatedChecks(t, newSkewedScenario(t, clientHost, 1200*time.Millisecond).finish(Options{}), "p99")
	}
}

// newSlowEchoScenario moves 10 A between a and b ten times. Each increase follows
// its cut by 2 ms, and every grant echoes a Status that is at least 10 ms old.
func newSlowEchoScenario(t *testing.T, hasReceipts bool) *scenario {
	s := newScenarioOnHosts(t, "simulators", "controllers", "simulators")
	s.controller.offset, s.controller.driftPPM = -40*time.Millisecond, -50
	s.echoAge = 10 * time.Millisecond
	s.startChargers()
	for round := range 10 {
		cut, raised := []string{"a", "b"}[round%2], []string{"b", "a"}[round%2]
		s.advance(200 * time.Millisecond)
		s.setLimit(cut, 15)
		if hasReceipts {
			s.receiveStatus(cut)
		} else {
			s.advance(time.Millisecond)
		}
		s.setLimit(raised, 25)
	}
	return s
}

func TestReceiptsOrderACutBeforeTheIncreaseThatWaitedForIt(t *testing.T) {
	assertViolatedChecks(t, newSlowEchoScenario(t, false).finish(Options{}), "ratings")
	report := newSlowEchoScenario(t, true).finish(Options{})
	assertViolatedChecks(t, report)
	assert.Less(t, report.ClockErrorMs, 2.0)
}

func TestReceiptsHideNoIncreaseThatPrecedesItsCut(t *testing.T) {
	s := newSlowEchoScenario(t, true)
	cut := s.sendGrant("a", 15)
	s.sendGrant("b", 25)
	s.applyGrant("a", cut)
	s.receiveStatus("a")
	assertViolatedChecks(t, s.finish(Options{}), "ratings")
}
