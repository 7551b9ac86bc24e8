package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const (
	// A scheduled total follows demand from divisionLead before the first of its owners does. They all do from
	// minNearDuration before the start, when a lease can reach it.
	minNearDuration = 45 * time.Second
	divisionLead    = 5 * time.Second
	// scheduledDivisionInterval lets a scheduled total notice a new UTC offset.
	scheduledDivisionInterval = 10 * time.Second
)

// budgetPlan is one division of all totals. They are divided together, so that none
// keeps current for a depot which another total limits.
type budgetPlan struct {
	// limits has one entry for each total_max_amps and each total_max_watts.
	limits  division.Free
	entries []budgetEntry
	// nextMicros is when the passing of time alone may change the plan.
	nextMicros int64
}

type budgetEntry struct {
	total   *total
	budget  *wire.Budget
	weights []division.Weight
	// claim is shared by all active budgets of the depot.
	claim *division.Claim
	// goalAmps is the claim's share and a part of what no depot asks for.
	goalAmps int32
	// isJoining is set for the first budget of a depot whose current no other depot counts.
	isJoining bool
	// isFirstDivision is set while migrate.FirstDivision is replayed.
	isFirstDivision bool
}

func (s *State) planBudgets(totals []*total) *budgetPlan {
	return s.planBudgetsBy(totals, s.newDepotEstimate)
}

func (s *State) planBudgetsBy(totals []*total, newEstimate func(*depot) *depotEstimate) *budgetPlan {
	plan, isFirstDivision := &budgetPlan{nextMicros: never}, s.isReplaying(migrate.FirstDivision)
	var claims []*division.Claim
	hasPreviousAmps := map[*division.Claim]bool{}
	activeClaims, estimates := map[string]*division.Claim{}, map[string]*depotEstimate{}
	for _, total := range totals {
		firstLimit, schedule, demandLead := len(plan.limits), total.rule.GetSchedule(), s.getDemandLead(total)
		limits := s.newTotalLimits(total)
		plan.limits = limits.appendLimits(plan.limits)
		for _, budget := range total.budgets {
			depot := estimates[budget.DepotId]
			if depot == nil {
				depot = newEstimate(s.depots[budget.DepotId])
				estimates[depot.id] = depot
			}
			depot.estimateBudget(budget)
			claim := activeClaims[depot.id]
			switch {
			case budget.IsScheduled:
				startMicros := schedule.FindNextBoundary(s.clock.unixMicros, s.getUTCOffset(depot.depot))
				// Only the owner knows of a change of the UTC offset before the start.
				if budget.HeldFromUnixMicros > s.clock.unixMicros-divisionLead.Microseconds() && !s.isReplaying(migrate.SecondDivision) {
					startMicros = min(startMicros, budget.HeldFromUnixMicros)
				}
				claim = depot.newClaim(budget, plan.checkNearStart(s.clock.unixMicros, startMicros-demandLead.Microseconds()))
			case claim == nil:
				claim = depot.newClaim(budget, true)
				activeClaims[depot.id] = claim
			case budget.HeldFromUnixMicros != 0 && !isFirstDivision:
				// The budget has just started. The reports on the others still count silent chargers without their steps.
				claim.StageAmps = depot.newClaim(budget, true).StageAmps
			}
			depot.excuseEstimates(claim, budget)
			if len(claim.Weights) == 0 {
				claims, claim.AlwaysTakesFixed, claim.CannotRise = append(claims, claim), !isFirstDivision, !isFirstDivision && s.isDepotUnconfirmed(depot.id)
				claim.KeepsOnlyMinimums = !s.isReplaying(migrate.SecondDivision) && !claim.CannotRise
				claim.IsFromBackup = claim.CannotRise && budget.ReportedVersion == 0
			}
			weights := limits.listWeights(depot.depot, firstLimit)
			claim.Weights = append(claim.Weights, weights...)
			plan.limits.Take(weights, -min(budget.DuplicateAmps, budget.HeldAmps))
			// A new total's budget of 0 A says nothing about which vehicles run.
			switch isNew := budget.RaisedVersion == 0 && !s.isReplaying(migrate.SecondDivision); {
			case isNew:
			case hasPreviousAmps[claim]:
				claim.PreviousAmps = min(claim.PreviousAmps, budget.Amps)
			default:
				claim.PreviousAmps, hasPreviousAmps[claim] = budget.Amps, true
			}
			isJoining := budget.RaisedVersion == 0 && !depot.loads.hasForeignSlots
			plan.entries = append(plan.entries, budgetEntry{total: total, budget: budget, weights: weights, claim: claim, isJoining: isJoining, isFirstDivision: isFirstDivision})
		}
	}
	spare := append(division.Free(nil), plan.limits...)
	division.Divide(spare, claims)
	for index := range plan.entries {
		entry := &plan.entries[index]
		if s.getSummary(entry.budget.DepotId) == nil {
			entry.goalAmps = entry.claim.ShareAmps
			continue
		}
		entry.setGoal(spare.GetHeadroom(entry.weights) / int32(len(entry.total.budgets)))
	}
	return plan
}

// getDemandLead returns the time before its start from which a scheduled total follows demand. That is the
// same for all its depots, or the fallbacks of one would take the current that another's vehicles need.
func (s *State) getDemandLead(total *total) time.Duration {
	nearDuration := minNearDuration
	for _, budget := range total.budgets {
		if budget.IsScheduled {
			nearDuration = max(nearDuration, time.Duration(s.depots[budget.DepotId].demand.GetNearSeconds())*time.Second)
		}
	}
	return nearDuration + divisionLead
}

