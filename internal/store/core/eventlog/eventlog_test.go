package eventlog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

type fixture struct {
	*testing.T
	store     kv.Memory
	retention Retention
	report    *wire.EventReport
	// readNumber is that of the last event that takeEvents has returned.
	readNumber uint64
}

func newFixture(t *testing.T) *fixture {
	return &fixture{T: t, retention: DefaultRetention, report: &wire.EventReport{DepotId: "north", Epoch: 5}}
}

func (f *fixture) sendStates(events ...*wire.DepotEvent) {
	for _, event := range events {
		event.UnixMicros = f.report.UnixMicros
	}
	f.report.Number, f.report.Events = f.report.Number+1, events
	require.NoError(f, Validate(f.report))
	require.NoError(f, Apply(&f.store, wire.Version, f.retention, f.report))
}

func (f *fixture) readPage(query *wire.EventQuery) *wire.EventPage {
	page, err := ReadPage(&f.store, query)
	require.NoError(f, err)
	return page
}

func (f *fixture) takeEvents() (texts []string) {
	page := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber})
	for _, event := range page.Events {
		if event.Kind == wire.DepotEvent_KIND_GAP {
			texts = append(texts, "gap")
			continue
		}
		texts = append(texts, strings.TrimSpace(fmt.Sprintf("%s%s%s %s>%s %s", event.ChargerId, event.RuleId, event.DepartureId, event.PreviousState, event.State, event.VehicleId)))
	}
	f.readNumber = page.LastNumber
	return texts
}

func newPlug(chargerID, state string, sessionID uint64, vehicleID string) *wire.DepotEvent {
	return &wire.DepotEvent{Kind: wire.DepotEvent_KIND_PLUG, ChargerId: chargerID, State: state, Instance: sessionID, VehicleId: vehicleID}
}

func newRisk(departureID string) *wire.DepotEvent {
	return &wire.DepotEvent{Kind: wire.DepotEvent_KIND_RISK, DepartureId: departureID, State: "short"}
}

func TestNewOwnerRepeatsNoEvent(t *testing.T) {
	f := newFixture(t)
	f.sendStates(newPlug("a", "plugged", 1, "van-1"), newPlug("b", "plugged", 1, "van-2"), newPlug("c", "plugged", 1, "van-3"), newPlug("d", "", 0, ""), newRisk("x"), newRisk("y"))
	assert.Equal(t, []string{"a >plugged van-1", "b >plugged van-2", "c >plugged van-3", "x >short", "y >short"}, f.takeEvents())
	delayed := f.report.CloneVT()

	f.report.Epoch, f.report.Number = 6, 0
	f.sendStates(newPlug("a", "plugged", 1, "van-1"), newPlug("b", "", 0, ""), newPlug("c", "plugged", 2, "van-4"), newRisk("x"),
		&wire.DepotEvent{Kind: wire.DepotEvent_KIND_RISK, CompletesKind: true})
	assert.Equal(t, []string{"b plugged> van-2", "c plugged> van-3", "c >plugged van-4", "y short>"}, f.takeEvents())

	require.NoError(t, Apply(&f.store, wire.Version, f.retention, delayed))
	require.NoError(t, Apply(&f.store, wire.Version, f.retention, f.report))
	assert.Empty(t, f.takeEvents())
}

// The charger "stays" never answers the successor, as in a takeover from a site node.
func TestLateReportCountsForTheChargersThatNoSuccessorHasReported(t *testing.T) {
	f := newFixture(t)
	f.sendStates(newPlug("stays", "plugged", 1, "van-1"), newPlug("moves", "", 0, ""))
	former := f.report.CloneVT()
	f.report.Epoch, f.report.Number = 6, 0
	f.sendStates(newPlug("moves", "", 0, ""), newRisk("x"))
	f.takeEvents()
	successor := f.report

	f.report = former
	f.sendStates(newPlug("stays", "", 0, ""), newPlug("stays", "plugged", 2, "van-2"), newPlug("moves", "", 0, ""), &wire.DepotEvent{Kind: wire.DepotEvent_KIND_RISK, CompletesKind: true})
	require.NoError(t, Apply(&f.store, wire.Version, f.retention, former))
	assert.Equal(t, []string{"stays plugged> van-1", "stays >plugged van-2"}, f.takeEvents())

	for _, superseded := range []*wire.DepotEvent{newPlug("moves", "plugged", 3, "van-3"), newRisk("y")} {
		f.sendStates(superseded)
		require.NoError(t, Apply(&f.store, wire.Version, f.retention, former))
		assert.Equal(t, []string{"gap"}, f.takeEvents())
	}

	f.report = successor
	f.sendStates(newPlug("stays", "plugged", 2, "van-2"), newPlug("moves", "", 0, ""), newRisk("x"))
	assert.Empty(t, f.takeEvents())
}

func TestEachVersionOfARuleIsEnforcedOnceAndEndsSilently(t *testing.T) {
	f := newFixture(t)
	for _, state := range []struct {
		name    string
		version uint64
	}{{"blocked", 1}, {"enforced", 1}, {"enforced", 1}, {"enforced", 2}, {"", 0}} {
		f.sendStates(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: "cap", State: state.name, Instance: state.version})
	}
	assert.Equal(t, []string{"cap >blocked", "cap blocked>enforced", "cap >enforced"}, f.takeEvents())
}

