package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/events"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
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

// maxLiveRuleCount rules take under 0.1 ms to list, which is about the cost of copying a depot's view.
const maxLiveRuleCount = 1000

// ObserveStates gives tracker the depot's condition and the states of its chargers and caps. It returns the fields of the next report that
// describe the depot, or nil before the first confirmation. With very many rules, it leaves Tracker.ObserveCaps of capView to the caller.
func (r *Reconciler) ObserveStates(now unit.Instant, tracker *events.Tracker) (header *wire.EventReport, capView *report.View) {
	if !r.clock.IsKnown() {
		return nil, nil
	}
	storeTime, summary := r.clock.GetNominalStoreTime(now), r.Summarize(now)
	header = &wire.EventReport{DepotId: r.depotID, Epoch: uint64(r.epoch), UnixMicros: int64(storeTime), Labels: r.labels}
	if tracker.ObserveCondition(storeTime, summary); r.failure != nil {
		return header, nil
	}
	defer r.recoverFailure()
	tracker.SetLayout(storeTime, r.layout)
	for index := range r.chargers {
		// A charger that has not answered this owner since its start, a reboot or an edit keeps its states.
		if progress := r.chargers[index].progress; progress.Authority.IsFenced() {
			charger := events.Charger{Connectors: progress.Connectors, HasDemand: progress.Demand.MaxAmps > 0 && !progress.Demand.IsDoubtful}
			charger.AwaitsConnectors = r.layout.Chargers[index].OCPP != nil && len(progress.Connectors) == 0
			charger.EndedSessions = r.energy.TakeEndedSessions(int(r.chargers[index].handle))
			if summary.FaultyCount > 0 {
				charger.Fault = r.describeOwnFault(index)
			}
			tracker.ObserveCharger(storeTime, index, charger, r.findVehicleID)
		}
	}
	if readiness := r.GetReadiness(); readiness.PlanKind == roster.KindFull || readiness.PlanKind == roster.KindNone {
		tracker.ObserveRisks(storeTime, readiness, r.charging.result.GetUnconfirmedVehicles())
	}
	w := r.capWatch
	r.capWatch = capWatch{layout: r.layout, selection: r.selection}
	switch needsCaps := w.hasChanged || w.layout != r.layout || !w.selection.IsEqual(r.selection) || summary.OverCapCount > 0 || tracker.HasPendingCaps(); {
	case !needsCaps:
	case r.policy.HasAtMostRules(maxLiveRuleCount):
		tracker.ObserveCaps(storeTime, &r.getDepot().View)
	default:
		capView = new(r.getDepot().Clone())
	}
	return header, capView
}

// describeOwnFault leaves out the faults of the charger's connectors.
func (r *Reconciler) describeOwnFault(index int) string {
	if fault := r.describeCharger(index).Fault; fault != r.chargers[index].progress.Connectors.DescribeFault() {
		return fault
	}
	return ""
}
