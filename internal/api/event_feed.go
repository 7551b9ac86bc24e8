package api

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// eventStore is the part of the record store's client that serves the events of depots.
type eventStore interface {
	QueryEvents(context.Context, *wire.EventQuery) (*wire.EventPage, error)
}

// eventKinds has the source of each type. The audit trail has the rules that are saved or deleted.
var eventKinds = map[client.EventType]wire.DepotEvent_Kind{
	client.EventRuleSaved: 0, client.EventRuleDeleted: wire.DepotEvent_KIND_RULE_END,
	client.EventRuleEnforced: wire.DepotEvent_KIND_ENFORCEMENT, client.EventRuleBlocked: wire.DepotEvent_KIND_ENFORCEMENT,
	client.EventPlugged: wire.DepotEvent_KIND_PLUG, client.EventUnplugged: wire.DepotEvent_KIND_PLUG,
	client.EventAtRisk: wire.DepotEvent_KIND_RISK, client.EventRiskEnded: wire.DepotEvent_KIND_RISK,
	client.EventFaulted: wire.DepotEvent_KIND_FAULT, client.EventFaultEnded: wire.DepotEvent_KIND_FAULT,
	client.EventDepotCondition: wire.DepotEvent_KIND_CONDITION,
}

const deletedEventsDetail = "events of depots after the cursor are no longer kept"

// eventCursor is a position in the audit trail and one in the record group's events.
type eventCursor struct {
	auditNumber, eventNumber uint64
	groupChecksum            uint32
}

const eventCursorFormat = "%d-%d-%08x"

func (c eventCursor) String() string {
	return fmt.Sprintf(eventCursorFormat, c.auditNumber, c.eventNumber, c.groupChecksum)
}

// eventFeed reads the events of one stream from the stores. It queues none, so a slow reader costs nothing.
type eventFeed struct {
	server *server
	caller *wire.Token
	input  *eventsInput
	types  map[client.EventType]bool
	// cursor is valid once hasCursor is set.
	cursor    eventCursor
	hasCursor bool
	// taken is the cursor of the next event. Unlike cursor, it passes what the stores have left out only once the reader has been told.
	// So an event that is read again from the reader's last cursor has the same one.
	taken eventCursor
	page  eventPage
	// ruleVersions has, for some rules, the version of the latest change that the cursor has passed.
	ruleVersions map[string]uint64
}

type eventPage struct {
	events  []client.Event
	cursor  string
	hasMore bool
}

func (s *server) newEventFeed(ctx context.Context, caller *wire.Token, input *eventsInput, after string) (*eventFeed, error) {
	f := &eventFeed{server: s, caller: caller, input: input, types: map[client.EventType]bool{}, ruleVersions: map[string]uint64{}, hasCursor: after != ""}
	for name := range strings.SplitSeq(input.Type, ",") {
		name, isKnown := strings.TrimSpace(name), false
		for candidate := range eventKinds {
			if input.Type == "" || string(candidate) == name || strings.HasPrefix(string(candidate), name+".") {
				f.types[candidate], isKnown = true, true
			}
		}
		if !isKnown && name != string(client.EventGap) {
			return nil, invalid.Errorf("type", name, "must be one of %s, or the part before its period", slices.Sorted(maps.Keys(eventKinds)))
		}
	}
	if _, err := fmt.Sscanf(after, eventCursorFormat, &f.cursor.auditNumber, &f.cursor.eventNumber, &f.cursor.groupChecksum); f.hasCursor && (err != nil || f.cursor.String() != after) {
		return nil, invalid.Errorf("after", after, "must be the cursor of an earlier event")
	}
	f.taken = f.cursor
	// A reader that resumes may still need the last events of a removed depot.
	if input.Depot != "" && !f.hasCursor {
		return f, s.checkDepotExists(ctx, caller, input.Depot)
	}
	return f, nil
}

// readPage reads the depots' events first, so that the audit trail has each rule that they name.
func (f *eventFeed) readPage(ctx context.Context) (eventPage, error) {
	f.page = eventPage{}
	query := &wire.EventQuery{TokenDepotIds: f.caller.DepotIds, TokenLabels: f.caller.Labels, DepotId: f.input.Depot, Tier: f.input.Tier, Kinds: []wire.DepotEvent_Kind{wire.DepotEvent_KIND_GAP}}
	for selected := range f.types {
		query.Kinds = append(query.Kinds, eventKinds[selected])
	}
	if f.hasCursor {
		query.AfterNumber = &f.cursor.eventNumber
	}
	stored, err := f.server.store.QueryEvents(ctx, query)
	if err != nil {
		return f.page, convertRecordError(err, http.StatusServiceUnavailable)
	}
	if groupChecksum := crc32.ChecksumIEEE([]byte(stored.GroupId)); !f.hasCursor || groupChecksum != f.cursor.groupChecksum {
		return f.restartFeed(ctx, groupChecksum)
	}
	changes, err := f.readRuleChanges(ctx)
	if hasRefusalCode(err, wire.Refusal_CODE_CONFLICT) {
		return f.restartFeed(ctx, f.cursor.groupChecksum)
	} else if err != nil {
		return f.page, err
	}
	if err := f.loadRuleVersions(ctx, stored); err != nil {
		return f.page, err
	}
	f.addEvents(stored, changes)
	f.page.cursor = f.cursor.String()
	return f.page, nil
}

