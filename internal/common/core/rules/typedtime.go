package rules

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
)

// TypedTime is a time as a person or a spreadsheet wrote it, which may lack its zone and its date.
type TypedTime struct {
	// instant is set if the text has a UTC offset, or is a duration from now.
	instant time.Time
	// date is midnight in UTC, or zero for a time of day.
	date time.Time
	// At most one of these two is set, instead of date. dayCount is 1 for today and 2 for tomorrow.
	weekdays    WeekdayMask
	dayCount    int
	minuteOfDay int
	// Notice says how an ambiguous date was read, or is empty.
	Notice string
}

// A date such as 1/2/2027 is accepted only if one reading is this near. The two readings are at least 27 days apart.
const (
	maxAmbiguousAge      = 7 * 24 * time.Hour
	maxAmbiguousLeadTime = 19 * 24 * time.Hour
)

var (
	// numericDatePattern has groups for three numbers with the first separator between them, and for the rest.
	numericDatePattern = regexp.MustCompile(`^(\d{4}|\d\d?)([-./]) ?(\d\d?)[-./] ?(\d{4}|\d\d?)\.?(?:[t, ]+(.*))?$`)
	// namedDatePattern has groups for a date with a month's name, and for the rest.
	namedDatePattern = regexp.MustCompile(`^(\d\d?\.?[- ][a-z]{3,9}\.?[- ](?:\d{4}|\d\d)|[a-z]{3,9}\.? \d\d?,? \d{4})(?:[, ]+(.*))?$`)
	leadingWord      = regexp.MustCompile(`^([a-z]+)\.?,? (.+)$`)
	// dayFraction is how a spreadsheet saves a time or a date in a cell without such a format.
	dayFraction = regexp.MustCompile(`^(0[.,]\d+$|\d{5}([.,]\d+)?( |$))`)
	// dateSeparators also shortens the British "sept", and leaves "september" alone.
	dateSeparators = strings.NewReplacer("-", " ", ".", "", ",", "", "september", "september", "sept", "sep")

	errNotTypedTime = errors.New("must be a time such as 06:00, 2027-03-01 06:00 or 2027-03-01T06:00:00+01:00")
)

// ParseTypedTime reads an RFC 3339 time, a duration from now such as +2h or -2h, or a time of day. A date, a
// weekday, "today" or "tomorrow" may precede that. Its error does not repeat text.
func ParseTypedTime(text string, now time.Time) (TypedTime, error) {
	if len(text) > document.MaxScalarBytes {
		return TypedTime{}, errNotTypedTime
	}
	text = strings.ToLower(strings.Join(strings.Fields(text), " "))
	if instant, err := document.ParseTime(text); err == nil {
		return TypedTime{instant: instant}, nil
	}
	if duration, err := time.ParseDuration(text); err == nil && strings.IndexAny(text, "+-") == 0 {
		return TypedTime{instant: now.Add(duration).Round(time.Second)}, nil
	}
	if dayFraction.MatchString(text) {
		return TypedTime{}, errors.New("may be a spreadsheet's count of days; format the cell as a date or a time")
	}
	var typed TypedTime
	timeOfDay, err := typed.parseDate(typed.parseDayName(text), now)
	switch typed.minuteOfDay = parseMinuteOfDay(timeOfDay); {
	case err != nil:
		return TypedTime{}, err
	case timeOfDay == "" && typed.HasDate():
		return TypedTime{}, errors.New("has no time of day")
	case typed.minuteOfDay == invalidMinute:
		return TypedTime{}, errNotTypedTime
	}
	return typed, nil
}

// parseDayName returns the rest of text.
func (t *TypedTime) parseDayName(text string) string {
	groups := leadingWord.FindStringSubmatch(text)
	if groups == nil {
		return text
	}
	t.dayCount, t.weekdays = map[string]int{"today": 1, "tomorrow": 2}[groups[1]], parseWeekdays(groups[1])
	if t.dayCount == 0 && t.weekdays == 0 {
		return text
	}
	return groups[2]
}

// parseDate returns the rest of text, which is all of it if it starts with no date.
func (t *TypedTime) parseDate(text string, now time.Time) (rest string, err error) {
	if groups := namedDatePattern.FindStringSubmatch(text); groups != nil {
		for _, layout := range [...]string{"2 Jan 2006", "2 January 2006", "2 Jan 06", "Jan 2 2006", "January 2 2006"} {
			if t.date, err = time.Parse(layout, dateSeparators.Replace(groups[1])); err == nil {
				return groups[2], nil
			}
		}
		return "", errNoSuchDate
	}
	groups := numericDatePattern.FindStringSubmatch(text)
	switch {
	case groups == nil:
		return text, nil
	case len(groups[1]) == len("YYYY"):
		t.date = buildDate(groups[1], groups[3], groups[4])
	case groups[2] == ".":
		t.date = buildDate(groups[4], groups[3], groups[1])
	default:
		err = t.chooseDate(buildDate(groups[4], groups[3], groups[1]), buildDate(groups[4], groups[1], groups[3]), now)
	}
	if err == nil && t.date.IsZero() {
		err = errNoSuchDate
	}
	return groups[5], err
}

