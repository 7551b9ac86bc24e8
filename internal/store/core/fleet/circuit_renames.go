package fleet

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// onlyRenamesCircuits reports whether the chargers that answer may skip their drain. It would have ended within a round
// trip, on whichever wire they are. A silent one still drains, because a later edit may put its former fuse to other use.
func (f *Fleet) onlyRenamesCircuits(edit *DepotEdit) bool {
	// Without an owner, or during an outage, no record says which chargers have become silent.
	depot := edit.Layout.Depot
	hasCurrentRecords := depot.Owner != nil && depot.Delegation.GetOutage() == nil
	return len(edit.movedChargerIDs) > 0 && hasCurrentRecords && !f.IsReplaying(migrate.RenamedCircuitsDrain) &&
		describeWiring(edit.NewConfig, edit.Layout.CircuitPaths).OnlyRenamesCircuitsOf(describeWiring(edit.OldConfig, edit.OldPaths))
}

func describeWiring(config *wire.Depot, paths map[string][]string) topology.Wiring[string] {
	wiring := topology.Wiring[string]{Circuits: map[string]string{}, Connections: map[string]topology.Connection{}}
	for _, circuit := range config.Circuits {
		wiring.Circuits[circuit.Id] = circuit.EncodeValues()
	}
	for _, charger := range config.Chargers {
		wiring.Connections[charger.Id] = topology.Connection{CircuitPath: paths[charger.Circuit], PhaseMask: charger.PhaseMask, Protocol: charger.Protocol}
	}
	return wiring
}
