package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRoomIsThatOfTheSlowestFollowerThatACommitNeeds(t *testing.T) {
	assert.Equal(t, 30, selectMajorityRoom([]int{30, -500}, 1))
	assert.Equal(t, 20, selectMajorityRoom([]int{math.MaxInt, -500, 20, 10}, 2), "one follower shares the leader's zone")
	assert.Equal(t, math.MaxInt, selectMajorityRoom(nil, 0), "a single store")
	assert.Equal(t, math.MaxInt, selectMajorityRoom([]int{-500}, 2), "the loss of the majority is no congestion")
}
