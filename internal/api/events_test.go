package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

type fakeEventStore struct {
	eventMutex  sync.Mutex
	events      kv.Memory
	reportCount uint64
	// isAuditNumberFrozen delays the position of the audit trail. Before the first, that is a cluster that is not finalized.
	isAuditNumberFrozen bool
}

// logAuditNumber requires s.eventMutex.
func (s *fakeStore) logAuditNumber() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isAuditNumberFrozen {
		return nil
	}
	return eventlog.ApplyAuditNumber(&s.events, s.state.GetLatestAuditNumber())
}

func (s *fakeStore) QueryEvents(_ context.Context, query *wire.EventQuery) (*wire.EventPage, error) {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	if err := s.logAuditNumber(); err != nil {
		return nil, err
	}
	return eventlog.ReadPage(&s.events, query)
}

func (f *fixture) reportPlug(retention eventlog.Retention, depotID, chargerID string) {
	f.store.eventMutex.Lock()
	defer f.store.eventMutex.Unlock()
	require.NoError(f.t, f.store.logAuditNumber())
	f.store.reportCount++
	require.NoError(f.t, eventlog.Apply(&f.store.events, wire.Version, retention, &wire.EventReport{
		DepotId: depotID, Epoch: 1, Number: f.store.reportCount, Events: []*wire.DepotEvent{{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: chargerID, State: "plugged"}},
	}))
}

// readEvents returns the events that are waiting, and the cursor after them.
func readEvents(t *testing.T, reader *client.Client, filter client.EventFilter) (texts []string, cursor string) {
	errEnd, lastEventCursor := errors.New("end of the page"), ""
	err := reader.FollowEvents(t.Context(), filter, client.EventHandler{
		HandleEvent: func(event client.Event) error {
			texts, lastEventCursor = append(texts, fmt.Sprint(event.Type, " ", event.Rule, event.Charger)), event.Cursor
			return nil
		},
		HandleCursor: func(next string) error {
			if cursor = next; next == lastEventCursor {
				lastEventCursor = ""
				return nil
			}
			return errEnd
		},
	})
	require.ErrorIs(t, err, errEnd)
	return texts, cursor
}

func TestEventsAreFilteredAndResumed(t *testing.T) {
	f := newFixture(t)
	viewer := f.createClient(client.TokenSpec{ID: "all", Role: token.RoleViewer})
	limited := f.createClient(client.TokenSpec{ID: "limited", Role: token.RoleViewer, Depots: []string{"south"}})
	putCap := func(id string, tier client.Tier, depotID string) {
		f.putRule(id, client.Rule{Tier: tier, Scope: client.Scope{Depot: depotID}, MaxAmps: new(int32(10))})
	}
	putCap("earlier", "operator", "north")
	texts, start := readEvents(t, viewer, client.EventFilter{})
	assert.Empty(t, texts)

	putCap("moved", "operator", "south")
	putCap("moved", "operator", "north")
	putCap("fuse", "safety", "north")
	f.reportPlug(eventlog.DefaultRetention, "north", "n1")
	f.reportPlug(eventlog.DefaultRetention, "south", "s1")
	south := []string{"rule.saved moved", "rule.deleted moved", "vehicle.plugged s1"}
	for _, c := range []struct {
		reader   *client.Client
		filter   client.EventFilter
		expected []string
	}{
		{viewer, client.EventFilter{}, []string{"rule.saved moved", "rule.saved moved", "rule.saved fuse", "vehicle.plugged n1", "vehicle.plugged s1"}},
		{viewer, client.EventFilter{Types: []string{"rule"}, Tier: "safety"}, []string{"rule.saved fuse"}},
		{viewer, client.EventFilter{Types: []string{"vehicle.plugged", "charger"}, Charger: "n1"}, []string{"vehicle.plugged n1"}},
		{viewer, client.EventFilter{Depot: "south"}, south},
		{limited, client.EventFilter{}, south},
	} {
		c.filter.After = start
		texts, c.filter.After = readEvents(t, c.reader, c.filter)
		assert.Equal(t, c.expected, texts, c.filter)
		texts, _ = readEvents(t, c.reader, c.filter)
		assert.Empty(t, texts, c.filter)
	}
}

