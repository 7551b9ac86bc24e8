package layout

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SumBaseLoad returns the current of loads other than chargers on each circuit and phase.
// getReading returns a circuit's measured current on L1 to L3, or nil. A circuit without a
// reading carries its MaxBaseLoadAmps, or the base load of its children if that is more.
func (l *Layout) SumBaseLoad(getReading func(circuit int) []unit.Amps) Counters {
	baseLoad := l.NewCounters()
	for _, circuit := range l.childrenFirst {
		phases := l.GetPhases(baseLoad, circuit)
		reading := getReading(circuit)
		if reading != nil {
			clear(phases)
		}
		for phase, amps := range reading {
			// If all phases share a counter, the most loaded one counts.
			phases[phase%len(phases)] = max(phases[phase%len(phases)], amps)
		}
		parent, hasParent := l.circuitIndexes[l.Circuits[circuit].ParentID]
		for phase := range phases {
			if reading == nil {
				phases[phase] = max(phases[phase], l.Circuits[circuit].MaxBaseLoadAmps)
			}
			if hasParent {
				l.GetPhases(baseLoad, parent)[phase] += phases[phase]
			}
		}
	}
	return baseLoad
}

// SumMaxBaseLoad is SumBaseLoad without any reading.
func (l *Layout) SumMaxBaseLoad() Counters {
	return l.SumBaseLoad(func(int) []unit.Amps { return nil })
}

// HasBaseLoad reports whether any circuit has a max_base_load_amps.
func (l *Layout) HasBaseLoad() bool {
	return slices.ContainsFunc(l.Circuits, func(circuit Circuit) bool { return circuit.MaxBaseLoadAmps > 0 })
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
