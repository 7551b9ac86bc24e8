package openadr

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	recordInterval = 15 * time.Minute
	// reportDelay is above the age that a running session's energy may have in the store.
	reportDelay = 2 * time.Minute
	// reportBacklog is how late a report is still sent, and maxReportedDuration how far back its intervals may start.
	reportBacklog       = day
	maxReportedDuration = 31 * day
)

// reportedUnits has the unit and the reading types of each payload type that the client reports.
var reportedUnits = map[string]struct {
	units        string
	readingTypes []string
}{
	"DEMAND": {"KW", []string{"MEAN", "DIRECT_READ", ""}},
	"USAGE":  {"KWH", []string{"DIRECT_READ", "SUMMED", ""}},
}

type reportDescriptor struct {
	payloadDescriptor
	Aggregate       bool   `json:"aggregate"`
	Historical      *bool  `json:"historical"`
	StartInterval   *int   `json:"startInterval"`
	IntervalCount   *int   `json:"numIntervals"`
	Frequency       *int   `json:"frequency"`
	Repeat          *int   `json:"repeat"`
	ReportIntervals string `json:"reportIntervals"`
}

// listDueReports returns the intervals of each report that has become due within reportBacklog.
func (d *reportDescriptor) listDueReports(e *event, now time.Time) ([][]datedInterval, error) {
	kind, isKnown := reportedUnits[d.PayloadType]
	if !isKnown || !slices.Contains(kind.readingTypes, d.ReadingType) || cmp.Or(d.Units, kind.units) != kind.units || !*cmp.Or(d.Historical, new(true)) {
		return nil, errors.New("only the past DEMAND in KW and USAGE in KWH are reported")
	}
	dueEnds := period{now.Add(-reportDelay - reportBacklog), now.Add(-reportDelay)}
	listReports := d.listRequestedReports
	if len(e.Intervals) == 0 || d.ReportIntervals == "OPEN_INTERVALS" || d.Frequency != nil && *d.Frequency == 0 {
		listReports = listChosenReports
	}
	reports, err := listReports(e, dueEnds)
	return slices.DeleteFunc(reports, func(intervals []datedInterval) bool {
		end := intervals[len(intervals)-1].end
		return !end.After(dueEnds.start) || end.After(dueEnds.end)
	}), err
}

// listRequestedReports selects among the intervals that occur. A report that the event's end cuts short has those up to that end.
func (d *reportDescriptor) listRequestedReports(e *event, dueEnds period) (reports [][]datedInterval, err error) {
	intervals, err := e.listIntervals(period{dueEnds.end.Add(-maxReportedDuration), dueEnds.end})
	getValue := func(value *int) int { return *cmp.Or(value, new(-1)) }
	count, frequency := getValue(d.IntervalCount), getValue(d.Frequency)
	if count <= 0 {
		count = cmp.Or(max(frequency, 0), len(e.Intervals))
	}
	if frequency < 0 {
		frequency = count
	}
	// The user guide has startInterval both as the last interval of the first report and, where too few precede it, as its first.
	firstEnd := getValue(d.StartInterval)
	switch {
	case firstEnd < 0 && getValue(d.Frequency) > 0:
		firstEnd = frequency - 1
	case firstEnd < 0:
		firstEnd = len(e.Intervals) - 1
	case firstEnd < count-1:
		firstEnd += count - 1
	}
	repeatCount := *cmp.Or(d.Repeat, new(1))
	for position, last := range intervals {
		// This is the first report that does not end before last.
		number := (max(last.index-firstEnd, 0) + frequency - 1) / frequency
		endIndex := firstEnd + number*frequency
		switch presentCount := last.index - (endIndex - count); {
		case endIndex != last.index && !last.isLast, repeatCount >= 0 && number >= repeatCount:
		case presentCount > 0:
			reports = append(reports, intervals[max(position+1-presentCount, 0):position+1])
		case number == 0 && last.end.After(dueEnds.start):
			err = fmt.Errorf("its startInterval is after the event's %d intervals", last.index+1)
		}
	}
	return reports, err
}

// listChosenReports is for a descriptor whose intervals the client chooses. It returns each quarter of an hour in which the
// event lasts, or each of the whole quarters that the intervalPeriod of an event without intervals implies.
func listChosenReports(e *event, dueEnds period) (reports [][]datedInterval, err error) {
	origin, step := earliestRuleTime, recordInterval
	intervals, err := e.listIntervals(period{dueEnds.start.Add(-step), dueEnds.end})
	if len(e.Intervals) == 0 {
		whole := period{end: distantFuture}
		if whole.start, err = parseStart(e.IntervalPeriod.Start, e.CreatedAt); err == nil && !isDefaultDuration(e.Duration) {
			whole.end, err = addDuration(whole.start, e.Duration)
		}
		firstEnd, _ := addDuration(whole.start, e.IntervalPeriod.Duration) // Without a duration, the step stays a quarter.
		if length := firstEnd.Sub(whole.start); length > 0 && length <= day && length%recordInterval == 0 && isQuarterStart(whole.start) && whole.start.After(origin) {
			origin, step = whole.start, length
		}
		intervals = []datedInterval{{period: whole}}
	}
	for start := origin.Add(dueEnds.start.Sub(origin).Truncate(step)); start.Before(dueEnds.end) && err == nil; start = start.Add(step) {
		chosen := datedInterval{interval: new(interval), period: period{start, start.Add(step)}}
		if slices.ContainsFunc(intervals, func(dated datedInterval) bool { return dated.overlaps(chosen.period) }) {
			reports = append(reports, []datedInterval{chosen})
		}
	}
	return reports, err
}

func isQuarterStart(instant time.Time) bool {
	return instant.Truncate(recordInterval).Equal(instant)
}
