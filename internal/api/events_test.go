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
)

type fakeEventStore struct {
	eventMutex  sync.Mutex
	events      kv.Memory
	reportCount uint64
}

func (s *fakeEventStore) QueryEvents(_ context.Context, query *wire.EventQuery) (*wire.EventPage, error) {
	s.eventMutex.Lock()
	defer s.eventMutex.Unlock()
	return eventlog.ReadPage(&s.events, query)
}

func (f *fixture) reportPlug(retention eventlog.Retention, depotID, chargerID string) {
	f.store.eventMutex.Lock()
	defer f.store.eventMutex.Unlock()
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
