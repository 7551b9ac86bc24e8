package migrate

import (
	"bufio"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
)

const (
	// A released snapshot has each record in two fields: its first resultBytes, and from version 4 the rest.
	resultBytes = idempotency.KeyBytes + 2*8
	callerBytes = idempotency.RecordBytes - resultBytes

	callersField   = 22
	forgottenField = 35
)

// resultFields has the field of wire.Snapshot for each queue.
var resultFields = [queueCount]protowire.Number{11, 15, 16, 19}

// RestoreKeys returns the idempotency keys of a snapshot of any version.
func RestoreKeys(snapshot *wire.Snapshot) idempotency.Store {
	if snapshot.FormatVersion >= Version5 {
		tables := idempotency.NewTables()
		tables.Restore(snapshot.KeyTables)
		return tables
	}
	keys := &releasedKeys{version: snapshot.FormatVersion, displaced: map[uint64]displacedKeys{}, forgotten: snapshot.ForgottenKeys}
	var callers [queueCount][]byte
	copy(callers[:], snapshot.IdempotencyCallers)
	capacities := [queueCount]int{sharedKeyCount, reservedKeyCount, reservedKeyCount, readingKeyCount}
	for queue, results := range [queueCount][]byte{
		snapshot.IdempotencyRecords, snapshot.CriticalIdempotencyRecords, snapshot.UtilityIdempotencyRecords, snapshot.ReadingIdempotencyRecords,
	} {
		keys.queues[queue].Capacity = capacities[queue]
		for _, record := range decodeRecords(results, callers[queue]) {
			keys.queues[queue].AddRecord(record)
		}
	}
	for _, stored := range snapshot.DisplacedKeys {
		watermark := idempotency.Watermark{MaxCallUnixMicros: stored.MaxCallUnixMicros, MaxAheadCallUnixMicros: stored.MaxAheadCallUnixMicros}
		keys.displaced[stored.TokenFingerprint] = displacedKeys{decodeRecords(stored.Records, stored.Callers), watermark}
	}
	return keys
}

// decodeRecords takes empty callers from a snapshot before version 4.
func decodeRecords(results, callers []byte) []idempotency.Record {
	records := make([]idempotency.Record, len(results)/resultBytes)
	for index := range records {
		var encoded [idempotency.RecordBytes]byte
		copy(encoded[:resultBytes], results[index*resultBytes:])
		if len(callers) > 0 {
			copy(encoded[resultBytes:], callers[index*callerBytes:])
		}
		records[index] = idempotency.DecodeRecord(encoded[:])
	}
	return records
}

func (k *releasedKeys) TakeSnapshot() idempotency.Snapshot {
	snapshot := &releasedKeys{version: k.version, displaced: maps.Clone(k.displaced), forgotten: slices.Clone(k.forgotten)}
	for queue := range k.queues {
		snapshot.queues[queue] = k.queues[queue].Clone()
	}
	return snapshot
}

// Encode writes the bytes that the release did.
func (k *releasedKeys) Encode(output *bufio.Writer) {
	// writeParts writes the bytes from start to end of each record.
	writeParts := func(field protowire.Number, queue, start, end int) {
		_, _ = output.Write(facts.AppendFieldHeader(nil, field, k.queues[queue].GetLength()*(end-start)))
		var buffer [idempotency.RecordBytes]byte
		for record := range k.queues[queue].All() {
			_, _ = output.Write(record.AppendEncoding(buffer[:0])[start:end])
		}
	}
	for queue, field := range resultFields {
		if queue <= criticalQueue || k.queues[queue].GetLength() > 0 {
			writeParts(field, queue, 0, resultBytes)
		}
	}
	if k.version < Version4 {
		return
	}
	for queue := range k.queues {
		writeParts(callersField, queue, resultBytes, idempotency.RecordBytes)
	}
	for _, fingerprint := range slices.Sorted(maps.Keys(k.displaced)) {
		// The encoder fails only for required fields, and the message has none.
		encoded, _ := (&wire.Snapshot{DisplacedKeys: []*wire.DisplacedKeys{k.displaced[fingerprint].encode(fingerprint)}}).MarshalVT()
		_, _ = output.Write(encoded)
	}
	for _, shard := range k.forgotten {
		_, _ = output.Write(facts.AppendFieldHeader(nil, forgottenField, len(shard)))
		_, _ = output.Write(shard)
	}
}

func (d displacedKeys) encode(fingerprint uint64) *wire.DisplacedKeys {
	stored := &wire.DisplacedKeys{
		TokenFingerprint: fingerprint, MaxCallUnixMicros: d.watermark.MaxCallUnixMicros, MaxAheadCallUnixMicros: d.watermark.MaxAheadCallUnixMicros,
	}
	for _, record := range d.records {
		encoded := record.AppendEncoding(nil)
		stored.Records, stored.Callers = append(stored.Records, encoded[:resultBytes]...), append(stored.Callers, encoded[resultBytes:]...)
	}
	return stored
}
