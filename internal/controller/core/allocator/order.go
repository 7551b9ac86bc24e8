package allocator

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// An admissionKey sorts by priority (highest first), energy step and index.
type admissionKey uint64

const (
	indexBits  = 20
	energyBits = 36
)

func newAdmissionKey(priority int32, energyWh int64, index int) admissionKey {
	step := min(energyWh/EnergyStepWh, 1<<energyBits-1)
	return admissionKey(math.MaxInt8-priority)<<(indexBits+energyBits) | admissionKey(step)<<indexBits | admissionKey(index)
}

func (k admissionKey) getIndex() int {
	return int(k & (1<<indexBits - 1))
}

func (k admissionKey) hasSamePriority(other admissionKey) bool {
	return (k^other)>>(indexBits+energyBits) == 0
}

// sortAdmissionOrder starts from the previous order. Few keys change at a time,
// which makes the sort nearly linear.
func (a *Allocator) sortAdmissionOrder(limits []policy.Charger, demands []Demand) {
	hasChanged := false
	for position, key := range a.order {
		index := key.getIndex()
		a.order[position] = newAdmissionKey(limits[index].Priority, demands[index].EnergyWh, index)
		hasChanged = hasChanged || a.order[position] != key
	}
	if hasChanged {
		slices.Sort(a.order)
	}
}

// IterateLastToFirst yields the chargers' indexes in the reverse admission order of the latest allocation.
func (a *Allocator) IterateLastToFirst(yield func(index int) bool) {
	for _, key := range slices.Backward(a.order) {
		if !yield(key.getIndex()) {
			return
		}
	}
}
