package fleet

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// This file has the checks of migrate.UnpairedRenames. A refusal's message is part of the state, so they must stay as they are.

func (c *assumptionCheck) checkUnpairedDepot(edit *DepotEdit, destinations []*DepotEdit) {
	for _, destination := range destinations {
		if destination.NewConfig != nil {
			c.addLoosenings(compareDepots(edit.OldConfig, destination.NewConfig))
			c.addLoosenings(compareUnpairedOfflineLimits(edit.OldConfig, destination.NewConfig))
		}
	}
	c.checkUnpairedCircuits(edit)
}

func compareUnpairedOfflineLimits(before, after *wire.Depot) []topology.Loosening {
	if !after.HasOfflineLimit() {
		return nil
	}
	return topology.CompareUnpairedOfflineLimits(new(before.DecodeCircuits()), new(after.DecodeCircuits()))
}

// checkUnpairedCircuits compares each circuit of the old config with the one that has its id. If there is none, the
// circuit may have been renamed, or its row may have been lost, which leaves its fuse without protection.
func (c *assumptionCheck) checkUnpairedCircuits(edit *DepotEdit) {
	var removed []*wire.Circuit
	for _, circuit := range edit.OldConfig.Circuits {
		if kept := edit.GetNewView().getCircuit(circuit.Id); kept != nil {
			c.addLoosenings(compareCircuits(edit.ID, circuit, kept))
			c.checkUnpairedParent(edit, circuit, kept)
		} else {
			removed = append(removed, circuit)
		}
	}
	if len(removed) > 0 {
		c.checkRemovedCircuits(edit, removed)
	}
}

// checkUnpairedParent finds a circuit whose load no longer counts on its former parent.
func (c *assumptionCheck) checkUnpairedParent(edit *DepotEdit, before, after *wire.Circuit) {
	view := edit.GetNewView()
	if before.Parent == after.Parent || view.getCircuit(before.Parent) == nil || view.CoversCircuit(&wire.Scope{Circuit: before.Parent}, after.Id) {
		return
	}
	c.addLostAncestor(topology.NameCircuit(edit.ID, after.Id), "parent", before.Parent, cmp.Or(after.Parent, "none"))
}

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
