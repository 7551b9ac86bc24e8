package events

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// chargerStates are those of KIND_PLUG and KIND_FAULT. Every charger has them, so they are kept by index and not in a Round.
type chargerStates struct {
	// connectors is empty until the charger is first observed.
	connectors []connectorStates
	isFaulted  bool
}

type connectorStates struct {
	id uint32
	// isReported is false for the one connector that firmware without such reports is taken to have.
	isReported, isPlugged, isFaulted bool
	faultCount                       uint32
	// sessionID is 0 without a session, and latestSessionID then that of the last one.
	sessionID, latestSessionID uint64
}

// Charger is the present condition of a charger that has answered this owner.
type Charger struct {
	// Fault is empty unless the charger as a whole has one.
	Fault string
	// IsFaultUnknown keeps the state of that fault, which only an owner can judge.
	IsFaultUnknown bool
	Connectors     connectors.Reports
	// EndedSessions has those since the previous round.
	EndedSessions []accounting.EndedSession
	// HasDemand stands for Connectors if that is empty.
	HasDemand bool
	// AwaitsConnectors is set while a charger that reports connectors has not listed any to this owner.
	AwaitsConnectors bool
}

// SetLayout precedes the calls of ObserveCharger in each round. It returns removed chargers to their normal states.
func (t *Tracker) SetLayout(storeTime unit.StoreTime, depot *layout.Layout) {
	if depot == t.layout {
		return
	}
	next := make([]chargerStates, len(depot.Chargers))
	for index, states := range t.chargers {
		id := t.layout.Chargers[index].ID
		if nextIndex, exists := depot.FindCharger(id); exists {
			next[nextIndex] = states
		} else if len(states.connectors) > 0 || states.isFaulted {
			t.queueState(wire.DepotEvent_KIND_FAULT, storeTime, Subject{ID: id}, State{})
			t.endConnectors(storeTime, id, states.connectors, nil)
		}
	}
	t.layout, t.chargers = depot, next
}

// ObserveCharger reports the states that have changed, and the first time all of them. A charger that a round leaves out keeps its states.
func (t *Tracker) ObserveCharger(storeTime unit.StoreTime, index int, charger Charger, findVehicleID func(vehicleKey []byte) string) {
	known, id := &t.chargers[index], t.layout.Chargers[index].ID
	if isFaulted := charger.Fault != ""; !charger.IsFaultUnknown && (len(known.connectors) == 0 && !charger.AwaitsConnectors || isFaulted != known.isFaulted) {
		t.queueFault(storeTime, Subject{ID: id}, known.isFaulted, isFaulted).Text = charger.Fault
		known.isFaulted = isFaulted
	}
	if charger.AwaitsConnectors {
		return
	}
	current := make([]connectorStates, 0, 4)
	for _, reported := range charger.Connectors {
		isFaulted := reported.State == chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED
		states := connectorStates{uint32(reported.Id), true, reported.Session != nil, isFaulted, reported.FaultCount, reported.Session.GetId(), reported.Session.GetId()}
		if previous := findConnector(known.connectors, states.id); previous != nil && states.sessionID == 0 {
			states.latestSessionID = previous.latestSessionID
		}
		current = append(current, states)
	}
	if len(current) == 0 {
		current = append(current, connectorStates{id: 1, isPlugged: charger.HasDemand})
	}
	if slices.Equal(current, known.connectors) && len(charger.EndedSessions) == 0 {
		return
	}
	for position, states := range current {
		var reported *chargerpb.Connector
		if states.isReported {
			reported = charger.Connectors[position].Connector
		}
		subject, previous := Subject{ID: id, ConnectorID: states.id}, findConnector(known.connectors, states.id)
		hasMissedSession := t.queueMissedSessions(storeTime, subject, previous, states, charger.EndedSessions)
		if hasMissedSession || previous == nil || previous.isPlugged != states.isPlugged || previous.sessionID != states.sessionID {
			event := t.queueState(wire.DepotEvent_KIND_PLUG, storeTime, subject, newState("plugged", states.isPlugged, states.sessionID))
			event.VehicleId = findVehicleID(reported.GetSession().GetVehicleKey())
			event.PreviousState = newState("plugged", hasMissedSession || previous != nil && previous.isPlugged, 0).Name
		}
		wasReported := previous != nil && previous.isReported
		wasFaulted := wasReported && previous.isFaulted
		if wasReported && wasFaulted == states.isFaulted && states.faultCount > previous.faultCount { // The other state lay between two rounds.
			t.queueFault(storeTime, subject, wasFaulted, !wasFaulted).Text = connectors.CleanText(charger.Connectors[position].LatestFaultCode)
			wasFaulted = !wasFaulted
		}
		if wasReported != states.isReported || wasFaulted != states.isFaulted {
			t.queueFault(storeTime, subject, wasFaulted, states.isFaulted).Text = connectors.CleanText(reported.GetFaultCode())
		}
	}
	t.endConnectors(storeTime, id, known.connectors, current)
	known.connectors = append(known.connectors[:0], current...)
}

func (t *Tracker) queueFault(storeTime unit.StoreTime, subject Subject, wasFaulted, isFaulted bool) *wire.DepotEvent {
	event := t.queueState(wire.DepotEvent_KIND_FAULT, storeTime, subject, newState("faulted", isFaulted, 0))
	event.PreviousState = newState("faulted", wasFaulted, 0).Name
	return event
}

// queueMissedSessions reports the arrivals of the sessions that no round has seen. The store ends each at the next state. previous may be nil.
func (t *Tracker) queueMissedSessions(storeTime unit.StoreTime, subject Subject, previous *connectorStates, current connectorStates, ended []accounting.EndedSession) (hasAny bool) {
	var knownID uint64
	if previous != nil {
		knownID = previous.latestSessionID
	}
	if knownID != 0 && knownID == current.sessionID { // An earlier session would repeat the arrival of this one.
		return false
	}
	isKnown := func(session accounting.EndedSession) bool {
		return session.ConnectorID == subject.ConnectorID && session.ID == knownID
	}
	for _, session := range ended[slices.IndexFunc(ended, isKnown)+1:] {
		if session.ConnectorID == subject.ConnectorID && session.ID != current.sessionID {
			t.queueState(wire.DepotEvent_KIND_PLUG, storeTime, subject, newState("plugged", true, session.ID)).VehicleId, hasAny = session.VehicleID, true
		}
	}
	return hasAny
}

// endConnectors returns those of previous that current lacks to their normal states.
func (t *Tracker) endConnectors(storeTime unit.StoreTime, chargerID string, previous, current []connectorStates) {
	for _, states := range previous {
		if subject := (Subject{ID: chargerID, ConnectorID: states.id}); findConnector(current, states.id) == nil {
			if t.queueState(wire.DepotEvent_KIND_PLUG, storeTime, subject, State{}); states.isReported {
				t.queueState(wire.DepotEvent_KIND_FAULT, storeTime, subject, State{})
			}
		}
	}
}

func findConnector(list []connectorStates, id uint32) *connectorStates {
	if index := slices.IndexFunc(list, func(states connectorStates) bool { return states.id == id }); index >= 0 {
		return &list[index]
	}
	return nil
}

func newState(name string, isSet bool, instance uint64) State {
	if !isSet {
		return State{}
	}
	return State{Name: name, Instance: instance}
}
