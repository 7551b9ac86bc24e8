package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file orders the rises of step ceilings. Headroom frees a few amperes at a time. If whichever
// charger is reviewed first took them, a vehicle could wait for its minimum behind any number of later ones (P8).

// getMissingAmps returns how far the ceiling must rise for the vehicle to charge from the horizon on, as its target says it should.
func (c *Charger) getMissingAmps(h *horizon) unit.Amps {
	lowerAmps := c.goal.Demand.GetLowerAmps(c.config.MinAmps)
	if c.goal.Demand.MaxAmps == 0 || !c.goal.IsResponsive || !c.isFenced || !h.isCovered[c.index] || h.Targets[c.index] < lowerAmps {
		return 0
	}
	return max(lowerAmps-h.sums[c.authority.layout.GetChargerCounter(c.index)], 0)
}

// AwaitsMinimumBy reports whether a step at a scheduled start up to storeTime would stop the vehicle, only because its ceiling has yet to rise.
func (c *Charger) AwaitsMinimumBy(storeTime unit.StoreTime) bool {
	lowerAmps := c.goal.Demand.GetLowerAmps(c.config.MinAmps)
	return slices.ContainsFunc(c.authority.horizons, func(h horizon) bool {
		isDue := !h.From.IsAfterReadings && h.From.Nominal <= storeTime
		return isDue && h.isCovered[c.index] && h.Targets[c.index] >= lowerAmps && c.usable.GetAmpsAt(h.From, unit.DistantPast) < lowerAmps
	})
}

// updateAwaitingMinimum adds the charger to the end of that queue, or removes it.
func (c *Charger) updateAwaitingMinimum() {
	a, isAwaiting := c.authority, false
	for index := range a.horizons {
		isAwaiting = isAwaiting || c.getMissingAmps(&a.horizons[index]) > 0
	}
	w := &a.writer
	switch position := slices.Index(w.awaitingMinimum, c.index); {
	case isAwaiting && position < 0:
		w.awaitingMinimum = append(w.awaitingMinimum, c.index)
	case !isAwaiting && position >= 0:
		// The others are reviewed after a write, which a change of a horizon's target alone does not cause.
		w.awaitingMinimum, w.isRequested = slices.Delete(w.awaitingMinimum, position, position+1), w.isRequested || len(w.awaitingHeadroom.Indexes) > 0
	}
}

// getTurnAmps is getFreeAmps less the missing minimums of the vehicles that have waited longer. Above its own minimum, it is less those of all.
func (c *Charger) getTurnAmps(h *horizon) unit.Amps {
	a, firstAmps, lastAmps := c.authority, unit.Unlimited, unit.Unlimited
	for _, counter := range c.config.Counters {
		freeAmps := c.getFreeAmpsOn(h, counter)
		for _, index := range a.writer.awaitingMinimum {
			if index == c.index {
				firstAmps = min(firstAmps, freeAmps)
			} else if other := &a.chargers[index]; slices.Contains(other.config.Counters, counter) && !other.isBlockedBeyond(h, c.config.Counters) {
				freeAmps -= other.getMissingAmps(h)
			}
		}
		lastAmps = min(lastAmps, freeAmps)
	}
	if c.getMissingAmps(h) == 0 {
		return lastAmps
	}
	return max(lastAmps, min(firstAmps, c.goal.Demand.GetLowerAmps(c.config.MinAmps)))
}

// isBlockedBeyond reports whether the charger's minimum does not fit on a counter other than counters, so that headroom on those is of no use to it.
func (c *Charger) isBlockedBeyond(h *horizon, counters []int32) bool {
	return slices.ContainsFunc(c.config.AllCounters, func(counter int32) bool {
		return !slices.Contains(counters, counter) && c.getFreeAmpsOn(h, counter) < c.goal.Demand.GetLowerAmps(c.config.MinAmps)
	})
}
