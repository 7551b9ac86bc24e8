package verify

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minNotice is how long the chargers must have been reachable, after a scheduled cap was
	// saved, for it to hold from its start. maxNotice is how early that time may be.
	minNotice = int64(5 * time.Second)
	maxNotice = int64(24 * time.Hour)
)

// raise is a grant that raised an exposure, with the resulting sum at each node
// of the charger's path.
type raise struct {
	grant *grant
	sums  []int32
}

// enforcement is a cap that the API has reported as enforced, or a scheduled one of
// which the chargers could be told in time.
type enforcement struct {
	check check
	interval
	nodeCap
	operation *operation
}

// capChecker checks P1 in one depot.
type capChecker struct {
	*depotChecker
	exposures []int32
	// sums includes baseLoad less its maximum. baseLoads has its changes to come.
	sums, baseLoad phaseSums
	baseLoads      []baseLoadChange
	// upcoming is sorted by start. enforcedByNode has the enforcements that have started.
	upcoming       []enforcement
	enforcedByNode [][]enforcement
	raises         []raise
}

func (c *depotChecker) checkCaps(changes []exposureChange, steps []ruleStep) {
	checker := capChecker{
		depotChecker: c, exposures: make([]int32, len(c.depot.chargers)), sums: make(phaseSums, len(c.depot.nodes)),
		baseLoad: c.depot.maxBaseLoad, baseLoads: c.listLowestBaseLoads(),
		upcoming: c.listEnforcements(steps), enforcedByNode: make([][]enforcement, len(c.depot.nodes)),
	}
	for _, change := range changes {
		checker.advanceTo(change.time)
		checker.applyChange(change)
	}
	checker.advanceTo(never)
	checker.checkRaises(steps)
}

// listEnforcements returns the caps that held from a 200 to ?wait=enforced or from
// their scheduled start, until their end or until the next write of their rule was sent.
func (c *depotChecker) listEnforcements(steps []ruleStep) []enforcement {
	var enforcements []enforcement
	for _, step := range steps {
		o := step.operation
		kind, activeAt, start := checkEnforcedCaps, o.write.sent, o.write.replied
		if !step.isWrite {
			kind, activeAt, start = checkScheduledCaps, step.time, step.time
		}
		if step.isWrite && !o.write.isEnforced || !step.isWrite && !step.isActive || o.rule == nil || !o.rule.schedule.isActive(c.depot, activeAt) {
			continue
		}
		end := o.rule.schedule.findTransition(c.depot, interval{activeAt, c.run.span.end})
		if next := o.position + 1; next < len(o.history.saved) {
			end = min(end, o.history.saved[next].write.saveWindow.start)
		}
		for _, unknown := range o.history.unknown {
			if unknown.mayReplace(o, never) {
				end = min(end, unknown.write.sent)
			}
		}
		holds := interval{start + c.clocks.errorBound, end - c.clocks.errorBound}
		mustHold := func(node int) bool {
			return holds.start < holds.end && (step.isWrite || !c.countExemption(exemptStartWithoutNotice, !c.hadNotice(node, o.write.saveWindow.end, start)))
		}
		if o.rule.isTotal() && mustHold(c.depot.root) {
			c.totalHolds = append(c.totalHolds, enforcement{check: checkTotals, interval: holds, operation: o})
		}
		for _, limit := range o.rule.listCaps(c.depot) {
			if mustHold(limit.node) {
				enforcements = append(enforcements, enforcement{kind, holds, limit, o})
			}
		}
	}
	slices.SortStableFunc(enforcements, func(a, b enforcement) int { return cmp.Compare(a.start, b.start) })
	return enforcements
}

// hadNotice reports whether the chargers below node could be told of a cap that was saved
// at savedAt: all were reachable for minNotice, outside faults, before they had to step.
func (c *depotChecker) hadNotice(node int, savedAt, startsAt int64) bool {
	window := interval{max(savedAt, startsAt-maxNotice, c.run.span.start), startsAt}
	excluded := slices.Clone(c.run.unhealthy)
	for _, index := range c.depot.nodes[node].chargers {
		events := &c.chargers[index]
		model, settle := events.charger.ocpp, events.charger.getSettleTime()
		if len(events.states) == 0 || model != nil && model.isUncontrolled {
			return false
		}
		excluded = append(excluded, interval{0, events.states[0].time}, interval{startsAt - settle, never})
		if model != nil && !model.isLeased {
			// Its clock is not trusted to take a step, so it must be reachable at the end.
			excluded = append(excluded, interval{0, startsAt - settle - minNotice})
		}
		states := events.listStates(window)
		for i := range states {
			if i+1 < len(states) && !states[i].isReachable() {
				excluded = append(excluded, interval{states[i].time, states[i+1].time})
			}
		}
		if last := &states[len(states)-1]; !last.isReachable() {
			excluded = append(excluded, interval{last.time, never})
		}
	}
	for _, next := range newIntervalSet(excluded) {
		if min(next.start, window.end)-window.start >= minNotice {
			return true
		}
		window.start = max(window.start, next.end)
	}
	return window.end-window.start >= minNotice
}

