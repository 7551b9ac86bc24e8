package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// CheckAmbiguousIDs compares the edited depots with their old configs, and a new one with the whole fleet.
func (f *Fleet) CheckAmbiguousIDs(plan *TopologyPlan) error {
	var before, after []topology.Depot
	if slices.ContainsFunc(plan.Edits, func(edit *DepotEdit) bool { return edit.OldConfig == nil }) {
		for _, stored := range f.SortedDepots {
			if stored.Summary != nil && !plan.isEdited(stored) {
				before = append(before, topology.Depot{ID: stored.ID})
			}
		}
		after = slices.Clone(before)
	}
	for _, edit := range plan.Edits {
		before, after = appendCircuitIDs(before, edit.OldConfig), appendCircuitIDs(after, edit.NewConfig)
	}
	return topology.CheckAmbiguousIDs(before, after)
}

// isEdited requires that the plan has no other layouts than those of its edits yet.
func (p *TopologyPlan) isEdited(stored *Depot) bool {
	return p.Layouts.ByDepot[stored] != nil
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
