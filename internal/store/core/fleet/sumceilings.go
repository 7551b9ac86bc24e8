package fleet

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// voidSumCeiling says that only the chargers' own ceilings bound a circuit's sum.
const voidSumCeiling = math.MaxInt32

// moveSumCeilings puts the depot's sum ceilings in the order of the edited layout l, whose slots have
// records. It voids those of the circuits on which a charger may draw more than they counted,
// and returns the most by which the load may exceed their count.
func (l *Layout) moveSumCeilings(records []BoundRecord, unixMicros int64) (addedAmps int32) {
	d := l.Depot
	if len(d.SumCeilings) == 0 {
		return topology.MaxCircuitAmps
	}
	old := d.DecodeLayout()
	old.SetConfig(old.GetLastConfig())
	valueCount := len(d.SumCeilings) / len(old.Config.Circuits)
	offsets := make(map[string]int, len(old.Config.Circuits))
	oldRatings := make(map[string]int32, len(old.Config.Circuits))
	for index, circuit := range old.Config.Circuits {
		offsets[circuit.Id], oldRatings[circuit.Id] = index*valueCount, circuit.RatingAmps
	}
	// A sum that rests on a passed step is wrong after an undetected clock jump, so it proves no lowered rating.
	hasPassedStep := slices.ContainsFunc(d.Records, func(r Record) bool { return r.steps.hasStartBy(unixMicros) })
	oldIndexes := make(map[string]int, len(old.Slots))
	for index, slot := range old.Slots {
		oldIndexes[slot.Charger.Id] = index
	}
	for index, slot := range l.Slots {
		oldIndex, exists := oldIndexes[slot.Charger.Id]
		r := &records[index].Record
		if r.IsDrained() || exists && !l.raisedChargerIDs[slot.Charger.Id] && *r == d.Records[oldIndex] && slot.drawsAsBefore(&old.Slots[oldIndex], r) {
			continue
		}
		for _, id := range slices.Concat(slot.CircuitPath, slot.Displacement.GetCircuitIds()) {
			delete(offsets, id)
		}
		addedAmps += max(r.LimitCeilingAmps, r.FallbackCeilingAmps, 1)
	}
	moveCeilings := func(ceilings []int32) (moved []int32) {
		for _, circuit := range l.GetLastConfig().GetCircuits() {
			offset, isKept := offsets[circuit.Id]
			isKept = isKept && (!hasPassedStep || circuit.RatingAmps >= oldRatings[circuit.Id])
			// Every draining charger counts on the root, whatever its id.
			if !isKept || circuit.Parent == "" && (addedAmps > 0 || len(old.CircuitPaths[circuit.Id]) > 1) {
				moved = append(moved, slices.Repeat([]int32{voidSumCeiling}, valueCount)...)
			} else {
				moved = append(moved, ceilings[offset:][:valueCount]...)
			}
		}
		return moved
	}
	if len(d.StepFreeSumCeilings) == len(d.SumCeilings) {
		d.StepFreeSumCeilings = moveCeilings(d.StepFreeSumCeilings)
	} else {
		d.StepFreeSumCeilings = nil
	}
	d.SumCeilings = moveCeilings(d.SumCeilings)
	return addedAmps
}

func (s *Slot) drawsAsBefore(old *Slot, r *Record) bool {
	// A charger that ignores its limits counts at its configured maximum, which the edit may have raised.
	if r.IsOverdrawing && !s.Charger.EqualVT(old.Charger) {
		return false
	}
	return s.Charger.PhaseMask == old.Charger.PhaseMask && slices.Equal(s.CircuitPath, old.CircuitPath) && s.Displacement.EqualVT(old.Displacement)
}
