package workload

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
)

const (
	pluggedFraction = 0.85
	// maxInitialEnergyWh bounds the energy of the sessions that are open at the start.
	maxInitialEnergyWh = 40000

	slowChargerCount   = 3
	slowChargerDelayMs = 5000
)

// fleetModel tracks which chargers are plugged while events are generated.
type fleetModel struct {
	fleet              *topology.Fleet
	depots, idleDepots []*depotModel
	// hub is nil except in the Hub workload.
	hub *depotModel
}

// depotModel refers to circuits and chargers by their index in Depot.
type depotModel struct {
	*topology.Depot
	childCircuits   [][]int
	circuitChargers [][]int
	isPlugged       []bool
	// The slow chargers stay plugged and are in neither of the other lists.
	plugged, unplugged, slow []int
	// usualPluggedCount is the length around which plugged alternates.
	usualPluggedCount int
}

func newFleetModel(config Config, fleet *topology.Fleet) *fleetModel {
	random := config.newRandom(occupancyStream)
	fraction := pluggedFraction
	if config.isFleetFullyPlugged() {
		fraction = 1
	}
	model := &fleetModel{fleet: fleet}
	for index := range fleet.Depots {
		depot := newDepotModel(&fleet.Depots[index], fraction, random)
		model.depots = append(model.depots, depot)
		if config.Name == Hub && model.hub == nil && index > 0 && len(depot.Chargers) == largeDepotSize {
			model.hub = depot
			depot.slow, depot.plugged = depot.plugged[:slowChargerCount], depot.plugged[slowChargerCount:]
			depot.usualPluggedCount -= slowChargerCount
		}
	}
	activeCount := len(model.depots) - config.IdleDepotCount
	model.depots, model.idleDepots = model.depots[:activeCount], model.depots[activeCount:]
	return model
}

func newDepotModel(depot *topology.Depot, fraction float64, random *rand.Rand) *depotModel {
	model := &depotModel{
		Depot:             depot,
		childCircuits:     make([][]int, len(depot.Circuits)),
		circuitChargers:   make([][]int, len(depot.Circuits)),
		isPlugged:         make([]bool, len(depot.Chargers)),
		usualPluggedCount: int(math.Round(fraction * float64(len(depot.Chargers)))),
	}
	circuitIndexes := make(map[string]int)
	for index, circuit := range depot.Circuits {
		circuitIndexes[circuit.ID] = index
		if parent, hasParent := circuitIndexes[circuit.Parent]; hasParent {
			model.childCircuits[parent] = append(model.childCircuits[parent], index)
		}
	}
	for _, index := range random.Perm(len(depot.Chargers)) {
		circuit := circuitIndexes[depot.Chargers[index].Circuit]
		model.circuitChargers[circuit] = append(model.circuitChargers[circuit], index)
		if len(model.plugged) < model.usualPluggedCount {
			model.plugged = append(model.plugged, index)
			model.isPlugged[index] = true
		} else {
			model.unplugged = append(model.unplugged, index)
		}
	}
	return model
}

// listInitialStates returns one event for each charger.
func (m *fleetModel) listInitialStates(random *rand.Rand) []Event {
	var events []Event
	for _, depot := range slices.Concat(m.depots, m.idleDepots) {
		first := len(events)
		for index := range depot.Chargers {
			event := depot.newDemandEvent(index)
			if depot.isPlugged[index] {
				event.Charger.SessionEnergyWh = new(random.Int64N(maxInitialEnergyWh))
			}
			events = append(events, event)
		}
		for _, index := range depot.slow {
			events[first+index].Charger.ApplyDelayMs = new(float64(slowChargerDelayMs))
		}
	}
	return events
}

func (d *depotModel) newDemandEvent(chargerIndex int) Event {
	return Event{Depot: d.ID, Charger: &sim.BatchItem{ID: d.Chargers[chargerIndex].ID, ChargerPatch: sim.ChargerPatch{
		DemandMaxAmps:   new(d.getDemandAmps(chargerIndex)),
		SessionEnergyWh: new(int64(0)),
	}}}
}

func (d *depotModel) getDemandAmps(chargerIndex int) int32 {
	if d.isPlugged[chargerIndex] {
		return d.Chargers[chargerIndex].MaxAmps
	}
	return 0
}

// togglePlug lets a random vehicle leave, or one arrive if the depot is below
// its usual occupancy.
func (d *depotModel) togglePlug(random *rand.Rand) Event {
	from, to := &d.plugged, &d.unplugged
	if len(d.plugged) < d.usualPluggedCount {
		from, to = to, from
	}
	position, last := random.IntN(len(*from)), len(*from)-1
	chargerIndex := (*from)[position]
	(*from)[position] = (*from)[last]
	*from, *to = (*from)[:last], append(*to, chargerIndex)
	d.isPlugged[chargerIndex] = !d.isPlugged[chargerIndex]
	return d.newDemandEvent(chargerIndex)
}

// getUncappedLoad returns what the circuit carries if only its own rating and
// the ratings below it limit the plugged vehicles.
func (d *depotModel) getUncappedLoad(circuitIndex int) int32 {
	var amps int32
	for _, child := range d.childCircuits[circuitIndex] {
		amps += d.getUncappedLoad(child)
	}
	for _, chargerIndex := range d.circuitChargers[circuitIndex] {
		amps += d.getDemandAmps(chargerIndex)
	}
	return min(amps, d.Circuits[circuitIndex].RatingAmps)
}

// getShareAmps divides the depot's load among its circuits by their chargers.
func (d *depotModel) getShareAmps(circuitIndex int) int {
	return int(d.getUncappedLoad(0)) * d.countChargersBelow(circuitIndex) / len(d.Chargers)
}

func (d *depotModel) countChargersBelow(circuitIndex int) int {
	count := len(d.circuitChargers[circuitIndex])
	for _, child := range d.childCircuits[circuitIndex] {
		count += d.countChargersBelow(child)
	}
	return count
}
