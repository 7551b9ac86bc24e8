package reconciler

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// budgetReportInterval keeps a cut of many chargers from causing a write for each answer.
const budgetReportInterval = 50 * time.Millisecond

// totals is what the reconciler knows of the caps across depots. A budget is an ordinary
// rule to everything else; this file only tells the store what the depot needs and holds.
type totals struct {
	// budgetIDs is sorted, and may list budgets that were deleted since the latest report.
	budgetIDs []string
	// demand is nil after each allocation. It is also outdated after any rule change since
	// demandRevision, because lifting a cap that the budget hides causes no allocation.
	demand         *wire.DepotDemand
	demandRevision unit.Revision
	nextReportAt   unit.Instant
	// report goes with every write. It is nil for a depot without budgets.
	report *wire.BudgetReport
	// keepsVehicles is set while the targets exceed a budget, and so depend on the rules that it hides and on which vehicles run.
	keepsVehicles bool
	// reportedJumpSum is the clock's sum of jumps at the latest report.
	reportedJumpSum time.Duration
	// exceededTotalIDs has the totals whose budgets a jump or an overdraw has exceeded, until the store has that report. It is replaced, never modified.
	exceededTotalIDs []string
	excess           report.UnsavedChange
}

func (t *totals) addBudgets(update *wire.DepotUpdate) (hasBudget bool) {
	for _, list := range [...][]*wire.Rule{update.PutRules, update.ScheduledRules} {
		for _, rule := range list {
			if !rule.IsBudget() {
				continue
			}
			// The store waits for this report to move current, and spaces its divisions itself.
			hasBudget, t.nextReportAt = true, unit.DistantPast
			if position, exists := slices.BinarySearch(t.budgetIDs, rule.Id); !exists {
				t.budgetIDs = slices.Insert(t.budgetIDs, position, rule.Id)
			}
		}
	}
	return hasBudget
}

// reportBudgets updates the report, or schedules a Step that will. hasRisen is set if a load
// has risen other than by a grant, which a total's status must show at once.
func (r *Reconciler) reportBudgets(now unit.Instant, hasRisen bool) {
	t := &r.totals
	// Without the store's clock, a new owner would count a silent charger as if none of its steps had passed.
	if len(t.budgetIDs) == 0 || r.layout.Root == layout.NoCircuit || !r.clock.IsKnown() {
		return
	}
	// A site's own phases are not the store's, so it cannot report. A write may yet tell the store of a load that its last report lacks (D9).
	if r.site.phases != nil {
		r.withdrawBudgetReport()
		return
	}
	hasJumped := r.clock.GetJumpSum() != t.reportedJumpSum
	if now < t.nextReportAt && !hasRisen && !hasJumped {
		r.scanAt = min(r.scanAt, t.nextReportAt)
		return
	}
	t.nextReportAt = now.Add(max(budgetReportInterval, r.passInterval))
	t.budgetIDs = slices.DeleteFunc(t.budgetIDs, func(id string) bool { return r.policy.GetRule(id) == nil && r.schedule.rules.GetRule(id) == nil })
	if len(t.budgetIDs) == 0 {
		t.report = nil
		return
	}
	model := r.newDemandModel()
	if t.demand == nil || t.demandRevision != r.shared.Revision {
		t.demand, t.demandRevision = model.ComputeDemand(r.planner.Allocator, r.policy, t.budgetIDs), r.shared.Revision
		t.demand.EstimatedAmps = int32(r.sumEstimatedAmps(model))
	}
	latest := &wire.BudgetReport{Demand: t.demand}
	for _, id := range t.budgetIDs {
		if usage := r.measureUsage(id, model); usage != nil {
			usage.RuleId, _ = wire.ParseBudgetID(id)
			latest.Usages = append(latest.Usages, usage)
		}
	}
	if t.reportedJumpSum = r.clock.GetJumpSum(); r.authority.TakeVoidedBounds() || hasJumped {
		r.recordExceededTotals(latest)
	}
	r.setBudgetReport(latest)
}

