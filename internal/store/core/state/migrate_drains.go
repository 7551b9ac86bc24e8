package state

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// recoverRemovedConfigs migrates the depots that were removed before Version4 and have not drained.
func (s *State) recoverRemovedConfigs() {
	var ids []string
	for _, depot := range s.sortedDepots {
		if depot.summary == nil {
			ids = append(ids, depot.id)
		}
	}
	if len(ids) == 0 {
		return
	}
	var entries []*wire.AuditEntry
	for _, fact := range s.audit.GetQueue(wire.AuditTierAdmin).ListFacts() {
		if entry := decodeMessage(fact.Data, &wire.AuditEntry{}); entry.Action == actionDeleteDepot {
			entries = append(entries, entry)
		}
	}
	configs := migrate.RecoverRemovedConfigs(ids, entries, s.removed, s.capLog.ListLegacySpans())
	for _, id := range ids {
		layout := s.depots[id].decodeLayout()
		layout.removedConfig, layout.takenBaseLoadAmps = cloneWithoutChargers(configs[id]), math.MaxInt32 // Nothing has recorded what its successors had before.
		layout.saveLayout()
		s.totals.forgetDepotReports(id) // They omit its base load.
		s.totals.noteTopologyChange()
		s.capChanges.invalidateDepotSpans()
	}
}

// recoverForeignSlots migrates the copies from before Version4, which followed no rise at home and ended at 0 A.
// The circuits of one that has ended are not known, so it counts on all.
func (s *State) recoverForeignSlots() {
	decoded, changed := newLayoutSet(), newLayoutSet()
	for _, depot := range s.sortedDepots {
		if len(depot.records) == depot.activeCount {
			continue
		}
		home := depot.decodeLayout()
		for index := depot.activeCount; index < len(home.slots); index++ {
			for _, depotID := range home.slots[index].displacement.GetDepotIds() {
				other := s.depots[depotID]
				if other == nil || other == depot {
					continue
				}
				decoded.includeDepot(other)
				if layout := decoded.byDepot[other]; layout.recoverForeignSlot(s.newForeignAddition(home, index, "")) && changed.byDepot[other] == nil {
					changed.addLayout(layout)
				}
			}
		}
	}
	if len(changed.list) > 0 {
		s.revision++
		s.rebuildDepots(changed)
	}
}

// recoverForeignSlot reports whether expected is above the depot's copy, and has replaced it.
func (l *depotLayout) recoverForeignSlot(expected foreignAddition) (hasChanged bool) {
	id := expected.slot.charger.Id
	if index := l.findSlot(id); index >= 0 {
		if hasChanged = expected.record.exceeds(&l.depot.records[index]); hasChanged {
			l.depot.getWritableRecords()[index] = expected.record
			l.markRaised(id)
		}
		return hasChanged
	}
	expected.slot.displacement = &wire.Displacement{}
	for _, circuit := range l.getLastConfig().GetCircuits() {
		expected.slot.displacement.CircuitIds = append(expected.slot.displacement.CircuitIds, circuit.Id)
	}
	slices.Sort(expected.slot.displacement.CircuitIds)
	l.foreignAdditions = append(l.foreignAdditions, expected)
	return true
}
