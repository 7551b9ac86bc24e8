package rules

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
)

// DailyWindow is the interval from Start up to End, as "HH:MM" in each depot's
// time zone. It crosses midnight if End is not after Start. End may be "24:00".
type DailyWindow struct {
	Start string `json:"start"`
	End   string `json:"end"`
	// Weekdays has the days, from "mon" to "sun", on which a window starts. Nil
	// means every day.
	Weekdays []string `json:"weekdays,omitzero"`
}

// WeekdayMask is a set of weekdays. Bit 0 is Monday.
type WeekdayMask uint8

// AllWeekdays has all seven days.
const AllWeekdays WeekdayMask = 1<<daysPerWeek - 1

const (
	invalidMinute  = -1
	invalidWeekday = -1
	// shortNameLength is the length of a weekday's name in output.
	shortNameLength = 3
)

var weekdayNames = [daysPerWeek]string{"monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"}

func (m WeekdayMask) has(weekday int) bool {
	return m&(1<<weekday) != 0
}

// ListNames returns the days from "mon" to "sun", or nil for an empty set.
func (m WeekdayMask) ListNames() []string {
	var names []string
	for weekday, name := range weekdayNames {
		if m.has(weekday) {
			names = append(names, name[:shortNameLength])
		}
	}
	return names
}

// GetWeekdayMask returns the days on which a valid window starts.
func (w *DailyWindow) GetWeekdayMask() WeekdayMask {
	if len(w.Weekdays) == 0 {
		return AllWeekdays
	}
	var mask WeekdayMask
	for _, text := range w.Weekdays {
		mask |= parseWeekdays(text)
	}
	return mask
}

// Normalize returns a valid window as it is stored: times as "HH:MM", and each
// weekday once, in order. It leaves what is invalid as it is.
func (w *DailyWindow) Normalize() *DailyWindow {
	if w.Validate() != nil {
		return w
	}
	normalized := &DailyWindow{Start: formatMinuteOfDay(parseMinuteOfDay(w.Start)), End: formatMinuteOfDay(parseMinuteOfDay(w.End))}
	if len(w.Weekdays) > 0 {
		normalized.Weekdays = w.GetWeekdayMask().ListNames()
	}
	return normalized
}

// parseWeekdays converts a day, such as "Monday" or "mon", or a range, such as
// "mon-fri" or "fri-mon". It returns 0 for anything else.
func parseWeekdays(text string) WeekdayMask {
	firstText, lastText, isRange := strings.Cut(strings.ReplaceAll(text, "–", "-"), "-")
	if !isRange {
		lastText = firstText
	}
	first, last := parseWeekday(firstText), parseWeekday(lastText)
	if first == invalidWeekday || last == invalidWeekday {
		return 0
	}
	mask := WeekdayMask(1) << last
	for weekday := first; weekday != last; weekday = (weekday + 1) % daysPerWeek {
		mask |= 1 << weekday
	}
	return mask
}

func parseWeekday(text string) int {
	// Two letters tell the days apart.
	const minPrefixLength = 2
	prefix := strings.ToLower(strings.Trim(text, " ."))
	for weekday, name := range weekdayNames {
		if len(prefix) >= minPrefixLength && strings.HasPrefix(name, prefix) {
			return weekday
		}
	}
	return invalidWeekday
}

// timeOfDayPattern matches lowercase text without spaces. Its groups are the hour,
// the minute after a separator, the minute without one, and "a" or "p".
var timeOfDayPattern = regexp.MustCompile(`^(\d\d?)(?:[:.h](\d\d)(?::00(?:\.0+)?)?|(\d\d))?(?:([ap])\.?m\.?|h)?$`)

