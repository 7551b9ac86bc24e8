package fleet

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// findRenamedOmissions is findOmissions for the elements of a removed depot that returns under other ids, in the same write or a later one.
func (r RemovedElements) findRenamedOmissions(plan *TopologyPlan) (loosenings []topology.Loosening) {
	addedByID, addedByShape := map[string]*DepotEdit{}, map[string][]*DepotEdit{}
	for _, edit := range plan.Edits {
		if edit.OldConfig == nil {
			shape := encodeShape(edit.NewConfig)
			addedByID[edit.ID], addedByShape[shape] = edit, append(addedByShape[shape], edit)
		}
	}
	if len(addedByID) == 0 {
		return nil
	}
	// A depot is compared with its newest description only, and with one of its shape only if no id identifies it.
	entries := slices.DeleteFunc(slices.Clone(r.AppendRemovals(plan)), func(entry *wire.Depot) bool { return !isWholeDepot(entry) })
	isCompared, isIdentified := map[*DepotEdit]bool{}, map[*wire.Depot]bool{}
	compare := func(entry *wire.Depot, edit *DepotEdit) {
		if edit != nil && !isCompared[edit] {
			isCompared[edit], loosenings = true, append(loosenings, plan.compareReturningDepot(entry, edit)...)
		}
	}
	for _, edit := range plan.Edits {
		for _, successor := range plan.listNewSuccessors(edit.OldConfig) {
			isCompared[successor] = true
		}
	}
	for _, entry := range slices.Backward(entries) {
		edit := addedByID[entry.Id]
		if edit == nil {
			edit = plan.findRenamedDepot(entry)
		}
		isIdentified[entry] = edit != nil
		compare(entry, edit)
	}
	for _, entry := range slices.Backward(entries) {
		if isIdentified[entry] || len(entry.Chargers) == 0 {
			continue
		}
		shape := encodeShape(entry)
		for _, edit := range addedByShape[shape] {
			compare(entry, edit)
		}
		delete(addedByShape, shape)
	}
	return slices.DeleteFunc(loosenings, func(loosening topology.Loosening) bool { return !loosening.IsOmission })
}

func isWholeDepot(entry *wire.Depot) bool {
	return slices.ContainsFunc(entry.Circuits, func(circuit *wire.Circuit) bool { return circuit.Parent == "" })
}

// encodeShape returns a key of the required fields of a depot, which an omission leaves unchanged.
func encodeShape(config *wire.Depot) string {
	var ratings, maxAmps []int32
	for _, circuit := range config.GetCircuits() {
		ratings = append(ratings, circuit.RatingAmps)
	}
	for _, charger := range config.GetChargers() {
		maxAmps = append(maxAmps, charger.MaxAmps)
	}
	slices.Sort(ratings)
	slices.Sort(maxAmps)
	return fmt.Sprint(ratings, maxAmps)
}

// compareReturningDepot leaves the elements that have kept their ids to findOmissions.
func (p *TopologyPlan) compareReturningDepot(entry *wire.Depot, edit *DepotEdit) (loosenings []topology.Loosening) {
	old := &Layout{}
	old.SetConfig(entry)
	successors := p.findSuccessors(&DepotEdit{ID: entry.Id, OldConfig: entry, OldPaths: old.CircuitPaths, Layout: &Layout{}}, []*DepotEdit{edit})
	hasKeptID := edit.ID == entry.Id || p.findRenamedDepot(entry) == edit
	if !hasKeptID {
		loosenings = compareDepots(entry, edit.NewConfig)
	}
	for _, circuit := range entry.Circuits {
		if successor := successors[circuit.Id]; successor.destination == edit && (!hasKeptID || successor.circuit.Id != circuit.Id) {
			loosenings = append(loosenings, compareCircuits(edit.ID, circuit, successor.circuit)...)
		}
	}
	oldIDs := IndexChargers(entry)
	removed := slices.DeleteFunc(slices.Clone(entry.Chargers), func(charger *wire.Charger) bool { return p.Arrivals[charger.Id] != nil })
	added := slices.DeleteFunc(slices.Clone(edit.NewConfig.Chargers), func(charger *wire.Charger) bool { return oldIDs[charger.Id] != nil })
	getMaxAmps := func(charger *wire.Charger) string { return fmt.Sprint(charger.MaxAmps) }
	for _, getKey := range []func(*wire.Charger) string{encodeChargerFields, getMaxAmps} {
		removed, added = pairElements(removed, added, getKey, getKey, (*wire.Charger).GetMaxAmps, func(before, after *wire.Charger) {
			loosenings = append(loosenings, compareChargers(before, after)...)
		})
	}
	for index := range loosenings {
		loosenings[index].Risk = "it may be the removed depot " + entry.Id + " under other ids; " + loosenings[index].Risk
	}
	return loosenings
}

// encodeChargerFields returns a key that is equal for chargers that differ only in their ids and circuits.
func encodeChargerFields(charger *wire.Charger) string {
	fields := charger.CloneVT()
	fields.Id, fields.Circuit = "", ""
	return string(facts.AppendMessage(nil, fields))
}
