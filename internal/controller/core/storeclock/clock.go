// Package storeclock relates an owner's monotonic clock to the store's clock.
//
// That clock runs steadily between its corrections, and every reading says how far those have moved
// it forward. Any other advance that the owner's clock has not counted is therefore a stall of the owner's.
package storeclock

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Clock goes by the latest confirmation.
type Clock struct {
	// confirmedAt is when the latest successful confirmation was requested. No
	// later epoch had begun by then (S6).
	confirmedAt unit.Instant
	// storeTime was read by the store's leader between confirmedAt and receivedAt. It includes the later corrections.
	storeTime  unit.StoreTime
	receivedAt unit.Instant
	// reachedAt is an instant by which the store's clock had reached storeTime. It is receivedAt except at a site.
	reachedAt unit.Instant
	// passedTime is the latest reading since the latest correction.
	passedTime unit.StoreTime

	// correctionCount and the two sums are the highest of any reading, and firstJumpSumMicros that of the epoch's start.
	correctionCount                                  uint64
	jumpSumMicros, firstJumpSumMicros, backSumMicros int64
	// stallSum is at least the time that the owner's clock has not counted.
	stallSum time.Duration
	// preStalls has the confirmations that a stall has followed, oldest first. A copy of the clock shares it, so no element changes.
	preStalls []preStall
	// These two are unit.DistantPast except at a site; see site.go.
	localAt, ownAnchorsUntil unit.Instant
}

// clockResolution is the error that rounding adds to a difference of two store times.
const clockResolution = 2 * time.Microsecond

// driftDivisor gives the most by which the two clocks differ. The owner's may be off by 1%, and the store's slewed by another 0.05%.
const driftDivisor = 94

// New returns a clock without a confirmation, for an epoch that starts at reading.
func New(reading *wire.ClockReading) *Clock {
	return &Clock{
		confirmedAt: unit.DistantPast, localAt: unit.DistantPast, ownAnchorsUntil: unit.DistantPast, passedTime: unit.StoreTime(reading.GetUnixMicros()),
		correctionCount: reading.GetCorrectionCount(), jumpSumMicros: reading.GetJumpSumMicros(), firstJumpSumMicros: reading.GetJumpSumMicros(),
		backSumMicros: reading.GetBackSumMicros(),
	}
}

// GetConfirmedAt returns when the latest successful confirmation was requested, or the latest local one of a site.
func (c *Clock) GetConfirmedAt() unit.Instant {
	return max(c.confirmedAt, c.localAt)
}

// IsKnown reports whether any confirmation has succeeded.
func (c *Clock) IsKnown() bool {
	return c.confirmedAt != unit.DistantPast
}

// GetPassedTime returns a time that the store's clock has reached.
func (c *Clock) GetPassedTime() unit.StoreTime {
	return c.passedTime
}

// GetStoreTime returns an upper bound of the store's clock at an instant, if the two clocks run alike.
func (c *Clock) GetStoreTime(instant unit.Instant) unit.StoreTime {
	return c.GetNominalStoreTime(instant).Add(c.getDriftMargin())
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
	return c.confirmedAt.Add(storeTime.Sub(c.storeTime) - c.getDriftMargin())
}

// GetTimeUntil returns a lower bound of the true time from a confirmed instant
// until the store's clock shows storeTime. The owner's clock may be 1% fast.
func (c *Clock) GetTimeUntil(from unit.Instant, storeTime unit.StoreTime) time.Duration {
	elapsed := c.GetConfirmedAt().Sub(from)
	return elapsed - elapsed/100 + storeTime.Sub(c.GetStoreTime(c.GetConfirmedAt()))
}

// GetJumpSum returns the sum of the forward corrections of the store's clock in this epoch.
func (c *Clock) GetJumpSum() time.Duration {
	return time.Duration(c.jumpSumMicros-c.firstJumpSumMicros) * time.Microsecond
}

// GetStoreJumpSumMicros returns the latest wire.ClockReading.JumpSumMicros.
func (c *Clock) GetStoreJumpSumMicros() int64 {
	return c.jumpSumMicros
}

// ConvertDate returns what the store's clock would have shown at a date with this wire.ClockReading.BackSumMicros, had
// it then had the steps back that this owner knows, and no others.
func (c *Clock) ConvertDate(unixMicros, backSumMicros int64) unit.StoreTime {
	return unit.StoreTime(unixMicros + backSumMicros - c.backSumMicros)
}

// GetSkewSum is GetJumpSum with all stalls. A stall makes no step late, but those early that are timed from an anchor before it.
func (c *Clock) GetSkewSum() time.Duration {
	return c.GetJumpSum() + c.stallSum
}

// getMaxAdvance returns the most that the store's clock has run since storeTime by now,
// unless the owner's clock is over 1% slow.
func (c *Clock) getMaxAdvance(now unit.Instant) time.Duration {
	elapsed := now.Sub(c.confirmedAt)
	return elapsed + elapsed/driftDivisor + clockResolution
}

// measureStall returns an upper bound of the stall of the owner's clock since the latest
// confirmation, or 0 if latency and drift can explain the next reading.
func (c *Clock) measureStall(startedAt, receivedAt unit.Instant, storeTime unit.StoreTime) time.Duration {
	advance := storeTime.Sub(c.storeTime)
	if !c.IsKnown() || advance <= c.getMaxAdvance(receivedAt) {
		return 0
	}
	minElapsed := max(startedAt.Sub(c.receivedAt), 0)
	return advance - (minElapsed - minElapsed/100) + clockResolution
}

// HandleConfirmation records that a confirmation requested at startedAt has succeeded by now.
// Every update that preceded it in the stream must have been applied.
func (c *Clock) HandleConfirmation(now, startedAt unit.Instant, reading *wire.ClockReading) {
	if startedAt < c.confirmedAt {
		return
	}
	c.HandleReading(reading)
	// A message may hold a confirmation together with the updates that follow it.
	storeTime := c.ConvertDate(reading.GetUnixMicros(), reading.GetBackSumMicros()) + unit.StoreTime(c.jumpSumMicros-reading.GetJumpSumMicros())
	if stall := c.measureStall(startedAt, now, storeTime); stall > 0 {
		c.stallSum += stall
		c.recordPreStall()
	}
	c.reachedAt = c.findReachedAt(startedAt, now, storeTime)
	c.confirmedAt, c.storeTime, c.receivedAt = startedAt, storeTime, now
}

// HandleReading records that the store's clock has reached reading, which may be nil.
func (c *Clock) HandleReading(reading *wire.ClockReading) {
	switch count, storeTime := reading.GetCorrectionCount(), unit.StoreTime(reading.GetUnixMicros()); {
	case count > c.correctionCount:
		c.storeTime += unit.StoreTime(reading.JumpSumMicros - c.jumpSumMicros - (reading.BackSumMicros - c.backSumMicros))
		c.correctionCount, c.jumpSumMicros, c.backSumMicros, c.passedTime = count, reading.JumpSumMicros, reading.BackSumMicros, storeTime
	case count == c.correctionCount:
		c.passedTime = max(c.passedTime, storeTime)
	}
}
