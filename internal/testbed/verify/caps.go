package verify

import (
	"cmp"
	"slices"
)

// raise is a grant that raised an exposure, with the resulting sum at each node
// of the charger's path.
type raise struct {
	grant *grant
	sums  []int32
}

// enforcement is a cap that the API has reported as enforced.
type enforcement struct {
	interval
	nodeCap
	operation *operation
}

// capChecker checks P1 in one depot.
type capChecker struct {
	*depotChecker
	exposures []int32
	sums      phaseSums
	// upcoming is sorted by start. enforcedByNode has the enforcements that have started.
	upcoming       []enforcement
	enforcedByNode [][]enforcement
	raises         []raise
}

func (c *depotChecker) checkCaps(changes []exposureChange, steps []ruleStep) {
	checker := capChecker{
		depotChecker: c, exposures: make([]int32, len(c.depot.chargers)), sums: make(phaseSums, len(c.depot.nodes)),
		upcoming: c.listEnforcements(steps), enforcedByNode: make([][]enforcement, len(c.depot.nodes)),
	}
	for _, change := range changes {
		checker.startEnforcements(change.time)
		checker.applyChange(change)
	}
	checker.startEnforcements(never)
	checker.checkRaises(steps)
}

// listEnforcements returns the caps that held from a 200 to ?wait=enforced until
// the next write of their rule was sent.
func (c *depotChecker) listEnforcements(steps []ruleStep) []enforcement {
	var enforcements []enforcement
	for _, step := range steps {
		o := step.operation
		if !step.isWrite || !o.write.isEnforced || o.rule == nil || !o.rule.schedule.isActive(c.depot, o.write.sent) {
			continue
		}
		end := o.rule.schedule.findTransition(c.depot, interval{o.write.sent, c.run.span.end})
		if next := o.position + 1; next < len(o.history.saved) {
			end = min(end, o.history.saved[next].write.saveWindow.start)
		}
		for _, unknown := range o.history.unknown {
			if unknown.mayReplace(o, never) {
				end = min(end, unknown.write.sent)
			}
		}
		holds := interval{o.write.replied + c.clocks.errorBound, end - c.clocks.errorBound}
		for _, limit := range o.rule.listCaps(c.depot) {
			if holds.start < holds.end {
				enforcements = append(enforcements, enforcement{holds, limit, o})
			}
		}
	}
	slices.SortStableFunc(enforcements, func(a, b enforcement) int { return cmp.Compare(a.start, b.start) })
	return enforcements
}

func (c *capChecker) startEnforcements(now int64) {
	for ; len(c.upcoming) > 0 && c.upcoming[0].start < now; c.upcoming = c.upcoming[1:] {
		started := c.upcoming[0]
		c.enforcedByNode[started.node] = append(c.enforcedByNode[started.node], started)
		c.checkEnforcement(started, started.start, c.sums.getHighest(started.node))
	}
}

func (c *capChecker) checkEnforcement(e enforcement, now int64, sum int32) {
	if c.countCheck(checkEnforcedCaps, sum > e.amps) {
		c.addViolation(checkEnforcedCaps, now, "%s has an exposure of %d A, above the cap of %d A that rule %s version %d enforced at %s",
			c.depot.formatNode(e.node), sum, e.amps, e.operation.ruleID, e.operation.write.version, formatTime(e.operation.write.replied))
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
	if change.raisingGrant != nil {
		c.raises = append(c.raises, raise{change.raisingGrant, sums})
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
	if !o.rule.schedule.isActive(c.depot, max(o.write.sent, now-leaseDuration)) || !o.rule.schedule.isActive(c.depot, now+c.clocks.errorBound) {
		return true
	}
	now += c.clocks.errorBound
	allowsNeeded := func(other *operation) bool { return other.rule.getCap(c.depot, needed.node) >= needed.amps }
	later := o.history.saved[o.position:max(o.position, o.history.findFirstSavedAfter(now))]
	return slices.ContainsFunc(later, allowsNeeded) ||
		slices.ContainsFunc(o.history.unknown, func(u *operation) bool { return u.mayReplace(o, now) && allowsNeeded(u) })
}
