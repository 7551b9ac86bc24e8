package openadr

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// reporter is the state of the goroutine that sends the reports.
type reporter struct {
	// sent has the server's copies by event id and name, for the events with a due report. An absent event's must be listed again.
	sent map[string]map[string]*report
	// incompleteAt has the last time at which a depot was seen with a charger that could not upload its energy.
	incompleteAt map[string]time.Time
	// observedSince is the start of the uninterrupted polls, or zero after a failed one.
	observedSince time.Time
	// recorded is in id order, and is read anew in each poll.
	recorded []depotEnergy
}

// dueReport is one report that an event requests.
type dueReport struct {
	descriptor *reportDescriptor
	intervals  []datedInterval
	name       string
}

func (d dueReport) getPeriod() period {
	whole := d.intervals[0].period
	for _, dated := range d.intervals {
		whole = whole.extend(dated.period)
	}
	return whole
}

// pollReports sends the reports that are due, and corrects those whose recorded energy has changed.
func (c *Client) pollReports(ctx context.Context) error {
	observedSince := cmp.Or(c.reporter.observedSince, time.Now())
	c.reporter.observedSince = time.Time{}
	s, err := c.fetchSchedule(ctx, url.Values{})
	if err != nil {
		return fmt.Errorf("no report is sent, because the program cannot be read: %w", err)
	}
	s.events = slices.DeleteFunc(s.events, func(e datedEvent) bool { return e.ReportDescriptors == nil })
	if len(s.events) == 0 {
		return nil
	}
	if err := c.observeDepots(ctx); err != nil {
		return fmt.Errorf("no report is sent, because the depots cannot be listed: %w", err)
	}
	c.reporter.observedSince = observedSince

	var errs []error
	addError := func(eventID string, err error) {
		if err != nil {
			errs = append(errs, fmt.Errorf("report for event %.128s: %w", eventID, err))
		}
	}
	dueByEventID, span := map[string][]dueReport{}, period{start: distantFuture}
	for _, e := range s.events {
		due, err := listEventReports(e.event, time.Now())
		addError(e.ID, err)
		for _, next := range due {
			dueByEventID[e.ID], span = due, span.extend(next.getPeriod())
		}
	}
	if len(dueByEventID) > 0 {
		if err := c.readEnergy(ctx, client.Period{From: span.start, Until: span.end}); err != nil {
			return errors.Join(append(errs, fmt.Errorf("no report is sent, because the energy cannot be read: %w", err))...)
		}
	}
	known := c.reporter.sent
	c.reporter.sent = map[string]map[string]*report{}
	for _, id := range slices.Sorted(maps.Keys(dueByEventID)) {
		addError(id, c.sendEventReports(ctx, id, dueByEventID[id], known[id]))
	}
	return errors.Join(errs...)
}

// observeDepots also follows those that lack the labels now, since they may have had them.
func (c *Client) observeDepots(ctx context.Context) error {
	list, err := c.API.ListDepots(ctx)
	if err != nil {
		return err
	}
	previous := c.reporter.incompleteAt
	c.reporter.incompleteAt = map[string]time.Time{}
	for _, depot := range list.Depots {
		c.reporter.incompleteAt[depot.ID] = previous[depot.ID]
		if depot.Condition == client.ConditionNoOwner || depot.Condition == client.ConditionOffline || depot.ConnectedCount < depot.ChargerCount || depot.UnresponsiveCount > 0 {
			c.reporter.incompleteAt[depot.ID] = time.Now()
		}
	}
	return nil
}

// listReportedDepots returns those of the scope, by their labels at each time of span.
func (c *Client) listReportedDepots(ctx context.Context, span client.Period) ([]client.RecordedDepot, error) {
	if c.Scope.Depot != "" {
		return []client.RecordedDepot{{ID: c.Scope.Depot, Periods: []client.RecordedPeriod{client.RecordedPeriod(span)}}}, nil
	}
	list, err := c.API.ListRecordedDepots(ctx, c.Scope.Labels, span)
	if err != nil {
		return nil, err
	}
	return list.Depots, nil
}

func (c *Client) readEnergy(ctx context.Context, span client.Period) error {
	depots, err := c.listReportedDepots(ctx, span)
	if c.reporter.recorded = nil; err != nil {
		return err
	}
	for _, selected := range depots {
		energy, err := c.API.GetEnergy(ctx, selected.ID, span)
		if err != nil {
			return err
		}
		depot, _, err := c.API.GetDepot(ctx, selected.ID)
		if err != nil && !client.HasStatus(err, http.StatusNotFound) {
			return err
		}
		hasBaseLoad := err == nil && slices.ContainsFunc(depot.Circuits, func(circuit client.Circuit) bool { return circuit.Parent == "" && circuit.MaxBaseLoadAmps > 0 })
		// A charger that has returned gets reportDelay to upload its queue.
		c.reporter.recorded = append(c.reporter.recorded, depotEnergy{selected, energy.Intervals, hasBaseLoad, time.Since(c.reporter.incompleteAt[selected.ID]) < reportDelay})
	}
	return nil
}

