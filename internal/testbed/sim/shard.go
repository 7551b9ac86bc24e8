package sim

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// maxImbalancePercent is how far the largest shard may exceed an even share
// before depots are split.
const maxImbalancePercent = 5

// Shard selects one of Count disjoint parts of a fleet. Index starts at 0.
type Shard struct {
	Index int
	Count int
}

// SelectChargers returns the shard's chargers. Shards take whole depots if that
// balances them, and otherwise every Count-th charger.
func (s Shard) SelectChargers(fleet *topology.Fleet) []topology.Charger {
	depots := slices.SortedStableFunc(slices.Values(fleet.Depots), func(a, b topology.Depot) int {
		return cmp.Compare(len(b.Chargers), len(a.Chargers))
	})
	var selected []topology.Charger
	shardSizes := make([]int, min(s.Count, len(depots)+1))
	for _, depot := range depots {
		smallest := slices.Index(shardSizes, slices.Min(shardSizes))
		shardSizes[smallest] += len(depot.Chargers)
		if smallest == s.Index {
			selected = append(selected, depot.Chargers...)
		}
	}
	if slices.Max(shardSizes) <= fleet.CountChargers()*(100+maxImbalancePercent)/100/s.Count {
		return selected
	}
	selected = nil
	index := 0
	for _, depot := range depots {
		for _, charger := range depot.Chargers {
			if index%s.Count == s.Index {
				selected = append(selected, charger)
			}
			index++
		}
	}
	return selected
}
