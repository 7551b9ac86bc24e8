package reconciler

import (
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	// scanPeriod is the resolution of all timers but resends.
	scanPeriod = 100 * time.Millisecond
	// congestedResendDelay is the least age of a grant that is resent while
	// isCongested. See journal/flip.md.
	congestedResendDelay = 400 * time.Millisecond
	minCongestedCount    = 8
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
		if now >= c.resendAt && c.isAwaiting() && now-c.unacknowledged[0].sentAt < congestedResendDelay && isCongested() {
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

// expireLeases precedes every grant, or one below an expired limit would pass for
// a cut (S5). Expiry is judged by the latest confirmation, not by now: a successor
// may have renewed the lease since (S6).
func (r *Reconciler) expireLeases() {
	for _, index := range r.ledger.Expire(r.confirmedAt) {
		r.output.ExpiryCount++
		r.handleExposureChange(index)
	}
}

// isCongested reports whether more grants are unacknowledged than loss explains.
// They are then most likely in a queue, which resends would only lengthen.
func (r *Reconciler) isCongested() bool {
	awaitingCount := 0
	for index := range r.chargers {
		if r.chargers[index].isAwaiting() {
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
