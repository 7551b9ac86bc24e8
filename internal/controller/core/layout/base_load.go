package layout

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SumBaseLoad returns the current of loads other than chargers on each circuit and phase.
// getReading returns a circuit's latest reading on L1 to L3, or nil. A circuit without a valid
// one carries the highest of that reading, its MaxBaseLoadAmps and the base load of its children.
func (l *Layout) SumBaseLoad(getReading func(circuit int) (amps []int32, isValid bool)) Counters {
	baseLoad := l.NewCounters()
	for _, circuit := range l.childrenFirst {
		config, phases := &l.Circuits[circuit], l.GetPhases(baseLoad, circuit)
		reading, isValid := getReading(circuit)
		if isValid {
			clear(phases)
		}
		for phase, amps := range reading {
			// If all phases share a counter, the most loaded one counts.
			phases[phase%len(phases)] = max(phases[phase%len(phases)], unit.Amps(amps))
		}
		for phase := range phases {
			if !isValid {
				phases[phase] = max(phases[phase], config.MaxBaseLoadAmps)
			}
			if config.parent != NoCircuit {
				l.GetPhases(baseLoad, config.parent)[phase] += phases[phase]
			}
		}
	}
	return baseLoad
}

// orderChildrenFirst returns the circuits' indexes, each before that of its parent.
func (l *Layout) orderChildrenFirst() []int {
	order, depths := make([]int, len(l.Circuits)), make([]int, len(l.Circuits))
	for circuit := range l.Circuits {
		order[circuit], depths[circuit] = circuit, len(l.findAncestors(l.Circuits[circuit].ID))
	}
	slices.SortStableFunc(order, func(a, b int) int { return depths[b] - depths[a] })
	return order
}
