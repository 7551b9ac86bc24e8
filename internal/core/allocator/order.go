package allocator

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/core/policy"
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

// admissionOrder stays sorted between calls, because few keys change at a time.
type admissionOrder struct {
	keys    []admissionKey
	changed []admissionKey // Scratch space of update.
}

func newAdmissionOrder(chargerCount int) admissionOrder {
	keys := make([]admissionKey, chargerCount)
	for index := range keys {
		keys[index] = admissionKey(index)
	}
	return admissionOrder{keys: keys}
}

// update sorts only the keys that changed, and merges them into the others.
func (o *admissionOrder) update(limits []policy.Charger, demands []Demand) {
	keys, changed, keptCount := o.keys, o.changed[:0], 0
	for _, key := range keys {
		index := key.getIndex()
		if current := newAdmissionKey(limits[index].Priority, demands[index].EnergyWh, index); current != key {
			changed = append(changed, current)
		} else {
			keys[keptCount] = key
			keptCount++
		}
	}
	o.changed = changed
	slices.Sort(changed)
	for count := len(changed); count > 0; count-- {
		position, _ := slices.BinarySearch(keys[:keptCount], changed[count-1])
		copy(keys[position+count:], keys[position:keptCount])
		keys[position+count-1], keptCount = changed[count-1], position
	}
}
