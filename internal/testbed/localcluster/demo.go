package localcluster

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// NewDemoFleet returns four depots with 300 chargers in all. Their circuits are
// oversubscribed, so that plug events and rules change limits visibly.
func NewDemoFleet() *topology.Fleet {
	return &topology.Fleet{Depots: []topology.Depot{
		newDemoDepot("north", "Europe/Berlin", "east", 2),
		newDemoDepot("south", "Europe/Berlin", "east", 1),
		newDemoDepot("harbor", "Europe/Amsterdam", "west", 4),
		newDemoDepot("airport", "Europe/London", "west", 3),
	}}
}

// newDemoDepot returns a depot whose every fifth charger is an 80 A bus charger.
func newDemoDepot(id, timeZone, region string, panelCount int) topology.Depot {
	const (
		circuitsPerPanel   = 3
		chargersPerCircuit = 10
	)
	depot := topology.Depot{
		ID:       id,
		TimeZone: timeZone,
		Labels:   map[string]string{"region": region},
		Circuits: []topology.Circuit{{ID: "transformer", RatingAmps: 2000}},
	}
	for panelIndex := range panelCount {
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: fmt.Sprintf("panel-%d", panelIndex+1), Parent: "transformer", RatingAmps: 400})
	}
	for circuitIndex := range panelCount * circuitsPerPanel {
		circuit := topology.Circuit{
			ID:         fmt.Sprintf("circuit-%d", circuitIndex+1),
			Parent:     fmt.Sprintf("panel-%d", circuitIndex/circuitsPerPanel+1),
			RatingAmps: 200,
		}
		depot.Circuits = append(depot.Circuits, circuit)
		for range chargersPerCircuit {
			number := len(depot.Chargers) + 1
			charger := topology.Charger{ID: fmt.Sprintf("%s-%03d", id, number), Circuit: circuit.ID, MaxAmps: 32, FallbackAmps: 6}
			// A vehicle has 5 s to follow a decrease (IEC 61851-1).
			charger.SettleSeconds, charger.MinPauseSeconds = new(int32(5)), new(int32(30))
			if number%5 == 0 {
				charger.MaxAmps = 80
			}
			depot.Chargers = append(depot.Chargers, charger)
		}
	}
	return depot
}
