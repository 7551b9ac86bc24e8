package meter

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A grid meter measures the chargers too, and its readings and their samples are of different times. So what is subtracted
// from a reading bounds the chargers' draw for the whole time in which it may have been taken (S17):
//
//   - The base load falls only to a reading less the lowest sample of each charger from before and after that reading.
//   - It exceeds its maximum only by a reading less the highest exposure of the last lookbackDuration.
//
// Between the two, an overload counts at once, and another rise once it has lasted for a whole window.
// See journal/slow-and-grid-meters.md.

const (
	// PromptSampleLag covers a vehicle's reaction, the period of a Status and the ramp between them.
	PromptSampleLag = 15 * time.Second
	// HighestVoltagePercent is the tolerance of a public supply (EN 50160).
	HighestVoltagePercent = 110
	// maxRecordGap is the longest interval between two records after which the earlier ones still count.
	maxRecordGap = time.Second
)

// PhaseAmps has a current for each of L1, L2 and L3.
type PhaseAmps [topology.PhaseCount]unit.Amps

// GridCircuit describes a circuit at the time of a reading that includes its chargers.
type GridCircuit struct {
	Voltage int32
	// CapAmps is the lowest of RatingAmps and the caps.
	RatingAmps, CapAmps unit.Amps
	// MaxBaseLoad and MaxExportAmps are from the topology.
	MaxBaseLoad   PhaseAmps
	MaxExportAmps unit.Amps
	// BaseLoad is that of the latest valid reading, or nil.
	BaseLoad []int32
	// ObservedMax is the observed maximum that the next reading keeps, or 0 A without one.
	ObservedMax PhaseAmps
}

// ChargerDraw is what the samples of one charger show.
type ChargerDraw struct {
	// LeastAmps is the least that it draws on each phase of PhaseMask.
	LeastAmps unit.Amps
	PhaseMask uint32
	// Watts is the power of its samples.
	Watts int64
	// SampleLag is the longest time from a change of its draw until LeastAmps shows that. It is 0 if it cannot draw.
	SampleLag time.Duration
	// IsUnmeasured is set if it may draw much more than LeastAmps.
	IsUnmeasured bool
	// IsPrompt is set if its samples are seconds apart.
	IsPrompt bool
}

// GridEstimator derives the base load of one circuit from readings that include its chargers. Its zero value is ready.
// Estimate changes nothing that a copy shares.
type GridEstimator struct {
	exposuresSince unit.Instant
	exposures      [topology.PhaseCount]slidingMaximum
	// draws are as of drawsAt, and have been recorded without a gap from drawsSince. lowestDraws is indexed like them.
	drawsSince, drawsAt unit.Instant
	draws               []ChargerDraw
	lowestDraws         []slidingMinimum
	// highestDraw follows the sum of draws.
	highestDraw [topology.PhaseCount]slidingMaximum
	// withinCapAt has the latest reading that was within GridCircuit.CapAmps, by phase.
	withinCapAt [topology.PhaseCount]unit.Instant
	window      gridWindow
}

// gridWindow lasts from a reading until each charger has had a later sample.
type gridWindow struct {
	start unit.Instant
	// first is the reading at start, or nil without a window. It is never modified.
	first *wire.Reading
	// draws has the lowest LeastAmps of each charger, from lookbackDuration before start until its SampleLag after start.
	draws []ChargerDraw
	// lowest and highest are the extremes of each reading less the draw at its arrival.
	lowest, highest PhaseAmps
	// hasShortfall is set if all its readings are far below that draw, and otherwise none is.
	hasShortfall bool
}

// RecordExposure takes the most that the chargers may draw. It is due several times a second.
func (e *GridEstimator) RecordExposure(now unit.Instant, exposure PhaseAmps) {
	if e.exposures[0].entries == nil {
		e.exposuresSince = now
	}
	for phase, amps := range exposure {
		e.exposures[phase].record(now, amps)
	}
}

