package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	stepAmpsBits     = 11
	afterReadingsBit = 1 << stepAmpsBits
	stepStartShift   = stepAmpsBits + 1
)

// stepCeilings holds a record's steps without pointers: the start in the high bits, then
// afterReadingsBit, and the current in the low ones. Unused elements are 0.
type stepCeilings [wire.MaxStepCeilingCount]uint64

func canStoreStepCeilings(steps []*wire.StepCeiling) bool {
	return len(steps) <= wire.MaxStepCeilingCount && !slices.ContainsFunc(steps, func(step *wire.StepCeiling) bool {
		start := step.StartUnixMicros
		return step.Amps < 0 || step.Amps >= afterReadingsBit || start < 0 || start == 0 && !step.IsAfterReadings || start >= 1<<(64-stepStartShift)
	})
}

// decodeStepCeilings needs steps that canStoreStepCeilings accepts.
func decodeStepCeilings(steps []*wire.StepCeiling) (packed stepCeilings) {
	for index, step := range steps {
		if packed[index] = uint64(step.StartUnixMicros)<<stepStartShift | uint64(step.Amps); step.IsAfterReadings {
			packed[index] |= afterReadingsBit
		}
	}
	return packed
}

// hasStartBy reports whether any scheduled step starts at or before unixMicros.
func (s *stepCeilings) hasStartBy(unixMicros int64) bool {
	return slices.ContainsFunc(s[:], func(packed uint64) bool {
		start := int64(packed >> stepStartShift)
		return start != 0 && start <= unixMicros
	})
}

func (s *stepCeilings) encode() (steps []*wire.StepCeiling) {
	for _, packed := range s {
		if packed == 0 {
			break
		}
		steps = append(steps, &wire.StepCeiling{
			StartUnixMicros: int64(packed >> stepStartShift), IsAfterReadings: packed&afterReadingsBit != 0, Amps: int32(packed % afterReadingsBit),
		})
	}
	return steps
}
