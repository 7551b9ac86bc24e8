package reconciler

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// serveWaiting gives free headroom to the chargers below their target, the
// longest-waiting first. One that cannot be served in full holds back later ones
// on the counters that block it, and only there.
func (r *Reconciler) serveWaiting(now time.Duration) {
	if len(r.waiting.indexes) == 0 {
		return
	}
	clear(r.isCounterHeld)
	r.waiting.retain(func(index int) bool {
		neededAmps := min(r.targets[index], r.writer.usable[index].limitAmps) - r.ledger.GetExposure(index)
		r.serveCharger(now, index, r.claimHeadroom(index, neededAmps))
		return r.targets[index] > r.ledger.GetExposure(index)
	})
}

// claimHeadroom returns the charger's headroom on every ancestor circuit and
// phase (S5), and holds the counters on which that is less than neededAmps.
func (r *Reconciler) claimHeadroom(index int, neededAmps int32) int32 {
	if neededAmps <= 0 || !r.chargers[index].isFenced {
		return 0
	}
	headroomAmps := int32(math.MaxInt32)
	for _, counter := range r.layout.Chargers[index].Counters {
		freeAmps := r.policy.Caps[counter] - r.ledger.Sums[counter]
		if r.isCounterHeld[counter] {
			freeAmps = 0
		}
		r.isCounterHeld[counter] = freeAmps < neededAmps
		headroomAmps = min(headroomAmps, freeAmps)
	}
	return max(headroomAmps, 0)
}

// serveCharger sends the charger whatever is due. Its exposure rises by at most headroomAmps.
func (r *Reconciler) serveCharger(now time.Duration, index int, headroomAmps int32) {
	c := &r.chargers[index]
	if !c.isConnected || !r.writer.bindings[index].isStored { // S12
		return
	}
	if !c.isFenced { // S8
		if c.needsResend {
			r.sendFence(now, index)
		}
		return
	}

	next := terms{limitAmps: r.chooseLimit(index, headroomAmps), anchor: c.granted.anchor}
	hasLease := isLive(now, c, next.anchor) && c.granted.limitAmps > r.ledger.GetFallbackExposure(index)
	if !hasLease && !r.mayExtendLease(index, next.limitAmps) {
		// The charger would discard a repetition, and so could never answer on
		// time again. It is offered what it holds without a lease. The fresh
		// anchor of that offer must not carry a higher limit later.
		next.limitAmps = r.roundToMinimum(index, r.ledger.GetFallbackExposure(index))
	}
	// S3: expiry and reboots never raise the limit.
	next.fallbackAmps = r.roundToMinimum(index,
		min(r.layout.Chargers[index].FallbackAmps, next.limitAmps, r.writer.usable[index].fallbackAmps))
	lane := r.chooseLane(now, index, next.limitAmps)
	isNew := next != c.granted || c.needsGrant
	if !isNew && !c.needsResend && (!c.isAwaiting() || lane <= c.lane) {
		return
	}

	r.promoteAnchor(c)
	if (isNew || !isLive(now, c, next.anchor)) && r.mayExtendLease(index, next.limitAmps) {
		next.anchor = c.confirmed
	}
	if !isLive(now, c, next.anchor) {
		r.unanchored.add(index)
		r.output.NeedsConfirmation = r.output.NeedsConfirmation || c.unconfirmed != anchor{}
		return
	}
	previousAmps := r.ledger.GetExposure(index)
	r.sendGrant(now, index, next, lane)
	if r.ledger.GetExposure(index) != previousAmps {
		r.reviewRecord(now, index)
	}
}

// chooseLimit returns the limit nearest to the target that can be granted now.
func (r *Reconciler) chooseLimit(index int, headroomAmps int32) int32 {
	c, targetAmps, exposureAmps := &r.chargers[index], r.targets[index], r.ledger.GetExposure(index)
	limitAmps := min(targetAmps, r.writer.usable[index].limitAmps, exposureAmps+headroomAmps) // S7, S5
	if limitAmps == targetAmps {
		return limitAmps
	}
	// A partial increase must let the vehicle charge. While a grant is in flight
	// the next one waits, or each acknowledged 1 A cut would cause a grant. So does
	// one that the write of a higher ceiling is about to supersede.
	currentAmps := min(c.granted.limitAmps, exposureAmps)
	if limitAmps < r.demands[index].MinAmps || (c.isAwaiting() || targetAmps > r.writer.usable[index].limitAmps) && currentAmps > 0 {
		limitAmps = min(limitAmps, currentAmps)
	}
	return r.roundToMinimum(index, limitAmps)
}

func (r *Reconciler) chooseLane(now time.Duration, index int, limitAmps int32) wire.Lane {
	exposureAmps := r.ledger.GetExposure(index)
	if limitAmps >= exposureAmps {
		if anchor := r.chargers[index].granted.anchor; anchor.bootID != 0 && now-anchor.receivedAt > promotionAge {
			return wire.Lane_LANE_CUT
		}
		return wire.Lane_LANE_ROUTINE
	}
	if exposureAmps > r.policy.Chargers[index].SafetyCapAmps {
		return wire.Lane_LANE_SAFETY
	}
	for _, counter := range r.layout.Chargers[index].Counters {
		if r.ledger.Sums[counter] > r.policy.SafetyCaps[counter] {
			return wire.Lane_LANE_SAFETY
		}
	}
	return wire.Lane_LANE_CUT
}

// mayExtendLease is false for an unresponsive charger that has not acknowledged
// the last extension, so that a dead downlink cannot hold current for ever. A
// limit that the charger keeps without a lease holds nothing more.
func (r *Reconciler) mayExtendLease(index int, limitAmps int32) bool {
	c := &r.chargers[index]
	return c.isResponsive || c.acknowledgedSequence >= c.anchorSequence || limitAmps <= r.ledger.GetFallbackExposure(index)
}

// isLive reports whether the charger could still accept a grant from this anchor.
// The charger's clock tells first if the anchor arrived late or now has stalled.
func isLive(now time.Duration, c *chargerState, a anchor) bool {
	return a.bootID == c.newest.bootID && now-a.receivedAt < charger.GrantDuration &&
		c.newest.clock-a.clock < charger.GrantDuration.Microseconds()
}
