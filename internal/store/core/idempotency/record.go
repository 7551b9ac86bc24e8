// Package idempotency remembers the keys of writes, so that a repeat is applied at most once.
// Its memory is bounded, so it also remembers, for each token, which calls it may have evicted.
package idempotency

import (
	"encoding/binary"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// KeyBytes is the size of a Key.
	KeyBytes = 16
	// RecordBytes is the size of an encoded Record.
	RecordBytes = KeyBytes + 4*8
	// maxCallClockLead is well below the time in which the store can fill a table.
	maxCallClockLead = 10 * time.Second
)

// Key is a hash of a token's id and an Idempotency-Key.
type Key [KeyBytes]byte

// Record is the outcome of one keyed write. It has no pointers, so the garbage collector does not scan a table.
type Record struct {
	Key      Key
	BodyHash uint64
	// Version is that of a saved write. For a refusal it is 0 if that ends the call, and otherwise a hash of the versions of its targets.
	Version uint64
	// TokenFingerprint is 0 in a record from before format version 4.
	TokenFingerprint uint64
	CallTime         CallTime
}

// AppendEncoding appends RecordBytes.
func (r *Record) AppendEncoding(data []byte) []byte {
	data = append(data, r.Key[:]...)
	for _, value := range [...]uint64{r.BodyHash, r.Version, r.TokenFingerprint, uint64(r.CallTime)} {
		data = binary.BigEndian.AppendUint64(data, value)
	}
	return data
}

// DecodeRecord reads the first RecordBytes of data.
func DecodeRecord(data []byte) Record {
	readValue := func(index int) uint64 { return binary.BigEndian.Uint64(data[KeyBytes+8*index:]) }
	return Record{Key: Key(data), BodyHash: readValue(0), Version: readValue(1), TokenFingerprint: readValue(2), CallTime: CallTime(readValue(3))}
}

// CallTime is the call_unix_micros of a write. It is negated if that was more than maxCallClockLead
// ahead of the store's clock, so that it cannot get the token's other hosts refused.
type CallTime int64

// GetUnixMicros returns the time that the caller sent.
func (c CallTime) GetUnixMicros() int64 {
	return int64(max(c, -c))
}

// Call is one transmission of a keyed write.
type Call struct {
	Prepared *wire.ClientWrite
	Token    *wire.Token
	// StoreUnixMicros is the store's clock.
	StoreUnixMicros int64
	// KeepsAheadTimes is set for migrate.AheadCallTimesByArrival.
	KeepsAheadTimes bool
}

// IsReading reports whether the write is a meter's reading.
func (c Call) IsReading() bool {
	return c.Prepared.Write.GetReading() != nil
}

// GetCallTime returns 0 for a reading. The store orders those itself, and a meter's clock may be reset.
func (c Call) GetCallTime() CallTime {
	unixMicros := c.Prepared.Write.CallUnixMicros
	switch {
	case c.IsReading():
		return 0
	case unixMicros > c.StoreUnixMicros+maxCallClockLead.Microseconds():
		return CallTime(-unixMicros)
	}
	return CallTime(unixMicros)
}
