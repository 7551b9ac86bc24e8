package facts_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/collection"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
)

// buildData returns a fact whose date is its number.
func buildData(number uint64, sizeBytes int) []byte {
	return append(binary.BigEndian.AppendUint64(nil, number), make([]byte, sizeBytes-8)...)
}

func newStream(id byte, queueBytes int, reservedBytes uint64) *facts.Stream {
	return &facts.Stream{ID: id, QueueBytes: queueBytes, ReservedBytes: reservedBytes, Summarize: func(data []byte) facts.Summary {
		number := binary.BigEndian.Uint64(data)
		return facts.Summary{Start: int64(number), End: int64(number), Terms: [2][]byte{fmt.Append(nil, number)}}
	}}
}

func newPending(queues ...facts.Queue) *facts.Pending {
	budget := facts.Budget{Retention: time.Hour}
	for index := range queues {
		budget.Streams = append(budget.Streams, queues[index].GetStream())
	}
	return &facts.Pending{Queues: queues, Budgets: []facts.Budget{budget}}
}

func newReader(store *kv.Memory) kv.Reader {
	return collection.NewReader(store, facts.Collection)
}

func listNumbers(t require.TestingT, log *facts.Log, selection facts.Selection) (numbers []uint64) {
	for fact := range log.Scan(selection) {
		require.Equal(t, fact.Number, binary.BigEndian.Uint64(fact.Data))
		numbers = append(numbers, fact.Number)
	}
	require.NoError(t, log.GetError())
	return numbers
}

// Batches are built from old copies of both sides, as by a deposed leader with a stale replica, and arrive late, twice or never.
func TestEachFactIsReadOnceOrIsInALoss(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		isUnbounded := rapid.Bool().Draw(t, "isUnbounded")
		formatVersion := rapid.SampledFrom([]uint32{migrate.Version5, migrate.Version6}).Draw(t, "formatVersion")
		stream := newStream(1, 1500<<10, 2<<20)
		if isUnbounded {
			stream = newStream(1, 1<<40, 1<<40)
		}
		queue, store := facts.NewQueue(stream), &kv.Memory{}
		var appended []uint64
		var latestNumber uint64
		var batches []*wire.RecordBatch
		queues, stores := []facts.Queue{queue}, []*kv.Memory{store.Clone()}
		drawCopies := func(t *rapid.T) (*facts.Pending, kv.Reader) {
			queueAge, storeAge := rapid.IntRange(1, len(queues)).Draw(t, "queueAge"), rapid.IntRange(1, len(stores)).Draw(t, "storeAge")
			return newPending(queues[len(queues)-queueAge]), newReader(stores[len(stores)-storeAge])
		}
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				for range rapid.IntRange(1, 12).Draw(t, "count") {
					latestNumber += rapid.Uint64Range(1, 3).Draw(t, "step")
					queue.Append(formatVersion, latestNumber, buildData(latestNumber, rapid.SampledFrom([]int{10, 100 << 10}).Draw(t, "sizeBytes")))
					appended = append(appended, latestNumber)
				}
				if formatVersion == migrate.Version5 { // From version 6 on, the leader's Drop bounds the queue.
					require.LessOrEqual(t, queue.GetSizeBytes(), stream.QueueBytes)
				}
				queues = append(queues, queue)
			},
			"drop": func(t *rapid.T) {
				if isUnbounded {
					t.Skip()
				}
				queue.Drop(rapid.Uint64Range(0, latestNumber).Draw(t, "number"))
				queues = append(queues, queue)
			},
			"build": func(t *rapid.T) {
				pending, records := drawCopies(t)
				for _, buildBatch := range []func(kv.Reader) (*wire.RecordBatch, error){pending.BuildCompactionBatch, pending.BuildAppendBatch} {
					batch, err := buildBatch(records)
					if require.NoError(t, err); batch != nil {
						require.NoError(t, collection.Validate(batch))
						batches = append(batches, batch)
					}
				}
			},
			"apply": func(t *rapid.T) {
				if len(batches) == 0 {
					t.Skip()
				}
				_, err := collection.Apply(store, batches[len(batches)-rapid.IntRange(1, len(batches)).Draw(t, "age")])
				require.NoError(t, err)
				stores = append(stores, store.Clone())
			},
			"confirm": func(t *rapid.T) {
				pending, records := drawCopies(t)
				positions, err := pending.ListPositions(records)
				require.NoError(t, err)
				for _, position := range positions {
					queue.Confirm(position.Number, int64(latestNumber))
				}
				queues = append(queues, queue)
			},
			"": func(t *rapid.T) {
				log, err := facts.OpenLog(&queue, newReader(store), 0)
				require.NoError(t, err)
				numbers, losses := listNumbers(t, log, facts.Selection{}), log.ListLosses()
				require.False(t, isUnbounded && len(losses) > 0, "%v", losses)
				require.Equal(t, append([]uint64{}, numbers...), slices.DeleteFunc(append([]uint64{}, appended...), func(number uint64) bool {
					return slices.ContainsFunc(losses, func(loss *wire.FactLoss) bool {
						return loss.AfterNumber < number && number <= loss.ThroughNumber && loss.Start <= int64(number) && int64(number) <= loss.End
					})
				}))
				after, before := rapid.Uint64Range(0, latestNumber).Draw(t, "after"), rapid.Uint64Range(1, latestNumber+1).Draw(t, "before")
				expected := slices.DeleteFunc(numbers, func(number uint64) bool { return number <= after || number >= before })
				slices.Reverse(expected)
				require.True(t, slices.Equal(expected, listNumbers(t, log, facts.Selection{After: after, Before: before, IsReverse: true})))
			},
		})
	})
}

