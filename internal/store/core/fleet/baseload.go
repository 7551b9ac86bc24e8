package fleet

import (
	"hash/maphash"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// circuitSeed differs between processes, so no stored value may depend on it.
var circuitSeed = maphash.MakeSeed()

// circuitLoad lets a total's status add up readings without decoding a layout. It has no pointers.
type circuitLoad struct {
	idHash uint64
	// parentIndex is below the circuit's own index, except that it is 0 for the root.
	parentIndex, maxBaseLoadAmps      int32
	maxExportAmps, meterPeriodSeconds int32
}

// appendCircuitLoads appends circuit and all below it.
func appendCircuitLoads(loads []circuitLoad, circuit *wire.Circuit, parentIndex int, children map[string][]*wire.Circuit) []circuitLoad {
	index := len(loads)
	loads = append(loads, circuitLoad{maphash.String(circuitSeed, circuit.Id), int32(parentIndex), circuit.MaxBaseLoadAmps, circuit.MaxExportAmps, circuit.MeterPeriodSeconds})
	for _, child := range children[circuit.Id] {
		loads = appendCircuitLoads(loads, child, index, children)
	}
	return loads
}

// getCircuitLoad requires a circuit of the depot's config.
func (d *Depot) getCircuitLoad(circuitID string) *circuitLoad {
	idHash := maphash.String(circuitSeed, circuitID)
	return &d.Loads.circuits[slices.IndexFunc(d.Loads.circuits, func(circuit circuitLoad) bool { return circuit.idHash == idHash })]
}

// mayRaiseMeteredLoad reports whether an edit may have raised the base load beside the depot's readings, which it can without
// raising the worst case. That takes a higher maximum, or a circuit of previous that has lost its id or its parent.
func (d *Depot) mayRaiseMeteredLoad(previous []circuitLoad) bool {
	if len(d.Readings) == 0 || d.Loads.BaseLoadAmps == 0 {
		return false
	}
	maxAmps := make(map[[2]uint64]int32, len(previous))
	for _, circuit := range previous {
		maxAmps[[...]uint64{circuit.idHash, previous[circuit.parentIndex].idHash}] = circuit.maxBaseLoadAmps
	}
	for _, circuit := range d.Loads.circuits {
		key := [...]uint64{circuit.idHash, d.Loads.circuits[circuit.parentIndex].idHash}
		if circuit.maxBaseLoadAmps > maxAmps[key] {
			return true
		}
		delete(maxAmps, key)
	}
	return len(maxAmps) > 0
}

// sumReadings returns the max_base_load_amps that a configured depot's owner reports once it has the depot's readings.
// On each phase, a circuit carries the highest of its reading, its maximum and the sum of its children.
func (d *Depot) sumReadings() int32 {
	readings := make(map[uint64][]int32, len(d.Readings))
	for _, reading := range d.Readings {
		readings[maphash.String(circuitSeed, reading.CircuitId)] = reading.ListWorstAmps()
	}
	sums := make([][topology.PhaseCount]int32, len(d.Loads.circuits))
	for index, circuit := range slices.Backward(d.Loads.circuits) {
		var reading [topology.PhaseCount]int32
		copy(reading[:], readings[circuit.idHash])
		for phase, amps := range reading {
			sums[index][phase] = max(sums[index][phase], amps, circuit.maxBaseLoadAmps)
			if index > 0 {
				sums[circuit.parentIndex][phase] += sums[index][phase]
			}
		}
	}
	return slices.Max(sums[0][:])
}
