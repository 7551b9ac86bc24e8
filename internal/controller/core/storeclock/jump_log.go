package storeclock

import (
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// takeoverWindow is how long before an epoch a jump may be missing from the stored records. It covers the
	// delay of the predecessor's write, and the time until the store has noticed its failure.
	takeoverWindow = 5 * time.Second
	// jumpRetention is far above the time from the start of an epoch to its first confirmation.
	jumpRetention = time.Minute
)

// JumpLog has the recent jumps of the store's clock that a controller has detected. One serves all of its
// depots, because a new epoch has no earlier confirmation to compare its first with. It is safe for concurrent use.
type JumpLog struct {
	mutex sync.Mutex
	clock *Clock
	jumps []jump // Oldest first.
}

type jump struct {
	detectedAt unit.Instant
	size       time.Duration
	// isSlew is set if the clock has kept its id.
	isSlew bool
}

// RecordConfirmation is as Clock.HandleConfirmation, and precedes that of the depots.
// Only the first confirmation needs the jumps that the store's leader has detected.
func (l *JumpLog) RecordConfirmation(now, startedAt unit.Instant, update *wire.SessionUpdate) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.clock == nil {
		l.clock, l.jumps = New(), []jump{{now, time.Duration(update.RecentJumpMicros) * time.Microsecond, false}}
	}
	previousSum, isSlew := l.clock.jumpSum, l.clock.hasID(update.ClockId)
	l.clock.SetNextID(update.ClockId)
	if l.clock.HandleConfirmation(now, startedAt, unit.StoreTime(update.UnixMicros)); l.clock.jumpSum > previousSum {
		l.jumps = slices.DeleteFunc(l.jumps, func(j jump) bool { return now.Sub(j.detectedAt) > jumpRetention })
		l.jumps = append(l.jumps, jump{now, l.clock.jumpSum - previousSum, isSlew})
	}
}

// InheritJumps adds the jumps that the predecessor of an epoch from startedAt may not have stored. log may be nil.
// reviewedID is the assignment's reviewed_clock_id.
func (c *Clock) InheritJumps(log *JumpLog, startedAt unit.Instant, reviewedID int64) {
	if log == nil {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, j := range log.jumps {
		if startedAt.Sub(j.detectedAt) <= takeoverWindow && (j.isSlew || !c.hasID(reviewedID)) {
			c.jumpSum += j.size
		}
	}
}
