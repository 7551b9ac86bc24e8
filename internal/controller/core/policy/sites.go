package policy

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A site is a scope within one depot. The chargers' sites come first, then those of
// the circuits, and then these three, which all cover the root circuit.
const (
	depotSite = iota
	labelsSite
	fleetSite
	rootSiteCount
)

func (p *Policy) getCircuitSite(circuit int) int {
	return len(p.layout.Chargers) + circuit
}

func (p *Policy) getFirstRootSite() int {
	return p.getCircuitSite(len(p.layout.Circuits))
}

func (p *Policy) findSite(scope *wire.Scope) (site int, exists bool) {
	hasRoot := p.layout.Root != layout.NoCircuit
	switch {
	case scope.Charger != "":
		return p.layout.FindCharger(scope.Charger)
	case scope.Circuit != "":
		circuit, exists := p.layout.FindCircuit(scope.Circuit)
		return p.getCircuitSite(circuit), exists
	case scope.Depot != "":
		return p.getFirstRootSite() + depotSite, hasRoot
	case len(scope.Labels) > 0:
		return p.getFirstRootSite() + labelsSite, hasRoot
	default:
		return p.getFirstRootSite() + fleetSite, hasRoot
	}
}

// getSiteCircuit returns layout.NoCircuit for the site of a charger.
func (p *Policy) getSiteCircuit(site int) int {
	switch {
	case site < len(p.layout.Chargers):
		return layout.NoCircuit
	case site < p.getFirstRootSite():
		return site - len(p.layout.Chargers)
	default:
		return p.layout.Root
	}
}

// getSiteRating returns the current to which a percentage at the site refers.
func (p *Policy) getSiteRating(site int) unit.Amps {
	if circuit := p.getSiteCircuit(site); circuit != layout.NoCircuit {
		return p.layout.Circuits[circuit].RatingAmps
	}
	return p.layout.Chargers[site].MaxAmps
}

func (p *Policy) getSiteCoverage(site int) Coverage {
	if circuit := p.getSiteCircuit(site); circuit != layout.NoCircuit {
		return Coverage{circuit, p.layout.Circuits[circuit].Chargers}
	}
	return Coverage{layout.NoCircuit, []int{site}}
}

// iterateCircuitSites yields the sites that may cap the sum on a circuit.
func (p *Policy) iterateCircuitSites(circuit int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if yield(p.getCircuitSite(circuit)) && circuit == p.layout.Root {
			p.yieldRootSites(yield)
		}
	}
}

// iterateChargerSites yields the sites that cover a charger, from narrow to wide: the
// charger, its circuits from the innermost out, the depot, labels, the fleet.
func (p *Policy) iterateChargerSites(charger int) iter.Seq[int] {
	return func(yield func(int) bool) {
		if !yield(charger) {
			return
		}
		for _, circuit := range p.layout.Chargers[charger].Path {
			if !yield(p.getCircuitSite(circuit)) {
				return
			}
		}
		p.yieldRootSites(yield)
	}
}

func (p *Policy) yieldRootSites(yield func(int) bool) {
	for site := p.getFirstRootSite(); site < len(p.index.lowest); site++ {
		if !yield(site) {
			return
		}
	}
}
