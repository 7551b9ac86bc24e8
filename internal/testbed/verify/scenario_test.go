package verify

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const testTopology = `{"depots": [
  {"id": "north", "labels": {"region": "east"}, "time_zone": "Europe/Berlin",
   "circuits": [{"id": "main", "rating_amps": 40}],
   "chargers": [{"id": "a", "circuit": "main", "max_amps": 32, "fallback_amps": 6},
                {"id": "b", "circuit": "main", "max_amps": 32, "fallback_amps": 6}]},
  {"id": "south",
   "circuits": [{"id": "main", "rating_amps": 40}],
   "chargers": [{"id": "c", "circuit": "main", "max_amps": 32, "fallback_amps": 6, "phases": [1]},
                {"id": "d", "circuit": "main", "max_amps": 32, "fallback_amps": 6, "phases": [2]}]}]}`

// scenarioStart is 21:59:50 in Berlin.
var scenarioStart = time.Date(2026, time.January, 5, 20, 59, 50, 0, time.UTC)

const testGrantDuration = 29700 * time.Millisecond

// process is one event file of a scenario.
type process struct {
	writer *history.Writer
	// offset and driftPPM are the errors of its host's clock.
	offset   time.Duration
	driftPPM int64
}

// scenario writes a history by hand. Every charger's clock reads elapsed.
type scenario struct {
	t         *testing.T
	directory string
	elapsed   time.Duration

	client, controller, simulator *process
	processes                     []*process

	states  map[string]*historypb.ChargerState
	epoch   uint64
	version uint64 // the latest rule version, which new grants carry
	count   uint64 // of grants
	// echoAge is the age of the Status that a new grant echoes.
	echoAge time.Duration
}

// newScenario returns a scenario on one host, with all chargers plugged and at
// their targets: a and b at 20 A, c and d at 32 A.
func newScenario(t *testing.T) *scenario {
	s := newScenarioOnHosts(t, "host", "host", "host")
	s.startChargers()
	return s
}

func newScenarioOnHosts(t *testing.T, clientHost, controllerHost, simulatorHost string) *scenario {
	s := &scenario{t: t, directory: t.TempDir(), states: map[string]*historypb.ChargerState{}, epoch: 1, version: 1}
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(testTopology), 0o600))
	s.client, s.controller, s.simulator = s.startProcess(clientHost), s.startProcess(controllerHost), s.startProcess(simulatorHost)
	return s
}

func (s *scenario) startProcess(host string) *process {
	writer, err := history.CreateForHost(s.directory, "process", host)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { require.NoError(s.t, writer.Close()) })
	s.processes = append(s.processes, &process{writer: writer})
	return s.processes[len(s.processes)-1]
}

func (s *scenario) stopProcesses() {
	for _, p := range s.processes {
		require.NoError(s.t, p.writer.Close())
	}
}

func (s *scenario) startChargers() {
	for i, id := range []string{"a", "b", "c", "d"} {
		s.states[id] = &historypb.ChargerState{}
		s.updateState(id, func(state *historypb.ChargerState) { state.BootId, state.DemandMaxAmps, state.Connected = 1, 32, true })
		s.setLimit(id, []int32{20, 20, 32, 32}[i])
	}
	s.recordMarker(history.MarkerMeasureStart)
}

func (s *scenario) advance(duration time.Duration) { s.elapsed += duration }

// readClock returns what the process's host clock reads at elapsed.
func (p *process) readClock(elapsed time.Duration) int64 {
	return scenarioStart.Add(elapsed+p.offset).UnixNano() + elapsed.Microseconds()*p.driftPPM/1000
}

// recordEvent advances the time by 1 ms and records event.
func (s *scenario) recordEvent(source *process, event *historypb.Event) {
	s.advance(time.Millisecond)
	event.UnixNanos = source.readClock(s.elapsed)
	if event.ChargerState != nil {
		event.ChargerState.Clock = s.elapsed.Microseconds()
	}
	source.writer.Record(event)
}

func (s *scenario) recordMarker(kind string) {
	s.recordEvent(s.client, &historypb.Event{Marker: &historypb.Marker{Kind: kind}})
}

func (s *scenario) updateState(id string, update func(*historypb.ChargerState)) {
	update(s.states[id])
	s.recordEvent(s.simulator, &historypb.Event{ChargerId: id, ChargerState: s.states[id]})
	s.states[id].LeaseExpired = false
}

// sendGrant records a grant, after modifiers have changed it.
func (s *scenario) sendGrant(id string, amps int32, modifiers ...func(*chargerpb.Grant)) *chargerpb.Grant {
	s.count++
	g := &chargerpb.Grant{
		Epoch: s.epoch, Sequence: s.count, RuleVersion: s.version, LimitAmps: amps, FallbackAmps: min(6, amps),
		BootId: s.states[id].BootId, SeenClock: (s.elapsed - s.echoAge).Microseconds(), ExpiresAt: (s.elapsed + testGrantDuration).Microseconds(),
	}
	for _, modify := range modifiers {
		modify(g)
	}
	s.recordEvent(s.controller, &historypb.Event{ChargerId: id, GrantSent: g})
	return g
}

func (s *scenario) applyGrant(id string, g *chargerpb.Grant) {
	s.updateState(id, func(state *historypb.ChargerState) {
		state.Epoch, state.Sequence, state.RuleVersion = g.Epoch, g.Sequence, g.RuleVersion
		state.ActiveAmps, state.FallbackAmps, state.ExpiresAt = g.LimitAmps, g.FallbackAmps, g.ExpiresAt
	})
}

