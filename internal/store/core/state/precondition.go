package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// checkPrecondition takes a subject such as "rule hot-panel". precondition may be nil.
func checkPrecondition(precondition *wire.Precondition, subject string, exists bool, version uint64) *wire.Refusal {
	header := precondition.FindFailedHeader(exists, version)
	switch {
	case header == "":
		return nil
	case !exists:
		return refuse(wire.Refusal_CODE_VERSION_MISMATCH, header, "", "%s does not exist", subject)
	}
	return refuse(wire.Refusal_CODE_VERSION_MISMATCH, header, "", "%s exists, and its ETag is \"%d\"", subject, version)
}

// checkTopologyPrecondition gives a depot the version of the whole topology, as its ETag does.
func (s *State) checkTopologyPrecondition(change *wire.TopologyChange) *wire.Refusal {
	if id := change.PreconditionDepotId; id != "" {
		return checkPrecondition(change.Precondition, "depot "+id, s.getSummary(id) != nil, s.topologyRevision)
	}
	return checkPrecondition(change.Precondition, "the topology", true, s.topologyRevision)
}
