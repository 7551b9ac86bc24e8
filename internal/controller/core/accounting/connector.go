package accounting

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// maxQueuedCount bounds a connector's readings while the record store is unavailable. A vehicle that charges adds 8 in an hour.
const maxQueuedCount = 128

// reading is a wire.SessionReading by the owner's clock. start is unit.DistantPast if it is unknown.
type reading struct {
	sessionID                     uint64
	start, takenAt                unit.Instant
	energyWh                      int64
	startRegisterWh               int64
	vehicleID                     string
	hasEnded, hasRegister, isIdle bool
	lacksFinalReading             bool
	// mayFollowGap is set if the charger may have had unreported sessions since unobservedSince. That is unit.DistantPast before the first Status.
	mayFollowGap    bool
	unobservedSince unit.Instant
	// source is the time of its Status.
	source sendTime
}

// connector keeps only the readings that the store needs: a session's first and last, and those on both sides of an interval's end.
type connector struct {
	id uint32
	// hasLatest is set once latest is valid, and needsReport while it shows more than the readings so far.
	hasLatest, needsReport bool
	// hasIdleRegister is set once a register without a session has been queued, which followed the session idleAfterID.
	hasIdleRegister bool
	idleAfterID     uint64
	latest          reading
	// queuedAt is the takenAt of the last reading that was queued.
	queuedAt unit.Instant
	queued   []reading
	// These are of the latest ended session, which each Status repeats.
	endedID           uint64
	endedWh           int64
	isEndedIncomplete bool
	// wasReported is set after the first report of the connector. The other two are of the latest end that any report has had.
	wasReported bool
	newestEndID uint64
	newestEndAt unit.Instant
}

func (c *Collector) getIntervalStart(instant unit.Instant) int64 {
	return wire.GetEnergyIntervalStart(c.convertInstant(instant))
}

func (c *Collector) addReading(target *connector, next reading) {
	latest := target.latest
	isSameSession, riseWh := target.hasLatest && next.sessionID == latest.sessionID, next.energyWh-latest.energyWh
	isOutdated := isSameSession && riseWh < 0 && next.sessionID != 0 && !next.hasEnded
	if isOutdated || next.energyWh < 0 || next.energyWh > wire.MaxSessionEnergyWh {
		return
	}
	if isSameSession && riseWh >= 0 {
		c.meteredWh += riseWh
	} else if target.hasLatest && !next.hasEnded && next.start >= latest.start {
		c.meteredWh += next.energyWh
	}
	isBoundary := !isSameSession || riseWh < 0 || next.hasEnded != latest.hasEnded || next.lacksFinalReading != latest.lacksFinalReading || next.mayFollowGap
	start := c.getIntervalStart(next.takenAt)
	isNextInterval := c.getIntervalStart(latest.takenAt) != start
	// The store divides a rise evenly over the time since the previous reading that it has, so it needs the end of a pause.
	endsPause := isSameSession && riseWh > 0 && latest.takenAt > target.queuedAt && c.getIntervalStart(target.queuedAt) != start
	if target.needsReport = target.needsReport || endsPause; isBoundary || isNextInterval || endsPause {
		target.queueLatest()
	}
	target.needsReport = target.needsReport || isBoundary || riseWh > 0 || next.vehicleID != latest.vehicleID || next.hasRegister && !latest.hasRegister
	if target.latest, target.hasLatest = next, true; isBoundary || isNextInterval {
		target.queueLatest()
	}
	c.hasBoundary = c.hasBoundary || isBoundary
}

// redateReadings moves the unreported readings back if later shows that their Status was sent before it was assumed to be.
func (c *connector) redateReadings(later sendTime) {
	c.latest.redate(later)
	for index := range c.queued {
		c.queued[index].redate(later)
	}
}

func (r *reading) redate(later sendTime) {
	if delay := r.source.measureDelay(later); delay > 0 {
		if r.source.sentAt, r.takenAt = r.source.sentAt.Add(-delay), r.takenAt.Add(-delay); r.start != unit.DistantPast {
			r.start = r.start.Add(-delay)
		}
	}
}

func (c *connector) queueLatest() {
	if c.needsReport {
		c.queuedAt, c.needsReport = c.latest.takenAt, false
		c.queueReading(c.latest)
	}
}

func (c *connector) queueReading(next reading) {
	if c.queued = append(c.queued, next); len(c.queued) <= maxQueuedCount {
		return
	}
	// A reading between two others of its session shows only when the energy was drawn.
	droppedIndex := 0
	for index := 1; index < len(c.queued)-1 && droppedIndex == 0; index++ {
		if c.queued[index-1].isContinuedBy(c.queued[index]) && c.queued[index].isContinuedBy(c.queued[index+1]) {
			droppedIndex = index
		}
	}
	c.queued = slices.Delete(c.queued, droppedIndex, droppedIndex+1)
}

func (r reading) isContinuedBy(next reading) bool {
	return !r.hasEnded && next.sessionID == r.sessionID && next.energyWh >= r.energyWh && !next.mayFollowGap && !r.mayFollowGap
}
