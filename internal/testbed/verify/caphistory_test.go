package verify

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestExportedHistoryIsComparedWithTheChargersAccount(t *testing.T) {
	// The chargers keep 40 A for 4 s of the 20 s for which a cap of 30 A is saved.
	checkHistory := func(exported map[string]CapHistory) *CapAccount {
		s := newScenario(t)
		s.putRule("curtail", `{"tier": "utility", "scope": {"depot": "north"}, "max_amps": 30}`)
		s.advance(4 * time.Second)
		s.setLimit("a", 15)
		s.setLimit("b", 15)
		s.advance(16 * time.Second)
		s.setLimit("b", 15)
		return s.finish(Options{ListCapExcesses: true, CapHistory: exported}).CapAccount
	}
	excesses := checkHistory(nil).Excesses
	require.Len(t, excesses, 1)
	excess := excesses[0]
	assert.Equal(t, []any{"curtail", "north", int32(10)}, []any{excess.Rule, excess.Depot, excess.Amps})
	assert.InDelta(t, 4, excess.End.Sub(excess.Start).Seconds(), 0.1)

	newInterval := func(start, end time.Duration, state string, amps int32) RecordedInterval {
		recorded := RecordedInterval{Start: excess.Start.Add(start * time.Second), End: excess.Start.Add(end * time.Second), State: state, Rule: "curtail"}
		recorded.Excess.Amps = amps
		return recorded
	}
	for name, test := range map[string]struct {
		intervals     []RecordedInterval
		expectedCheck string
	}{
		"correct":           {[]RecordedInterval{newInterval(0, 4, "exceeded", 10), newInterval(4, 21, "enforced", 0)}, ""},
		"no trace":          {[]RecordedInterval{newInterval(0, 21, "enforced", 0)}, checkHistoryExcesses},
		"ends too early":    {[]RecordedInterval{newInterval(0, 3, "exceeded", 10), newInterval(3, 21, "enforced", 0)}, checkHistoryExcesses},
		"too small":         {[]RecordedInterval{newInterval(0, 4, "exceeded", 9), newInterval(4, 21, "enforced", 0)}, checkHistoryExcesses},
		"counted as brief":  {[]RecordedInterval{newInterval(0, 21, "briefly_exceeded", 0)}, checkHistoryExcesses},
		"rule is missing":   {nil, checkHistoryCoverage},
		"invented excess":   {[]RecordedInterval{newInterval(0, 5, "exceeded", 10), newInterval(5, 21, "exceeded", 1)}, checkHistoryCauses},
		"gap without fault": {[]RecordedInterval{newInterval(0, 21, "gap", 0)}, checkHistoryCauses},
	} {
		var failedCheck string
		if disagreements := checkHistory(map[string]CapHistory{"north": {Intervals: test.intervals}}).Disagreements; len(disagreements) > 0 {
			failedCheck, _, _ = strings.Cut(disagreements[0], ":")
		}
		assert.Equal(t, test.expectedCheck, failedCheck, name)
	}
}
