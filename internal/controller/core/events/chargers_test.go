package events

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func newLayout(chargerIDs ...string) *layout.Layout {
	depot := &wire.Depot{Circuits: []*wire.Circuit{{Id: "main"}}}
	for _, id := range chargerIDs {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: id, Circuit: "main"})
	}
	return layout.New(depot, nil)
}

func TestChargerStatesAreReportedOnceAndOutlastEdits(t *testing.T) {
	var tracker Tracker
	assertEvents := func(expected ...string) {
		t.Helper()
		var actual []string
		for _, e := range tracker.TakeReport().GetEvents() {
			actual = append(actual, fmt.Sprintf("%v %s/%d=%s#%d %s%s", e.Kind, e.ChargerId, e.ConnectorId, e.State, e.Instance, e.VehicleId, e.Text))
		}
		assert.Equal(t, expected, actual)
	}
	observe := func(index int, charger Charger) {
		tracker.ObserveCharger(1, index, charger, func(key []byte) string { return string(key) })
	}
	newCharger := func(reported *chargerpb.Connector) Charger {
		return Charger{Connectors: connectors.Reports{{Connector: reported}}}
	}
	tracker.SetLayout(1, newLayout("b", "c"))
	observe(0, Charger{HasDemand: true})
	assertEvents("KIND_FAULT b/0=#0 ", "KIND_PLUG b/1=plugged#0 ")
	observe(0, Charger{HasDemand: true})
	assertEvents()

	tracker.SetLayout(1, newLayout("a", "b"))
	observe(1, Charger{HasDemand: true, Fault: "overdraws"})
	assertEvents("KIND_FAULT b/0=faulted#0 overdraws")
	observe(1, newCharger(&chargerpb.Connector{Id: 2, Session: &chargerpb.Session{Id: 7, VehicleKey: []byte("van")}}))
	assertEvents("KIND_FAULT b/0=#0 ", "KIND_PLUG b/2=plugged#7 van", "KIND_FAULT b/2=#0 ", "KIND_PLUG b/1=#0 ")
	observe(1, newCharger(&chargerpb.Connector{Id: 2, Session: &chargerpb.Session{Id: 8}, State: chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED, FaultCode: "E1"}))
	assertEvents("KIND_PLUG b/2=plugged#8 ", "KIND_FAULT b/2=faulted#0 E1")

	tracker.SetLayout(1, newLayout("a"))
	assertEvents("KIND_FAULT b/0=#0 ", "KIND_PLUG b/2=#0 ", "KIND_FAULT b/2=#0 ")
}

func TestChargerKeepsItsStatesUntilItListsItsConnectors(t *testing.T) {
	var tracker Tracker
	tracker.SetLayout(1, newLayout("a"))
	tracker.ObserveCharger(1, 0, Charger{HasDemand: true, AwaitsConnectors: true}, nil)
	assert.Empty(t, takeStates(&tracker))
	for range 2 {
		tracker.ObserveCharger(1, 0, Charger{Fault: "refuses", AwaitsConnectors: true}, nil)
	}
	assert.Equal(t, []string{"KIND_FAULT a=faulted"}, takeStates(&tracker))
}

func TestSessionsBetweenTwoRoundsAreReportedOnce(t *testing.T) {
	var tracker Tracker
	tracker.SetLayout(1, newLayout("a"))
	listPlugs := func(runningID uint64, endedIDs ...uint64) (sessionIDs []uint64) {
		reported := &chargerpb.Connector{Id: 1}
		if runningID != 0 {
			reported.Session = &chargerpb.Session{Id: runningID}
		}
		charger := Charger{Connectors: connectors.Reports{{Connector: reported}}}
		for _, id := range endedIDs {
			charger.EndedSessions = append(charger.EndedSessions, accounting.EndedSession{ConnectorID: 1, ID: id})
		}
		tracker.ObserveCharger(1, 0, charger, func([]byte) string { return "" })
		for _, event := range tracker.TakeReport().GetEvents() {
			if event.Kind == wire.DepotEvent_KIND_PLUG {
				sessionIDs = append(sessionIDs, event.Instance)
			}
		}
		return sessionIDs
	}
	assert.Equal(t, []uint64{1, 2}, listPlugs(2, 1))
	assert.Equal(t, []uint64{3, 4, 5}, listPlugs(5, 2, 3, 4))
	assert.Equal(t, []uint64{0}, listPlugs(0))
	assert.Empty(t, listPlugs(0, 5), "the end of a session may be listed after its vehicle has left")
	assert.Equal(t, []uint64{6, 0}, listPlugs(0, 6))
	assert.Empty(t, listPlugs(0))
}

func TestFaultBetweenTwoRoundsIsReported(t *testing.T) {
	var tracker Tracker
	var reports connectors.Reports
	tracker.SetLayout(1, newLayout("a"))
	runRound := func(states ...chargerpb.ConnectorState) []string {
		for _, state := range states {
			reports.Record(0, &chargerpb.Status{Connectors: []*chargerpb.Connector{{Id: 1, State: state}}})
		}
		tracker.ObserveCharger(1, 0, Charger{Connectors: reports}, func([]byte) string { return "" })
		return takeStates(&tracker)
	}
	const available, faulted = chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE, chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED
	runRound(available)
	assert.Equal(t, []string{"KIND_FAULT a=faulted", "KIND_FAULT a="}, runRound(faulted, available))
	assert.Empty(t, runRound(available))
	assert.Equal(t, []string{"KIND_FAULT a=faulted"}, runRound(faulted))
	assert.Empty(t, runRound(faulted))
	assert.Equal(t, []string{"KIND_FAULT a=", "KIND_FAULT a=faulted"}, runRound(available, faulted))
}
