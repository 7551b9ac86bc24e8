// Package storeclock relates an owner's monotonic clock to the wall clock of the store's leader.
package storeclock

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Clock goes by the latest confirmation.
type Clock struct {
	// confirmedAt is when the latest successful confirmation was requested. No
	// later epoch had begun by then (S6).
	confirmedAt unit.Instant
	// storeTime was read by the store's leader after confirmedAt.
	storeTime unit.StoreTime
	// passedTime has passed at the store: it is storeTime, or the start of a rule
	// that has become active since.
	passedTime unit.StoreTime

	// receivedAt is after the store's leader read storeTime.
	receivedAt unit.Instant
	// jumpSum is at least the sum of the forward jumps of the store's clock that this
	// owner has detected. A stall of the owner's clock counts as one, unless id excludes a jump. It is then in stallSum.
	jumpSum, stallSum time.Duration
	steadyTime        unit.StoreTime
	// id is the wire.SessionUpdate.ClockId of the latest confirmation, or 0 if that is unknown.
	id, nextID int64
}

// clockResolution is the error that rounding adds to a difference of two store times.
const clockResolution = 2 * time.Microsecond

// maxHeldStepBack is above the time between two log entries. While the store holds its clock at the latest
// entry, a confirmation can be that far behind the one before. After a larger step, its daily rules start again.
const maxHeldStepBack = 4 * time.Second

// New returns a clock without a confirmation.
func New() *Clock {
	return &Clock{confirmedAt: unit.DistantPast}
}

// GetConfirmedAt returns when the latest successful confirmation was requested.
func (c *Clock) GetConfirmedAt() unit.Instant {
	return c.confirmedAt
}

// IsKnown reports whether any confirmation has succeeded.
func (c *Clock) IsKnown() bool {
	return c.confirmedAt != unit.DistantPast
}

// GetPassedTime returns a time that the store's clock has reached.
func (c *Clock) GetPassedTime() unit.StoreTime {
	return c.passedTime
}

// GetSteadyTime is GetPassedTime without an activation that only a jump explains. The next
// confirmation adds that jump to GetJumpSum.
func (c *Clock) GetSteadyTime() unit.StoreTime {
	return c.steadyTime
}

// GetStoreTime returns an upper bound of the store's clock at an instant, if the two clocks run alike.
func (c *Clock) GetStoreTime(instant unit.Instant) unit.StoreTime {
	return c.storeTime.Add(instant.Sub(c.confirmedAt))
}

// GetUncertainty returns the most by which GetStoreTime is ahead.
func (c *Clock) GetUncertainty() time.Duration {
	if !c.IsKnown() {
		return 0
	}
	return c.receivedAt.Sub(c.confirmedAt)
}

// GetOrigin returns GetStoreTime at the instant 0, by which two confirmations can be compared.
func (c *Clock) GetOrigin() unit.StoreTime {
	return c.GetStoreTime(0)
}

// IsBehind reports whether an earlier result of GetOrigin has turned out to be over a second too late.
// After a confirmation that took 5 s, the store's clock seems 5 s ahead until the next one.
func (c *Clock) IsBehind(origin unit.StoreTime) bool {
	return origin > c.GetOrigin().Add(time.Second)
}

// GetLatestStoreTime is GetStoreTime for an owner's clock that may be 1% slow.
func (c *Clock) GetLatestStoreTime(now unit.Instant) unit.StoreTime {
	return c.storeTime.Add(c.getMaxAdvance(now))
}

// GetEarliest returns a lower bound of the instant at which the store's clock shows storeTime.
func (c *Clock) GetEarliest(storeTime unit.StoreTime) unit.Instant {
	if !c.IsKnown() {
		return unit.DistantPast
	}
	return c.confirmedAt.Add(storeTime.Sub(c.storeTime))
}

// GetTimeUntil returns a lower bound of the true time from a confirmed instant
// until the store's clock shows storeTime. The owner's clock may be 1% fast.
func (c *Clock) GetTimeUntil(from unit.Instant, storeTime unit.StoreTime) time.Duration {
	elapsed := c.confirmedAt.Sub(from)
	return elapsed - elapsed/100 + storeTime.Sub(c.storeTime)
}

// GetJumpSum returns a duration that grows with each forward jump of the store's clock.
func (c *Clock) GetJumpSum() time.Duration {
	return c.jumpSum
}

// GetSkewSum is GetJumpSum with all stalls. A stall makes no step late, but those early that are timed from an anchor before it.
func (c *Clock) GetSkewSum() time.Duration {
	return c.jumpSum + c.stallSum
}

// SetNextID takes the wire.SessionUpdate.ClockId of the confirmation that follows.
func (c *Clock) SetNextID(id int64) {
	c.nextID = id
}

// GetID returns the wire.SessionUpdate.ClockId of the latest confirmation, or 0.
func (c *Clock) GetID() int64 {
	return c.id
}

// hasID reports whether the store's clock has not jumped between a confirmation with id and the latest one.
func (c *Clock) hasID(id int64) bool {
	return id != 0 && id == c.id
}

// isStall reports whether only a stall of the owner's clock explains storeTime. A slew of
// the store's clock keeps its id too, but makes it less than 10% faster.
func (c *Clock) isStall(receivedAt unit.Instant, storeTime unit.StoreTime) bool {
	return c.hasID(c.nextID) && storeTime.Sub(c.storeTime) > c.getMaxAdvance(receivedAt)/10*11
}

// getMaxAdvance returns the most that the store's clock has advanced since storeTime by now,
// unless it has jumped or the owner's clock is over 1% slow.
func (c *Clock) getMaxAdvance(now unit.Instant) time.Duration {
	elapsed := now.Sub(c.confirmedAt)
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

// HandleConfirmation records that a confirmation requested at startedAt has succeeded by now.
// Every update that preceded it in the stream must have been applied.
func (c *Clock) HandleConfirmation(now, startedAt unit.Instant, storeTime unit.StoreTime) {
	if startedAt < c.confirmedAt {
		return
	}
	jump, steadyTime := c.measureJump(startedAt, now, storeTime), storeTime
	stallSum := c.stallSum
	if jump > 0 && c.isStall(now, storeTime) {
		jump, stallSum = 0, stallSum+jump
	}
	if isSetBack := storeTime < c.storeTime; !isSetBack {
		steadyTime = max(steadyTime, c.steadyTime)
	}
	passedTime := c.passedTime
	// The reading may be from just before an activation. A larger gap means that the clock was set back.
	if passedTime < storeTime || passedTime.Sub(storeTime) > time.Minute || c.storeTime.Sub(storeTime) > maxHeldStepBack {
		passedTime = storeTime
	}
	*c = Clock{
		confirmedAt: startedAt, storeTime: storeTime, passedTime: passedTime,
		receivedAt: now, jumpSum: c.jumpSum + jump, stallSum: stallSum, steadyTime: steadyTime, id: c.nextID,
	}
}

// HandleActivation records that by now the store has started the rules that were due at startsAt.
func (c *Clock) HandleActivation(now unit.Instant, startsAt unit.StoreTime) {
	c.passedTime = max(c.passedTime, startsAt)
	// An activation that a jump has caused precedes the confirmation that shows the jump.
	if c.IsKnown() && startsAt <= c.GetLatestStoreTime(now) {
		c.steadyTime = max(c.steadyTime, startsAt)
	}
}
