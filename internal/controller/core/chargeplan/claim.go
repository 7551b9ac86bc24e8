package chargeplan

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// unlimitedBudget is above the sum of all currents.
const unlimitedBudget = 1 << 40

// claim is a vehicle's request for current at one instant.
type claim struct {
	// index identifies the vehicle to the caller.
	index    int
	counters []int32
	priority int32
	// A claim gets 0 A, or from minAmps to maxAmps. protectedAmps precedes the order.
	minAmps, protectedAmps, maxAmps unit.Amps
	amps                            unit.Amps
}

// headroom is the current that is left on each counter.
type headroom layout.Counters

func (h headroom) getAmps(counters []int32) unit.Amps {
	amps := unit.Unlimited
	for _, counter := range counters {
		amps = min(amps, h[counter])
	}
	return amps
}

func (h headroom) takeAmps(counters []int32, amps unit.Amps) {
	for _, counter := range counters {
		h[counter] -= amps
	}
}

// raiseClaim raises c towards amps as far as the headroom allows.
func (h headroom) raiseClaim(c *claim, amps unit.Amps) {
	if amps = min(amps, c.maxAmps); amps <= c.amps {
		return
	}
	if amps = min(amps, c.amps+h.getAmps(c.counters)); amps > c.amps && amps >= c.minAmps {
		h.takeAmps(c.counters, amps-c.amps)
		c.amps = amps
	}
}
