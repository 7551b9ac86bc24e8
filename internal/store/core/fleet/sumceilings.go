package fleet

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// voidSumCeiling says that only the chargers' own ceilings bound a circuit's sum.
const voidSumCeiling = math.MaxInt32

// moveSumCeilings puts the depot's sum ceilings in the order of the edited layout l, whose slots have
// records. It voids those of the circuits on which a charger may draw more than they counted.
// hasChanged reports such a charger, and addedAmps is the most by which the depot's whole load may exceed its count.
func (l *Layout) moveSumCeilings(records []BoundRecord, unixMicros int64) (addedAmps int32, hasChanged bool) {
	d := l.Depot
	if len(d.SumCeilings) == 0 {
		return topology.MaxCircuitAmps, true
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
		drawsAsBefore := exists && !l.raisedChargerIDs[slot.Charger.Id] && *r == d.Records[oldIndex] && slot.drawsAsBefore(&old.Slots[oldIndex], r)
		if r.IsDrained() || drawsAsBefore && slot.isWiredAsBefore(&old.Slots[oldIndex]) {
			continue
		}
		for _, id := range slices.Concat(slot.CircuitPath, slot.Displacement.GetCircuitIds()) {
			delete(offsets, id)
		}
		// The depot's load has each of its chargers once, on whichever circuit that is.
		if hasChanged = true; !drawsAsBefore || slot.getPossiblePhaseMask() != old.Slots[oldIndex].getPossiblePhaseMask() {
			addedAmps += max(r.LimitCeilingAmps, r.FallbackCeilingAmps, 1)
		}
	}
	moveCeilings := func(ceilings []int32) (moved []int32) {
		for _, circuit := range l.GetLastConfig().GetCircuits() {
			offset, isKept := offsets[circuit.Id]
			isKept = isKept && (!hasPassedStep || circuit.RatingAmps >= oldRatings[circuit.Id])
			// Every draining charger counts on the root, whatever its id.
			if !isKept || circuit.Parent == "" && (hasChanged || len(old.CircuitPaths[circuit.Id]) > 1) {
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
	return addedAmps, hasChanged
}

func (s *Slot) drawsAsBefore(old *Slot, r *Record) bool {
	// A charger that ignores its limits counts at its configured maximum, which the edit may have raised.
	return !r.IsOverdrawing || s.Charger.EqualVT(old.Charger)
}

func (s *Slot) getPossiblePhaseMask() uint32 {
	return s.Charger.PhaseMask | s.Displacement.GetPhaseMask()
}

func (s *Slot) isWiredAsBefore(old *Slot) bool {
	return s.Charger.PhaseMask == old.Charger.PhaseMask && slices.Equal(s.CircuitPath, old.CircuitPath) && s.Displacement.EqualVT(old.Displacement)
}
