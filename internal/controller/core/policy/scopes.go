package policy

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Each scope within one depot has an index. Those of the chargers come first, then those of
// the circuits, and then these three, which all cover the root circuit.
const (
	depotScope = iota
	labelsScope
	fleetScope
	rootScopeCount
)

func (p *Policy) getCircuitScope(circuit int) int {
	return len(p.layout.Chargers) + circuit
}

func (p *Policy) getCounterScope(counter int32) int {
	if charger, exists := p.layout.FindCounterCharger(counter); exists {
		return charger
	}
	return p.getCircuitScope(p.layout.GetCircuit(counter))
}

func (p *Policy) getFirstRootScope() int {
	return p.getCircuitScope(len(p.layout.Circuits))
}

func (p *Policy) findScope(scope *wire.Scope) (scopeIndex int, exists bool) {
	hasRoot := p.layout.Root != layout.NoCircuit
	switch {
	case scope.Charger != "":
		return p.layout.FindCharger(scope.Charger)
	case scope.Circuit != "":
		circuit, exists := p.layout.FindCircuit(scope.Circuit)
		return p.getCircuitScope(circuit), exists
	case scope.Depot != "":
		return p.getFirstRootScope() + depotScope, hasRoot
	case len(scope.Labels) > 0:
		return p.getFirstRootScope() + labelsScope, hasRoot
	default:
		return p.getFirstRootScope() + fleetScope, hasRoot
	}
}

// getScopeCircuit returns layout.NoCircuit for the scope of a charger.
func (p *Policy) getScopeCircuit(scopeIndex int) int {
	switch {
	case scopeIndex < len(p.layout.Chargers):
		return layout.NoCircuit
	case scopeIndex < p.getFirstRootScope():
		return scopeIndex - len(p.layout.Chargers)
	default:
		return p.layout.Root
	}
}

// getScopeRating returns the current to which a percentage at the scope refers.
func (p *Policy) getScopeRating(scopeIndex int) unit.Amps {
	if circuit := p.getScopeCircuit(scopeIndex); circuit != layout.NoCircuit {
		return p.layout.Circuits[circuit].RatingAmps
	}
	return p.layout.Chargers[scopeIndex].MaxAmps
}

func (p *Policy) getScopeCoverage(scopeIndex int) Coverage {
	if circuit := p.getScopeCircuit(scopeIndex); circuit != layout.NoCircuit {
		return Coverage{circuit, p.layout.Circuits[circuit].Chargers}
	}
	return Coverage{layout.NoCircuit, []int{scopeIndex}}
}

// iterateCircuitScopes yields the scopes that may cap the sum on a circuit.
func (p *Policy) iterateCircuitScopes(circuit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if yield(p.getCircuitScope(circuit)) && circuit == p.layout.Root {
			p.yieldRootScopes(yield)
		}
	}
}

// iterateChargerScopes yields the scopes that cover a charger, from narrow to wide: the
// charger, its circuits from the innermost out, the depot, labels, the fleet.
func (p *Policy) iterateChargerScopes(charger int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !yield(charger) {
			return
		}
		for _, circuit := range p.layout.Chargers[charger].Path {
			if !yield(p.getCircuitScope(circuit)) {
				return
			}
		}
		p.yieldRootScopes(yield)
	}
}

func (p *Policy) yieldRootScopes(yield func(int) bool) {
	for scopeIndex := p.getFirstRootScope(); scopeIndex < len(p.index.lowest); scopeIndex++ {
		if !yield(scopeIndex) {
			return
		}
	}
}
