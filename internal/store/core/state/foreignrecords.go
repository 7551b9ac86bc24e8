package state

import (
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// lowerForeignRecords copies the lowered ceilings of draining chargers to the depots that count them too.
// A copy may date from just before a cut was stored, and would stop vehicles there for a lease (P8).
func (s *State) lowerForeignRecords(home *fleet.Depot, indexes []int) {
	s.updateForeignRecords(home, indexes, func(copied, source *fleet.Record) (isRaised bool) {
		copied.LimitCeilingAmps = min(copied.LimitCeilingAmps, source.LimitCeilingAmps)
		copied.FallbackCeilingAmps = min(copied.FallbackCeilingAmps, source.FallbackCeilingAmps)
		if !s.isReplaying(migrate.UnraisedForeignRecords) {
			copied.IsOverdrawing, copied.SuspectedAmps = source.IsOverdrawing, source.SuspectedAmps
		}
		return false
	})
}

// raiseForeignRecords does the same for draining chargers that have overdrawn or lost their trust.
func (s *State) raiseForeignRecords(home *fleet.Depot, indexes []int) {
	s.updateForeignRecords(home, indexes, func(copied, source *fleet.Record) (isRaised bool) {
		*copied = s.fleet.NewForeignRecord(*source)
		return true
	})
}

// updateForeignRecords calls update for each copy of the records of home at indexes, and tells the copies' owners.
func (s *State) updateForeignRecords(home *fleet.Depot, indexes []int, update func(copied, source *fleet.Record) (isRaised bool)) {
	slots, changed := home.DecodeLayout().Slots, fleet.NewLayoutSet()
	for _, index := range indexes {
		foreignID := slots[index].Charger.Id + fleet.ForeignSeparator + home.ID
		for _, depotID := range slots[index].Displacement.GetDepotIds() {
			other := s.fleet.Depots[depotID]
			if other == nil {
				continue
			}
			changed.IncludeDepot(other)
			layout := changed.ByDepot[other]
			otherIndex := layout.FindSlot(foreignID)
			if otherIndex < 0 {
				continue
			}
			copied := &other.GetWritableRecords()[otherIndex]
			pinnedAmps := copied.GetPinnedAmps()
			if update(copied, &home.Records[index]) {
				layout.MarkRaised(foreignID)
			}
			s.totals.LowerDuplicateAmps(other, pinnedAmps-copied.GetPinnedAmps(), s.revision+1)
		}
	}
	if len(changed.List) > 0 {
		s.revision++
		s.rebuildDepots(changed)
	}
}
