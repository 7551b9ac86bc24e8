package openadr

import (
	"encoding/json"
	"fmt"
	"strings"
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

func newTestSchedule(events ...string) *schedule {
	s := &schedule{program: testProgram, window: period{testNow.Truncate(day), testNow.Truncate(day).Add(2 * day)}}
	for _, content := range events {
		if err := s.addEvent(json.RawMessage(content), []string{"north"}); err != nil {
			s.problems = append(s.problems, err)
		}
	}
	return s
}

// describeRules returns the caps for the events as "START END WATTS", and then the problems.
func describeRules(events ...string) (lines []string) {
	entries, problems := (&Client{Name: "test", Scope: client.Scope{Depot: "north"}}).buildRules(testNow, newTestSchedule(events...))
	for _, entry := range entries {
		end := "never"
		if entry.EndTime != nil {
			end = entry.EndTime.Format("02T15:04")
		}
		lines = append(lines, fmt.Sprint(entry.StartTime.Format("02T15:04"), " ", end, " ", *entry.MaxWatts))
	}
	for _, problem := range problems {
		lines = append(lines, problem.Error())
	}
	return lines
}

func TestEventsBecomeCaps(t *testing.T) {
	noon := formatPeriod("2027-03-01T13:00:00+01:00", "PT1H")
	for name, test := range map[string]struct{ events, expected []string }{
		"successive intervals":  {[]string{formatEvent("a", noon, "50", "50", "1.1")}, []string{"01T12:00 01T14:00 50000", "01T14:00 01T15:00 1100"}},
		"several values":        {[]string{formatEvent("a", noon, "10, 0")}, []string{"01T12:00 01T12:30 10000", "01T12:30 01T13:00 0"}},
		"now and for ever":      {[]string{formatEvent("a", formatPeriod("0001-01-01", "P9999Y"), "5")}, []string{"01T12:01 never 5000"}},
		"for ever from before":  {[]string{formatEvent("a", formatPeriod("2020-01-02T00:00:00Z", "P9999Y"), "5")}, []string{"02T00:00 never 5000"}},
		"cancelled":             {[]string{formatEvent("a", formatPeriod("0001-01-01T00:00:00", "PT0S"), "5")}, nil},
		"past":                  {[]string{formatEvent("a", formatPeriod("2027-02-01T00:00:00Z", "PT1H"), "5")}, nil},
		"another target":        {[]string{formatEvent("a", noon+`, "targets": ["south"]`, "5")}, nil},
		"cut short":             {[]string{formatEvent("a", noon+`, "duration": "PT90M"`, "1", "2", "3")}, []string{"01T12:00 01T13:00 1000", "01T13:00 01T13:30 2000"}},
		"before 1970":           {[]string{formatEvent("a", formatPeriod("1900-01-01T00:00:00Z", "P9999Y"), "5")}, []string{"01T00:00 never 5000"}},
		"centuries ago":         {[]string{formatEvent("a", formatPeriod("1601-01-01T00:00:00Z", "P9999Y"), "5")}, []string{"01T00:00 never 5000"}},
		"zero duration in full": {[]string{formatEvent("a", noon+`, "duration": "P0Y0M0DT0H0M0S"`, "5")}, []string{"01T12:00 01T13:00 5000"}},
		"fraction of an hour":   {[]string{formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "P0Y0M0DT0.25H0M0S"), "5")}, []string{"01T12:00 01T12:15 5000"}},
		"fraction of a day":     {[]string{formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "P1.5D"), "5")}, []string{"01T12:00 03T00:00 5000"}},
		"bad report request":    {[]string{formatEvent("a", noon+`, "reportDescriptors": [{"repeat": "often"}]`, "5")}, []string{"01T12:00 01T13:00 5000"}},
		"default duration in an interval": {
			[]string{strings.Replace(formatEvent("a", noon, "5"), `"id": 0,`, `"id": 0, "intervalPeriod": {"duration": "PT0S"},`, 1)}, []string{"01T12:00 01T13:00 5000"},
		},
		"several values cut short": {
			[]string{formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "PT4H")+`, "duration": "PT90M"`, "1, 2, 3, 4")}, []string{"01T12:00 01T13:00 1000", "01T13:00 01T13:30 2000"},
		},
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
		"have no length":  formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "P0D"), "5"),
		"since the year":  formatEvent("a", formatPeriod("1601-01-01T00:00:00Z", "PT1H")+`, "duration": "P9999Y"`, "5"),
		"20000 intervals": formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "PT0.001S")+`, "duration": "P1D"`, "5"),
	} {
		assert.Contains(t, fmt.Sprint(describeRules(content)), expected)
	}
}

func TestBadValueCostsNoOtherIntervalItsCap(t *testing.T) {
	lines := describeRules(formatEvent("a", formatPeriod("2027-03-01T12:00:00Z", "PT1H"), `"many"`, "5"))
	require.Len(t, lines, 2)
	assert.Equal(t, "01T13:00 01T14:00 5000", lines[0])
	assert.Contains(t, lines[1], "is no number")
}
