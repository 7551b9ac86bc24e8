package rules

import "time"

// ParseTimeOfDay converts a time such as "06:30", "6.30" or "6:30 pm" to a number from 0 to MinutesPerDay.
func ParseTimeOfDay(text string) (minuteOfDay int, isValid bool) {
	minuteOfDay = parseMinuteOfDay(text)
	return minuteOfDay, minuteOfDay != invalidMinute
}

// FindLocalInstant returns the first instant at which the wall clock of location reads at least wallClock, whose
// own location is ignored. So a time that daylight saving skips is the instant of the jump, and
// one that it repeats is the first of the two.
func FindLocalInstant(wallClock time.Time, location *time.Location) time.Time {
	_, ownOffsetSeconds := wallClock.Zone()
	asUTC := wallClock.Add(time.Duration(ownOffsetSeconds) * time.Second)
	// No UTC offset reaches a day.
	for zoneStart := asUTC.Add(-24 * time.Hour).In(location); ; {
		_, offsetSeconds := zoneStart.Zone()
		_, zoneEnd := zoneStart.ZoneBounds()
		instant := asUTC.Add(-time.Duration(offsetSeconds) * time.Second).In(location)
		if instant.Before(zoneStart) {
			return zoneStart
		}
		if !zoneEnd.After(zoneStart) || instant.Before(zoneEnd) {
			return instant
		}
		zoneStart = zoneEnd
	}
}

// FindNextTimeOfDay returns the first instant later than after that FindLocalInstant gives for minuteOfDay on one of weekdays.
func FindNextTimeOfDay(after time.Time, minuteOfDay int, weekdays WeekdayMask, location *time.Location) time.Time {
	year, month, day := after.In(location).Date()
	for ; ; day++ {
		date := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		instant := FindLocalInstant(date.Add(time.Duration(minuteOfDay)*time.Minute), location)
		if instant.After(after) && (weekdays == 0 || weekdays.has((int(date.Weekday())+daysPerWeek-1)%daysPerWeek)) {
			return instant
		}
	}
}