func TestMissingEventsAreAGap(t *testing.T) {
	f := newFixture(t)
	viewer := f.createClient(client.TokenSpec{ID: "all", Role: token.RoleViewer})
	_, start := readEvents(t, viewer, client.EventFilter{})
	f.reportPlug(eventlog.Retention{StepCount: 1}, "north", "n1")
	f.reportPlug(eventlog.DefaultRetention, "north", "n2")
	for after, expected := range map[string][]string{start: {"gap ", "vehicle.plugged n2"}, "1-1-0badc0de": {"gap "}, "99999-2-00000000": {"gap "}} {
		texts, _ := readEvents(t, viewer, client.EventFilter{After: after})
		assert.Equal(t, expected, texts, after)
	}
}

func TestRevocationEndsAnEventStream(t *testing.T) {
	f := newFixture(t)
	admin, viewer := f.createClient(client.TokenSpec{ID: "revoker", Role: token.RoleAdmin}), f.createClient(client.TokenSpec{ID: "revoked", Role: token.RoleViewer})
	revoke := sync.OnceValue(func() error { _, err := admin.RevokeToken(t.Context(), "revoked", client.WriteOptions{}); return err })
	err := viewer.FollowEvents(t.Context(), client.EventFilter{Types: []string{"vehicle"}}, client.EventHandler{HandleCursor: func(string) error { return revoke() }})
	requireStatus(t, http.StatusUnauthorized, err)
}

func TestInvalidEventStreamsAreRefused(t *testing.T) {
	f := newFixture(t)
	for query, expected := range map[string]int{
		"type=rul": http.StatusUnprocessableEntity, "type=rule,": http.StatusUnprocessableEntity, "after=1-2": http.StatusUnprocessableEntity, "depot=unknown": http.StatusNotFound,
	} {
		assert.Equal(t, expected, f.send(token.RoleViewer, "GET /v1/events?"+query, "").status, query)
	}
}

func TestEventStreamsAreLimited(t *testing.T) {
	var counter streamCounter
	for index := range maxEventStreamCount {
		tokenID := fmt.Sprint(index / maxTokenEventStreamCount)
		require.True(t, counter.addStreams(tokenID, 1))
		if (index+1)%maxTokenEventStreamCount == 0 {
			require.False(t, counter.addStreams(tokenID, 1))
		}
	}
	assert.False(t, counter.addStreams("other", 1))
	assert.True(t, counter.addStreams("0", -1))
	assert.True(t, counter.addStreams("other", 1))
}

func (f *fixture) reportEnforcement(ruleID string, version uint64) {
	f.store.eventMutex.Lock()
	defer f.store.eventMutex.Unlock()
	require.NoError(f.t, f.store.logAuditNumber())
	f.store.reportCount++
	event := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: ruleID, State: "enforced", Instance: version}
	require.NoError(f.t, eventlog.Apply(&f.store.events, wire.Version, eventlog.DefaultRetention, &wire.EventReport{
		DepotId: "north", Epoch: 1, Number: f.store.reportCount, Events: []*wire.DepotEvent{event},
	}))
}

func (f *fixture) saveCap(id string, tier client.Tier, scope client.Scope) (version uint64) {
	result, err := f.admin.PutRule(f.t.Context(), id, client.Rule{Tier: tier, Scope: scope, MaxAmps: new(int32(10))}, client.WriteOptions{})
	require.NoError(f.t, err)
	return result.Version
}

func (f *fixture) deleteCap(id string) {
	require.Equal(f.t, http.StatusOK, f.send(token.RoleAdmin, "DELETE /v1/rules/"+id, "").status)
}

