// Package openadr is a client (VEN) of OpenADR 3.1. It turns the events of one program into utility caps and
// prices, and reports the depots' demand. It keeps no state: each poll compares the whole program with what is saved.
package openadr

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// maxIntervalCount bounds the expansion of one event.
const maxIntervalCount = 20_000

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
	ReportDescriptors  []reportDescriptor  `json:"reportDescriptors"`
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
}

var durationPattern = regexp.MustCompile(`^P(?:(\d{1,4})Y)?(?:(\d{1,5})M)?(?:(\d{1,6})W)?(?:(\d{1,7})D)?(?:T(?:(\d+)H)?(?:(\d+)M)?(?:(\d+(?:\.\d+)?)S)?)?$`)

// addDuration takes an ISO 8601 duration. Its days have 24 hours, and the result is at most distantFuture.
func addDuration(start time.Time, text string) (time.Time, error) {
	groups := durationPattern.FindStringSubmatch(text)
	if groups == nil || strings.Join(groups[1:], "") == "" {
		return start, fmt.Errorf("the duration %.40q is missing, negative or not in ISO 8601", text)
	}
	var numbers [7]float64
	for index := range numbers {
		numbers[index], _ = strconv.ParseFloat(groups[index+1], 64) // An absent part is 0.
	}
	seconds := numbers[4]*3600 + numbers[5]*60 + numbers[6]
	end := start.UTC().AddDate(int(numbers[0]), int(numbers[1]), int(numbers[2]*7+numbers[3]))
	if seconds > 5e9 || !end.Before(distantFuture) { // That many seconds would overflow a time.Duration.
		return distantFuture, nil
	}
	return end.Add(time.Duration(seconds * float64(time.Second))), nil
}

// parseStart returns defaultStart for an absent start, and for the year 1, which means "now" or "after the previous interval".
func parseStart(text string, defaultStart time.Time) (time.Time, error) {
	if text == "" || strings.HasPrefix(text, "0001-01-01") {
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
		if dated[index].start, err = parseStart(source.IntervalPeriod.Start, next); err == nil {
			next, err = addDuration(dated[index].start, cmp.Or(source.IntervalPeriod.Duration, e.IntervalPeriod.Duration))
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
	if e.Duration != "" && e.Duration != "PT0S" { // That is the specification's default.
		if end, err = addDuration(whole.start, e.Duration); err != nil {
			return nil, err
		}
	}
	if cycle <= 0 {
		return nil, nil
	}
	firstCycle := int(max(window.start.Sub(whole.start)/cycle, 0))
	for number := firstCycle; ; number++ {
		shift := time.Duration(number) * cycle
		if start := whole.start.Add(shift); !start.Before(end) || number > 0 && (!whole.end.Before(end) || !start.Before(window.end)) {
			return listed, nil
		}
		if (number-firstCycle+1)*len(first) > maxIntervalCount {
			return nil, fmt.Errorf("it has more than %d intervals", maxIntervalCount)
		}
		for _, dated := range first {
			dated.start, dated.end, dated.index = dated.start.Add(shift), dated.end.Add(shift), dated.index+number*len(first)
			if dated.end.After(end) {
				dated.end = end
			}
			if dated.end.After(dated.start) && dated.end.After(window.start) {
				listed = append(listed, dated)
			}
		}
	}
}
