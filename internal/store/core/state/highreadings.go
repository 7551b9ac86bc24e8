package state

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// highReading is a reading above max_base_load_amps, of a circuit that an edit removes or takes all chargers from.
// It counts until the next reading or a reset, so no edit may drop it without a confirmation.
type highReading struct {
	reading *wire.Reading
	source  *depotEdit
	circuit *wire.Circuit
	// successor is the circuit under its new id, in destination. Both are nil unless that is unambiguous.
	successor   *wire.Circuit
	destination *depotEdit
	// isDepotGone is set if the depot is removed with all its chargers, so that the load limits none.
	isDepotGone bool
}

// findHighReadings returns those that the plan separates from their circuits or chargers.
func (p *topologyPlan) findHighReadings() (found []*highReading) {
	successorCounts := map[*wire.Circuit]int{}
	for _, edit := range p.edits {
		if len(edit.layout.depot.readings) == 0 || edit.oldConfig == nil {
			continue
		}
		before, commonAncestors := newConfigView(edit.oldConfig, edit.oldPaths), p.findCommonAncestors(edit)
		keepsCharger, destinations := p.followChargers(edit)
		for _, reading := range edit.layout.depot.readings {
			circuit := before.getCircuit(reading.CircuitId)
			if circuit == nil || len(reading.Amps) == 0 || slices.Max(reading.Amps) <= circuit.MaxBaseLoadAmps {
				continue
			}
			candidates, hasChargers := commonAncestors[circuit.Id]
			isKept := edit.getNewView().getCircuit(circuit.Id) != nil
			if isKept && (!hasChargers || keepsCharger[circuit.Id]) {
				continue
			}
			high := &highReading{reading: reading, source: edit, circuit: circuit, isDepotGone: edit.newConfig == nil && len(commonAncestors) == 0}
			// A renamed circuit has a new id at the same depth, above all the same chargers.
			if index := len(candidates) - len(edit.oldPaths[circuit.Id]); !isKept && index >= 0 && destinations[circuit.Id].oldPaths[candidates[index].Id] == nil {
				high.successor, high.destination = candidates[index], destinations[circuit.Id]
				successorCounts[high.successor]++
			}
			found = append(found, high)
		}
	}
	for _, high := range found {
		if successorCounts[high.successor] > 1 {
			high.successor, high.destination = nil, nil
		}
	}
	return found
}

// followChargers returns, by the id of each old circuit, whether any charger stays below it, and an edit that lists one of its chargers.
func (p *topologyPlan) followChargers(edit *depotEdit) (keepsCharger map[string]bool, destinations map[string]*depotEdit) {
	keepsCharger, destinations = map[string]bool{}, map[string]*depotEdit{}
	for _, charger := range edit.oldConfig.Chargers {
		destination := p.findDestination(edit, charger.Id)
		if destination == nil {
			continue
		}
		newPath := edit.layout.circuitPaths[edit.newChargers[charger.Id].GetCircuit()]
		for _, id := range edit.oldPaths[charger.Circuit] {
			keepsCharger[id], destinations[id] = keepsCharger[id] || slices.Contains(newPath, id), destination
		}
	}
	return keepsCharger, destinations
}

// listLostReadings returns a loosening for each high reading that no circuit takes over.
func (p *topologyPlan) listLostReadings() (loosenings []topology.Loosening) {
	for _, high := range p.highReadings {
		if high.successor == nil && !high.isDepotGone {
			loosenings = append(loosenings, newLostReading(high.source.id, high.circuit.Id, slices.Max(high.reading.Amps)))
		}
	}
	return loosenings
}

func newLostReading(depotID, circuitID string, amps int32) topology.Loosening {
	return topology.Loosening{
		Subject: topology.NameCircuit(depotID, circuitID), Field: "base_load", OldValue: fmt.Sprint(amps), NewValue: "none", IsOmission: true,
		Risk: "its last reading is above max_base_load_amps, and would no longer limit its chargers",
	}
}

// describeLostReadings returns, for each old circuit that loses a high reading, a copy with that reading.
func (p *topologyPlan) describeLostReadings() map[*wire.Circuit]*wire.Circuit {
	descriptions := map[*wire.Circuit]*wire.Circuit{}
	for _, high := range p.highReadings {
		if high.successor == nil {
			descriptions[high.circuit] = high.circuit.CloneVT()
			descriptions[high.circuit].HighReadingAmps = slices.Max(high.reading.Amps)
		}
	}
	return descriptions
}

// copyHighReadings gives each renamed circuit its reading. The copy is stale, so it frees no current on any phase.
func (s *State) copyHighReadings(plan *topologyPlan) {
	for _, high := range plan.highReadings {
		if high.successor == nil {
			continue
		}
		copied := &wire.Reading{CircuitId: high.successor.Id, Amps: high.reading.Amps, Revision: s.revision, UnixMicros: high.reading.UnixMicros, IsStale: true}
		target := high.destination.layout.depot
		target.readings = append(target.listReadingsExcept(func(stored *wire.Reading) bool { return stored.CircuitId == copied.CircuitId }), copied)
	}
}
