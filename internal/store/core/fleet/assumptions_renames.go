package fleet

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// checkRemovedCircuits requires a successor that is as safe for each circuit whose id has gone while its
// chargers or its base load remain. The successor of a circuit with chargers is above all of them.
func (c *assumptionCheck) checkRemovedCircuits(edit *DepotEdit, removed []*wire.Circuit) {
	commonAncestors, addedBaseLoadAmps := c.plan.findCommonAncestors(edit), c.sumAddedBaseLoad(edit)
	var vacated []*wire.Circuit
	for _, circuit := range removed {
		candidates, hasChargers := commonAncestors[circuit.Id]
		if root := edit.GetNewView().getCircuit(""); !hasChargers && circuit.Parent == "" && root != nil {
			candidates = []*wire.Circuit{root}
		} else if !hasChargers {
			vacated = append(vacated, circuit)
			continue
		}
		addedBaseLoadAmps -= int64(circuit.MaxBaseLoadAmps)
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(candidate *wire.Circuit) bool { return candidate.RatingAmps > circuit.RatingAmps })
		if len(candidates) == 0 {
			c.loosenings = append(c.loosenings, newRemoval(edit.ID, circuit, "rating_amps", circuit.RatingAmps,
				"the circuit is removed, and its chargers share no other with at most that rating"))
		} else if index := slices.IndexFunc(candidates, func(candidate *wire.Circuit) bool { return candidate.MaxBaseLoadAmps >= circuit.MaxBaseLoadAmps }); index < 0 {
			c.loosenings = append(c.loosenings, newLostBaseLoad(edit.ID, circuit))
		} else if percent := circuit.ResolveMaxOverloadPercent(); !slices.ContainsFunc(candidates, func(candidate *wire.Circuit) bool {
			return candidate.ResolveMaxOverloadPercent() <= percent
		}) {
			c.loosenings = append(c.loosenings, newRemoval(edit.ID, circuit, "max_overload_percent", percent, "the circuit is removed, and its successor allows more"))
		} else if successor := candidates[index]; edit.OldPaths[successor.Id] == nil {
			c.loosenings = append(c.loosenings, topology.CompareMeters(edit.ID, new(circuit.Decode()), new(successor.Decode()))...)
		}
	}
	for _, circuit := range vacated {
		// A removed depot has no circuit left that could carry this load.
		if circuit.MaxBaseLoadAmps == 0 || edit.NewConfig == nil && len(commonAncestors) == 0 {
			continue
		}
		if addedBaseLoadAmps -= int64(circuit.MaxBaseLoadAmps); addedBaseLoadAmps < 0 {
			c.loosenings = append(c.loosenings, newLostBaseLoad(edit.ID, circuit))
		}
	}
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
