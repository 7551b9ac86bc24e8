package eventlog

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/reportorder"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// newLateFixture sends the reports of an owner whose successor has reported van-9 at the charger "a".
func newLateFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.report.UnixMicros = time.Minute.Microseconds()
	f.sendStates(newPlug("a", "plugged", 999, "van-9"))
	f.takeEvents()
	f.report = &wire.EventReport{DepotId: "north", Epoch: f.report.Epoch - 1}
	return f
}

func TestLateEventsOfAServedChargerAreListedInAGap(t *testing.T) {
	f, departure, risk := newLateFixture(t), newPlug("a", "", 0, ""), newRisk("x")
	departure.PreviousState, risk.State = "plugged", ""
	f.sendStates(departure, newPlug("a", "plugged", 1, "van-1"), newRisk("x"), newPlug("a", "plugged", 2, "van-2"), risk, newPlug("a", "", 0, ""))
	events := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber}).Events
	require.Len(t, events, 1)
	var texts []string
	for _, late := range events[0].LateEvents {
		texts = append(texts, fmt.Sprintf("%s%s %s>%s %s", late.ChargerId, late.DepartureId, late.PreviousState, late.State, late.VehicleId))
	}
	assert.Equal(t, []string{"a >plugged van-1", "x >short ", "a plugged> van-1", "a >plugged van-2", "x short> ", "a plugged> van-2"}, texts)
	assert.Equal(t, []string{"gap"}, f.takeEvents())
}

func TestFormerOwnersLostLinkIsNoGap(t *testing.T) {
	f := newLateFixture(t)
	f.sendStates(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_CONDITION, State: wire.ConditionUnconfirmed})
	assert.Empty(t, f.takeEvents())
	f.sendStates(&wire.DepotEvent{Kind: wire.DepotEvent_KIND_CONDITION, State: "over_cap"})
	assert.Equal(t, []string{"gap"}, f.takeEvents())
}

func TestFormerOwnersViewOfATakeoverIsNoGap(t *testing.T) {
	for observedAt, expected := range map[time.Duration][]string{50 * time.Second: {"gap"}, 57 * time.Second: nil, 2 * time.Minute: nil} {
		f := newLateFixture(t)
		f.report.UnixMicros = observedAt.Microseconds()
		f.sendStates(newRisk("x"), &wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: "cap", State: "enforced", Instance: 7})
		assert.Equal(t, expected, f.takeEvents(), observedAt)
	}
}

func TestVehicleThatAFormerOwnerSeesAfterItsSuccessorIsNoGap(t *testing.T) {
	for observedAt, expected := range map[time.Duration][]string{59 * time.Second: {"gap"}, 61 * time.Second: nil} {
		for _, plug := range []*wire.DepotEvent{newPlug("a", "plugged", 0, ""), newPlug("a", "plugged", 7, "van-7")} {
			f := newLateFixture(t)
			f.report.UnixMicros = observedAt.Microseconds()
			f.sendStates(plug)
			assert.Equal(t, expected, f.takeEvents(), "%v, session %d", observedAt, plug.Instance)
		}
	}
}

func TestLateEndIsAGapUnlessTheSuccessorHasLoggedIt(t *testing.T) {
	for sessionID, expected := range map[uint64][]string{
		1: {"a plugged> van-1", "a >plugged van-2"},
		// Without session ids, the successor takes the second vehicle for the first.
		0: {"gap"},
	} {
		f, departure := newFixture(t), newPlug("a", "", 0, "")
		departure.PreviousState = "plugged"
		f.sendStates(newPlug("a", "plugged", sessionID, "van-1"))
		f.takeEvents()
		former := f.report
		f.report = &wire.EventReport{DepotId: "north", Epoch: former.Epoch + 1}
		f.sendStates(newPlug("a", "plugged", 2*sessionID, "van-2"))
		f.report = former
		f.sendStates(departure)
		assert.Equal(t, expected, f.takeEvents(), sessionID)
	}
}

func TestLateEndFollowsItsStartInAnEarlierReport(t *testing.T) {
	f := newLateFixture(t)
	f.sendStates(newPlug("a", "plugged", 1, "van-1"))
	f.takeEvents()
	f.sendStates(newPlug("a", "", 0, ""))
	events := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber}).Events
	require.Len(t, events, 1)
	require.Len(t, events[0].LateEvents, 1)
	assert.Equal(t, []string{"", "van-1"}, []string{events[0].LateEvents[0].State, events[0].LateEvents[0].VehicleId})
}

