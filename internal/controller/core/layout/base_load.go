package layout

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SumBaseLoad returns the current of loads other than chargers on each circuit and phase.
// getReading returns a circuit's latest reading on L1 to L3, or nil. A circuit without a valid
// one carries the highest of that reading, its MaxBaseLoadAmps and the base load of its children.
func (l *Layout) SumBaseLoad(getReading func(circuit int) (amps []int32, isValid bool)) Counters {
	baseLoad, sums := l.NewCounters(), make([][3]unit.Amps, len(l.Circuits))
	for _, circuit := range l.childrenFirst {
		config, phases, counters := &l.Circuits[circuit], sums[circuit][:], l.GetPhases(baseLoad, circuit)
		reading, isValid := getReading(circuit)
		if isValid {
			clear(phases)
		}
		for phase, amps := range reading {
			phases[phase] = max(phases[phase], unit.Amps(amps))
		}
		for phase, amps := range phases {
			if !isValid {
				amps = max(amps, config.MaxBaseLoadAmps)
			}
			if config.parent != NoCircuit {
				sums[config.parent][phase] += amps
			}
			// If all phases share a counter, the most loaded one counts.
			counters[phase%len(counters)] = max(counters[phase%len(counters)], amps)
		}
	}
	return baseLoad
}

// orderChildrenFirst returns the circuits' indexes, each before that of its parent.
func (l *Layout) orderChildrenFirst() []int {
	order, depths := make([]int, len(l.Circuits)), make([]int, len(l.Circuits))
	for circuit := range l.Circuits {
		order[circuit], depths[circuit] = circuit, len(l.findAncestors(circuit))
	}
	slices.SortStableFunc(order, func(a, b int) int { return depths[b] - depths[a] })
	return order
}
