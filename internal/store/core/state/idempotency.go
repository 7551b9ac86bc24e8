package state

import (
	"encoding/binary"
	"hash/maphash"
	"iter"
)

// Retention is by count and not by age, so that memory is bounded at any write
// rate and no leader's clock can shorten it.
const (
	// RetainedKeyCount is how many of the latest idempotency keys are remembered.
	RetainedKeyCount = 500_000
	// RetainedCriticalKeyCount is how many keys of safety and admin tokens, and how
	// many of utility tokens, are remembered as well, so that no lower tier displaces them.
	RetainedCriticalKeyCount = 20_000
	// RetainedReadingKeyCount is how many keys of readings are remembered. They have their
	// own table, because each meter sends one every second.
	RetainedReadingKeyCount = 200_000

	keyHashBytes = 16
)

// bucketSeed affects only the length of chains, never the result of a lookup.
var bucketSeed = maphash.MakeSeed()

type keyHash [keyHashBytes]byte

// idempotencyRecord has no pointers, so the garbage collector does not scan the table.
type idempotencyRecord struct {
	key      keyHash
	bodyHash uint64
	// version is that of a saved write. For a refusal it is 0 if that ends the call, and otherwise from hashTargetVersions.
	version uint64
	// tokenFingerprint is 0 in a record from before Version4.
	tokenFingerprint uint64
	callTime         callTime
	// previousNumber is the number of the next older record in the same bucket.
	previousNumber uint64
}

// The sizes of a record's two parts in wire.Snapshot.
const (
	idempotencyRecordBytes = keyHashBytes + 8 + 8
	idempotencyCallerBytes = 8 + 8
)

func (r *idempotencyRecord) appendRecord(data []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(data, r.key[:]...), r.bodyHash), r.version)
}

func (r *idempotencyRecord) appendCaller(data []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, r.tokenFingerprint), uint64(r.callTime))
}

// decodeIdempotencyRecords takes empty callers from a snapshot before Version4.
func decodeIdempotencyRecords(records, callers []byte) iter.Seq[idempotencyRecord] {
	return func(yield func(idempotencyRecord) bool) {
		for index := range len(records) / idempotencyRecordBytes {
			encoded := records[index*idempotencyRecordBytes:]
			record := idempotencyRecord{
				key:      keyHash(encoded),
				bodyHash: binary.BigEndian.Uint64(encoded[keyHashBytes:]),
				version:  binary.BigEndian.Uint64(encoded[keyHashBytes+8:]),
			}
			if len(callers) > 0 {
				caller := callers[index*idempotencyCallerBytes:]
				record.tokenFingerprint, record.callTime = binary.BigEndian.Uint64(caller), callTime(binary.BigEndian.Uint64(caller[8:]))
			}
			if !yield(record) {
				return
			}
		}
	}
}

// bucket is the start of a chain.
type bucket struct {
	newestNumber uint64
	// filter has the bit of each key in the chain, and of some dropped ones.
	// It spares most new keys a cache miss for each record of the chain.
	filter uint64
}

func (k keyHash) getFilterBit() uint64 {
	return 1 << (k[0] % 64)
}

// idempotencyTable is a chained hash table over a log whose records are numbered
// from 1. A chain ends at the first record that the log has dropped, so nothing is
// ever deleted. A Go map grows under constant deletion; see journal/soak.md.
type idempotencyTable struct {
	records boundedLog[idempotencyRecord]
	// buckets is nil until first used.
	buckets      []bucket
	droppedCount uint64
}

func newIdempotencyTable(retainedCount int) idempotencyTable {
	return idempotencyTable{records: boundedLog[idempotencyRecord]{retainedCount: retainedCount}}
}

func (t *idempotencyTable) getBucket(key keyHash) *bucket {
	if t.buckets == nil {
		t.buckets = make([]bucket, t.records.retainedCount)
	}
	return &t.buckets[maphash.Comparable(bucketSeed, key)%uint64(len(t.buckets))]
}

func (t *idempotencyTable) findRecord(key keyHash) (*idempotencyRecord, bool) {
	chain := t.getBucket(key)
	if chain.filter&key.getFilterBit() == 0 {
		return nil, false
	}
	for number := chain.newestNumber; number > t.droppedCount; {
		record := t.records.getValue(int(number - t.droppedCount - 1))
		if record.key == key {
			return record, true
		}
		number = record.previousNumber
	}
	return nil, false
}

// addRecord returns the records that it displaces.
func (t *idempotencyTable) addRecord(record idempotencyRecord) (dropped []idempotencyRecord) {
	chain := t.getBucket(record.key)
	if chain.newestNumber <= t.droppedCount {
		chain.filter = 0
	}
	record.previousNumber = chain.newestNumber
	if len(t.records.chunks) > 0 {
		dropped = t.records.chunks[0]
	}
	dropped = dropped[:t.records.appendValue(record)]
	t.droppedCount += uint64(len(dropped))
	*chain = bucket{t.droppedCount + uint64(t.records.getLength()), chain.filter | record.key.getFilterBit()}
	return dropped
}
