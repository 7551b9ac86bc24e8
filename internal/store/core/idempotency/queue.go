package idempotency

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"
)

// ChunkLength is the number of records that a Queue drops at a time.
const ChunkLength = 256

// bucketSeed affects only the length of chains, never the result of a lookup.
var bucketSeed = maphash.MakeSeed()

// bucket is the start of a chain.
type bucket struct {
	// newestNumber has only the low bits. If they are those of a later record, the chain has keys of other buckets, which match no lookup.
	newestNumber uint32
	// filter has the bits of each key in the chain, and of some dropped ones.
	// It spares most new keys a cache miss for each record of the chain.
	filter uint32
}

func (k Key) getFilterBits() uint32 {
	return 1<<(k[0]%32) | 1<<(k[1]%32)
}

type chunk struct {
	records [ChunkLength]Record
	// distances has how much older the next record of each one's chain is, or 0 if there is none.
	distances [ChunkLength]uint32
}

// Queue keeps at least its newest Capacity records. It is a chained hash table over a log whose records are
// numbered from 1. A chain ends at the first record that the log has dropped, so nothing is ever deleted or
// overwritten. A Go map grows under constant deletion; see journal/soak.md.
type Queue struct {
	Capacity int
	// All chunks but the last are full.
	chunks []*chunk
	length int
	// buckets is nil until the first record.
	buckets      []bucket
	newestNumber uint32
	// loadedSum keeps the compiler from removing the loads of Prefetch.
	loadedSum uint32
}

// GetLength returns the number of records.
func (q *Queue) GetLength() int {
	return q.length
}

// getRecord counts index from the oldest record.
func (q *Queue) getRecord(index int) *Record {
	return &q.chunks[index/ChunkLength].records[index%ChunkLength]
}

func (q *Queue) getBucket(key Key) *bucket {
	index, _ := bits.Mul64(maphash.Comparable(bucketSeed, key), uint64(len(q.buckets)))
	return &q.buckets[index]
}

// getNewestIndex is negative if the chain is empty.
func (q *Queue) getNewestIndex(chain *bucket) int {
	if chain.filter == 0 {
		return -1
	}
	return q.length - 1 - int(q.newestNumber-chain.newestNumber)
}

// FindRecord returns the newest record with key, or nil.
func (q *Queue) FindRecord(key Key) *Record {
	if q.buckets == nil {
		return nil
	}
	chain := q.getBucket(key)
	if filterBits := key.getFilterBits(); chain.filter&filterBits != filterBits {
		return nil
	}
	for index, distance := q.getNewestIndex(chain), 1; index >= 0 && distance > 0; index -= distance {
		if record := q.getRecord(index); record.Key == key {
			return record
		}
		distance = int(q.chunks[index/ChunkLength].distances[index%ChunkLength])
	}
	return nil
}

// Prefetch overlaps the cache misses with which the next lookups of keys would start.
func (q *Queue) Prefetch(keys []Key) {
	if q.buckets == nil {
		return
	}
	var chains [32]*bucket
	for group := range slices.Chunk(keys, len(chains)) {
		for index, key := range group {
			chains[index] = q.getBucket(key)
		}
		for _, chain := range chains[:len(group)] {
			q.loadedSum += chain.filter
		}
		// The filter of a full queue matches some new keys.
		for index, key := range group {
			if newest, filterBits := q.getNewestIndex(chains[index]), key.getFilterBits(); newest >= 0 && chains[index].filter&filterBits == filterBits {
				q.loadedSum += uint32(q.getRecord(newest).Key[0]) + q.chunks[newest/ChunkLength].distances[newest%ChunkLength]
			}
		}
	}
}

// AddRecord returns the records that it drops, oldest first. The caller must not change them.
func (q *Queue) AddRecord(record Record) (dropped []Record) {
	if q.buckets == nil {
		q.buckets = make([]bucket, q.Capacity)
	}
	if q.length%ChunkLength == 0 {
		if q.length >= q.Capacity+ChunkLength {
			dropped, q.chunks[0], q.chunks, q.length = q.chunks[0].records[:], nil, q.chunks[1:], q.length-ChunkLength
		}
		q.chunks = append(q.chunks, &chunk{})
	}
	chain, last := q.getBucket(record.Key), q.chunks[len(q.chunks)-1]
	if previousIndex := q.getNewestIndex(chain); previousIndex >= 0 {
		last.distances[q.length%ChunkLength] = uint32(q.length - previousIndex)
	} else {
		chain.filter = 0
	}
	last.records[q.length%ChunkLength] = record
	q.length, q.newestNumber = q.length+1, q.newestNumber+1
	*chain = bucket{q.newestNumber, chain.filter | record.Key.getFilterBits()}
	return dropped
}

// Clone returns a view for GetLength and All, which stays valid while the original grows.
func (q *Queue) Clone() Queue {
	return Queue{chunks: slices.Clone(q.chunks), length: q.length}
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