func appendFacts(queue *facts.Queue, first, last uint64, sizeBytes int) {
	for number := first; number <= last; number++ {
		queue.Append(migrate.Version5, number, buildData(number, sizeBytes))
	}
}

func flushQueues(t *testing.T, store *kv.Memory, queues ...*facts.Queue) {
	var copies []facts.Queue
	for _, queue := range queues {
		copies = append(copies, *queue)
	}
	positions, err := newPending(copies...).Flush(store)
	require.NoError(t, err)
	for _, position := range positions {
		queues[position.Stream].Confirm(position.Number, int64(position.Number))
	}
}

func openLog(t *testing.T, queue *facts.Queue, store *kv.Memory) *facts.Log {
	log, err := facts.OpenLog(queue, newReader(store), 0)
	require.NoError(t, err)
	return log
}

func TestRecordStoreThatHasLostConfirmedFactsIsStaleUntilItRecordsTheLoss(t *testing.T) {
	queue, store := facts.NewQueue(newStream(0, 1<<20, 1<<20)), &kv.Memory{}
	appendFacts(&queue, 1, 2, 10)
	flushQueues(t, store, &queue)
	backup := store.Clone()
	appendFacts(&queue, 3, 4, 10)
	flushQueues(t, store, &queue)
	appendFacts(&queue, 5, 5, 10)

	_, err := facts.OpenLog(&queue, newReader(backup), 3)
	assert.ErrorIs(t, err, facts.ErrStale)
	log, err := facts.OpenLog(&queue, newReader(backup), 4)
	require.NoError(t, err, "the queue has all later facts")
	assert.Equal(t, []uint64{5}, listNumbers(t, log, facts.Selection{After: 4}))

	flushQueues(t, backup, &queue)
	log = openLog(t, &queue, backup)
	assert.Equal(t, []uint64{1, 2, 5}, listNumbers(t, log, facts.Selection{}))
	require.Len(t, log.ListLosses(), 1)
	assert.Equal(t, []uint64{2, 4}, []uint64{log.ListLosses()[0].AfterNumber, log.ListLosses()[0].ThroughNumber})
}

func TestScanSkipsTheBlocksWithoutItsTermOrItsDates(t *testing.T) {
	queue, store := facts.NewQueue(newStream(0, 1<<20, 1<<20)), &kv.Memory{}
	appendFacts(&queue, 1, 10_000, 10)
	flushQueues(t, store, &queue)
	for _, selection := range []facts.Selection{{Terms: []string{"", "5000"}}, {From: 5000, Until: 5000}} {
		numbers := listNumbers(t, openLog(t, &queue, store), selection)
		assert.Contains(t, numbers, uint64(5000))
		assert.Len(t, numbers, 1024)
	}
}