// listEventReports returns the due reports of all valid descriptors, beside the errors of the others.
func listEventReports(e *event, now time.Time) (due []dueReport, err error) {
	var descriptors []json.RawMessage
	errs := []error{json.Unmarshal(e.ReportDescriptors, &descriptors)}
	for index, content := range descriptors {
		var reports [][]datedInterval
		descriptor := new(reportDescriptor)
		if err = json.Unmarshal(content, descriptor); err == nil {
			reports, err = descriptor.listDueReports(e, now)
		}
		if err != nil {
			errs = append(errs, fmt.Errorf("%.40s: %w", descriptor.PayloadType, err))
		}
		for _, intervals := range reports {
			name := fmt.Sprintf("%s-%d-%s", descriptor.PayloadType, index, intervals[len(intervals)-1].end.UTC().Format("20060102T150405Z"))
			due = append(due, dueReport{descriptor, intervals, name})
		}
	}
	return due, errors.Join(errs...)
}

// sendEventReports returns the first error. If known is nil it asks the server, which may have reports from before a restart or a lost answer.
func (c *Client) sendEventReports(ctx context.Context, eventID string, due []dueReport, known map[string]*report) (err error) {
	if known == nil {
		if known, err = c.listSentReports(ctx, eventID); err != nil {
			return err
		}
	}
	sent, isOutcomeUnknown := map[string]*report{}, false
	for _, next := range due {
		previous := known[next.name]
		sent[next.name] = previous
		built, reportErr := c.buildReport(eventID, next)
		if reportErr == nil && (previous == nil || c.reporter.needsCorrection(previous, built)) {
			reportErr = c.sendReport(ctx, built, previous)
			sent[next.name], isOutcomeUnknown = built, isOutcomeUnknown || reportErr != nil || built.ID == ""
		}
		err = cmp.Or(err, reportErr)
	}
	if !isOutcomeUnknown {
		c.reporter.sent[eventID] = sent
	}
	return err
}

// needsCorrection reports whether built must replace previous.
func (r *reporter) needsCorrection(previous, built *report) bool {
	previousMarks, builtMarks := previous.findIncompleteIntervals(), built.findIncompleteIntervals()
	if !previous.hasSameValues(built) || built.hasUnmarkedGap(previousMarks) {
		return slices.EqualFunc(previous.Resources, built.Resources, func(a, b resourceReport) bool { return a.Name == b.Name })
	}
	// An outage that has begun since marks the earlier intervals too, although it has taken nothing from them.
	for key := range builtMarks {
		if !previousMarks[key] {
			return false
		}
	}
	// A charger may have returned just before the polls began.
	return len(builtMarks) < len(previousMarks) && time.Since(r.observedSince) >= reportDelay
}

func (c *Client) listSentReports(ctx context.Context, eventID string) (map[string]*report, error) {
	objects, reports := map[string]json.RawMessage{}, map[string]*report{}
	err := c.Server.listObjects(ctx, "/reports", url.Values{"eventID": {eventID}, "clientName": {c.Name}}, objects)
	for _, content := range objects {
		if listed := new(report); json.Unmarshal(content, listed) == nil && listed.EventID == eventID && listed.ClientName == c.Name {
			reports[listed.Name] = listed
		}
	}
	return reports, err
}

func (c *Client) buildReport(eventID string, due dueReport) (*report, error) {
	for _, dated := range due.intervals {
		if !isQuarterStart(dated.start) || !isQuarterStart(dated.end) {
			return nil, fmt.Errorf("interval %d does not start and end at a quarter of an hour, for which energy is recorded", dated.ID)
		}
	}
	payloadType := due.descriptor.PayloadType
	kind := reportedUnits[payloadType]
	built := &report{EventID: eventID, ClientName: c.Name, Name: due.name, Resources: []resourceReport{}, PayloadDescriptors: []payloadDescriptor{{
		ObjectType: "REPORT_PAYLOAD_DESCRIPTOR", PayloadType: payloadType, Units: kind.units, ReadingType: cmp.Or(due.descriptor.ReadingType, kind.readingTypes[0]),
	}}}
	if due.descriptor.Aggregate {
		built.Resources = []resourceReport{buildResourceReport("AGGREGATED_REPORT", payloadType, due.intervals, c.reporter.recorded...)}
		return built, nil
	}
	for _, recorded := range c.reporter.recorded {
		if recorded.measureSelectedTime(due.getPeriod()) > 0 {
			built.Resources = append(built.Resources, buildResourceReport(recorded.ID, payloadType, due.intervals, recorded))
		}
	}
	return built, nil
}

// sendReport replaces previous unless that is nil, and sets the ID of sent.
func (c *Client) sendReport(ctx context.Context, sent, previous *report) error {
	method, path, verb := http.MethodPost, "/reports", "Sent"
	if previous != nil {
		method, path, verb = http.MethodPut, "/reports/"+url.PathEscape(previous.ID), "Corrected"
	}
	var answer struct{ ID string }
	content, err := json.Marshal(sent)
	if err == nil {
		err = c.Server.sendRequest(ctx, method, path, content, &answer)
	}
	if sent.ID = answer.ID; err == nil {
		c.LogChange(fmt.Sprintf("%s the report %s for event %s.", verb, sent.Name, sent.EventID))
	}
	return err
}
