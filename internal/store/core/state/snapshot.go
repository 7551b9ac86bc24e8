package state

import (
	"bufio"
	"io"
	"maps"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// The fields of wire.Snapshot that Encode writes without the generated code.
const (
	depotsField = 6
	rulesField  = 7
)

// Snapshot is the state at one point of the log. It shares all large structures
// with the State, which copies them before it next writes to them.
type Snapshot struct {
	// header has the fields that are small enough to encode at once.
	header      *wire.Snapshot
	depots      []fleet.Depot
	rules       ruleset.Set
	keys        idempotency.Snapshot
	absentRules idempotency.AbsentRules
	audit       audit.Trail
	capLog      caplog.Log
	planning    plandata.Table
	passwords   passwords.Table
}

// TakeSnapshot copies a header for each depot and for each page of rules. It is not read-only.
func (s *State) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{
		header: &wire.Snapshot{
			FormatVersion:             s.fleet.ClusterVersion,
			Revision:                  s.revision,
			TopologyRevision:          s.fleet.TopologyRevision,
			UnixMicros:                s.rules.Clock.UnixMicros,
			Tokens:                    maputil.GetSortedValues(s.access.Tokens),
			RevokedKeyIds:             s.access.RevokedKeyIDs,
			TicketSeed:                s.access.TicketSeed,
			RecordGroup:               s.recordGroup,
			Totals:                    s.totals.Table.Encode(),
			Recovery:                  s.recovery,
			Lineage:                   s.lineage,
			RestoreHolds:              s.holds,
			Witnesses:                 s.witnesses,
			PersonRevocations:         s.access.PersonRevocations,
			NodeKeys:                  s.access.NodeKeys,
			GatewayRevocationRevision: s.access.GatewayRevocationRevision,
			LostEpochs:                s.lostEpochs.encode(),
			RevokedTokenFingerprints:  s.access.RevokedFingerprints,
			RemovedBindings:           maputil.GetSortedValues(s.fleet.RemovedBindings),
			Version4Billing:           s.version4Billing,
			RemovedElements:           s.fleet.Removed,
			Controllers:               s.fleet.EncodeControllers(),
			Nodes:                     s.ListExpectedNodes(),
			Clock:                     s.rules.Clock.Replicated,
			ClockJumpSumMicros:        s.clockJumps.sumMicros,
			ClockJumpUnixMicros:       s.clockJumps.latestUnixMicros,
			AuditNumber:               s.history.getTrail().LatestNumber,
		},
		depots:      make([]fleet.Depot, len(s.fleet.SortedDepots)),
		rules:       s.rules.Set.CloneEncoded(),
		keys:        s.keys.TakeSnapshot(),
		absentRules: maps.Clone(s.absentRules),
		audit:       *s.history.getTrail(),
		capLog:      s.history.getCapLog().Clone(),
		planning:    s.planning.Clone(),
		passwords:   s.passwords.Clone(),
	}
	if s.HasDepotWork() {
		snapshot.header.DepotWork = &wire.DepotWork{ChangeCounts: s.fleet.DepotWork}
	}
	for index, depot := range s.fleet.SortedDepots {
		depot.IsRecordsShared = true
		snapshot.depots[index] = *depot
	}
	for _, zone := range slices.Sorted(maps.Keys(s.rules.Clock.OffsetSeconds)) {
		snapshot.header.ZoneOffsets = append(snapshot.header.ZoneOffsets,
			&wire.ZoneOffset{TimeZone: zone, UtcOffsetSeconds: s.rules.Clock.OffsetSeconds[zone]})
	}
	for _, client := range s.clients.listByLastUse() {
		snapshot.header.Clients = append(snapshot.header.Clients, client.encode())
	}
	return snapshot
}

// Encode writes a wire.Snapshot, a small part at a time, so that it needs little
// memory. It may run concurrently with any method of the State.
func (s *Snapshot) Encode(output io.Writer) error {
	encoder := snapshotEncoder{output: bufio.NewWriter(output)}
	encoder.writePart(s.header)
	for index := range s.depots {
		encoder.buffer = s.depots[index].AppendStoredDepot(encoder.buffer[:0])
		encoder.writeField(depotsField, encoder.buffer)
	}
	for _, rule := range s.rules.Ascend("") {
		encoder.writeField(rulesField, rule)
	}
	encoder.writePart(s.planning.EncodeHeader())
	for _, item := range s.planning.IterateEncodedItems() {
		encoder.writeField(planningItemsField, item)
	}
	for list := range s.passwords.IterateLists() {
		encoder.writePart(&wire.Snapshot{Passwords: []*wire.PasswordList{list}})
	}
	s.keys.Encode(encoder.output)
	encoder.writePart(&wire.Snapshot{WatchedRuleIds: s.absentRules.Encode()})
	encoder.writeFacts(&s.audit, &s.capLog)
	return encoder.output.Flush()
}

// snapshotEncoder relies on concatenated protobuf messages decoding as their union.
type snapshotEncoder struct {
	output *bufio.Writer
	buffer []byte
}

// writeBytes leaves an error to Flush, which returns the first one.
func (e *snapshotEncoder) writeBytes(data []byte) {
	_, _ = e.output.Write(data)
}

func (e *snapshotEncoder) writePart(part *wire.Snapshot) {
	e.buffer = facts.AppendMessage(e.buffer[:0], part)
	e.writeBytes(e.buffer)
}

func (e *snapshotEncoder) writeField(field protowire.Number, content []byte) {
	e.writeBytes(facts.AppendFieldHeader(e.output.AvailableBuffer(), field, len(content)))
	e.writeBytes(content)
}
