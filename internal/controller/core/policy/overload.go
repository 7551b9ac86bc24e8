package policy

import "github.com/veltra-depots/ampgrant/internal/controller/core/unit"

// A meter reports a load only once it flows, and a charger that is cut off does not hear of it. So readings free
// only as much as keeps a circuit within its max_overload_percent if its base load rises to the worst case.

// getOverloadBound returns the most that the chargers on a circuit's counter may hold, whatever the readings are.
func (p *Policy) getOverloadBound(counter int32) unit.Amps {
	return SubtractBaseLoad(p.layout.Circuits[p.layout.GetCircuit(counter)].MaxOverloadedAmps, p.WorstBaseLoad[counter])
}

// IsOverloadBinding reports whether Caps has the overload bound of a counter, and would be higher without it.
func (p *Policy) IsOverloadBinding(counter int32) bool {
	if _, isCharger := p.layout.FindCounterCharger(counter); isCharger {
		return false
	}
	capAmps, _ := p.GetCaps(counter)
	return p.Caps[counter] < SubtractBaseLoad(capAmps, p.BaseLoad[counter])
}

// GetWorstCaseCap is GetCaps for the worst-case shares. With max_overload_seconds they may exceed the rating, but no cap.
func (p *Policy) GetWorstCaseCap(counter int32) unit.Amps {
	// Beside a load above its maximum, the rating may not carry all fallbacks, which only the shares divide.
	if _, isCharger := p.layout.FindCounterCharger(counter); isCharger || p.WorstBaseLoad[counter] > p.layout.MaxBaseLoad[counter] {
		capAmps, _ := p.GetCaps(counter)
		return capAmps
	}
	return min(p.circuits[p.layout.GetCircuit(counter)].worstCaseCapAmps, p.early.getCap(counter))
}
