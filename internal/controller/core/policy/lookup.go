package policy

import (
	"iter"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// iterateCircuitRules yields the rules that may cap the sum on a circuit.
func (p *Policy) iterateCircuitRules(circuit int) iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		lists := [2][]*wire.Rule{p.circuitRules[circuit]}
		if circuit == p.layout.Root {
			lists[1] = p.depotRules
		}
		for _, list := range lists {
			for _, rule := range list {
				if !yield(rule) {
					return
				}
			}
		}
	}
}

// iterateChargerRules yields the rules that cover a charger, each with the width
// of its scope. From narrow to wide the scopes are: the charger, its circuits
// from the innermost out, the depot, labels, the fleet.
func (p *Policy) iterateChargerRules(charger int) iter.Seq2[int, *wire.Rule] {
	return func(yield func(int, *wire.Rule) bool) {
		for _, rule := range p.chargerRules[charger] {
			if !yield(0, rule) {
				return
			}
		}
		path := p.layout.Chargers[charger].Path
		for depth, circuit := range path {
			for _, rule := range p.circuitRules[circuit] {
				if !yield(1+depth, rule) {
					return
				}
			}
		}
		for _, rule := range p.depotRules {
			if !yield(1+len(path)+getWidthAboveDepot(rule.Scope), rule) {
				return
			}
		}
	}
}

func getWidthAboveDepot(scope *wire.Scope) int {
	switch {
	case scope.Depot != "":
		return 0
	case len(scope.Labels) > 0:
		return 1
	default:
		return 2
	}
}

// GetCircuitCap returns a circuit's cap and the id of the rule that sets it,
// which is empty if the cap is the rating. Ties go to the lowest id.
func (p *Policy) GetCircuitCap(circuit int) (amps int32, ruleID string) {
	ratingAmps := p.layout.Circuits[circuit].RatingAmps
	lowest := lowestCap{amps: ratingAmps}
	for rule := range p.iterateCircuitRules(circuit) {
		lowest.offer(GetSumCap(rule, ratingAmps), rule.Id)
	}
	return lowest.amps, lowest.ruleID
}

// FindChargerCapRule returns the id of the rule that sets a charger's CapAmps,
// which is empty if the cap is the charger's maximum. Ties go to the lowest id.
func (p *Policy) FindChargerCapRule(charger int) string {
	maxAmps := p.layout.Chargers[charger].MaxAmps
	lowest := lowestCap{amps: maxAmps}
	for _, rule := range p.iterateChargerRules(charger) {
		lowest.offer(GetChargerCap(rule, maxAmps), rule.Id)
	}
	return lowest.ruleID
}

type lowestCap struct {
	amps   int32
	ruleID string
}

func (l *lowestCap) offer(amps int32, ruleID string) {
	if amps < l.amps || amps == l.amps && ruleID < l.ruleID {
		*l = lowestCap{amps, ruleID}
	}
}
