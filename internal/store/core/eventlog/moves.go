package eventlog

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/energy"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Nothing orders the reports of two depots. So the first state of a charger in its new depot ends those in the former one.

// followMove precedes event. isSuperseded is set if another depot has reported a later state of its charger.
func (a *application) followMove(event *wire.DepotEvent) (isSuperseded bool, err error) {
	if !isOfCharger(event.Kind) || event.State == "" || migrate.UnorderedMoves.AppliesTo(a.formatVersion) {
		return false, nil
	}
	key, location := []byte(locationPrefix+event.ChargerId), &wire.ChargerLocation{}
	if _, err := kv.ReadMessage(a.store, key, location); err != nil || location.DepotId == a.report.DepotId {
		return false, err
	}
	// A site changes nothing in another depot (D12).
	if isSuperseded = event.UnixMicros < location.UnixMicros; isSuperseded || event.HasMoved {
		return isSuperseded, nil
	}
	if location.DepotId != "" {
		if err := a.endChargerStates(location.DepotId, event.ChargerId, event.UnixMicros); err != nil {
			return false, err
		}
	}
	_, err = kv.WriteMessage(a.store, key, &wire.ChargerLocation{DepotId: a.report.DepotId, UnixMicros: event.UnixMicros})
	return false, err
}

func (a *application) endChargerStates(depotID, chargerID string, unixMicros int64) error {
	labels, err := energy.ReadLabels(a.store, depotID)
	if err != nil {
		return err
	}
	for connectorID := range uint32(topology.MaxConnectorCount + 1) {
		for _, kind := range []wire.DepotEvent_Kind{wire.DepotEvent_KIND_PLUG, wire.DepotEvent_KIND_FAULT} {
			stored := &wire.DepotEvent{}
			if _, err := kv.ReadMessage(a.store, buildSubjectKey(depotID, &wire.DepotEvent{Kind: kind, ChargerId: chargerID, ConnectorId: connectorID}), stored); err != nil {
				return err
			}
			if err := a.endState(depotID, labels, stored, unixMicros); err != nil {
				return err
			}
		}
	}
	return nil
}

// endState returns a stored state to normal, as the owner that has reported it would.
func (a *application) endState(depotID string, labels map[string]string, stored *wire.DepotEvent, unixMicros int64) error {
	if stored.State == "" {
		return nil
	}
	owner := &application{
		store: a.store, formatVersion: a.formatVersion, logs: a.logs, takesLateReports: true, report: &wire.EventReport{DepotId: depotID, Epoch: stored.Epoch, Labels: labels},
	}
	stored.State, stored.UnixMicros = "", unixMicros
	return owner.updateSubject(stored)
}
