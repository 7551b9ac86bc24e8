package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// maxAwaitedStepDelay is how late a clock jump may make a silent charger's step before vehicles are
// paused for it. A cap outside the safety tier waits as long for a slow charger's cut (P8).
const maxAwaitedStepDelay = 11 * time.Second

// reallocate recomputes the targets for now and for each horizon, and marks the chargers that it affects.
func (r *Reconciler) reallocate() {
	p := r.planner
	r.dependsOnExposure, r.isFrozen, r.totals.keepsVehicles = false, false, false
	r.frozenCounters = nil
	r.allocatePresent(p, r.policy)
	r.keepVehiclesUntilDivision(p, r.policy, r.allocatePresent)
	r.addPresentStandby()
	for index, amps := range p.Targets {
		// A new safety rule may promote a cut that is still in a lower lane.
		if amps != r.targets[index] || r.hasNewSafetyRule && amps < r.ledger.GetAccount(index).GetExposure() {
			r.targets[index] = amps
			r.dirty.Add(index)
		}
	}
	if h := r.meters.horizon; h != nil {
		r.setStepTargets(h, p.GetWorstCaseTargets(), nil)
	}
	r.updateStepTargets()
	r.totals.demand = nil
	r.needsAllocation, r.hasNewSafetyRule = false, false
}

// allocatePresent sets the targets for now. It never stops a running vehicle for an increase that the authority would refuse (P8).
func (r *Reconciler) allocatePresent(p *allocation.Planner, rules *policy.Policy) {
	allowed := &rules.Limits
	if r.exceptionCount == 0 && !r.authority.IsUnconfirmed() {
		p.Allocate(allowed, nil)
		return
	}
	r.loads = r.appendLoads(r.loads[:0])
	grantable, frozen := r.findGrantableLimits(p, allowed)
	limits := p.Allocate(grantable, r.loads)
	if frozen != nil {
		limits = r.allocateFrozen(p, grantable, frozen)
	}
	r.dependsOnExposure = p.LowerForForeignChargers(limits, r.loads) || r.dependsOnExposure
	r.dependsOnExposure = p.LowerPromptChargers(limits, r.loads, p.Targets) || r.dependsOnExposure
	r.dependsOnExposure = p.LowerPromptShares(limits, r.loads) || r.dependsOnExposure
	r.dependsOnExposure = p.LowerForUnknownLimits(grantable, r.loads) || r.dependsOnExposure
	r.isFrozen = frozen != nil || r.isFrozen
	r.keepSilentVehicles(p, limits)
}

// allocateFrozen follows an allocation within grantable, and returns the limits that it has chosen. Beside current that is
// reserved but not drawn, all chargers keep what they have. They are lowered only if that admits a vehicle and stops none.
func (r *Reconciler) allocateFrozen(p *allocation.Planner, grantable, frozen *policy.Limits) *policy.Limits {
	grantableTargets, isUnconfirmed := slices.Clone(p.Targets), r.authority.IsUnconfirmed()
	limits := p.Allocate(frozen, r.loads)
	var admitsVehicle, stopsVehicle bool
	for index, amps := range grantableTargets {
		l := &r.loads[index]
		admitsVehicle = admitsVehicle || !l.IsRunning && l.Condition != allocation.Silent && r.demands[index].MaxAmps > 0 && amps > 0
		stopsVehicle = stopsVehicle || l.IsRunning && amps == 0 && p.Targets[index] > 0
		// A target above the limit is never granted, but lets explain say that the increase waits for an admin.
		if isUnconfirmed && p.Targets[index] == frozen.Chargers[index].CapAmps {
			p.Targets[index] = max(p.Targets[index], amps)
		}
	}
	// A total counts the reserved current, and would otherwise stay exceeded.
	holdsTotal := layout.ContainsIndex(len(r.chargers), func(index int) bool { return r.getUnreleasableAmps(index) > 0 }) && !r.awaitsRelease()
	if (admitsVehicle || holdsTotal) && !stopsVehicle && !isUnconfirmed {
		return p.Allocate(grantable, r.loads)
	}
	return limits
}

