package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// getDepot returns the live state for package report. It is valid until that state changes.
func (r *Reconciler) getDepot() *report.Depot {
	r.depot = report.Depot{
		View:  report.View{Layout: r.layout, Policy: r.policy, Ledger: r.ledger, Readings: r.readings, OutlastingLoads: r.outlastingLoads, StaleRises: r.staleRises},
		Clock: r.clock, Calendar: r.schedule.calendar, TimeZone: r.schedule.timeZone, Labels: r.labels, BudgetIDs: r.totals.budgetIDs, Chargers: liveChargers{r},
	}
	return &r.depot
}

// observePeakBaseLoad precedes the application of new readings. The store saved them after the latest checked confirmation.
// It returns the counters on which they raise the base load.
func (r *Reconciler) observePeakBaseLoad(now unit.Instant) (raised []int32) {
	raised, addedAmps := r.authority.RaisePeaks(now, r.history.GetUncheckedSince(), r.readings.SumPeakBaseLoad())
	r.history.AddBaseLoadRise(addedAmps)
	r.meters.hasUncheckedReading = false
	return raised
}

// checkBeforeUpdate measures the earlier updates of a batch by the rules and the layout of their time. An edit
// may rename the circuit of a rule that has just started, and a rule that a reading has just exceeded may be deleted.
func (r *Reconciler) checkBeforeUpdate(now unit.Instant, update *wire.DepotUpdate, wide *policy.WideRules) {
	mayRemoveRules := wide != r.wide || len(update.PutRules)+len(update.DeletedRuleIds)+len(update.ScheduledRules) > 0
	if isDue := update.Assignment != nil || r.meters.hasUncheckedReading && mayRemoveRules; !isDue || !r.history.HasStarted() {
		return
	}
	if raised := r.observePeakBaseLoad(now); len(raised) > 0 || update.Assignment != nil {
		r.history.CheckAllChanges(r.getDepot(), now, raised)
	}
}

// updateHistory precedes the grants and the plan of a Step.
func (r *Reconciler) updateHistory(now unit.Instant) {
	needsWrite, dueAt := r.history.Update(r.getDepot(), now, r.authority.TakeRaisedCounters())
	if r.scanAt = min(r.scanAt, dueAt); needsWrite {
		r.authority.RequestWrite()
	}
}

// liveChargers implements report.ChargerSource.
type liveChargers struct {
	*Reconciler
}

func (r liveChargers) GetExcess(index int) (amps unit.Amps, reason string) {
	return r.getExcessAmps(index), r.getBlockerReason(r.clock.GetConfirmedAt(), index)
}

func (r liveChargers) GetVacancy(index int) (start, end unit.Instant) {
	return r.energy.GetVacancy(int(r.chargers[index].handle))
}

func (r liveChargers) GetSupply(index int) report.Supply {
	c, config, confirmedAt := &r.chargers[index], &r.layout.Chargers[index], r.clock.GetConfirmedAt()
	progress, demand := c.progress, c.progress.Demand
	if demand.MaxAmps == 0 && !progress.HasStrandedVehicle || config.Draining {
		return report.Supply{Handle: int(c.handle)}
	}
	limitAmps, _ := r.describeSteps(confirmedAt, index)
	// The ledger counts on the end of a lease only for a trusted clock, but every OCPP charger has one.
	if confirmedAt >= progress.ReportedUntil {
		limitAmps = min(limitAmps, progress.Reported.FallbackAmps)
	}
	neededAmps := min(demand.MaxAmps, config.MaxAmps)
	if c.vehicle != nil {
		neededAmps = c.vehicle.GetNeededAmps(neededAmps)
	}
	return report.Supply{Handle: int(c.handle), IsPaused: limitAmps < max(demand.MinAmps, 1) || progress.HasStrandedVehicle, IsLimited: limitAmps < neededAmps}
}
