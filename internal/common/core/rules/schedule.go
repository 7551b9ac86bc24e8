package rules

import (
	"math"
	"time"
)

// Lookahead is how long before a cap starts the chargers are told. It covers an
// outage that begins 24 h before, and the longest day of a daily rule.
const Lookahead = 25 * time.Hour

const (
	// Never is the instant, in Unix microseconds, of a boundary that does not come.
	Never int64 = math.MaxInt64
	// MinutesPerDay is the number of values of a minute of the day.
	MinutesPerDay = 24 * 60

	daysPerWeek     = 7
	microsPerSecond = int64(time.Second / time.Microsecond)
	microsPerMinute = 60 * microsPerSecond
	microsPerDay    = MinutesPerDay * microsPerMinute
	microsPerWeek   = daysPerWeek * microsPerDay
	// firstMondayMicros is 1970-01-05 00:00, the origin of positions in a week.
	firstMondayMicros = 4 * microsPerDay
)

// Schedule says when a rule is active. Its methods take an instant in Unix
// microseconds and the depot's UTC offset at that instant, because the store's
// state machine must not depend on each replica's time zone data.
type Schedule struct {
	// The rule is active only from startMicros up to, but not including, endMicros.
	startMicros, endMicros int64
	// window has no weekdays if the rule is active at every local time.
	window weeklyWindow
}

// weeklyWindow starts at startMinute on each of weekdays and lasts for 1 to
// MinutesPerDay minutes of the wall clock.
type weeklyWindow struct {
	weekdays                   WeekdayMask
	startMinute, lengthMinutes int
}

// NewSchedule returns the schedule of a valid rule. Each argument may be nil.
func NewSchedule(startUnixMicros, endUnixMicros *int64, daily *DailyWindow) Schedule {
	schedule := Schedule{startMicros: math.MinInt64, endMicros: Never}
	if startUnixMicros != nil {
		schedule.startMicros = *startUnixMicros
	}
	if endUnixMicros != nil {
		schedule.endMicros = *endUnixMicros
	}
	if daily != nil {
		schedule.window = daily.toWeeklyWindow()
	}
	return schedule
}

// GetSchedule returns the schedule of a valid rule.
func (r *Rule) GetSchedule() Schedule {
	var start, end *int64
	if r.StartTime != nil {
		start = new(r.StartTime.UnixMicro())
	}
	if r.EndTime != nil {
		end = new(r.EndTime.UnixMicro())
	}
	return NewSchedule(start, end, r.Daily)
}

func (w *DailyWindow) toWeeklyWindow() weeklyWindow {
	start, end := parseMinuteOfDay(w.Start), parseMinuteOfDay(w.End)
	window := weeklyWindow{weekdays: w.GetWeekdayMask(), startMinute: start, lengthMinutes: end - start}
	if window.lengthMinutes <= 0 {
		window.lengthMinutes += MinutesPerDay
	}
	if window.weekdays == AllWeekdays && window.lengthMinutes == MinutesPerDay {
		return weeklyWindow{}
	}
	return window
}

// GetRange returns the rule's start_time, or math.MinInt64, and its end_time, or Never.
func (s Schedule) GetRange() (startMicros, endMicros int64) {
	return s.startMicros, s.endMicros
}

// GetWindow returns the minutes of the local day at which the rule's daily window opens and closes.
func (s Schedule) GetWindow() (startMinute, endMinute int, exists bool) {
	return s.window.startMinute, (s.window.startMinute + s.window.lengthMinutes) % MinutesPerDay, s.window.weekdays != 0
}

// IsActive reports whether the rule is active at unixMicros.
func (s Schedule) IsActive(unixMicros int64, utcOffsetSeconds int32) bool {
	isInRange := s.startMicros <= unixMicros && unixMicros < s.endMicros
	return isInRange && s.window.contains(toLocalMicros(unixMicros, utcOffsetSeconds))
}

// IsActiveBetween reports whether the rule is active at any instant from earliestMicros up to and including latestMicros.
func (s Schedule) IsActiveBetween(earliestMicros, latestMicros int64, utcOffsetSeconds int32) bool {
	// An inactive rule has at most three boundaries before it is active or has ended.
	for unixMicros := earliestMicros; unixMicros <= latestMicros && unixMicros != Never; unixMicros = s.FindNextBoundary(unixMicros, utcOffsetSeconds) {
		if s.IsActive(unixMicros, utcOffsetSeconds) {
			return true
		}
	}
	return false
}

// FindNextBoundary returns the first instant after unixMicros at which IsActive
// may change if the UTC offset stays the same, or Never. start_time and end_time
// are boundaries even if they lie outside the daily window.
func (s Schedule) FindNextBoundary(unixMicros int64, utcOffsetSeconds int32) int64 {
	switch {
	case unixMicros < s.startMicros:
		return s.startMicros
	case unixMicros >= s.endMicros:
		return Never
	case s.window.weekdays == 0:
		return s.endMicros
	}
	return min(s.endMicros, unixMicros+s.window.getMicrosToBoundary(toLocalMicros(unixMicros, utcOffsetSeconds)))
}

