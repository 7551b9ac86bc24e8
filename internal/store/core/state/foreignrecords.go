package state

import (
	"math"

	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// waitsForHomeSlot reports whether a slot stays even at ceilings of 0 A. The owner of a foreign slot
// lowers them by time alone, and only the home depot can learn that the charger ignores its limit.
func (s *State) waitsForHomeSlot(isForeign bool) bool {
	return isForeign && !s.isReplaying(migrate.UnraisedForeignRecords)
}

func (s *State) newForeignRecord(home record) record {
	home.targetAmps, home.demandMinAmps, home.demandMaxAmps, home.isStopped = 0, 0, 0, false
	if home.binding = (bindingSpan{}); home.isDelegated {
		home.voidExpiry()
	}
	// The home depot's owner may yet find that a clock jump has delayed the steps, and the copy would not follow.
	if !s.isReplaying(migrate.UnloweredForeignRecords) {
		home.stepDelayMillis = math.MaxUint32
	}
	// Totals rely on the owner counting the whole fallback; see totals_duplicates.go.
	if !s.isReplaying(migrate.UnraisedForeignRecords) && home.getPinnedAmps() < home.fallbackCeilingAmps {
		home.steps = ""
	}
	return home
}

// lowerForeignRecords copies the lowered ceilings of draining chargers to the depots that count them too.
// A copy may date from just before a cut was stored, and would stop vehicles there for a lease (P8).
func (s *State) lowerForeignRecords(home *depot, indexes []int) {
	s.updateForeignRecords(home, indexes, func(copied, source *record) (isRaised bool) {
		copied.limitCeilingAmps = min(copied.limitCeilingAmps, source.limitCeilingAmps)
		copied.fallbackCeilingAmps = min(copied.fallbackCeilingAmps, source.fallbackCeilingAmps)
		if !s.isReplaying(migrate.UnraisedForeignRecords) {
			copied.isOverdrawing, copied.suspectedAmps = source.isOverdrawing, source.suspectedAmps
		}
		return false
	})
}

// raiseForeignRecords does the same for draining chargers that have overdrawn or lost their trust.
func (s *State) raiseForeignRecords(home *depot, indexes []int) {
	s.updateForeignRecords(home, indexes, func(copied, source *record) (isRaised bool) {
		*copied = s.newForeignRecord(*source)
		return true
	})
}

// updateForeignRecords calls update for each copy of the records of home at indexes, and tells the copies' owners.
func (s *State) updateForeignRecords(home *depot, indexes []int, update func(copied, source *record) (isRaised bool)) {
	slots, changed := home.decodeLayout().slots, newLayoutSet()
	for _, index := range indexes {
		foreignID := slots[index].charger.Id + foreignSeparator + home.id
		for _, depotID := range slots[index].displacement.GetDepotIds() {
			other := s.depots[depotID]
			if other == nil {
				continue
			}
			changed.includeDepot(other)
			layout := changed.byDepot[other]
			otherIndex := layout.findSlot(foreignID)
			if otherIndex < 0 {
				continue
			}
			copied := &other.getWritableRecords()[otherIndex]
			pinnedAmps := copied.getPinnedAmps()
			if update(copied, &home.records[index]) {
				layout.markRaised(foreignID)
			}
			s.lowerDuplicateAmps(other, pinnedAmps-copied.getPinnedAmps(), s.revision+1)
		}
	}
	if len(changed.list) > 0 {
		s.revision++
		s.rebuildDepots(changed)
	}
}
