package totals

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

const (
	// A scheduled total follows demand from divisionLead before the first of its owners does. They all do from
	// minNearDuration before the start, when a lease can reach it.
	minNearDuration = 45 * time.Second
	divisionLead    = 5 * time.Second
	// scheduledDivisionInterval lets a scheduled total notice a new UTC offset.
	scheduledDivisionInterval = 10 * time.Second
)

// BudgetPlan is one division of all totals. They are divided together, so that none
// keeps current for a depot which another total limits.
type BudgetPlan struct {
	// limits has one entry for each total_max_amps and each total_max_watts.
	limits  division.Free
	Entries []BudgetEntry
	// nextMicros is when the passing of time alone may change the plan.
	nextMicros int64
}

// BudgetEntry is one budget in a plan.
type BudgetEntry struct {
	Total   *Total
	Budget  *wire.Budget
	weights []division.Weight
	// claim is shared by all active budgets of the depot.
	claim *division.Claim
	// GoalAmps is the claim's share and a part of what no depot asks for.
	GoalAmps int32
	// isJoining is set for the first budget of a depot whose current no other depot counts.
	isJoining bool
	// isOffline is set if the depot's site is in an outage.
	isOffline bool
	// isDistant is set for a scheduled budget that does not follow demand yet.
	isDistant bool
	// maxGoalAmps is the most that spare current may raise GoalAmps to.
	maxGoalAmps int32
	// uncontrolledAmps is the part of the depot's fixed current that no budget changes.
	uncontrolledAmps int32
	// isFirstDivision is set while migrate.FirstDivision is replayed.
	isFirstDivision bool
}

// PlanBudgets computes the goal of each budget.
func (v *Divider) PlanBudgets(list []*Total) *BudgetPlan {
	return v.planBudgetsBy(list, v.newDepotEstimate)
}

