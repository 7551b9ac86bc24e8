package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
)

func TestCommitIntervalFollowsScarcityAndUrgency(t *testing.T) {
	getInterval := func(scarcity float64, urgency Urgency) time.Duration {
		p := pacer{policy: batching.NewPolicy(scarcity), releasedAt: time.Now()}
		p.releasedAt = p.getDueTime(urgency)
		return p.getDueTime(urgency).Sub(p.releasedAt)
	}
	assert.Equal(t, minBatchInterval, getInterval(0, Routine))
	assert.Equal(t, time.Duration(0), getInterval(0, Urgent))
	assert.Equal(t, time.Duration(batching.Commit), getInterval(1, Routine))
	assert.Equal(t, time.Duration(batching.Routine), getInterval(1, Urgent))
	assert.Equal(t, backgroundInterval, getInterval(0, Background))
	assert.Equal(t, backgroundInterval, getInterval(1, Background))
}

func TestCommitIntervalFollowsTheStateMachinesUtilization(t *testing.T) {
	p := pacer{policy: batching.NewPolicy(0), releasedAt: time.Now(), measuredAt: time.Now()}
	for _, step := range []struct{ busy, routine, urgent time.Duration }{
		{500 * time.Millisecond, minBatchInterval, 0},
		{900 * time.Millisecond, time.Duration(batching.Commit), time.Duration(batching.Routine)},
		{100 * time.Millisecond, minBatchInterval, 0},
	} {
		end := p.measuredAt.Add(time.Second)
		p.recordApply(end.Add(-step.busy), end)
		assert.Equal(t, step.routine, p.getDueTime(Routine).Sub(p.releasedAt))
		assert.Equal(t, step.urgent, p.getDueTime(Urgent).Sub(p.releasedAt))
	}
}

func TestHeldProposalsCommitWithoutALaterOne(t *testing.T) {
	c := startCluster(t, 1, func(config *Config) { config.Node.Batching = batching.NewPolicy(1) })
	c.write(1)
	leader, _ := c.waitForLeader()
	expected := leader.machine.getValues()
	for index, urgency := range []Urgency{Routine, Background, Routine, Urgent, Routine, Background} {
		expected = append(expected, fmt.Sprint("held-", index))
		assert.NoError(t, leader.replica.Propose(leader.replica.GetStatus().Term, []byte(expected[len(expected)-1]), urgency))
	}
	c.waitUntil("all proposals are applied in order", func() bool { return slices.Equal(expected, leader.machine.getValues()) })
}
