package verify

import (
	"slices"
	"sort"
	"time"
)

const (
	// maxInputAge bounds the age of the rules, demands and exposures on which an owner
	// acts. Near a fault it is a lease more.
	maxInputAge = int64(5 * time.Second)
	// maxStepLead is how long before a scheduled cap a reachable charger may be lowered
	// for it, beside its time to answer and to settle.
	maxStepLead = int64(3 * time.Second)
)

// series is a value that changes over time, in time order. It is 0 before its first point.
type series []point

type point struct {
	time  int64
	value int32
}

func (s *series) setValue(now int64, value int32) {
	if len(*s) == 0 || (*s)[len(*s)-1].value != value {
		*s = append(*s, point{now, value})
	}
}

// getRange returns the lowest and highest value during an interval.
func (s series) getRange(during interval) (lowest, highest int32) {
	next := sort.Search(len(s), func(i int) bool { return s[i].time > during.start })
	if next > 0 {
		lowest, highest = s[next-1].value, s[next-1].value
	}
	for ; next < len(s) && s[next].time <= during.end; next++ {
		lowest, highest = min(lowest, s[next].value), max(highest, s[next].value)
	}
	return lowest, highest
}

// stopChecker checks P8 in one depot. The owner sees its inputs late and in another
// order than the history, so a stop is needless only if there was room for the vehicle
// under the worst combination of recent inputs.
type stopChecker struct {
	*depotChecker
	// These are by node. The caps leave room for the maximum base load, and extraBaseLoads has what readings add to that.
	caps, safetyCaps, extraBaseLoads []series
	// These are by charger.
	floors, priorities, exposures []series
	plans                         []plannedSeries
}

func (c *depotChecker) checkStops(exposures []exposureChange, steps []ruleStep) {
	var checker *stopChecker
	for index := range c.chargers {
		events := &c.chargers[index]
		for i := 1; i < len(events.states); i++ {
			previous, current := &events.states[i-1], &events.states[i]
			isStop := previous.activeAmps > 0 && current.activeAmps == 0 && previous.demandMaxAmps > 0 && current.demandMaxAmps > 0
			applied := events.getAppliedGrant(current)
			if !isStop || c.countExemption(exemptStopUnreachable, !current.isHealthy()) || current.hasLeaseExpired ||
				c.countExemption(exemptStopWithoutGrant, applied == nil || applied.limitAmps > 0 && events.charger.ocpp != nil) || c.countExemption(exemptStopUnderTotal, c.isUnderTotal()) {
				continue
			}
			if checker == nil {
				checker = c.newStopChecker(exposures, steps)
			}
			checker.checkStop(events.charger, applied, current)
		}
	}
}

func (c *depotChecker) newStopChecker(exposures []exposureChange, steps []ruleStep) *stopChecker {
	nodeCount, chargerCount := len(c.depot.nodes), len(c.chargers)
	checker := &stopChecker{
		depotChecker: c, caps: make([]series, nodeCount), safetyCaps: make([]series, nodeCount), extraBaseLoads: make([]series, nodeCount),
		floors: make([]series, chargerCount), priorities: make([]series, chargerCount), exposures: make([]series, chargerCount),
	}
	checker.recordOrders(c.listOrders())
	for _, change := range c.listReferenceBaseLoads() {
		for node, amps := range change.baseLoad {
			checker.extraBaseLoads[node].setValue(change.time, max(slices.Max(amps[:])-c.depot.nodes[node].maxBaseLoadAmps, 0))
		}
	}
	for _, change := range exposures {
		checker.exposures[change.charger].setValue(change.time, change.amps)
	}
	rules := newRuleSet(c.depot)
	for node := range nodeCount {
		checker.recordNode(rules, node, 0)
	}
	for _, step := range steps {
		nodes := step.operation.rule.listNodes(c.depot)
		if previous := rules.saved[step.operation.history]; previous != nil {
			nodes = append(nodes, previous.rule.listNodes(c.depot)...)
		}
		rules.applyStep(step)
		for _, node := range nodes {
			checker.recordNode(rules, node, step.time)
		}
	}
	return checker
}

func (c *stopChecker) recordNode(rules *ruleSet, node int, now int64) {
	safetyAmps := c.depot.nodes[node].ratingAmps
	for _, active := range rules.activeByNode[node] {
		if active.isSafetyRule() {
			safetyAmps = min(safetyAmps, active.rule.getCap(c.depot, node))
		}
	}
	c.caps[node].setValue(now, rules.capAmps[node])
	c.safetyCaps[node].setValue(now, safetyAmps)
	if c.depot.isCharger(node) {
		c.floors[node].setValue(now, rules.floorAmps[node])
		c.priorities[node].setValue(now, rules.priorities[node])
	}
}

