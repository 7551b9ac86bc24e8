package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// checkTopologyPrecondition gives a depot the version of the whole topology, as its ETag does.
func (s *State) checkTopologyPrecondition(change *wire.TopologyChange) *wire.Refusal {
	if id := change.PreconditionDepotId; id != "" {
		return change.Precondition.Check("depot "+id, s.getSummary(id) != nil, s.topologyRevision)
	}
	return change.Precondition.Check("the topology", true, s.topologyRevision)
}
