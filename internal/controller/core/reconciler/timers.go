package reconciler

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	// scanPeriod is the resolution of all timers but resends.
	scanPeriod = 100 * time.Millisecond
	// congestedResendDelay is the least age of a frame that is resent while
	// isCongested. See journal/flip.md.
	congestedResendDelay = 400 * time.Millisecond
	minCongestedCount    = 8
	// loweredCapFenceTimeout exceeds nearly every cellular round trip. Without any
	// wait, the first chargers to answer would be cut for the ceilings of all others.
	loweredCapFenceTimeout = 300 * time.Millisecond
)

// scanTimers marks the chargers whose deadlines have passed.
func (r *Reconciler) scanTimers(now time.Duration) {
	r.scanAt = now + scanPeriod
	isCongested := sync.OnceValue(r.isCongested)
	for index := range r.chargers {
		c := &r.chargers[index]
		if now >= c.overdueAt {
			c.overdueAt = noDeadline
			r.setResponsive(index, false)
		}
		if now >= c.resendAt && c.isAnswerPending() && !r.needsEarlyResend(c) && now-c.lastSentAt < c.getCongestedResendDelay() && isCongested() {
			c.resendAt = now + r.config.ResendDelay/2
		}
		if now >= c.resendAt {
			c.resendAt, c.needsResend = noDeadline, true
			r.dirty.add(index)
		}
		r.scanAt = min(r.scanAt, c.resendAt)
		if now >= c.renewAt && r.canRenew(index) {
			c.needsGrant = true
			r.dirty.add(index)
		}
	}
}

// shortenFenceTimeouts makes a fence overdue sooner if the charger's ceiling counts
// against a cap that was lowered in this epoch and does not hold. The other chargers are
// then cut for it, and a successor finds it unresponsive. See journal/lease-and-failover.md.
func (r *Reconciler) shortenFenceTimeouts(now time.Duration) {
	if now-r.startedAt >= r.config.AcknowledgementTimeout {
		return
	}
	isLoweredAndExceeded := func(counter int32) bool {
		return r.policy.Caps[counter] < min(r.initialCaps[counter], r.ledger.Sums[counter])
	}
	for index := range r.chargers {
		if c := &r.chargers[index]; !c.isFenced && c.isResponsive && slices.ContainsFunc(r.layout.Chargers[index].Counters, isLoweredAndExceeded) {
			c.overdueAt = min(c.overdueAt, r.startedAt+loweredCapFenceTimeout)
			r.scanAt = min(r.scanAt, c.overdueAt)
		}
	}
}

// expireLeases precedes every grant, or one below an expired limit would pass for
// a cut (S5). Expiry is judged by the latest confirmation, not by now: a successor
// may have renewed the lease since (S6).
func (r *Reconciler) expireLeases() {
	for _, index := range r.ledger.Expire(r.confirmedAt) {
		r.output.ExpiryCount++
		r.handleExposureChange(index)
	}
}

// isAnswerPending reports whether the current connection has an unanswered Grant or Fence.
func (c *chargerState) isAnswerPending() bool {
	return c.isConnected && (c.isAwaiting() || !c.isFenced)
}

// getCongestedResendDelay allows one resend before the charger is overdue. Only a
// safety cut keeps that rate. See journal/separate-machines.md.
func (c *chargerState) getCongestedResendDelay() time.Duration {
	if c.resendCount > 1 && c.lane != wire.Lane_LANE_SAFETY {
		return maxResendDelay
	}
	return congestedResendDelay
}

// isCongested reports whether more frames are unanswered than loss explains. They
// are then most likely in a queue or awaiting TCP's retransmission, and resends
// would only add to the load.
func (r *Reconciler) isCongested() bool {
	awaitingCount := 0
	for index := range r.chargers {
		if r.chargers[index].isAnswerPending() {
			awaitingCount++
		}
	}
	return awaitingCount >= max(len(r.chargers)/8, minCongestedCount)
}

// canRenew reports whether a grant now would make the lease usefully longer.
func (r *Reconciler) canRenew(index int) bool {
	c := &r.chargers[index]
	if !c.isConnected || !r.mayExtendLease(index, r.targets[index]) {
		return false
	}
	r.promoteAnchor(c)
	return c.granted.anchor.bootID != c.confirmed.bootID ||
		c.confirmed.receivedAt-c.granted.anchor.receivedAt >= charger.StatusPeriod/2
}

// getJitter returns a pseudorandom value below spread. It is the same in every
// replay, because the epoch and the depot id seed it.
func (r *Reconciler) getJitter(spread time.Duration) time.Duration {
	return time.Duration(r.random.Uint64() % uint64(spread))
}
