package fleet

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// MaxRemovedSize bounds the removed chargers and circuits that are remembered, as topology.GetDepotSize counts them.
const MaxRemovedSize = 50_000

// RemovedElements has the last description of removed depots, circuits and chargers, oldest first. Without
// it, removing a depot and importing it again would erase its base load unnoticed. Each entry is a depot's
// config with only the circuits and chargers that one write has removed. It is replaced, never modified.
type RemovedElements []*wire.Depot

// AppendRemovals returns r with what the plan removes.
func (r RemovedElements) AppendRemovals(plan *TopologyPlan) RemovedElements {
	var added []*wire.Depot
	descriptions := plan.describeLostReadings()
	for _, edit := range plan.Edits {
		if edit.OldConfig == nil {
			continue
		}
		entry := &wire.Depot{Id: edit.ID, TimeZone: edit.OldConfig.TimeZone, Voltage: edit.OldConfig.Voltage}
		for _, circuit := range edit.OldConfig.Circuits {
			if edit.Layout.CircuitPaths[circuit.Id] == nil {
				entry.Circuits = append(entry.Circuits, cmp.Or(descriptions[circuit], circuit))
			}
		}
		for _, charger := range edit.OldConfig.Chargers {
			if plan.FindDestination(edit, charger.Id) == nil {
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

// IndexChargerIDs returns the set of the removed chargers' ids.
func (r RemovedElements) IndexChargerIDs() map[string]bool {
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
func (r RemovedElements) findOmissions(plan *TopologyPlan) (loosenings []topology.Loosening) {
	edits := make(map[string]*DepotEdit, len(plan.Edits))
	for _, edit := range plan.Edits {
		edits[edit.ID] = edit
	}
	// isCompared has the added depots, circuits and chargers whose newest description has been found.
	isCompared := map[any]bool{}
	for _, entry := range slices.Backward(r) {
		for _, charger := range entry.Chargers {
			if edit := plan.Arrivals[charger.Id]; edit != nil && !isCompared[edit.NewChargers[charger.Id]] {
				added := edit.NewChargers[charger.Id]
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
		if edit.OldConfig == nil && !isCompared[edit] {
			isCompared[edit], loosenings = true, append(loosenings, compareDepots(entry, edit.NewConfig)...)
			loosenings = append(loosenings, findOmittedBaseLoads(entry, edit)...)
			loosenings = append(loosenings, findOmittedReadings(entry, edit)...)
		}
		for _, circuit := range entry.Circuits {
			if added := edit.GetNewView().getCircuit(circuit.Id); added != nil && edit.OldPaths[circuit.Id] == nil && !isCompared[added] {
				isCompared[added], loosenings = true, append(loosenings, compareCircuits(edit.ID, circuit, added)...)
				if circuit.HighReadingAmps > added.MaxBaseLoadAmps {
					loosenings = append(loosenings, newLostReading(edit.ID, circuit.Id, circuit.HighReadingAmps))
				}
			}
		}
	}
	return slices.DeleteFunc(loosenings, func(loosening topology.Loosening) bool { return !loosening.IsOmission })
}

// findRenamedDepot returns a new depot that gets a charger of entry, if entry is a whole depot, or nil.
func (p *TopologyPlan) findRenamedDepot(entry *wire.Depot) *DepotEdit {
	if successors := p.listNewSuccessors(entry); isWholeDepot(entry) && len(successors) > 0 {
		return successors[0]
	}
	return nil
}

// findOmittedBaseLoads is for a depot that returns with other circuit ids, and without any base load.
func findOmittedBaseLoads(entry *wire.Depot, edit *DepotEdit) (loosenings []topology.Loosening) {
	hasBaseLoad := func(circuit *wire.Circuit) bool { return circuit.MaxBaseLoadAmps > 0 }
	if slices.ContainsFunc(edit.NewConfig.Circuits, hasBaseLoad) {
		return nil
	}
	for _, circuit := range entry.Circuits {
		if hasBaseLoad(circuit) && edit.GetNewView().getCircuit(circuit.Id) == nil {
			loosenings = append(loosenings, newLostBaseLoad(entry.Id, circuit))
		}
	}
	return loosenings
}

// findOmittedReadings is for a depot that returns without the id of a circuit that had a high reading.
func findOmittedReadings(entry *wire.Depot, edit *DepotEdit) (loosenings []topology.Loosening) {
	for _, circuit := range entry.Circuits {
		if circuit.HighReadingAmps > 0 && edit.GetNewView().getCircuit(circuit.Id) == nil {
			loosenings = append(loosenings, newLostReading(entry.Id, circuit.Id, circuit.HighReadingAmps))
		}
	}
	return loosenings
}
