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
	byCircuit := make(map[string][]int32, len(old.config.Circuits))
	oldRatings := make(map[string]int32, len(old.config.Circuits))
	for index, circuit := range old.config.Circuits {
		byCircuit[circuit.Id], oldRatings[circuit.Id] = d.sumCeilings[index*valueCount:][:valueCount], circuit.RatingAmps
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
			delete(byCircuit, id)
		}
		hasAddedCurrent = true
	}
	areStepFree := slices.Equal(d.sumCeilings, d.stepFreeSumCeilings)
	d.sumCeilings, d.stepFreeSumCeilings = nil, nil
	for _, circuit := range l.getLastConfig().GetCircuits() {
		values := byCircuit[circuit.Id]
		if hasPassedStep && circuit.RatingAmps < oldRatings[circuit.Id] {
			values = nil
		}
		// Every draining charger counts on the root, whatever its id.
		if values == nil || circuit.Parent == "" && (hasAddedCurrent || len(old.circuitPaths[circuit.Id]) > 1) {
			values = slices.Repeat([]int32{voidSumCeiling}, valueCount)
		}
		d.sumCeilings = append(d.sumCeilings, values...)
	}
	if areStepFree {
		d.stepFreeSumCeilings = d.sumCeilings
	}
	return hasAddedCurrent
}

func (s *slot) drawsAsBefore(old *slot, r *record) bool {
	// A charger that ignores its limits counts at its configured maximum, which the edit may have raised.
	if r.isOverdrawing && !s.charger.EqualVT(old.charger) {
		return false
	}
	return s.charger.PhaseMask == old.charger.PhaseMask && slices.Equal(s.circuitPath, old.circuitPath) && s.displacement.EqualVT(old.displacement)
}
