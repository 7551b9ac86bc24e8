package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

func TestRoomIsThatOfTheSlowestFollowerThatACommitNeeds(t *testing.T) {
	assert.Equal(t, 30, selectMajorityRoom([]int{30, -500}, 1))
	assert.Equal(t, 20, selectMajorityRoom([]int{math.MaxInt, -500, 20, 10}, 2), "one follower shares the leader's zone")
	assert.Equal(t, math.MaxInt, selectMajorityRoom(nil, 0), "a single store")
	assert.Equal(t, math.MaxInt, selectMajorityRoom([]int{-500}, 2), "the loss of the majority is no congestion")
}

func TestEntriesCountAgainstTheRoomUntilTheSocketHasThem(t *testing.T) {
	c := newTestCluster(t, 1, func(*Config) {})
	c.start(c.members...)
	leader, _ := c.waitForLeader()
	p := &peer{replica: leader.replica}
	p.entryLink = &peerLink{peer: p, queue: make(chan outgoingMessage, 3)}
	for range 3 {
		entries := []*raftpb.Entry{{Data: make([]byte, maxEnvelopeBytes)}}
		p.enqueue(outgoingMessage{Message: consensus.Message{Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), Term: new(uint64(math.MaxInt)), Entries: entries}}})
	}
	for _, expectedCount := range []int{3, 2, 1, 0} {
		p.entryLink.takeEnvelope(new([]byte))
		assert.Equal(t, expectedCount*maxEnvelopeBytes, p.entryLink.getWaitingBytes())
	}
}
