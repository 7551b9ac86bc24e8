package policy

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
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

// lastingRules has the decisive ones among a group's active rules that end at until or later.
type lastingRules struct {
	until unit.StoreTime
	decisiveRules
}

// listLastingRules returns an element for each time at which the decisive rules change, the latest first.
func listLastingRules(active []*wire.Rule, now time.Time) (list []lastingRules) {
	ends := make(map[*wire.Rule]unit.StoreTime, len(active))
	for _, rule := range active {
		ends[rule] = math.MaxInt64
		if end, exists := rule.GetSchedule().FindNextChange(now, now.Location()); exists {
			ends[rule] = unit.StoreTime(end.UnixMicro())
		}
	}
	var decisive decisiveRules
	for _, rule := range slices.SortedStableFunc(slices.Values(active), func(a, b *wire.Rule) int { return cmp.Compare(ends[b], ends[a]) }) {
		previous := decisive
		if decisive.offerRule(rule); decisive == previous {
			continue
		}
		if count := len(list); count > 0 && list[count-1].until == ends[rule] {
			list = list[:count-1]
		}
		list = append(list, lastingRules{ends[rule], decisive})
	}
	return list
}

// listDecisiveBySchedule returns the decisive ones among the rules of each schedule, in id order.
func listDecisiveBySchedule(list []*wire.Rule) (result []*wire.Rule) {
	bySchedule := map[rules.Schedule]*decisiveRules{}
	for _, rule := range list {
		schedule := rule.GetSchedule()
		if bySchedule[schedule] == nil {
			bySchedule[schedule] = &decisiveRules{}
		}
		bySchedule[schedule].offerRule(rule)
	}
	for _, decisive := range bySchedule {
		result = append(result, decisive.appendRules(nil)...)
	}
	return wire.SortRules(result)
}

// listDecisiveRules returns a few rules that have the effect of all active ones that outlast storeTime.
// hasEnded decides that for the daily ones, and is nil if none has ended.
func (s WideSelection) listDecisiveRules(storeTime unit.StoreTime, hasEnded func(*wire.Rule) bool) []*wire.Rule {
	var ofLabels, ofFleet decisiveRules
	for _, group := range s.groups {
		if len(group.active) == 0 {
			continue
		}
		decisive := &ofLabels
		if group.active[0].Scope.Fleet {
			decisive = &ofFleet
		}
		if count, _ := slices.BinarySearchFunc(group.lasting, storeTime, func(l lastingRules, t unit.StoreTime) int { return cmp.Compare(t, l.until) }); count > 0 {
			decisive.merge(&group.lasting[count-1].decisiveRules)
		}
		group.offerDailyRules(decisive, hasEnded)
	}
	return ofFleet.appendRules(ofLabels.appendRules(nil))
}

// offerDailyRules scans the schedules only if one of the lowest rules has ended.
func (p *widePhases) offerDailyRules(decisive *decisiveRules, hasEnded func(*wire.Rule) bool) {
	switch {
	case len(p.daily) == 0:
	case hasEnded == nil || !slices.ContainsFunc(p.lowestDaily.appendRules(nil), hasEnded):
		decisive.merge(&p.lowestDaily)
	default:
		for _, rule := range p.daily {
			if !hasEnded(rule) {
				decisive.offerRule(rule)
			}
		}
	}
}

// SetWideRules replaces the fleet and label rules that the policy shares with other
// depots, and reports whether the limits changed.
func (p *Policy) SetWideRules(selection WideSelection) (changed bool) {
	p.wide = selection
	return p.setDecisiveRules(selection.listDecisiveRules(0, nil))
}

func (p *Policy) setDecisiveRules(decisive []*wire.Rule) (changed bool) {
	for _, rule := range p.decisiveWideRules {
		p.changeIndex(rule, p.index.removeRule)
	}
	p.decisiveWideRules = decisive
	for _, rule := range decisive {
		p.changeIndex(rule, p.index.addRule)
	}
	return p.updateChangedScopes()
}

// HasNewSafetyRule reports whether a safety rule that decides an effect did not do so in previous.
func (s WideSelection) HasNewSafetyRule(previous WideSelection) bool {
	known := previous.listDecisiveRules(0, nil)
	return slices.ContainsFunc(s.listDecisiveRules(0, nil), func(rule *wire.Rule) bool { return rule.IsSafety() && !slices.Contains(known, rule) })
}