func (c *capChecker) startEnforcements(now int64) {
	for ; len(c.upcoming) > 0 && c.upcoming[0].start < now; c.upcoming = c.upcoming[1:] {
		started := c.upcoming[0]
		c.enforcedByNode[started.node] = append(c.enforcedByNode[started.node], started)
		c.checkEnforcement(started, started.start, c.sums.getHighest(started.node))
	}
}

func (c *capChecker) checkEnforcement(e enforcement, now int64, sum int32) {
	if c.countCheck(e.check, sum > e.amps) {
		c.addViolation(e.check, now, "%s has an exposure of %d A, above the cap of %d A that rule %s version %d has had to hold since %s",
			c.depot.formatNode(e.node), sum, e.amps, e.operation.ruleID, e.operation.write.version, formatTime(e.start))
	}
}

func (c *capChecker) applyChange(change exposureChange) {
	changed := c.depot.chargers[change.charger]
	increase := change.amps - c.exposures[change.charger]
	c.exposures[change.charger] = change.amps
	c.sums.add(changed, increase)
	if increase < 0 {
		return
	}
	sums := make([]int32, len(changed.path))
	for i, node := range changed.path {
		sums[i] = c.sums.getHighestFor(changed, node)
		if rating := c.depot.nodes[node].subtractBaseLoad(c.depot.nodes[node].ratingAmps); c.countCheck(checkRatings, sums[i] > rating) {
			c.addViolation(checkRatings, change.time, "%s has an exposure of %v A by phase, above its rating of %d A, after charger %s rose to %d A",
				c.depot.formatNode(node), c.sums[node], rating, changed.id, change.amps)
		}
		c.enforcedByNode[node] = slices.DeleteFunc(c.enforcedByNode[node], func(e enforcement) bool { return e.end <= change.time })
		for _, e := range c.enforcedByNode[node] {
			c.checkEnforcement(e, change.time, sums[i])
		}
	}
	if change.raisingGrant == nil || c.countExemption(exemptRenewal, change.isRenewal) {
		return
	}
	// By the time that a revised cut raises the limit, the limit from before the cut has ended.
	for i := range sums {
		sums[i] -= max(change.amps-max(change.raisingGrant.limitAmps, change.raisingGrant.fallbackAmps), 0)
	}
	c.raises = append(c.raises, raise{change.raisingGrant, sums})
	if len(c.run.unconfirmed) > 0 && c.countCheck(checkRestoreIncreases, c.run.unconfirmed.overlaps(interval{change.time, change.time + 1})) {
		c.addViolation(checkRestoreIncreases, change.time, "grant %s raised charger %s to %d A before the restore was confirmed",
			change.raisingGrant.key, changed.id, change.amps)
	}
}

// checkRaises compares each raise with the caps at its grant's rule_version.
func (c *capChecker) checkRaises(steps []ruleStep) {
	slices.SortFunc(c.raises, func(a, b raise) int {
		return cmp.Or(cmp.Compare(a.grant.ruleVersion, b.grant.ruleVersion), cmp.Compare(a.grant.time, b.grant.time))
	})
	rules := newRuleSet(c.depot)
	for _, r := range c.raises {
		for ; len(steps) > 0 && steps[0].precedesGrant(r.grant); steps = steps[1:] {
			rules.applyStep(steps[0])
		}
		c.counts[checkRaisingGrants].CheckedCount++
		c.checkRaise(r, rules)
	}
}

func (s ruleStep) precedesGrant(g *grant) bool {
	if s.isWrite {
		return s.operation.write.version <= g.ruleVersion
	}
	return s.time <= g.time
}

func (c *capChecker) checkRaise(r raise, rules *ruleSet) {
	raised := c.depot.chargers[r.grant.charger]
	for i, node := range raised.path {
		for _, o := range rules.activeByNode[node] {
			if capAmps := o.rule.getCap(c.depot, node); r.sums[i] > capAmps && !c.mayBeLifted(o, nodeCap{node, r.sums[i]}, r.grant.time) {
				c.addViolation(checkRaisingGrants, r.grant.time,
					"grant %s of %d A for charger %s at rule_version %d raised the exposure of %s to %d A, above the cap of %d A of rule %s version %d",
					r.grant.key, r.grant.limitAmps, raised.id, r.grant.ruleVersion, c.depot.formatNode(node), r.sums[i], capAmps, o.ruleID, o.write.version)
				return
			}
		}
	}
}

// mayBeLifted reports whether the rule that o saved may allow needed at now,
// by its schedule or by a later value that was already submitted.
func (c *capChecker) mayBeLifted(o *operation, needed nodeCap, now int64) bool {
	// A grant does not show whether its owner has seen a scheduled activation.
	// An owner that has not seen it for a whole lease can no longer grant.
	if !o.rule.schedule.isActive(c.depot, now+c.clocks.errorBound) ||
		c.countExemption(exemptRaiseNearScheduledStart, !o.rule.schedule.isActive(c.depot, max(o.write.sent, now-leaseDuration))) {
		return true
	}
	now += c.clocks.errorBound
	allowsNeeded := func(other *operation) bool { return other.rule.getCap(c.depot, needed.node) >= needed.amps }
	later := o.history.saved[o.position:max(o.position, o.history.findFirstSavedAfter(now))]
	return slices.ContainsFunc(later, allowsNeeded) ||
		slices.ContainsFunc(o.history.unknown, func(u *operation) bool { return u.mayReplace(o, now) && allowsNeeded(u) })
}
