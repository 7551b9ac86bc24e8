package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// planIntervalPerRule is about twenty times what a plan costs for each rule or charger, so
// that a stream of changes among very many scheduled rules takes little of the depot's time.
const planIntervalPerRule = 20 * time.Microsecond

// scheduleState is the reconciler's knowledge of the scheduled rules.
type scheduleState struct {
	timeZone string
	calendar schedule.Calendar
	rules    schedule.Rules
	// plan is nil until the store's clock is known.
	plan *schedule.Plan
	// planner is for the near horizons, and is created with the first.
	planner      *allocation.Planner
	isStale      bool
	nextPlanAt   unit.Instant
	needsTargets bool
	// Before nextSharedPlanAt, only the passage of time or a scheduled safety rule causes a plan.
	nextSharedPlanAt unit.Instant
	hasNewSafetyRule bool
	// plannedAt and plannedTime are the owner's and the store's clock at the latest plan.
	plannedAt   unit.Instant
	plannedTime unit.StoreTime
}

func newScheduleState(timeZone string, scheduled schedule.Rules) scheduleState {
	location, _ := time.LoadLocation(timeZone) // Calendar allows for nil.
	return scheduleState{
		timeZone: timeZone, calendar: schedule.Calendar{Location: location}, rules: scheduled,
		isStale: true, nextPlanAt: unit.DistantPast, nextSharedPlanAt: unit.DistantPast,
	}
}

func (s *scheduleState) listHorizons() []*schedule.Horizon {
	if s.plan == nil {
		return nil
	}
	return s.plan.Horizons
}

func (s *scheduleState) hasHorizons() bool {
	return len(s.listHorizons()) > 0
}

// updateSchedule follows an update that removes deletedIDs from the active rules.
func (r *Reconciler) updateSchedule(update *wire.DepotUpdate, deletedIDs []string) {
	s := &r.schedule
	s.hasNewSafetyRule = s.hasNewSafetyRule || slices.ContainsFunc(update.ScheduledRules, (*wire.Rule).IsSafety)
	started, hasChanged := r.changeScheduledRules(update)
	s.isStale = s.isStale || hasChanged
	for _, rule := range started {
		if rule.IsBudget() {
			r.history.QueueStartedBudget(rule)
		}
	}
	if s.hasHorizons() && s.plan.IsNear() {
		mayEnd := func(rule *wire.Rule) bool { return rule.EndUnixMicros != nil || rule.Daily != nil }
		s.isStale = s.isStale || slices.ContainsFunc(update.PutRules, mayEnd)
		r.needsAllocation = !s.isStale && s.plan.ApplyActiveRules(update.PutRules, deletedIDs) || r.needsAllocation
	}
}

// handleClockReading serves the chargers whose steps a correction of the store's clock has made late. reading may be nil.
func (r *Reconciler) handleClockReading(reading *wire.ClockReading) {
	jumpSum := r.clock.GetJumpSum()
	if r.clock.HandleReading(reading); r.clock.GetJumpSum() == jumpSum {
		return
	}
	for index := range r.chargers {
		if len(r.ledger.GetAccount(index).GetCeiling().Steps) > 0 {
			r.dirty.Add(index)
		}
	}
}

// updatePlan rebuilds the horizons if that is due, and reports whether they may have changed.
func (r *Reconciler) updatePlan(now unit.Instant) (hasNewHorizons bool) {
	s, clock := &r.schedule, r.clock
	if !clock.IsKnown() {
		return false
	}
	storeTime := r.getScheduleTime()
	isOutdated := s.plan != nil && (storeTime >= s.plan.ValidUntil || storeTime < s.plan.ValidFrom)
	if !s.isStale && !isOutdated {
		return false
	}
	// The intervals run on both clocks. Otherwise an owner whose clock has stopped would never release a scheduled budget.
	latest := now
	if s.plan != nil {
		latest = max(now, s.plannedAt.Add(storeTime.Sub(s.plannedTime)))
	}
	if latest < s.nextPlanAt || !isOutdated && !s.hasNewSafetyRule && latest < s.nextSharedPlanAt {
		return false
	}
	s.plannedAt, s.plannedTime = now, clock.GetStoreTime(now)
	s.nextSharedPlanAt, s.hasNewSafetyRule = now.Add(r.getSharedPlanInterval()), false
	hadHorizons := s.hasHorizons() || s.plan == nil
	s.plan = schedule.NewPlan(r.layout, r.policy, s.rules, s.calendar, storeTime)
	s.isStale, r.charging.isOutdated = false, true
	s.nextPlanAt = now.Add(time.Duration(s.rules.GetCount()) * planIntervalPerRule)
	if !hadHorizons && !s.hasHorizons() {
		return false
	}
	s.nextPlanAt = s.nextPlanAt.Add(time.Duration(len(r.chargers)) * planIntervalPerRule)
	return true
}

// setHorizons gives the authority those of the plan and of the readings.
func (r *Reconciler) setHorizons() {
	var horizons []*authority.Horizon
	isMetered := r.meters.horizon != nil
	if isMetered {
		horizons = append(horizons, r.meters.horizon)
	}
	for _, h := range r.schedule.listHorizons() {
		if horizons = append(horizons, &h.Horizon); isMetered {
			horizons = append(horizons, &h.AfterReadings)
		}
	}
	r.authority.SetHorizons(horizons)
	for index := range r.chargers {
		r.dirty.Add(index)
	}
	r.schedule.needsTargets, r.needsAllocation = true, true
}

