package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTypedTimesResolveInTheirZone(t *testing.T) {
	berlin, err := time.LoadLocation("Europe/Berlin")
	require.NoError(t, err)
	now := time.Date(2027, 1, 10, 19, 0, 0, 0, berlin) // A Sunday.
	for expected, texts := range map[string][]string{
		"2027-01-11T06:00:00+01:00": {
			"06:00", "6:00:00", "6.00", "6 AM", "tomorrow 6:00", "Mon 06:00", "+11h", "2027-01-11 06:00", "2027-01-11T06:00:00", "2027/1/11 6:00", "11.01.2027 06:00",
			"11.1.27 6:00", "1/11/2027 6:00 AM", "11/01/2027 06:00", "11-Jan-27 06:00", "Monday, January 11, 2027 6:00 am", "11 Jan 2027, 06:00", "2027-01-11T05:00:00Z",
		},
		"2027-01-10T22:00:00+01:00": {"22:00", "10\u202fpm", "today 22:00"},
		"2027-01-11T00:00:00+01:00": {"24:00", "00:00", "2027-01-10 24:00"},
		"2027-01-17T06:00:00+01:00": {"sun 06:00"},
		"2027-05-13T06:00:00+02:00": {"5/13/2027 6:00", "13/5/2027 6:00"},
		"2027-03-28T03:00:00+02:00": {"2027-03-28 02:30"},
		"2027-10-31T02:30:00+02:00": {"2027-10-31 02:30"},
	} {
		for _, text := range texts {
			typed, err := ParseTypedTime(text, now)
			require.NoError(t, err, text)
			require.Equal(t, expected, typed.Resolve(now, berlin).In(berlin).Format(time.RFC3339), text)
		}
	}
	for text, expected := range map[string]string{
		"5/6/2027 6:00": "is ambiguous; write the date as 2027-06-05 or 2027-05-06", "2027-02-30 06:00": "not a date that exists", "2027-01-11": "no time of day",
		"0.25": "count of days", "46398,25": "count of days", "25:30": "must be a time such as", "": "must be a time such as", "soon 6:00": "must be a time such as",
	} {
		_, err := ParseTypedTime(text, now)
		require.ErrorContains(t, err, expected, text)
	}
	for text, expected := range map[string]string{"2027-03-28 02:30": "go forward; read as 03:00 CEST", "2027-10-31 02:30": "the first, 02:30 CEST"} {
		typed, _ := ParseTypedTime(text, now)
		require.Contains(t, typed.DescribeClockChange(typed.Resolve(now, berlin)), expected)
	}
	arrival, _ := ParseTypedTime("18:30", now)
	require.Empty(t, arrival.DescribeClockChange(arrival.Resolve(now, berlin)))
	require.Equal(t, now.Add(-30*time.Minute), arrival.ResolveBefore(now.Add(11*time.Hour), now, berlin))
}
