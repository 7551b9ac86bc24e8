package authority

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Clock relates the owner's clock to the store's, by the latest confirmation.
type Clock struct {
	// ConfirmedAt is when the latest successful confirmation was requested. No
	// later epoch had begun by then (S6).
	ConfirmedAt unit.Instant
	// storeTime was read by the store's leader after ConfirmedAt.
	storeTime unit.StoreTime
	// passedTime has passed at the store: it is storeTime, or the start of a rule
	// that has become active since.
	passedTime unit.StoreTime

	// receivedAt is after the store's leader read storeTime.
	receivedAt unit.Instant
	// jumpSum is at least the sum of the forward jumps of the store's clock that this
	// owner has detected. A stall of the owner's clock counts as one.
	jumpSum time.Duration
	// steadyTime is passedTime without an activation that only a jump explains.
	steadyTime unit.StoreTime
}

// clockResolution is the error that rounding adds to a difference of two store times.
const clockResolution = 2 * time.Microsecond

// IsKnown reports whether any confirmation has succeeded.
func (c *Clock) IsKnown() bool {
	return c.ConfirmedAt != unit.DistantPast
}

// GetPassedTime returns a time that the store's clock has reached.
func (c *Clock) GetPassedTime() unit.StoreTime {
	return c.passedTime
}

// GetStoreTime returns an upper bound of the store's clock at an instant, if the two clocks run alike.
func (c *Clock) GetStoreTime(instant unit.Instant) unit.StoreTime {
	return c.storeTime.Add(instant.Sub(c.ConfirmedAt))
}

// GetLatestStoreTime is GetStoreTime for an owner's clock that may be 1% slow.
func (c *Clock) GetLatestStoreTime(now unit.Instant) unit.StoreTime {
	return c.storeTime.Add(c.getMaxAdvance(now))
}

// GetEarliest returns a lower bound of the instant at which the store's clock shows storeTime.
func (c *Clock) GetEarliest(storeTime unit.StoreTime) unit.Instant {
	return c.ConfirmedAt.Add(storeTime.Sub(c.storeTime))
}

// GetTimeUntil returns a lower bound of the true time from a confirmed instant
// until the store's clock shows storeTime. The owner's clock may be 1% fast.
func (c *Clock) GetTimeUntil(from unit.Instant, storeTime unit.StoreTime) time.Duration {
	elapsed := c.ConfirmedAt.Sub(from)
	return elapsed - elapsed/100 + storeTime.Sub(c.storeTime)
}

// GetJumpSum returns a duration that grows with each forward jump of the store's clock.
func (c *Clock) GetJumpSum() time.Duration {
	return c.jumpSum
}

// getMaxAdvance returns the most that the store's clock has advanced since storeTime by now,
// unless it has jumped or the owner's clock is over 1% slow.
func (c *Clock) getMaxAdvance(now unit.Instant) time.Duration {
	elapsed := now.Sub(c.ConfirmedAt)
	return elapsed + elapsed/99 + clockResolution
}

// measureJump returns an upper bound of the forward jump of the store's clock since the latest
// confirmation, or 0 if latency and drift can explain its next reading.
func (c *Clock) measureJump(startedAt, receivedAt unit.Instant, storeTime unit.StoreTime) time.Duration {
	advance := storeTime.Sub(c.storeTime)
	if !c.IsKnown() || advance <= c.getMaxAdvance(receivedAt) {
		return 0
	}
	minElapsed := max(startedAt.Sub(c.receivedAt), 0)
	return advance - (minElapsed - minElapsed/100) + clockResolution
}

// GetClock returns the clock, which callers only read.
func (a *Authority) GetClock() *Clock {
	return &a.clock
}

// HandleConfirmation records that a confirmation requested at startedAt has succeeded by now.
// Every update that preceded it in the stream must have been applied.
func (a *Authority) HandleConfirmation(now, startedAt unit.Instant, storeTime unit.StoreTime) {
	if startedAt < a.clock.ConfirmedAt {
		return
	}
	jump, steadyTime := a.clock.measureJump(startedAt, now, storeTime), storeTime
	if isSetBack := storeTime < a.clock.storeTime; !isSetBack {
		steadyTime = max(steadyTime, a.clock.steadyTime)
	}
	passedTime := a.clock.passedTime
	// The reading may be from just before an activation. A larger gap means that the clock was set back.
	if passedTime < storeTime || passedTime.Sub(storeTime) > time.Minute {
		passedTime = storeTime
	}
	a.clock = Clock{
		ConfirmedAt: startedAt, storeTime: storeTime, passedTime: passedTime,
		receivedAt: now, jumpSum: a.clock.jumpSum + jump, steadyTime: steadyTime,
	}
}

// HandleActivation records that by now the store has started a rule that was due at startsAt.
func (a *Authority) HandleActivation(now unit.Instant, startsAt unit.StoreTime) {
	c := &a.clock
	c.passedTime = max(c.passedTime, startsAt)
	// An activation that a jump has caused precedes the confirmation that shows the jump.
	if startsAt <= c.GetLatestStoreTime(now) {
		c.steadyTime = max(c.steadyTime, startsAt)
	}
}

// GetExposureAfterSteps returns the exposure less the steps that have passed by the store's
// clock. A charger times a step by its own clock, so each later jump of the store's delays it.
func (a *Authority) GetExposureAfterSteps(index int) unit.Amps {
	return a.ledger.GetExposureAfterSteps(index, a.clock.steadyTime, a.clock.jumpSum)
}

// HasSteps reports whether the store may have a step ceiling of any charger.
func (a *Authority) HasSteps() bool {
	return slices.ContainsFunc(a.writer.records, func(r recordState) bool { return len(r.highest.steps) > 0 })
}

// HasDelayedSteps reports whether a pending cap may be waiting for a step that a jump has delayed.
func (a *Authority) HasDelayedSteps() bool {
	return a.HasPendingCap() && slices.ContainsFunc(a.writer.records, func(r recordState) bool { return r.written.stepDelay > 0 })
}

// ExpireLeases releases what had ended at the latest confirmation, and returns the
// chargers whose exposure fell and how many of them lost a lease. It does not go by
// the present time, because a successor may have renewed the lease since (S6).
//
// It must precede every grant, or one below an expired limit would pass for a cut (S5).
func (a *Authority) ExpireLeases() (lowered []int, expiryCount int) {
	return a.ledger.Expire(a.clock.ConfirmedAt)
}

// HasExpiry reports whether ExpireLeases may release anything.
func (a *Authority) HasExpiry() bool {
	return a.clock.ConfirmedAt >= a.ledger.GetNextExpiry()
}
