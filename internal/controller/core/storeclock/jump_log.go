package storeclock

import (
	"slices"
	"sync"
	"time"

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
}

// RecordConfirmation is as Clock.HandleConfirmation, and precedes that of the depots. recentJumpSum is
// what the store's leader has detected. Only the first confirmation needs it.
func (l *JumpLog) RecordConfirmation(now, startedAt unit.Instant, storeTime unit.StoreTime, recentJumpSum time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.clock == nil {
		l.clock, l.jumps = New(), []jump{{now, recentJumpSum}}
	}
	previousSum := l.clock.jumpSum
	if l.clock.HandleConfirmation(now, startedAt, storeTime); l.clock.jumpSum > previousSum {
		l.jumps = slices.DeleteFunc(l.jumps, func(j jump) bool { return now.Sub(j.detectedAt) > jumpRetention })
		l.jumps = append(l.jumps, jump{now, l.clock.jumpSum - previousSum})
	}
}

// InheritJumps adds the jumps that the predecessor of an epoch from startedAt may not have stored. log may be nil.
func (c *Clock) InheritJumps(log *JumpLog, startedAt unit.Instant) {
	if log == nil {
		return
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	for _, j := range log.jumps {
		if startedAt.Sub(j.detectedAt) <= takeoverWindow {
			c.jumpSum += j.size
		}
	}
}