// receiveStatus records the receipt of a Status that reports the charger's latest state.
func (s *scenario) receiveStatus(id string) {
	state := s.states[id]
	s.recordEvent(s.controller, &historypb.Event{ChargerId: id, StatusReceived: &historypb.StatusReceipt{BootId: state.BootId, Clock: state.Clock}})
}

// setLimit sends and applies a grant, which takes 2 ms.
func (s *scenario) setLimit(id string, amps int32) { s.applyGrant(id, s.sendGrant(id, amps)) }

func (s *scenario) expireLease(id string) {
	s.updateState(id, func(state *historypb.ChargerState) {
		state.ActiveAmps, state.ExpiresAt, state.LeaseExpired = state.FallbackAmps, 0, true
	})
}

func (s *scenario) rebootCharger(id string) {
	s.updateState(id, func(state *historypb.ChargerState) {
		state.BootId++
		state.Epoch, state.Sequence, state.RuleVersion, state.ExpiresAt, state.ActiveAmps = 0, 0, 0, 0, state.FallbackAmps
	})
}

// renewLeases waits for duration, and renews the leases of ids every 10 s.
func (s *scenario) renewLeases(duration time.Duration, ids ...string) {
	for end := s.elapsed + duration; s.elapsed < end; s.advance(min(10*time.Second, max(0, end-s.elapsed))) {
		for _, id := range ids {
			s.setLimit(id, s.states[id].ActiveAmps)
		}
	}
}

// recordRequestSince records a request that was sent at the given elapsed time.
func (s *scenario) recordRequestSince(sent time.Duration, request *historypb.Request) {
	request.SentUnixNanos = s.client.readClock(sent)
	request.ScheduledUnixNanos = request.SentUnixNanos
	s.recordEvent(s.client, &historypb.Event{Request: request})
}

// recordRequest records a request that takes 1 ms, after a pause of 1 µs.
func (s *scenario) recordRequest(method, path, body string, statusCode int32, response string) {
	s.recordRequestSince(s.elapsed+time.Microsecond, &historypb.Request{
		Method: method, Path: path, Body: []byte(body), StatusCode: statusCode, ResponseBody: []byte(response),
	})
}

func (s *scenario) recordWrite(method, path, body string) {
	s.version++
	s.recordRequest(method, path, body, http.StatusOK, formatVersion(s.version))
}

// putRule records an acknowledged write. idAndQuery may end in a query.
func (s *scenario) putRule(idAndQuery, body string) {
	s.recordWrite(http.MethodPut, "/v1/rules/"+idAndQuery, body)
}

func (s *scenario) getRule(id string, version uint64, body string) {
	s.recordRequest(http.MethodGet, "/v1/rules/"+id, "", http.StatusOK, formatSavedRule(id, version, body))
}

func (s *scenario) getMissingRule(id string) {
	s.recordRequest(http.MethodGet, "/v1/rules/"+id, "", http.StatusNotFound, "{}")
}

func formatVersion(version uint64) string { return fmt.Sprintf(`{"version": %d}`, version) }

func formatSavedRule(id string, version uint64, body string) string {
	return fmt.Sprintf(`{"id": %q, "version": %d, %s`, id, version, body[1:])
}

// formatCap returns a safety cap on the depot north, with extra members.
func formatCap(amps int, members ...string) string {
	body := fmt.Sprintf(`{"tier": "safety", "scope": {"depot": "north"}, "max_amps": %d`, amps)
	for _, member := range members {
		body += ", " + member
	}
	return body + "}"
}

// cutNorth writes a cap on north, and applies it to a and b after delay. The
// change converges in delay + 5 ms.
func (s *scenario) cutNorth(amps int, delay time.Duration) {
	s.putRule("cap", formatCap(amps))
	s.advance(delay)
	s.setLimit("a", int32(amps+1)/2)
	s.setLimit("b", int32(amps)/2)
}

// finish ends the measurement and all processes, and verifies the history.
func (s *scenario) finish(options Options) *Report {
	s.recordMarker(history.MarkerMeasureEnd)
	s.stopProcesses()
	report, err := Check(s.directory, options)
	require.NoError(s.t, err)
	return report
}

// assertViolatedChecks asserts that exactly the named checks have violations.
func assertViolatedChecks(t *testing.T, report *Report, expected ...string) {
	t.Helper()
	var actual []string
	for _, promise := range report.Promises {
		for name, counts := range promise.Checks {
			if counts.ViolationCount > 0 {
				actual = append(actual, name)
			}
		}
	}
	assert.ElementsMatch(t, expected, actual, report.FormatPromises())
}

// promiseCase is a history and the checks that it must violate, if any.
type promiseCase struct {
	name           string
	record         func(s *scenario)
	expectedChecks []string
	// expectedMessage is a part of the first violation's message.
	expectedMessage string
	// expectedExemption names a reason that must be counted.
	expectedExemption string
}

func runPromiseCases(t *testing.T, cases []promiseCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			s := newScenario(t)
			c.record(s)
			report := s.finish(Options{})
			assertViolatedChecks(t, report, c.expectedChecks...)
			if c.expectedExemption != "" {
				assert.Positive(t, report.ExemptCounts[c.expectedExemption], report.FormatPromises())
			}
			if c.expectedMessage != "" {
				require.NotEmpty(t, report.Violations)
				assert.Contains(t, report.Violations[0].Message, c.expectedMessage)
			}
		})
	}
}
