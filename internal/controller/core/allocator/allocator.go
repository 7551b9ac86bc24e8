// Package allocator computes each charger's target from a depot's policy and
// the vehicles' demands, by the steps in docs/rules.md: admit, fill, standby.
package allocator

import (
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// EnergyStepWh is the granularity at which delivered energy orders admission. It
// is part of the protocol, since a charger reports each step at once.
const EnergyStepWh = charger.EnergyStepWh

// NotFixed marks a charger that is not a fixed load.
const NotFixed = -1

// Demand is what a vehicle asks for. MaxAmps is 0 for an idle charger.
type Demand struct {
	MinAmps  unit.Amps
	MaxAmps  unit.Amps
	EnergyWh int64
	// IsUnresumable is set if a pause may end the session for good. Within its priority, such a vehicle is paused last.
	IsUnresumable bool
	// IsDoubtful is set if the charger will probably draw nothing. Within its priority, it is admitted last.
	IsDoubtful bool
	// UnpacedAmps, unless it is 0, is MaxAmps once an increase interval has ended. Only a charging plan reads it.
	UnpacedAmps unit.Amps
}

// IsEquivalent reports whether both demands always give the same targets.
func (d Demand) IsEquivalent(other Demand) bool {
	return d.MinAmps == other.MinAmps && d.MaxAmps == other.MaxAmps && d.IsUnresumable == other.IsUnresumable &&
		d.IsDoubtful == other.IsDoubtful && d.EnergyWh/EnergyStepWh == other.EnergyWh/EnergyStepWh
}

// GetLowerAmps returns the least current at which the vehicle charges on a charger with this minimum.
func (d Demand) GetLowerAmps(chargerMinAmps unit.Amps) unit.Amps {
	if d.MaxAmps == 0 {
		return chargerMinAmps
	}
	return max(chargerMinAmps, d.MinAmps)
}

// GetUpperAmps returns the most that a plugged vehicle is offered. One that draws less
// than the charger can signal still needs that minimum to charge.
func (d Demand) GetUpperAmps(chargerMinAmps unit.Amps) unit.Amps {
	return max(d.MaxAmps, chargerMinAmps)
}

// Allocator holds the scratch space for one depot. Results do not depend on
// earlier calls.
type Allocator struct {
	layout   *layout.Layout
	chargers []compactCharger
	// counters holds every charger's layout.Charger.Counters. Neighbors with
	// equal lists share one.
	counters []int32
	order    []admissionKey

	headroom        layout.Counters
	idle            []int32
	admitted        []admissionKey // Only those below their upper bound.
	bitset          []uint64
	candidates      []candidate
	candidateCounts []int32 // By counter; all 0 between two priorities.
}

// compactCharger is the part of layout.Charger that allocation reads. A depot is rarely
// in the CPU's cache, so this is compact and has no pointers.
type compactCharger struct {
	minAmps, fallbackAmps    unit.Amps
	counterStart, counterEnd uint32
}

// New returns an allocator for the depot.
func New(depot *layout.Layout) *Allocator {
	a := &Allocator{
		layout:          depot,
		chargers:        make([]compactCharger, len(depot.Chargers)),
		order:           make([]admissionKey, len(depot.Chargers)),
		headroom:        depot.NewCounters(),
		bitset:          make([]uint64, len(depot.Chargers)/64+1),
		candidateCounts: make([]int32, len(depot.NewCounters())),
	}
	counterStart := 0
	for index, config := range depot.Chargers {
		if !slices.Equal(a.counters[counterStart:], config.Counters) {
			counterStart, a.counters = len(a.counters), append(a.counters, config.Counters...)
		}
		if config.Draining { // It is never admitted, and its standby current is 0.
			config.MinAmps, config.FallbackAmps = math.MaxInt32, 0
		}
		a.chargers[index] = compactCharger{config.MinAmps, config.FallbackAmps, uint32(counterStart), uint32(len(a.counters))}
		a.order[index] = admissionKey(index)
	}
	return a
}

// Allocate sets targets. All slices are indexed by charger. fixedAmps may be
// nil; a charger whose entry is not NotFixed is a fixed load of that size, and
// that is also its target. A draining charger's target is otherwise 0.
func (a *Allocator) Allocate(limits *policy.Limits, demands []Demand, fixedAmps, targets []unit.Amps) {
	copy(a.headroom, limits.Caps)
	clear(targets)
	a.idle = a.idle[:0]
	for index := range a.chargers {
		if isFixed(fixedAmps, index) {
			targets[index] = fixedAmps[index]
			a.takeHeadroom(a.getCounters(index), fixedAmps[index])
		} else if demands[index].MaxAmps == 0 {
			a.idle = append(a.idle, int32(index))
		}
	}
	a.sortAdmissionOrder(limits.Chargers, demands)
	a.admit(limits, demands, fixedAmps, targets)
	if a.layout.ReserveStandby {
		a.allocateStandby(limits, targets)
		a.fill(limits, demands, targets)
	} else {
		a.fill(limits, demands, targets)
		a.allocateStandby(limits, targets)
	}
}

// IsOverloaded reports whether the fixed loads of the latest allocation exceed a cap above the charger.
func (a *Allocator) IsOverloaded(index int) bool {
	return a.getHeadroom(a.getCounters(index)) < 0
}

func isFixed(fixedAmps []unit.Amps, index int) bool {
	return fixedAmps != nil && fixedAmps[index] != NotFixed
}

func (a *Allocator) admit(limits *policy.Limits, demands []Demand, fixedAmps, targets []unit.Amps) {
	admitted := a.admitted[:0]
	for _, key := range a.order {
		index := key.getIndex()
		limit, demand := &limits.Chargers[index], &demands[index]
		if demand.MaxAmps == 0 || isFixed(fixedAmps, index) {
			continue
		}
		counters := a.getCounters(index)
		minAmps := a.chargers[index].minAmps
		lowerAmps, upperAmps := demand.GetLowerAmps(minAmps), min(limit.CapAmps, demand.GetUpperAmps(minAmps))
		amps := min(max(lowerAmps, limit.FloorAmps), upperAmps, a.getHeadroom(counters))
		if amps < lowerAmps {
			continue
		}
		targets[index] = amps
		a.takeHeadroom(counters, amps)
		if amps < upperAmps {
			admitted = append(admitted, key)
		}
	}
	a.admitted = admitted
}

func (a *Allocator) allocateStandby(limits *policy.Limits, targets []unit.Amps) {
	for _, index := range a.idle {
		counters, amps := a.getCounters(int(index)), a.chargers[index].fallbackAmps
		if amps <= min(limits.Chargers[index].CapAmps, a.getHeadroom(counters)) {
			targets[index] = amps
			a.takeHeadroom(counters, amps)
		}
	}
}

func (a *Allocator) getCounters(index int) []int32 {
	c := &a.chargers[index]
	return a.counters[c.counterStart:c.counterEnd]
}

func (a *Allocator) getHeadroom(counters []int32) unit.Amps {
	amps, headroom := unit.Unlimited, a.headroom
	for _, counter := range counters {
		amps = min(amps, headroom[counter])
	}
	return amps
}

func (a *Allocator) takeHeadroom(counters []int32, amps unit.Amps) {
	headroom := a.headroom
	for _, counter := range counters {
		headroom[counter] -= amps
	}
}
