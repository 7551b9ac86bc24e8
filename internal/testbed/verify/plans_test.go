package verify

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// followOrder records a plan for north in which a goes before b, and then the two limits.
func (s *scenario) followOrder(ceilingOfB, ampsOfA, ampsOfB int32) {
	s.advance(6 * time.Second)
	s.recordEvent(s.controller, &historypb.Event{OrderChanged: &historypb.Order{DepotId: "north", Epoch: s.epoch, Directives: []*historypb.Directive{
		{ChargerId: "a", Rank: 1, UsableAmps: 32, CeilingAmps: math.MaxInt32}, {ChargerId: "b", Rank: 2, UsableAmps: 32, CeilingAmps: ceilingOfB},
	}}})
	s.setLimit("b", ampsOfB)
	s.setLimit("a", ampsOfA)
	s.advance(6 * time.Second)
}

func (s *scenario) removeFallbacks() {
	withoutFallbacks := strings.ReplaceAll(testTopology, `"fallback_amps": 6`, `"fallback_amps": 0`)
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, history.TopologyFileName), []byte(withoutFallbacks), 0o600))
}

func TestPlanCountsAsOperatorRules(t *testing.T) {
	missesTarget := []string{"changes_converge", "final_limits"}
	runPromiseCases(t, []promiseCase{
		{name: "the limits follow the order", record: func(s *scenario) { s.followOrder(math.MaxInt32, 32, 8) }},
		{name: "they stay equal", record: func(s *scenario) { s.followOrder(math.MaxInt32, 20, 20) }, expectedChecks: missesTarget, expectedMessage: "a charging plan"},
		{name: "a deferred vehicle keeps its fallback", record: func(s *scenario) { s.followOrder(0, 32, 6) }},
		{name: "it is paused despite its fallback", record: func(s *scenario) { s.followOrder(0, 32, 0) }, expectedChecks: append(missesTarget, "needless_stops")},
		{name: "one without a fallback is paused", record: func(s *scenario) {
			s.removeFallbacks()
			s.followOrder(0, 32, 0)
		}},
		{name: "it is paused although the first rank leaves room", record: func(s *scenario) {
			s.removeFallbacks()
			s.followOrder(math.MaxInt32, 32, 0)
		}, expectedChecks: append(missesTarget, "needless_stops")},
		{name: "a successor has no plan", record: func(s *scenario) {
			s.followOrder(math.MaxInt32, 32, 8)
			s.epoch++
			s.recordEvent(s.controller, &historypb.Event{OrderChanged: &historypb.Order{DepotId: "north", Epoch: s.epoch, ReplacesAll: true}})
			s.setLimit("a", 20)
			s.setLimit("b", 20)
			s.advance(6 * time.Second)
		}},
	})
}
