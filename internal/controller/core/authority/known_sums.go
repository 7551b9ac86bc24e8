package authority

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// An edit takes its bounds from the store, which has none for a site, and voids them for a renamed circuit. The chargers
// of a new owner then count at their own ceilings, whose sum may exceed a rating that has held all along (P8).

// copyKnownSums keeps the bound of each counter whose chargers were all on one counter of old, and may draw no more than before.
func (a *Authority) copyKnownSums(old *Authority, previousIndexes []int) {
	const noSource, noCommonSource = -1, -2
	sums := a.decodeSumCeilings(nil)
	sources := slices.Repeat([]int32{noSource}, len(sums))
	for index, previous := range previousIndexes {
		c := &a.chargers[index]
		if c.account.GetExposure() == 0 {
			continue
		}
		var oldCounters []int32
		if previous != NewCharger && c.account.GetExposure() <= old.chargers[previous].account.GetExposure() {
			oldCounters = old.chargers[previous].config.Counters
		}
		for position, counter := range c.config.Counters {
			if len(oldCounters) == len(c.config.Counters) && (sources[counter] == noSource || sources[counter] == oldCounters[position]) {
				sources[counter] = oldCounters[position]
			} else {
				sources[counter] = noCommonSource
			}
		}
	}
	for counter, source := range sources {
		if source >= 0 { // A bound that rests on no step also holds after a jump of the store's clock.
			sums[counter] = min(old.ledger.GetBoundWithoutSteps(source), old.caps.getKnownSum(source))
		}
	}
	a.caps.knownSums = sums
}

func (s *capState) getKnownSum(counter int32) unit.Amps {
	if int(counter) >= len(s.knownSums) {
		return unit.Unlimited
	}
	return s.knownSums[counter]
}

// raiseBound records that the chargers on a counter may now draw up to amps.
func (a *Authority) raiseBound(counter int32, amps unit.Amps) {
	if a.ledger.RaiseBounds(counter, amps); int(counter) < len(a.caps.knownSums) {
		a.caps.knownSums[counter] = max(a.caps.knownSums[counter], amps)
	}
}
