package fleet

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// assumptionCheck pairs each depot, circuit and charger of a change with its earlier
// description, and collects what package topology finds less safe in the new one.
type assumptionCheck struct {
	plan       *TopologyPlan
	loosenings []topology.Loosening
}

// FindLoosenedAssumptions depends on its arguments only.
func FindLoosenedAssumptions(plan *TopologyPlan, removed RemovedElements) []topology.Loosening {
	check := &assumptionCheck{plan: plan}
	for _, edit := range plan.Edits {
		if edit.OldConfig == nil {
			check.addLoosenings(topology.CompareDepots(nil, new(edit.NewConfig.DecodeSettings())))
			continue
		}
		for _, successor := range append(plan.listNewSuccessors(edit.OldConfig), edit) {
			if successor.NewConfig != nil {
				check.addLoosenings(compareDepots(edit.OldConfig, successor.NewConfig))
				check.addLoosenings(compareOfflineLimits(edit.OldConfig, successor.NewConfig))
			}
		}
		check.checkCircuits(edit)
		check.checkChargers(edit)
	}
	check.addLoosenings(plan.listLostReadings())
	check.addLoosenings(removed.findOmissions(plan))
	return check.loosenings
}

func (c *assumptionCheck) addLoosenings(loosenings []topology.Loosening) {
	c.loosenings = append(c.loosenings, loosenings...)
}

func compareDepots(before, after *wire.Depot) []topology.Loosening {
	decodeAfter := after.DecodeSettings
	if before.Voltage != after.Voltage {
		decodeAfter = after.Decode
	}
	return topology.CompareDepots(new(before.DecodeSettings()), new(decodeAfter()))
}

func compareOfflineLimits(before, after *wire.Depot) []topology.Loosening {
	if !after.HasOfflineLimit() {
		return nil
	}
	return topology.CompareOfflineLimits(new(before.DecodeCircuits()), new(after.DecodeCircuits()))
}

func compareCircuits(depotID string, before, after *wire.Circuit) []topology.Loosening {
	if before.EqualVT(after) {
		return nil
	}
	return topology.CompareCircuits(depotID, new(before.Decode()), new(after.Decode()))
}

func compareChargers(before, after *wire.Charger) []topology.Loosening {
	if before.EqualVT(after) {
		return nil
	}
	return topology.CompareChargers(new(before.Decode()), new(after.Decode()))
}

// checkChargers follows each charger of the old config to its destination.
func (c *assumptionCheck) checkChargers(edit *DepotEdit) {
	for _, charger := range edit.OldConfig.Chargers {
		if destination := c.plan.FindDestination(edit, charger.Id); destination != nil {
			c.addLoosenings(compareChargers(charger, destination.NewChargers[charger.Id]))
		}
		if edit.movedChargerIDs[charger.Id] {
			c.checkMove(edit, charger, edit.NewChargers[charger.Id])
		}
	}
}

// checkMove finds a charger that leaves a circuit for one above it, so that it counts on fewer fuses and on no new one.
func (c *assumptionCheck) checkMove(edit *DepotEdit, before, after *wire.Charger) {
	if before.Circuit != after.Circuit && edit.GetNewView().CoversCircuit(&wire.Scope{Circuit: after.Circuit}, before.Circuit) {
		c.addLostAncestor("charger "+after.Id, "circuit", before.Circuit, after.Circuit)
	}
}

// listNewSuccessors returns the new depots that get a charger of source. Each may be its site under another id.
func (p *TopologyPlan) listNewSuccessors(source *wire.Depot) (successors []*DepotEdit) {
	isListed := map[*DepotEdit]bool{}
	for _, charger := range source.Chargers {
		if destination := p.Arrivals[charger.Id]; destination != nil && destination.OldConfig == nil && !isListed[destination] {
			isListed[destination], successors = true, append(successors, destination)
		}
	}
	return successors
}

// checkCircuits compares each circuit of the old config with the one that has its id. If there is none, the
// circuit may have been renamed, or its row may have been lost, which leaves its fuse without protection.
func (c *assumptionCheck) checkCircuits(edit *DepotEdit) {
	var removed []*wire.Circuit
	for _, circuit := range edit.OldConfig.Circuits {
		if kept := edit.GetNewView().getCircuit(circuit.Id); kept != nil {
			c.addLoosenings(compareCircuits(edit.ID, circuit, kept))
			c.checkParent(edit, circuit, kept)
		} else {
			removed = append(removed, circuit)
		}
	}
	if len(removed) > 0 {
		c.checkRemovedCircuits(edit, removed)
	}
}

// checkParent finds a circuit whose load no longer counts on its former parent.
func (c *assumptionCheck) checkParent(edit *DepotEdit, before, after *wire.Circuit) {
	view := edit.GetNewView()
	if before.Parent == after.Parent || view.getCircuit(before.Parent) == nil || view.CoversCircuit(&wire.Scope{Circuit: before.Parent}, after.Id) {
		return
	}
	c.addLostAncestor(topology.NameCircuit(edit.ID, after.Id), "parent", before.Parent, cmp.Or(after.Parent, "none"))
}

func (c *assumptionCheck) addLostAncestor(subject, field, oldCircuitID, newCircuitID string) {
	c.loosenings = append(c.loosenings, topology.Loosening{
		Subject: subject, Field: field, OldValue: oldCircuitID, NewValue: newCircuitID, Risk: "its load would no longer count on " + oldCircuitID,
	})
}
