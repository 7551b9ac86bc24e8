package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newRuleBatch(prefix string, count int, rule client.Rule) (batch client.RuleBatch) {
	for index := range count {
		batch.Put = append(batch.Put, client.RuleEntry{ID: fmt.Sprintf("%s%06d", prefix, index), Rule: rule})
	}
	return batch
}

// This test is not parallel: with the race detector, on two cores that other clusters share,
// the dry run of 20,000 rules takes longer than the api waits for the store.
func TestAnOperatorsLargestRuleSetsLeaveRoomForHigherTiers(t *testing.T) {
	north := newDepot("north", 64, "north-1", "north-2")
	north.Labels = map[string]string{"region": "east"}
	c := startUnverifiedCluster(t, north, newDepot("south", 64, "south-1"))
	c.plug("north-1", "north-2", "south-1")
	c.waitForLimits(limits{"north-1": 32, "north-2": 32, "south-1": 32})
	apply := func(role string, batch client.RuleBatch, options client.WriteOptions) *client.WriteResult {
		result, err := client.New(c.APIURL, c.Tokens[role]).ApplyRuleBatch(newWaitContext(t), batch, options)
		require.NoError(t, err)
		return result
	}
	const operator, utility = string(client.TierOperator), string(client.TierUtility)
	east := client.Scope{Labels: north.Labels}

	// Together they exceed one message of the stream to a controller.
	apply(operator, newRuleBatch(strings.Repeat("w", topology.MaxIDLength-6), 1_000, client.Rule{Tier: client.TierOperator, Scope: east, MaxAmps: new(int32(60))}), client.WriteOptions{})
	priorities := newRuleBatch(strings.Repeat("p", 50), 20_000, client.Rule{Tier: client.TierOperator, Scope: client.Scope{Depot: "north"}, Priority: new(int32(1))})
	assert.Empty(t, apply(operator, priorities, client.WriteOptions{DryRun: true}).TargetChanges)
	apply(operator, priorities, client.WriteOptions{})
	c.waitForLimits(limits{"north-1": 30, "north-2": 30, "south-1": 32})

	curtailment := newRuleBatch("curtail", 1, client.Rule{Tier: client.TierUtility, Scope: east, MaxAmps: new(int32(40))})
	assert.Len(t, apply(utility, curtailment, client.WriteOptions{DryRun: true}).TargetChanges, 2)
	apply(utility, curtailment, client.WriteOptions{})
	c.waitForLimits(limits{"north-1": 20, "north-2": 20, "south-1": 32})

	controllers := c.GetNodes(localcluster.RoleController)
	require.NoError(t, bench.ForEachNode(controllers, (*localcluster.Node).Kill))
	require.NoError(t, bench.ForEachNode(controllers, (*localcluster.Node).Start))
	cut := client.Rule{Tier: client.TierSafety, Scope: client.Scope{Fleet: true}, ChargerMaxAmps: new(int32(25))}
	result, err := client.New(c.APIURL, c.Tokens[token.RoleSafety]).PutRule(newWaitContext(t), "cut", cut, client.WriteOptions{WaitTimeout: time.Minute})
	require.NoError(t, err)
	assert.Equal(t, client.RuleEnforced, result.Status)
	c.waitForLimits(limits{"north-1": 20, "north-2": 20, "south-1": 25})
}
