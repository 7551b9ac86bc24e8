package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetDeadline returns when Step is due if no event arrives.
func (r *Reconciler) GetDeadline() unit.Instant {
	return r.scanAt
}

// Step acts on the events since the last call, and on the timers.
func (r *Reconciler) Step(now unit.Instant) (output Output) {
	if r.failure == nil {
		output = r.step(now)
	}
	if r.failure != nil {
		return r.stepFailed(now)
	}
	return output
}

// step is a pipeline. Each stage marks the chargers that the later ones must serve.
//
//  1. Observe: readings, early limits, exposures and the cap history (meters.go, early.go, chargers.go, history.go).
//  2. Demand: what each vehicle asks for (demand.go, vehicles.go, timers.go), and its rank in the charging plan (charging.go).
//  3. Allocate: the targets for now and for each horizon (targets.go, schedule.go), and the fallbacks (offline.go).
//  4. Authorize: the limit nearest to each target that package authority allows (grants.go).
//  5. Deliver: the frames of package delivery, and the write to the store (writes.go, totals.go).
func (r *Reconciler) step(now unit.Instant) (output Output) {
	defer r.recoverFailure()
	clear(r.shared.Deliveries)
	r.shared.Deliveries = r.shared.Deliveries[:0]

	r.advanceSite(now)
	r.watchPassedStarts()
	hasNewHorizons := r.advanceReadings(now)
	r.updateEarlyLimits()
	r.observeExposures(now)
	output.ExpiryCount = r.shared.TakeExpiryCount()
	hasRisen := r.authority.HasRaisedCounters()
	r.updateHistory(now)

	r.updateDemands(now)

	isPassDue := r.updateTargets(now, hasNewHorizons)
	r.divideOfflineLimits(now)
	r.fitSiteFallbacks(now)

	r.commitGoalsLocally(now)
	r.serveChargers(now, isPassDue)
	r.commitGrantsLocally(now)
	r.scheduleStep(now, isPassDue)

	r.reportBudgets(now, hasRisen)
	output.Deliveries, output.NeedsConfirmation, r.shared.NeedsConfirmation = r.shared.Deliveries, r.shared.NeedsConfirmation, false
	output.Write, output.PlanInput = r.buildWrite(now), r.requestPlan(now)
	output.HasNewDirectives, r.charging.hasNewDirectives = r.charging.hasNewDirectives, false
	output.HasPendingSafetyCap, output.UnfencedPercent = r.authority.HasPendingSafetyCap(), r.shared.GetUnfencedPercent()
	return output
}

// observeExposures advances the ledger to now, and updates the demand of each charger whose exposure has fallen.
func (r *Reconciler) observeExposures(now unit.Instant) {
	if r.hasPlannedDevice {
		r.endPlanning(now)
	}
	presumedSums := r.authority.PresumesSums()
	lowered := r.authority.Advance(now)
	// A cap that was only presumed to hold may now need cuts, although no exposure has changed.
	r.needsAllocation = r.needsAllocation || presumedSums != r.authority.PresumesSums()
	for _, index := range lowered {
		r.chargers[index].progress.CheckLease(now)
		r.observeVehicle(now, index)
		r.observeProgress(index)
		r.handleExposureChange(index)
	}
}

// updateTargets turns demands and rules into targets. isPassDue is false while passInterval defers the passes over all chargers.
func (r *Reconciler) updateTargets(now unit.Instant, hasNewHorizons bool) (isPassDue bool) {
	if hasNewHorizons = r.updatePlan(now) || hasNewHorizons; hasNewHorizons {
		r.setHorizons()
	}
	isPassDue = now >= r.nextPassAt || r.hasNewSafetyRule || hasNewHorizons
	if isPassDue && r.needsAllocation {
		r.reallocate()
		r.nextPassAt = now.Add(r.passInterval)
	}
	return isPassDue
}

// serveChargers has the authority authorize a limit for each marked or waiting charger, and queues its delivery.
func (r *Reconciler) serveChargers(now unit.Instant, isPassDue bool) {
	r.serveDirty(now)
	if isPassDue && len(r.waiting.Indexes) > 0 {
		r.serveWaiting(now)
		r.nextPassAt = now.Add(r.passInterval)
	}
}

// buildWrite returns nil if no write is due.
func (r *Reconciler) buildWrite(now unit.Instant) *wire.DepotWrite {
	// Until the horizons are known, a write would drop the stored step ceilings.
	if r.schedule.plan == nil {
		return nil
	}
	write := r.authority.BuildWrite(now)
	if write != nil {
		r.completeWrite(write)
	}
	return write
}
