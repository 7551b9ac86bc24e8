package sim

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// Homes has the position of each charger of a fleet, from 0 up to 1. Each gateway is the home of an equal range.
type Homes map[string]float64

// AssignHomes keeps the chargers of a depot together, so that a change costs one gateway a wake-up and not all of them.
// A depot on the boundary of a range, or larger than one, is split. Depots with similar ids often have similar
// loads, so they are ordered by a hash.
// The result has only the given chargers of fleet.
func AssignHomes(fleet *topology.Fleet, chargers []topology.Charger) Homes {
	depots := slices.SortedFunc(slices.Values(fleet.Depots), func(a, b topology.Depot) int {
		return cmp.Compare(xxhash.Sum64String(a.ID), xxhash.Sum64String(b.ID))
	})
	homes := make(Homes, len(chargers))
	for _, charger := range chargers {
		homes[charger.ID] = 0
	}
	index, chargerCount := 0, fleet.CountChargers()
	for _, depot := range depots {
		for _, charger := range depot.Chargers {
			if _, isSelected := homes[charger.ID]; isSelected {
				homes[charger.ID] = float64(index) / float64(chargerCount)
			}
			index++
		}
	}
	return homes
}

// selectGatewayIndex spreads the chargers without a position by deviceIndex.
func (h Homes) selectGatewayIndex(chargerID string, deviceIndex, gatewayCount int) int {
	if position, exists := h[chargerID]; exists {
		return int(position * float64(gatewayCount))
	}
	return deviceIndex % gatewayCount
}
