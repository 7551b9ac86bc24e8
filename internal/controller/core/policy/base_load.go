package policy

import (
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// SubtractBaseLoad returns what a rating or a cap on a circuit leaves for chargers.
// Both bound all current on the circuit, as a fuse and a utility's meter see it.
func SubtractBaseLoad(capAmps, baseLoadAmps unit.Amps) unit.Amps {
	return max(capAmps-baseLoadAmps, 0)
}

// SetBaseLoad replaces BaseLoad and WorstBaseLoad, and reports whether either changed.
func (p *Policy) SetBaseLoad(baseLoad, worstBaseLoad layout.Counters) (changed bool) {
	previous, previousWorst := p.BaseLoad, p.WorstBaseLoad
	p.BaseLoad, p.WorstBaseLoad = baseLoad, worstBaseLoad
	for counter := range int32(len(baseLoad)) {
		if baseLoad[counter] != previous[counter] || worstBaseLoad[counter] != previousWorst[counter] {
			p.updateCounter(counter)
			changed = true
		}
	}
	return changed
}

// ExceedsWorstCase reports whether readings leave chargers more anywhere than they would have without.
func (l *Limits) ExceedsWorstCase() bool {
	for counter, amps := range l.WorstCaseCaps {
		if l.Caps[counter] > amps {
			return true
		}
	}
	return false
}

// AddCaps returns the limits under further caps, which are by counter and include the base load.
func (p *Policy) AddCaps(caps []unit.Amps) *Limits {
	limits := p.Limits.Clone()
	for counter, amps := range caps {
		if charger, exists := p.layout.FindCounterCharger(int32(counter)); exists {
			limits.LowerChargerCap(charger, amps)
			continue
		}
		limits.Caps[counter] = min(limits.Caps[counter], SubtractBaseLoad(amps, p.BaseLoad[counter]))
		limits.WorstCaseCaps[counter] = min(limits.WorstCaseCaps[counter], SubtractBaseLoad(amps, p.WorstBaseLoad[counter]))
	}
	return limits
}