var errNoSuchDate = errors.New("is not a date that exists")

// buildDate takes digits, and returns the zero time for a date that does not exist.
func buildDate(yearDigits, monthDigits, dayDigits string) time.Time {
	year, _ := strconv.Atoi(yearDigits)
	month, _ := strconv.Atoi(monthDigits)
	day, _ := strconv.Atoi(dayDigits)
	if len(yearDigits) <= len("YY") {
		year += 2000
	}
	date := time.Date(year, time.Month(month), day, 0, 0, 0, 0, time.UTC)
	if date.Day() != day || int(date.Month()) != month {
		return time.Time{}
	}
	return date
}

// chooseDate takes the two readings of a date, each of which is zero if it does not exist.
func (t *TypedTime) chooseDate(dayFirst, monthFirst, now time.Time) error {
	if t.date = dayFirst; dayFirst.IsZero() {
		t.date = monthFirst
	}
	if dayFirst.IsZero() || monthFirst.IsZero() || dayFirst.Equal(monthFirst) {
		return nil
	}
	for _, t.date = range [...]time.Time{dayFirst, monthFirst} {
		if t.date.After(now.Add(-maxAmbiguousAge)) && t.date.Before(now.Add(maxAmbiguousLeadTime)) {
			t.Notice = "read as " + t.date.Format("2 January 2006")
			return nil
		}
	}
	return fmt.Errorf("is ambiguous; write the date as %s or %s", dayFirst.Format(time.DateOnly), monthFirst.Format(time.DateOnly))
}

// NeedsZone reports whether Resolve uses its location.
func (t TypedTime) NeedsZone() bool {
	return t.instant.IsZero()
}

// HasDate is false for a time of day alone, which Resolve takes as the next one.
func (t TypedTime) HasDate() bool {
	return !t.instant.IsZero() || !t.date.IsZero() || t.dayCount != 0 || t.weekdays != 0
}

// Resolve returns the instant in location, as FindLocalInstant does. A time of day or of the week is the first one later than after.
func (t TypedTime) Resolve(after time.Time, location *time.Location) time.Time {
	date := t.date
	switch {
	case !t.NeedsZone():
		return t.instant
	case !date.IsZero():
	case t.dayCount == 0:
		return FindNextTimeOfDay(after, t.minuteOfDay, t.weekdays, location)
	default:
		year, month, day := after.In(location).Date()
		date = time.Date(year, month, day+t.dayCount-1, 0, 0, 0, 0, time.UTC)
	}
	return FindLocalInstant(date.Add(time.Duration(t.minuteOfDay)*time.Minute), location)
}

// ResolveUnambiguously is Resolve for a cap, which must not start or end an hour off: it refuses a time that a change of the clocks skips or repeats.
func (t TypedTime) ResolveUnambiguously(after time.Time, location *time.Location) (time.Time, error) {
	instant := t.Resolve(after, location)
	if problem, _, isAffected := strings.Cut(t.DescribeClockChange(instant), ";"); isAffected {
		return time.Time{}, fmt.Errorf("%s in %s; give the time with its UTC offset", problem, location)
	}
	return instant, nil
}

// ResolveBefore is Resolve, except that a time of day or of the week is the last one earlier than end.
func (t TypedTime) ResolveBefore(end, now time.Time, location *time.Location) time.Time {
	if !t.NeedsZone() || !t.date.IsZero() || t.dayCount != 0 {
		return t.Resolve(now, location)
	}
	latest := t.Resolve(end.AddDate(0, 0, -daysPerWeek-1), location)
	for next := latest; next.Before(end); next = t.Resolve(next, location) {
		latest = next
	}
	return latest
}

// IsSkipped reports whether instant, a result of Resolve, has another time of day because the clocks go forward.
func (t TypedTime) IsSkipped(instant time.Time) bool {
	return t.NeedsZone() && instant.Hour()*60+instant.Minute() != t.minuteOfDay%MinutesPerDay
}

// DescribeClockChange says how instant, a result of Resolve, was chosen if a change of the clocks skips or repeats the time. It is empty otherwise.
func (t TypedTime) DescribeClockChange(instant time.Time) string {
	switch {
	case !t.NeedsZone():
		return ""
	case t.IsSkipped(instant):
		return "does not exist, because the clocks go forward; read as " + instant.Format("15:04 MST")
	case !FindRepeatedInstant(instant).Equal(instant):
		return "occurs twice, because the clocks go back; read as the first, " + instant.Format("15:04 MST")
	}
	return ""
}

// FindRepeatedInstant returns the later instant at which the wall clock of instant's location reads the same, or instant if there is none.
func FindRepeatedInstant(instant time.Time) time.Time {
	_, zoneEnd := instant.ZoneBounds()
	_, offsetSeconds := instant.Zone()
	_, nextOffsetSeconds := zoneEnd.Zone()
	if repeated := instant.Add(time.Duration(offsetSeconds-nextOffsetSeconds) * time.Second); zoneEnd.After(instant) && !repeated.Before(zoneEnd) {
		return repeated
	}
	return instant
}
