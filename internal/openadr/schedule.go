package openadr

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"time"
)

// schedule is the content of a program. It is read-only once it is complete.
type schedule struct {
	program *program
	// window moves once a day, so that a repeating event keeps its rules.
	window period
	events []datedEvent
	// problems has an error for each event that was left out.
	problems []error
}

// datedEvent has the occurrences of an event's intervals in the schedule's window.
type datedEvent struct {
	*event
	occurrences []datedInterval
}

func newEventProblem(eventID string, cause error) error {
	return fmt.Errorf("event %.128s is not followed, and no cap is lifted while it exists: %w", eventID, cause)
}

// fetchSchedule reads the program's events that match query.
func (c *Client) fetchSchedule(ctx context.Context, query url.Values) (*schedule, error) {
	found, err := c.Server.findProgram(ctx, c.ProgramName, c.Targets)
	if err != nil {
		return nil, err
	}
	query.Set("programID", found.ID)
	objects, err := c.Server.listTargetedObjects(ctx, "/events", query, c.Targets)
	if err != nil {
		return nil, err
	}
	today := time.Now().Truncate(day)
	s := &schedule{program: found, window: period{today, today.Add(horizon + day)}}
	for _, id := range slices.Sorted(maps.Keys(objects)) {
		if err := s.addEvent(objects[id], c.Targets); err != nil {
			s.problems = append(s.problems, newEventProblem(id, err))
		}
	}
	return s, nil
}

func (s *schedule) addEvent(content json.RawMessage, targets []string) error {
	e := new(event)
	if err := json.Unmarshal(content, e); err != nil {
		return err
	}
	isTarget := func(target string) bool { return slices.Contains(targets, target) }
	if e.ProgramID != "" && e.ProgramID != s.program.ID || len(targets) > 0 && len(e.Targets) > 0 && !slices.ContainsFunc(e.Targets, isTarget) {
		return nil
	}
	occurrences, err := e.listIntervals(s.window)
	if err == nil {
		s.events = append(s.events, datedEvent{e, occurrences})
	}
	return err
}

// listSegments returns the disjoint segments of all events in order, and an error for each event that has further values.
func (s *schedule) listSegments(payloadType string) (segments []segment, problems []error) {
	for _, e := range s.events {
		added, err := e.listSegments(payloadType, e.occurrences, s.program.PayloadDescriptors)
		if segments = append(segments, added...); err != nil && payloadType == typePrice {
			problems = append(problems, fmt.Errorf("prices of event %.128s are not saved: %w", e.ID, err))
		} else if err != nil {
			problems = append(problems, newEventProblem(e.ID, err))
		}
	}
	return resolveOverlaps(payloadType, segments), problems
}