// IsActiveAt is IsActive with the UTC offset of location.
func (s Schedule) IsActiveAt(instant time.Time, location *time.Location) bool {
	_, offsetSeconds := instant.In(location).Zone()
	return s.IsActive(instant.UnixMicro(), int32(offsetSeconds))
}

// FindNextStart returns the first instant later than after at which the rule
// turns active in location. If it is active at after, that is the start of its
// next window. A change of the UTC offset can be that instant: a window from
// 02:30 starts when the clock jumps from 02:00 to 03:00.
func (s Schedule) FindNextStart(after time.Time, location *time.Location) (start time.Time, exists bool) {
	if s.IsActiveAt(after, location) {
		if after, exists = s.FindNextChange(after, location); !exists {
			return time.Time{}, false
		}
	}
	return s.FindNextChange(after, location)
}

// OccursInEveryZone reports whether the rule is certain to be active at or after from, whatever the time zone.
func (s Schedule) OccursInEveryZone(from time.Time) bool {
	firstMicros := max(s.startMicros, from.UnixMicro())
	if s.window.weekdays == 0 {
		return s.endMicros > firstMicros
	}
	// A change to daylight-saving time can skip the window of one week.
	return s.endMicros > firstMicros+2*microsPerWeek+microsPerDay
}

// FindFirstActiveInstant returns from if the rule is active then in location, and otherwise its next start.
func (s Schedule) FindFirstActiveInstant(from time.Time, location *time.Location) (instant time.Time, exists bool) {
	if s.IsActiveAt(from, location) {
		return from, true
	}
	return s.FindNextChange(from, location)
}

// FindNextChange returns the first instant later than after at which the rule
// turns active or inactive in location.
func (s Schedule) FindNextChange(after time.Time, location *time.Location) (change time.Time, exists bool) {
	wasActive := s.IsActiveAt(after, location)
	for instant := after.In(location); ; {
		_, offsetSeconds := instant.Zone()
		nextMicros := s.FindNextBoundary(instant.UnixMicro(), int32(offsetSeconds))
		if nextMicros == Never {
			return time.Time{}, false
		}
		// zoneEnd is zero if the offset never changes again.
		_, zoneEnd := instant.ZoneBounds()
		dependsOnOffset := s.window.weekdays != 0 && instant.UnixMicro() >= s.startMicros
		if dependsOnOffset && zoneEnd.After(instant) {
			nextMicros = min(nextMicros, zoneEnd.UnixMicro())
		}
		instant = time.UnixMicro(nextMicros).In(location)
		if s.IsActiveAt(instant, location) != wasActive {
			return instant, true
		}
	}
}

// Covers reports whether s is active whenever inner is, in every time zone.
func (s Schedule) Covers(inner Schedule) bool {
	if s.startMicros > inner.startMicros || s.endMicros < inner.endMicros {
		return false
	}
	if s.window == inner.window {
		return true
	}
	for localMicros := int64(0); localMicros < microsPerWeek; localMicros += microsPerMinute {
		if inner.window.contains(localMicros) && !s.window.contains(localMicros) {
			return false
		}
	}
	return true
}

func toLocalMicros(unixMicros int64, utcOffsetSeconds int32) int64 {
	return unixMicros + int64(utcOffsetSeconds)*microsPerSecond
}

func (w weeklyWindow) contains(localMicros int64) bool {
	if w.weekdays == 0 {
		return true
	}
	weekday, elapsedMicros := w.findLatestStart(localMicros)
	return w.weekdays.has(weekday) && elapsedMicros < int64(w.lengthMinutes)*microsPerMinute
}

func (w weeklyWindow) getMicrosToBoundary(localMicros int64) int64 {
	weekday, elapsedMicros := w.findLatestStart(localMicros)
	if w.contains(localMicros) {
		return int64(w.lengthMinutes)*microsPerMinute - elapsedMicros
	}
	dayCount := 1
	for !w.weekdays.has((weekday + dayCount) % daysPerWeek) {
		dayCount++
	}
	return int64(dayCount)*microsPerDay - elapsedMicros
}

// findLatestStart returns the weekday, 0 for Monday, on which the wall clock last
// read startMinute, and the time since then.
func (w weeklyWindow) findLatestStart(localMicros int64) (weekday int, elapsedMicros int64) {
	position := localMicros - firstMondayMicros - int64(w.startMinute)*microsPerMinute
	position = (position%microsPerWeek + microsPerWeek) % microsPerWeek
	return int(position / microsPerDay), position % microsPerDay
}
