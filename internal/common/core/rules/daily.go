package rules

// MinutesPerDay is the number of values of a minute of the day.
const MinutesPerDay = 24 * 60

// GetMinutesToBoundary returns the minutes from minuteOfDay to the next later
// start or end of a valid window.
func (w *DailyWindow) GetMinutesToBoundary(minuteOfDay int) int {
	boundary := w.Start
	if w.Contains(minuteOfDay) {
		boundary = w.End
	}
	return (parseMinuteOfDay(boundary) - minuteOfDay + MinutesPerDay) % MinutesPerDay
}
