package state

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

const idempotencyRecordBytes = keyHashBytes + 8 + 8

// Snapshot is the state at one point of the log. It shares all large structures
// with the State, which copies them before it next writes to them.
type Snapshot struct {
	// header has the fields that are small enough to encode at once.
	header                                         *wire.Snapshot
	depots                                         []depot
	rules                                          []*wire.Rule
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
		rules:                      slices.Clone(s.rules.list),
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

// Encode may run concurrently with any method of the State.
func (s *Snapshot) Encode() *wire.Snapshot {
	encoded := s.header.CloneVT()
	encoded.Rules = s.rules
	for index := range s.depots {
		encoded.Depots = append(encoded.Depots, s.depots[index].encode())
	}
	encoded.IdempotencyRecords = encodeIdempotencyRecords(&s.idempotencyRecords)
	encoded.CriticalIdempotencyRecords = encodeIdempotencyRecords(&s.criticalIdempotencyRecords)
	for entry := range s.routineAudit.all() {
		encoded.RoutineAuditEntries = append(encoded.RoutineAuditEntries, entry.encode())
	}
	for entry := range s.criticalAudit.all() {
		encoded.CriticalAuditEntries = append(encoded.CriticalAuditEntries, entry.encode())
	}
	return encoded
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

// Restore returns the state that Snapshot.Encode encoded, and takes ownership of
// snapshot. The caller has verified its checksum.
func Restore(snapshot *wire.Snapshot) (*State, error) {
	if snapshot.FormatVersion != FormatVersion {
		return nil, fmt.Errorf("snapshot has format version %d; this build reads version %d", snapshot.FormatVersion, FormatVersion)
	}
	s := New(snapshot.Tokens)
	s.revision, s.topologyRevision = snapshot.Revision, snapshot.TopologyRevision
	s.clock.unixMicros = snapshot.UnixMicros
	s.clock.mergeOffsets(snapshot.ZoneOffsets, false)
	for _, entry := range snapshot.Controllers {
		s.controllers[entry.Name] = &controller{
			id: ControllerID{entry.Name, entry.Incarnation}, address: entry.Address, isDraining: entry.Draining,
		}
	}
	for _, stored := range snapshot.Depots {
		s.restoreDepot(stored)
	}
	s.sortedDepots = getSortedValues(s.depots)
	for _, rule := range snapshot.Rules {
		if rule.Scope.Charger != "" {
			s.chargers.getOrAddEntry(rule.Scope.Charger)
		}
		s.rules.addRule(s.resolveRule(rule))
		s.scheduleRule(rule)
	}
	s.restoreLogs(snapshot)
	return s, nil
}

func (s *State) restoreDepot(stored *wire.StoredDepot) {
	depot := s.configureDepot(stored.Id, stored.Config)
	depot.owner = s.controllers[stored.Owner]
	depot.epoch, depot.revision, depot.writeNumber = stored.Epoch, stored.Revision, stored.WriteNumber
	for _, index := range stored.ActiveIndexes {
		charger := stored.Config.Chargers[index]
		depot.slots = append(depot.slots, slot{charger: charger, circuitPath: depot.circuitPaths[charger.Circuit]})
	}
	for _, draining := range stored.Draining {
		depot.slots = append(depot.slots, slot{
			charger:     draining.Charger,
			circuitPath: draining.CircuitIds,
			isDraining:  true,
			isRetiring:  slices.Contains(stored.RetiringChargerIds, draining.Charger.Id),
		})
	}
	depot.records = make([]record, len(depot.slots))
	for index, slot := range depot.slots {
		depot.records[index] = decodeRecord(stored.Records[index])
		s.chargers.setCountingDepot(slot.charger.Id, depot)
	}
}

func (s *State) restoreLogs(snapshot *wire.Snapshot) {
	for _, stored := range snapshot.Clients {
		s.clients.touchClient(stored.Id, stored.OldestPendingSequence).results = stored.Results
	}
	s.idempotency.restoreRecords(snapshot.IdempotencyRecords)
	s.criticalIdempotency.restoreRecords(snapshot.CriticalIdempotencyRecords)
	s.audit.latestNumber = snapshot.AuditNumber
	for _, entry := range snapshot.RoutineAuditEntries {
		s.audit.routine.appendValue(decodeAuditEntry(entry))
	}
	for _, entry := range snapshot.CriticalAuditEntries {
		s.audit.critical.appendValue(decodeAuditEntry(entry))
	}
}

func encodeIdempotencyRecords(records *boundedLog[idempotencyRecord]) []byte {
	encoded := make([]byte, 0, records.getLength()*idempotencyRecordBytes)
	for record := range records.all() {
		encoded = append(encoded, record.key[:]...)
		encoded = binary.BigEndian.AppendUint64(encoded, record.bodyHash)
		encoded = binary.BigEndian.AppendUint64(encoded, record.version)
	}
	return encoded
}

func (t *idempotencyTable) restoreRecords(records []byte) {
	for encoded := range slices.Chunk(records, idempotencyRecordBytes) {
		t.addRecord(idempotencyRecord{
			key:      keyHash(encoded),
			bodyHash: binary.BigEndian.Uint64(encoded[keyHashBytes:]),
			version:  binary.BigEndian.Uint64(encoded[keyHashBytes+8:]),
		})
	}
}
