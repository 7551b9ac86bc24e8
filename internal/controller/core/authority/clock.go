package authority

import (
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
}

// IsKnown reports whether any confirmation has succeeded.
func (c *Clock) IsKnown() bool {
	return c.ConfirmedAt != unit.DistantPast
}

// GetPassedTime returns a time that the store's clock has reached.
func (c *Clock) GetPassedTime() unit.StoreTime {
	return c.passedTime
}

// GetStoreTime returns an upper bound of the store's clock at an instant near the confirmation.
func (c *Clock) GetStoreTime(instant unit.Instant) unit.StoreTime {
	return c.storeTime.Add(instant.Sub(c.ConfirmedAt))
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

// GetClock returns the clock, which callers only read.
func (a *Authority) GetClock() *Clock {
	return &a.clock
}

// HandleConfirmation records that a confirmation requested at startedAt has succeeded.
// Every update that preceded it in the stream must have been applied.
func (a *Authority) HandleConfirmation(startedAt unit.Instant, storeTime unit.StoreTime) {
	if startedAt < a.clock.ConfirmedAt {
		return
	}
	passedTime := a.clock.passedTime
	// The reading may be from just before an activation. A larger gap means that the clock was set back.
	if passedTime < storeTime || passedTime.Sub(storeTime) > time.Minute {
		passedTime = storeTime
	}
	a.clock = Clock{startedAt, storeTime, passedTime}
}

// HandleActivation records that the store has started a rule that was due at startsAt.
func (a *Authority) HandleActivation(startsAt unit.StoreTime) {
	a.clock.passedTime = max(a.clock.passedTime, startsAt)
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
