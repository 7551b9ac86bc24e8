// Package policy reduces a depot's active rules to one cap for each circuit and
// one cap, priority and floor for each charger. A batch of changes costs logarithmic
// time for each rule, and one pass over the chargers whose scopes it changes.
package policy

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Limits is what an allocation must respect.
type Limits struct {
	// Caps is the least of each circuit's rating and caps, less its base load, and at most its overload bound.
	Caps layout.Counters
	// WorstCaseCaps is like Caps, after the readings. It is higher only with max_overload_seconds.
	// SafetyCaps is like Caps, for the safety tier alone.
	WorstCaseCaps, SafetyCaps layout.Counters
	Chargers                  []Charger
}

// Clone returns independent limits.
func (l *Limits) Clone() *Limits {
	return &Limits{slices.Clone(l.Caps), slices.Clone(l.WorstCaseCaps), slices.Clone(l.SafetyCaps), slices.Clone(l.Chargers)}
}

// LowerChargerCap adds a cap on a charger.
func (l *Limits) LowerChargerCap(charger int, amps unit.Amps) {
	l.Chargers[charger].CapAmps = min(l.Chargers[charger].CapAmps, amps)
}

// RemoveCap lifts the caps of a circuit's counter, except a lower one for after the readings.
func (l *Limits) RemoveCap(counter int32) {
	if l.WorstCaseCaps[counter] >= l.Caps[counter] {
		l.WorstCaseCaps[counter] = NoCap / 2
	}
	l.Caps[counter], l.SafetyCaps[counter] = NoCap/2, NoCap/2
}

// Policy is the combined effect of the rules. Callers only read its fields.
type Policy struct {
	Limits
	// BaseLoad is what loads other than chargers draw, and WorstBaseLoad what they count at
	// after the readings. Both are replaced, never modified.
	BaseLoad, WorstBaseLoad layout.Counters

	circuits []circuitCaps
	// changedCounters may have duplicates.
	changedCounters []int32
	early           EarlyLimits

	layout     *layout.Layout
	rulesByID  *btree.Map[string, *wire.Rule]
	index      effectIndex
	batchCount uint64
	// wide is in the index only with decisiveWideRules.
	wide              WideSelection
	decisiveWideRules []*wire.Rule
	// previous has the effects of each scope from before the current batch changed them.
	previous []scopeEffects
}

// Charger is the combined effect of the rules on one charger.
type Charger struct {
	// CapAmps is the least of the charger's maximum and its caps.
	CapAmps unit.Amps
	// SafetyCapAmps is like CapAmps, for the safety tier alone.
	SafetyCapAmps unit.Amps
	Priority      int32
	FloorAmps     unit.Amps
}

// circuitCaps include the base load.
type circuitCaps struct {
	capAmps, safetyCapAmps unit.Amps
	// worstCaseCapAmps is capAmps with the circuit's WorstCaseRatingAmps.
	worstCaseCapAmps unit.Amps
}

type scopeEffects struct {
	scopeIndex int
	effects    effects
}

// New returns the policy of the given rules.
func New(depot *layout.Layout, activeRules []*wire.Rule) *Policy {
	p := &Policy{
		Limits:        Limits{depot.NewCounters(), depot.NewCounters(), depot.NewCounters(), make([]Charger, len(depot.Chargers))},
		BaseLoad:      depot.MaxBaseLoad,
		WorstBaseLoad: depot.MaxBaseLoad,
		circuits:      make([]circuitCaps, len(depot.Circuits)),
		layout:        depot,
		rulesByID:     &btree.Map[string, *wire.Rule]{},
		index:         newEffectIndex(len(depot.Chargers) + len(depot.Circuits) + rootScopeCount),
	}
	for circuit := range depot.Circuits {
		p.updateCircuit(circuit)
	}
	p.updateAllChargers()
	p.Apply(activeRules, nil)
	return p
}

// Clone returns an independent policy, in time proportional to the depot's size and
// not to its rules. It counts as a change of p: no other method may run meanwhile.
func (p *Policy) Clone() *Policy {
	clone := *p
	clone.Limits, clone.circuits, clone.changedCounters = *p.Limits.Clone(), slices.Clone(p.circuits), nil
	clone.rulesByID, clone.index, clone.previous = p.rulesByID.Copy(), p.index.clone(), nil
	return &clone
}

// CloneAt is CloneStored without the rules that end by storeTime. hasEnded decides that for the depot's
// own rules and for daily ones. The wide rules stay shared, so only their distinct daily schedules add to its cost.
func (p *Policy) CloneAt(storeTime unit.StoreTime, hasEnded func(*wire.Rule) bool) *Policy {
	clone := p.CloneStored()
	clone.setDecisiveRules(p.wide.listDecisiveRules(storeTime, hasEnded))
	clone.Apply(nil, p.ListOwnRuleIDs(hasEnded))
	return clone
}

// TakeChangedCounters returns the counters whose caps have changed since the last call. The
// result is valid until the next change.
func (p *Policy) TakeChangedCounters() (counters []int32) {
	counters, p.changedCounters = p.changedCounters, p.changedCounters[:0]
	return counters
}

