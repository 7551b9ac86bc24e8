package api

import "time"

// maxJSONTime is the last second that RFC 3339 can express in UTC.
var maxJSONTime = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)

// clampTime makes an instant encodable. The usual value for "never" is in the year 10000 in some time zones.
func clampTime(instant time.Time) time.Time {
	switch {
	case instant.Year() <= maxJSONTime.Year():
		return instant
	case instant.Before(maxJSONTime):
		return instant.UTC()
	}
	return maxJSONTime
}
