package verify

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// enforceTotal leaves north at 20 A and south at 20 A.
func (s *scenario) enforceTotal(effect string) {
	s.setLimit("a", 10)
	s.setLimit("b", 10)
	s.setLimit("c", 20)
	s.setLimit("d", 20)
	s.putRule("feeder?wait=enforced", `{"tier": "utility", "scope": {"fleet": true}, `+effect+`}`)
}

func TestTotals(t *testing.T) {
	totals := []string{"totals"}
	runPromiseCases(t, []promiseCase{
		{name: "current moves to another depot after its cut", record: func(s *scenario) {
			s.enforceTotal(`"total_max_amps": 40`)
			s.setLimit("a", 0)
			s.setLimit("c", 30)
		}},
		{name: "increase in another depot before the cut is applied", record: func(s *scenario) {
			s.enforceTotal(`"total_max_amps": 40`)
			cut := s.sendGrant("a", 0)
			s.setLimit("c", 30)
			s.applyGrant("a", cut)
		}, expectedChecks: totals, expectedMessage: "an exposure of 50 A, above the total of 40 A"},
		{name: "reported as enforced too early", record: func(s *scenario) {
			s.enforceTotal(`"total_max_watts": 27599`)
			s.advance(time.Millisecond)
		}, expectedChecks: totals, expectedMessage: "an exposure of 27600 W"},
		{name: "cap in watts", record: func(s *scenario) {
			s.putRule("cap?wait=enforced", `{"tier": "utility", "scope": {"depot": "north"}, "max_watts": 27599}`)
			s.setLimit("b", 19)
		}, expectedChecks: []string{"enforced_caps"}, expectedMessage: "above the cap of 39 A"},
	})
}

func TestTotalUtilization(t *testing.T) {
	s := newScenario(t)
	s.enforceTotal(`"total_max_amps": 50`)
	s.advance(5 * time.Second)
	assert.InDelta(t, 0.8, s.finish(Options{}).TotalUtilization, 0.001)
}
