package reconciler

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// serveDirty reviews the changed chargers' records and serves those that need no headroom.
func (r *Reconciler) serveDirty(now unit.Instant) {
	for position, index := range r.dirty.Indexes {
		if position%MaxPrefetchCount == 0 {
			r.prefetchChargers(r.dirty.Indexes[position:min(position+MaxPrefetchCount, len(r.dirty.Indexes))], false)
		}
		c := &r.chargers[index]
		r.updateGoal(now, index)
		if r.ledger.GetAccount(index).HasUnconfirmedSettling() {
			r.shared.Unanchored.Add(index) // Its step ceilings may fall then.
		}
		isWaiting := r.isBelowTarget(index)
		if c.needsService = true; isWaiting {
			r.waiting.Add(index)
		}
		// In a large depot the next pass over the waiting chargers may be far off for a fence or a renewal.
		if !isWaiting || now < r.nextPassAt && !c.progress.Authority.IsFenced() {
			r.serveCharger(now, index, 0)
		}
	}
	r.dirty.Clear()
}

func (r *Reconciler) updateGoal(now unit.Instant, index int) {
	c := &r.chargers[index]
	if r.offline != nil {
		r.recordReachability(index)
	}
	c.progress.Authority.SetGoal(now, authority.Goal{
		TargetAmps: r.targets[index], Demand: c.progress.Demand, IsResponsive: c.condition != allocation.Silent, VehicleState: r.getVehicleState(now, index),
		IsStopped: c.progress.IsStoppedForDrain() || c.progress.Authority.IsHeldOnlyForReplacement(),
	})
}

func (r *Reconciler) isBelowTarget(index int) bool {
	return r.targets[index] > r.ledger.GetAccount(index).GetStandingLimit()
}

// serveWaiting gives free headroom to the chargers below their target, the
// longest-waiting first. One that cannot be served in full holds back later ones
// on the counters that block it, and only there.
func (r *Reconciler) serveWaiting(now unit.Instant) {
	clear(r.isCounterHeld)
	r.waiting.Retain(func(index int) bool {
		c, exposureAmps := &r.chargers[index], r.ledger.GetAccount(index).GetExposure()
		headroomAmps := r.claimHeadroom(index, min(r.targets[index], c.progress.Authority.GetCeiling())-exposureAmps)
		if headroomAmps > 0 || c.needsService || c.progress.GrantedAmps != exposureAmps {
			r.serveCharger(now, index, headroomAmps)
		}
		return r.isBelowTarget(index)
	})
}

// claimHeadroom returns the charger's turn at the headroom of its circuits, and holds
// the counters on which that is less than neededAmps.
func (r *Reconciler) claimHeadroom(index int, neededAmps unit.Amps) unit.Amps {
	if neededAmps <= 0 || !r.authority.GetCharger(index).IsFenced() {
		return 0
	}
	headroomAmps := neededAmps
	for _, counter := range r.layout.Chargers[index].Counters {
		freeAmps := r.authority.RequestHeadroom(counter, neededAmps)
		if r.isCounterHeld[counter] {
			freeAmps = 0
		}
		r.isCounterHeld[counter] = freeAmps < neededAmps
		headroomAmps = min(headroomAmps, freeAmps)
	}
	return max(headroomAmps, 0)
}

// serveCharger sends the charger whatever is due. Its exposure rises by at most headroomAmps.
func (r *Reconciler) serveCharger(now unit.Instant, index int, headroomAmps unit.Amps) {
	c, account := &r.chargers[index], r.ledger.GetAccount(index)
	if c.needsService = false; !c.progress.IsConnected || c.progress.Authority.IsFenced() && c.progress.Authority.AwaitsDelegation() {
		return
	}
	previousAmps, previousFallbackAmps := account.GetExposure(), account.GetFallbackExposure()
	grantedAmps, remainingAmps := c.progress.GrantedAmps, r.getRemainingLimit(index)
	limitAmps := r.chooseLimit(index, headroomAmps)
	// A successor must know that an interval may have started, so a paced increase waits for that write.
	if keptAmps := r.getStandingGrant(index); limitAmps > keptAmps && r.layout.Chargers[index].MinIncreaseInterval > 0 && !c.progress.Authority.HasStoredPendingIncrease() {
		if limitAmps = c.progress.Authority.RoundToMinimum(keptAmps); limitAmps < keptAmps && c.progress.Authority.IsFenced() {
			return // The vehicle's minimum has risen above that limit, and a stop would start its minimum pause.
		}
	}
	c.machine.Serve(now, limitAmps)
	if c.vehicle != nil {
		r.recordGrant(now, index, grantedAmps, remainingAmps)
	}
	r.deadlines[index] = c.getDeadline()
	r.scheduleScan(now, index)
	if account.GetExposure() != previousAmps || account.GetFallbackExposure() != previousFallbackAmps {
		c.progress.Authority.Review(now)
	}
}

// stepRiseTimeout is the time in which the slowest neighbour confirms a lower step, and the store has the ceilings that follow.
const stepRiseTimeout = 15 * time.Second

// wouldStartBriefly reports whether a waiting vehicle could reach a step of 0 A before the neighbours have made room
// for a higher one. It then starts once they have, because the stop would begin its minimum pause (P8).
func (r *Reconciler) wouldStartBriefly(index int) bool {
	progress := r.chargers[index].progress
	if !r.schedule.hasHorizons() || progress.Demand.MaxAmps == 0 || progress.GrantedAmps > 0 || r.ledger.GetAccount(index).GetStandingLimit() > 0 {
		return false
	}
	return progress.Authority.AwaitsMinimumBy(r.getLatestTime().Add(stepRiseTimeout + delivery.GetStepLead(&r.layout.Chargers[index])))
}

// chooseLimit returns the limit nearest to the target that can be granted now.
func (r *Reconciler) chooseLimit(index int, headroomAmps unit.Amps) unit.Amps {
	progress, targetAmps := r.chargers[index].progress, r.targets[index]
	if r.wouldStartBriefly(index) {
		return 0
	}
	limitAmps := progress.Authority.ClampLimit(min(targetAmps, r.ledger.GetAccount(index).GetExposure()+headroomAmps), progress.GrantedAmps)
	isPaced := r.layout.Chargers[index].MinIncreaseInterval > 0
	// An increase is partial too if the worst-case share, which bounds the grant, is still rising to the target.
	awaitsShare := isPaced && progress.Authority.GetWorstCaseShare() < targetAmps && progress.Authority.GetTargetAt(ledger.ReadingsEnd) == targetAmps
	if limitAmps == targetAmps && !awaitsShare {
		return limitAmps
	}
	// While a grant is in flight a partial increase waits, or each acknowledged 1 A cut would
	// cause a grant. So does one that the write of a higher ceiling is about to supersede, and one
	// that would use up the charger's increase for a whole interval. A vehicle whose minimum
	// has risen above the latest grant cannot wait at that limit.
	currentAmps := progress.Authority.RoundToMinimum(r.getRemainingLimit(index))
	if currentAmps > 0 && (progress.IsAwaiting() || targetAmps > progress.Authority.GetCeiling() || isPaced) {
		limitAmps = min(limitAmps, currentAmps)
	}
	return progress.Authority.RoundToMinimum(limitAmps)
}
