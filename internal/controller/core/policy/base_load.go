package policy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SubtractBaseLoad returns what a rating or a cap on a circuit leaves for chargers.
// Both bound all current on the circuit, as a fuse and a utility's meter see it.
func SubtractBaseLoad(capAmps, baseLoadAmps unit.Amps) unit.Amps {
	return max(capAmps-baseLoadAmps, 0)
}

// SetBaseLoad replaces BaseLoad, and reports whether Caps or SafetyCaps changed.
// The caller must not modify baseLoad afterwards.
func (p *Policy) SetBaseLoad(baseLoad layout.Counters) (changed bool) {
	previous := p.BaseLoad
	p.BaseLoad = baseLoad
	for circuit := range p.layout.Circuits {
		if !slices.Equal(p.layout.GetPhases(previous, circuit), p.layout.GetPhases(baseLoad, circuit)) {
			changed = p.updateCircuit(circuit) || changed
		}
	}
	return changed
}

// AssumeMaxBaseLoad drops all readings.
func (p *Policy) AssumeMaxBaseLoad() {
	p.SetBaseLoad(p.maxBaseLoad)
}

// HasLowReading reports whether any base load would rise if the readings ended. That matters to a
// cap even while a lower one leaves the chargers nothing either way.
func (p *Policy) HasLowReading() bool {
	for counter, amps := range p.maxBaseLoad {
		if p.BaseLoad[counter] < amps {
			return true
		}
	}
	return false
}

// ExceedsWorstCase reports whether readings leave chargers more anywhere than they would have without.
func (p *Policy) ExceedsWorstCase() bool {
	for counter, amps := range p.WorstCaseCaps {
		if p.Caps[counter] > amps {
			return true
		}
	}
	return false
}

func (p *Policy) updateWorstCaseCap(circuit int, capAmps unit.Amps) (changed bool) {
	if p.WorstCaseCaps == nil {
		return false
	}
	amps := SubtractBaseLoad(capAmps, p.layout.GetPhases(p.maxBaseLoad, circuit)[0])
	changed = p.layout.GetPhases(p.WorstCaseCaps, circuit)[0] != amps
	p.layout.SetPhases(p.WorstCaseCaps, circuit, amps)
	return changed
}
