package verify

import "slices"

// checkCharger checks P3 and P5, which concern one charger at a time.
func (c *depotChecker) checkCharger(events *chargerEvents) {
	for i := range events.grants {
		c.checkFallback(events, &events.grants[i])
	}
	if events.charger.ocpp != nil {
		c.checkOCPPCharger(events)
		return
	}
	var highestVersion uint64
	var previous *state
	for i := range events.states {
		current := &events.states[i]
		if previous == nil || current.bootID != previous.bootID {
			c.checkBoot(events, previous, current)
		}
		if previous != nil {
			c.checkOrder(events, previous, current, highestVersion)
			c.checkLimitSource(events, previous, current)
		}
		end := c.run.span.end
		if i+1 < len(events.states) {
			end = events.states[i+1].time
		}
		c.checkLease(events, current, end)
		highestVersion, previous = max(highestVersion, current.ruleVersion), current
	}
}

// checkFallback rejects a fallback that holds current at which the vehicle cannot charge.
func (c *depotChecker) checkFallback(events *chargerEvents, g *grant) {
	seen := events.findReportedState(g.getEchoedStatus())
	if g.fallbackAmps == 0 || c.countExemption(exemptFallback, seen == nil) {
		return
	}
	if lowerAmps := events.charger.getLowerAmps(seen); c.countCheck(checkFallbackMinimum, g.fallbackAmps < lowerAmps) {
		c.addViolation(checkFallbackMinimum, g.time, "grant %s gives charger %s a fallback of %d A, expected 0 A or at least its vehicle's minimum of %d A",
			g.key, events.charger.id, g.fallbackAmps, lowerAmps)
	}
}

func (c *depotChecker) checkOrder(events *chargerEvents, previous, current *state, highestVersion uint64) {
	id := events.charger.id
	goesBack := current.bootID < previous.bootID || current.bootID == previous.bootID && current.key.compare(previous.key) < 0
	if c.countCheck(checkGrantOrder, goesBack) {
		c.addViolation(checkGrantOrder, current.time, "charger %s went from %s in boot %d back to %s in boot %d",
			id, previous.key, previous.bootID, current.key, current.bootID)
	}
	// Between a boot and its first grant, a charger has applied no version.
	isNewGrant := current.key.sequence > 0 && (current.key != previous.key || current.bootID != previous.bootID)
	if (isNewGrant || current.bootID == previous.bootID && current.ruleVersion != previous.ruleVersion) &&
		c.countCheck(checkRuleVersionOrder, current.ruleVersion < highestVersion) {
		c.addViolation(checkRuleVersionOrder, current.time, "charger %s applied rule_version %d after %d", id, current.ruleVersion, highestVersion)
	}
}

func (c *depotChecker) checkBoot(events *chargerEvents, previous, current *state) {
	var allowedAmps int32
	switch {
	case previous != nil:
		allowedAmps = previous.fallbackAmps
		// A reboot loses the clock, so every step counts as passed.
		for _, step := range events.getSteps(events.getAppliedGrant(previous)) {
			allowedAmps = min(allowedAmps, step.maxAmps)
		}
		// A simulator can be killed between persisting a fallback and recording it.
		if previous.file != current.file && events.wasFallbackSent(previous, current.fallbackAmps) {
			allowedAmps = max(allowedAmps, current.fallbackAmps)
		}
	case current.bootID > 1:
		// The last fallback was granted before the history began.
		if allowedAmps = min(current.fallbackAmps, events.charger.fallbackAmps); events.charger.hasDynamicFallback() {
			allowedAmps = min(current.fallbackAmps, c.depot.nodes[events.charger.index].ratingAmps)
		}
	}
	if bootAmps := max(current.activeAmps, current.fallbackAmps); c.countCheck(checkBootLimit, bootAmps > allowedAmps) {
		c.addViolation(checkBootLimit, current.time, "charger %s started boot %d at %d A, above its last fallback of %d A",
			events.charger.id, current.bootID, bootAmps, allowedAmps)
	}
}

// wasFallbackSent reports whether a grant that the charger could accept in
// state s has the fallback.
func (e *chargerEvents) wasFallbackSent(s *state, fallbackAmps int32) bool {
	return slices.ContainsFunc(e.grants[e.findFirstGrantAbove(s.key):], func(g grant) bool {
		return g.bootID == s.bootID && e.allowsAmps(&g, g.fallbackAmps, fallbackAmps)
	})
}

// keepsLimit reports whether current has the limit that the charger would have had without applied.
func (e *chargerEvents) keepsLimit(previous, current *state, applied *grant) bool {
	earlier := e.getAppliedGrant(previous)
	if current.activeAmps == previous.activeAmps || earlier == applied {
		return current.activeAmps == previous.activeAmps
	}
	return current.activeAmps == previous.fallbackAmps || earlier != nil && e.allowsAmps(earlier, previous.activeAmps, current.activeAmps)
}

// checkLimitSource checks that a controller granted what the charger holds.
func (c *depotChecker) checkLimitSource(events *chargerEvents, previous, current *state) {
	if current.bootID != previous.bootID {
		return
	}
	applied := events.getAppliedGrant(current)
	isKeyGranted := current.key.sequence == 0 || applied != nil && applied.ruleVersion == current.ruleVersion
	// A charger that is powered off draws 0 A.
	isLimitGranted := current.activeAmps == 0 || current.activeAmps == current.fallbackAmps ||
		applied != nil && events.allowsAmps(applied, applied.limitAmps, current.activeAmps) ||
		applied != nil && applied.forbidsIncrease && current.activeAmps < applied.limitAmps && events.keepsLimit(previous, current, applied)
	// A charger persists the fallback of a grant before the grant is in force.
	isFallbackGranted := current.fallbackAmps == previous.fallbackAmps || events.wasFallbackSent(previous, current.fallbackAmps) ||
		applied != nil && events.allowsAmps(applied, previous.fallbackAmps, current.fallbackAmps)
	if c.countCheck(checkGrantedLimit, !isKeyGranted || !isLimitGranted || !isFallbackGranted) {
		c.addViolation(checkGrantedLimit, current.time, "charger %s holds %d A with fallback %d A under %s and rule_version %d, which no controller granted",
			events.charger.id, current.activeAmps, current.fallbackAmps, current.key, current.ruleVersion)
	}
}

// checkLease checks a state that lasts until end.
func (c *depotChecker) checkLease(events *chargerEvents, current *state, end int64) {
	if applied := events.getAppliedGrant(current); applied != nil {
		c.checkLeaseDeadline(events, current, end, applied.time+leaseDuration)
	}
}

func (c *depotChecker) checkLeaseDeadline(events *chargerEvents, current *state, end, deadline int64) {
	applied := events.getAppliedGrant(current)
	if c.countCheck(checkLeaseExpiry, current.activeAmps > current.fallbackAmps && end > deadline) {
		c.addViolation(checkLeaseExpiry, max(deadline, current.time), "charger %s held %d A, above its fallback of %d A, until %.3f s after its last grant %s was sent",
			events.charger.id, current.activeAmps, current.fallbackAmps, convertToMs(end-applied.time)/1000, applied.key)
	}
}