// restartFeed moves the cursor to the present, behind a gap unless it had none.
func (f *eventFeed) restartFeed(ctx context.Context, groupChecksum uint32) (eventPage, error) {
	stored, err := f.server.store.QueryEvents(ctx, &wire.EventQuery{})
	if err != nil {
		return f.page, convertRecordError(err, http.StatusServiceUnavailable)
	}
	audit, err := f.server.readAudit(ctx, f.caller, AuditParameters{}, &wire.AuditFilter{BeforeNumber: 1, Limit: 1})
	if err != nil {
		return f.page, err
	}
	f.cursor = eventCursor{audit.LatestAuditNumber, stored.LastNumber, groupChecksum}
	if f.taken = f.cursor; f.hasCursor {
		f.addGap("", "the cursor is from another cluster, or from before a restore; the stream goes on from now")
	}
	clear(f.ruleVersions)
	f.hasCursor, f.page.cursor = true, f.cursor.String()
	return f.page, nil
}

// addGap follows a move of the cursor, so that no two events have the same.
func (f *eventFeed) addGap(depotID, detail string) {
	f.page.events = append(f.page.events, client.Event{Cursor: f.taken.String(), Type: client.EventGap, Time: time.Now().UTC(), Depot: depotID, Detail: detail})
}

// addStoredGap gives the late events the cursor of their gap. Only a gap for deleted events has the time of the read.
func (f *eventFeed) addStoredGap(stored *wire.DepotEvent) {
	detail := "events are missing that an owner of the depot could not save in time"
	if stored.DepotId == "" {
		detail = cmp.Or(stored.Text, deletedEventsDetail)
	}
	f.addGap(stored.DepotId, detail)
	gap := &f.page.events[len(f.page.events)-1]
	if stored.UnixMicros != 0 {
		gap.Time = time.UnixMicro(stored.UnixMicros).UTC()
	}
	for _, late := range stored.LateEvents {
		if event := convertDepotEvent(late); f.selectsEvent(event) {
			event.Cursor, event.Depot = gap.Cursor, gap.Depot
			gap.LateEvents = append(gap.LateEvents, event)
		}
	}
}

func (f *eventFeed) selectsEvent(event client.Event) bool {
	return f.types[event.Type] && (f.input.Charger == "" || event.Charger == f.input.Charger)
}

func (f *eventFeed) addEvent(event client.Event) {
	if f.selectsEvent(event) {
		event.Cursor = f.taken.String()
		f.page.events = append(f.page.events, event)
	}
}

// addEvents merges the depots' events with the rule changes. The order depends only on what is stored, not on when a stream reads.
// What must wait for a later page of the other source is read again then.
func (f *eventFeed) addEvents(stored *wire.EventPage, changes *ruleChanges) {
	if stored.HasGap {
		if f.cursor.eventNumber = stored.LastNumber; len(stored.Events) > 0 {
			f.cursor.eventNumber = stored.Events[0].Number - 1
		}
		f.taken.eventNumber = f.cursor.eventNumber
		f.addGap("", deletedEventsDetail)
	}
	f.page.hasMore = true
	for _, event := range stored.Events {
		f.addRuleEvents(changes, func(entry *wire.AuditEntry) bool {
			return entry.Number <= event.AuditNumber || event.RuleId != "" && entry.Version <= event.Instance
		})
		if changes.needsNextPage() {
			return
		}
		switch f.cursor.eventNumber, f.taken.eventNumber = event.Number, event.Number; {
		case f.isOutdated(event):
		case event.Kind == wire.DepotEvent_KIND_GAP:
			f.addStoredGap(event)
		case event.Kind == wire.DepotEvent_KIND_RULE_END:
			f.addRuleEnd(event)
		default:
			f.addEvent(convertDepotEvent(event))
		}
	}
	if f.cursor.eventNumber = stored.LastNumber; !stored.HasMore {
		// The log has no position before the finalization.
		f.addRuleEvents(changes, func(entry *wire.AuditEntry) bool {
			return entry.Number <= stored.AuditNumber || stored.AuditNumber == 0
		})
		f.page.hasMore = changes.needsNextPage()
	}
}

func convertDepotEvent(stored *wire.DepotEvent) client.Event {
	event := client.Event{
		Time: time.UnixMicro(stored.UnixMicros).UTC(), Depot: stored.DepotId, Charger: cmp.Or(stored.ChargerId, stored.PluggedChargerId), Connector: stored.ConnectorId, Vehicle: stored.VehicleId,
		Rule: stored.RuleId, ExcessAmps: stored.ExcessAmps, Departure: stored.DepartureId, DepartureTime: convertOptionalTime(stored.DepartureUnixMicros),
		ShortfallWh: stored.ShortfallWh, Detail: stored.Text,
	}
	selectType := func(isFirst bool, first, second client.EventType) {
		if event.Type = second; isFirst {
			event.Type = first
		}
	}
	switch stored.Kind {
	case wire.DepotEvent_KIND_CONDITION:
		event.Type = client.EventDepotCondition
		event.Condition, event.PreviousCondition = client.Condition(cmp.Or(stored.State, wire.ConditionOK)), client.Condition(cmp.Or(stored.PreviousState, wire.ConditionOK))
	case wire.DepotEvent_KIND_PLUG:
		selectType(stored.State != "", client.EventPlugged, client.EventUnplugged)
	case wire.DepotEvent_KIND_FAULT:
		selectType(stored.State != "", client.EventFaulted, client.EventFaultEnded)
	case wire.DepotEvent_KIND_RISK:
		selectType(stored.State != "", client.EventAtRisk, client.EventRiskEnded)
	case wire.DepotEvent_KIND_ENFORCEMENT:
		selectType(stored.State == "enforced", client.EventRuleEnforced, client.EventRuleBlocked)
		event.Version = stored.Instance
	default:
	}
	return event
}