// RecordDraws is due as often as RecordExposure while readings arrive. The chargers are the same in each call until ResetDraws.
func (e *GridEstimator) RecordDraws(now unit.Instant, draws []ChargerDraw) {
	if e.lowestDraws == nil || now.Sub(e.drawsAt) > maxRecordGap {
		e.ResetDraws()
		e.drawsSince, e.lowestDraws = now, make([]slidingMinimum, len(draws))
	}
	e.drawsAt, e.draws = now, append(e.draws[:0], draws...)
	for index, draw := range draws {
		e.lowestDraws[index].record(now, draw.LeastAmps)
	}
	for index := range e.window.draws {
		if lowest := &e.window.draws[index]; now.Sub(e.window.start) <= lowest.SampleLag+maxRecordGap {
			lowest.LeastAmps = min(lowest.LeastAmps, draws[index].LeastAmps)
		}
	}
	for phase, amps := range sumDraws(draws) {
		e.highestDraw[phase].record(now, amps)
	}
}

// ResetDraws follows a change of the circuit's chargers.
func (e *GridEstimator) ResetDraws() {
	e.lowestDraws, e.highestDraw, e.window = nil, [topology.PhaseCount]slidingMaximum{}, gridWindow{}
}

// Estimate follows RecordExposure and RecordDraws, and takes a valid reading of a write.
// It fails if that is far below what the chargers alone draw.
func (e *GridEstimator) Estimate(now unit.Instant, reading *wire.Reading, circuit *GridCircuit) (*wire.BaseLoadEstimate, error) {
	if err := e.checkReading(now, reading, circuit); err != nil {
		return nil, err
	}
	draw := sumDraws(e.draws)
	upperBounds, baseLoad := computeUpperBounds(reading, draw, circuit.Voltage), circuit.MaxBaseLoad
	for phase, amps := range circuit.BaseLoad {
		// A value above both maximums needs the support of each reading, or one wrong reading would become the observed maximum.
		baseLoad[phase] = min(unit.Amps(amps), max(circuit.MaxBaseLoad[phase], circuit.ObservedMax[phase], upperBounds[phase]))
	}
	e.advanceWindow(now, reading, circuit, upperBounds, &baseLoad)

	estimate := &wire.BaseLoadEstimate{NetWatts: reading.SumWatts(circuit.Voltage)}
	for _, charger := range e.draws {
		estimate.NetWatts -= charger.Watts
	}
	for phase, amps := range baseLoad {
		// The chargers cannot explain more than their exposure. Above a cap, they explain only what their samples prove (S17).
		exposureAmps := e.exposures[phase].get()
		explainedAmps := exposureAmps
		switch drawAmps := draw[phase]; {
		case subtractChargers(reading, phase, drawAmps, circuit.Voltage, 100)+drawAmps <= circuit.CapAmps:
			e.withinCapAt[phase] = now
		case now.Sub(e.withinCapAt[phase]) <= lookbackDuration:
			explainedAmps = e.highestDraw[phase].get()
		default: // The first cut has not sufficed.
			explainedAmps = drawAmps
		}
		amps = max(amps, min(subtractChargers(reading, phase, explainedAmps, circuit.Voltage, topology.LowestVoltagePercent), circuit.MaxBaseLoad[phase]))
		if now.Sub(e.exposuresSince) < lookbackDuration { // The predecessor may just have made a cut.
			exposureAmps = max(exposureAmps, circuit.RatingAmps)
		}
		// Only a proof takes it above the maximum, and neither an unmeasured vehicle nor the chargers' watts at a high voltage.
		estimate.Amps = append(estimate.Amps, int32(max(amps, subtractChargers(reading, phase, exposureAmps, circuit.Voltage, HighestVoltagePercent))))
	}
	return estimate, nil
}

// checkReading refuses a reading at once only by the prompt chargers. Another vehicle may have
// lowered its draw since its sample, so that counts once the next sample has confirmed it.
func (e *GridEstimator) checkReading(now unit.Instant, reading *wire.Reading, circuit *GridCircuit) error {
	err := checkShortfall(reading, sumDraws(e.draws), circuit)
	if w := &e.window; err == nil || w.hasShortfall && w.isComplete(now) && checkShortfall(w.first, sumDraws(w.draws), circuit) != nil {
		return err
	}
	promptDraws := e.listLowestDraws()
	for index, draw := range promptDraws {
		if !draw.IsPrompt {
			promptDraws[index].LeastAmps = 0
		}
	}
	if checkShortfall(reading, sumDraws(promptDraws), circuit) == nil {
		return nil
	}
	return err
}

