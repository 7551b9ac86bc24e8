package state

import (
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/passwords"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// Decode returns the state that Snapshot.Encode has written to data, and the fields that are not the state's.
// The caller has verified its checksum.
func Decode(data []byte) (*State, *wire.Snapshot, error) {
	var encodedRules, encodedDepots, auditEntries [][]byte
	snapshot := &wire.Snapshot{}
	otherFields, err := splitFields(data, func(number protowire.Number) *[][]byte {
		switch number {
		case rulesField:
			return &encodedRules
		case depotsField:
			return &encodedDepots
		case auditField:
			return &auditEntries
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	var loaded ruleset.Set
	var loadErr error
	var loader sync.WaitGroup
	defer loader.Wait()
	loader.Go(func() { loaded, loadErr = ruleset.Load(encodedRules) })
	var depots []restoredDepot
	var depotsErr error
	var depotLoader sync.WaitGroup
	defer depotLoader.Wait()
	depotLoader.Go(func() { depots, depotsErr = decodeDepots(encodedDepots) })
	for _, fields := range otherFields {
		if err := snapshot.UnmarshalVT(fields); err != nil {
			return nil, nil, fmt.Errorf("decode snapshot: %w", err)
		}
	}
	if migrate.HistoryInState.AppliesTo(snapshot.FormatVersion) {
		for _, entry := range auditEntries {
			snapshot.AuditEntries = append(snapshot.AuditEntries, facts.MustDecode(entry, &wire.AuditEntry{}))
		}
		auditEntries = nil
	}
	restored, err := restore(snapshot, func() ([]restoredDepot, error) { depotLoader.Wait(); return depots, depotsErr },
		func() (ruleset.Set, error) { loader.Wait(); return loaded, loadErr })
	if err == nil {
		restored.history.getTrail().LoadEncoded(auditEntries)
	}
	return restored, snapshot, err
}

// splitFields appends the content of each field to the list that findList returns for it, if any, and returns the runs of other fields.
func splitFields(data []byte, findList func(protowire.Number) *[][]byte) (others [][]byte, err error) {
	runStart := 0
	for offset := 0; offset < len(data); {
		number, wireType, fieldBytes := protowire.ConsumeField(data[offset:])
		if fieldBytes < 0 {
			return nil, fmt.Errorf("decode snapshot: %w", protowire.ParseError(fieldBytes))
		}
		if list := findList(number); list != nil && wireType == protowire.BytesType {
			if offset > runStart {
				others = append(others, data[runStart:offset])
			}
			content, _ := protowire.ConsumeBytes(data[offset+protowire.SizeTag(number):])
			*list = append(*list, content)
			runStart = offset + fieldBytes
		}
		offset += fieldBytes
	}
	return append(others, data[runStart:]), nil
}

// Restore is Decode for a decoded snapshot, of which it takes ownership.
func Restore(snapshot *wire.Snapshot) (*State, error) {
	loadDepots := func() (depots []restoredDepot, _ error) {
		for _, stored := range snapshot.Depots {
			depots = append(depots, restoreDepot(stored))
		}
		return depots, nil
	}
	return restore(snapshot, loadDepots, func() (ruleset.Set, error) {
		encodedRules := make([][]byte, len(snapshot.Rules))
		for index, rule := range snapshot.Rules {
			encodedRules[index] = facts.AppendMessage(nil, rule)
		}
		return ruleset.Load(encodedRules)
	})
}

func restore(snapshot *wire.Snapshot, loadDepots func() ([]restoredDepot, error), loadRules func() (ruleset.Set, error)) (_ *State, err error) {
	if err := checkVersion("snapshot", snapshot.FormatVersion); err != nil {
		return nil, err
	}
	s := New(snapshot.Tokens)
	s.fleet.ClusterVersion = snapshot.FormatVersion
	s.revision, s.fleet.TopologyRevision = snapshot.Revision, snapshot.TopologyRevision
	s.access.RevokedKeyIDs, s.access.RevokedFingerprints = snapshot.RevokedKeyIds, snapshot.RevokedTokenFingerprints
	s.access.TicketSeed = snapshot.TicketSeed
	s.recordGroup, s.version4Billing = snapshot.RecordGroup, snapshot.Version4Billing
	s.access.PersonRevocations = snapshot.PersonRevocations
	s.lineage, s.holds, s.access.NodeKeys = snapshot.Lineage, snapshot.RestoreHolds, snapshot.NodeKeys
	s.witnesses = snapshot.Witnesses
	s.access.GatewayRevocationRevision = snapshot.GatewayRevocationRevision
	s.lostEpochs.restore(snapshot.LostEpochs)
	s.rules.Clock.UnixMicros, s.rules.Clock.Replicated = snapshot.UnixMicros, snapshot.Clock
	s.clockJumps = clockJumps{snapshot.ClockJumpSumMicros, snapshot.ClockJumpUnixMicros}
	s.rules.Clock.MergeOffsets(snapshot.ZoneOffsets, false)
	for _, entry := range snapshot.Controllers {
		s.fleet.Controllers[entry.Name] = &fleet.Controller{
			ID: ControllerID{Name: entry.Name, Incarnation: entry.Incarnation}, Address: entry.Address, IsDraining: entry.Draining, Site: entry.Site,
			ShareReductionPercent: entry.ShareReductionPercent,
		}
	}
	s.fleet.DepotWork = snapshot.DepotWork.GetChangeCounts()
	s.updateExpectedNodes(snapshot.Nodes, nil)
	s.restoreLogs(snapshot)
	depots, err := loadDepots()
	if err != nil {
		return nil, err
	}
	for _, restored := range depots {
		s.addRestoredDepot(restored)
	}
	s.fleet.SortedDepots = maputil.GetSortedValues(s.fleet.Depots)
	for _, removed := range snapshot.RemovedBindings {
		s.fleet.RemovedBindings[removed.ChargerId] = removed
	}
	s.fleet.Removed, s.recovery = snapshot.RemovedElements, snapshot.Recovery
	s.planning, s.passwords = plandata.Restore(snapshot), passwords.Restore(snapshot.Passwords)
	if s.rules.Set, err = loadRules(); err != nil {
		return nil, err
	}
	s.rules.Set.AdvanceEnds(s.rules.Clock.GetEarliest())
	s.totals.RestoreTotals(snapshot.Totals)
	s.totals.MarkDepotsWithBudgets()
	for _, depot := range s.fleet.SortedDepots {
		s.scheduleRepeats(depot)
	}
	return s, nil
}

// restoredDepot is a depot that is not part of a state yet.
type restoredDepot struct {
	depot                      *fleet.Depot
	ownerName                  string
	configuredIDs, countingIDs []string
}

// decodeDepots uses several goroutines, each of which holds the messages of one depot at a time.
func decodeDepots(encoded [][]byte) ([]restoredDepot, error) {
	depots := make([]restoredDepot, len(encoded))
	var decoders errgroup.Group
	decoders.SetLimit(rulebook.CheckWorkerCount)
	for index, data := range encoded {
		decoders.Go(func() error {
			stored := &wire.StoredDepot{}
			if err := stored.UnmarshalVT(data); err != nil {
				return fmt.Errorf("decode depot %d of the snapshot: %w", index+1, err)
			}
			depots[index] = restoreDepot(stored)
			return nil
		})
	}
	return depots, decoders.Wait()
}

func restoreDepot(stored *wire.StoredDepot) restoredDepot {
	depot := &fleet.Depot{ID: stored.Id, Delegation: stored.Delegation}
	depot.Epoch, depot.Revision, depot.WriteNumber = stored.Epoch, stored.Revision, stored.WriteNumber
	depot.EditRevision, depot.SumCeilings, depot.AreSumCeilingsOutdated = stored.EditRevision, stored.SumCeilings, stored.AreSumCeilingsOutdated
	depot.StepFreeSumCeilings = stored.StepFreeSumCeilings
	depot.Demand = stored.Demand
	depot.Readings = stored.Readings
	restored, layout := restoredDepot{depot: depot, ownerName: stored.Owner}, fleet.NewLayout(depot, stored)
	for _, charger := range stored.Config.GetChargers() {
		restored.configuredIDs = append(restored.configuredIDs, charger.Id)
	}
	layout.SaveLayout()
	records := make([]fleet.BoundRecord, len(layout.Slots))
	for index, slot := range layout.Slots {
		encoded := stored.Records[index]
		records[index] = fleet.BoundRecord{Record: fleet.DecodeRecord(encoded), Binding: fleet.DecodeBinding(encoded)}
		if !slot.IsForeign {
			restored.countingIDs = append(restored.countingIDs, slot.Charger.Id)
		}
	}
	depot.SetRecords(records)
	return restored
}

func (s *State) addRestoredDepot(restored restoredDepot) {
	depot := restored.depot
	s.fleet.ConfigureDepot(depot, nil, nil)
	depot.Owner = s.fleet.Controllers[restored.ownerName]
	for _, id := range restored.configuredIDs {
		s.fleet.Chargers.AddConfigured(id, depot)
	}
	for _, id := range restored.countingIDs {
		s.fleet.Chargers.AddCounting(id, depot)
	}
}

func (s *State) restoreLogs(snapshot *wire.Snapshot) {
	for _, stored := range snapshot.Clients {
		s.clients.restoreClient(stored)
	}
	s.keys, s.absentRules = migrate.RestoreKeys(snapshot), idempotency.DecodeAbsentRules(snapshot.WatchedRuleIds)
	s.restoreFacts(snapshot)
}
