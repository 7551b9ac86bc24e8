package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEachStartedWriteEndsOnceAtItsOwnTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := newWriteLane(nil, maxPendingRoutineWrites, routineSmallBatchCount)
		type outcome struct {
			duration time.Duration
			err      error
		}
		outcomes := make(chan outcome, 10)
		startWrite := func() *pendingWrite {
			startTime := time.Now()
			pending, err := lane.startWrite(&wire.Write{}, 1, func(_ *wire.WriteResult, err error) { outcomes <- outcome{time.Since(startTime), err} })
			require.NoError(t, err)
			return pending
		}
		canceled := startWrite()
		time.Sleep(time.Second)
		startWrite()
		require.Len(t, lane.takeBatch(nil).Requests, 2)
		time.Sleep(time.Second)
		startWrite()
		canceled.cancel()
		canceled.cancel()
		assert.Equal(t, outcome{2 * time.Second, ErrOutcomeUnknown}, <-outcomes)
		assert.Equal(t, outcome{requestTimeout, ErrOutcomeUnknown}, <-outcomes)
		assert.Equal(t, outcome{requestTimeout, ErrNotSaved}, <-outcomes)
		startWrite()
		assert.Equal(t, outcome{requestTimeout, ErrNotSaved}, <-outcomes)
	})
}

func TestASmallBatchIsHeldLongerForEachUnansweredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lane := newWriteLane(nil, maxPendingRoutineWrites, routineSmallBatchCount)
		addWrite := func() (sentCount int) {
			_, err := lane.startWrite(&wire.Write{}, 1, func(*wire.WriteResult, error) {})
			require.NoError(t, err)
			return len(lane.takeBatch(nil).GetRequests())
		}
		assert.Equal(t, []int{1, 1, 0, 2, 0}, []int{addWrite(), addWrite(), addWrite(), addWrite(), addWrite()})
		time.Sleep(holdPerBatch)
		assert.Nil(t, lane.takeBatch(nil))
		time.Sleep(holdPerBatch)
		assert.Len(t, lane.takeBatch(nil).GetRequests(), 1)
	})
}

func TestFullLaneAdmitsAnotherToken(t *testing.T) {
	lane := newWriteLane(nil, maxPendingRoutineWrites, routineSmallBatchCount)
	lane.hasExpiryTimer = true
	enqueueWrite := func(tokenID string) bool {
		return lane.enqueueWrite(&pendingWrite{request: wire.WriteRequest{Write: &wire.Write{TokenId: tokenID}}})
	}
	for range maxPendingRoutineWrites {
		require.True(t, enqueueWrite("flood"))
	}
	require.False(t, enqueueWrite("flood"))
	require.True(t, enqueueWrite("other"))
}
