package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// capWatch shows whether the caps may have changed since the latest ObserveStates.
type capWatch struct {
	hasChanged bool
	layout     *layout.Layout
	selection  policy.WideSelection
}

func (w *capWatch) observeUpdate(put []*wire.Rule, deletedIDs []string) {
	w.hasChanged = w.hasChanged || len(deletedIDs) > 0 || slices.ContainsFunc(put, (*wire.Rule).HasCapHistory)
}

// ObserveStates gives tracker the depot's condition and the states of its chargers. It returns the fields of
// the next report that describe the depot, or nil before the first confirmation. With needsCaps, Tracker.ObserveCaps is due.
func (r *Reconciler) ObserveStates(now unit.Instant, tracker *events.Tracker) (header *wire.EventReport, needsCaps bool) {
	if !r.clock.IsKnown() {
		return nil, false
	}
	storeTime, summary := r.clock.GetNominalStoreTime(now), r.Summarize(now)
	header = &wire.EventReport{DepotId: r.depotID, Epoch: uint64(r.epoch), UnixMicros: int64(storeTime), Labels: r.labels}
	if tracker.ObserveCondition(storeTime, summary); r.failure != nil {
		return header, false
	}
	defer r.recoverFailure()
	plugs, faults := tracker.StartRound(wire.DepotEvent_KIND_PLUG, storeTime), tracker.StartRound(wire.DepotEvent_KIND_FAULT, storeTime)
	for index := range r.chargers {
		if r.chargers[index].progress.Authority.IsFenced() {
			r.observeChargerStates(index, plugs, faults)
		} else {
			r.retainChargerStates(index, plugs, faults)
		}
	}
	plugs.Finish()
	faults.Finish()
	if readiness := r.GetReadiness(); readiness.PlanKind == roster.KindFull || readiness.PlanKind == roster.KindNone {
		tracker.ObserveRisks(storeTime, readiness)
	}
	w := r.capWatch
	r.capWatch = capWatch{layout: r.layout, selection: r.selection}
	return header, w.hasChanged || w.layout != r.layout || !w.selection.IsEqual(r.selection) || summary.OverCapCount > 0 || tracker.HasPendingCaps()
}

func getState(name string, isSet bool, instance uint64) events.State {
	if !isSet {
		return events.State{}
	}
	return events.State{Name: name, Instance: instance}
}

func (r *Reconciler) observeChargerStates(index int, plugs, faults *events.Round) {
	id, progress := r.layout.Chargers[index].ID, r.chargers[index].progress
	fault := r.describeCharger(index).Fault
	if event := faults.Observe(events.Subject{ID: id}, getState("faulted", fault != "" && fault != progress.Connectors.DescribeFault(), 0)); event != nil {
		event.Text = fault
	}
	if len(progress.Connectors) == 0 {
		plugs.Observe(events.Subject{ID: id, ConnectorID: 1}, getState("plugged", progress.Demand.MaxAmps > 0 && !progress.Demand.IsDoubtful, 0))
	}
	for _, connector := range progress.Connectors {
		subject, session := events.Subject{ID: id, ConnectorID: uint32(connector.Id)}, connector.Session
		if event := plugs.Observe(subject, getState("plugged", session != nil, session.GetId())); event != nil {
			event.VehicleId = r.findVehicleID(session.GetVehicleKey())
		}
		if event := faults.Observe(subject, getState("faulted", connector.State == chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED, 0)); event != nil {
			event.Text = connectors.CleanText(connector.FaultCode)
		}
	}
}

// retainChargerStates is for a charger that has not answered this owner since its start, a reboot or an edit.
func (r *Reconciler) retainChargerStates(index int, plugs, faults *events.Round) {
	config, connectorCount := &r.layout.Chargers[index], uint32(1)
	for _, connector := range r.chargers[index].progress.Connectors {
		connectorCount = uint32(connector.Id)
	}
	for connectorID := range connectorCount + 1 {
		plugs.Retain(events.Subject{ID: config.ID, ConnectorID: connectorID})
		faults.Retain(events.Subject{ID: config.ID, ConnectorID: connectorID})
	}
}
