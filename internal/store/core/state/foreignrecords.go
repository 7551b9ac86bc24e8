package state

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// waitsForHomeSlot reports whether a slot stays even at ceilings of 0 A. The owner of a foreign slot
// lowers them by time alone, and only the home depot can learn that the charger ignores its limit.
func (s *State) waitsForHomeSlot(isForeign bool) bool {
	return isForeign && s.IsVersionAtLeast(Version4)
}

func (s *State) newForeignRecord(home record) record {
	home.targetAmps, home.demandMinAmps, home.demandMaxAmps, home.isStopped = 0, 0, 0, false
	home.binding = bindingSpan{}
	// The home depot's owner may yet find that a clock jump has delayed the steps, and the copy would not follow.
	if s.IsVersionAtLeast(Version3) {
		home.stepDelayMillis = math.MaxUint32
	}
	// Totals rely on the owner counting the whole fallback; see totals_duplicates.go.
	if s.IsVersionAtLeast(Version4) && home.getPinnedAmps() < home.fallbackCeilingAmps {
		home.steps = stepCeilings{}
	}
	return home
}

// lowerForeignRecords copies the lowered ceilings of draining chargers to the depots that count them too.
// A copy may date from just before a cut was stored, and would stop vehicles there for a lease (P8).
func (s *State) lowerForeignRecords(home *depot, indexes []int) {
	s.updateForeignRecords(home, indexes, func(copied, source *record) (isRaised bool) {
		copied.limitCeilingAmps = min(copied.limitCeilingAmps, source.limitCeilingAmps)
		copied.fallbackCeilingAmps = min(copied.fallbackCeilingAmps, source.fallbackCeilingAmps)
		if s.IsVersionAtLeast(Version4) {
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
