package consensus

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestFollowerCollectsEntriesUntilBeforeItsPeerStatus(t *testing.T) {
	follower := newScenario(t, 3).followers[0].process.Node
	follower.config.CollectsEntries = true
	follower.peers.nextPeerStatusTime = follower.now + 3*follower.config.GetTickInterval()
	commitEntry := func(sizeBytes int) uint64 {
		index := follower.applier.queued.GetIndex() + 1
		follower.queueEntries(&raftpb.Message{Entries: []*raftpb.Entry{{Index: &index, Data: make([]byte, sizeBytes)}}})
		return index
	}

	index := commitEntry(1)
	assert.False(t, follower.AreTasksDue())
	assert.False(t, follower.isBehindIndex(index), "a follower that collects does not lag")
	follower.now += 2 * follower.config.GetTickInterval()
	assert.True(t, follower.AreTasksDue(), "the next tick sends a peer status")
	follower.now -= 2 * follower.config.GetTickInterval()

	tasks := follower.TakeTasks()
	require.Len(t, tasks, 1)
	assert.True(t, follower.isBehindIndex(commitEntry(1)), "the state machine has not finished its task")
	follower.FinishTask(tasks[0])
	assert.False(t, follower.AreTasksDue())

	assert.True(t, follower.isBehindIndex(commitEntry(maxCollectedBytes)))
	assert.True(t, follower.AreTasksDue(), "the entries exceed maxCollectedBytes")
	follower.TakeTasks()

	commitEntry(1)
	require.False(t, follower.AreTasksDue())
	follower.leaderID = 0
	assert.True(t, follower.AreTasksDue(), "an election may follow")
}
