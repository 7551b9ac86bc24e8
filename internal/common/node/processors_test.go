package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestSpareProcessorsLastWhileTheyAreRequested(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var count atomic.Int64
		count.Store(4)
		n := &Node{processorRequests: make(chan struct{}, 1)}
		go serveProcessorRequests(t.Context(), n.processorRequests, func(next int) int {
			if next == 0 {
				return int(count.Load())
			}
			return int(count.Swap(int64(next)))
		})
		for range 5 {
			n.RequestSpareProcessors()
			time.Sleep(spareProcessorDuration * 3 / 4)
			assert.EqualValues(t, 4+spareProcessorCount, count.Load())
		}
		time.Sleep(2 * spareProcessorDuration)
		assert.EqualValues(t, 4, count.Load())
	})
}
