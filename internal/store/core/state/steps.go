package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxStepCeilingCount allows for an owner's horizons, one step that has passed, and two that it is replacing.
	maxStepCeilingCount = 8
	stepAmpsBits        = 11
)

// stepCeilings holds a record's steps without pointers: the start in the high bits and
// the current in the low ones. Unused elements are 0.
type stepCeilings [maxStepCeilingCount]uint64

func canStoreStepCeilings(steps []*wire.StepCeiling) bool {
	return len(steps) <= maxStepCeilingCount && !slices.ContainsFunc(steps, func(step *wire.StepCeiling) bool {
		return step.Amps < 0 || step.Amps >= 1<<stepAmpsBits || step.StartUnixMicros <= 0 || step.StartUnixMicros >= 1<<(64-stepAmpsBits)
	})
}

// decodeStepCeilings needs steps that canStoreStepCeilings accepts.
func decodeStepCeilings(steps []*wire.StepCeiling) (packed stepCeilings) {
	for index, step := range steps {
		packed[index] = uint64(step.StartUnixMicros)<<stepAmpsBits | uint64(step.Amps)
	}
	return packed
}

func (s *stepCeilings) encode() (steps []*wire.StepCeiling) {
	for _, packed := range s {
		if packed == 0 {
			break
		}
		steps = append(steps, &wire.StepCeiling{StartUnixMicros: int64(packed >> stepAmpsBits), Amps: int32(packed & (1<<stepAmpsBits - 1))})
	}
	return steps
}
