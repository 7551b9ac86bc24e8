package roster

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Above maxChangeCount times at which rules start or end, each rule counts for all hours that it touches.
const maxChangeCount = 48

// ruleChange is a start or an end of a rule.
type ruleChange struct {
	time    unit.StoreTime
	rule    *wire.Rule
	isStart bool
}

// listLimits returns the limits at present and until end, beside the present base load and within the budgets that no deferral has changed.
func (d *depot) listLimits(end unit.StoreTime) (present *policy.Limits, changes []chargeplan.LimitChange) {
	usesWorstCase := d.isMostlySlow()
	cloneLimits := func(rules *policy.Policy) *policy.Limits {
		limits := rules.Limits.Clone()
		if usesWorstCase {
			for counter, amps := range limits.WorstCaseCaps {
				limits.Caps[counter] = min(limits.Caps[counter], amps)
			}
		}
		return limits
	}
	for _, rule := range d.Policy.ListRules() {
		if rule.UndeferredAmps != nil {
			d.Policy.Put(getUndeferredRule(rule))
		}
	}
	present = cloneLimits(d.Policy)
	isTimed := func(rule *wire.Rule) bool { return rule.EndUnixMicros != nil || rule.Daily != nil }
	active := slices.DeleteFunc(d.Policy.ListRules(), func(rule *wire.Rule) bool { return !isTimed(rule) })
	ruleChanges := d.listRuleChanges(slices.AppendSeq(slices.Clip(active), d.Scheduled.Iterate()), end)
	if len(ruleChanges) == 0 {
		return present, nil
	}
	// The fleet and label rules that end are shared with other depots, so they are replaced by own ones.
	rules := d.Policy.CloneAt(math.MaxInt64, isTimed)
	rules.Apply(active, nil)
	for len(ruleChanges) > 0 {
		start, hasChanged := ruleChanges[0].time, false
		for ; len(ruleChanges) > 0 && ruleChanges[0].time == start; ruleChanges = ruleChanges[1:] {
			if change := ruleChanges[0]; change.isStart {
				hasChanged = rules.Put(getUndeferredRule(change.rule)) || hasChanged
			} else {
				hasChanged = rules.Apply(nil, []string{change.rule.Id}) || hasChanged
			}
		}
		if hasChanged {
			changes = append(changes, chargeplan.LimitChange{Start: start, Limits: cloneLimits(rules)})
		}
	}
	return present, changes
}

// getUndeferredRule returns rule itself unless it is a budget that a deferral in any depot has changed.
func getUndeferredRule(rule *wire.Rule) *wire.Rule {
	if rule.UndeferredAmps == nil {
		return rule
	}
	undeferred := rule.CloneVT()
	undeferred.MaxAmps, undeferred.UndeferredAmps = rule.UndeferredAmps, nil
	return undeferred
}

// isMostlySlow reports whether most chargers may not use the current that a reading frees.
func (d *depot) isMostlySlow() bool {
	slowCount := 0
	for index := range d.Chargers {
		if !d.Chargers[index].IsFast {
			slowCount++
		}
	}
	return 2*slowCount > len(d.Chargers)
}

// listRuleChanges returns the changes from now until end, in time order. It starts with each rule's state now, which the store may have yet to apply.
func (d *depot) listRuleChanges(rules []*wire.Rule, end unit.StoreTime) (changes []ruleChange) {
	times := map[unit.StoreTime]bool{}
	for _, rule := range rules {
		schedule, instant := rule.GetSchedule(), d.Now.ToTime()
		for exists := true; exists && convertTime(instant) < end; instant, exists = schedule.FindNextChange(instant, d.location) {
			changes, times[convertTime(instant)] = append(changes, ruleChange{convertTime(instant), rule, schedule.IsActiveAt(instant, d.location)}), true
		}
	}
	for index := range changes {
		if c := &changes[index]; len(times) > maxChangeCount && c.time > d.Now {
			if !c.isStart {
				c.time = c.time.Add(time.Hour - time.Microsecond)
			}
			c.time = max(convertTime(c.time.ToTime().Truncate(time.Hour)), d.Now)
			// An end must not overtake the rule's next start.
			if index > 0 && changes[index-1].rule == c.rule {
				changes[index-1].time = min(changes[index-1].time, c.time)
			}
		}
	}
	slices.SortStableFunc(changes, func(a, b ruleChange) int { return cmp.Compare(a.time, b.time) })
	return changes
}

// hasRisingCap reports whether a cap on the charger or one of its circuits is higher at some time before end than at present.
func (d *depot) hasRisingCap(charger int, end unit.StoreTime) bool {
	return slices.ContainsFunc(d.limitChanges, func(change chargeplan.LimitChange) bool {
		isHigher := func(counter int32) bool { return change.Limits.Caps[counter] > d.limits.Caps[counter] }
		return change.Start < end &&
			(change.Limits.Chargers[charger].CapAmps > d.limits.Chargers[charger].CapAmps || slices.ContainsFunc(d.Layout.Chargers[charger].Counters, isHigher))
	})
}
