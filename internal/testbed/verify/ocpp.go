package verify

import (
	"cmp"
	"time"
)

// In the events of an OCPP charger, a boot id names a connection. A grant is accepted
// only on its own connection, but the charger's limit and key outlast it.

const (
	defaultOCPPLeaseSeconds        = 300
	defaultOCPPSettleSeconds       = 15
	defaultOCPPReplyTimeoutSeconds = 60
	// A reply takes at most a third of the lease, and maxOCPPReplyDelay (O2).
	maxOCPPReplyDelay = int64(30 * time.Second)
	// minClockStep is the least change of a clock that counts as a step.
	minClockStep = int64(100 * time.Millisecond)
)

// ocppJSON has the fields of a charger in a topology that concern OCPP.
type ocppJSON struct {
	Protocol        string `json:"protocol"`
	HardwareMaxAmps int32  `json:"hardware_max_amps"`
	OCPP            struct {
		Trust               string `json:"trust"`
		LeaseSeconds        int64  `json:"lease_seconds"`
		ReplyTimeoutSeconds int64  `json:"reply_timeout_seconds"`
	} `json:"ocpp"`
}

// ocppModel is what the checks need to know of an OCPP charger.
type ocppModel struct {
	isLeased, isUncontrolled bool
	hardwareMaxAmps          int32
	lease, settle            int64
	// hold bounds how long an owner counts a grant after sending it.
	hold int64
	// stepLead is how long before a scheduled cap the charger steps down (O4).
	stepLead int64
}

// newOCPPModel returns nil for a native charger.
func newOCPPModel(source chargerJSON) *ocppModel {
	if source.Protocol != "ocpp" {
		return nil
	}
	model := &ocppModel{
		isLeased:        source.OCPP.Trust == "leased",
		isUncontrolled:  cmp.Or(source.OCPP.Trust, "uncontrolled") == "uncontrolled",
		hardwareMaxAmps: cmp.Or(source.HardwareMaxAmps, source.MaxAmps),
		lease:           cmp.Or(source.OCPP.LeaseSeconds, defaultOCPPLeaseSeconds) * int64(time.Second),
		settle:          defaultOCPPSettleSeconds * int64(time.Second),
		hold:            never,
	}
	if source.SettleSeconds != nil {
		model.settle = int64(*source.SettleSeconds) * int64(time.Second)
	}
	replyTimeout := cmp.Or(source.OCPP.ReplyTimeoutSeconds, defaultOCPPReplyTimeoutSeconds) * int64(time.Second)
	model.stepLead = (model.settle + replyTimeout + int64(3*time.Second)) * 103 / 100
	if model.isLeased {
		model.hold = (model.lease + replyTimeout + int64(time.Second)) * 104 / 100
	}
	return model
}

// linkOCPPEvents completes the grantIndex of each state.
func (e *chargerEvents) linkOCPPEvents() {
	for i := range e.states {
		current := &e.states[i]
		if index := e.findFirstGrantAbove(current.key) - 1; index >= 0 && e.grants[index].key == current.key {
			current.grantIndex = int32(index)
		}
		// The reference counts an uncontrolled charger as a fixed load.
		current.isImpaired = current.isImpaired || e.charger.ocpp.isUncontrolled
	}
}

// checkOCPPCharger checks P3 and P5.
func (c *depotChecker) checkOCPPCharger(events *chargerEvents) {
	id, model := events.charger.id, events.charger.ocpp
	var highest *state
	// A late reply sets the clock back, so a lease runs from the last such step at the latest.
	var clockSetAt int64
	for i := range events.states {
		current, applied := &events.states[i], events.getAppliedGrant(&events.states[i])
		if i > 0 && events.states[i-1].convertClock(current.clock) < current.time-minClockStep {
			clockSetAt = current.time
		}
		if current.key.sequence == 0 {
			continue // A new simulator does not know which grant its fallback is from.
		}
		if highest != nil && c.countCheck(checkGrantOrder, current.key.compare(highest.key) < 0) {
			c.addViolation(checkGrantOrder, current.time, "charger %s went from %s back to %s", id, highest.key, current.key)
		}
		if highest != nil && c.countCheck(checkRuleVersionOrder, current.ruleVersion < highest.ruleVersion) {
			c.addViolation(checkRuleVersionOrder, current.time, "charger %s applied rule_version %d after %d", id, current.ruleVersion, highest.ruleVersion)
		}
		highest = current
		// Rounding, steps and the guard only lower a limit.
		isGranted := applied != nil && current.activeAmps <= applied.limitAmps && current.fallbackAmps <= applied.fallbackAmps
		if c.countCheck(checkGrantedLimit, !isGranted) {
			c.addViolation(checkGrantedLimit, current.time, "charger %s holds %d A with fallback %d A under %s, which no controller granted",
				id, current.activeAmps, current.fallbackAmps, current.key)
		}
		if isGranted && !c.countExemption(exemptUntrustedLease, !model.isLeased) {
			end := c.run.span.end
			if i+1 < len(events.states) {
				end = events.states[i+1].time
			}
			c.checkLeaseDeadline(events, current, end, max(applied.time, clockSetAt)+model.lease)
		}
	}
}

// getReservedOCPPAmps is getReservedAmps for an OCPP charger. Its owner had to count the
// last grant that it knew to be accepted, all later ones, and those that were settling.
func (e *chargerEvents) getReservedOCPPAmps(index int) (amps int32) {
	g, model := &e.grants[index], e.charger.ocpp
	for earlierIndex := index - 1; earlierIndex >= 0; earlierIndex-- {
		earlier := &e.grants[earlierIndex]
		amps = max(amps, earlier.fallbackAmps)
		if g.time-earlier.time < model.hold {
			amps = max(amps, earlier.limitAmps)
		}
		isSettling := model.settle > 0 && g.time-earlier.time < model.settle+min(model.lease/3, maxOCPPReplyDelay)
		if earlier.key.compare(g.acceptedKey) <= 0 && !isSettling {
			break
		}
	}
	return amps
}