// withdrawBudgetReport repeats the latest demand, which a store before version 6 would otherwise forget.
func (r *Reconciler) withdrawBudgetReport() {
	r.setBudgetReport(&wire.BudgetReport{IsWithdrawal: true, Demand: r.totals.report.GetDemand()})
}

func (r *Reconciler) setBudgetReport(latest *wire.BudgetReport) {
	if t := &r.totals; !t.report.EqualVT(latest) {
		t.report = latest
		r.history.SetBudgetReport(latest)
		r.authority.RequestWrite()
	}
}

// recordExceededTotals notes the budgets that latest has as exceeded by more than the one before it.
func (r *Reconciler) recordExceededTotals(latest *wire.BudgetReport) {
	t, previousAmps := &r.totals, map[string]int32{}
	for _, usage := range t.report.GetUsages() {
		previousAmps[usage.RuleId] = usage.HeldAmps
	}
	var ids []string
	for _, usage := range latest.Usages {
		budgetID := wire.GetBudgetID(usage.RuleId)
		if budget := cmp.Or(r.policy.GetRule(budgetID), r.schedule.rules.GetRule(budgetID)); usage.HeldAmps > max(*budget.MaxAmps, previousAmps[usage.RuleId]) {
			ids = append(ids, usage.RuleId)
		}
	}
	if len(ids) > 0 {
		t.exceededTotalIDs, t.excess = report.MergeIDs(t.listUnsavedExcesses(), ids), report.UnsavedChange{Exists: true}
	}
}

func (t *totals) listUnsavedExcesses() (totalIDs []string) {
	if !t.excess.Exists {
		return nil
	}
	return t.exceededTotalIDs
}

// measureUsage returns nil if the store must keep the previous report, as for a scheduled budget that the horizons do not reflect yet.
func (r *Reconciler) measureUsage(budgetID string, model allocation.DemandModel) *wire.BudgetUsage {
	root, p := r.layout.Root, report.PresentPeriod
	budget, hasUntrustedSteps := r.policy.GetRule(budgetID), false
	if budget == nil {
		budget = r.schedule.rules.GetRule(budgetID)
		startsAt, horizon, isPlanned := r.getDepot().FindHorizon(budget, r.schedule.listHorizons(), r.schedule.calendar, r.clock.GetPassedTime())
		switch {
		case startsAt == 0:
			return &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps, HeldFromUnixMicros: rules.Never}
		case !isPlanned:
			return nil
		}
		p.From = startsAt
		model.Fixed = r.listSilentAmps(func(a *ledger.Account) unit.Amps { return a.GetDelayedExposureAt(ledger.Breakpoint{Nominal: startsAt}) })
		hasUntrustedSteps = horizon != nil && horizon.IsNear && r.raiseToUntrustedLimits(model.Fixed)
	}
	usage := &wire.BudgetUsage{
		Version: budget.Version, HeldFromUnixMicros: int64(p.From), FixedAmps: int32(model.SumFixed(r.policy.WorstBaseLoad)),
		BaseLoadAmps: int32(r.layout.GetHighestPhase(r.policy.BaseLoad, root)), MaxBaseLoadAmps: int32(r.layout.GetHighestPhase(r.policy.WorstBaseLoad, root)),
	}
	// No other depot may get what a reading frees, because its grants would not end with that reading.
	usage.HeldAmps = max(*budget.MaxAmps, usage.MaxBaseLoadAmps)
	for counter := range r.layout.IterateCounters(root) {
		usage.HeldAmps = max(usage.HeldAmps, int32(r.getDepot().GetHighestLoad(counter, p)))
		excess := r.getDepot().MeasureCap(counter, unit.Amps(*budget.MaxAmps), p)
		usage.IsEstimate = usage.IsEstimate || excess.ConfirmedAmps < excess.Amps
		if amps := int32(r.getPossibleLoad(counter)); p == report.PresentPeriod && amps > usage.HeldAmps {
			usage.HeldAmps, usage.IsEstimate = amps, true
		}
	}
	if hasUntrustedSteps && usage.FixedAmps > usage.HeldAmps {
		usage.HeldAmps, usage.IsEstimate = usage.FixedAmps, true
	}
	if !r.fitsOnlyBySteps(budget) {
		return usage
	}
	if usage.HeldAmps == *budget.MaxAmps && r.awaitsRelease() {
		return nil
	}
	for counter := range r.layout.IterateCounters(root) {
		usage.HeldAmps = max(usage.HeldAmps, int32(r.ledger.GetReserved(counter)+r.ledger.GetBaseLoad(counter)))
	}
	return usage
}

