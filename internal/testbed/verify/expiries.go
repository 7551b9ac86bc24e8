package verify

import (
	"slices"
	"time"
)

const (
	// A lease outlasts a fault of maxRestartDuration if the charger answers within maxRestartAnswerMs.
	maxRestartDuration = int64(10 * time.Second)
	maxRestartAnswerMs = 2_000
	// It outlasts a takeover if the charger answers within maxTakeoverAnswerMs.
	maxTakeoverAnswerMs = 11_000
	// maxTakeoverDelay is the time from the start of a fault within which a new epoch shows that it was a takeover.
	maxTakeoverDelay = int64(2 * time.Second)
)

// checkExpiries checks that no native charger lost its lease without a reason.
func (c *depotChecker) checkExpiries(events *chargerEvents) {
	for i := range events.states {
		expired := &events.states[i]
		if !expired.hasLeaseExpired {
			continue
		}
		// Without markers, and after the last client, the servers can have stopped unrecorded.
		if c.countExemption(exemptExpiry, events.charger.ocpp != nil || !c.run.hasMarkers || expired.time > c.run.clientEnd) {
			continue
		}
		if c.countCheck(checkNeedlessExpiries, !c.mayLoseLease(events, interval{expired.time - leaseDuration, expired.time})) {
			c.addViolation(checkNeedlessExpiries, expired.time, "the lease of charger %s expired, although it answers within %d ms and no fault was too long for that",
				events.charger.id, expired.slowAnswerMs)
		}
	}
}

func (c *depotChecker) mayLoseLease(events *chargerEvents, lease interval) bool {
	var answerMs int16
	isAlwaysConnected := true
	for _, s := range events.listStates(lease) {
		if s.isImpaired && s.slowAnswerMs == 0 {
			return true
		}
		answerMs, isAlwaysConnected = max(answerMs, s.slowAnswerMs), isAlwaysConnected && s.isConnected
	}
	faults := slices.DeleteFunc(slices.Clone(c.run.faults), func(f fault) bool { return f.start > lease.end || f.end < lease.start })
	if len(faults) == 0 {
		return !isAlwaysConnected || answerMs > maxTakeoverAnswerMs
	}
	start, end := faults[0].start, faults[len(faults)-1].end
	if len(faults) == 1 && isAlwaysConnected && c.hasNewEpoch(interval{start, start + maxTakeoverDelay}) {
		return answerMs > maxTakeoverAnswerMs
	}
	return answerMs > maxRestartAnswerMs || end-start > maxRestartDuration
}

// hasNewEpoch reports whether any charger of the depot answered a new owner during an interval.
func (c *depotChecker) hasNewEpoch(during interval) bool {
	return slices.ContainsFunc(c.chargers, func(events chargerEvents) bool {
		states := events.listStates(during)
		return len(states) > 0 && states[0].key.epoch > 0 && states[len(states)-1].key.epoch > states[0].key.epoch
	})
}
