package fleet

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// DelaySteps makes the scheduled steps count from micros later.
func (r *Record) DelaySteps(micros int64) {
	if micros > 0 && r.steps.hasStartBy(math.MaxInt64) {
		r.StepDelayMillis = uint32(min(int64(r.StepDelayMillis)+(micros+999)/1000, math.MaxUint32))
	}
}

const (
	stepBytes        = 8
	stepAmpsBits     = 11
	afterReadingsBit = 1 << stepAmpsBits
	stepStartShift   = stepAmpsBits + 1
)

// stepCeilings has stepBytes for each of a record's steps: the start in the high bits, then afterReadingsBit,
// and the current in the low ones. Most records have none, and an array for the most would be two thirds of each.
type stepCeilings string

func canStoreStepCeilings(steps []*wire.StepCeiling) bool {
	return len(steps) <= wire.MaxStepCeilingCount && !slices.ContainsFunc(steps, func(step *wire.StepCeiling) bool {
		start := step.StartUnixMicros
		return step.Amps < 0 || step.Amps >= afterReadingsBit || start < 0 || start == 0 && !step.IsAfterReadings || start >= 1<<(64-stepStartShift)
	})
}

// decodeStepCeilings needs steps that canStoreStepCeilings accepts.
func decodeStepCeilings(steps []*wire.StepCeiling) stepCeilings {
	if len(steps) == 0 {
		return ""
	}
	data := make([]byte, 0, stepBytes*wire.MaxStepCeilingCount)
	for _, step := range steps {
		packed := uint64(step.StartUnixMicros)<<stepStartShift | uint64(step.Amps)
		if step.IsAfterReadings {
			packed |= afterReadingsBit
		}
		data = binary.LittleEndian.AppendUint64(data, packed)
	}
	return stepCeilings(data)
}

func (s stepCeilings) getPackedStep(offset int) uint64 {
	return binary.LittleEndian.Uint64([]byte(s[offset : offset+stepBytes]))
}

// hasStartBy reports whether any scheduled step starts at or before unixMicros.
func (s stepCeilings) hasStartBy(unixMicros int64) bool {
	for offset := 0; offset < len(s); offset += stepBytes {
		if start := int64(s.getPackedStep(offset) >> stepStartShift); start != 0 && start <= unixMicros {
			return true
		}
	}
	return false
}

func (s stepCeilings) encode() (steps []*wire.StepCeiling) {
	for offset := 0; offset < len(s); offset += stepBytes {
		packed := s.getPackedStep(offset)
		steps = append(steps, &wire.StepCeiling{
			StartUnixMicros: int64(packed >> stepStartShift), IsAfterReadings: packed&afterReadingsBit != 0, Amps: int32(packed % afterReadingsBit),
		})
	}
	return steps
}
