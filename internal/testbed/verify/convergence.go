package verify

import (
	"cmp"
	"slices"
	"time"
)

// maxFinalMismatch is how long a charger may be away from its reference target
// when the history ends.
const maxFinalMismatch = int64(5 * time.Second)

// change is a write, the arrival of a vehicle or a scheduled instant, in one depot.
type change struct {
	start int64
	// end is when the last affected charger converged, or never.
	end int64
	// write is nil for an arrival, which has the charger's state instead.
	write   *write
	arrival *state
	// isScheduled is set, and neither of those, if rules start or end by their schedules.
	isScheduled bool
	// isReading and isPlan are the same for a meter's reading and for a plan's directives.
	isReading, isPlan bool
	// affectedCount counts the affected chargers, and pendingCount those of them
	// that have not converged.
	affectedCount, pendingCount int
	grants                      grantTimes
}

// pastTarget is a reference target that a charger had since its oldest pending change.
type pastTarget struct {
	amps int32
	// change is nil if the cause is not measured, or once it has converged.
	change *change
}

// referenceCharger is a charger during the replay against the reference.
type referenceCharger struct {
	// state is nil until the first boot.
	state  *state
	target int32
	// accountedUntil is the time up to which usage includes the charger.
	accountedUntil int64
	// mismatchStart is when the active limit left the target, or never.
	mismatchStart int64
	pastTargets   []pastTarget
	// boundAmps is noBound unless the charger pauses or waits for its next increase.
	boundAmps int32
}

// usage has integrals over the measured time.
type usage struct {
	deliveredAmpNanos, targetAmpNanos float64
	mismatchNanos, chargerNanos       float64
}

// referenceReplay runs the inputs of one depot through the reference allocation
// and compares the targets with the chargers' active limits.
type referenceReplay struct {
	*depotChecker
	rules      *ruleSet
	allocator  *allocator
	tracked    []referenceCharger
	cutTracker *cutTracker
	baseLoads  []baseLoadChange
	early      earlySteps
	// orders has the changes that are still to come.
	orders []orderChange
	// slow is nil in a depot without slow chargers.
	slow *slowTracker
}

// replayReference fills the changes, cuts, usage and recovery times of the checker.
func (c *depotChecker) replayReference(exposures []exposureChange, steps []ruleStep, bounds []bound) {
	rules := newRuleSet(c.depot)
	r := &referenceReplay{
		depotChecker: c, rules: rules, allocator: newAllocator(rules),
		tracked: make([]referenceCharger, len(c.chargers)), cutTracker: newCutTracker(c.depot), baseLoads: c.listReferenceBaseLoads(), orders: c.listOrders(),
	}
	r.slow, r.early = c.newSlowTracker(rules), newEarlySteps(c.depot)
	for index := range r.tracked {
		r.tracked[index].boundAmps = noBound
	}
	// At equal times the order is rules, exposures, states: a cause precedes its effect.
	applyInputs := func(until int64) {
		for {
			switch {
			case len(bounds) > 0 && bounds[0].time <= until && (len(steps) == 0 || bounds[0].time <= steps[0].time):
				r.applyOrders(bounds[0].time)
				r.applyBound(bounds[0])
				bounds = bounds[1:]
			case len(steps) > 0 && steps[0].time <= until && (len(exposures) == 0 || steps[0].time <= exposures[0].time):
				r.advanceTo(steps[0].time)
				steps = r.applySteps(steps)
			case len(exposures) > 0 && exposures[0].time <= until:
				r.advanceTo(exposures[0].time)
				r.applyExposure(exposures[0])
				exposures = exposures[1:]
			default:
				r.advanceTo(until)
				return
			}
		}
	}
	for _, s := range c.impairBehindFailedGateways(c.listStatesByTime()) {
		applyInputs(s.time)
		r.applyState(s)
	}
	applyInputs(c.run.span.end)
	r.checkEnd()
	r.slow.checkMismatches(c.run.clientEnd)
	c.cuts, c.lateCaps = r.cutTracker.cuts, r.cutTracker.lateCaps
}

func (c *depotChecker) listStatesByTime() []*state {
	type sortKey struct {
		time           int64
		charger, index int32
	}
	var keys []sortKey
	for _, events := range c.chargers {
		for i := range events.states {
			keys = append(keys, sortKey{events.states[i].time, int32(events.charger.index), int32(i)})
		}
	}
	slices.SortFunc(keys, func(a, b sortKey) int {
		if a.time != b.time {
			return cmp.Compare(a.time, b.time)
		}
		return cmp.Or(cmp.Compare(a.charger, b.charger), cmp.Compare(a.index, b.index))
	})
	states := make([]*state, len(keys))
	for i, key := range keys {
		states[i] = &c.chargers[key.charger].states[key.index]
	}
	return states
}

