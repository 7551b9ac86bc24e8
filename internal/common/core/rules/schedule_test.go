package rules_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

func parseTime(t *testing.T, text string) time.Time {
	instant, err := time.Parse(time.RFC3339, text)
	require.NoError(t, err)
	return instant
}

func TestFindNextStart(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	for name, test := range map[string]struct{ schedule, after, expected string }{
		"exclusive of after":        {"daily: {start: 22:00, end: 06:00}", "2027-01-08T22:00:00+01:00", "2027-01-09T22:00:00+01:00"},
		"over the weekend":          {"daily: {start: 22:00, end: 06:00, weekdays: [mon-fri]}", "2027-01-09T05:00:00+01:00", "2027-01-11T22:00:00+01:00"},
		"adjacent whole days":       {"daily: {start: 0:00, end: 24:00, weekdays: [sat, sun]}", "2027-01-09T05:00:00+01:00", "2027-01-16T00:00:00+01:00"},
		"start in a skipped hour":   {"daily: {start: 02:30, end: 04:00}", "2027-03-28T00:00:00+01:00", "2027-03-28T03:00:00+02:00"},
		"window in a skipped hour":  {"daily: {start: 02:15, end: 02:45}", "2027-03-28T00:00:00+01:00", "2027-03-29T02:15:00+02:00"},
		"window in a repeated hour": {"daily: {start: 02:15, end: 02:45}", "2027-10-31T02:20:00+02:00", "2027-10-31T02:15:00+01:00"},
		"end in a repeated hour":    {"daily: {start: 22:00, end: 02:30}", "2027-10-31T02:40:00+02:00", "2027-10-31T02:00:00+01:00"},
		"range starts in a window":  {"daily: {start: 22:00, end: 06:00}, start_time: 2027-11-01T00:00:00+01:00", "2027-01-08T12:00:00Z", "2027-11-01T00:00:00+01:00"},
		"range starts by day":       {"daily: {start: 22:00, end: 06:00}, start_time: 2027-07-01T12:00:00Z", "2027-01-08T12:00:00Z", "2027-07-01T22:00:00+02:00"},
		"last day of a leap year":   {"daily: {start: 22:00, end: 06:00}", "2040-12-31T12:00:00Z", "2040-12-31T22:00:00+01:00"},
		"range ends first":          {"daily: {start: 22:00, end: 06:00}, end_time: 2027-01-08T21:00:00Z", "2027-01-08T12:00:00Z", ""},
		"start_time":                {"start_time: 2027-01-09T00:00:00+01:00", "2027-01-08T12:00:00Z", "2027-01-09T00:00:00+01:00"},
		"started":                   {"start_time: 2027-01-01T00:00:00Z", "2027-01-08T12:00:00Z", ""},
		"always active":             {"daily: {start: 00:00, end: 24:00}", "2027-01-08T12:00:00Z", ""},
	} {
		t.Run(name, func(t *testing.T) {
			start, exists := parseSchedule(t, test.schedule).FindNextStart(parseTime(t, test.after), berlin)
			require.Equal(t, test.expected != "", exists)
			if exists {
				assert.Equal(t, test.expected, start.Format(time.RFC3339))
			}
		})
	}
}

func parseSchedule(t *testing.T, fields string) rules.Schedule {
	file, err := rules.Parse([]byte("rules: [{id: r, tier: utility, scope: {fleet: true}, max_amps: 1, " + fields + "}]"))
	require.NoError(t, err)
	return file.Rules[0].GetSchedule()
}

