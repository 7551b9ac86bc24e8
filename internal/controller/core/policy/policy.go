// Package policy reduces a depot's active rules to one cap for each circuit and
// one cap, priority and floor for each charger. A change of a rule recomputes
// only what the rule covers.
package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
)

// NoCap is the cap of a rule that sets none.
const NoCap = math.MaxInt32

// Policy is the combined effect of the rules. Callers only read its fields.
type Policy struct {
	// Caps is the least of each circuit's rating and caps.
	Caps layout.Counters
	// SafetyCaps is like Caps, for the safety tier alone.
	SafetyCaps layout.Counters
	Chargers   []Charger

	layout       *layout.Layout
	rulesByID    map[string]*wire.Rule
	depotRules   []*wire.Rule // Fleet, label and depot scopes.
	circuitRules [][]*wire.Rule
	chargerRules [][]*wire.Rule
}

// Charger is the combined effect of the rules on one charger.
type Charger struct {
	// CapAmps is the least of the charger's maximum and its caps.
	CapAmps int32
	// SafetyCapAmps is like CapAmps, for the safety tier alone.
	SafetyCapAmps int32
	Priority      int32
	FloorAmps     int32
}

// New returns the policy of the given rules.
func New(depot *layout.Layout, activeRules []*wire.Rule) *Policy {
	p := &Policy{
		Caps:         depot.NewCounters(),
		SafetyCaps:   depot.NewCounters(),
		Chargers:     make([]Charger, len(depot.Chargers)),
		layout:       depot,
		rulesByID:    make(map[string]*wire.Rule, len(activeRules)),
		circuitRules: make([][]*wire.Rule, len(depot.Circuits)),
		chargerRules: make([][]*wire.Rule, len(depot.Chargers)),
	}
	for _, rule := range activeRules {
		p.rulesByID[rule.Id] = rule
		if list := p.locate(rule).list; list != nil {
			*list = append(*list, rule)
		}
	}
	for circuit := range depot.Circuits {
		p.updateCircuit(circuit)
	}
	for charger := range depot.Chargers {
		p.updateCharger(charger)
	}
	return p
}

// Put adds or replaces a rule, and reports whether that may have changed the policy.
func (p *Policy) Put(rule *wire.Rule) (changed bool) {
	previous := p.rulesByID[rule.Id]
	p.rulesByID[rule.Id] = rule
	site := p.locate(rule)
	if site.list != nil {
		*site.list = append(*site.list, rule)
	}
	if previous != nil {
		changed = p.unlink(previous)
	}
	return p.update(site, rule) || changed
}

// Delete removes a rule if it exists, and reports whether that changed the policy.
func (p *Policy) Delete(id string) (changed bool) {
	rule := p.rulesByID[id]
	if rule == nil {
		return false
	}
	delete(p.rulesByID, id)
	return p.unlink(rule)
}

// GetRule returns the active rule with this id, or nil.
func (p *Policy) GetRule(id string) *wire.Rule {
	return p.rulesByID[id]
}

// ListRules returns the active rules in id order.
func (p *Policy) ListRules() []*wire.Rule {
	return slices.SortedFunc(maps.Values(p.rulesByID), func(a, b *wire.Rule) int { return cmp.Compare(a.Id, b.Id) })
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
	return p.locate(rule).Coverage
}

// site is a rule's coverage and the list that indexes the rule.
type site struct {
	Coverage
	list *[]*wire.Rule
}

func (p *Policy) locate(rule *wire.Rule) site {
	switch scope := rule.Scope; {
	case scope.Charger != "":
		if charger, exists := p.layout.FindCharger(scope.Charger); exists {
			return site{Coverage{layout.NoCircuit, []int{charger}}, &p.chargerRules[charger]}
		}
	case scope.Circuit != "":
		if circuit, exists := p.layout.FindCircuit(scope.Circuit); exists {
			return site{Coverage{circuit, p.layout.Circuits[circuit].Chargers}, &p.circuitRules[circuit]}
		}
	case p.layout.Root != layout.NoCircuit:
		return site{Coverage{p.layout.Root, p.layout.Circuits[p.layout.Root].Chargers}, &p.depotRules}
	}
	return site{Coverage: Coverage{Circuit: layout.NoCircuit}}
}