func TestBacklogKeepsTheOrderOfEachRule(t *testing.T) {
	f, north := newFixture(t), client.Scope{Depot: "north"}
	_, start := readEvents(t, f.admin, client.EventFilter{})
	f.reportEnforcement("a", f.saveCap("a", "safety", north))
	f.deleteCap("a")
	f.reportEnforcement("a", f.saveCap("a", "safety", north))
	f.saveCap("b", "safety", north)
	texts, _ := readEvents(t, f.admin, client.EventFilter{After: start})
	assert.Equal(t, []string{"rule.saved a", "rule.enforced a", "rule.deleted a", "rule.saved a", "rule.enforced a", "rule.saved b"}, texts)
}

func (f *fixture) freezeAuditNumber(isFrozen bool) {
	f.store.eventMutex.Lock()
	defer f.store.eventMutex.Unlock()
	f.store.isAuditNumberFrozen = isFrozen
}

func TestFollowerAndReplayHaveTheSameEvents(t *testing.T) {
	f, north := newFixture(t), client.Scope{Depot: "north"}
	_, start := readEvents(t, f.admin, client.EventFilter{})
	var version uint64
	var followed []string
	cursor := start
	for _, step := range []func(){
		func() { f.reportPlug(eventlog.DefaultRetention, "north", "n1") },
		func() { version = f.saveCap("late", "safety", north) },
		func() { f.deleteCap("late") },
		func() { f.reportEnforcement("late", version) },
		func() { version = f.saveCap("timely", "safety", north) },
		func() { f.freezeAuditNumber(true); f.deleteCap("timely") },
		func() { f.reportEnforcement("timely", version) },
		func() { f.freezeAuditNumber(false) },
		func() { f.reportPlug(eventlog.DefaultRetention, "north", "n2") },
	} {
		step()
		texts, next := readEvents(t, f.admin, client.EventFilter{After: cursor})
		followed, cursor = append(followed, texts...), next
	}
	replayed, _ := readEvents(t, f.admin, client.EventFilter{After: start})
	expected := []string{"vehicle.plugged n1", "rule.saved late", "rule.deleted late", "rule.saved timely", "rule.enforced timely", "rule.deleted timely", "vehicle.plugged n2"}
	assert.Equal(t, expected, followed)
	assert.Equal(t, expected, replayed)
}

func TestRepeatedEventHasTheSameCursor(t *testing.T) {
	f, errEnd := newFixture(t), errors.New("end of the test")
	readFirstCursor := func(filter client.EventFilter) (cursor string) {
		err := f.admin.FollowEvents(t.Context(), filter, client.EventHandler{HandleEvent: func(event client.Event) error { cursor = event.Cursor; return errEnd }})
		require.ErrorIs(t, err, errEnd)
		return cursor
	}
	for index, filter := range []client.EventFilter{{Types: []string{"rule.saved"}}, {Types: []string{"vehicle.plugged"}}, {Tier: "safety"}, {Depot: "north"}} {
		_, filter.After = readEvents(t, f.admin, filter)
		f.saveCap(fmt.Sprint("cap-", index), "safety", client.Scope{Depot: "north"})
		if index == 1 {
			f.reportPlug(eventlog.DefaultRetention, "north", "n1")
		}
		expected := readFirstCursor(filter)
		f.reportPlug(eventlog.DefaultRetention, "south", fmt.Sprint("s", index))
		f.saveCap(fmt.Sprint("other-", index), "operator", client.Scope{Depot: "south"})
		assert.Equal(t, expected, readFirstCursor(filter), filter)
	}
}

func TestLogWithoutAuditNumberKeepsTheOrderOfEachRule(t *testing.T) {
	f, north := newFixture(t), client.Scope{Depot: "north"}
	f.freezeAuditNumber(true)
	_, start := readEvents(t, f.admin, client.EventFilter{})
	f.reportEnforcement("a", f.saveCap("a", "safety", north))
	f.deleteCap("a")
	texts, _ := readEvents(t, f.admin, client.EventFilter{After: start})
	assert.Equal(t, []string{"rule.saved a", "rule.enforced a", "rule.deleted a"}, texts)
}

