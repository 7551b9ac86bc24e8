package store

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	for name, test := range map[string]struct{ memberVersion, gatewayVersion, expected uint32 }{
		"all upgraded":  {3, 3, 3},
		"old member":    {2, 3, 2},
		"silent member": {0, 3, 2},
		"old gateway":   {3, 2, 2},
		"newer peers":   {4, 4, 3},
	} {
		proposer, log := newTestProposer()
		members := []replica.MemberStatus{{Version: 3}, {Version: test.memberVersion}}
		proposer.raiseClusterVersion(findCommonVersion(3, members, []*wire.NodeStatus{{Version: test.gatewayVersion}}))
		entry := &wire.Entry{}
		assert.NoError(t, proposer.submitProposal(&proposal{entry: entry}, laneControl))
		assert.Len(t, log.entries, 1)
		assert.Equal(t, test.expected, entry.FormatVersion, name)
	}
}
