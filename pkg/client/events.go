package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"mime"
	"strings"
	"time"
)

// EventType says what has happened.
type EventType string

// The values of EventType. A later release may add more.
const (
	EventRuleSaved      EventType = "rule.saved"
	EventRuleDeleted    EventType = "rule.deleted"
	EventRuleEnforced   EventType = "rule.enforced"
	EventRuleBlocked    EventType = "rule.blocked"
	EventPlugged        EventType = "vehicle.plugged"
	EventUnplugged      EventType = "vehicle.unplugged"
	EventAtRisk         EventType = "vehicle.at_risk"
	EventRiskEnded      EventType = "vehicle.risk_ended"
	EventFaulted        EventType = "charger.faulted"
	EventFaultEnded     EventType = "charger.fault_ended"
	EventDepotCondition EventType = "depot.condition"
	// EventGap means that events are missing before the next one. No filter removes it.
	EventGap EventType = "gap"
)

const (
	// EventContentType is that of a stream of events.
	EventContentType = "text/event-stream"
	// EventHeartbeatInterval is the longest silence of a healthy stream.
	EventHeartbeatInterval = 5 * time.Second
	maxEventBytes          = 1 << 20
	eventRetryInterval     = time.Second
)

// Event has the fields that apply to its type.
type Event struct {
	Cursor            string    `json:"cursor" doc:"Resumes the stream after this event, on any api node"`
	Type              EventType `json:"type" doc:"What has happened, such as vehicle.plugged"`
	Time              time.Time `json:"time" doc:"When it was saved or seen"`
	Depot             string    `json:"depot,omitempty" doc:"Absent for a rule with a fleet or label scope"`
	Charger           string    `json:"charger,omitempty" doc:"The charger's id"`
	Connector         uint32    `json:"connector,omitempty" doc:"From 1"`
	Vehicle           string    `json:"vehicle,omitempty" doc:"The vehicle's id, if it is known"`
	Rule              string    `json:"rule,omitempty" doc:"The rule's id"`
	Version           uint64    `json:"version,omitempty" doc:"That of the rule, or of its deletion"`
	Definition        *Rule     `json:"definition,omitempty" doc:"The rule that was saved or deleted"`
	Token             string    `json:"token,omitempty" doc:"The id of the token that saved or deleted it"`
	ExcessAmps        int32     `json:"excess_amps,omitempty" doc:"By how much the chargers may exceed a blocked cap"`
	Condition         Condition `json:"condition,omitempty" doc:"The depot's new condition"`
	PreviousCondition Condition `json:"previous_condition,omitempty" doc:"The condition before it"`
	Departure         string    `json:"departure,omitempty" doc:"The id of the departure that is at risk, if it has one"`
	DepartureTime     time.Time `json:"departure_time,omitzero" doc:"When that vehicle leaves"`
	ShortfallWh       int64     `json:"shortfall_wh,omitempty" doc:"The energy that it was forecast to lack when the risk began"`
	Detail            string    `json:"detail,omitempty" doc:"The fault, the reason for a shortfall, what a gap lacks, or expired for a rule whose end_time has passed"`
	LateEvents        []Event   `json:"late_events,omitempty" doc:"In a gap: those of the missing events that have arrived after newer states of their subjects, oldest first"`
}

// EventFilter selects events. A zero field selects all.
type EventFilter struct {
	// Types may have types, or their first parts such as "vehicle".
	Types          []string
	Depot, Charger string
	// Tier selects the rules that are saved or deleted.
	Tier string
	// After is the cursor to resume from. Without it, the stream starts now.
	After string
}

// EventHandler receives a stream. An error of a function ends it.
type EventHandler struct {
	HandleEvent func(Event) error
	// HandleCursor may be nil. It gets a cursor that is behind every handled event, also while the filter selects none.
	HandleCursor func(cursor string) error
	// HandleInterruption may be nil. It gets each error after which the client reconnects.
	HandleInterruption func(error)
}

// handlerError ends FollowEvents.
type handlerError struct{ error }

// FollowEvents calls handler for each event in order, and resumes on any api node after an interruption.
// It returns when ctx ends, a node refuses the request or handler fails.
func (c *Client) FollowEvents(ctx context.Context, filter EventFilter, handler EventHandler) error {
	for {
		err := c.readEventStream(ctx, &filter, handler)
		if failure, isFinal := errors.AsType[handlerError](err); isFinal {
			return failure.error
		} else if ctx.Err() != nil {
			return ctx.Err()
		} else if isRefusal(err) {
			return err
		}
		if handler.HandleInterruption != nil {
			handler.HandleInterruption(err)
		}
		select {
		case <-time.After(eventRetryInterval):
		case <-ctx.Done():
		}
	}
}

// readEventStream advances filter.After, and always returns an error.
func (c *Client) readEventStream(ctx context.Context, filter *EventFilter, handler EventHandler) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// The timer does not run while the handler does.
	const silenceTimeout = 3 * EventHeartbeatInterval
	timer := time.AfterFunc(silenceTimeout, cancel)
	defer timer.Stop()
	r := newGetRequest("/v1/events", newQuery(map[string]string{
		"type": strings.Join(filter.Types, ","), "depot": filter.Depot, "charger": filter.Charger, "tier": filter.Tier, "after": filter.After,
	}, nil))
	r.isStream, r.minReadTimeout = true, 2*silenceTimeout
	response, err := c.send(ctx, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if mediaType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type")); mediaType != EventContentType {
		return fmt.Errorf("the response has the Content-Type %q, expected %s", mediaType, EventContentType)
	}
	var cursor string
	var data []byte
	var isCursorMessage bool
	lines := bufio.NewScanner(response.Body)
	for lines.Buffer(nil, maxEventBytes); lines.Scan(); timer.Reset(silenceTimeout) {
		timer.Stop()
		switch field, value, _ := bytes.Cut(lines.Bytes(), []byte(": ")); {
		case string(field) == "id":
			cursor = string(value)
		case string(field) == "event":
			isCursorMessage = string(value) == EventCursorMessage
		case string(field) == "data" && !isCursorMessage:
			data = bytes.Clone(value)
		case len(lines.Bytes()) == 0 && cursor != "":
			if err := handler.dispatch(cursor, data); err != nil {
				return handlerError{err}
			}
			filter.After, cursor, data = cursor, "", nil
		}
	}
	return fmt.Errorf("the event stream has ended: %w", cmp.Or(lines.Err(), io.EOF))
}

// EventCursorMessage is the type of the stream's messages that only advance the cursor. FollowEvents does not pass them on as events.
const EventCursorMessage = "cursor"

// dispatch takes no data for a message that only advances the cursor.
func (h EventHandler) dispatch(cursor string, data []byte) error {
	if data != nil {
		var event Event
		if err := json.Unmarshal(data, &event); err != nil {
			return fmt.Errorf("decode event %s: %w", cursor, err)
		}
		if err := h.HandleEvent(event); err != nil {
			return err
		}
	}
	if h.HandleCursor == nil {
		return nil
	}
	return h.HandleCursor(cursor)
}