// applySteps applies the first step and the others of the same write or instant,
// and returns the remaining steps.
func (r *referenceReplay) applySteps(steps []ruleStep) []ruleStep {
	first, count := steps[0], 1
	var cause *change
	if first.isWrite {
		cause = &change{start: first.operation.write.scheduled, write: first.operation.write}
		r.changes = append(r.changes, cause)
		for count < len(steps) && steps[count].isWrite && steps[count].operation.write == cause.write {
			count++
		}
	} else if r.options.MeasureSchedule {
		cause = &change{start: first.time, isScheduled: true}
		r.changes = append(r.changes, cause)
		for count < len(steps) && !steps[count].isWrite && steps[count].time == first.time {
			count++
		}
	}
	for _, step := range steps[:count] {
		r.rules.applyStep(step)
		r.trackSchedule(step)
		r.cutTracker.applyStep(step)
	}
	r.updateTargets(first.time, cause)
	r.slow.updateTargets(first.time)
	return steps[count:]
}

func (r *referenceReplay) applyExposure(exposure exposureChange) {
	input := &r.allocator.demands[exposure.charger]
	input.fixedAmps = exposure.amps
	if model := r.depot.chargers[exposure.charger].ocpp; model != nil && model.isUncontrolled {
		input.fixedAmps = model.hardwareMaxAmps
	}
	if input.isFixed {
		r.updateTargets(exposure.time, nil)
	}
}

func (r *referenceReplay) getDemand(index int) demand {
	tracked := &r.tracked[index]
	s := tracked.state
	input := demand{s.demandMinAmps, s.demandMaxAmps, s.energyStep, s.isImpaired, r.allocator.demands[index].fixedAmps, 0}
	bounded := r.depot.chargers[index].applyBound(input, tracked.boundAmps)
	if bounded.maxAmps < input.maxAmps {
		bounded.unpacedAmps = input.maxAmps
	}
	return bounded
}

func (r *referenceReplay) applyBound(b bound) {
	if tracked := &r.tracked[b.charger]; tracked.boundAmps != b.amps {
		tracked.boundAmps = b.amps
		r.allocator.demands[b.charger] = r.getDemand(b.charger)
		r.updateTargets(b.time, nil)
	}
}

func (r *referenceReplay) applyState(s *state) {
	index := int(s.charger)
	tracked := &r.tracked[index]
	r.accountUsage(tracked, s.time)
	previous := tracked.state
	tracked.state = s
	if previous == nil {
		previous, tracked.mismatchStart = &state{}, never
	}
	r.cutTracker.addActiveAmps(r.depot.chargers[index], s.activeAmps-previous.activeAmps, s.time)
	input := &r.allocator.demands[index]
	isArrival := previous.bootID != 0 && previous.demandMaxAmps == 0 && s.demandMaxAmps > 0
	if next := r.getDemand(index); next != *input || previous.bootID == 0 {
		*input = next
		var cause *change
		if isArrival {
			cause = &change{start: s.time, arrival: s}
			r.changes = append(r.changes, cause)
		}
		r.updateTargets(s.time, cause)
	}
	r.compareLimit(index, s.time)
	r.slow.applyState(s)
}

// updateTargets recomputes the reference after cause, which may be nil.
func (r *referenceReplay) updateTargets(now int64, cause *change) {
	r.allocator.computeTargets()
	r.lowerTargetsEarly(now)
	for index, target := range r.allocator.targets {
		tracked := &r.tracked[index]
		if target == tracked.target {
			continue
		}
		r.accountUsage(tracked, now)
		tracked.target = target
		if tracked.state == nil || r.countExemption(exemptImpairedTarget, tracked.state.isImpaired) {
			continue
		}
		if cause != nil && (cause.arrival == nil || cause.arrival == tracked.state) {
			cause.affectedCount++
			cause.pendingCount++
			cause.end = never
			tracked.pastTargets = append(tracked.pastTargets, pastTarget{target, cause})
		} else if len(tracked.pastTargets) > 0 {
			tracked.pastTargets = append(tracked.pastTargets, pastTarget{amps: target})
		}
		r.compareLimit(index, now)
	}
}

