package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// serveDirty reviews the changed chargers' records and serves those that need no headroom.
func (r *Reconciler) serveDirty(now unit.Instant) {
	for _, index := range r.dirty.Indexes {
		c := &r.chargers[index]
		r.authority.SetGoal(now, index, authority.Goal{
			TargetAmps: r.targets[index], Demand: c.progress.Demand, IsResponsive: c.condition != silent, LacksSteps: c.lacksSteps,
			MayBeMetered: r.mayBeMetered(index), WorstCaseAmps: r.getWorstCaseShare(index), VehicleState: r.getVehicleState(now, index),
		})
		isWaiting := r.isBelowTarget(index)
		if isWaiting {
			r.waiting.Add(index)
		}
		// In a large depot the next pass over the waiting chargers may be far off for a fence or a renewal.
		if !isWaiting || now < r.nextPassAt && !r.authority.IsFenced(index) {
			r.serveCharger(now, index, 0)
		}
	}
	r.dirty.Clear()
}

func (r *Reconciler) isBelowTarget(index int) bool {
	return r.targets[index] > r.authority.GetStandingLimit(index)
}

// serveWaiting gives free headroom to the chargers below their target, the
// longest-waiting first. One that cannot be served in full holds back later ones
// on the counters that block it, and only there.
func (r *Reconciler) serveWaiting(now unit.Instant) {
	clear(r.isCounterHeld)
	r.waiting.Retain(func(index int) bool {
		neededAmps := min(r.targets[index], r.authority.GetCeiling(index)) - r.authority.GetExposure(index)
		r.serveCharger(now, index, r.claimHeadroom(index, neededAmps))
		return r.isBelowTarget(index)
	})
}

// claimHeadroom returns the charger's turn at the headroom of its circuits, and holds
// the counters on which that is less than neededAmps.
func (r *Reconciler) claimHeadroom(index int, neededAmps unit.Amps) unit.Amps {
	if neededAmps <= 0 || !r.authority.IsFenced(index) {
		return 0
	}
	headroomAmps, sums := neededAmps, r.authority.GetSums()
	for _, counter := range r.layout.Chargers[index].Counters {
		freeAmps := r.policy.Caps[counter] - sums[counter]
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
	c := &r.chargers[index]
	if !c.progress.IsConnected {
		return
	}
	previousAmps, previousFallbackAmps := r.authority.GetExposure(index), r.authority.GetFallbackExposure(index)
	limitAmps, grantedAmps := r.chooseLimit(index, headroomAmps), c.progress.GrantedAmps
	if r.delaysGrant(now, index, limitAmps) {
		return
	}
	c.machine.Serve(now, limitAmps)
	if c.vehicle != nil && c.progress.GrantedAmps != grantedAmps {
		r.recordGrant(now, index, grantedAmps)
	}
	r.deadlines[index] = c.getDeadline()
	r.scheduleScan(now, index)
	if r.authority.GetExposure(index) != previousAmps || r.authority.GetFallbackExposure(index) != previousFallbackAmps {
		r.authority.Review(now, index)
	}
}

// chooseLimit returns the limit nearest to the target that can be granted now.
func (r *Reconciler) chooseLimit(index int, headroomAmps unit.Amps) unit.Amps {
	progress, targetAmps := r.chargers[index].progress, r.targets[index]
	limitAmps := r.authority.ClampLimit(index, min(targetAmps, r.authority.GetExposure(index)+headroomAmps))
	if limitAmps == targetAmps {
		return limitAmps
	}
	// While a grant is in flight a partial increase waits, or each acknowledged 1 A cut would
	// cause a grant. So does one that the write of a higher ceiling is about to supersede, and one
	// that would use up the charger's increase for a whole interval.
	currentAmps := min(progress.GrantedAmps, r.authority.GetStandingLimit(index))
	isPaced := r.layout.Chargers[index].MinIncreaseInterval > 0
	if currentAmps > 0 && (progress.IsAwaiting() || targetAmps > r.authority.GetCeiling(index) || isPaced) {
		limitAmps = min(limitAmps, currentAmps)
	}
	return r.authority.RoundToMinimum(index, limitAmps)
}