// updateStepTargets divides the caps of each scheduled horizon.
func (r *Reconciler) updateStepTargets() {
	s := &r.schedule
	if !s.hasHorizons() || !s.needsTargets && !s.plan.IsNear() {
		return
	}
	s.needsTargets = false
	loads, targets := make([]allocation.Load, len(r.chargers)), make([]unit.Amps, len(r.chargers))
	previous := slices.Repeat([]unit.Amps{unit.Unlimited}, len(r.chargers))
	for _, h := range s.plan.Horizons {
		for index := range loads {
			loads[index] = allocation.Load{Condition: r.chargers[index].condition, IsRunning: r.isRunning(index)}
			if l, account := &loads[index], r.ledger.GetAccount(index); l.Condition == allocation.Silent {
				l.ExposureAmps, l.WorstCaseAmps = account.GetDelayedExposureAt(h.From), account.GetDelayedExposureAt(h.AfterReadings.From)
				// As in appendLoads, a disconnect takes from no neighbor the current from which a vehicle is settling.
				if l.FixedAmps = account.GetStandingAt(h.From); r.isFrozen && account.IsEstimate() {
					l.FixedAmps = min(l.FixedAmps, r.getKeptLimit(index))
				}
				// A clock that is not trusted may miss its step, so the others make room for the limit before it.
				if h.IsNear && r.authority.GetCharger(index).KeepsLimit() {
					l.ExposureAmps, l.WorstCaseAmps, l.FixedAmps = account.GetExposure(), account.GetExposure(), account.GetStandingLimit()
				}
			}
		}
		if h.IsNear {
			if s.planner == nil {
				s.planner = allocation.NewPlanner(r.layout, r.demands, r.isFast)
				s.planner.Order = r.planner.Order
			}
			h.Policy.SetBaseLoad(r.policy.BaseLoad, r.policy.WorstBaseLoad)
			s.planner.Allocate(r.getStepLimits(h), loads)
			r.keepVehiclesUntilDivision(s.planner, h.Policy, func(p *allocation.Planner, relaxed *policy.Policy) {
				p.Allocate(s.plan.GetLimits(h, relaxed), loads)
				r.stopVehiclesOnReadings(p, h)
			})
			r.lowerStepsForLateChargers(h, loads)
			r.addStepStandby(s.planner, h)
			r.setStepTargets(&h.Horizon, s.planner.Targets, previous)
			r.setStepTargets(&h.AfterReadings, s.planner.GetWorstCaseTargets(), previous)
		} else {
			s.plan.DivideFallbacks(h, r.policy.WorstBaseLoad, r.listFixedFallbacks(loads, previous), previous, targets)
			r.addStepShares(h, previous, targets)
			r.setStepTargets(&h.Horizon, targets, previous)
			r.setStepTargets(&h.AfterReadings, targets, previous)
		}
		previous = h.Targets
	}
}

// lowerStepsForLateChargers is lowerPromptChargers for the planner's targets at a start. If a late charger
// still holds the step ceiling that a vehicle needs, the others make room for that vehicle.
func (r *Reconciler) lowerStepsForLateChargers(h *schedule.Horizon, loads []allocation.Load) {
	isLate := func(index int) bool {
		return loads[index].Condition == allocation.Lagging && r.chargers[index].progress.GetState() == delivery.Late
	}
	if !layout.ContainsIndex(len(loads), isLate) {
		return
	}
	p, startLoads := r.schedule.planner, slices.Clone(loads)
	for index, l := range loads {
		ceiling := r.ledger.GetAccount(index).GetCeiling()
		switch amps := ceiling.GetAmpsAt(h.From, unit.DistantPast); {
		case isLate(index):
			startLoads[index].ExposureAmps = amps
		case l.Condition != allocation.Silent:
			startLoads[index] = allocation.Load{IsRunning: r.demands[index].MaxAmps > 0 && amps >= p.GetLowerAmps(index)}
		}
	}
	lowered := slices.Clone(p.Targets)
	p.LowerPromptChargers(r.getStepLimits(h), startLoads, lowered)
	for index, amps := range lowered {
		// A vehicle for which there is no room yet keeps its target, since the late charger may still answer.
		if amps > 0 || r.demands[index].MaxAmps == 0 {
			p.Targets[index] = amps
		}
	}
}

// getStepLimits returns the limits from a near horizon on. A cap that holds now needs no step,
// even if the inherited ceilings of silent chargers seem to leave no room under it.
func (r *Reconciler) getStepLimits(h *schedule.Horizon) *policy.Limits {
	limits := r.schedule.plan.GetLimits(h, h.Policy)
	for _, counter := range r.frozenCounters {
		if limits.Caps[counter] == r.policy.Caps[counter] {
			allocation.FreezeCounter(r.layout, limits, counter, r.getKeptLimit)
		}
	}
	return limits
}

// listFixedFallbacks returns what the chargers that cannot be told of a distant start keep at it.
// Firmware without steps keeps its fallback until the start is near.
func (r *Reconciler) listFixedFallbacks(loads []allocation.Load, previous []unit.Amps) []unit.Amps {
	fixed := slices.Repeat([]unit.Amps{allocator.NotFixed}, len(loads))
	for index, l := range loads {
		switch {
		case l.Condition == allocation.Silent:
			fixed[index] = l.WorstCaseAmps
		case r.layout.Chargers[index].HasDynamicFallback:
			fixed[index] = 0 // addStepShares divides what the others leave.
		case r.chargers[index].lacksSteps:
			fixed[index] = min(r.layout.Chargers[index].FallbackAmps, previous[index])
		}
	}
	return fixed
}
