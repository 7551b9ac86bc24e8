package fleet

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// keepBillingCopies returns what an entry of Version4 leaves of a device that is retired or removed, or nil.
func (f *Fleet) keepBillingCopies(deviceState []byte) []byte {
	if f.ClusterVersion != migrate.Version4 {
		return nil
	}
	return migrate.ExtractBillingCopies(deviceState)
}

// RecoverForeignSlot reports whether expected is above the depot's copy, and has replaced it.
func (l *Layout) RecoverForeignSlot(expected ForeignAddition) (hasChanged bool) {
	id := expected.Slot.Charger.Id
	if index := l.FindSlot(id); index >= 0 {
		if hasChanged = expected.Record.Exceeds(&l.Depot.Records[index]); hasChanged {
			l.Depot.GetWritableRecords()[index] = expected.Record
			l.MarkRaised(id)
		}
		return hasChanged
	}
	expected.Slot.Displacement = &wire.Displacement{}
	for _, circuit := range l.GetLastConfig().GetCircuits() {
		expected.Slot.Displacement.CircuitIds = append(expected.Slot.Displacement.CircuitIds, circuit.Id)
	}
	slices.Sort(expected.Slot.Displacement.CircuitIds)
	l.ForeignAdditions = append(l.ForeignAdditions, expected)
	return true
}

// CountsOn reports whether the slot's current counts on the circuit.
func (s *Slot) CountsOn(circuits CircuitSet, phaseMask uint32) bool {
	return phaseMask&^(s.Charger.PhaseMask|s.Displacement.GetPhaseMask()) == 0 && !slices.ContainsFunc(circuits, func(id string) bool {
		return !slices.Contains(s.CircuitPath, id) && !slices.Contains(s.Displacement.GetCircuitIds(), id)
	})
}

// AddDisplacement makes the slot count on circuits and phases too. An active slot then drains.
func (s *Slot) AddDisplacement(circuits CircuitSet, phaseMask uint32) {
	s.Displacement = cmp.Or(s.Displacement, &wire.Displacement{})
	circuitIDs := slices.DeleteFunc(slices.Concat(s.Displacement.CircuitIds, circuits), func(id string) bool { return slices.Contains(s.CircuitPath, id) })
	slices.Sort(circuitIDs)
	s.Displacement.CircuitIds = slices.Compact(circuitIDs)
	s.Displacement.PhaseMask |= phaseMask &^ s.Charger.PhaseMask
}

// IncludeForeignSlot returns the slot with the id of added, which it adds if there is none.
func (l *Layout) IncludeForeignSlot(added ForeignAddition) *Slot {
	id := added.Slot.Charger.Id
	if index := l.FindSlot(id); index >= 0 {
		return &l.Slots[index]
	}
	index := slices.IndexFunc(l.ForeignAdditions, func(other ForeignAddition) bool { return other.Slot.Charger.Id == id })
	if index < 0 {
		index, l.ForeignAdditions = len(l.ForeignAdditions), append(l.ForeignAdditions, added)
	}
	return &l.ForeignAdditions[index].Slot
}
