package verify

import (
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
)

func TestEveryExemptionIsReportedAndDocumented(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/history.md")
	require.NoError(t, err)
	report := newScenario(t).finish(Options{})
	require.Len(t, report.ExemptCounts, int(exemptionCount))
	for reason, count := range report.ExemptCounts {
		assert.Zero(t, count, reason)
		assert.Contains(t, string(manual), "| `"+reason+"` |")
	}
}

func TestExemptionsAreCounted(t *testing.T) {
	// Without the setup, this stop is a violation.
	stopAfter := func(setUp func(*scenario)) func(*scenario) {
		return func(s *scenario) {
			s.advance(6 * time.Second)
			setUp(s)
			s.setLimit("a", 0)
			s.setLimit("a", 20)
			s.advance(4 * time.Second)
		}
	}
	runPromiseCases(t, []promiseCase{
		{name: "no reason", record: stopAfter(func(*scenario) {}), expectedChecks: []string{"needless_stops"}},
		{name: "cut off", record: stopAfter((*scenario).cutOffA), expectedExemption: "stop_of_unreachable_charger"},
		{name: "total", record: stopAfter(func(s *scenario) {
			s.putRule("total", `{"tier": "utility", "scope": {"fleet": true}, "total_max_amps": 500}`)
		}), expectedExemption: "stop_under_total"},
		{name: "unknown write", record: stopAfter(func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/cap", formatCap(0), http.StatusGatewayTimeout, "{}")
		}), expectedExemption: "stop_undetermined"},
		{name: "stop at the end", record: func(s *scenario) { s.setLimit("a", 0) }, expectedExemption: "stop_at_end"},
		{name: "no read", record: func(s *scenario) { s.cutNorth(20, 0) }, expectedExemption: "write_not_read_back"},
		{name: "change at the end", record: func(s *scenario) { s.putRule("cap", formatCap(20)) }, expectedExemption: "change_pending_at_end"},
		{name: "slow change in a fault", record: func(s *scenario) {
			s.recordMarker(history.MarkerFaultStart)
			s.cutNorth(20, 3*time.Second)
		}, expectedExemption: "change_in_fault"},
	})
}
