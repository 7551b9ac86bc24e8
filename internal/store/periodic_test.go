package store

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestClusterVersionRisesOnlyWhenEveryNodeSupportsIt(t *testing.T) {
	const current, next = wire.MinPeerVersion, wire.MinPeerVersion + 1
	for name, test := range map[string]struct{ memberVersion, gatewayVersion, expected uint32 }{
		"all upgraded":  {next, next, next},
		"old member":    {current, next, current},
		"silent member": {0, next, current},
		"old gateway":   {next, current, current},
		"newer peers":   {next + 1, next + 1, next},
	} {
		proposer, log := newTestProposer()
		members := []replica.MemberStatus{{Version: next}, {Version: test.memberVersion}}
		proposer.raiseClusterVersion(findCommonVersion(next, members, []*wire.NodeStatus{{Version: test.gatewayVersion}}))
		entry := &wire.Entry{}
		assert.NoError(t, proposer.submitProposal(&proposal{entry: entry}, laneControl))
		assert.Len(t, log.entries, 1)
		assert.Equal(t, test.expected, entry.FormatVersion, name)
	}
}
