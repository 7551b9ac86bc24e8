package verify

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// accountForExcess lets the chargers keep 40 A for excessDuration of the 20 s for which a cap of 30 A is saved.
func accountForExcess(t *testing.T, excessDuration time.Duration, exported map[string]CapHistory) *CapAccount {
	s := newScenario(t)
	s.putRule("curtail", `{"tier": "utility", "scope": {"depot": "north"}, "max_amps": 30}`)
	s.advance(excessDuration)
	s.setLimit("a", 15)
	s.setLimit("b", 15)
	s.advance(20*time.Second - excessDuration)
	s.setLimit("b", 15)
	return s.finish(Options{ListCapExcesses: true, CapHistory: exported}).CapAccount
}

func TestCountOfBriefExcessesCoversOnlyBriefOnesUpToItsAmount(t *testing.T) {
	listDisagreements := func(excessDuration time.Duration, highestAmps int32) []string {
		recorded := RecordedInterval{Start: scenarioStart, End: scenarioStart.Add(time.Minute), State: "briefly_exceeded", Rule: "curtail"}
		recorded.BriefExcesses.HighestAmps = highestAmps
		return accountForExcess(t, excessDuration, map[string]CapHistory{"north": {Intervals: []RecordedInterval{recorded}}}).Disagreements
	}
	assert.Empty(t, listDisagreements(900*time.Millisecond, 10))
	assert.NotEmpty(t, listDisagreements(900*time.Millisecond, 9))
	assert.NotEmpty(t, listDisagreements(1100*time.Millisecond, 10))
}

func TestExportedHistoryIsComparedWithTheChargersAccount(t *testing.T) {
	excesses := accountForExcess(t, 4*time.Second, nil).Excesses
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
		if disagreements := accountForExcess(t, 4*time.Second, map[string]CapHistory{"north": {Intervals: test.intervals}}).Disagreements; len(disagreements) > 0 {
			failedCheck, _, _ = strings.Cut(disagreements[0], ":")
		}
		assert.Equal(t, test.expectedCheck, failedCheck, name)
	}
}

func TestBaseLoadExplainsARecordedExcess(t *testing.T) {
	listDisagreements := func(readingAmps string) []string {
		s := newScenario(t)
		s.putReading("north", readingAmps, http.StatusOK)
		s.putRule("curtail", `{"tier": "utility", "scope": {"depot": "north"}, "max_amps": 50}`)
		s.advance(5 * time.Second)
		s.setLimit("b", 20)
		recorded := RecordedInterval{Start: scenarioStart, End: scenarioStart.Add(time.Minute), State: "exceeded", Rule: "curtail"}
		return s.finish(Options{CapHistory: map[string]CapHistory{"north": {Intervals: []RecordedInterval{recorded}}}}).CapAccount.Disagreements
	}
	assert.Empty(t, listDisagreements("0, 11, 0"), "the chargers hold 40 A")
	disagreements := listDisagreements("10, 10, 10")
	require.Len(t, disagreements, 1)
	assert.Contains(t, disagreements[0], checkHistoryCauses)
}

func TestHistoryMustCountAnUncontrolledChargerAtItsHardwareMaximum(t *testing.T) {
	for name, test := range map[string]struct {
		trust, uncontrolledDepotID string
		recordedAmps               int32
		expectedCheck              string
	}{
		"uncontrolled":   {"uncontrolled", "", 7, ""},
		"has lost trust": {"acknowledged", "north", 7, ""},
		"understated":    {"acknowledged", "north", 6, checkHistoryExcesses},
		"trusted":        {"acknowledged", "south", 7, checkHistoryCauses},
	} {
		s := newScenario(t)
		s.useOCPPForA(test.trust)
		// Both chargers hold 20 A, and a can draw 32 A.
		s.putRule("curtail", `{"tier": "utility", "scope": {"depot": "north"}, "max_amps": 45}`)
		s.advance(5 * time.Second)
		s.setLimit("b", 20)
		recorded := RecordedInterval{Start: scenarioStart, End: scenarioStart.Add(time.Minute), State: "exceeded", Rule: "curtail"}
		recorded.Excess.Amps = test.recordedAmps
		options := Options{UncontrolledDepotID: test.uncontrolledDepotID, CapHistory: map[string]CapHistory{"north": {Intervals: []RecordedInterval{recorded}}}}
		failedCheck, _, _ := strings.Cut(strings.Join(s.finish(options).CapAccount.Disagreements, ""), ":")
		assert.Equal(t, test.expectedCheck, failedCheck, name)
	}
}
