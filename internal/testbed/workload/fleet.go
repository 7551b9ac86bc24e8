package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	depotsAtScaleOne    = 400
	depotsPerLargeDepot = 20
	largeDepotSize      = 300
	minDepotSize        = 20
	maxDepotSize        = 265
	idleDepotSize       = 60
	// meanDepotSize, of the depots that are not large, gives 60,000 chargers at scale 1.
	meanDepotSize = 54000.0 / 380

	chargersPerPanel = 30
	circuitsPerPanel = 3

	transformerAmps = 2000
	panelAmps       = 400
	circuitAmps     = 200
	vanChargerAmps  = 32
	busChargerAmps  = 80
	fallbackAmps    = 6
	// busChargerFraction of the chargers have busChargerAmps.
	busChargerFraction = 0.2

	rootCircuitID = "transformer"
)

// generateFleet returns the depots in order of decreasing popularity. The
// first is large.
func generateFleet(config Config) *topology.Fleet {
	random := config.newRandom(fleetStream)
	sizes := drawDepotSizes(config, random)
	fleet := &topology.Fleet{Depots: make([]topology.Depot, len(sizes))}
	for index, size := range sizes {
		fleet.Depots[index] = generateDepot(fmt.Sprintf("d%04d", index+1), size, random)
	}
	if config.HasMeters {
		addBaseLoads(fleet.Depots)
	}
	for index := range fleet.Depots {
		addOfflineLimit(&fleet.Depots[index], config)
	}
	for index := range config.IdleDepotCount {
		fleet.Depots = append(fleet.Depots, generateDepot(fmt.Sprintf("idle%d", index+1), idleDepotSize, random))
	}
	return fleet
}

func drawDepotSizes(config Config, random *rand.Rand) []int {
	minLargeCount := 1
	if config.Name == Hub {
		minLargeCount = 2
	}
	depotCount := max(int(math.Round(depotsAtScaleOne*config.Scale)), minLargeCount)
	largeCount := max(depotCount/depotsPerLargeDepot, minLargeCount)

	sizes := make([]int, depotCount)
	for index := range largeCount {
		sizes[index] = largeDepotSize
	}
	others := sizes[largeCount:]
	missingCount := int(math.Round(meanDepotSize * float64(len(others))))
	for index := range others {
		others[index] = minDepotSize + random.IntN(maxDepotSize-minDepotSize+1)
		missingCount -= others[index]
	}
	for missingCount != 0 {
		index, step := random.IntN(len(others)), max(-1, min(1, missingCount))
		if size := others[index] + step; size >= minDepotSize && size <= maxDepotSize {
			others[index] = size
			missingCount -= step
		}
	}
	otherSizes := sizes[1:]
	random.Shuffle(len(otherSizes), func(i, j int) { otherSizes[i], otherSizes[j] = otherSizes[j], otherSizes[i] })
	return sizes
}

// generateDepot lists each circuit after its parent and spreads the chargers
// evenly over the leaf circuits.
func generateDepot(id string, chargerCount int, random *rand.Rand) topology.Depot {
	depot := topology.Depot{ID: id, Circuits: []topology.Circuit{{ID: rootCircuitID, RatingAmps: transformerAmps}}}
	var leafIDs []string
	for panelIndex := range (chargerCount + chargersPerPanel - 1) / chargersPerPanel {
		panelID := fmt.Sprintf("panel-%d", panelIndex+1)
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: panelID, Parent: rootCircuitID, RatingAmps: panelAmps})
		for range circuitsPerPanel {
			leafID := fmt.Sprintf("circuit-%d", len(leafIDs)+1)
			leafIDs = append(leafIDs, leafID)
			depot.Circuits = append(depot.Circuits, topology.Circuit{ID: leafID, Parent: panelID, RatingAmps: circuitAmps})
		}
	}
	for index := range chargerCount {
		charger := topology.Charger{
			ID:           fmt.Sprintf("%s-%03d", id, index+1),
			Circuit:      leafIDs[index*len(leafIDs)/chargerCount],
			MaxAmps:      vanChargerAmps,
			FallbackAmps: fallbackAmps,
		}
		if random.Float64() < busChargerFraction {
			charger.MaxAmps = busChargerAmps
		}
		depot.Chargers = append(depot.Chargers, charger)
	}
	return depot
}
