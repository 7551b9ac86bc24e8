package layout

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// ListCircuitIDs returns the ids of the circuits in charger.Path.
func (l *Layout) ListCircuitIDs(charger *Charger) (ids []string) {
	for _, circuit := range charger.Path {
		ids = append(ids, l.Circuits[circuit].ID)
	}
	return ids
}

// DescribeWiring omits the draining chargers.
func (l *Layout) DescribeWiring() topology.Wiring[string] {
	wiring := topology.Wiring[string]{Circuits: map[string]string{}, Connections: map[string]topology.Connection{}}
	for index := range l.Circuits {
		wiring.Circuits[l.Circuits[index].ID] = l.Circuits[index].EncodedValues
	}
	for index := range l.Chargers {
		if c := &l.Chargers[index]; !c.Draining {
			wiring.Connections[c.ID] = topology.Connection{CircuitPath: l.ListCircuitIDs(c), PhaseMask: c.PhaseMask, Protocol: string(c.Protocol)}
		}
	}
	return wiring
}
