package openadr

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

var (
	testNow     = time.Date(2027, 3, 1, 12, 5, 0, 0, time.UTC)
	testProgram = &program{ID: "p", PayloadDescriptors: []payloadDescriptor{{PayloadType: typeImportLimit, Units: "KW"}}}
)

// formatEvent has one interval for each list of values of IMPORT_CAPACITY_LIMIT.
func formatEvent(id, fields string, valueLists ...string) string {
	intervals := ""
	for index, values := range valueLists {
		intervals += fmt.Sprintf(`,{"id": %d, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [%s]}]}`, index, values)
	}
	return fmt.Sprintf(`{"id": %q, "programID": "p", "createdDateTime": "2027-03-01T12:01:00Z", "intervals": [%s], %s}`, id, intervals[min(len(intervals), 1):], fields)
}

func formatPeriod(start, duration string) string {
	return fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": %q}`, start, duration)
}

// describeRules returns the caps for the events as "START END WATTS", or the first problem.
func describeRules(events ...string) (lines []string) {
	c, s := &Client{Name: "test", Scope: client.Scope{Depot: "north"}, Targets: []string{"north"}}, &schedule{segments: map[string][]segment{}}
	for _, content := range events {
		if err := c.addEvent(s, json.RawMessage(content), testProgram, period{testNow.Truncate(day), testNow.Truncate(day).Add(2 * day)}); err != nil {
			return []string{err.Error()}
		}
	}
	s.segments[typeImportLimit] = resolveOverlaps(typeImportLimit, s.segments[typeImportLimit])
	for _, entry := range c.buildRules(testNow, s) {
		end := "never"
		if entry.EndTime != nil {
			end = entry.EndTime.Format("02T15:04")
		}
		lines = append(lines, fmt.Sprint(entry.StartTime.Format("02T15:04"), " ", end, " ", *entry.MaxWatts))
	}
	return lines
}

func TestEventsBecomeCaps(t *testing.T) {
	noon := formatPeriod("2027-03-01T13:00:00+01:00", "PT1H")
	for name, test := range map[string]struct{ events, expected []string }{
		"successive intervals": {[]string{formatEvent("a", noon, "50", "50", "1.1")}, []string{"01T12:00 01T14:00 50000", "01T14:00 01T15:00 1100"}},
		"several values":       {[]string{formatEvent("a", noon, "10, 0")}, []string{"01T12:00 01T12:30 10000", "01T12:30 01T13:00 0"}},
		"now and for ever":     {[]string{formatEvent("a", formatPeriod("0001-01-01", "P9999Y"), "5")}, []string{"01T12:01 never 5000"}},
		"for ever from before": {[]string{formatEvent("a", formatPeriod("2020-01-02T00:00:00Z", "P9999Y"), "5")}, []string{"02T00:00 never 5000"}},
		"cancelled":            {[]string{formatEvent("a", formatPeriod("0001-01-01T00:00:00", "PT0S"), "5")}, nil},
		"past":                 {[]string{formatEvent("a", formatPeriod("2027-02-01T00:00:00Z", "PT1H"), "5")}, nil},
		"another target":       {[]string{formatEvent("a", noon+`, "targets": ["south"]`, "5")}, nil},
		"cut short":            {[]string{formatEvent("a", noon+`, "duration": "PT90M"`, "1", "2", "3")}, []string{"01T12:00 01T13:00 1000", "01T13:00 01T13:30 2000"}},
		"repeated for years": {
			[]string{formatEvent("a", formatPeriod("2020-01-01T00:00:00Z", "PT12H")+`, "duration": "P9999Y"`, "1", "2")},
			[]string{"01T12:00 02T00:00 2000", "02T00:00 02T12:00 1000", "02T12:00 03T00:00 2000"},
		},
		"priority before the lower limit": {
			[]string{formatEvent("a", noon, "1", "1"), formatEvent("b", noon, "7", "7", "7"), formatEvent("c", formatPeriod("2027-03-01T12:30:00Z", "PT1H")+`, "priority": 3`, "9")},
			[]string{"01T12:00 01T12:30 1000", "01T12:30 01T13:30 9000", "01T13:30 01T14:00 1000", "01T14:00 01T15:00 7000"},
		},
	} {
		assert.Equal(t, test.expected, describeRules(test.events...), name)
	}
}

func TestEventThatCannotBeUnderstoodIsAProblem(t *testing.T) {
	noon := formatPeriod("2027-03-01T12:00:00Z", "PT1H")
	for expected, content := range map[string]string{
		"is negative":     formatEvent("a", noon, "-1"),
		"is no number":    formatEvent("a", noon, `"5"`),
		"has 0 values":    formatEvent("a", noon, ""),
		`units "AMPS"`:    formatEvent("a", noon+`, "payloadDescriptors": [{"payloadType": "IMPORT_CAPACITY_LIMIT", "units": "AMPS"}]`, "5"),
		"not in ISO 8601": formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "PT"), "5"),
		"not in RFC 3339": formatEvent("a", formatPeriod("2027-03-01 12:00", "PT1H"), "5"),
		"20000 intervals": formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "PT0.001S")+`, "duration": "P1D"`, "5"),
	} {
		assert.Contains(t, fmt.Sprint(describeRules(content)), expected)
	}
}

func TestReportsFollowTheUserGuidesExamples(t *testing.T) {
	for fields, expected := range map[string][][]int{
		``: {{0, 1, 2, 3, 4, 5}},
		`, "startInterval": 1, "numIntervals": 3`:                              {{1, 2, 3}},
		`, "startInterval": 1, "numIntervals": 2, "frequency": 2, "repeat": 3`: {{0, 1}, {2, 3}, {4, 5}},
		`, "frequency": 2, "repeat": 2`:                                        {{0, 1}, {2, 3}},
		`, "reportIntervals": "OPEN_INTERVALS"`:                                {{0}},
	} {
		e := new(event)
		content := formatEvent("a", formatPeriod("2027-03-01T06:00:00Z", "PT1H")+`, "reportDescriptors": [{"payloadType": "USAGE"`+fields+`}]`, "1", "1", "1", "1", "1", "1")
		require.NoError(t, json.Unmarshal([]byte(content), e))
		due, err := e.ReportDescriptors[0].listDueReports(e, testNow)
		require.NoError(t, err)
		var ids [][]int
		for _, intervals := range due {
			ids = append(ids, nil)
			for _, dated := range intervals {
				ids[len(ids)-1] = append(ids[len(ids)-1], dated.ID)
			}
		}
		assert.Equal(t, expected, ids, fields)
		early, err := e.ReportDescriptors[0].listDueReports(e, testNow.Add(-6*time.Hour))
		require.NoError(t, err)
		assert.Empty(t, early, fields)
	}
}

func TestReportHasTheMeanPowerOrTheEnergyOfEachInterval(t *testing.T) {
	start := testNow.Truncate(time.Hour)
	intervals := []datedInterval{{interval: &interval{ID: 7}, period: period{start, start.Add(2 * recordInterval)}}}
	recorded := []client.EnergyInterval{{Start: start, TotalWatts: 40_000}, {Start: start.Add(recordInterval), TotalWatts: 20_000}, {Start: start.Add(2 * recordInterval), TotalWatts: 1}}
	for payloadType, expected := range map[string]float64{"DEMAND": 30, "USAGE": 15} {
		assert.Equal(t, []interval{{7, intervalPeriod{"2027-03-01T12:00:00Z", "PT30M"}, []payload{{payloadType, []any{expected}}}}},
			buildResourceReport("north", payloadType, intervals, recorded).Intervals)
	}
}
