package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/idempotency"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Restore returns the state that Snapshot.Encode encoded, and takes ownership of
// snapshot. The caller has verified its checksum.
func Restore(snapshot *wire.Snapshot) (*State, error) {
	if err := checkVersion("snapshot", snapshot.FormatVersion); err != nil {
		return nil, err
	}
	s := New(snapshot.Tokens)
	s.clusterVersion = snapshot.FormatVersion
	s.revision, s.topologyRevision = snapshot.Revision, snapshot.TopologyRevision
	s.revokedKeyIDs, s.revokedFingerprints = snapshot.RevokedKeyIds, snapshot.RevokedTokenFingerprints
	s.ticketSeed = snapshot.TicketSeed
	s.recordGroup, s.version4Billing = snapshot.RecordGroup, snapshot.Version4Billing
	s.lineage, s.holds, s.nodeKeys = snapshot.Lineage, snapshot.RestoreHolds, snapshot.NodeKeys
	s.gatewayRevocationRevision = snapshot.GatewayRevocationRevision
	s.lostEpochs.restore(snapshot.LostEpochs)
	s.clock.unixMicros, s.clock.replicated = snapshot.UnixMicros, snapshot.Clock
	s.clockJumps = clockJumps{snapshot.ClockJumpSumMicros, snapshot.ClockJumpUnixMicros}
	s.clock.mergeOffsets(snapshot.ZoneOffsets, false)
	for _, entry := range snapshot.Controllers {
		s.controllers[entry.Name] = &controller{
			id: ControllerID{entry.Name, entry.Incarnation}, address: entry.Address, isDraining: entry.Draining,
		}
	}
	s.depotWork = snapshot.DepotWork.GetChangeCounts()
	s.updateExpectedNodes(snapshot.Nodes, nil)
	for _, stored := range snapshot.Depots {
		s.restoreDepot(stored)
	}
	s.sortedDepots = getSortedValues(s.depots)
	for _, removed := range snapshot.RemovedBindings {
		s.removedBindings[removed.ChargerId] = removed
	}
	s.removed, s.recovery = snapshot.RemovedElements, snapshot.Recovery
	for _, rule := range snapshot.Rules {
		encoded, _ := encodeRule(rule)
		s.rules.addRule(rule, encoded)
		s.scheduleRule(rule)
	}
	s.restoreTotals(snapshot.Totals)
	s.markDepotsWithBudgets()
	s.restoreLogs(snapshot)
	return s, nil
}

func (s *State) restoreDepot(stored *wire.StoredDepot) {
	depot := &depot{id: stored.Id}
	s.configureDepot(depot, stored.Config, nil)
	depot.owner = s.controllers[stored.Owner]
	depot.epoch, depot.revision, depot.writeNumber = stored.Epoch, stored.Revision, stored.WriteNumber
	depot.editRevision, depot.sumCeilings, depot.areSumCeilingsOutdated = stored.EditRevision, stored.SumCeilings, stored.AreSumCeilingsOutdated
	depot.stepFreeSumCeilings = stored.StepFreeSumCeilings
	depot.demand = stored.Demand
	depot.readings = stored.Readings
	layout := newLayout(depot, stored)
	layout.saveLayout()
	records := make([]boundRecord, len(layout.slots))
	for index, slot := range layout.slots {
		encoded := stored.Records[index]
		records[index] = boundRecord{decodeRecord(encoded), decodeBinding(encoded)}
		if !slot.isForeign {
			s.chargers.addCounting(slot.charger.Id, depot)
		}
	}
	depot.setRecords(records)
}

func (s *State) restoreLogs(snapshot *wire.Snapshot) {
	for _, stored := range snapshot.Clients {
		s.clients.touchClient(stored.Id, stored.OldestPendingSequence).results = stored.Results
	}
	s.keys, s.absentRules = migrate.RestoreKeys(snapshot), idempotency.DecodeAbsentRules(snapshot.WatchedRuleIds)
	s.restoreFacts(snapshot)
}
