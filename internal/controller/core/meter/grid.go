package meter

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A grid meter measures the chargers too. Their samples lag behind it by seconds, and a plain difference would take each
// increase for a rise of the base load and undo it. So only an excess counts at once, and all else once it has lasted
// for a whole window. See journal/slow-and-grid-meters.md.

// reactionDuration is how long a vehicle may draw a limit that the ledger has released, with the age of a reading.
const reactionDuration = 6 * time.Second

// PhaseAmps has a current for each of L1, L2 and L3.
type PhaseAmps [topology.PhaseCount]unit.Amps

// GridCircuit describes a circuit and its chargers at the time of a reading that includes them.
type GridCircuit struct {
	Voltage int32
	// CapAmps is the lowest of the rating and the caps.
	CapAmps unit.Amps
	// MaxBaseLoad and MaxExportAmps are from the topology.
	MaxBaseLoad   PhaseAmps
	MaxExportAmps unit.Amps
	// BaseLoad is that of the latest valid reading, or nil.
	BaseLoad []int32
	// Exposure is the most that the chargers may draw, and LeastDraw what their samples show them to draw.
	Exposure, LeastDraw PhaseAmps
	// ChargerWatts is the power of their samples.
	ChargerWatts int64
	// HasUnmeasuredDraw is set if a vehicle may draw much more than its part of LeastDraw.
	HasUnmeasuredDraw bool
	// SampleLag is the longest time from a change of a limit until the samples show its effect.
	SampleLag time.Duration
}

// GridEstimator derives the base load of one circuit from readings that include its chargers. Its zero value is ready.
type GridEstimator struct {
	windowStart unit.Instant
	// lowest and highest are the extremes, in the window, of the reading less GridCircuit.LeastDraw.
	lowest, highest PhaseAmps
	// withinCapAt has the latest reading that was within GridCircuit.CapAmps, by phase.
	withinCapAt [topology.PhaseCount]unit.Instant
	// samples are those of the last reactionDuration. The slice is replaced, never modified.
	samples []chargerSample
}

type chargerSample struct {
	takenAt             unit.Instant
	exposure, leastDraw PhaseAmps
}

// Estimate takes a valid reading of a write. It fails if that is far below what the chargers alone draw.
func (e *GridEstimator) Estimate(now unit.Instant, reading *wire.Reading, circuit *GridCircuit) (*wire.BaseLoadEstimate, error) {
	var upperBounds PhaseAmps
	for phase, drawAmps := range circuit.LeastDraw {
		amps := subtractChargers(reading, phase, drawAmps, circuit.Voltage, topology.LowestVoltagePercent)
		if toleranceAmps := 2 + drawAmps/5; amps < -circuit.MaxExportAmps-toleranceAmps {
			return nil, fmt.Errorf("cannot hold: L%d shows %d A less than the %d A that the chargers draw, and max_export_amps is %d", phase+1, -amps, drawAmps, circuit.MaxExportAmps)
		}
		upperBounds[phase] = max(amps, 0)
	}
	baseLoad := circuit.MaxBaseLoad
	for phase, amps := range circuit.BaseLoad {
		// A value above the maximum needs the support of each reading, or one wrong reading would become the observed maximum.
		baseLoad[phase] = min(unit.Amps(amps), max(circuit.MaxBaseLoad[phase], upperBounds[phase]))
	}
	e.advanceWindow(now, circuit, upperBounds, &baseLoad)

	estimate := &wire.BaseLoadEstimate{NetWatts: reading.SumWatts(circuit.Voltage) - circuit.ChargerWatts}
	recent := e.recordChargers(now, circuit)
	for phase, amps := range baseLoad {
		// The chargers cannot explain more than their exposure. Above a cap, they explain only what their samples prove (S17).
		explainedAmps := recent.exposure[phase]
		switch drawAmps := circuit.LeastDraw[phase]; {
		case subtractChargers(reading, phase, drawAmps, circuit.Voltage, 100)+drawAmps <= circuit.CapAmps:
			e.withinCapAt[phase] = now
		case now.Sub(e.withinCapAt[phase]) <= reactionDuration:
			explainedAmps = recent.leastDraw[phase]
		default: // The first cut has not sufficed.
			explainedAmps = drawAmps
		}
		amps = max(amps, min(subtractChargers(reading, phase, explainedAmps, circuit.Voltage, topology.LowestVoltagePercent), circuit.MaxBaseLoad[phase]))
		// Only a proof takes it above the maximum, and neither an unmeasured vehicle nor the margin of watts.
		estimate.Amps = append(estimate.Amps, int32(max(amps, subtractChargers(reading, phase, recent.exposure[phase], circuit.Voltage, 100))))
	}
	return estimate, nil
}

// advanceWindow moves baseLoad into the range of the window's upper bounds, if the window is complete.
func (e *GridEstimator) advanceWindow(now unit.Instant, circuit *GridCircuit, upperBounds PhaseAmps, baseLoad *PhaseAmps) {
	if circuit.BaseLoad != nil && e.samples != nil {
		for phase, amps := range upperBounds {
			e.lowest[phase], e.highest[phase] = min(e.lowest[phase], amps), max(e.highest[phase], amps)
		}
		if now.Sub(e.windowStart) < circuit.SampleLag {
			return
		}
		for phase, amps := range baseLoad {
			fallAmps := max(amps-e.highest[phase], 0)
			if circuit.HasUnmeasuredDraw { // What such a vehicle gains counts as base load, so the whole step would oscillate.
				fallAmps /= 2
			}
			// An upper bound above the maximum may be the chargers' own current.
			baseLoad[phase] = max(amps-fallAmps, min(e.lowest[phase], circuit.MaxBaseLoad[phase]))
		}
	}
	e.windowStart, e.lowest, e.highest = now, upperBounds, upperBounds
}

// recordChargers returns the highest currents of the last reactionDuration. Otherwise each cut would look like a rise of the base load.
func (e *GridEstimator) recordChargers(now unit.Instant, circuit *GridCircuit) (highest chargerSample) {
	isOld := func(sample chargerSample) bool { return now.Sub(sample.takenAt) > reactionDuration }
	e.samples = append(slices.DeleteFunc(slices.Clone(e.samples), isOld), chargerSample{now, circuit.Exposure, circuit.LeastDraw})
	for _, sample := range e.samples {
		for phase := range topology.PhaseCount {
			highest.exposure[phase], highest.leastDraw[phase] = max(highest.exposure[phase], sample.exposure[phase]), max(highest.leastDraw[phase], sample.leastDraw[phase])
		}
	}
	return highest
}

// subtractChargers returns the current of a phase without chargerAmps, which is negative for an export.
// The chargers' watts count at voltagePercent of voltage.
func subtractChargers(reading *wire.Reading, phase int, chargerAmps unit.Amps, voltage, voltagePercent int32) unit.Amps {
	if len(reading.Watts) == 0 {
		return unit.Amps(reading.Amps[phase]) - chargerAmps
	}
	watts := int64(reading.Watts[phase]) - int64(chargerAmps)*int64(voltage)*int64(voltagePercent)/100
	if watts < 0 {
		return unit.Amps(watts / int64(voltage))
	}
	return unit.Amps(topology.ConvertLoadWatts(int32(watts), voltage, reading.PowerFactorPercent))
}
