package idempotency

import (
	"bufio"
	"encoding/binary"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// Store is what the state machine needs of Tables. Package migrate has another implementation, which replays old logs.
type Store interface {
	// FindRecord returns nil for an unknown key.
	FindRecord(call Call, key Key) *Record
	// FindRefusal is FindRecord for the key of a refusal, whose record has no BodyHash.
	FindRefusal(call Call, key Key) *Record
	// Prefetch only makes the next lookups of keys faster.
	Prefetch(keys []Key)
	// AddRecord takes a record without a token fingerprint and a call time, which come from call.
	AddRecord(call Call, record Record)
	// CheckUnknownKey refuses a call without a record if that may have been evicted.
	CheckUnknownKey(call Call) *wire.Refusal
	// ForgetToken follows a revocation. The token's records stay until their turn, since a new token with its id may repeat its calls.
	ForgetToken(fingerprint uint64)
	// TakeSnapshot shares the records. The result may be used while the Store changes.
	TakeSnapshot() Snapshot
}

// Snapshot is the content of a Store at one point of the log.
type Snapshot interface {
	// Encode writes fields of a wire.Snapshot. It leaves an error to output's Flush.
	Encode(output *bufio.Writer)
}

// Tier selects a table, so that no writer evicts the keys of another tier.
type Tier uint8

// The tiers. Snapshots have their tables in this order.
const (
	TierOperator Tier = iota
	TierUtility
	TierSafety
	TierAdmin
	// TierReading has the readings of all roles, because each meter sends one every second.
	TierReading
	tierCount
)

// Retention is by count and not by age, so that memory is bounded at any write rate and no leader's clock can shorten it.
const (
	// OperatorKeyCount is two minutes of the peak of 5,000 writes/s.
	OperatorKeyCount = 600_000
	// OtherKeyCount is the capacity of each other table.
	OtherKeyCount = 200_000
)

// GetRoleTier returns the tier of a role's writes other than readings.
func GetRoleTier(role string) Tier {
	switch role {
	case token.RoleAdmin:
		return TierAdmin
	case token.RoleSafety:
		return TierSafety
	case token.RoleUtility:
		return TierUtility
	}
	return TierOperator
}

func (c Call) getTier() Tier {
	if c.IsReading() {
		return TierReading
	}
	return GetRoleTier(c.Token.Role)
}

// Table has the keys of one tier. It evicts the oldest record, unless that one's token has no more than its
// share: half the capacity, divided equally among the tokens. So only a token's own writes get it a watermark.
type Table struct {
	queue Queue
	// recordCounts is by token fingerprint.
	recordCounts map[uint64]int
	// watermarks has, by fingerprint, the valid tokens that have used the table.
	watermarks map[uint64]Watermark
	// repeatCounts has, for the few keys with several records, how many there are beside the first.
	repeatCounts map[Key]int
	// refusalCounts is a counting filter of the records without a BodyHash. It fits a cache, unlike the queue's buckets.
	refusalCounts []uint32
}

const refusalFilterLength = 2048

func (t *Table) getRefusalCount(key Key) *uint32 {
	return &t.refusalCounts[binary.LittleEndian.Uint16(key[:])%refusalFilterLength]
}

// SetWatermark also entitles the token to its share.
func (t *Table) SetWatermark(fingerprint uint64, watermark Watermark) {
	t.watermarks[fingerprint] = watermark
}

// AddRecord takes a complete record from a snapshot.
func (t *Table) AddRecord(record Record) {
	t.addRecord(Call{KeepsAheadTimes: true}, record)
}

func (t *Table) addRecord(call Call, record Record) {
	if t.recordCounts[record.TokenFingerprint]++; t.queue.FindRecord(record.Key) != nil {
		t.repeatCounts[record.Key]++
	}
	if record.BodyHash == 0 {
		*t.getRefusalCount(record.Key)++
	}
	if dropped := t.queue.AddRecord(record); len(dropped) > 0 {
		t.evictRecords(call, dropped)
	}
}

// evictRecords adds those records again whose tokens are within their shares. It does not modify pending.
func (t *Table) evictRecords(call Call, pending []Record) {
	// Newer records come first, so that none is hidden by an older one with its key.
	for len(pending) > 0 {
		record := pending[len(pending)-1]
		pending = slices.Clip(pending[:len(pending)-1])
		fingerprint := record.TokenFingerprint
		watermark, isValid := t.watermarks[fingerprint]
		isNeeded := isValid && (t.repeatCounts[record.Key] == 0 || t.queue.FindRecord(record.Key) == nil)
		if isNeeded && t.recordCounts[fingerprint] <= t.queue.Capacity/(2*len(t.watermarks)) {
			pending = append(pending, t.queue.AddRecord(record)...)
			continue
		}
		decrementCount(t.recordCounts, fingerprint)
		if decrementCount(t.repeatCounts, record.Key); record.BodyHash == 0 {
			*t.getRefusalCount(record.Key)--
		}
		if isNeeded {
			watermark.RecordEviction(call.getEvictedTime(record.CallTime))
			t.watermarks[fingerprint] = watermark
		}
	}
}

// decrementCount ignores an absent key, and deletes one whose count reaches 0.
func decrementCount[K comparable](counts map[K]int, key K) {
	if count := counts[key]; count > 1 {
		counts[key] = count - 1
	} else {
		delete(counts, key)
	}
}

// Tables has a table for each tier.
type Tables [tierCount]Table

// NewTables returns empty tables.
func NewTables() *Tables {
	return NewTablesWithCapacity(OperatorKeyCount, OtherKeyCount)
}

// NewTablesWithCapacity lets a test reach an eviction with few writes.
func NewTablesWithCapacity(operatorKeyCount, otherKeyCount int) *Tables {
	tables := new(Tables)
	for tier := range tables {
		tables[tier] = Table{Queue{Capacity: otherKeyCount}, map[uint64]int{}, map[uint64]Watermark{}, map[Key]int{}, make([]uint32, refusalFilterLength)}
	}
	tables[TierOperator].queue.Capacity = operatorKeyCount
	return tables
}

// FindRecord also searches the tables of other roles, since a revoked token with the same id may have had one of those.
func (t *Tables) FindRecord(call Call, key Key) *Record {
	ownTier := call.getTier()
	record := t[ownTier].queue.FindRecord(key)
	for tier := TierOperator; record == nil && ownTier != TierReading && tier < TierReading; tier++ {
		if tier != ownTier {
			record = t[tier].queue.FindRecord(key)
		}
	}
	return record
}

// FindRefusal implements Store.
func (t *Tables) FindRefusal(call Call, key Key) *Record {
	for tier := range t {
		if t[tier].queue.GetLength() > 0 && *t[tier].getRefusalCount(key) > 0 {
			return t.FindRecord(call, key)
		}
	}
	return nil
}

// Prefetch implements Store.
func (t *Tables) Prefetch(keys []Key) {
	for tier := range t {
		t[tier].queue.Prefetch(keys)
	}
}

// AddRecord implements Store.
func (t *Tables) AddRecord(call Call, record Record) {
	table := &t[call.getTier()]
	record.TokenFingerprint, record.CallTime = call.Token.GetFingerprint(), call.GetCallTime()
	if _, exists := table.watermarks[record.TokenFingerprint]; !exists {
		table.SetWatermark(record.TokenFingerprint, Watermark{})
	}
	table.addRecord(call, record)
}

// CheckUnknownKey implements Store.
func (t *Tables) CheckUnknownKey(call Call) *wire.Refusal {
	return t[call.getTier()].watermarks[call.Token.GetFingerprint()].checkCall(call)
}

// ForgetToken implements Store.
func (t *Tables) ForgetToken(fingerprint uint64) {
	for tier := range t {
		delete(t[tier].watermarks, fingerprint)
	}
}
