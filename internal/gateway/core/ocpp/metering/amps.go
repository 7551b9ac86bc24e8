package metering

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// phaseAmps is the current on each phase.
type phaseAmps struct {
	amps [topology.PhaseCount]float64
	// isLowerBound is set if the current may be higher.
	isLowerBound bool
	isKnown      bool
	// dependsOnPowerUnit is set if it is derived from a power other than 0.
	dependsOnPowerUnit bool
	// problem says why an overdraw may go unnoticed, or is empty.
	problem string
}

// getAmps never overstates the current, because a charger loses its trust by an overdraw.
func (l *load) getAmps(encoding *chargerpb.OcppEncoding) phaseAmps {
	result := l.output.getAmps(encoding)
	if result.isKnown && (!result.isLowerBound || !l.isInletConsistent(encoding)) || l.inlet == (locationValues{}) {
		return result
	}
	if encoding.Voltage == 0 { // Qualify knows only milliwatts_per_amp.
		return l.inlet.getAmps(encoding)
	}
	// The inlet of a DC charger is like an AC one. milliwatts_per_amp would count its losses twice.
	return l.inlet.getAmps(&chargerpb.OcppEncoding{PhaseCount: encoding.PhaseCount, Voltage: encoding.Voltage})
}

// isInletConsistent reports whether the inlet has phase currents that the output's power explains, so that they are not the building's.
func (l *load) isInletConsistent(encoding *chargerpb.OcppEncoding) bool {
	amps := l.inlet.amps.values
	return l.inlet.amps.hasPhases && (amps[0]+amps[1]+amps[2])*float64(encoding.Voltage)*minOutputFactor <= l.output.watts.values[noPhase]
}

func (l *locationValues) getAmps(encoding *chargerpb.OcppEncoding) (result phaseAmps) {
	hasWatts := l.watts.hasPhases || l.watts.hasTotal
	switch {
	case encoding.MilliwattsPerAmp != 0 && hasWatts:
		watts := max(l.watts.values[noPhase], l.watts.values[0]+l.watts.values[1]+l.watts.values[2])
		// A vehicle at an AC charger may draw the watts of all phases from one.
		if l.isAlternating(watts, encoding.Voltage) {
			result.amps = [topology.PhaseCount]float64(l.amps.values[:noPhase])
		}
		result.amps[0] = max(result.amps[0], watts*1000/float64(encoding.MilliwattsPerAmp))
		result.dependsOnPowerUnit = watts > 0
	case encoding.MilliwattsPerAmp != 0 && l.amps != phaseValues{}:
		// A DC charger's Current.Import is its output current.
		return phaseAmps{problem: missingPowerProblem}
	case l.amps.hasPhases || l.amps.hasTotal || l.neutralAmps > 0 && encoding.PhaseCount == 1 || hasWatts && encoding.Voltage > 0:
		result.amps = [topology.PhaseCount]float64(l.amps.values[:noPhase])
		// Some meters report 0 for what they do not measure, so the other samples count then.
		if slices.Max(result.amps[:]) == 0 {
			result = l.estimateAmps(encoding)
		}
	default:
		return phaseAmps{}
	}
	if amps := slices.Max(result.amps[:]); amps > topology.MaxChargerAmps {
		return phaseAmps{problem: fmt.Sprintf("they amount to %.0f A, so their unit is wrong", amps)}
	}
	result.isKnown = true
	return result
}

// isAlternating reports whether the phase currents explain watts at the supply's voltage. The output
// current of a DC charger may have a phase too, but flows at the higher voltage of a battery.
func (l *locationValues) isAlternating(watts float64, voltage int32) bool {
	voltAmperes := (l.amps.values[0] + l.amps.values[1] + l.amps.values[2]) * float64(voltage)
	return voltAmperes*minOutputFactor <= watts && watts <= voltAmperes*highestVoltageFactor
}

// estimateAmps uses the power, and a current without a phase. That is the sum of the phases in
// some models and their mean in others, so on several phases it gives only a lower bound.
func (l *locationValues) estimateAmps(encoding *chargerpb.OcppEncoding) phaseAmps {
	isSinglePhase := encoding.PhaseCount == 1
	result := phaseAmps{amps: l.amps.divideAmongPhases(encoding.PhaseCount, 1), isLowerBound: !isSinglePhase}
	if isSinglePhase {
		result.amps[0] = cmp.Or(result.amps[0], l.neutralAmps)
	}
	if encoding.Voltage > 0 && (!isSinglePhase || result.amps[0] == 0) {
		fromPower := l.watts.divideAmongPhases(encoding.PhaseCount, highestVoltageFactor*float64(encoding.Voltage))
		if slices.Max(fromPower[:]) > result.amps[0] {
			result.amps, result.isLowerBound, result.dependsOnPowerUnit = fromPower, true, true
		}
	}
	result.amps[0] = max(result.amps[0], l.overdrawAmps)
	if slices.Max(result.amps[:]) < 1 {
		result.isLowerBound = false // The vehicle draws nothing.
	} else if !isSinglePhase && !l.watts.hasPhases {
		result.problem = fmt.Sprintf("they have no phase, but the topology gives it %d, so only their mean is checked", encoding.PhaseCount)
	}
	return result
}

// divideAmongPhases returns the value of each phase divided by divisor. A value without a phase is divided equally.
func (p *phaseValues) divideAmongPhases(phaseCount int32, divisor float64) (result [topology.PhaseCount]float64) {
	for phase := range result {
		if slices.Max(p.values[:noPhase]) > 0 {
			result[phase] = p.values[phase] / divisor
		} else if phase < int(phaseCount) {
			result[phase] = p.values[noPhase] / float64(phaseCount) / divisor
		}
	}
	return result
}