func TestStreamUsesWhatOthersLeaveAndTheFirstGivesItUp(t *testing.T) {
	const factBytes = 256 << 10
	first, last, store := facts.NewQueue(newStream(0, 8<<20, 4*factBytes+1000)), facts.NewQueue(newStream(1, 8<<20, 4*factBytes+1000)), &kv.Memory{}
	countFacts := func() []int {
		flushQueues(t, store, &first, &last)
		return []int{len(listNumbers(t, openLog(t, &first, store), facts.Selection{})), len(listNumbers(t, openLog(t, &last, store), facts.Selection{}))}
	}
	appendFacts(&first, 1, 10, factBytes)
	assert.Equal(t, []int{8, 0}, countFacts())
	appendFacts(&last, 11, 12, factBytes)
	assert.Equal(t, []int{6, 2}, countFacts())
	appendFacts(&last, 13, 20, factBytes)
	assert.Equal(t, []int{4, 4}, countFacts(), "each keeps its reserve")
}

func TestOnlyACurrentReplicaShowsThatDroppedFactsAreLost(t *testing.T) {
	queue, store := facts.NewQueue(newStream(1, 100, 1<<20)), &kv.Memory{}
	appendFacts(&queue, 1, 10, 10)
	_, err := newPending(queue).Flush(store)
	require.NoError(t, err)
	appendFacts(&queue, 11, 15, 10)

	stale := facts.UnverifiedReader{Reader: &kv.Memory{}}
	_, err = facts.OpenLog(&queue, stale, 4)
	require.ErrorIs(t, err, facts.ErrStale)
	_, err = facts.OpenLog(&queue, stale, 5)
	require.NoError(t, err, "the queue has all later facts")
	log, err := facts.OpenLog(&queue, facts.UnverifiedReader{Reader: newReader(store)}, 0)
	require.NoError(t, err)
	assert.Empty(t, log.ListLosses())

	appendFacts(&queue, 16, 25, 10)
	_, err = facts.OpenLog(&queue, facts.UnverifiedReader{Reader: newReader(store)}, 0)
	require.ErrorIs(t, err, facts.ErrStale)
	log, err = facts.OpenLog(&queue, newReader(store), 0)
	require.NoError(t, err)
	assert.Len(t, log.ListLosses(), 1)
}

func TestOnlyAppendsAreRefusedOnALowDisk(t *testing.T) {
	stream := newStream(1, 1<<30, 1<<20)
	stream.Merge = func(_ kv.Reader, stored []facts.Fact) ([]facts.Fact, error) { return stored, nil }
	queue, store := facts.NewQueue(stream), &kv.Memory{}
	appendFacts(&queue, 1, 50, 100<<10)
	pending := newPending(queue)
	for index, buildBatch := range []func(kv.Reader) (*wire.RecordBatch, error){pending.BuildAppendBatch, pending.BuildCompactionBatch} {
		for batchCount := 0; ; batchCount++ {
			batch, err := buildBatch(newReader(store))
			if require.NoError(t, err); batch == nil {
				require.Greater(t, batchCount, 1)
				break
			}
			require.Equal(t, index == 0, recordstate.AddsData(&wire.RecordCommand{Kind: &wire.RecordCommand_Batch{Batch: batch}}))
			_, err = collection.Apply(store, batch)
			require.NoError(t, err)
		}
	}
}

func TestBacklogGetsLargerBatchesThatStayValid(t *testing.T) {
	queue, store := facts.NewQueue(newStream(1, 1<<30, 1<<30)), &kv.Memory{}
	random := rand.NewChaCha8([32]byte{})
	for number := uint64(1); number <= 300; number++ {
		data := buildData(number, map[bool]int{false: 100 << 10, true: 5 << 20}[number == 100])
		_, _ = random.Read(data[8:])
		queue.Append(migrate.Version6, number, data)
	}
	for batchCount := 0; ; batchCount++ {
		batch, err := newPending(queue).BuildAppendBatch(newReader(store))
		if require.NoError(t, err); batch == nil {
			assert.Less(t, batchCount, 8)
			break
		}
		require.NoError(t, collection.Validate(batch))
		_, err = collection.Apply(store, batch)
		require.NoError(t, err)
	}
	queue.Confirm(300, 0)
	log, err := facts.OpenLog(&queue, newReader(store), 0)
	require.NoError(t, err)
	assert.Len(t, listNumbers(t, log, facts.Selection{}), 300)
}