func TestStoredGapHasTheTimeOfItsReport(t *testing.T) {
	f := &eventFeed{input: &eventsInput{}}
	f.addStoredGap(&wire.DepotEvent{DepotId: "north", UnixMicros: 5_000_000})
	assert.Equal(t, int64(5), f.page.events[0].Time.Unix())
}

func TestLateReportKeepsTheOrderOfItsRule(t *testing.T) {
	f := newFixture(t)
	version := f.saveCap("a", "safety", client.Scope{Depot: "north"})
	f.deleteCap("a")
	_, afterDeletion := readEvents(t, f.admin, client.EventFilter{})
	f.reportEnforcement("a", version)
	texts, _ := readEvents(t, f.admin, client.EventFilter{After: afterDeletion})
	assert.Empty(t, texts)
}

// The event has the time 0, so its report has waited for long, as at an offline site node.
func TestEnforcementThatAnOutageDelaysPastItsRuleIsAGap(t *testing.T) {
	f := newFixture(t)
	version := f.saveCap("a", "safety", client.Scope{Depot: "north"})
	f.deleteCap("a")
	_, afterDeletion := readEvents(t, f.admin, client.EventFilter{})
	f.reportEnforcement("a", version)
	var failure error
	if texts, _ := readEvents(t, f.admin, client.EventFilter{After: afterDeletion}); len(texts) == 0 {
		failure = errors.New("the stream has neither the event nor a gap")
	}
	knownbug.ExpectFailure(t, t.Name(), "neither the event nor a gap", failure)
}

func TestOpenStreamOmitsOnlyTheEventsOfReplacedVersions(t *testing.T) {
	f, north := newFixture(t), client.Scope{Depot: "north"}
	var expected, actual []string
	versions := map[string]uint64{}
	for index := range 2*maxRuleLookupCount + 1 {
		id := fmt.Sprint("cap-", index)
		versions[id] = f.saveCap(id, "safety", north)
	}
	steps := []func(){
		func() {
			for id, version := range versions {
				f.reportEnforcement(id, version)
				expected = append(expected, fmt.Sprint("rule.enforced ", version))
			}
			versions["new"] = f.saveCap("new", "safety", north)
		},
		func() { versions["replacement"] = f.saveCap("new", "safety", north) },
		func() {
			f.reportEnforcement("new", versions["new"])
			f.reportEnforcement("new", versions["replacement"])
			expected = append(expected, fmt.Sprint("rule.enforced ", versions["replacement"]))
		},
	}
	errEnd, hasStarted := errors.New("end of the test"), false
	err := f.admin.FollowEvents(t.Context(), client.EventFilter{}, client.EventHandler{
		HandleCursor: func(string) error {
			if !hasStarted {
				hasStarted = true
				steps[0]()
			}
			return nil
		},
		HandleEvent: func(event client.Event) error {
			switch event.Type {
			case client.EventRuleSaved:
				steps = steps[1:]
				steps[0]()
			default:
				actual = append(actual, fmt.Sprint(event.Type, " ", event.Version))
				if event.Version == versions["replacement"] {
					return errEnd
				}
			}
			return nil
		},
	})
	require.ErrorIs(t, err, errEnd)
	assert.Equal(t, expected, actual)
}

func TestRuleThatLeavesTheFilterIsDeleted(t *testing.T) {
	f := newFixture(t)
	_, start := readEvents(t, f.admin, client.EventFilter{})
	f.saveCap("a", "safety", client.Scope{Charger: "n1"})
	f.saveCap("a", "operator", client.Scope{Depot: "north"})
	for _, c := range []struct {
		filter   client.EventFilter
		expected []string
	}{
		{client.EventFilter{After: start, Tier: "safety"}, []string{"rule.saved an1", "rule.deleted an1"}},
		{client.EventFilter{After: start, Charger: "n1"}, []string{"rule.saved an1", "rule.deleted an1"}},
		{client.EventFilter{After: start, Tier: "operator"}, []string{"rule.saved a"}},
	} {
		texts, _ := readEvents(t, f.admin, c.filter)
		assert.Equal(t, c.expected, texts, c.filter)
	}
}

