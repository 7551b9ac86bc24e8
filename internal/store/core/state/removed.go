package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxRemovedSize bounds the removed chargers and circuits that are remembered, as topology.GetDepotSize counts them.
const MaxRemovedSize = 50_000

// removedElements has the last description of removed depots, circuits and chargers, oldest first. Without
// it, removing a depot and importing it again would erase its base load unnoticed. Each entry is a depot's
// config with only the circuits and chargers that one write has removed. It is replaced, never modified.
type removedElements []*wire.Depot

// appendRemovals returns r with what the plan removes.
func (r removedElements) appendRemovals(plan *topologyPlan) removedElements {
	var added []*wire.Depot
	descriptions := plan.describeLostReadings()
	for _, edit := range plan.edits {
		if edit.oldConfig == nil {
			continue
		}
		entry := &wire.Depot{Id: edit.id, TimeZone: edit.oldConfig.TimeZone, Voltage: edit.oldConfig.Voltage}
		for _, circuit := range edit.oldConfig.Circuits {
			if edit.layout.circuitPaths[circuit.Id] == nil {
				entry.Circuits = append(entry.Circuits, cmp.Or(descriptions[circuit], circuit))
			}
		}
		for _, charger := range edit.oldConfig.Chargers {
			if plan.findDestination(edit, charger.Id) == nil {
				entry.Chargers = append(entry.Chargers, charger)
			}
		}
		if len(entry.Circuits)+len(entry.Chargers) > 0 {
			added = append(added, entry)
		}
	}
	if len(added) == 0 {
		return r
	}
	all, size := slices.Concat(r, added), 0
	for index, entry := range slices.Backward(all) {
		if size += topology.GetDepotSize(len(entry.Chargers), len(entry.Circuits)); size > MaxRemovedSize {
			return slices.Delete(all, 0, index+1)
		}
	}
	return all
}

func (r removedElements) indexChargerIDs() map[string]bool {
	ids := map[string]bool{}
	for _, entry := range r {
		for _, charger := range entry.Chargers {
			ids[charger.Id] = true
		}
	}
	return ids
}

// findOmissions compares each element that the plan adds again with its last description. It returns only
// the fields that are left out, because other hardware may have taken the id, and then has other values.
func (r removedElements) findOmissions(plan *topologyPlan) (loosenings []topology.Loosening) {
	edits := make(map[string]*depotEdit, len(plan.edits))
	for _, edit := range plan.edits {
		edits[edit.id] = edit
	}
	// isCompared has the added depots, circuits and chargers whose newest description has been found.
	isCompared := map[any]bool{}
	for _, entry := range slices.Backward(r) {
		for _, charger := range entry.Chargers {
			if edit := plan.arrivals[charger.Id]; edit != nil && !isCompared[edit.newChargers[charger.Id]] {
				added := edit.newChargers[charger.Id]
				isCompared[added], loosenings = true, append(loosenings, compareChargers(charger, added)...)
			}
		}
		edit := edits[entry.Id]
		if edit == nil {
			edit = plan.findRenamedDepot(entry)
		}
		if edit == nil {
			continue
		}
		if edit.oldConfig == nil && !isCompared[edit] {
			isCompared[edit], loosenings = true, append(loosenings, compareDepots(entry, edit.newConfig)...)
			loosenings = append(loosenings, findOmittedBaseLoads(entry, edit)...)
			loosenings = append(loosenings, findOmittedReadings(entry, edit)...)
		}
		for _, circuit := range entry.Circuits {
			if added := edit.getNewView().getCircuit(circuit.Id); added != nil && edit.oldPaths[circuit.Id] == nil && !isCompared[added] {
				isCompared[added], loosenings = true, append(loosenings, compareCircuits(edit.id, circuit, added)...)
				if circuit.HighReadingAmps > added.MaxBaseLoadAmps {
					loosenings = append(loosenings, newLostReading(edit.id, circuit.Id, circuit.HighReadingAmps))
				}
			}
		}
	}
	return slices.DeleteFunc(loosenings, func(loosening topology.Loosening) bool { return !loosening.IsOmission })
}

// findRenamedDepot returns a new depot that gets a charger of entry, if entry is a whole depot, or nil.
func (p *topologyPlan) findRenamedDepot(entry *wire.Depot) *depotEdit {
	hasRoot := slices.ContainsFunc(entry.Circuits, func(circuit *wire.Circuit) bool { return circuit.Parent == "" })
	if successors := p.listNewSuccessors(entry); hasRoot && len(successors) > 0 {
		return successors[0]
	}
	return nil
}

// findOmittedBaseLoads is for a depot that returns with other circuit ids, and without any base load.
func findOmittedBaseLoads(entry *wire.Depot, edit *depotEdit) (loosenings []topology.Loosening) {
	hasBaseLoad := func(circuit *wire.Circuit) bool { return circuit.MaxBaseLoadAmps > 0 }
	if slices.ContainsFunc(edit.newConfig.Circuits, hasBaseLoad) {
		return nil
	}
	for _, circuit := range entry.Circuits {
		if hasBaseLoad(circuit) && edit.getNewView().getCircuit(circuit.Id) == nil {
			loosenings = append(loosenings, newLostBaseLoad(entry.Id, circuit))
		}
	}
	return loosenings
}

// findOmittedReadings is for a depot that returns without the id of a circuit that had a high reading.
func findOmittedReadings(entry *wire.Depot, edit *depotEdit) (loosenings []topology.Loosening) {
	for _, circuit := range entry.Circuits {
		if circuit.HighReadingAmps > 0 && edit.getNewView().getCircuit(circuit.Id) == nil {
			loosenings = append(loosenings, newLostReading(entry.Id, circuit.Id, circuit.HighReadingAmps))
		}
	}
	return loosenings
}
