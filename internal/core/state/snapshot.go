package state

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

const idempotencyRecordBytes = keyHashBytes + 8 + 8

// The fields of wire.Snapshot that Encode writes without the generated code.
const (
	rulesField               = 7
	idempotencyField         = 11
	criticalIdempotencyField = 15
)

// Snapshot is the state at one point of the log. It shares all large structures
// with the State, which copies them before it next writes to them.
type Snapshot struct {
	// header has the fields that are small enough to encode at once.
	header                                         *wire.Snapshot
	depots                                         []depot
	rules                                          []encodedRule
	idempotencyRecords, criticalIdempotencyRecords boundedLog[idempotencyRecord]
	routineAudit, criticalAudit                    boundedLog[auditEntry]
}

// TakeSnapshot copies a header for each depot and a pointer for each rule. It is not read-only.
func (s *State) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{
		header: &wire.Snapshot{
			FormatVersion:    FormatVersion,
			Revision:         s.revision,
			TopologyRevision: s.topologyRevision,
			UnixMicros:       s.clock.unixMicros,
			Tokens:           getSortedValues(s.tokens),
			Controllers:      s.ListControllers(),
			AuditNumber:      s.audit.latestNumber,
		},
		depots:                     make([]depot, len(s.sortedDepots)),
		rules:                      slices.Clone(s.rules.encoded),
		idempotencyRecords:         s.idempotency.records.clone(),
		criticalIdempotencyRecords: s.criticalIdempotency.records.clone(),
		routineAudit:               s.audit.routine.clone(),
		criticalAudit:              s.audit.critical.clone(),
	}
	for index, depot := range s.sortedDepots {
		depot.isRecordsShared = true
		snapshot.depots[index] = *depot
	}
	for _, zone := range slices.Sorted(maps.Keys(s.clock.offsetSeconds)) {
		snapshot.header.ZoneOffsets = append(snapshot.header.ZoneOffsets,
			&wire.ZoneOffset{TimeZone: zone, UtcOffsetSeconds: s.clock.offsetSeconds[zone]})
	}
	for _, client := range s.clients.listByLastUse() {
		snapshot.header.Clients = append(snapshot.header.Clients, &wire.StoredClient{
			Id: client.id, OldestPendingSequence: client.oldestPendingSequence, Results: slices.Clone(client.results),
		})
	}
	return snapshot
}

// Encode writes a wire.Snapshot, a small part at a time, so that it needs little
// memory. It may run concurrently with any method of the State.
func (s *Snapshot) Encode(output io.Writer) error {
	encoder := snapshotEncoder{output: bufio.NewWriter(output)}
	encoder.writePart(s.header)
	for index := range s.depots {
		encoder.writePart(&wire.Snapshot{Depots: []*wire.StoredDepot{s.depots[index].encode()}})
	}
	for _, rule := range s.rules {
		encoder.writeBytes(append(encoder.startField(rulesField, len(rule)), rule...))
	}
	encoder.writeIdempotencyRecords(idempotencyField, &s.idempotencyRecords)
	encoder.writeIdempotencyRecords(criticalIdempotencyField, &s.criticalIdempotencyRecords)
	for entry := range s.routineAudit.all() {
		encoder.writePart(&wire.Snapshot{RoutineAuditEntries: []*wire.AuditEntry{entry.encode()}})
	}
	for entry := range s.criticalAudit.all() {
		encoder.writePart(&wire.Snapshot{CriticalAuditEntries: []*wire.AuditEntry{entry.encode()}})
	}
	return errors.Join(encoder.err, encoder.output.Flush())
}

// snapshotEncoder relies on concatenated protobuf messages decoding as their union.
type snapshotEncoder struct {
	output *bufio.Writer
	buffer []byte
	// err is the first error.
	err error
}

// writeBytes keeps data as the next buffer.
func (e *snapshotEncoder) writeBytes(data []byte) {
	_, err := e.output.Write(data)
	e.buffer, e.err = data[:0], cmp.Or(e.err, err)
}

func (e *snapshotEncoder) writePart(part *wire.Snapshot) {
	sizeBytes := part.SizeVT()
	data := slices.Grow(e.buffer, sizeBytes)[:sizeBytes]
	_, err := part.MarshalToSizedBufferVT(data)
	e.err = cmp.Or(e.err, err)
	e.writeBytes(data)
}

func (e *snapshotEncoder) startField(field protowire.Number, sizeBytes int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(e.buffer, field, protowire.BytesType), uint64(sizeBytes))
}

func (e *snapshotEncoder) writeIdempotencyRecords(field protowire.Number, records *boundedLog[idempotencyRecord]) {
	e.writeBytes(e.startField(field, records.getLength()*idempotencyRecordBytes))
	for record := range records.all() {
		data := binary.BigEndian.AppendUint64(append(e.buffer, record.key[:]...), record.bodyHash)
		e.writeBytes(binary.BigEndian.AppendUint64(data, record.version))
	}
}

func (d *depot) encode() *wire.StoredDepot {
	stored := &wire.StoredDepot{
		Id: d.id, Config: d.config, Owner: d.owner.getName(),
		Epoch: d.epoch, Revision: d.revision, WriteNumber: d.writeNumber,
		Records: encodeRecords(d.records),
	}
	configIndex := 0
	for _, slot := range d.slots {
		if slot.isRetiring {
			stored.RetiringChargerIds = append(stored.RetiringChargerIds, slot.charger.Id)
		}
		if slot.isDraining {
			stored.Draining = append(stored.Draining, slot.encodeDraining())
			continue
		}
		configIndex += slices.Index(d.config.Chargers[configIndex:], slot.charger)
		stored.ActiveIndexes = append(stored.ActiveIndexes, uint32(configIndex))
	}
	return stored
}
