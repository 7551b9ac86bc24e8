package openadr

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	day = 24 * time.Hour
	// horizon is how far ahead repeating events are saved, and so how long they outlast the server.
	horizon = 7 * day
)

// Client follows one program for one depot, or for the depots with some labels.
type Client struct {
	Server *Server
	API    *client.Client
	// Name is the clientName of the reports. The ids of the client's rules start with "openadr." and it.
	Name        string
	ProgramName string
	// Targets selects among the events that have targets. It is empty for all that the server shows.
	Targets []string
	// Scope has a depot or labels.
	Scope client.Scope
	// SimplePercents has the max_percent for the levels 1, 2 and 3 of SIMPLE. It is empty if the program has none.
	SimplePercents []int32
	// LogChange gets a sentence for each write.
	LogChange func(string)

	// unlistedRuleIDs are the saved rules that the previous poll no longer found in the program.
	unlistedRuleIDs map[string]bool
	// sentReports has the names of the reports that the server is known to have.
	sentReports map[string]bool
}

// schedule is the content of a program.
type schedule struct {
	// segments is by payload type.
	segments map[string][]segment
	// problems has an error for each event that was left out.
	problems []error
	events   []*event
}

// Poll brings the rules and prices up to date, and sends the reports that are due. A failure lifts no cap.
func (c *Client) Poll(ctx context.Context, now time.Time) error {
	unlistedRuleIDs := c.unlistedRuleIDs
	c.unlistedRuleIDs = nil
	s, err := c.fetchSchedule(ctx, now)
	if err != nil {
		return fmt.Errorf("the saved caps stay, because the program cannot be read: %w", err)
	}
	errs := append(slices.Clone(s.problems), c.saveRules(ctx, now, s, unlistedRuleIDs))
	depotIDs, err := c.listDepotIDs(ctx)
	if err == nil {
		errs = append(errs, c.savePrices(ctx, now, depotIDs, s.segments[typePrice]), c.sendReports(ctx, now, depotIDs, s.events))
	}
	return errors.Join(append(errs, err)...)
}

func (c *Client) fetchSchedule(ctx context.Context, now time.Time) (*schedule, error) {
	if err := c.Server.authenticate(ctx); err != nil {
		return nil, err
	}
	found, err := c.Server.findProgram(ctx, c.ProgramName, c.Targets)
	if err != nil {
		return nil, err
	}
	objects, err := c.Server.listTargetedObjects(ctx, "/events", url.Values{"programID": {found.ID}}, c.Targets)
	if err != nil {
		return nil, err
	}
	// The window moves once a day, so that a repeating event keeps its rules.
	s, window := &schedule{segments: map[string][]segment{}}, period{now.Truncate(day), now.Truncate(day).Add(horizon + day)}
	for _, id := range slices.Sorted(maps.Keys(objects)) {
		if err := c.addEvent(s, objects[id], found, window); err != nil {
			s.problems = append(s.problems, fmt.Errorf("event %.128s is not followed, and no cap is lifted while it exists: %w", id, err))
		}
	}
	for payloadType, segments := range s.segments {
		s.segments[payloadType] = resolveOverlaps(payloadType, segments)
	}
	return s, nil
}

func (c *Client) addEvent(s *schedule, content json.RawMessage, source *program, window period) error {
	e := new(event)
	if err := json.Unmarshal(content, e); err != nil {
		return err
	}
	isTarget := func(target string) bool { return slices.Contains(c.Targets, target) }
	if e.ProgramID != source.ID || len(c.Targets) > 0 && len(e.Targets) > 0 && !slices.ContainsFunc(e.Targets, isTarget) {
		return nil
	}
	intervals, err := e.listIntervals(window)
	if err != nil {
		return err
	}
	s.events = append(s.events, e)
	var errs []error
	for _, payloadType := range []string{typeImportLimit, typeSimple, typePrice} {
		segments, err := e.listSegments(payloadType, intervals, source.PayloadDescriptors)
		if payloadType == typeSimple && len(segments) > 0 && len(c.SimplePercents) == 0 {
			segments, err = nil, errors.New("SIMPLE needs --simple-percents")
		}
		s.segments[payloadType], errs = append(s.segments[payloadType], segments...), append(errs, err)
	}
	return errors.Join(errs...)
}

func (c *Client) listDepotIDs(ctx context.Context) (ids []string, err error) {
	if c.Scope.Depot != "" {
		return []string{c.Scope.Depot}, nil
	}
	list, err := c.API.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	for _, depot := range list.Depots {
		if c.Scope.MatchesLabels(depot.Labels) {
			ids = append(ids, depot.ID)
		}
	}
	slices.Sort(ids)
	return ids, nil
}
