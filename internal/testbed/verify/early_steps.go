package verify

import (
	"maps"
	"slices"
)

// earlySteps models O4 in the reference: from its stepLead before a scheduled cap, an
// OCPP charger gets at most its target under that cap. The difference goes to nobody.
type earlySteps struct {
	// scheduled has the saved operations whose rules have a schedule and a cap.
	scheduled []*operation
	// longestLead is 0 in a depot without OCPP chargers.
	longestLead int64
	// nextAt is when the next charger takes a step, or never.
	nextAt int64
}

func newEarlySteps(d *depot) earlySteps {
	steps := earlySteps{nextAt: never}
	for _, c := range d.chargers {
		if c.ocpp != nil {
			steps.longestLead = max(steps.longestLead, c.ocpp.stepLead)
		}
	}
	return steps
}

func (r *referenceReplay) trackSchedule(step ruleStep) {
	o := step.operation
	if r.early.longestLead == 0 || !step.isWrite || o.rule == nil {
		return
	}
	if o.rule.schedule != nil && len(o.rule.listCaps(r.depot)) > 0 {
		r.early.scheduled = append(r.early.scheduled, o)
	}
}

// advanceTo applies the plans, readings and early steps up to until.
func (r *referenceReplay) advanceTo(until int64) {
	r.applyOrders(until)
	r.advanceTimers(until)
}

func (r *referenceReplay) advanceTimers(until int64) {
	for r.early.nextAt <= until {
		now := r.early.nextAt
		r.applyBaseLoads(now)
		r.updateTargets(now, nil)
	}
	r.applyBaseLoads(until)
}

// lowerTargetsEarly follows computeTargets.
func (r *referenceReplay) lowerTargetsEarly(now int64) {
	e := &r.early
	e.nextAt = never
	e.scheduled = slices.DeleteFunc(e.scheduled, func(o *operation) bool { return r.rules.saved[o.history] != o })
	for _, o := range e.scheduled {
		startsAt := o.rule.schedule.findStart(r.depot, interval{now, r.run.span.end + e.longestLead})
		if startsAt == never {
			continue
		}
		var budgets []int32
		for _, c := range r.depot.chargers {
			switch {
			case c.ocpp == nil || r.allocator.demands[c.index].isFixed:
			case now < startsAt-c.ocpp.stepLead:
				e.nextAt = min(e.nextAt, startsAt-c.ocpp.stepLead)
			default:
				if budgets == nil {
					budgets = r.computeTargetsAt(startsAt)
				}
				r.allocator.targets[c.index] = min(r.allocator.targets[c.index], budgets[c.index])
			}
		}
	}
}

// computeTargetsAt allocates the present demands under the rules that will be active at startsAt.
func (r *referenceReplay) computeTargetsAt(startsAt int64) []int32 {
	rules := newRuleSet(r.depot)
	for o := range maps.Values(r.rules.saved) {
		rules.applyStep(ruleStep{operation: o, isWrite: true, isActive: o.rule.schedule.isActive(r.depot, startsAt)})
	}
	rules.directives = r.rules.directives
	future := newAllocator(rules)
	copy(future.demands, r.allocator.demands)
	future.computeTargets()
	return future.targets
}

// findStart returns the first time in the interval, after its start, at which s becomes active, or never.
func (s *schedule) findStart(d *depot, within interval) int64 {
	next := s.findTransition(d, within)
	if next != never && !s.isActive(d, next) {
		return s.findTransition(d, interval{next, within.end})
	}
	return next
}
