package openadr

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// listTestReports is for an event of intervalCount hours from 06:00.
func listTestReports(t *testing.T, now time.Time, intervalCount int, eventFields, descriptorFields string) ([]dueReport, error) {
	fields := formatPeriod("2027-03-01T06:00:00Z", "PT1H") + eventFields + `, "reportDescriptors": [{"payloadType": "USAGE"` + descriptorFields + `}]`
	e := new(event)
	require.NoError(t, json.Unmarshal([]byte(formatEvent("a", fields, slices.Repeat([]string{"1"}, intervalCount)...)), e))
	return listEventReports(e, now)
}

func TestReportsFollowTheUserGuidesExamples(t *testing.T) {
	for _, test := range []struct {
		eventFields, descriptorFields string
		expected                      [][]int
	}{
		{``, ``, [][]int{{0, 1, 2, 3, 4, 5}}},
		{``, `, "startInterval": 1, "numIntervals": 3`, [][]int{{1, 2, 3}}},
		{``, `, "startInterval": 1, "numIntervals": 2, "frequency": 2, "repeat": 3`, [][]int{{0, 1}, {2, 3}, {4, 5}}},
		{``, `, "frequency": 2, "repeat": 2`, [][]int{{0, 1}, {2, 3}}},
		{``, `, "startInterval": 3`, [][]int{{3, 4, 5}}},
		{``, `, "frequency": 4, "repeat": -1`, [][]int{{0, 1, 2, 3}, {4, 5}}},
		{`, "duration": "PT4H"`, ``, [][]int{{0, 1, 2, 3}}},
		{`, "duration": "P1D"`, `, "frequency": 4, "repeat": -1`, [][]int{{0, 1, 2, 3}}},
	} {
		due, err := listTestReports(t, testNow, 6, test.eventFields, test.descriptorFields)
		require.NoError(t, err)
		var ids [][]int
		for _, report := range due {
			ids = append(ids, nil)
			for _, dated := range report.intervals {
				ids[len(ids)-1] = append(ids[len(ids)-1], dated.ID)
			}
		}
		assert.Equal(t, test.expected, ids, test)
		early, err := listTestReports(t, testNow.Add(-6*time.Hour), 6, test.eventFields, test.descriptorFields)
		require.NoError(t, err)
		assert.Empty(t, early, test)
	}
}

func TestRequestThatSelectsNoIntervalIsAnError(t *testing.T) {
	_, err := listTestReports(t, testNow, 6, "", `, "startInterval": 20, "numIntervals": 2`)
	assert.ErrorContains(t, err, "startInterval is after the event's 6 intervals")
}

func TestChosenReportsCoverTheEventWithinTheBacklog(t *testing.T) {
	for name, test := range map[string]struct {
		now                           time.Time
		intervalCount                 int
		eventFields, descriptorFields string
		expectedCount                 int
		expectedLength                time.Duration
	}{
		"open intervals":        {testNow, 6, ``, `, "reportIntervals": "OPEN_INTERVALS"`, 24, recordInterval},
		"before the first end":  {testNow.Add(-6 * time.Hour), 6, ``, `, "reportIntervals": "OPEN_INTERVALS"`, 0, 0},
		"frequency 0":           {testNow, 2, ``, `, "frequency": 0`, 8, recordInterval},
		"implied hours":         {testNow, 0, ``, ``, 6, time.Hour},
		"implied and ended":     {testNow, 0, `, "duration": "PT2H"`, ``, 2, time.Hour},
		"ended over a day ago":  {testNow.Add(day), 0, `, "duration": "PT2H"`, ``, 0, 0},
		"longer than a backlog": {testNow.Add(9 * day), 0, ``, ``, 24, time.Hour},
	} {
		due, err := listTestReports(t, test.now, test.intervalCount, test.eventFields, test.descriptorFields)
		require.NoError(t, err, name)
		assert.Len(t, due, test.expectedCount, name)
		for _, report := range due {
			assert.Equal(t, test.expectedLength, report.intervals[0].end.Sub(report.intervals[0].start), name)
		}
	}
}

func TestReportHasTheMeanPowerOrTheEnergyOfEachInterval(t *testing.T) {
	start := testNow.Truncate(time.Hour)
	intervals := []datedInterval{{interval: &interval{ID: 7}, period: period{start, start.Add(2 * recordInterval)}}}
	recorded := []client.EnergyInterval{{Start: start, TotalWatts: 40_000}, {Start: start.Add(recordInterval), TotalWatts: 20_000}, {Start: start.Add(2 * recordInterval), TotalWatts: 1}}
	depot := depotEnergy{RecordedDepot: client.RecordedDepot{Periods: []client.RecordedPeriod{{From: start, Until: distantFuture}}}, intervals: recorded}
	for payloadType, expected := range map[string]float64{"DEMAND": 30, "USAGE": 15} {
		assert.Equal(t, []interval{{7, intervalPeriod{"2027-03-01T12:00:00Z", "PT30M"}, []payload{{payloadType, []any{expected}}}}},
			buildResourceReport("north", payloadType, intervals, depot).Intervals)
	}
	recorded[0].EstimatedWh = 1
	assert.Contains(t, buildResourceReport("north", "USAGE", intervals, depot).Intervals[0].Payloads, payload{typeDataQuality, []any{qualityEstimated}})
}

// buildTestReport has two quarters with the same energy.
func buildTestReport(isOffline, firstHasGap bool) *report {
	start := testNow.Truncate(time.Hour)
	depot := depotEnergy{RecordedDepot: client.RecordedDepot{Periods: []client.RecordedPeriod{{From: start, Until: distantFuture}}}, isIncomplete: isOffline}
	var intervals []datedInterval
	for index := range 2 {
		quarter := client.EnergyInterval{Start: start.Add(time.Duration(index) * recordInterval), TotalWatts: 4000}
		quarter.HasGap = firstHasGap && index == 0
		depot.intervals = append(depot.intervals, quarter)
		intervals = append(intervals, datedInterval{interval: &interval{}, period: period{quarter.Start, quarter.Start.Add(recordInterval)}})
	}
	return &report{Resources: []resourceReport{buildResourceReport("north", "USAGE", intervals, depot)}}
}

func TestOnlyTheIntervalOfAQuarterWithAGapIsMarkedAsMissing(t *testing.T) {
	intervals, usage := buildTestReport(false, true).Resources[0].Intervals, payload{"USAGE", []any{1.0}}
	assert.Equal(t, []payload{usage, {typeDataQuality, []any{qualityMissing}}}, intervals[0].Payloads)
	assert.Equal(t, []payload{usage}, intervals[1].Payloads)
}

func TestGapCorrectsTheMarksOfAReportWithTheSameValues(t *testing.T) {
	complete, offline, gap, offlineWithGap := buildTestReport(false, false), buildTestReport(true, false), buildTestReport(false, true), buildTestReport(true, true)
	for name, test := range map[string]struct {
		previous, built *report
		expected        bool
	}{
		"a gap is recorded later":              {complete, gap, true},
		"a gap is recorded during an outage":   {complete, offlineWithGap, true},
		"an outage ends with a gap":            {offline, gap, true},
		"an outage ends without one":           {offline, complete, true},
		"the gap is reported already":          {gap, gap, false},
		"an outage covers the gap":             {offline, offlineWithGap, false},
		"a later outage":                       {complete, offline, false},
		"a later outage beside an earlier gap": {gap, offlineWithGap, false},
	} {
		assert.Equal(t, test.expected, (&reporter{}).needsCorrection(test.previous, test.built), name)
	}
}