func TestDepotFilterUsesTheLabelsOfTheTime(t *testing.T) {
	f := newFixture(t)
	setFeeder := func(feeder string) {
		body := fmt.Sprintf(`{"labels": {"feeder": %q}, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": []}`, feeder)
		response := f.send(token.RoleAdmin, "PUT /v1/depots/east?allow_loosening=true", body)
		require.Less(t, response.status, http.StatusMultipleChoices, response.body)
	}
	setFeeder("f7")
	_, start := readEvents(t, f.admin, client.EventFilter{})
	f.saveCap("a", "utility", client.Scope{Labels: map[string]string{"feeder": "f7"}})
	f.deleteCap("a")
	setFeeder("f8")
	f.saveCap("b", "utility", client.Scope{Labels: map[string]string{"feeder": "f8"}})
	f.deleteCap("b")
	setFeeder("f9")
	texts, _ := readEvents(t, f.admin, client.EventFilter{After: start, Depot: "east"})
	assert.Equal(t, []string{"rule.saved a", "rule.deleted a", "rule.saved b", "rule.deleted b"}, texts)
}

func TestEachGapHasACursorOfItsOwn(t *testing.T) {
	f := &eventFeed{input: &eventsInput{}, types: map[client.EventType]bool{client.EventRuleSaved: true}, ruleVersions: map[string]uint64{}, cursor: eventCursor{auditNumber: 1, eventNumber: 1}}
	f.taken = f.cursor
	f.addEvents(&wire.EventPage{HasGap: true, LastNumber: 7}, &ruleChanges{
		entries:   []*wire.AuditEntry{{Number: 3, Action: "put_rule", Rule: &wire.Rule{Id: "a", Scope: &wire.Scope{Fleet: true}}}},
		gaps:      []*wire.AuditGap{{Number: 2}, {Number: 5}, {Number: 9}},
		endNumber: 6, isTruncated: true,
	})
	var texts []string
	for _, event := range f.page.events {
		texts = append(texts, fmt.Sprint(event.Type, " ", event.Cursor))
	}
	assert.Equal(t, []string{"gap 1-7-00000000", "gap 2-7-00000000", "rule.saved 3-7-00000000", "gap 5-7-00000000"}, texts)
}

func TestEndOfARuleIsItsDeletion(t *testing.T) {
	f := newFixture(t)
	_, start := readEvents(t, f.admin, client.EventFilter{})
	rule := &wire.Rule{Id: "a", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, Version: f.saveCap("a", "utility", client.Scope{Depot: "north"})}
	end := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_RULE_END, DepotId: "north", RuleId: "a", Instance: rule.Version, Rule: rule}
	f.store.eventMutex.Lock()
	require.NoError(t, eventlog.ApplyRuleEnds(&f.store.events, eventlog.DefaultRetention, 0, &wire.RuleEnds{Events: []*wire.DepotEvent{end}, Position: &wire.RuleEndPosition{RuleId: "a"}}))
	f.store.eventMutex.Unlock()
	f.saveCap("a", "utility", client.Scope{Depot: "north"})
	for tier, expected := range map[string][]string{"utility": {"rule.saved a", "rule.deleted a", "rule.saved a"}, "safety": nil} {
		texts, _ := readEvents(t, f.admin, client.EventFilter{After: start, Tier: tier})
		assert.Equal(t, expected, texts, tier)
	}
}

func TestGapHasTheLateEventsThatTheFilterSelects(t *testing.T) {
	f := &eventFeed{input: &eventsInput{Charger: "n1"}, types: map[client.EventType]bool{client.EventPlugged: true}}
	f.addStoredGap(&wire.DepotEvent{DepotId: "north", LateEvents: []*wire.DepotEvent{
		{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: "n1", State: "plugged", VehicleId: "van-1"},
		{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: "n2", State: "plugged"},
		{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: "n1"},
	}})
	late := f.page.events[0].LateEvents
	require.Len(t, late, 1)
	assert.Equal(t, []string{"north", "van-1"}, []string{late[0].Depot, late[0].Vehicle})
}