func TestFindNextChangeAgreesWithTheWallClock(t *testing.T) {
	const step = 15 * time.Minute
	random := rand.New(rand.NewPCG(1, 2))
	drawTimeOfDay := func() string { return time.Time{}.Add(time.Duration(random.IntN(96)) * step).Format("15:04") }
	// Each zone changes its offset within a week; Apia skips a whole day.
	for zone, firstDay := range map[string]string{
		"Europe/Berlin": "2027-10-27", "America/Santiago": "2027-09-01", "Australia/Lord_Howe": "2027-03-31", "Pacific/Apia": "2011-12-26",
	} {
		location, err := time.LoadLocation(zone)
		require.NoError(t, err)
		for range 50 {
			daily := rules.DailyWindow{Start: drawTimeOfDay(), End: drawTimeOfDay(), Weekdays: rules.WeekdayMask(1 + random.IntN(126)).ListNames()}
			isExpectedActive := func(instant time.Time) bool {
				local := instant.In(location)
				clock := local.Format("15:04")
				isListed := func(day time.Weekday) bool { return slices.Contains(daily.Weekdays, strings.ToLower(day.String()[:3])) }
				if daily.Start < daily.End {
					return isListed(local.Weekday()) && daily.Start <= clock && clock < daily.End
				}
				return isListed(local.Weekday()) && daily.Start <= clock || isListed((local.Weekday()+6)%7) && clock < daily.End
			}
			schedule := rules.NewSchedule(nil, nil, &daily)
			instant := parseTime(t, firstDay+"T00:00:00Z")
			for range 16 {
				actual, exists := schedule.FindNextChange(instant, location)
				require.True(t, exists)
				for wasActive := isExpectedActive(instant); isExpectedActive(instant) == wasActive; {
					instant = instant.Add(step)
				}
				require.Equal(t, instant.Unix(), actual.Unix(), "%s %+v", zone, daily)
				require.Equal(t, isExpectedActive(instant), schedule.IsActiveAt(instant, location))
			}
		}
	}
}

func TestCoversComparesRangesAndWeekdays(t *testing.T) {
	weeknights := parseSchedule(t, "daily: {start: 22:00, end: 06:00, weekdays: [mon-fri]}")
	assert.True(t, parseSchedule(t, "daily: {start: 22:00, end: 06:00}").Covers(weeknights))
	assert.True(t, parseSchedule(t, "daily: {start: 00:00, end: 24:00, weekdays: [mon-sat]}").Covers(weeknights))
	assert.False(t, parseSchedule(t, "daily: {start: 00:00, end: 24:00, weekdays: [mon-fri]}").Covers(weeknights), "Friday's window ends on Saturday")
	assert.False(t, parseSchedule(t, "end_time: 2027-01-01T00:00:00Z").Covers(weeknights))
}

func TestNormalizeReadsTimesOfDayAsPeopleWriteThem(t *testing.T) {
	for text, expected := range map[string]string{
		"6:30": "06:30", "06:30:00": "06:30", "6.30": "06:30", "18h30": "18:30", "18h": "18:00", "0630": "06:30", "2200": "22:00",
		"6": "06:00", "6am": "06:00", "6:30 PM": "18:30", "6:30:00\u202fPM": "18:30", "10 p.m.": "22:00", "12am": "00:00", "12:15 pm": "12:15",
		" 22:00 ": "22:00", "24:00": "24:00", "Noon": "12:00", "midnight": "00:00",
	} {
		assert.Equal(t, expected, (&rules.DailyWindow{Start: "13:03", End: text}).Normalize().End, text)
	}
	for _, text := range []string{"", "24:01", "6:60", "6:3", "6.5", "13pm", "0am", "630", "1320", "06:30:15", "22:00Z", "22:00+01:00", "-1:00"} {
		rule := rules.Rule{Tier: rules.TierUtility, Scope: rules.Scope{Fleet: true}, MaxAmps: new(int32(1)), Daily: &rules.DailyWindow{Start: "13:03", End: text}}
		assert.ErrorContains(t, rule.Validate(), "daily.end", text)
	}
}

func TestNormalizeOrdersWeekdays(t *testing.T) {
	daily := rules.DailyWindow{Start: "6", End: "8", Weekdays: []string{"Thurs.", "Saturday - MON", "su"}}
	assert.Equal(t, []string{"mon", "thu", "sat", "sun"}, daily.Normalize().Weekdays)
}
