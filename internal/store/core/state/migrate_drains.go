package state

import (
	"math"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// recoverRemovedConfigs migrates the depots that were removed before Version4 and have not drained.
func (s *State) recoverRemovedConfigs() {
	var ids []string
	for _, depot := range s.fleet.SortedDepots {
		if depot.Summary == nil {
			ids = append(ids, depot.ID)
		}
	}
	if len(ids) == 0 {
		return
	}
	var entries []*wire.AuditEntry
	for _, fact := range s.history.getTrail().GetQueue(wire.AuditTierAdmin).ListFacts() {
		if entry := facts.MustDecode(fact.Data, &wire.AuditEntry{}); entry.Action == actionDeleteDepot {
			entries = append(entries, entry)
		}
	}
	configs := migrate.RecoverRemovedConfigs(ids, entries, s.fleet.Removed, s.history.getCapLog().ListLegacySpans())
	for _, id := range ids {
		layout := s.fleet.Depots[id].DecodeLayout()
		layout.RemovedConfig, layout.TakenBaseLoadAmps = fleet.CloneWithoutChargers(configs[id]), math.MaxInt32 // Nothing has recorded what its successors had before.
		layout.SaveLayout()
		s.totals.Table.ForgetDepotReports(id) // They omit its base load.
		s.totals.Table.NoteTopologyChange()
		s.capChanges.invalidateDepotSpans()
	}
}

// recoverForeignSlots migrates the copies from before Version4, which followed no rise at home and ended at 0 A.
// The circuits of one that has ended are not known, so it counts on all.
func (s *State) recoverForeignSlots() {
	decoded, changed := fleet.NewLayoutSet(), fleet.NewLayoutSet()
	for _, depot := range s.fleet.SortedDepots {
		if len(depot.Records) == depot.ActiveCount {
			continue
		}
		home := depot.DecodeLayout()
		for index := depot.ActiveCount; index < len(home.Slots); index++ {
			for _, depotID := range home.Slots[index].Displacement.GetDepotIds() {
				other := s.fleet.Depots[depotID]
				if other == nil || other == depot {
					continue
				}
				decoded.IncludeDepot(other)
				if layout := decoded.ByDepot[other]; layout.RecoverForeignSlot(s.fleet.NewForeignAddition(home, index, "")) && changed.ByDepot[other] == nil {
					changed.AddLayout(layout)
				}
			}
		}
	}
	if len(changed.List) > 0 {
		s.revision++
		s.rebuildDepots(changed)
	}
}
