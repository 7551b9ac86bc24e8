package verify

import "time"

const (
	noOfflineLimit = unsetAmount
	// maxDailyRaiseCount bounds the raises of a fallback below an offline limit in any 24 hours.
	maxDailyRaiseCount = 50
)

// addOfflineLimits follows addCircuits.
func (d *depot) addOfflineLimits(source depotJSON) {
	d.hasSite = source.HasSite
	for _, circuit := range source.Circuits {
		n := &d.nodes[d.circuitNodes[circuit.ID]]
		if n.offlineAmps = noOfflineLimit; circuit.OfflineAmps != nil {
			n.offlineAmps = *circuit.OfflineAmps
		}
		if circuit.Parent == "" && source.OfflinePercent != nil {
			n.offlineAmps = min(n.offlineAmps, circuit.RatingAmps**source.OfflinePercent/100)
		}
		d.hasOfflineLimit = d.hasOfflineLimit || n.offlineAmps != noOfflineLimit
	}
}

// hasDynamicFallback reports whether a circuit above the charger has an offline limit.
func (c *charger) hasDynamicFallback() bool {
	if !c.depot.hasOfflineLimit {
		return false
	}
	for _, circuit := range c.path[1:] {
		if c.depot.nodes[circuit].offlineAmps != noOfflineLimit {
			return true
		}
	}
	return false
}

// holdsTarget reports whether the charger has the reference's target in state s. Without a vehicle,
// one below an offline limit may have more, as the standby current that its fallback needs.
func (c *charger) holdsTarget(s *state, targetAmps int32) bool {
	return s.activeAmps == targetAmps || s.activeAmps > targetAmps && s.demandMaxAmps == 0 && c.hasDynamicFallback()
}

// isStandbyShare reports whether the limit of s is such standby current, whose rise starts no increase interval.
func (c *charger) isStandbyShare(s *state) bool {
	return s.demandMaxAmps == 0 && s.activeAmps > c.fallbackAmps && c.hasDynamicFallback()
}

// checkOfflineLimits compares the fallbacks in force with the offline limits, at each rise of one.
func (c *depotChecker) checkOfflineLimits() {
	d := c.depot
	if !d.hasOfflineLimit {
		return
	}
	sums, fallbacks, raiseTimes := make(phaseSums, len(d.nodes)), make([]int32, len(d.chargers)), make([][]int64, len(d.chargers))
	copy(sums, d.maxBaseLoad)
	for _, config := range d.chargers {
		if config.ocpp != nil && config.ocpp.isUncontrolled {
			sums.add(config, config.ocpp.hardwareMaxAmps)
		}
	}
	for _, s := range c.listStatesByTime() {
		config := d.chargers[s.charger]
		// An OCPP charger shows no fallback of a grant before its first one.
		if !config.hasDynamicFallback() || config.ocpp != nil && (config.ocpp.isUncontrolled || s.key.sequence == 0) {
			continue
		}
		addedAmps := s.fallbackAmps - fallbacks[s.charger]
		if fallbacks[s.charger] = s.fallbackAmps; addedAmps != 0 {
			sums.add(config, addedAmps)
		}
		if addedAmps <= 0 {
			continue
		}
		raiseTimes[s.charger] = append(raiseTimes[s.charger], s.time)
		c.checkRaiseCount(config, raiseTimes[s.charger])
		for _, circuit := range config.path[1:] {
			if limitAmps := d.nodes[circuit].offlineAmps; limitAmps != noOfflineLimit && c.countCheck(checkOfflineLimits, sums.getHighestFor(config, circuit) > limitAmps) {
				c.addViolation(checkOfflineLimits, s.time, "the fallback of charger %s rose to %d A, and those of %s to %d A with the base load, above its offline limit of %d A",
					config.id, s.fallbackAmps, d.formatNode(circuit), sums.getHighestFor(config, circuit), limitAmps)
			}
		}
	}
}

// checkRaiseCount leaves out OCPP chargers, whose fallback also returns with a lost profile or an unset clock.
// It leaves out sites too. They grant the configured fallback, which falls and returns with the limit, as without an offline limit.
func (c *depotChecker) checkRaiseCount(config *charger, times []int64) {
	last := len(times) - 1
	if config.ocpp == nil && !c.depot.hasSite && c.countCheck(checkFallbackRaises, last >= maxDailyRaiseCount && times[last]-times[last-maxDailyRaiseCount] < int64(24*time.Hour)) {
		c.addViolation(checkFallbackRaises, times[last], "the fallback of charger %s rose more than %d times within 24 hours", config.id, maxDailyRaiseCount)
	}
}