func (v *Divider) planBudgetsBy(list []*Total, newEstimate func(*fleet.Depot) *depotEstimate) *BudgetPlan {
	plan, isFirstDivision := &BudgetPlan{nextMicros: rulebook.Never}, v.Fleet.IsReplaying(migrate.FirstDivision)
	var claims []*division.Claim
	hasPreviousAmps := map[*division.Claim]bool{}
	// closureExcuses has the least that any budget of a claim excuses.
	closureExcuses := map[*division.Claim]int32{}
	activeClaims, estimates := map[string]*division.Claim{}, map[string]*depotEstimate{}
	for _, total := range list {
		firstLimit, schedule, demandLead := len(plan.limits), total.Rule.GetSchedule(), v.getDemandLead(total)
		limits, firstEntry := v.newTotalLimits(total), len(plan.Entries)
		plan.limits = limits.appendLimits(plan.limits)
		for _, budget := range total.Budgets {
			depot := estimates[budget.DepotId]
			if depot == nil {
				depot = newEstimate(v.Fleet.Depots[budget.DepotId])
				estimates[depot.ID] = depot
			}
			depot.estimateBudget(budget)
			claim, isDistant := activeClaims[depot.ID], false
			switch {
			case depot.isOffline:
				claim, plan.nextMicros = depot.newOfflineClaim(budget), min(plan.nextMicros, depot.nextMicros)
			case budget.IsScheduled:
				startMicros := schedule.FindNextBoundary(v.Rules.Clock.UnixMicros, v.Rules.GetUTCOffset(depot.Depot))
				// Only the owner knows of a change of the UTC offset before the start.
				if budget.HeldFromUnixMicros > v.Rules.Clock.UnixMicros-divisionLead.Microseconds() && !v.Fleet.IsReplaying(migrate.SecondDivision) {
					startMicros = min(startMicros, budget.HeldFromUnixMicros)
				}
				isDistant = !plan.checkNearStart(v.Rules.Clock.UnixMicros, startMicros-demandLead.Microseconds())
				claim = depot.newClaim(budget, !isDistant)
			case claim == nil:
				claim = depot.newClaim(budget, true)
				activeClaims[depot.ID] = claim
			case budget.HeldFromUnixMicros != 0 && !isFirstDivision:
				// The budget has just started. The reports on the others still count silent chargers without their steps.
				claim.StageAmps = depot.newClaim(budget, true).StageAmps
			}
			depot.excuseEstimates(claim, budget)
			if amps := depot.updateClosedSiteAmps(claim, budget); amps > 0 && len(claim.Weights) == 0 || amps < closureExcuses[claim] {
				closureExcuses[claim] = amps
			}
			if len(claim.Weights) == 0 {
				claims, claim.AlwaysTakesFixed, claim.CannotRise = append(claims, claim), !isFirstDivision, !isFirstDivision && v.Host.IsDepotUnconfirmed(depot.ID)
				claim.KeepsOnlyMinimums = !v.Fleet.IsReplaying(migrate.SecondDivision) && !claim.CannotRise
				claim.IsFromBackup = claim.CannotRise && budget.ReportedVersion == 0
			}
			weights := limits.listWeights(depot.Depot, firstLimit)
			claim.Weights = append(claim.Weights, weights...)
			plan.limits.Take(weights, -min(budget.DuplicateAmps, budget.HeldAmps))
			// A new total's budget of 0 A says nothing about which vehicles run.
			previousAmps := *cmp.Or(budget.PendingShareAmps, &budget.Amps)
			switch isNew := budget.RaisedVersion == 0 && !v.Fleet.IsReplaying(migrate.SecondDivision); {
			case isNew:
			case hasPreviousAmps[claim]:
				claim.PreviousAmps = min(claim.PreviousAmps, previousAmps)
			default:
				claim.PreviousAmps, hasPreviousAmps[claim] = previousAmps, true
			}
			isJoining := budget.RaisedVersion == 0 && !depot.Loads.HasForeignSlots
			uncontrolledAmps := int32(0)
			if budget.FixedAmps > budget.Amps && !depot.isOffline && !v.Fleet.IsReplaying(migrate.UncontrolledLoadsFreezeBudgets) {
				uncontrolledAmps = min(depot.SumUncontrolledAmps(), budget.FixedAmps)
			}
			plan.Entries = append(plan.Entries, BudgetEntry{
				Total: total, Budget: budget, weights: weights, claim: claim, maxGoalAmps: topology.MaxCircuitAmps, uncontrolledAmps: uncontrolledAmps,
				isJoining: isJoining, isOffline: depot.isOffline, isDistant: isDistant, isFirstDivision: isFirstDivision,
			})
		}
		v.reserveSiteParts(plan.limits, plan.Entries[firstEntry:])
	}
	for _, claim := range claims {
		claim.UnconfirmedAmps = max(claim.UnconfirmedAmps, closureExcuses[claim])
	}
	spare := append(division.Free(nil), plan.limits...)
	if !v.Fleet.IsReplaying(migrate.NoKeptAmps) {
		division.DivideExcused(spare, claims)
	}
	division.Divide(spare, claims)
	for index := range plan.Entries {
		entry := &plan.Entries[index]
		if entry.isOffline || v.Fleet.GetSummary(entry.Budget.DepotId) == nil {
			entry.GoalAmps = entry.claim.ShareAmps
			continue
		}
		entry.setGoal(spare.GetHeadroom(entry.weights) / int32(len(entry.Total.Budgets)))
		// A clamped report has all that the depot holds as its fixed current, so each division would add more spare current to it.
		if entry.Budget.IsUnproven && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
			entry.GoalAmps = min(entry.GoalAmps, max(entry.claim.ShareAmps, entry.Budget.Amps))
		}
	}
	return plan
}

// getDemandLead returns the time before its start from which a scheduled total follows demand. That is the
// same for all its depots, or the fallbacks of one would take the current that another's vehicles need.
func (v *Divider) getDemandLead(total *Total) time.Duration {
	nearDuration := minNearDuration
	for _, budget := range total.Budgets {
		if budget.IsScheduled {
			nearDuration = max(nearDuration, time.Duration(v.Fleet.Depots[budget.DepotId].Demand.GetNearSeconds())*time.Second)
		}
	}
	return nearDuration + divisionLead
}