// checkNearStart also notes when the answer changes.
func (p *budgetPlan) checkNearStart(nowMicros, nearMicros int64) (isNear bool) {
	if isNear = nowMicros >= nearMicros; !isNear {
		p.nextMicros = min(p.nextMicros, nearMicros)
	}
	p.nextMicros = min(p.nextMicros, nowMicros+scheduledDivisionInterval.Microseconds())
	return isNear
}

// setGoal adds a part of spareAmps to the share, so that an arriving vehicle rarely waits
// for a division. Within a margin the budget stays, or each arrival would change all of them.
func (e *budgetEntry) setGoal(spareAmps int32) {
	// The fixed currents exceed the total, and a low reading would pass this share on to chargers. So the goal is 0 A.
	if e.budget.MaxBaseLoadAmps > 0 && e.claim.ShareAmps < e.claim.StageAmps[division.StageFixed] {
		return
	}
	addSpare := func(amps int32) int32 { return min(e.claim.ShareAmps+amps, topology.MaxCircuitAmps) }
	e.goalAmps = e.budget.Amps
	if e.goalAmps < addSpare(spareAmps/2) || e.goalAmps > addSpare(spareAmps) {
		e.goalAmps = addSpare(spareAmps - spareAmps/4)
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

func (d *depot) listWeights(rule *wire.Rule, firstLimit int) (weights []division.Weight) {
	if rule.TotalMaxAmps != nil {
		weights = append(weights, division.Weight{LimitIndex: firstLimit, UnitsPerAmp: 1})
	}
	if rule.TotalMaxWatts != nil {
		weights = append(weights, division.Weight{LimitIndex: firstLimit + len(weights), UnitsPerAmp: int64(rules.GetWattsPerAmp(d.loads.voltage))})
	}
	return weights
}

// divideTotals moves each budget as far towards its goal as is safe, and sends those that change.
func (s *State) divideTotals() {
	s.unmarkHeldTotals()
	undeferredAmps := s.listUndeferredAmps()
	plan := s.planBudgets(s.totals.list)
	s.totals.dueMicros = plan.nextMicros
	free := plan.limits
	for _, entry := range plan.entries {
		free.Take(entry.weights, entry.budget.HeldAmps)
	}
	previousAmps := make([]int32, len(plan.entries))
	for index, entry := range plan.entries {
		previousAmps[index] = entry.budget.Amps
		entry.budget.Amps = min(entry.budget.Amps, entry.goalAmps)
		entry.raiseBudget(free, min(entry.claim.ShareAmps, entry.goalAmps))
	}
	revision := s.revision + 1
	for index, entry := range plan.entries {
		budget := entry.budget
		entry.raiseBudget(free, entry.goalAmps)
		fitsMinimums, availableAmps := entry.describeMinimums()
		isExceeded := free.GetHeadroom(entry.weights) < 0
		// Once the total holds, the rest of a depot's cut only serves other depots, and must stop no vehicle to be sooner (P8).
		losesUrgency := !entry.isFirstDivision && budget.IsEnforcing && !isExceeded && budget.HeldAmps > budget.Amps
		isUnchanged := budget.Amps == previousAmps[index] && budget.FitsMinimums == fitsMinimums && budget.AvailableAmps == availableAmps
		isUnchanged = !updateUndeferredAmps(budget, undeferredAmps, index) && isUnchanged
		if isUnchanged && budget.Version != 0 && !losesUrgency {
			continue
		}
		budget.FitsMinimums, budget.AvailableAmps = fitsMinimums, availableAmps
		if budget.Amps > previousAmps[index] || budget.RaisedVersion == 0 {
			budget.RaisedVersion = revision
		}
		if !entry.isFirstDivision && budget.Amps < previousAmps[index] && budget.ReportedVersion == 0 {
			s.totals.scheduleDivision() // The next estimate releases current without a report.
		}
		budget.Version, budget.IsEnforcing = revision, isExceeded
		s.sendBudget(revision, entry.total, budget, getBudgetPhase(budget))
	}
}

// describeMinimums returns the FitsMinimums and AvailableAmps of a budget that has its new Amps.
func (e *budgetEntry) describeMinimums() (fitsMinimums bool, availableAmps int32) {
	// A scheduled total has time for a second division, which goes by reports and not by stored ceilings.
	isProvisional := e.budget.IsScheduled && e.budget.ReportedVersion == 0
	// Beside fixed currents that exceed the total, the budget may never reach its goal.
	isServed := e.goalAmps >= e.claim.StageAmps[division.StageMinimum] && !e.claim.IsOverloaded
	switch {
	case e.isFirstDivision:
		return false, 0
	case isProvisional || isServed || e.claim.FitsMinimums():
		return true, 0
	case e.claim.AvailableAmps <= e.budget.Amps: // Under a deep total, each change of demand would otherwise resend all budgets.
		return false, 0
	}
	return false, e.claim.AvailableAmps
}

// raiseBudget raises the budget towards amps, within what the depot holds and what is free.
func (e *budgetEntry) raiseBudget(free division.Free, amps int32) {
	budget := e.budget
	// If increases followed each other faster than reports arrive, every report would be too late.
	if amps <= budget.Amps || budget.ReportedVersion < budget.RaisedVersion {
		return
	}
	// While the total is exceeded, a depot may use only what the others' holdings leave of it. A joining
	// depot may use all that it holds, because a first budget of 0 A would stop its vehicles.
	headroomAmps := free.GetHeadroom(e.weights)
	if headroomAmps < 0 && !e.isJoining {
		amps = min(amps, free.GetHeadroomWithout(e.weights, budget.HeldAmps))
		if amps <= budget.Amps || e.isFirstDivision {
			return
		}
	}
	addedAmps := max(min(amps-budget.HeldAmps, headroomAmps), 0)
	free.Take(e.weights, addedAmps)
	budget.HeldAmps += addedAmps
	budget.Amps = min(amps, budget.HeldAmps)
}