// keepSilentVehicles leaves a silent charger its minimum until it stops by itself with a stale reading.
// The others' targets count on that stop, but the charger may answer before it and then needs none.
func (r *Reconciler) keepSilentVehicles(p *allocation.Planner, limits *policy.Limits) {
	for index, l := range r.loads {
		if l.Condition != allocation.Silent || !l.IsRunning || r.authority.GetCharger(index).IsUnderPendingCap() {
			continue
		}
		presentAmps := min(r.ledger.GetAccount(index).GetSteppedExposure(), limits.Chargers[index].CapAmps)
		if amps := p.GetLowerAmps(index); l.RemainingAmps < amps && amps <= presentAmps {
			p.Targets[index] = amps
		}
	}
}

// findGrantableLimits returns the limits within which the authority grants every increase once the
// cuts are in force. frozen is nil unless it grants none on some circuit whose cap holds. It then has
// no cap for those circuits, and the present limits as the caps of their chargers.
func (r *Reconciler) findGrantableLimits(p *allocation.Planner, allowed *policy.Limits) (grantable, frozen *policy.Limits) {
	a := r.authority
	grantable = allowed
	// likely adds the slack of the ceilings that silent chargers have inherited, which they most likely do not draw.
	likely := allowed
	var frozenCounters, loweredCounters []int32
	// After a restore, an allocation without the chargers that have yet to answer may pause a vehicle that the full one keeps.
	awaitsAnswers := a.IsUnconfirmed() && layout.ContainsIndex(len(r.loads), func(index int) bool {
		return r.loads[index].Condition != allocation.Silent && !a.GetCharger(index).IsFenced()
	})
	for index, l := range r.loads {
		if l.Condition != allocation.Silent && !awaitsAnswers {
			continue
		}
		// A step that has passed is released only later, and never if it was inherited.
		unreleasedAmps := r.ledger.GetAccount(index).GetExposure() - l.ExposureAmps
		if unreleasedAmps > 0 && grantable == allowed {
			grantable = grantable.Clone()
		}
		slackAmps := r.getInheritedSlack(index)
		if slackAmps > 0 && likely == allowed {
			likely = likely.Clone()
		}
		for _, counter := range r.layout.Chargers[index].Counters {
			if a.NeedsCuts(counter, allowed.Caps[counter]) {
				continue
			}
			if unreleasedAmps > 0 {
				grantable.Caps[counter] -= unreleasedAmps
				loweredCounters = append(loweredCounters, counter)
			}
			if slackAmps > 0 {
				likely.Caps[counter] += slackAmps
				loweredCounters = append(loweredCounters, counter)
			}
			if r.ledger.GetReserved(counter) > allowed.Caps[counter] {
				frozenCounters = append(frozenCounters, counter)
			}
		}
	}
	// Current that is reserved but no longer drawn must not let a floor or an arrival displace a running vehicle.
	// A stop on a counter that is frozen anyway does not happen, and must not freeze the others.
	if len(loweredCounters) > 0 && p.StopsFurtherVehicle(r.freezeCounters(likely, frozenCounters), r.freezeCounters(grantable, frozenCounters), r.loads) {
		frozenCounters = append(frozenCounters, loweredCounters...)
	}
	if len(frozenCounters) == 0 && !a.IsUnconfirmed() {
		return grantable, nil
	}
	slices.Sort(frozenCounters)
	r.frozenCounters = slices.Compact(frozenCounters)
	frozen = r.freezeCounters(grantable, r.frozenCounters)
	if a.IsUnconfirmed() {
		for index := range r.chargers {
			frozen.LowerChargerCap(index, r.getKeptLimit(index))
		}
	}
	return grantable, frozen
}

// getInheritedSlack returns by how much a silent charger's stored ceiling exceeds its stored target, while it counts at that ceiling.
func (r *Reconciler) getInheritedSlack(index int) unit.Amps {
	if l := &r.loads[index]; l.Condition == allocation.Silent && r.ledger.GetAccount(index).IsEstimate() && !r.authority.IsUnconfirmed() {
		return max(l.FixedAmps-r.chargers[index].progress.GrantedAmps, 0)
	}
	return 0
}

// freezeCounters returns a copy of limits in which counters, which may repeat, are frozen.
func (r *Reconciler) freezeCounters(limits *policy.Limits, counters []int32) *policy.Limits {
	frozen := limits.Clone()
	for _, counter := range slices.Compact(slices.Sorted(slices.Values(counters))) {
		allocation.FreezeCounter(r.layout, frozen, counter, r.getKeptLimit)
	}
	return frozen
}

