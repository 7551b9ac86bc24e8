package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// checkAmbiguousIDs compares the edited depots with their old configs, and a new one with the whole fleet.
func (s *State) checkAmbiguousIDs(plan *topologyPlan) error {
	var before, after []topology.Depot
	if slices.ContainsFunc(plan.edits, func(edit *depotEdit) bool { return edit.oldConfig == nil }) {
		for _, stored := range s.sortedDepots {
			if stored.summary != nil && !plan.isEdited(stored) {
				before = append(before, topology.Depot{ID: stored.id})
			}
		}
		after = slices.Clone(before)
	}
	for _, edit := range plan.edits {
		before, after = appendCircuitIDs(before, edit.oldConfig), appendCircuitIDs(after, edit.newConfig)
	}
	return topology.CheckAmbiguousIDs(before, after)
}

// isEdited requires that the plan has no other layouts than those of its edits yet.
func (p *topologyPlan) isEdited(stored *depot) bool {
	return p.layouts.byDepot[stored] != nil
}

// appendCircuitIDs appends a depot with only the ids of config, unless that is nil.
func appendCircuitIDs(depots []topology.Depot, config *wire.Depot) []topology.Depot {
	if config == nil {
		return depots
	}
	circuits := make([]topology.Circuit, len(config.Circuits))
	for index, circuit := range config.Circuits {
		circuits[index].ID = circuit.Id
	}
	return append(depots, topology.Depot{ID: config.Id, Circuits: circuits})
}
