// Package allocator computes each charger's target from a depot's policy and
// the vehicles' demands, by the steps in docs/rules.md: admit, fill, standby.
package allocator

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/core/layout"
	"github.com/veltra-depots/ampgrant/internal/core/policy"
)

// EnergyStepWh is the granularity at which delivered energy orders admission.
const EnergyStepWh = 2000

// NotFixed marks a charger that is not a fixed load.
const NotFixed = -1

// Demand is what a vehicle asks for. MaxAmps is 0 for an idle charger.
type Demand struct {
	MinAmps  int32
	MaxAmps  int32
	EnergyWh int64
}

// IsEquivalent reports whether both demands always give the same targets.
func (d Demand) IsEquivalent(other Demand) bool {
	return d.MinAmps == other.MinAmps && d.MaxAmps == other.MaxAmps &&
		d.EnergyWh/EnergyStepWh == other.EnergyWh/EnergyStepWh
}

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

// Allocator holds the scratch space for one depot. Results do not depend on
// earlier calls.
type Allocator struct {
	layout *layout.Layout
	// order stays sorted between calls, which makes the next sort nearly linear.
	order    []admissionKey
	headroom layout.Counters
	admitted []candidate
	idle     []int
}

// candidate is an admitted charger that is below its upper bound.
type candidate struct {
	index     int32
	priority  int32
	upperAmps int32
}

// New returns an allocator for the depot.
func New(depot *layout.Layout) *Allocator {
	a := &Allocator{layout: depot, headroom: depot.NewCounters(), order: make([]admissionKey, len(depot.Chargers))}
	for index := range a.order {
		a.order[index] = admissionKey(index)
	}
	return a
}

// Allocate sets targets. All slices are indexed by charger. fixedAmps may be
// nil; a charger whose entry is not NotFixed is a fixed load of that size, and
// that is also its target. A draining charger's target is otherwise 0.
func (a *Allocator) Allocate(limits *policy.Policy, demands []Demand, fixedAmps, targets []int32) {
	copy(a.headroom, limits.Caps)
	clear(targets)
	a.idle = a.idle[:0]
	for index := range a.layout.Chargers {
		if fixedAmps != nil && fixedAmps[index] != NotFixed {
			a.give(index, fixedAmps[index], targets)
		} else if demands[index].MaxAmps == 0 && !a.layout.Chargers[index].Draining {
			a.idle = append(a.idle, index)
		}
	}
	a.admit(limits, demands, fixedAmps, targets)
	if a.layout.ReserveStandby {
		a.giveStandby(limits, targets)
		a.fill(targets)
	} else {
		a.fill(targets)
		a.giveStandby(limits, targets)
	}
}

func (a *Allocator) admit(limits *policy.Policy, demands []Demand, fixedAmps, targets []int32) {
	for position, key := range a.order {
		index := key.getIndex()
		a.order[position] = newAdmissionKey(limits.Chargers[index].Priority, demands[index].EnergyWh, index)
	}
	slices.Sort(a.order)

	a.admitted = a.admitted[:0]
	for _, key := range a.order {
		index := key.getIndex()
		charger, limit, demand := &a.layout.Chargers[index], &limits.Chargers[index], &demands[index]
		if demand.MaxAmps == 0 || charger.Draining || fixedAmps != nil && fixedAmps[index] != NotFixed {
			continue
		}
		lowerAmps, upperAmps := max(charger.MinAmps, demand.MinAmps), min(limit.CapAmps, demand.MaxAmps)
		amps := min(max(lowerAmps, limit.FloorAmps), upperAmps, a.getHeadroom(index))
		if amps < lowerAmps {
			continue
		}
		a.give(index, amps, targets)
		if amps < upperAmps {
			a.admitted = append(a.admitted, candidate{int32(index), limit.Priority, upperAmps})
		}
	}
}

func (a *Allocator) fill(targets []int32) {
	for remaining := a.admitted; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && remaining[count].priority == remaining[0].priority {
			count++
		}
		a.fillPriority(remaining[:count], targets)
		remaining = remaining[count:]
	}
}

// fillPriority raises the chargers of one priority level by level. Each pass
// adds 1 A to those at the lowest target, in id order. Headroom never grows, so
// a charger that has none is dropped for good.
func (a *Allocator) fillPriority(candidates []candidate, targets []int32) {
	slices.SortFunc(candidates, func(x, y candidate) int { return int(x.index - y.index) })
	for level := int32(0); len(candidates) > 0; {
		nextLevel, kept := int32(math.MaxInt32), candidates[:0]
		for _, c := range candidates {
			index := int(c.index)
			if targets[index] == level {
				if a.getHeadroom(index) < 1 {
					continue
				}
				a.give(index, 1, targets)
			}
			if targets[index] < c.upperAmps {
				nextLevel, kept = min(nextLevel, targets[index]), append(kept, c)
			}
		}
		level, candidates = nextLevel, kept
	}
}

func (a *Allocator) giveStandby(limits *policy.Policy, targets []int32) {
	for _, index := range a.idle {
		amps := a.layout.Chargers[index].FallbackAmps
		if amps <= min(limits.Chargers[index].CapAmps, a.getHeadroom(index)) {
			a.give(index, amps, targets)
		}
	}
}

func (a *Allocator) getHeadroom(index int) int32 {
	amps := int32(math.MaxInt32)
	for _, counter := range a.layout.Chargers[index].Counters {
		amps = min(amps, a.headroom[counter])
	}
	return amps
}

func (a *Allocator) give(index int, amps int32, targets []int32) {
	targets[index] += amps
	a.headroom.Add(&a.layout.Chargers[index], -amps)
}
