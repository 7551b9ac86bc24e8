package facts_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const (
	testQueueBytes = 1600
	testFactBytes  = 10
)

// supervisedQueue plays the leader and the state for one stream.
type supervisedQueue struct {
	facts.Queue
	supervisor                 facts.Supervisor
	latestNumber, storedNumber uint64
	lacksSpace                 bool
	now                        time.Duration
}

func newSupervisedQueue() *supervisedQueue {
	return &supervisedQueue{Queue: facts.NewQueue(newStream(1, testQueueBytes, 1<<20))}
}

// advanceSecond appends and stores facts, and applies the decision.
func (q *supervisedQueue) advanceSecond(appendedCount, storedCount uint64) facts.Decision {
	for range appendedCount {
		q.latestNumber++
		q.Append(migrate.Version6, q.latestNumber, buildData(q.latestNumber, testFactBytes))
	}
	q.now, q.storedNumber = q.now+time.Second, min(q.storedNumber+storedCount, q.latestNumber)
	decision := q.supervisor.Decide(newPending(q.Queue), []*wire.FactPosition{{Stream: 1, Number: q.storedNumber}}, q.lacksSpace, q.now)
	for _, position := range decision.Dropped {
		q.Drop(position.Number)
	}
	return decision
}

func TestSlowRecordStoreHoldsWritesBackAndLosesNoFact(t *testing.T) {
	q := newSupervisedQueue()
	for range 100 {
		require.Equal(t, facts.Decision{ExcessBytes: []int{0}}, q.advanceSecond(0, 0), "an idle time is no stall")
	}
	assert.Equal(t, facts.Decision{ExcessBytes: []int{1000*testFactBytes - testQueueBytes}}, q.advanceSecond(1000, 0))
	for storedCount := 10; storedCount <= 1000; storedCount += 10 {
		require.Equal(t, facts.Decision{ExcessBytes: []int{max((1000-storedCount)*testFactBytes-testQueueBytes, 0)}}, q.advanceSecond(0, 10))
	}
	assert.Len(t, q.ListFacts(), 1000)
}

func TestStalledRecordStoreLosesTheOldestFactsAndHoldsNoWriteBack(t *testing.T) {
	q := newSupervisedQueue()
	for q.now+time.Second < facts.StallTimeout {
		require.Empty(t, q.advanceSecond(100, 0).Dropped)
	}
	for range 10 {
		require.Empty(t, q.advanceSecond(100, 0).ExcessBytes)
		require.Equal(t, testQueueBytes, q.GetSizeBytes())
	}
	assert.Empty(t, q.advanceSecond(100, 1).Dropped, "the record store is back")
}

func TestQueueGrowsOnlyWithinTheReserveWhileDisksAreFull(t *testing.T) {
	for earlierCount, expectedBytes := range map[uint64]int{1: testQueueBytes / facts.FullDiskQueueDivisor, 50: 50 * testFactBytes} {
		q := newSupervisedQueue()
		q.advanceSecond(earlierCount, 0)
		q.lacksSpace = true
		for range 30 {
			q.advanceSecond(100, 0)
			require.Equal(t, expectedBytes, q.GetSizeBytes())
		}
		q.lacksSpace = false
		q.advanceSecond(200, 0)
		assert.Equal(t, testQueueBytes, q.GetSizeBytes())
	}
}