// checkNearStart also notes when the answer changes.
func (p *BudgetPlan) checkNearStart(nowMicros, nearMicros int64) (isNear bool) {
	if isNear = nowMicros >= nearMicros; !isNear {
		p.nextMicros = min(p.nextMicros, nearMicros)
	}
	p.nextMicros = min(p.nextMicros, nowMicros+scheduledDivisionInterval.Microseconds())
	return isNear
}

// setGoal adds a part of spareAmps to the share, so that an arriving vehicle rarely waits
// for a division. Within a margin the budget stays, or each arrival would change all of them.
func (e *BudgetEntry) setGoal(spareAmps int32) {
	// The fixed currents exceed the total, and a low reading would pass this share on to chargers. So the goal is 0 A.
	if e.Budget.MaxBaseLoadAmps > 0 && e.claim.ShareAmps < e.claim.StageAmps[division.StageFixed] {
		return
	}
	addSpare := func(amps int32) int32 {
		return min(e.claim.ShareAmps+amps, max(e.claim.ShareAmps, e.maxGoalAmps), topology.MaxCircuitAmps)
	}
	e.GoalAmps = e.Budget.Amps
	if e.GoalAmps < addSpare(spareAmps/2) || e.GoalAmps > addSpare(spareAmps) {
		e.GoalAmps = addSpare(spareAmps - spareAmps/4)
	}
}

// appendLimits has the order of listWeights.
func appendLimits(limits division.Free, rule *wire.Rule) division.Free {
	for _, limit := range []*int32{rule.TotalMaxAmps, rule.TotalMaxWatts} {
		if limit != nil {
			limits = append(limits, int64(*limit))
		}
	}
	return limits
}

// divideTotals moves each budget as far towards its goal as is safe, and sends those that change.
func (v *Divider) divideTotals() {
	v.unmarkHeldTotals()
	v.withdrawOfflineReports()
	undeferredAmps := v.listUndeferredAmps()
	plan := v.PlanBudgets(v.Table.List)
	v.Table.dueMicros = plan.nextMicros
	free := plan.limits
	for _, entry := range plan.Entries {
		free.Take(entry.weights, entry.Budget.HeldAmps)
	}
	previousAmps := make([]int32, len(plan.Entries))
	for index, entry := range plan.Entries {
		previousAmps[index] = entry.Budget.Amps
		entry.Budget.Amps = min(entry.Budget.Amps, entry.GoalAmps)
		entry.raiseBudget(free, min(entry.claim.ShareAmps, entry.GoalAmps))
	}
	revision := *v.Revision + 1
	for index, entry := range plan.Entries {
		budget := entry.Budget
		// A joining depot needs its share to keep its vehicles. More would let an arrival exceed a total that a slow charger elsewhere still fills.
		entry.isJoining = entry.isJoining && (budget.IsScheduled || v.Fleet.IsReplaying(migrate.SpareCurrentForJoiningDepots))
		entry.raiseBudget(free, entry.GoalAmps)
		fitsMinimums, availableAmps := entry.describeMinimums()
		isExceeded := free.GetHeadroom(entry.weights) < 0
		// Once the total holds, the rest of a depot's cut only serves other depots, and must stop no vehicle to be sooner (P8).
		losesUrgency := !entry.isFirstDivision && budget.IsEnforcing && !isExceeded && budget.HeldAmps > budget.Amps
		isUnchanged := budget.Amps == previousAmps[index] && budget.FitsMinimums == fitsMinimums && budget.AvailableAmps == availableAmps
		if !v.Fleet.IsReplaying(migrate.NoKeptAmps) {
			isUnchanged = !entry.updateKeptAmps(fitsMinimums) && isUnchanged
		}
		isUnchanged = !updateUndeferredAmps(budget, undeferredAmps, index) && isUnchanged
		if isUnchanged && budget.Version != 0 && !losesUrgency {
			continue
		}
		budget.FitsMinimums, budget.AvailableAmps = fitsMinimums, availableAmps
		if budget.Amps > previousAmps[index] || budget.RaisedVersion == 0 {
			budget.RaisedVersion = revision
		}
		if !entry.isFirstDivision && budget.Amps < previousAmps[index] && budget.ReportedVersion == 0 {
			v.Table.scheduleDivision() // The next estimate releases current without a report.
		}
		budget.Version, budget.IsEnforcing = revision, isExceeded
		v.Host.SendBudget(revision, entry.Total, budget, GetBudgetPhase(budget))
	}
}