func TestQuerySelectsByKindDepotAndTheLabelsOfTheTime(t *testing.T) {
	f := newFixture(t)
	f.report.Labels = map[string]string{"region": "east"}
	f.sendStates(newPlug("a", "plugged", 1, ""), newRisk("x"))
	f.report.Labels = nil
	f.sendStates(newRisk("y"), &wire.DepotEvent{Kind: wire.DepotEvent_KIND_GAP})
	f.report.DepotId = "south"
	f.sendStates(newRisk("x"))
	for query, expected := range map[*wire.EventQuery][]uint64{
		{TokenLabels: map[string]string{"region": "east"}}:         {1, 2},
		{TokenDepotIds: []string{"south"}}:                         {5},
		{DepotId: "north"}:                                         {1, 2, 3, 4},
		{Kinds: []wire.DepotEvent_Kind{wire.DepotEvent_KIND_PLUG}}: {1, 4},
	} {
		var numbers []uint64
		query.AfterNumber = new(uint64(0))
		page := f.readPage(query)
		for _, event := range page.Events {
			numbers = append(numbers, event.Number)
		}
		assert.Equal(t, []any{expected, uint64(5)}, []any{numbers, page.LastNumber}, query)
	}
	assert.Equal(t, &wire.EventPage{LastNumber: 5}, f.readPage(&wire.EventQuery{}))
	assert.True(t, f.readPage(&wire.EventQuery{AfterNumber: new(uint64(6))}).HasGap)
}

func TestDeletedEventsAreAGap(t *testing.T) {
	for name, c := range map[string]struct {
		retention       Retention
		expectedMinimum uint64
	}{
		"age":  {Retention{Age: 10 * time.Hour, SizeBytes: 1 << 20, StepCount: 100}, 88},
		"size": {Retention{Age: 1000 * time.Hour, SizeBytes: 400, StepCount: 4}, 85},
	} {
		f := newFixture(t)
		f.retention = c.retention
		for index := range 100 {
			f.report.UnixMicros += time.Hour.Microseconds()
			f.sendStates(newRisk(fmt.Sprint(index)))
		}
		page := f.readPage(&wire.EventQuery{AfterNumber: new(uint64(1))})
		first := page.Events[0].Number
		assert.True(t, page.HasGap, name)
		assert.GreaterOrEqual(t, first, c.expectedMinimum, name)
		assert.Len(t, page.Events, int(101-first), name)
		assert.False(t, f.readPage(&wire.EventQuery{AfterNumber: new(first - 1)}).HasGap, name)
		value, _ := f.store.Get(depotPartition.buildEventKey(first - 1))
		assert.Nil(t, value, name)
	}
}

func TestOwnerThatFailsInAnOutageLeavesAGap(t *testing.T) {
	for name, c := range map[string]struct {
		isFinal, followsOutage bool
		expected               []string
	}{
		"failure in an outage":  {followsOutage: true, expected: []string{"gap", "a plugged>"}},
		"handover in an outage": {isFinal: true, followsOutage: true, expected: []string{"a plugged>"}},
		"failure alone":         {expected: []string{"a plugged>"}},
	} {
		f := newFixture(t)
		f.report.IsFinal, f.report.FollowsOutage = c.isFinal, true
		f.sendStates(newPlug("a", "plugged", 1, ""))
		assert.Equal(t, []string{"a >plugged"}, f.takeEvents(), name)
		f.report = &wire.EventReport{DepotId: "north", Epoch: 6, FollowsOutage: c.followsOutage}
		f.sendStates(newPlug("a", "", 0, ""))
		require.NoError(t, Apply(&f.store, wire.Version, f.retention, f.report))
		assert.Equal(t, c.expected, f.takeEvents(), name)
	}
}

func TestRiskOfAnotherVehicleIsAnotherEvent(t *testing.T) {
	f := newFixture(t)
	for _, ids := range [][2]string{{"", "c1"}, {"van-1", "c1"}, {"van-1", "c2"}, {"van-2", "c2"}, {"", "c3"}} {
		risk := newRisk("x")
		risk.VehicleId, risk.PluggedChargerId = ids[0], ids[1]
		f.sendStates(risk)
	}
	assert.Equal(t, []string{"x >short", "x short> van-1", "x >short van-2", "x short> van-2", "x >short"}, f.takeEvents())
}

func TestRemovalEndsTheStatesThatNoOwnerHasReportedSince(t *testing.T) {
	f := newFixture(t)
	f.sendStates(newPlug("a", "plugged", 1, "van-1"), newPlug("b", "plugged", 1, "van-2"), newPlug("c", "", 0, ""), newRisk("x"))
	f.takeEvents()
	first, next, err := ListOpenStates(&f.store, nil, 2)
	require.NoError(t, err)
	second, next, err := ListOpenStates(&f.store, next, 2)
	require.NoError(t, err)
	require.Nil(t, next)
	f.report.UnixMicros++
	f.sendStates(newPlug("b", "plugged", 1, "van-2"))
	for range 2 {
		require.NoError(t, ApplyRemovals(&f.store, wire.Version, &wire.Removals{UnixMicros: 9, States: append(first, second...)}))
	}
	assert.Equal(t, []string{"a plugged> van-1", "x short>"}, f.takeEvents())
}
