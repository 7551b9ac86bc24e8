// Package openadr is a client (VEN) of OpenADR 3.1. It turns the events of one program into utility caps and
// prices, and reports the depots' demand. It keeps no files: each poll compares the whole program with what is saved.
package openadr

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/sosodev/duration"
)

const (
	// maxIntervalCount bounds the expansion of one event.
	maxIntervalCount = 20_000
	// maxDuration leaves a margin before the overflow of a time.Duration.
	maxDuration = 150 * 365 * day
)

// distantFuture is the end of an interval that lasts for ever.
var distantFuture = time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC)

type program struct {
	ID                 string              `json:"id"`
	Name               string              `json:"programName"`
	PayloadDescriptors []payloadDescriptor `json:"payloadDescriptors"`
}

type event struct {
	ID                 string              `json:"id"`
	ProgramID          string              `json:"programID"`
	CreatedAt          time.Time           `json:"createdDateTime"`
	Priority           *int                `json:"priority"`
	Targets            []string            `json:"targets"`
	Duration           string              `json:"duration"`
	IntervalPeriod     intervalPeriod      `json:"intervalPeriod"`
	Intervals          []interval          `json:"intervals"`
	PayloadDescriptors []payloadDescriptor `json:"payloadDescriptors"`
	// ReportDescriptors stays undecoded, so that a bad one costs no cap.
	ReportDescriptors json.RawMessage `json:"reportDescriptors"`
}

type intervalPeriod struct {
	Start    string `json:"start,omitempty"`
	Duration string `json:"duration,omitempty"`
}

type interval struct {
	ID             int            `json:"id"`
	IntervalPeriod intervalPeriod `json:"intervalPeriod"`
	Payloads       []payload      `json:"payloads"`
}

type payload struct {
	Type   string `json:"type"`
	Values []any  `json:"values"`
}

type payloadDescriptor struct {
	ObjectType  string `json:"objectType"`
	PayloadType string `json:"payloadType"`
	ReadingType string `json:"readingType,omitempty"`
	Units       string `json:"units,omitempty"`
	Currency    string `json:"currency,omitempty"`
}

// period excludes its end.
type period struct {
	start, end time.Time
}

func getLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func (p period) overlaps(other period) bool {
	return p.start.Before(other.end) && other.start.Before(p.end)
}

// extend returns the shortest period that includes both.
func (p period) extend(other period) period {
	if other.start.Before(p.start) {
		p.start = other.start
	}
	if other.end.After(p.end) {
		p.end = other.end
	}
	return p
}

// datedInterval is one occurrence of an interval.
type datedInterval struct {
	*interval
	period
	// index counts the occurrences of all intervals from the event's start.
	index int
	// uncutEnd is the end that it would have without the event's duration.
	uncutEnd time.Time
	// isLast is set if no occurrence follows, even after the window.
	isLast bool
}

// addDuration takes an ISO 8601 duration. Its days have 24 hours, and the result is at most distantFuture.
func addDuration(start time.Time, text string) (time.Time, error) {
	parsed, err := duration.Parse(text)
	// Parse also accepts a text without any part.
	if err != nil || parsed.Negative || strings.Trim(text, "PT") == "" {
		return start, fmt.Errorf("the duration %.40q is missing, negative or not in ISO 8601", text)
	}
	months, monthFraction := math.Modf(12*parsed.Years + parsed.Months)
	days, dayFraction := math.Modf(30*monthFraction + 7*parsed.Weeks + parsed.Days + (parsed.Hours+(parsed.Minutes+parsed.Seconds/60)/60)/24)
	if months/12+days/365 > float64(distantFuture.Year()-start.Year()-1) {
		return distantFuture, nil
	}
	return start.UTC().AddDate(0, int(months), int(days)).Add(time.Duration(dayFraction * float64(day)).Round(time.Microsecond)), nil
}

// isDefaultDuration reports whether text is absent, or the specification's default of zero in any spelling.
func isDefaultDuration(text string) bool {
	end, err := addDuration(time.Time{}, text)
	return text == "" || err == nil && end.IsZero()
}

// isRelativeStart reports whether text is in the year 1, which means "now" or "after the previous interval".
func isRelativeStart(text string) bool {
	return strings.HasPrefix(text, "0001-01-01")
}

// parseStart returns defaultStart for an absent start or a relative one.
func parseStart(text string, defaultStart time.Time) (time.Time, error) {
	if text == "" || isRelativeStart(text) {
		return defaultStart, nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("the start %.40q is not in RFC 3339", text)
	}
	return start.UTC(), nil
}

// dateIntervals returns the first occurrence of each interval. An event that starts "now" does so at its creation, which every poll finds the same.
func (e *event) dateIntervals() ([]datedInterval, error) {
	next, err := parseStart(e.IntervalPeriod.Start, e.CreatedAt.UTC())
	dated := make([]datedInterval, len(e.Intervals))
	for index := 0; index < len(dated) && err == nil; index++ {
		source := &e.Intervals[index]
		dated[index] = datedInterval{interval: source, index: index}
		length := source.IntervalPeriod.Duration
		if isDefaultDuration(length) {
			length = cmp.Or(e.IntervalPeriod.Duration, length)
		}
		if dated[index].start, err = parseStart(source.IntervalPeriod.Start, next); err == nil {
			next, err = addDuration(dated[index].start, length)
		}
		if dated[index].end = next; dated[index].start.IsZero() {
			err = errors.New("it has neither a start nor a createdDateTime")
		}
	}
	return dated, err
}

// listIntervals returns the occurrences that end after window.start. An event's duration may cut its intervals short,
// or repeat them. Repetitions are listed only until window.end.
func (e *event) listIntervals(window period) (listed []datedInterval, err error) {
	first, err := e.dateIntervals()
	if err != nil || len(first) == 0 {
		return nil, err
	}
	whole := first[0].period
	for _, dated := range first {
		whole = whole.extend(dated.period)
	}
	end, cycle := whole.end, whole.end.Sub(whole.start)
	if !isDefaultDuration(e.Duration) {
		if end, err = addDuration(whole.start, e.Duration); err != nil {
			return nil, err
		}
	}
	firstCycle, isRepeated := 0, whole.end.Before(end)
	switch {
	case cycle <= 0 && isRelativeStart(e.IntervalPeriod.Start): // That cancels an event.
		return nil, nil
	case cycle <= 0:
		return nil, errors.New("its intervals have no length")
	case isRepeated && window.start.Sub(whole.start) > maxDuration:
		return nil, fmt.Errorf("it repeats since the year %d", whole.start.Year())
	case isRepeated:
		firstCycle = int(max(window.start.Sub(whole.start)/cycle, 0))
	}
	for number := firstCycle; ; number++ {
		shift := time.Duration(number) * cycle
		start := whole.start.Add(shift)
		if hasEnded := !start.Before(end) || number > 0 && !isRepeated; hasEnded || number > 0 && !start.Before(window.end) {
			if len(listed) > 0 {
				listed[len(listed)-1].isLast = hasEnded
			}
			return listed, nil
		}
		if (number-firstCycle+1)*len(first) > maxIntervalCount {
			return nil, fmt.Errorf("it has more than %d intervals", maxIntervalCount)
		}
		for _, dated := range first {
			dated.start, dated.end, dated.index = dated.start.Add(shift), dated.end.Add(shift), dated.index+number*len(first)
			if dated.uncutEnd = dated.end; dated.end.After(end) {
				dated.end = end
			}
			if dated.end.After(dated.start) && dated.end.After(window.start) {
				listed = append(listed, dated)
			}
		}
	}
}