// checkStop judges a stop by the limit of g, or by one of its steps.
func (c *stopChecker) checkStop(stopped *charger, g *grant, stop *state) {
	answerTime := int64(stop.slowAnswerMs) * int64(time.Millisecond)
	recent := interval{g.time - maxInputAge - answerTime, stop.time + maxStepLead + answerTime + stopped.settle}
	isNearFault := c.run.unhealthy.overlaps(interval{recent.start - ownerLeaseDuration, g.time})
	if isNearFault {
		recent.start -= ownerLeaseDuration
	}
	// An owner does not know what was enforced before a restore, and the history has no
	// scheduled start after its end.
	if c.countExemption(exemptStopUndetermined, c.undetermined.overlaps(recent)) || c.countExemption(exemptStopAfterRestore, c.run.unconfirmed.overlaps(recent)) ||
		c.countExemption(exemptStopAtEnd, recent.end > c.run.span.end) {
		return
	}
	// Under a cap that is still pending a successor goes by the stored ceilings. The history lacks them, but none exceeds its charger's maximum.
	hasCapChanged := func(node int) bool {
		lowest, highest := c.caps[node].getRange(recent)
		return lowest < highest
	}
	lacksRoom := func(countsMaximums bool) bool {
		return slices.ContainsFunc(stopped.path, func(node int) bool { return !c.hasRoom(stopped, node, recent, isNearFault, countsMaximums) })
	}
	hasRoom := !c.mayBeDeferred(stopped, recent) && !lacksRoom(false)
	if c.countExemption(exemptStopUnderNewCap, hasRoom && isNearFault && slices.ContainsFunc(stopped.path, hasCapChanged) && lacksRoom(true)) {
		return
	}
	if !c.countExemption(exemptStopOnArrival, hasRoom && c.isBriefStopOnArrival(stopped, g, stop)) && c.countCheck(checkNeedlessStops, hasRoom) {
		c.addViolation(checkNeedlessStops, g.time, "grant %s stopped the vehicle at charger %s, although every cap left room for its minimum", g.key, stopped.id)
	}
}

// isBriefStopOnArrival reports whether the vehicle arrived at an OCPP charger, which cannot discard
// the withdrawal of its standby current, and started again as soon as the others could be cut.
func (c *stopChecker) isBriefStopOnArrival(stopped *charger, g *grant, stop *state) bool {
	if stopped.ocpp == nil {
		return false
	}
	var cutTime int64
	for i := range c.chargers {
		events := &c.chargers[i]
		for _, s := range events.listStates(interval{stop.time, stop.time}) {
			cutTime = max(cutTime, events.charger.getSettleTime()+maxSlowAnswerCount*int64(s.slowAnswerMs)*int64(time.Millisecond))
		}
	}
	events, restartDeadline := &c.chargers[stopped.index], stop.time+maxInputAge+max(cutTime, stopped.minIncreaseInterval)
	return slices.ContainsFunc(events.listStates(interval{g.time - maxInputAge, stop.time}), func(s state) bool { return s.demandMaxAmps == 0 }) &&
		(restartDeadline > c.run.clientEnd || slices.ContainsFunc(events.listStates(interval{stop.time, restartDeadline}), func(s state) bool {
			return s.activeAmps > 0 || s.demandMaxAmps == 0 || !s.isHealthy()
		}))
}

func (c *charger) getSettleTime() int64 {
	if c.ocpp != nil {
		return c.ocpp.settle
	}
	return c.settle
}

func (c *stopChecker) hasRoom(stopped *charger, node int, recent interval, isNearFault, countsMaximums bool) bool {
	capAmps, _ := c.caps[node].getRange(recent)
	capAmps = min(capAmps, c.getOfflineCap(node, recent))
	safetyAmps, _ := c.safetyCaps[node].getRange(recent)
	_, extraAmps := c.extraBaseLoads[node].getRange(recent)
	for _, phase := range stopped.phases {
		// exposureAmps is what a safety cap is enforced against, and neededAmps lacks
		// what reachable chargers are certain to give up.
		exposureAmps, neededAmps := extraAmps, extraAmps
		for _, index := range c.depot.nodes[node].chargers {
			if !slices.Contains(c.depot.chargers[index].phases, phase) {
				continue
			}
			admissionAmps, heldAmps, followsCuts := c.getLoad(index, recent)
			if index == stopped.index {
				heldAmps = 0
			} else if countsMaximums {
				heldAmps = max(heldAmps, c.depot.nodes[index].ratingAmps)
			}
			admissionAmps = max(admissionAmps, c.getPlannedLoad(stopped, index, recent))
			exposureAmps += max(admissionAmps, heldAmps)
			if followsCuts && !isNearFault {
				heldAmps = 0
			}
			neededAmps += max(admissionAmps, heldAmps)
		}
		if neededAmps > capAmps || exposureAmps > safetyAmps {
			return false
		}
	}
	return true
}

// getLoad returns the most that the charger's admission takes, the most that its owner may
// have counted for it, and whether it had a sound link, however slowly it applies grants.
func (c *stopChecker) getLoad(index int, recent interval) (admissionAmps, heldAmps int32, followsCuts bool) {
	events := &c.chargers[index]
	states := events.listStates(recent)
	_, floorAmps := c.floors[index].getRange(recent)
	followsCuts = len(states) > 0
	for i := range states {
		s := &states[i]
		if s.demandMaxAmps > 0 {
			admissionAmps = max(admissionAmps, events.charger.getLowerAmps(s), min(floorAmps, s.demandMaxAmps))
		}
		followsCuts = followsCuts && s.isHealthy() && !s.hasSlowLink
	}
	// The owner has heard of no decrease since the charger was last reachable.
	for i := events.findState(recent.start); len(states) > 0 && i >= 0 && !events.states[i].isReachable(); i-- {
		recent.start = events.states[i].time - maxInputAge
	}
	_, heldAmps = c.exposures[index].getRange(recent)
	if model := events.charger.ocpp; model != nil {
		// Its owner's count depends on replies and timeouts that the history lacks.
		return admissionAmps, model.hardwareMaxAmps, false
	}
	return admissionAmps, heldAmps, followsCuts
}
