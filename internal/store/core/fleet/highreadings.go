package fleet

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// HighReading is a reading or an observed maximum above max_base_load_amps, of a circuit that an edit removes or may have renamed.
// It counts until the next reading or a reset, so no edit may drop it without a confirmation.
type HighReading struct {
	reading *wire.Reading
	source  *DepotEdit
	circuit *wire.Circuit
	// successor is the circuit under its new id, in destination. It is nil unless that is unambiguous.
	successor   *wire.Circuit
	destination *DepotEdit
	// isDepotGone is set if the depot is removed with all its chargers, and no new depot may be the same site.
	isDepotGone bool
}

// FindHighReadings returns those that the plan separates from their circuits or chargers.
func (p *TopologyPlan) FindHighReadings() (found []*HighReading) {
	successorCounts := map[*wire.Circuit]int{}
	addsDepot := slices.ContainsFunc(p.Edits, func(edit *DepotEdit) bool { return edit.OldConfig == nil && edit.NewConfig != nil })
	for _, edit := range p.Edits {
		if len(edit.Layout.Depot.Readings) == 0 || edit.OldConfig == nil {
			continue
		}
		before, commonAncestors, groups := NewConfigView(edit.OldConfig, edit.OldPaths), p.findCommonAncestors(edit), p.followChargers(edit)
		for _, reading := range edit.Layout.Depot.Readings {
			circuit := before.getCircuit(reading.CircuitId)
			if circuit == nil || len(reading.Amps) == 0 || slices.Max(reading.ListWorstAmps()) <= circuit.MaxBaseLoadAmps {
				continue
			}
			group, isKept := groups[circuit.Id], edit.GetNewView().getCircuit(circuit.Id) != nil
			if isKept && (group == nil || group.isAnyKept && !group.mayBeRenamed) {
				continue
			}
			high := &HighReading{reading: reading, source: edit, circuit: circuit, isDepotGone: edit.NewConfig == nil && len(groups) == 0 && !addsDepot}
			if !isKept && group != nil {
				high.successor, high.destination = group.findSuccessor(circuit, commonAncestors[circuit.Id]), group.destination
				successorCounts[high.successor]++
			}
			found = append(found, high)
		}
	}
	for _, high := range found {
		if successorCounts[high.successor] > 1 {
			high.successor = nil
		}
	}
	return found
}

// chargerGroup describes the chargers below an old circuit that stay in the fleet.
type chargerGroup struct {
	// oldAncestorIDs are the old circuits above all of them, with the root last.
	oldAncestorIDs []string
	// destination is an edit that lists one of them.
	destination *DepotEdit
	// isAnyKept is set if one of them stays below the circuit's id.
	isAnyKept bool
	// mayBeRenamed is set if one of them leaves it for a circuit that may be the same wire under another id.
	mayBeRenamed bool
}

// followChargers returns the groups by the id of their old circuit.
func (p *TopologyPlan) followChargers(edit *DepotEdit) map[string]*chargerGroup {
	groups, identified := map[string]*chargerGroup{}, map[*DepotEdit]map[string]bool{}
	for _, charger := range edit.OldConfig.Chargers {
		destination := p.FindDestination(edit, charger.Id)
		if destination == nil {
			continue
		}
		if identified[destination] == nil {
			identified[destination] = destination.findIdentifiedCircuits()
		}
		oldPath, newCircuitID := edit.OldPaths[charger.Circuit], destination.NewChargers[charger.Id].Circuit
		for _, id := range oldPath {
			if groups[id] == nil {
				groups[id] = &chargerGroup{oldAncestorIDs: oldPath, destination: destination}
			}
			group, isKept := groups[id], destination == edit && slices.Contains(edit.Layout.CircuitPaths[newCircuitID], id)
			group.oldAncestorIDs = getCommonSuffix(group.oldAncestorIDs, oldPath)
			group.isAnyKept = group.isAnyKept || isKept
			group.mayBeRenamed = group.mayBeRenamed || !isKept && !identified[destination][newCircuitID]
		}
	}
	return groups
}

// findIdentifiedCircuits returns the ids of the circuits that feed a charger which has kept its path.
func (e *DepotEdit) findIdentifiedCircuits() map[string]bool {
	identified := map[string]bool{}
	for id, charger := range e.NewChargers {
		if e.KeepsPath(id) {
			e.Layout.addAncestors(identified, charger.Circuit)
		}
	}
	return identified
}

// findSuccessor returns the group's circuit under its new id, or nil if that is ambiguous. newAncestors are
// the new circuits above the whole group. The successor has the circuit's position among as many of them as before.
func (g *chargerGroup) findSuccessor(circuit *wire.Circuit, newAncestors []*wire.Circuit) *wire.Circuit {
	if len(newAncestors) != len(g.oldAncestorIDs) {
		return nil
	}
	index := slices.Index(g.oldAncestorIDs, circuit.Id)
	isNew := func(candidate *wire.Circuit) bool { return g.destination.OldPaths[candidate.Id] == nil }
	successor := newAncestors[index]
	// One edit may add a parent and remove a child, which shifts the positions.
	mayBeParent := successor.RatingAmps > circuit.RatingAmps && slices.ContainsFunc(newAncestors[:index], isNew)
	if !isNew(successor) || mayBeParent {
		return nil
	}
	return successor
}

// listLostReadings returns a loosening for each high reading that no circuit takes over.
func (p *TopologyPlan) listLostReadings() (loosenings []topology.Loosening) {
	for _, high := range p.HighReadings {
		if high.successor == nil && !high.isDepotGone {
			loosenings = append(loosenings, newLostReading(high.source.ID, high.circuit.Id, slices.Max(high.reading.ListWorstAmps())))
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
func (p *TopologyPlan) describeLostReadings() map[*wire.Circuit]*wire.Circuit {
	descriptions := map[*wire.Circuit]*wire.Circuit{}
	for _, high := range p.HighReadings {
		if high.successor == nil {
			descriptions[high.circuit] = high.circuit.CloneVT()
			descriptions[high.circuit].HighReadingAmps = slices.Max(high.reading.ListWorstAmps())
		}
	}
	return descriptions
}

// CopyHighReadings gives each renamed circuit its reading. The copy is stale, so it frees no current on any phase.
func (f *Fleet) CopyHighReadings(plan *TopologyPlan) {
	for _, high := range plan.HighReadings {
		if high.successor == nil {
			continue
		}
		copied := &wire.Reading{
			CircuitId: high.successor.Id, Amps: high.reading.Amps, ObservedMaxAmps: high.reading.ObservedMaxAmps, ResetsObservedMax: high.reading.ResetsObservedMax,
			Revision: f.Host.GetRevision(), UnixMicros: high.reading.UnixMicros, IsStale: true,
		}
		target := high.destination.Layout.Depot
		target.Readings = append(target.ListReadingsExcept(func(stored *wire.Reading) bool { return stored.CircuitId == copied.CircuitId }), copied)
	}
}
