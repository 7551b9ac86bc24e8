package fleet

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// assumptionCheck pairs each depot, circuit and charger of a change with its earlier
// description, and collects what package topology finds less safe in the new one.
type assumptionCheck struct {
	plan       *TopologyPlan
	loosenings []topology.Loosening
}

// FindLoosenedAssumptions depends only on plan, the removed elements and the cluster version.
func (f *Fleet) FindLoosenedAssumptions(plan *TopologyPlan) []topology.Loosening {
	check, pairsRenames := &assumptionCheck{plan: plan}, !f.IsReplaying(migrate.UnpairedRenames)
	for _, edit := range plan.Edits {
		if edit.OldConfig == nil {
			check.addLoosenings(topology.CompareDepots(nil, new(edit.NewConfig.DecodeSettings())))
			continue
		}
		if destinations := append(plan.listNewSuccessors(edit.OldConfig), edit); pairsRenames {
			check.checkDepot(edit, destinations)
		} else {
			check.checkUnpairedDepot(edit, destinations)
		}
		check.checkChargers(edit)
	}
	check.addLoosenings(plan.listLostReadings())
	check.addLoosenings(f.Removed.findOmissions(plan))
	if pairsRenames {
		check.addLoosenings(f.Removed.findRenamedOmissions(plan))
	}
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
	for _, charger := range source.GetChargers() {
		if destination := p.Arrivals[charger.Id]; destination != nil && destination.OldConfig == nil && !isListed[destination] {
			isListed[destination], successors = true, append(successors, destination)
		}
	}
	return successors
}

// checkDepot compares the old config with each of destinations, and each of its circuits with its successor.
func (c *assumptionCheck) checkDepot(edit *DepotEdit, destinations []*DepotEdit) {
	successors := c.plan.findSuccessors(edit, destinations)
	for _, destination := range destinations {
		if destination.NewConfig == nil {
			continue
		}
		c.addLoosenings(compareDepots(edit.OldConfig, destination.NewConfig))
		if destination.NewConfig.HasOfflineLimit() {
			c.addLoosenings(topology.CompareOfflineLimits(new(edit.OldConfig.DecodeCircuits()), new(destination.NewConfig.DecodeCircuits()), successors.listNewIDs(destination)))
		}
	}
	hasLostCircuit := false
	for _, circuit := range edit.OldConfig.Circuits {
		successor, exists := successors[circuit.Id]
		if hasLostCircuit = hasLostCircuit || !exists; exists {
			c.checkSuccessor(edit, circuit, successor)
			c.checkParent(circuit, successor, successors[successors.findPairedAncestor(edit, circuit)])
		}
	}
	if hasLostCircuit {
		c.checkLostCircuits(edit, successors)
	}
}

// checkSuccessor says of a circuit under another id what it was compared with.
func (c *assumptionCheck) checkSuccessor(edit *DepotEdit, circuit *wire.Circuit, successor circuitSuccessor) {
	for _, loosening := range compareCircuits(successor.destination.ID, circuit, successor.circuit) {
		if successor.destination != edit || successor.circuit.Id != circuit.Id {
			loosening.Risk = "it takes the place of " + topology.NameCircuit(edit.ID, circuit.Id) + "; " + loosening.Risk
		}
		c.loosenings = append(c.loosenings, loosening)
	}
}

// checkParent finds a circuit whose load no longer counts on the successor of its nearest former ancestor that has one.
func (c *assumptionCheck) checkParent(before *wire.Circuit, after, parent circuitSuccessor) {
	if parent.destination == after.destination && !after.destination.GetNewView().CoversCircuit(&wire.Scope{Circuit: parent.circuit.Id}, after.circuit.Id) {
		c.addLostAncestor(topology.NameCircuit(after.destination.ID, after.circuit.Id), "parent", before.Parent, cmp.Or(after.circuit.Parent, "none"))
	}
}

func (c *assumptionCheck) addLostAncestor(subject, field, oldCircuitID, newCircuitID string) {
	c.loosenings = append(c.loosenings, topology.Loosening{
		Subject: subject, Field: field, OldValue: oldCircuitID, NewValue: newCircuitID, Risk: "its load would no longer count on " + oldCircuitID,
	})
}
