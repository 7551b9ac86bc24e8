package policy

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// decisiveRules reduces the rules of one scope width to those that set the lowest
// value of an effect at some rating: for each kind of effect, the winner among
// amperes, and for sum caps also the winners among percentages and among watts.
type decisiveRules struct {
	byEffect, byPercent, byWatts [effectKindCount]decisiveRule
}

type decisiveRule struct {
	value unit.Amps
	rule  *wire.Rule
}

func (d *decisiveRule) offer(offered decisiveRule) {
	switch {
	case offered.rule == nil || offered.value == NoCap:
	case d.rule == nil || offered.value < d.value || offered.value == d.value && offered.rule.Id < d.rule.Id:
		*d = offered
	}
}

func (d *decisiveRules) offerRule(rule *wire.Rule) {
	offerEffects := func(winners *[effectKindCount]decisiveRule, part *wire.Rule) {
		// At a rating of 100 A, a cap in amperes is its percentage.
		for kind, value := range getEffects(part, 100, topology.DefaultVoltage) {
			winners[kind].offer(decisiveRule{value, rule})
		}
	}
	offerEffects(&d.byPercent, &wire.Rule{Tier: rule.Tier, Scope: rule.Scope, MaxPercent: rule.MaxPercent})
	// Watts are compared as they are, since two that round to the same current at one voltage may not at another.
	offerEffects(&d.byWatts, &wire.Rule{Tier: rule.Tier, Scope: rule.Scope, MaxAmps: rule.MaxWatts})
	offerEffects(&d.byEffect, &wire.Rule{
		Tier: rule.Tier, Scope: rule.Scope,
		MaxAmps: rule.MaxAmps, ChargerMaxAmps: rule.ChargerMaxAmps, Priority: rule.Priority, FloorAmps: rule.FloorAmps,
	})
}

func (d *decisiveRules) merge(other *decisiveRules) {
	for kind := range effectKindCount {
		d.byEffect[kind].offer(other.byEffect[kind])
		d.byPercent[kind].offer(other.byPercent[kind])
		d.byWatts[kind].offer(other.byWatts[kind])
	}
}

func (d *decisiveRules) appendRules(list []*wire.Rule) []*wire.Rule {
	for kind := range effectKindCount {
		for _, rule := range [...]*wire.Rule{d.byEffect[kind].rule, d.byPercent[kind].rule, d.byWatts[kind].rule} {
			if rule != nil && !slices.Contains(list, rule) {
				list = append(list, rule)
			}
		}
	}
	return list
}

// listDecisiveRules returns a few active rules that have the effect of all.
func (s WideSelection) listDecisiveRules() []*wire.Rule {
	var ofLabels, ofFleet decisiveRules
	for _, group := range s.groups {
		switch {
		case len(group.active) == 0:
		case group.active[0].Scope.Fleet:
			ofFleet.merge(&group.decisive)
		default:
			ofLabels.merge(&group.decisive)
		}
	}
	return ofFleet.appendRules(ofLabels.appendRules(nil))
}

// SetWideRules replaces the fleet and label rules that the policy shares with other
// depots, and reports whether Caps, SafetyCaps or Chargers changed.
func (p *Policy) SetWideRules(selection WideSelection) (changed bool) {
	for _, rule := range p.decisiveWideRules {
		p.changeIndex(rule, p.index.removeRule)
	}
	p.wide, p.decisiveWideRules = selection, selection.listDecisiveRules()
	for _, rule := range p.decisiveWideRules {
		p.changeIndex(rule, p.index.addRule)
	}
	return p.updateChangedSites()
}

// HasNewSafetyRule reports whether a safety rule that decides an effect did not do so in previous.
func (s WideSelection) HasNewSafetyRule(previous WideSelection) bool {
	known := previous.listDecisiveRules()
	return slices.ContainsFunc(s.listDecisiveRules(), func(rule *wire.Rule) bool { return rule.IsSafety() && !slices.Contains(known, rule) })
}

// CloneUnshared is Clone with a copy of each wide rule, so that Apply can delete them.
func (p *Policy) CloneUnshared() *Policy {
	clone := p.Clone()
	clone.SetWideRules(WideSelection{})
	clone.Apply(p.wide.appendActive(nil), nil)
	return clone
}