// advanceWindow moves baseLoad into the range of the window's upper bounds, if the window is complete.
func (e *GridEstimator) advanceWindow(now unit.Instant, reading *wire.Reading, circuit *GridCircuit, upperBounds PhaseAmps, baseLoad *PhaseAmps) {
	w, hasShortfall := &e.window, checkShortfall(reading, sumDraws(e.draws), circuit) != nil
	if w.first != nil && circuit.BaseLoad != nil && hasShortfall == w.hasShortfall {
		for phase, amps := range upperBounds {
			w.lowest[phase], w.highest[phase] = min(w.lowest[phase], amps), max(w.highest[phase], amps)
		}
		if !w.isComplete(now) {
			return
		}
		if !hasShortfall {
			e.applyWindow(circuit, baseLoad)
		}
	}
	if *w = (gridWindow{}); now.Sub(e.drawsSince) >= lookbackDuration {
		*w = gridWindow{start: now, first: reading.CloneVT(), draws: e.listLowestDraws(), lowest: upperBounds, highest: upperBounds, hasShortfall: hasShortfall}
	}
}

func (e *GridEstimator) applyWindow(circuit *GridCircuit, baseLoad *PhaseAmps) {
	w, hasUnmeasuredDraw := &e.window, false
	for _, draw := range e.draws {
		hasUnmeasuredDraw = hasUnmeasuredDraw || draw.IsUnmeasured
	}
	provenBounds := computeUpperBounds(w.first, sumDraws(w.draws), circuit.Voltage)
	for phase, amps := range baseLoad {
		fallAmps := max(amps-max(w.highest[phase], provenBounds[phase]), 0)
		if hasUnmeasuredDraw { // What such a vehicle gains counts as base load, so the whole step would oscillate.
			fallAmps /= 2
		}
		// An upper bound above the maximum may be the chargers' own current.
		baseLoad[phase] = max(amps-fallAmps, min(w.lowest[phase], circuit.MaxBaseLoad[phase]))
	}
}

func (w *gridWindow) isComplete(now unit.Instant) bool {
	duration := PromptSampleLag
	for _, draw := range w.draws {
		duration = max(duration, draw.SampleLag)
	}
	return now.Sub(w.start) >= duration
}

// listLowestDraws returns a copy of e.draws with the lowest LeastAmps of the last lookbackDuration.
func (e *GridEstimator) listLowestDraws() []ChargerDraw {
	draws := slices.Clone(e.draws)
	for index := range draws {
		draws[index].LeastAmps = e.lowestDraws[index].get()
	}
	return draws
}

func sumDraws(draws []ChargerDraw) (sums PhaseAmps) {
	for _, draw := range draws {
		for phase := range sums {
			if draw.PhaseMask&(1<<phase) != 0 {
				sums[phase] += draw.LeastAmps
			}
		}
	}
	return sums
}

// checkShortfall fails if reading is far below draw.
func checkShortfall(reading *wire.Reading, draw PhaseAmps, circuit *GridCircuit) error {
	for phase, drawAmps := range draw {
		amps := subtractChargers(reading, phase, drawAmps, circuit.Voltage, topology.LowestVoltagePercent)
		if toleranceAmps := 2 + drawAmps/5; amps < -circuit.MaxExportAmps-toleranceAmps {
			return fmt.Errorf("cannot hold: L%d shows %d A less than the %d A that the chargers draw, and max_export_amps is %d", phase+1, -amps, drawAmps, circuit.MaxExportAmps)
		}
	}
	return nil
}

// computeUpperBounds returns the highest base load in reading if the chargers drew at least draw.
func computeUpperBounds(reading *wire.Reading, draw PhaseAmps, voltage int32) (bounds PhaseAmps) {
	for phase, drawAmps := range draw {
		bounds[phase] = max(subtractChargers(reading, phase, drawAmps, voltage, topology.LowestVoltagePercent), 0)
	}
	return bounds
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