func (p *Policy) unlink(rule *wire.Rule) (changed bool) {
	site := p.locate(rule)
	if site.list != nil {
		index := slices.Index(*site.list, rule)
		*site.list = slices.Delete(*site.list, index, index+1)
	}
	return p.update(site, rule)
}

func (p *Policy) update(site site, rule *wire.Rule) (changed bool) {
	if site.Circuit != layout.NoCircuit {
		changed = p.updateCircuit(site.Circuit)
		if rule.ChargerMaxAmps == nil && rule.Priority == nil && rule.FloorAmps == nil {
			return changed
		}
	}
	for _, charger := range site.Chargers {
		changed = p.updateCharger(charger) || changed
	}
	return changed
}

func (p *Policy) updateCircuit(circuit int) (changed bool) {
	ratingAmps := p.layout.Circuits[circuit].RatingAmps
	capAmps, safetyCapAmps := ratingAmps, ratingAmps
	for rule := range p.iterateCircuitRules(circuit) {
		amps := GetSumCap(rule, ratingAmps)
		capAmps = min(capAmps, amps)
		if rule.IsSafety() {
			safetyCapAmps = min(safetyCapAmps, amps)
		}
	}
	caps, safetyCaps := p.layout.GetPhases(p.Caps, circuit), p.layout.GetPhases(p.SafetyCaps, circuit)
	changed = caps[0] != capAmps || safetyCaps[0] != safetyCapAmps
	for phase := range caps {
		caps[phase], safetyCaps[phase] = capAmps, safetyCapAmps
	}
	return changed
}

func (p *Policy) updateCharger(charger int) (changed bool) {
	maxAmps := p.layout.Chargers[charger].MaxAmps
	result := Charger{CapAmps: maxAmps, SafetyCapAmps: maxAmps}
	var priority, floor narrowest
	for width, rule := range p.iterateChargerRules(charger) {
		amps := GetChargerCap(rule, maxAmps)
		result.CapAmps = min(result.CapAmps, amps)
		if rule.IsSafety() {
			result.SafetyCapAmps = min(result.SafetyCapAmps, amps)
		}
		priority.offer(width, rule.Priority)
		floor.offer(width, rule.FloorAmps)
	}
	result.Priority, result.FloorAmps = priority.value, floor.value
	changed = result != p.Chargers[charger]
	p.Chargers[charger] = result
	return changed
}

// narrowest selects the value of the narrowest scope, then the highest value.
type narrowest struct {
	isSet bool
	width int
	value int32
}

func (n *narrowest) offer(width int, value *int32) {
	if value != nil && (!n.isSet || width < n.width || width == n.width && *value > n.value) {
		*n = narrowest{isSet: true, width: width, value: *value}
	}
}

// GetSumCap returns the rule's cap on the sum in a scope with this rating, or NoCap.
func GetSumCap(rule *wire.Rule, ratingAmps int32) int32 {
	amps := int32(NoCap)
	if rule.MaxAmps != nil {
		amps = *rule.MaxAmps
	}
	if rule.MaxPercent != nil {
		amps = min(amps, ratingAmps**rule.MaxPercent/100)
	}
	return amps
}

// GetChargerCap returns the rule's cap on a covered charger with this maximum, or NoCap.
func GetChargerCap(rule *wire.Rule, maxAmps int32) int32 {
	amps := int32(NoCap)
	if rule.Scope.Charger != "" {
		amps = GetSumCap(rule, maxAmps)
	}
	if rule.ChargerMaxAmps != nil {
		amps = min(amps, *rule.ChargerMaxAmps)
	}
	return amps
}
