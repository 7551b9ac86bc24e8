package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
)

// ListExpectedNodes returns, in name order, the controllers, gateways and api nodes
// that have joined the cluster and that no admin has forgotten. It is read-only.
func (s *State) ListExpectedNodes() []*wire.ExpectedNode {
	return maputil.GetSortedValues(s.expectedNodes)
}

func (s *State) updateExpectedNodes(put []*wire.ExpectedNode, forgottenNames []string) {
	for _, node := range put {
		s.expectedNodes[node.Name] = node
	}
	for _, name := range forgottenNames {
		delete(s.expectedNodes, name)
	}
}
