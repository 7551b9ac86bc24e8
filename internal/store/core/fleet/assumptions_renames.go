package fleet

import (
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// checkLostCircuits finds the circuits without a successor whose chargers or base load remain.
func (c *assumptionCheck) checkLostCircuits(edit *DepotEdit, successors successorTable) {
	commonAncestors, addedBaseLoadAmps := c.plan.findCommonAncestors(edit), c.sumAddedBaseLoad(edit)
	for _, circuit := range edit.OldConfig.Circuits {
		if _, exists := successors[circuit.Id]; exists && edit.GetNewView().getCircuit(circuit.Id) == nil {
			addedBaseLoadAmps -= int64(circuit.MaxBaseLoadAmps)
		}
	}
	baseLoads := map[*wire.Depot]map[string]int32{}
	getBaseLoad := func(config *wire.Depot, circuitID string) int32 {
		if baseLoads[config] == nil {
			baseLoads[config] = listBaseLoads(config)
		}
		return baseLoads[config][circuitID]
	}
	losesBaseLoad := func(id string) bool {
		successor, exists := successors[id]
		return exists && getBaseLoad(successor.destination.NewConfig, successor.circuit.Id) < getBaseLoad(edit.OldConfig, id)
	}
	for _, circuit := range edit.OldConfig.Circuits {
		_, hasChargers := commonAncestors[circuit.Id]
		switch _, exists := successors[circuit.Id]; {
		case exists:
		case hasChargers:
			c.loosenings = append(c.loosenings, newRemoval(edit.ID, circuit, "rating_amps", circuit.RatingAmps, "the circuit is removed, and its chargers share no other"))
		// A removed depot has no circuit left that could carry this load.
		case circuit.MaxBaseLoadAmps > 0 && (edit.NewConfig != nil || len(commonAncestors) > 0):
			if addedBaseLoadAmps -= int64(circuit.MaxBaseLoadAmps); addedBaseLoadAmps < 0 || losesBaseLoad(successors.findPairedAncestor(edit, circuit)) {
				c.loosenings = append(c.loosenings, newLostBaseLoad(edit.ID, circuit))
			}
		}
	}
}

// listBaseLoads returns the base load of each circuit, that of its descendants included.
func listBaseLoads(config *wire.Depot) map[string]int32 {
	amps, children := map[string]int32{}, groupByParent(config)
	for _, circuit := range config.Circuits {
		amps[circuit.Id], _ = sumBaseLoad(circuit, children)
	}
	return amps
}

func newLostBaseLoad(depotID string, circuit *wire.Circuit) topology.Loosening {
	return newRemoval(depotID, circuit, "max_base_load_amps", circuit.MaxBaseLoadAmps, "the circuit is removed, and no other takes over its base load")
}

func newRemoval(depotID string, circuit *wire.Circuit, field string, amps int32, risk string) topology.Loosening {
	return topology.Loosening{
		Subject: topology.NameCircuit(depotID, circuit.Id), Field: field, OldValue: fmt.Sprint(amps), NewValue: "none", Risk: risk, IsOmission: true,
	}
}

// findCommonAncestors returns, by the id of each old circuit with a charger that stays in the
// fleet, the new circuits that are above all such chargers.
func (p *TopologyPlan) findCommonAncestors(edit *DepotEdit) map[string][]*wire.Circuit {
	ancestors, isSeen := map[string][]*wire.Circuit{}, map[Move]bool{}
	for _, charger := range edit.OldConfig.Chargers {
		destination := p.FindDestination(edit, charger.Id)
		if destination == nil {
			continue
		}
		key := Move{charger.Circuit, destination.NewChargers[charger.Id].Circuit, destination}
		if isSeen[key] {
			continue
		}
		isSeen[key] = true
		var newPath []*wire.Circuit
		for _, id := range destination.GetNewView().paths[key.NewCircuitID] {
			newPath = append(newPath, destination.GetNewView().getCircuit(id))
		}
		for _, id := range edit.OldPaths[charger.Circuit] {
			if common, exists := ancestors[id]; exists {
				ancestors[id] = getCommonSuffix(common, newPath)
			} else {
				ancestors[id] = newPath
			}
		}
	}
	return ancestors
}

// getCommonSuffix takes two paths that end at their roots.
func getCommonSuffix[E comparable](a, b []E) []E {
	length := min(len(a), len(b))
	for length > 0 && a[len(a)-length] != b[len(b)-length] {
		length--
	}
	return a[len(a)-length:]
}

// sumAddedBaseLoad sums over the new circuits of the depot, and of new depots that get its chargers.
func (c *assumptionCheck) sumAddedBaseLoad(edit *DepotEdit) (amps int64) {
	for _, successor := range append(c.plan.listNewSuccessors(edit.OldConfig), edit) {
		for _, circuit := range successor.NewConfig.GetCircuits() {
			if successor.OldPaths[circuit.Id] == nil {
				amps += int64(circuit.MaxBaseLoadAmps)
			}
		}
	}
	return amps
}
