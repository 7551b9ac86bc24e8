package allocator

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// An admissionKey sorts by priority (highest first), IsUnresumable (set first), energy step and index.
type admissionKey uint64

const (
	indexBits  = 20
	energyBits = 35
	// resumableBit lies between the priority and the energy step.
	resumableBit  = 1 << (indexBits + energyBits)
	priorityShift = indexBits + energyBits + 1
)

func newAdmissionKey(priority int32, demand *Demand, index int) admissionKey {
	step := min(demand.EnergyWh/EnergyStepWh, 1<<energyBits-2)
	if demand.IsDoubtful {
		step = 1<<energyBits - 1
	}
	key := admissionKey(math.MaxInt8-priority)<<priorityShift | admissionKey(step)<<indexBits | admissionKey(index)
	if !demand.IsUnresumable {
		key |= resumableBit
	}
	return key
}

func (k admissionKey) getIndex() int {
	return int(k & (1<<indexBits - 1))
}

func (k admissionKey) hasSamePriority(other admissionKey) bool {
	return (k^other)>>priorityShift == 0
}

// sortAdmissionOrder starts from the previous order. Few keys change at a time,
// which makes the sort nearly linear.
func (a *Allocator) sortAdmissionOrder(limits []policy.Charger, demands []Demand) {
	hasChanged := false
	for position, key := range a.order {
		index := key.getIndex()
		a.order[position] = newAdmissionKey(limits[index].Priority, &demands[index], index)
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
