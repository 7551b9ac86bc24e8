package state

import (
	"math"
	"slices"
)

// voidSumCeiling says that only the chargers' own ceilings bound a circuit's sum.
const voidSumCeiling = math.MaxInt32

// moveSumCeilings puts the depot's sum ceilings in the order of the edited layout l, whose slots have
// records. It voids those of the circuits on which a charger may draw more than they counted,
// and reports whether that may be so on any circuit.
func (l *depotLayout) moveSumCeilings(records []boundRecord, unixMicros int64) (hasAddedCurrent bool) {
	d := l.depot
	if len(d.sumCeilings) == 0 {
		return true
	}
	old := d.decodeLayout()
	old.setConfig(old.getLastConfig())
	valueCount := len(d.sumCeilings) / len(old.config.Circuits)
	offsets := make(map[string]int, len(old.config.Circuits))
	oldRatings := make(map[string]int32, len(old.config.Circuits))
	for index, circuit := range old.config.Circuits {
		offsets[circuit.Id], oldRatings[circuit.Id] = index*valueCount, circuit.RatingAmps
	}
	// A sum that rests on a passed step is wrong after an undetected clock jump, so it proves no lowered rating.
	hasPassedStep := slices.ContainsFunc(d.records, func(r record) bool { return r.steps.hasStartBy(unixMicros) })
	oldIndexes := make(map[string]int, len(old.slots))
	for index, slot := range old.slots {
		oldIndexes[slot.charger.Id] = index
	}
	for index, slot := range l.slots {
		oldIndex, exists := oldIndexes[slot.charger.Id]
		r := &records[index].record
		if r.isDrained() || exists && !l.raisedChargerIDs[slot.charger.Id] && *r == d.records[oldIndex] && slot.drawsAsBefore(&old.slots[oldIndex], r) {
			continue
		}
		for _, id := range slices.Concat(slot.circuitPath, slot.displacement.GetCircuitIds()) {
			delete(offsets, id)
		}
		hasAddedCurrent = true
	}
	moveCeilings := func(ceilings []int32) (moved []int32) {
		for _, circuit := range l.getLastConfig().GetCircuits() {
			offset, isKept := offsets[circuit.Id]
			isKept = isKept && (!hasPassedStep || circuit.RatingAmps >= oldRatings[circuit.Id])
			// Every draining charger counts on the root, whatever its id.
			if !isKept || circuit.Parent == "" && (hasAddedCurrent || len(old.circuitPaths[circuit.Id]) > 1) {
				moved = append(moved, slices.Repeat([]int32{voidSumCeiling}, valueCount)...)
			} else {
				moved = append(moved, ceilings[offset:][:valueCount]...)
			}
		}
		return moved
	}
	if len(d.stepFreeSumCeilings) == len(d.sumCeilings) {
		d.stepFreeSumCeilings = moveCeilings(d.stepFreeSumCeilings)
	} else {
		d.stepFreeSumCeilings = nil
	}
	d.sumCeilings = moveCeilings(d.sumCeilings)
	return hasAddedCurrent
}

func (s *slot) drawsAsBefore(old *slot, r *record) bool {
	// A charger that ignores its limits counts at its configured maximum, which the edit may have raised.
	if r.isOverdrawing && !s.charger.EqualVT(old.charger) {
		return false
	}
	return s.charger.PhaseMask == old.charger.PhaseMask && slices.Equal(s.circuitPath, old.circuitPath) && s.displacement.EqualVT(old.displacement)
}