// raiseToUntrustedLimits counts each silent charger whose clock is not trusted without its steps, as its neighbours' steps do (S14).
// The other depots then make room before the start. It reports whether it has raised any value of fixed.
func (r *Reconciler) raiseToUntrustedLimits(fixed []unit.Amps) (hasRaised bool) {
	for index, amps := range fixed {
		if limitAmps := r.ledger.GetAccount(index).GetExposure(); amps != allocator.NotFixed && limitAmps > amps && r.authority.GetCharger(index).KeepsLimit() {
			fixed[index], hasRaised = limitAmps, true
		}
	}
	return hasRaised
}

// getPossibleLoad returns an upper bound of the present load on a root counter that getHighestLoad may lack, or 0.
func (r *Reconciler) getPossibleLoad(counter int32) (amps unit.Amps) {
	// outlastingLoads has this owner's grants that run past a stale reading, but may lack a predecessor's.
	if r.mayInheritMeteredGrants() {
		amps = min(r.authority.GetStaleSum(counter), r.ledger.GetBound(counter)) + r.policy.BaseLoad.Get(counter)
	}
	// A charger that answers gets a grant within a round trip, for which no other depot should be cut.
	var stepAmps unit.Amps
	for index := range r.layout.IterateChargers(counter) {
		if r.chargers[index].condition == allocation.Silent {
			stepAmps += r.ledger.GetAccount(index).GetUntrustedStepAmps()
		}
	}
	if stepAmps = min(stepAmps, r.ledger.GetDoubtedAmps(counter)); stepAmps > 0 {
		amps = max(amps, r.ledger.GetBound(counter)+stepAmps+r.ledger.GetBaseLoad(counter))
	}
	return amps
}

// mayInheritMeteredGrants reports whether a predecessor's grant that rests on a reading may still be in force.
func (r *Reconciler) mayInheritMeteredGrants() bool {
	return r.clock.GetConfirmedAt().Sub(r.startedAt) < meter.Hold &&
		layout.ContainsIndex(len(r.chargers), func(index int) bool { return r.ledger.GetAccount(index).HasInheritedCurrent() })
}

// fitsOnlyBySteps reports whether a budget without a schedule holds only if the store's clock is right.
// A jump that no owner detects may break a scheduled total, but must move no current of another.
func (r *Reconciler) fitsOnlyBySteps(budget *wire.Rule) bool {
	for counter := range r.layout.IterateCounters(r.layout.Root) {
		if r.ledger.HasUnreleasedSteps(counter) && r.ledger.GetBoundWithoutSteps(counter)+r.ledger.GetBaseLoad(counter) > unit.Amps(*budget.MaxAmps) {
			return !report.HasStart(budget)
		}
	}
	return false
}

// awaitsRelease reports whether a lease has yet to end whose steps have passed. An inherited step is never released, so a fallback above it stays reserved.
func (r *Reconciler) awaitsRelease() bool {
	return layout.ContainsIndex(len(r.chargers), func(index int) bool {
		account := r.ledger.GetAccount(index)
		return account.GetExposure() > max(account.GetSteppedExposure(), account.GetLastingExposure())
	})
}

// hasUnscheduledBudget reports whether any of the depot's totals counts current until it is released, whatever steps have passed.
func (r *Reconciler) hasUnscheduledBudget() bool {
	return slices.ContainsFunc(r.totals.budgetIDs, func(id string) bool {
		budget := r.policy.GetRule(id)
		return budget != nil && !report.HasStart(budget)
	})
}
