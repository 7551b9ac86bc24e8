package verify

import (
	"cmp"
	"slices"
	"sort"
)

// ruleStep is a change of one rule in one depot.
type ruleStep struct {
	time      int64
	operation *operation
	// isWrite is set if the step saves operation. Otherwise it activates or
	// deactivates operation's rule, provided that is still the saved one.
	isWrite  bool
	isActive bool
}

// depotRules is the part of a ruleLog that concerns one depot.
type depotRules struct {
	// operations is sorted by version.
	operations []*operation
	// removals deactivates rules that a delete with unknown outcome removed.
	removals []ruleStep
	// undetermined has the times at which a write with unknown outcome may or
	// may not be in force.
	undetermined []interval
}

// splitByDepot returns the rules of each depot, by depot index.
func (l *ruleLog) splitByDepot(f *fleet) []depotRules {
	byDepot := make([]depotRules, len(f.depots))
	var depots []*depot
	for _, w := range l.saved {
		for i := range w.operations {
			o := &w.operations[i]
			depots = o.rule.appendDepots(depots[:0], f)
			if o.position > 0 {
				depots = o.history.saved[o.position-1].rule.appendDepots(depots, f)
			}
			for _, d := range depots {
				if rules := &byDepot[d.index]; len(rules.operations) == 0 || rules.operations[len(rules.operations)-1] != o {
					rules.operations = append(rules.operations, o)
				}
			}
		}
	}
	for _, history := range l.rules {
		for _, o := range history.unknown {
			addUnknownOperation(o, f, byDepot)
		}
	}
	return byDepot
}

// addUnknownOperation marks the depots of o as undetermined, from when o was
// sent until the write that is known to have followed it.
func addUnknownOperation(o *operation, f *fleet, byDepot []depotRules) {
	history, end := o.history, never
	depots := o.rule.appendDepots(nil, f)
	next := history.findFirstSavedAfter(o.write.replied)
	if next > 0 {
		depots = history.saved[next-1].rule.appendDepots(depots, f)
	}
	if next < len(history.saved) {
		end = history.saved[next].write.saveWindow.end
	}
	var removal *ruleStep
	if index := sort.Search(len(history.reads), func(i int) bool { return history.reads[i].sent > o.write.replied }); index < len(history.reads) {
		r := history.reads[index]
		shown := history.findVersion(r.version)
		if r.rule == nil {
			shown = history.findSavedBefore(r.replied)
		}
		switch {
		case shown == nil:
			end = 0
		case r.rule == nil && shown.rule != nil:
			end, removal = min(end, r.replied), &ruleStep{time: r.replied, operation: shown}
		default:
			end = min(end, shown.write.saveWindow.end)
		}
	}
	for _, d := range depots {
		if o.write.sent < end {
			byDepot[d.index].undetermined = append(byDepot[d.index].undetermined, interval{o.write.sent, end})
		}
		if removal != nil {
			byDepot[d.index].removals = append(byDepot[d.index].removals, *removal)
		}
	}
}

// listSteps returns the depot's rule changes in the order in which the
// reference takes them.
//
// A write takes effect at the latest time at which it can have been saved: the
// first reply or grant with its version or a later one. An earlier time would
// let a change count as converged before it was saved.
func (c *depotChecker) listSteps(rules depotRules) []ruleStep {
	steps := make([]ruleStep, len(rules.operations))
	firstGrants := c.findFirstGrants(rules.operations)
	var firstGrant *grant
	for i, o := range slices.Backward(rules.operations) {
		if candidate := firstGrants[i]; candidate != nil && (firstGrant == nil || candidate.time < firstGrant.time) {
			firstGrant = candidate
		}
		saveTime := o.write.saveWindow.end
		if firstGrant != nil {
			saveTime = min(saveTime, firstGrant.time)
			if c.countCheck(checkRuleVersionExists, firstGrant.time+c.clocks.errorBound < o.write.sent) {
				c.addViolation(checkRuleVersionExists, firstGrant.time, "a grant for charger %s has rule_version %d, before %s got version %d",
					c.depot.chargers[firstGrant.charger].id, firstGrant.ruleVersion, o.write, o.write.version)
			}
		}
		saveTime = max(saveTime, o.write.saveWindow.start)
		steps[i] = ruleStep{time: saveTime, operation: o, isWrite: true, isActive: o.rule != nil && o.rule.schedule.isActive(c.depot, max(saveTime, c.run.span.start))}
	}
	for _, step := range steps {
		steps = c.appendTransitions(steps, step)
	}
	steps = append(steps, rules.removals...)
	slices.SortStableFunc(steps, func(a, b ruleStep) int { return cmp.Compare(a.time, b.time) })
	return steps
}

// findFirstGrants returns, for each operation, the first grant that reflects it
// and not the next one, or nil.
func (c *depotChecker) findFirstGrants(operations []*operation) []*grant {
	versions := make([]uint64, len(operations))
	for i, o := range operations {
		versions[i] = o.write.version
	}
	first := make([]*grant, len(operations))
	for _, events := range c.chargers {
		for i := range events.grants {
			g := &events.grants[i]
			count, _ := slices.BinarySearch(versions, g.ruleVersion+1)
			if count > 0 && (first[count-1] == nil || g.time < first[count-1].time) {
				first[count-1] = g
			}
		}
	}
	return first
}

// appendTransitions appends the steps that the schedule of a saved rule causes.
func (c *depotChecker) appendTransitions(steps []ruleStep, step ruleStep) []ruleStep {
	o := step.operation
	if o.rule == nil {
		return steps
	}
	end := c.run.span.end
	if next := o.position + 1; next < len(o.history.saved) {
		end = o.history.saved[next].write.saveWindow.end
	}
	for {
		transition := o.rule.schedule.findTransition(c.depot, interval{max(step.time, c.run.span.start), end})
		if transition == never {
			return steps
		}
		step = ruleStep{time: transition, operation: o, isActive: !step.isActive}
		steps = append(steps, step)
	}
}
