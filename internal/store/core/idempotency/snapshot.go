package idempotency

import (
	"bufio"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
)

// The fields of wire.Snapshot and of wire.StoredKeyTable that Encode writes without the generated code.
const (
	keyTablesField = 160
	recordsField   = 1
)

type tablesSnapshot Tables

// TakeSnapshot implements Store.
func (t *Tables) TakeSnapshot() Snapshot {
	snapshot := new(tablesSnapshot)
	for tier := range t {
		snapshot[tier] = Table{queue: t[tier].queue.Clone(), watermarks: maps.Clone(t[tier].watermarks)}
	}
	return snapshot
}

func (s *tablesSnapshot) Encode(output *bufio.Writer) {
	for tier := range s {
		table, stored := &s[tier], new(wire.StoredKeyTable)
		for _, fingerprint := range slices.Sorted(maps.Keys(table.watermarks)) {
			watermark := table.watermarks[fingerprint]
			stored.Watermarks = append(stored.Watermarks, &wire.KeyWatermark{
				TokenFingerprint: fingerprint, HasEvictions: watermark.HasEvictions,
				MaxCallUnixMicros: watermark.MaxCallUnixMicros, MaxAheadCallUnixMicros: watermark.MaxAheadCallUnixMicros,
			})
		}
		prefix, _ := stored.MarshalVT() // It fails only for required fields, and the message has none.
		recordBytes := table.queue.GetLength() * RecordBytes
		prefix = facts.AppendFieldHeader(prefix, recordsField, recordBytes)
		_, _ = output.Write(facts.AppendFieldHeader(output.AvailableBuffer(), keyTablesField, len(prefix)+recordBytes))
		_, _ = output.Write(prefix)
		for record := range table.queue.All() {
			_, _ = output.Write(record.AppendEncoding(output.AvailableBuffer()))
		}
	}
}

// Restore fills empty tables.
func (t *Tables) Restore(tables []*wire.StoredKeyTable) {
	for tier, stored := range tables[:min(len(tables), len(t))] {
		for _, watermark := range stored.Watermarks {
			t[tier].SetWatermark(watermark.TokenFingerprint, Watermark{watermark.HasEvictions, watermark.MaxCallUnixMicros, watermark.MaxAheadCallUnixMicros})
		}
		for group := range slices.Chunk(stored.Records, ChunkLength*RecordBytes) {
			keys := make([]Key, 0, ChunkLength)
			for encoded := range slices.Chunk(group, RecordBytes) {
				keys = append(keys, Key(encoded))
			}
			t[tier].queue.Prefetch(keys)
			for encoded := range slices.Chunk(group, RecordBytes) {
				t[tier].AddRecord(DecodeRecord(encoded))
			}
		}
	}
}
