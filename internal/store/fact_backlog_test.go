package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestBacklogHoldsOnlyRoutineLanesOfItsTierAndBelow(t *testing.T) {
	for name, test := range map[string]struct {
		excessBytes []int
		expected    []lane
	}{
		"no backlog":               {[]int{0, 0}, nil},
		"an operator's batch":      {[]int{0, 1}, []lane{laneBulkOperator, laneOperatorBatch}},
		"a flood of operators":     {[]int{0, facts.HeadroomBytes / 2}, []lane{laneOperator, laneBulkOperator, laneOperatorBatch}},
		"a higher tier's batch":    {[]int{1, 0}, []lane{laneBulkUtility, laneBulkOperator, laneOperatorBatch}},
		"a flood of a higher tier": {[]int{facts.HeadroomBytes / 2, 0}, []lane{laneUtility, laneOperator, laneBulkUtility, laneBulkOperator, laneOperatorBatch}},
	} {
		var refused []lane
		for l := range laneCount {
			synctest.Test(t, func(t *testing.T) {
				proposer, log := newTestProposer()
				proposer.holdLanes(selectHeldLanes(test.excessBytes))
				submitted := newSizedProposal(100)
				submitted.handleFailure = func(err error) { assert.ErrorIs(t, err, replica.ErrOverloaded); refused = append(refused, l) }
				require.NoError(t, proposer.submitProposal(submitted, l))
				time.Sleep(maxThrottleDelay + timerInterval)
				proposer.releaseThrottled()
				for _, data := range log.entries {
					decoded := &wire.Entry{}
					require.NoError(t, decoded.UnmarshalVT(data[proposalIDBytes:]))
					assert.Equal(t, test.expected != nil, decoded.DefersExpiry, name)
					assert.True(t, decoded.EqualVT(submitted.entry), name)
				}
			})
		}
		assert.Equal(t, test.expected, refused, name)
	}
}

func TestHeldWriteEntersTheLogWhenTheBacklogEnds(t *testing.T) {
	proposer, log := newTestProposer()
	proposer.holdLanes(selectHeldLanes([]int{0, 1}))
	require.NoError(t, proposer.submitProposal(newSizedProposal(100), laneOperatorBatch))
	require.Empty(t, log.entries)
	proposer.holdLanes(selectHeldLanes(nil))
	assert.Len(t, log.entries, 1)
}

func TestQueuesEndWithTheOperatorsAndFitTheReserve(t *testing.T) {
	queues, trail, growthBytes := state.New(nil).CopyPendingFacts().Queues, audit.NewTrail(), 0
	assert.Same(t, trail.GetQueue(string(rules.TierOperator)).GetStream(), queues[len(queues)-1].GetStream())
	for _, queue := range queues {
		growthBytes += queue.GetStream().QueueBytes / facts.FullDiskQueueDivisor
	}
	assert.LessOrEqual(t, growthBytes, replica.FullDiskGrowthBytes)
}