// compareLimit ends the pending changes of a charger that has converged: its
// active limit equals the newest target, or it equals the target of a change or
// of a later one under a grant that reflects the change.
func (r *referenceReplay) compareLimit(index int, now int64) {
	tracked := &r.tracked[index]
	s := tracked.state
	config := r.depot.chargers[index]
	matchesNewest := config.holdsTarget(s, tracked.target) || s.isImpaired
	if matchesNewest {
		tracked.mismatchStart = never
		r.recoveries[index].recordMatch(now)
	} else {
		tracked.mismatchStart = min(tracked.mismatchStart, now)
	}
	applied := r.chargers[index].getAppliedGrant(s)
	// An OCPP limit that equals its fallback has no expiry.
	isUnderGrant := s.expiresAt != 0 || applied != nil && r.depot.chargers[index].ocpp != nil && applied.limitAmps == applied.fallbackAmps
	matchesLater := false
	for i, past := range slices.Backward(tracked.pastTargets) {
		matchesLater = matchesLater || config.holdsTarget(s, past.amps)
		if past.change != nil && (matchesNewest || matchesLater && isUnderGrant && past.change.isReflectedBy(applied)) {
			tracked.pastTargets[i].change = nil
			if past.change.isReflectedBy(applied) {
				past.change.grants.add(applied.time)
			}
			if past.change.pendingCount--; past.change.pendingCount == 0 {
				past.change.end = now
			}
		}
	}
	for len(tracked.pastTargets) > 0 && tracked.pastTargets[0].change == nil {
		tracked.pastTargets = tracked.pastTargets[1:]
	}
}

// isReflectedBy reports whether the owner knew of the change when it sent g.
func (c *change) isReflectedBy(g *grant) bool {
	if g == nil {
		return false
	}
	if c.write != nil {
		return g.ruleVersion >= c.write.version
	}
	if c.isScheduled || c.isReading || c.isPlan {
		return g.time >= c.start
	}
	return cmp.Or(cmp.Compare(g.bootID, c.arrival.bootID), cmp.Compare(g.seenClock, c.arrival.clock)) >= 0
}

func (r *referenceReplay) accountUsage(tracked *referenceCharger, now int64) {
	duration := float64(r.run.measured.getOverlap(interval{tracked.accountedUntil, now}))
	tracked.accountedUntil = now
	s := tracked.state
	if s == nil || s.isImpaired {
		return
	}
	r.usage.chargerNanos += duration
	if !r.depot.chargers[s.charger].holdsTarget(s, tracked.target) {
		r.usage.mismatchNanos += duration
	}
	if s.demandMaxAmps > 0 {
		r.usage.deliveredAmpNanos += duration * float64(min(s.activeAmps, tracked.target))
		r.usage.targetAmpNanos += duration * float64(tracked.target)
	}
}

// checkEnd checks the parts of P4 that concern the end of the history.
func (r *referenceReplay) checkEnd() {
	unconverged := map[*change]int{}
	for index := range r.tracked {
		tracked := &r.tracked[index]
		r.accountUsage(tracked, r.run.span.end)
		for _, past := range tracked.pastTargets {
			unconverged[past.change] = index
		}
		// Simulators outlive the controllers at shutdown, so only the time until
		// the last request or marker counts.
		lastSeconds := interval{r.run.clientEnd - maxFinalMismatch, r.run.span.end}
		if tracked.state == nil || r.countExemption(exemptFinalLimit, tracked.state.isImpaired || !r.isCheckable(lastSeconds)) {
			continue
		}
		if r.countCheck(checkFinalLimits, tracked.mismatchStart < lastSeconds.start) {
			r.addViolation(checkFinalLimits, tracked.mismatchStart, "charger %s stayed away from its reference target until the end, where it holds %d A instead of %d A",
				r.depot.chargers[index].id, tracked.state.activeAmps, tracked.target)
		}
	}
	canCheck := r.isCheckable(interval{r.run.span.end - convergenceLimit, r.run.span.end})
	for _, c := range r.changes {
		if c.affectedCount == 0 || r.countExemption(exemptChangeAtEnd, c.end == never && (!canCheck || !r.run.isLongBeforeEnd(c))) {
			continue
		}
		if index := unconverged[c]; r.countCheck(checkConvergence, c.end == never) {
			r.addViolation(checkConvergence, c.start, "%s never converged for %d of %d chargers; charger %s holds %d A instead of %d A",
				c, c.pendingCount, c.affectedCount, r.depot.chargers[index].id, r.tracked[index].state.activeAmps, r.tracked[index].target)
		}
	}
}

func (c *change) String() string {
	if c.write != nil {
		return c.write.String()
	}
	if c.isScheduled {
		return "the start or end of scheduled rules"
	}
	if c.isReading {
		return "a meter's reading"
	}
	if c.isPlan {
		return "a charging plan"
	}
	return "the arrival of a vehicle"
}

// isCheckable reports whether the network was healthy and the reference
// determined throughout an interval.
func (c *depotChecker) isCheckable(during interval) bool {
	return !c.run.unhealthy.overlaps(during) && !c.undetermined.overlaps(during)
}
