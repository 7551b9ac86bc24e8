package policy

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetRule returns the active rule with this id, or nil.
func (p *Policy) GetRule(id string) *wire.Rule {
	if rule, exists := p.rulesByID.Get(id); exists {
		return rule
	}
	return p.wide.findRule(id, func(group *widePhases) []*wire.Rule { return group.active })
}

// ListRules returns the active rules in id order.
func (p *Policy) ListRules() []*wire.Rule {
	if len(p.wide.groups) == 0 {
		return p.rulesByID.Values()
	}
	return sortRules(p.wide.appendActive(p.rulesByID.Values()))
}

// Coverage is the part of a depot that a rule's scope selects.
type Coverage struct {
	// Circuit is layout.NoCircuit for a charger scope.
	Circuit  int
	Chargers []int
}

// GetCoverage returns what the rule selects, which is nothing if the depot does
// not have the rule's circuit or charger.
func (p *Policy) GetCoverage(rule *wire.Rule) Coverage {
	if site, exists := p.findSite(rule.Scope); exists {
		return p.getSiteCoverage(site)
	}
	return Coverage{Circuit: layout.NoCircuit}
}

// GetCircuitCap returns a circuit's cap and the id of the rule that sets it,
// which is empty if the cap is the rating. Ties go to the lowest id.
func (p *Policy) GetCircuitCap(circuit int) (amps unit.Amps, ruleID string) {
	return p.findLowestCap(p.iterateCircuitSites(circuit), sumCap, p.layout.Circuits[circuit].RatingAmps)
}

// FindChargerCapRule returns the id of the rule that sets a charger's CapAmps,
// which is empty if the cap is the charger's maximum. Ties go to the lowest id.
func (p *Policy) FindChargerCapRule(charger int) string {
	_, ruleID := p.findLowestCap(p.iterateChargerSites(charger), chargerCap, p.layout.Chargers[charger].MaxAmps)
	return ruleID
}

func (p *Policy) findLowestCap(sites iter.Seq[int], kind effectKind, ratingAmps unit.Amps) (amps unit.Amps, ruleID string) {
	amps = ratingAmps
	for site := range sites {
		if p.index.lowest[site][kind] > amps {
			continue
		}
		if entry := p.index.findLowest(site, kind); entry.value < amps || entry.ruleID < ruleID {
			amps, ruleID = entry.value, entry.ruleID
		}
	}
	return amps, ruleID
}