// getKeptLimit returns the limit that the charger has as far as this owner knows. For one that has
// not answered yet, that is its stored target, unless that comes from a backup.
func (r *Reconciler) getKeptLimit(index int) unit.Amps {
	progress := r.chargers[index].progress
	if r.authority.IsUnconfirmed() && !progress.Authority.IsFenced() {
		return 0
	}
	return min(max(progress.GrantedAmps, progress.Reported.LimitAmps), r.ledger.GetAccount(index).GetStandingLimit())
}

// appendLoads looks ahead to the end of the stale readings, because the policy has dropped those already.
func (r *Reconciler) appendLoads(loads []allocation.Load) []allocation.Load {
	needsCuts := func(counter int32) bool { return r.authority.NeedsCuts(counter, r.policy.Caps[counter]) }
	for index := range r.chargers {
		c, account := &r.chargers[index], r.ledger.GetAccount(index)
		l := allocation.Load{Condition: c.condition, ExposureAmps: account.GetSteppedExposure(), IsRunning: r.isRunning(index), LacksHeadroom: c.lacksHeadroom}
		l.MayBeFast = c.progress.MayBeFast()
		if l.NeedsCuts = slices.ContainsFunc(r.layout.Chargers[index].Counters, needsCuts); l.NeedsCuts {
			l.IsUnderPendingSafetyCap = c.progress.Authority.IsUnderPendingSafetyCap() && !c.progress.Authority.LikelyFitsSafetyCaps() && !r.isWithinLeaseOverload(index)
		}
		if r.meters.horizon != nil || c.condition == allocation.Silent {
			l.WorstCaseAmps = r.getWorstCaseExposure(index)
		}
		if c.condition != allocation.Prompt {
			l.RemainingAmps = account.GetExposureAfter(r.meters.staleHoldEnd)
		}
		if c.condition == allocation.Silent {
			l.OutlastingAmps = min(l.ExposureAmps, r.authority.GetStaleSum(r.layout.GetChargerCounter(index)))
			l.ExposureAmps = l.RemainingAmps
			l.FollowsLimits = c.progress.IsUncontrolled && c.progress.GetState() != delivery.Silent && !c.progress.IsRefusing && !c.progress.Authority.IsOverdrawing()
			// Current from which a vehicle is settling, or which a slightly late step will end, is certain to become free.
			standingAmps, _ := account.GetStanding(r.meters.staleHoldEnd)
			if l.FixedAmps = l.ExposureAmps; !c.progress.Authority.IsOverdrawing() && account.GetStepDelay() <= maxAwaitedStepDelay {
				l.FixedAmps = min(l.FixedAmps, standingAmps)
			}
		}
		loads = append(loads, l)
	}
	return loads
}

// isWithinLeaseOverload reports whether the circuits above the charger exceed only ratings, and by no more than
// their max_overload_seconds allows. A slow charger's cut is in time then, so no vehicle is paused for it.
func (r *Reconciler) isWithinLeaseOverload(index int) bool {
	return r.layout.HasLeaseOverload && !slices.ContainsFunc(r.layout.Chargers[index].Counters, func(counter int32) bool {
		return r.ledger.GetBound(counter) > max(r.policy.WorstCaseCaps[counter], r.policy.SafetyCaps[counter])
	})
}

func (r *Reconciler) getWorstCaseExposure(index int) unit.Amps {
	return r.ledger.GetAccount(index).GetExposureAt(ledger.Breakpoint{Nominal: r.clock.GetPassedTime(), IsAfterReadings: true})
}

// isRunning reports whether a target of 0 A would stop a vehicle that P8 protects. A draining charger must stop its vehicle (S13).
func (r *Reconciler) isRunning(index int) bool {
	progress := r.chargers[index].progress
	if r.layout.Chargers[index].Draining || progress.Demand.MaxAmps == 0 || progress.GrantedAmps == 0 {
		return false
	}
	// The minimum may have risen above a cut that is not in force yet.
	return progress.GrantedAmps >= progress.Demand.MinAmps || progress.IsAwaiting() && progress.Reported.LimitAmps >= progress.Demand.MinAmps
}

// setStepTargets accepts a nil previous. Steps only go down, so no target exceeds that of the horizon before.
func (r *Reconciler) setStepTargets(h *authority.Horizon, targets, previous []unit.Amps) {
	for index, amps := range targets {
		if previous != nil {
			amps = min(amps, previous[index])
		}
		if amps != h.Targets[index] {
			h.Targets[index] = amps
			r.dirty.Add(index)
		}
	}
}
