package idempotency

import (
	"hash/maphash"
	"iter"
	"slices"
)

// ChunkLength is the number of records that a Queue drops at a time.
const ChunkLength = 256

// bucketSeed affects only the length of chains, never the result of a lookup.
var bucketSeed = maphash.MakeSeed()

// bucket is the start of a chain.
type bucket struct {
	newestNumber uint64
	// filter has the bit of each key in the chain, and of some dropped ones.
	// It spares most new keys a cache miss for each record of the chain.
	filter uint64
}

func (k Key) getFilterBit() uint64 {
	return 1 << (k[0] % 64)
}

// Queue keeps at least its newest Capacity records. It is a chained hash table over a log whose records are
// numbered from 1. A chain ends at the first record that the log has dropped, so nothing is ever deleted or
// overwritten. A Go map grows under constant deletion; see journal/soak.md.
type Queue struct {
	Capacity int
	// All chunks but the last are full.
	chunks [][]Record
	// buckets is nil until the first record.
	buckets      []bucket
	droppedCount uint64
}

// GetLength returns the number of records.
func (q *Queue) GetLength() int {
	if len(q.chunks) == 0 {
		return 0
	}
	return (len(q.chunks)-1)*ChunkLength + len(q.chunks[len(q.chunks)-1])
}

// getRecord counts index from the oldest record.
func (q *Queue) getRecord(index int) *Record {
	return &q.chunks[index/ChunkLength][index%ChunkLength]
}

func (q *Queue) getBucket(key Key) *bucket {
	return &q.buckets[maphash.Comparable(bucketSeed, key)%uint64(len(q.buckets))]
}

// FindRecord returns the newest record with key, or nil.
func (q *Queue) FindRecord(key Key) *Record {
	if q.buckets == nil {
		return nil
	}
	chain := q.getBucket(key)
	if chain.filter&key.getFilterBit() == 0 {
		return nil
	}
	for number := chain.newestNumber; number > q.droppedCount; {
		record := q.getRecord(int(number - q.droppedCount - 1))
		if record.Key == key {
			return record
		}
		number = record.previousNumber
	}
	return nil
}

// AddRecord returns the records that it drops, oldest first. The caller must not change them.
func (q *Queue) AddRecord(record Record) (dropped []Record) {
	if q.buckets == nil {
		q.buckets = make([]bucket, q.Capacity)
	}
	chain := q.getBucket(record.Key)
	if chain.newestNumber <= q.droppedCount {
		chain.filter = 0
	}
	record.previousNumber = chain.newestNumber
	if length := q.GetLength(); length%ChunkLength == 0 {
		if length >= q.Capacity+ChunkLength {
			dropped, q.chunks[0], q.chunks = q.chunks[0], nil, q.chunks[1:]
			q.droppedCount += ChunkLength
		}
		q.chunks = append(q.chunks, make([]Record, 0, ChunkLength))
	}
	last := &q.chunks[len(q.chunks)-1]
	*last = append(*last, record)
	*chain = bucket{q.droppedCount + uint64(q.GetLength()), chain.filter | record.Key.getFilterBit()}
	return dropped
}

// Clone returns a view for GetLength and All, which stays valid while the original grows.
func (q *Queue) Clone() Queue {
	return Queue{chunks: slices.Clone(q.chunks)}
}

// All yields the records, oldest first.
func (q *Queue) All() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for index := range q.GetLength() {
			if !yield(q.getRecord(index)) {
				return
			}
		}
	}
}
