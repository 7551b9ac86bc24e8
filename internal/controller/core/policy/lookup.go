package policy

import (
	"iter"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// GetRule returns the active rule with this id, or nil.
func (p *Policy) GetRule(id string) *wire.Rule {
	if rule, exists := p.rulesByID.Get(id); exists {
		return rule
	}
	return p.wide.GetActiveRule(id)
}

// ListRules returns the active rules in id order.
func (p *Policy) ListRules() []*wire.Rule {
	if len(p.wide.groups) == 0 {
		return p.rulesByID.Values()
	}
	return wire.SortRules(p.wide.appendActive(p.rulesByID.Values()))
}

// HasAtMostRules is also false if any wide rule covers the depot, since counting those would take as long as listing them.
func (p *Policy) HasAtMostRules(count int) bool {
	return len(p.wide.groups) == 0 && p.rulesByID.Len() <= count
}

// ListOwnRuleIDs returns the ids of the selected rules among those that name the depot or a part of it.
func (p *Policy) ListOwnRuleIDs(isSelected func(*wire.Rule) bool) (ids []string) {
	for id, rule := range p.rulesByID.Scan {
		if isSelected(rule) {
			ids = append(ids, id)
		}
	}
	return ids
}

// IterateOwnRules yields the rules that are not wide, in id order.
func (p *Policy) IterateOwnRules() iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		p.rulesByID.Scan(func(_ string, rule *wire.Rule) bool { return yield(rule) })
	}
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
	if scopeIndex, exists := p.findScope(rule.Scope); exists {
		return p.getScopeCoverage(scopeIndex)
	}
	return Coverage{Circuit: layout.NoCircuit}
}

// IterateCaps yields each counter that the rule caps, with that cap.
func (p *Policy) IterateCaps(rule *wire.Rule) iter.Seq2[int32, unit.Amps] {
	return func(yield func(int32, unit.Amps) bool) {
		depot, coverage := p.layout, p.GetCoverage(rule)
		for _, charger := range coverage.Chargers {
			amps := GetChargerCap(rule, depot.Chargers[charger].MaxAmps, depot.Voltage)
			if amps == NoCap {
				break
			}
			if !yield(depot.GetChargerCounter(charger), p.getProvenCap(amps)) {
				return
			}
		}
		if coverage.Circuit == layout.NoCircuit {
			return
		}
		amps := GetSumCap(rule, depot.Circuits[coverage.Circuit].RatingAmps, depot.Voltage)
		if depot.IsPlaceholder && rule.IsTotal() { // A removed depot gets no budget, whose status would name its chargers.
			amps = 0
		}
		for counter := range depot.IterateCounters(coverage.Circuit) {
			if amps == NoCap || !yield(counter, p.getProvenCap(amps)) {
				return
			}
		}
	}
}

// getProvenCap returns the most that certainly fits a cap. Without the depot's voltage, ratings and base load, that is 0 A.
func (p *Policy) getProvenCap(amps unit.Amps) unit.Amps {
	if p.layout.IsPlaceholder && amps != NoCap {
		return 0
	}
	return amps
}

// GetCaps returns the least of a counter's rating and caps, and the same for the safety tier
// alone. Both include the base load.
func (p *Policy) GetCaps(counter int32) (capAmps, safetyCapAmps unit.Amps) {
	if charger, exists := p.layout.FindCounterCharger(counter); exists {
		return p.Chargers[charger].CapAmps, p.Chargers[charger].SafetyCapAmps
	}
	caps, earlyAmps := p.circuits[p.layout.GetCircuit(counter)], p.early.getCap(counter)
	return min(caps.capAmps, earlyAmps), min(caps.safetyCapAmps, earlyAmps)
}

// ListBindingRules returns up to maxCount rules that set a counter's cap, by tier and then by id.
// It returns none if that cap is the rating.
func (p *Policy) ListBindingRules(counter int32, maxCount int) (ids []string) {
	capAmps, _ := p.GetCaps(counter)
	if capAmps == p.getScopeRating(p.getCounterScope(counter)) {
		return nil
	}
	for _, kinds := range [...]capKinds{safetyCaps, utilityCaps, allCaps} {
		for _, id := range slices.Sorted(p.iterateCapsBelow(counter, capAmps+1, maxCount, kinds)) {
			if len(ids) < maxCount && !slices.Contains(ids, id) {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// IterateExceededRules yields the rules with a cap history that cap any of counters below getAmps.
// If one of them is wide, it yields all wide ones, because the index has only the lowest.
func (p *Policy) IterateExceededRules(counters []int32, getAmps func(counter int32) unit.Amps) iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		isListed, hasWideRule := map[string]bool{}, false
		for _, counter := range counters {
			for id := range p.iterateCapsBelow(counter, getAmps(counter), math.MaxInt, safetyCaps, utilityCaps) {
				if isListed[id] {
					continue
				}
				rule, isOwn := p.rulesByID.Get(id)
				if isListed[id], hasWideRule = true, hasWideRule || !isOwn; isOwn && !yield(rule) {
					return
				}
			}
		}
		if !hasWideRule {
			return
		}
		for _, rule := range p.wide.appendActive(nil) {
			if rule.HasCapHistory() && !yield(rule) {
				return
			}
		}
	}
}

// capKinds selects the caps of some tiers.
type capKinds struct{ ofSum, ofCharger effectKind }

var (
	allCaps     = capKinds{sumCap, chargerCap}
	safetyCaps  = capKinds{safetySumCap, safetyChargerCap}
	utilityCaps = capKinds{utilitySumCap, utilityChargerCap}
)

// iterateCapsBelow yields the ids of the rules in the index that cap a counter below amps, up to maxCount for each scope.
func (p *Policy) iterateCapsBelow(counter int32, amps unit.Amps, maxCount int, tiers ...capKinds) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, kinds := range tiers {
			scopes, kind := p.iterateCircuitScopes(p.layout.GetCircuit(counter)), kinds.ofSum
			if charger, exists := p.layout.FindCounterCharger(counter); exists {
				scopes, kind = p.iterateChargerScopes(charger), kinds.ofCharger
			}
			for scopeIndex := range scopes {
				if p.index.lowest[scopeIndex][kind] < amps && !p.index.yieldBelow(scopeIndex, kind, amps, maxCount, yield) {
					return
				}
			}
		}
	}
}
