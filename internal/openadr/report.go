package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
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

type report struct {
	EventID            string              `json:"eventID"`
	ClientName         string              `json:"clientName"`
	Name               string              `json:"reportName"`
	PayloadDescriptors []payloadDescriptor `json:"payloadDescriptors"`
	Resources          []resourceReport    `json:"resources"`
}

type resourceReport struct {
	Name      string     `json:"resourceName"`
	Intervals []interval `json:"intervals"`
}

// listDueReports returns the intervals of each report that has become due within reportBacklog.
func (d *reportDescriptor) listDueReports(e *event, now time.Time) (due [][]datedInterval, err error) {
	kind, isKnown := reportedUnits[d.PayloadType]
	if !isKnown || !slices.Contains(kind.readingTypes, d.ReadingType) || cmp.Or(d.Units, kind.units) != kind.units || !*cmp.Or(d.Historical, new(true)) {
		return nil, errors.New("only the past DEMAND in KW and USAGE in KWH are reported")
	}
	end := now.Add(-reportDelay)
	getValue := func(value *int) int { return *cmp.Or(value, new(-1)) }
	if len(e.Intervals) == 0 || d.ReportIntervals == "OPEN_INTERVALS" || getValue(d.Frequency) == 0 {
		return listLatestQuarterHour(e, end)
	}
	intervals, err := e.listIntervals(period{now.Add(-maxReportedDuration), now})
	if err != nil {
		return nil, err
	}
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
	for position, last := range intervals {
		number, repeatCount := (last.index-firstEnd)/frequency, *cmp.Or(d.Repeat, new(1))
		isRequested := last.index >= firstEnd && (last.index-firstEnd)%frequency == 0 && (repeatCount < 0 || number < repeatCount)
		if isRequested && !last.end.After(end) && end.Sub(last.end) < reportBacklog {
			due = append(due, intervals[max(position+1-count, 0):position+1])
		}
	}
	return due, nil
}

// listLatestQuarterHour is for a report whose intervals the client chooses. It needs an event that has begun, and that had not ended by then.
func listLatestQuarterHour(e *event, end time.Time) ([][]datedInterval, error) {
	latest := datedInterval{interval: new(interval), period: period{end.Truncate(recordInterval).Add(-recordInterval), end.Truncate(recordInterval)}}
	intervals, err := e.listIntervals(latest.period)
	if err != nil {
		return nil, err
	}
	start, err := parseStart(e.IntervalPeriod.Start, e.CreatedAt)
	if len(e.Intervals) == 0 && start.Before(latest.end) || slices.ContainsFunc(intervals, func(dated datedInterval) bool { return dated.overlaps(latest.period) }) {
		return [][]datedInterval{{latest}}, err
	}
	return nil, err
}

func (c *Client) sendReports(ctx context.Context, now time.Time, depotIDs []string, events []*event) error {
	var errs []error
	known := c.sentReports
	c.sentReports = map[string]bool{}
	for _, e := range events {
		for index := range e.ReportDescriptors {
			descriptor := &e.ReportDescriptors[index]
			due, err := descriptor.listDueReports(e, now)
			for _, intervals := range due {
				name := fmt.Sprintf("%s-%d-%s", descriptor.PayloadType, index, intervals[len(intervals)-1].end.UTC().Format("20060102T150405Z"))
				if key := e.ID + " " + name; known[key] {
					c.sentReports[key] = true
				} else if err == nil {
					err = c.sendReport(ctx, &report{EventID: e.ID, ClientName: c.Name, Name: name}, descriptor, intervals, depotIDs)
					c.sentReports[key] = err == nil
				}
			}
			if err != nil {
				errs = append(errs, fmt.Errorf("report %.40s for event %.128s: %w", descriptor.PayloadType, e.ID, err))
			}
		}
	}
	return errors.Join(errs...)
}

// sendReport first asks the server, which may have the report from before a restart or a lost answer.
func (c *Client) sendReport(ctx context.Context, sent *report, descriptor *reportDescriptor, intervals []datedInterval, depotIDs []string) error {
	whole := intervals[0].period
	for _, dated := range intervals {
		if !dated.start.Truncate(recordInterval).Equal(dated.start) || !dated.end.Truncate(recordInterval).Equal(dated.end) {
			return fmt.Errorf("interval %d does not start and end at a quarter of an hour, for which energy is recorded", dated.ID)
		}
		whole = whole.extend(dated.period)
	}
	existing := map[string]json.RawMessage{}
	if err := c.Server.listObjects(ctx, "/reports", url.Values{"eventID": {sent.EventID}, "clientName": {c.Name}}, existing); err != nil {
		return err
	}
	for _, content := range existing {
		if other := new(report); json.Unmarshal(content, other) == nil && other.Name == sent.Name && other.EventID == sent.EventID && other.ClientName == c.Name {
			return nil
		}
	}
	kind := reportedUnits[descriptor.PayloadType]
	sent.PayloadDescriptors = []payloadDescriptor{{
		ObjectType: "REPORT_PAYLOAD_DESCRIPTOR", PayloadType: descriptor.PayloadType, Units: kind.units, ReadingType: cmp.Or(descriptor.ReadingType, kind.readingTypes[0]),
	}}
	var all []client.EnergyInterval
	for _, depotID := range depotIDs {
		energy, err := c.API.GetEnergy(ctx, depotID, client.Period{From: whole.start, Until: whole.end})
		if err != nil {
			return err
		}
		all, sent.Resources = append(all, energy.Intervals...), append(sent.Resources, buildResourceReport(depotID, descriptor.PayloadType, intervals, energy.Intervals))
	}
	if descriptor.Aggregate {
		sent.Resources = []resourceReport{buildResourceReport("AGGREGATED_REPORT", descriptor.PayloadType, intervals, all)}
	}
	content, err := json.Marshal(sent)
	if err == nil {
		err = c.Server.sendRequest(ctx, http.MethodPost, "/reports", content, nil)
	}
	if err == nil {
		c.LogChange(fmt.Sprintf("Sent the report %s for event %s.", sent.Name, sent.EventID))
	}
	return err
}

func buildResourceReport(name, payloadType string, intervals []datedInterval, recorded []client.EnergyInterval) resourceReport {
	resource := resourceReport{Name: name}
	for _, dated := range intervals {
		var sumWatts int64
		for _, quarter := range recorded {
			if dated.overlaps(period{quarter.Start, quarter.Start.Add(recordInterval)}) {
				sumWatts += quarter.TotalWatts
			}
		}
		duration, value := dated.end.Sub(dated.start), float64(sumWatts)*recordInterval.Hours()/1000
		if payloadType == "DEMAND" {
			value /= duration.Hours()
		}
		resource.Intervals = append(resource.Intervals, interval{
			ID: dated.ID, Payloads: []payload{{payloadType, []any{value}}},
			IntervalPeriod: intervalPeriod{dated.start.UTC().Format(time.RFC3339), fmt.Sprintf("PT%dM", int64(duration.Minutes()))},
		})
	}
	return resource
}