func TestLateEventIsLoggedAfterManyOwnerChanges(t *testing.T) {
	listLateEvents := func(changeCount int) []string {
		f := newFixture(t)
		f.sendStates(newPlug("a", "plugged", 1, "van-1"))
		formerReport := f.report.CloneVT()
		for range changeCount {
			f.report.Epoch++
			f.sendStates(newPlug("a", "plugged", 1, "van-1"))
		}
		f.takeEvents()
		f.report = formerReport
		f.sendStates(newPlug("b", "plugged", 1, "van-2"))
		return f.takeEvents()
	}
	expected := []string{"b >plugged van-2"}
	require.Equal(t, expected, listLateEvents(reportorder.MaxFormerEpochCount))
	var failure error
	if actual := listLateEvents(reportorder.MaxFormerEpochCount + 1); !slices.Equal(actual, expected) {
		failure = fmt.Errorf("expected the events %v, got %v", expected, actual)
	}
	knownbug.ExpectFailure(t, t.Name(), "got [gap]", failure)
}

func TestLateEventsCountTowardsAPage(t *testing.T) {
	f := newLateFixture(t)
	var states []*wire.DepotEvent
	for sessionID := range uint64(900) {
		states = append(states, newPlug("a", "plugged", sessionID+1, ""), newPlug("a", "", 0, ""))
	}
	f.sendStates(states...)
	var counts []int
	for hasMore := true; hasMore; {
		page, count := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber}), 0
		for _, gap := range page.Events {
			count += len(gap.LateEvents)
		}
		counts, hasMore, f.readNumber = append(counts, count), page.HasMore, page.LastNumber
	}
	assert.Equal(t, []int{1000, 800}, counts)
}

func TestObservedStatesAreOrderedByTheirTime(t *testing.T) {
	f := newFixture(t)
	f.report.UnixMicros = 200
	f.sendStates(newPlug("a", "", 0, ""))
	f.report = &wire.EventReport{DepotId: "north", Epoch: f.report.Epoch - 1, UnixMicros: 100, IsObserved: true}
	f.sendStates(newPlug("a", "plugged", 1, "van-1"))
	f.report.UnixMicros = 300
	f.sendStates(newPlug("a", "plugged", 2, "van-2"), newPlug("a", "", 0, ""))
	assert.Equal(t, []string{"gap", "a >plugged van-2", "a plugged> van-2"}, f.takeEvents())
}

func TestLateEventsKeepTheOrderOfTheirDepot(t *testing.T) {
	f := newFixture(t)
	f.report.UnixMicros = 200
	f.sendStates(newPlug("a", "plugged", 1, "van-1"))
	f.report = &wire.EventReport{DepotId: "north", Epoch: f.report.Epoch - 1, UnixMicros: 100}
	f.sendStates(newPlug("b", "plugged", 1, "van-2"))
	var failure error
	if events := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber}).Events; events[1].UnixMicros < events[0].UnixMicros {
		failure = errors.New("the earlier event follows the later one")
	}
	knownbug.ExpectFailure(t, t.Name(), "follows the later one", failure)
}

func TestEventOfATotalFollowsThoseThatItsDepotHasQueued(t *testing.T) {
	f := newFixture(t)
	total := &wire.DepotEvent{Kind: wire.DepotEvent_KIND_ENFORCEMENT, RuleId: "total", State: "enforced", Instance: 1, CoveredDepots: []*wire.CoveredDepot{{Id: "north"}}}
	require.NoError(t, ApplyTotalStates(&f.store, wire.Version, f.retention, 200, &wire.TotalStates{Events: []*wire.DepotEvent{total}}))
	f.report.UnixMicros = 100
	f.sendStates(newPlug("a", "plugged", 1, "van-1"))
	var failure error
	if events := f.readPage(&wire.EventQuery{AfterNumber: &f.readNumber}).Events; events[1].UnixMicros < events[0].UnixMicros {
		failure = errors.New("the earlier event follows the later one")
	}
	knownbug.ExpectFailure(t, t.Name(), "follows the later one", failure)
}
