package storeclock

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A stall of the owner's clock moves each of its deadlines later by the store's clock, although no lease
// or settle time gets longer. The confirmation before the stall still dates the deadlines from before it.

const (
	// preStallRetention is above every lease and settle time.
	preStallRetention = 2 * time.Hour
	// maxPreStallCount bounds the list of a clock that stands still, which stalls at each confirmation.
	maxPreStallCount = 128
)

type preStall struct {
	confirmedAt unit.Instant
	// storeTime is without the forward corrections, which apply to it too.
	storeTime unit.StoreTime
}

func (c *Clock) recordPreStall() {
	added := preStall{c.confirmedAt, c.storeTime.Add(-c.GetJumpSum())}
	kept := c.preStalls
	for len(kept) >= maxPreStallCount || len(kept) > 0 && added.storeTime.Sub(kept[0].storeTime) > preStallRetention {
		kept = kept[1:]
	}
	c.preStalls = append(slices.Clip(kept), added)
}

// GetEarliestBeforeStalls is GetEarliest by the first confirmation after since that a stall has followed. The result may be compared with
// a deadline that was set by since. It is unit.DistantPast without such a confirmation, and for a storeTime that has passed, because
// an undetected jump of the store's clock looks like a stall too, and must release no current.
func (c *Clock) GetEarliestBeforeStalls(since unit.Instant, storeTime unit.StoreTime) unit.Instant {
	if storeTime <= c.passedTime {
		return unit.DistantPast
	}
	for _, p := range c.preStalls {
		if p.confirmedAt > since {
			return p.confirmedAt.Add(storeTime.Sub(p.storeTime.Add(c.GetJumpSum())))
		}
	}
	return unit.DistantPast
}
