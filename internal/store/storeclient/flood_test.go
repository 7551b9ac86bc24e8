package storeclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestTheBatchLaneAcceptsABurstAndShedsAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		lanes := newWriteLanes(nil, nil)
		single, batches := lanes[wire.WriteLane{Priority: wire.Priority_PRIORITY_OPERATOR}], lanes[wire.WriteLane{Priority: wire.Priority_PRIORITY_OPERATOR, IsBatch: true}]
		for range maxPendingRoutineWrites - 1 {
			require.True(t, single.enqueueWrite(&pendingWrite{}))
			require.True(t, batches.enqueueWrite(&pendingWrite{}))
		}
		time.Sleep(2 * maxBatchDelay)
		require.True(t, single.enqueueWrite(&pendingWrite{}))
		require.False(t, batches.enqueueWrite(&pendingWrite{}))
	})
}
