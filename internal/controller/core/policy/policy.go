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

// Policy is the combined effect of the rules. Callers only read its fields.
type Policy struct {
	// Caps is the least of each circuit's rating and caps, less its base load.
	Caps layout.Counters
	// BaseLoad is what loads other than chargers draw. It is replaced, never modified.
	BaseLoad layout.Counters
	// WorstCaseCaps is like Caps, without any reading. It is nil in a depot without max_base_load_amps.
	WorstCaseCaps layout.Counters
	// SafetyCaps is like Caps, for the safety tier alone.
	SafetyCaps layout.Counters
	Chargers   []Charger

	maxBaseLoad layout.Counters

	layout    *layout.Layout
	rulesByID *btree.Map[string, *wire.Rule]
	index     effectIndex
	// wide is in the index only with decisiveWideRules.
	wide              WideSelection
	decisiveWideRules []*wire.Rule
	// previous has the effects of each site from before the current batch changed them.
	previous []siteEffects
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

type siteEffects struct {
	site    int
	effects effects
}

// New returns the policy of the given rules.
func New(depot *layout.Layout, activeRules []*wire.Rule) *Policy {
	p := &Policy{
		Caps:       depot.NewCounters(),
		SafetyCaps: depot.NewCounters(),
		BaseLoad:   depot.SumMaxBaseLoad(),
		Chargers:   make([]Charger, len(depot.Chargers)),
		layout:     depot,
		rulesByID:  &btree.Map[string, *wire.Rule]{},
		index:      newEffectIndex(len(depot.Chargers) + len(depot.Circuits) + rootSiteCount),
	}
	if p.maxBaseLoad = p.BaseLoad; depot.HasBaseLoad() {
		p.WorstCaseCaps = depot.NewCounters()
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
	clone.Caps, clone.SafetyCaps, clone.Chargers = slices.Clone(p.Caps), slices.Clone(p.SafetyCaps), slices.Clone(p.Chargers)
	clone.WorstCaseCaps = slices.Clone(p.WorstCaseCaps)
	clone.rulesByID, clone.index, clone.previous = p.rulesByID.Copy(), p.index.clone(), nil
	return &clone
}

// Apply deletes rules, where they exist, and then adds or replaces rules. It reports
// whether Caps, SafetyCaps or Chargers changed.
func (p *Policy) Apply(put []*wire.Rule, deletedIDs []string) (changed bool) {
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
	return p.updateChangedSites()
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
func (p *Policy) changeIndex(rule *wire.Rule, change func(site int, ruleID string, values effects)) {
	site, exists := p.findSite(rule.Scope)
	if !exists {
		return
	}
	before := p.index.lowest[site]
	change(site, rule.Id, getEffects(rule, p.getSiteRating(site), p.layout.Voltage))
	if p.index.lowest[site] != before {
		p.previous = append(p.previous, siteEffects{site, before})
	}
}

// updateChangedSites derives the exported fields from the index.
func (p *Policy) updateChangedSites() (changed bool) {
	slices.SortStableFunc(p.previous, func(a, b siteEffects) int { return a.site - b.site })
	sites := slices.CompactFunc(p.previous, func(a, b siteEffects) bool { return a.site == b.site })
	// Nested circuits share chargers, so past this count one pass over all is cheaper.
	remainingCount := len(p.Chargers)
	for _, previous := range sites {
		coverage := p.getSiteCoverage(previous.site)
		if coverage.Circuit != layout.NoCircuit {
			changed = p.updateCircuit(coverage.Circuit) || changed
		}
		if slices.Equal(previous.effects[chargerCap:], p.index.lowest[previous.site][chargerCap:]) {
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
	p.previous = nil
	return changed
}

func (p *Policy) updateCircuit(circuit int) (changed bool) {
	combined := noEffects
	for site := range p.iterateCircuitSites(circuit) {
		combined.addWiderScope(&p.index.lowest[site])
	}
	ratingAmps := p.layout.Circuits[circuit].RatingAmps
	capAmps, safetyCapAmps := min(ratingAmps, combined[sumCap]), min(ratingAmps, combined[safetySumCap])
	caps, safetyCaps := p.layout.GetPhases(p.Caps, circuit), p.layout.GetPhases(p.SafetyCaps, circuit)
	for phase, baseLoadAmps := range p.layout.GetPhases(p.BaseLoad, circuit) {
		amps, safetyAmps := SubtractBaseLoad(capAmps, baseLoadAmps), SubtractBaseLoad(safetyCapAmps, baseLoadAmps)
		changed = changed || caps[phase] != amps || safetyCaps[phase] != safetyAmps
		caps[phase], safetyCaps[phase] = amps, safetyAmps
	}
	return p.updateWorstCaseCap(circuit, capAmps) || changed
}

func (p *Policy) updateAllChargers() (changed bool) {
	for charger := range p.Chargers {
		changed = p.updateCharger(charger) || changed
	}
	return changed
}

func (p *Policy) updateCharger(charger int) (changed bool) {
	combined := noEffects
	for site := range p.iterateChargerSites(charger) {
		combined.addWiderScope(&p.index.lowest[site])
	}
	maxAmps := p.layout.Chargers[charger].MaxAmps
	result := Charger{
		CapAmps:       min(maxAmps, combined[chargerCap]),
		SafetyCapAmps: min(maxAmps, combined[safetyChargerCap]),
		Priority:      int32(combined.getNegatedValue(negatedPriority)),
		FloorAmps:     combined.getNegatedValue(negatedFloor),
	}
	changed = result != p.Chargers[charger]
	p.Chargers[charger] = result
	return changed
}