// parseMinuteOfDay converts a time of day such as "06:30", "6:30:00", "6.30",
// "6h30", "0630", "6" or "6:30 a.m." to a number from 0 to MinutesPerDay, or
// returns invalidMinute.
func parseMinuteOfDay(text string) int {
	// The store converts its own "HH:MM" for every depot at every boundary.
	if len(text) == len("HH:MM") && text[2] == ':' && isDigits(text[:2]) && isDigits(text[3:]) {
		return convertClockTime(text[:2], text[3:], "")
	}
	text = strings.ToLower(text)
	switch strings.TrimSpace(text) {
	case "noon":
		return MinutesPerDay / 2
	case "midnight":
		return 0
	}
	groups := matchTimeOfDay(text)
	if groups == nil || isAmbiguousNumber(text) {
		return invalidMinute
	}
	return convertClockTime(groups[1], groups[2]+groups[3], groups[4])
}

func matchTimeOfDay(text string) (groups []string) {
	if len(text) > document.MaxScalarBytes {
		return nil
	}
	return timeOfDayPattern.FindStringSubmatch(strings.Join(strings.Fields(strings.ToLower(text)), ""))
}

// clockNotation is what the spelling of a time says about its clock.
type clockNotation struct {
	// hasPeriod is set for am, pm, noon and midnight.
	hasPeriod bool
	// needsPeriod is set for an hour from 1 to 12 without one, which may be 12 h later or earlier.
	needsPeriod    bool
	hasLeadingZero bool
	// has24HourForm is set for "10:00" and "10h", but not for "10" and "6:00".
	has24HourForm bool
}

func getClockNotation(text string) clockNotation {
	groups := matchTimeOfDay(text)
	if groups == nil {
		return clockNotation{hasPeriod: parseMinuteOfDay(text) != invalidMinute}
	}
	return clockNotation{
		hasPeriod:      groups[4] != "",
		needsPeriod:    groups[4] == "" && convertClockTime(groups[1], "", "p") != invalidMinute,
		hasLeadingZero: groups[1][0] == '0',
		has24HourForm:  len(groups[1]) == 2 && groups[2] != "" || strings.Contains(groups[0], "h"),
	}
}

// lacksPeriod reports whether text may be a time of the 12-hour clock, in a window whose other end is other.
func lacksPeriod(text, other string) bool {
	own, opposite := getClockNotation(text), getClockNotation(other)
	if opposite.hasPeriod {
		// A leading zero that only text has marks the 24-hour clock.
		return own.needsPeriod && (!own.hasLeadingZero || opposite.hasLeadingZero)
	}
	uses24HourClock := own.hasLeadingZero || opposite.hasLeadingZero || own.has24HourForm && opposite.has24HourForm
	return own.needsPeriod && opposite.needsPeriod && !uses24HourClock
}

// isAmbiguousNumber reports whether text may be either HHMM or a count of minutes.
// Tools that follow YAML 1.1 rewrite an unquoted 22:00 as the number 1320.
func isAmbiguousNumber(text string) bool {
	text = strings.TrimSpace(text)
	number, err := strconv.Atoi(text)
	return err == nil && text[0] != '0' && number >= 60 && number <= MinutesPerDay
}

func isDigits(text string) bool {
	return !strings.ContainsFunc(text, func(r rune) bool { return r < '0' || r > '9' })
}

// convertClockTime takes digits, and "a" or "p" as the period of a 12-hour clock.
func convertClockTime(hourDigits, minuteDigits, period string) int {
	hour, _ := strconv.Atoi(hourDigits)
	minute := 0
	if minuteDigits != "" {
		minute, _ = strconv.Atoi(minuteDigits)
	}
	if period != "" {
		if hour < 1 || hour > 12 {
			return invalidMinute
		}
		hour %= 12
	}
	if period == "p" {
		hour += 12
	}
	if minute >= 60 || hour*60+minute > MinutesPerDay {
		return invalidMinute
	}
	return hour*60 + minute
}

func formatMinuteOfDay(minute int) string {
	return fmt.Sprintf("%02d:%02d", minute/60, minute%60)
}