// Apply deletes rules, where they exist, and then adds or replaces rules. It reports
// whether the limits changed.
func (p *Policy) Apply(put []*wire.Rule, deletedIDs []string) (changed bool) {
	p.batchCount++
	for _, id := range deletedIDs {
		if deleted, exists := p.rulesByID.Delete(id); exists {
			p.changeIndex(deleted, p.index.removeRule)
		}
	}
	for _, rule := range put {
		if replaced, exists := p.rulesByID.Set(rule.Id, rule); exists {
			p.changeIndex(replaced, p.index.removeRule)
		}
		p.changeIndex(rule, p.index.addRule)
	}
	return p.updateChangedScopes()
}

// Put is Apply for one added or replaced rule.
func (p *Policy) Put(rule *wire.Rule) (changed bool) {
	return p.Apply([]*wire.Rule{rule}, nil)
}

// Delete is Apply for one deleted rule.
func (p *Policy) Delete(id string) (changed bool) {
	return p.Apply(nil, []string{id})
}

// changeIndex skips a rule whose circuit or charger the depot does not have.
func (p *Policy) changeIndex(rule *wire.Rule, change func(scopeIndex int, ruleID string, values effects)) {
	scopeIndex, exists := p.findScope(rule.Scope)
	if !exists {
		return
	}
	before := p.index.lowest[scopeIndex]
	values := getEffects(rule, p.getScopeRating(scopeIndex), p.layout.Voltage)
	for kind := range negatedPriority {
		values[kind] = p.getProvenCap(values[kind])
	}
	change(scopeIndex, rule.Id, values)
	if p.index.lowest[scopeIndex] != before {
		p.previous = append(p.previous, scopeEffects{scopeIndex, before})
	}
}

// maxRetainedChangeCount keeps one large batch from holding memory in every depot.
const maxRetainedChangeCount = 16

// updateChangedScopes derives the exported fields from the index.
func (p *Policy) updateChangedScopes() (changed bool) {
	slices.SortStableFunc(p.previous, func(a, b scopeEffects) int { return a.scopeIndex - b.scopeIndex })
	scopes := slices.CompactFunc(p.previous, func(a, b scopeEffects) bool { return a.scopeIndex == b.scopeIndex })
	// Nested circuits share chargers, so past this count one pass over all is cheaper.
	remainingCount := len(p.Chargers)
	for _, previous := range scopes {
		coverage := p.getScopeCoverage(previous.scopeIndex)
		if coverage.Circuit != layout.NoCircuit {
			changed = p.updateCircuit(coverage.Circuit) || changed
		}
		if slices.Equal(previous.effects[chargerCap:], p.index.lowest[previous.scopeIndex][chargerCap:]) {
			continue
		}
		if remainingCount -= len(coverage.Chargers); remainingCount >= 0 {
			for _, charger := range coverage.Chargers {
				changed = p.updateCharger(charger) || changed
			}
		}
	}
	if remainingCount < 0 {
		changed = p.updateAllChargers() || changed
	}
	if p.previous = p.previous[:0]; cap(p.previous) > maxRetainedChangeCount {
		p.previous = nil
	}
	return changed
}

func (p *Policy) updateCircuit(circuit int) (changed bool) {
	combined := noEffects
	for scopeIndex := range p.iterateCircuitScopes(circuit) {
		combined.addWiderScope(&p.index.lowest[scopeIndex])
	}
	ratingAmps := p.layout.Circuits[circuit].RatingAmps
	caps := circuitCaps{min(ratingAmps, combined[sumCap]), min(ratingAmps, combined[safetySumCap]), min(p.layout.Circuits[circuit].WorstCaseRatingAmps, combined[sumCap])}
	if caps == p.circuits[circuit] {
		return false
	}
	p.circuits[circuit] = caps
	for counter := range p.layout.IterateCounters(circuit) {
		p.updateCounter(counter)
	}
	return true
}

func (p *Policy) updateCounter(counter int32) {
	capAmps, safetyCapAmps := p.GetCaps(counter)
	boundAmps := p.getOverloadBound(counter)
	earlyAmps := p.early.BaseLoad.Get(counter)
	p.Caps[counter] = min(SubtractBaseLoad(capAmps, max(p.BaseLoad[counter], earlyAmps)), boundAmps)
	p.SafetyCaps[counter] = min(SubtractBaseLoad(safetyCapAmps, max(p.BaseLoad[counter], earlyAmps)), boundAmps)
	p.WorstCaseCaps[counter] = SubtractBaseLoad(p.GetWorstCaseCap(counter), max(p.WorstBaseLoad[counter], earlyAmps))
	p.changedCounters = append(p.changedCounters, counter)
}

func (p *Policy) updateAllChargers() (changed bool) {
	for charger := range p.Chargers {
		changed = p.updateCharger(charger) || changed
	}
	return changed
}

func (p *Policy) updateCharger(charger int) (changed bool) {
	combined := noEffects
	for scopeIndex := range p.iterateChargerScopes(charger) {
		combined.addWiderScope(&p.index.lowest[scopeIndex])
	}
	maxAmps := min(p.layout.Chargers[charger].MaxAmps, p.early.getCap(p.layout.GetChargerCounter(charger)))
	result := Charger{
		CapAmps:       min(maxAmps, combined[chargerCap]),
		SafetyCapAmps: min(maxAmps, combined[safetyChargerCap]),
		Priority:      int32(combined.getNegatedValue(negatedPriority)),
		FloorAmps:     combined.getNegatedValue(negatedFloor),
	}
	if changed = result != p.Chargers[charger]; changed {
		p.changedCounters = append(p.changedCounters, p.layout.GetChargerCounter(charger))
	}
	p.Chargers[charger] = result
	return changed
}