// describeMinimums returns the FitsMinimums and AvailableAmps of a budget that has its new Amps.
func (e *BudgetEntry) describeMinimums() (fitsMinimums bool, availableAmps int32) {
	// A scheduled total has time for a second division, which goes by reports and not by stored ceilings.
	// So has a site that returns from an outage, whose present demand is unknown.
	isProvisional := e.Budget.IsScheduled && e.Budget.ReportedVersion == 0 || e.isOffline
	// Beside fixed currents that exceed the total, the budget may never reach its goal.
	isServed := e.GoalAmps >= e.claim.StageAmps[division.StageMinimum] && !e.claim.IsOverloaded
	switch {
	case e.isFirstDivision:
		return false, 0
	case isProvisional || isServed || e.claim.FitsMinimums():
		return true, 0
	case e.claim.AvailableAmps <= e.Budget.Amps: // Under a deep total, each change of demand would otherwise resend all budgets.
		return false, 0
	}
	return false, e.claim.AvailableAmps
}

// updateKeptAmps follows the raises of a budget. Its share may wait for another depot's cut, or for an answer that shows what a charger draws.
func (e *BudgetEntry) updateKeptAmps(fitsMinimums bool) (hasChanged bool) {
	budget, keptAmps := e.Budget, int32(0)
	if budget.PendingShareAmps = nil; !budget.IsScheduled && !e.isOffline {
		if budget.PendingShareAmps = e.claim.ExcusedShareAmps; budget.PendingShareAmps == nil && budget.Amps < min(e.claim.ShareAmps, e.GoalAmps) {
			budget.PendingShareAmps = new(e.claim.ShareAmps)
		}
		// A cap below the fixed current admits no vehicle, but a low reading would pass it on to one.
		amps := e.claim.GetMinimumsCap()
		// Beside confirmed fixed currents that exceed the total, the budget may never reach its share, so nothing would end the wait.
		mayReachShare := !e.claim.IsOverloaded || e.claim.ExcusedShareAmps != nil
		if neededAmps := min(amps, e.claim.StageAmps[division.StageMinimum]); mayReachShare && !fitsMinimums && neededAmps > budget.Amps && amps >= e.claim.StageAmps[division.StageFixed] {
			keptAmps = neededAmps
		}
	}
	hasChanged, budget.KeptAmps = budget.KeptAmps != keptAmps, keptAmps
	return hasChanged
}

// raiseBudget raises the budget towards amps, within what the depot holds and what is free.
func (e *BudgetEntry) raiseBudget(free division.Free, amps int32) {
	budget := e.Budget
	// If increases followed each other faster than reports arrive, every report would be too late.
	if amps <= budget.Amps || budget.ReportedVersion < budget.RaisedVersion {
		return
	}
	// While the total is exceeded, a depot may use only what the others' holdings leave of it. A joining
	// depot may use all that it holds, because a first budget of 0 A would stop its vehicles.
	// A budget within uncontrolledAmps raises no exposure, and only changes the limits that those chargers are sent.
	headroomAmps := free.GetHeadroom(e.weights)
	if headroomAmps < 0 && !e.isJoining {
		amps = min(amps, max(free.GetHeadroomWithout(e.weights, budget.HeldAmps), e.uncontrolledAmps))
		if amps <= budget.Amps || e.isFirstDivision {
			return
		}
	}
	addedAmps := max(min(amps-budget.HeldAmps, headroomAmps), 0)
	free.Take(e.weights, addedAmps)
	budget.HeldAmps += addedAmps
	budget.Amps = min(amps, budget.HeldAmps)
}
