package verify

import (
	"hash/crc32"
	"slices"
)

// gatewayFailure is the start of a gateway's failure, or the end of all of them if gatewayHash is 0.
type gatewayFailure struct {
	time        int64
	gatewayHash uint32
	// isRecovery makes it the end of that gateway's failure. In a rolling restart, the fault continues.
	isRecovery bool
}

// hashAddress keeps pointers out of a state. It returns 0 for an empty address.
func hashAddress(address string) uint32 {
	return crc32.ChecksumIEEE([]byte(address))
}

// impairBehindFailedGateways returns the states for the reference, in order of time. An OCPP charger
// has no second path, so it is a fixed load from the failure of its own gateway until it is called
// on a new connection to a healthy one. Every other charger must still converge (P7).
func (c *depotChecker) impairBehindFailedGateways(states []*state) []*state {
	failures := c.run.gatewayFailures
	if !slices.ContainsFunc(failures, func(f gatewayFailure) bool { return f.gatewayHash != 0 }) {
		return states
	}
	var result []*state
	// A recovered gateway keeps its key until the fault ends, because its chargers may still be reconnecting.
	hasFailed := map[uint32]bool{}
	// lostBootIDs has the connection of each charger that is cut off, and otherwise 0.
	latest, lostBootIDs := make([]*state, len(c.chargers)), make([]uint64, len(c.chargers))
	appendState := func(s *state, now int64) {
		lostBootID := &lostBootIDs[s.charger]
		wasCutOff := *lostBootID != 0
		if hasFailed[s.gatewayHash] {
			c.countExemption(exemptFailedGateway, !wasCutOff)
			*lostBootID = s.bootID
		} else if len(hasFailed) == 0 || s.bootID != *lostBootID {
			*lostBootID = 0
		}
		if isCutOff := *lostBootID != 0; isCutOff || wasCutOff {
			changed := *s
			changed.time, changed.isImpaired = now, s.isImpaired || isCutOff
			result = append(result, &changed)
		} else if s != latest[s.charger] {
			result = append(result, s)
		}
		latest[s.charger] = s
	}
	applyFailures := func(until int64) {
		for ; len(failures) > 0 && failures[0].time <= until; failures = failures[1:] {
			if hasFailed[failures[0].gatewayHash] = !failures[0].isRecovery; failures[0].gatewayHash == 0 {
				clear(hasFailed)
			}
			for _, s := range latest {
				if s != nil {
					appendState(s, failures[0].time)
				}
			}
		}
	}
	for _, s := range states {
		applyFailures(s.time)
		appendState(s, s.time)
	}
	applyFailures(never)
	return result
}

// addUnansweredCuts returns the exposures for the reference. If an OCPP charger has applied a cut whose answer was
// lost with its gateway, P1 makes the owner count the limit before it, so the neighbours cannot have that current.
func (c *depotChecker) addUnansweredCuts(exposures []exposureChange) []exposureChange {
	if len(c.run.gatewayFailures) == 0 {
		return exposures
	}
	receiptTimes := make([][]int64, len(c.chargers))
	for _, file := range c.files {
		for received := range file.receipts[c.depot.index].iterateElements() {
			receiptTimes[received.charger] = append(receiptTimes[received.charger], c.clocks.convertTime(file.host, received.time))
		}
	}
	var result []exposureChange
	for i := range c.chargers {
		events := &c.chargers[i]
		result = events.appendExposureChanges(result, events.extrapolateStates(c.run.shutdown), c.findLateAnswers(events, receiptTimes[i]))
	}
	sortExposures(result)
	return result
}

// findLateAnswers returns, for each cut that an OCPP charger applied behind a failing gateway, when an owner could
// first release its current. With a settle time, no receipt is recorded, so each cut counts as answered.
func (c *depotChecker) findLateAnswers(events *chargerEvents, receiptTimes []int64) map[grantKey]int64 {
	model := events.charger.ocpp
	if model == nil || model.settle > 0 {
		return nil
	}
	slices.Sort(receiptTimes)
	answers := map[grantKey]int64{}
	for i := 1; i < len(events.states); i++ {
		previous, s := &events.states[i-1], &events.states[i]
		cut := events.getAppliedGrant(s)
		if cut == nil || s.key == previous.key || s.activeAmps >= previous.activeAmps {
			continue
		}
		answeredAt := s.time + min(c.findFailureEnd(s)-s.time, model.hold)
		if index, _ := slices.BinarySearch(receiptTimes, cut.time); index < len(receiptTimes) {
			answeredAt = min(answeredAt, receiptTimes[index])
		}
		if answeredAt > s.time {
			answers[s.key] = answeredAt
		}
	}
	return answers
}

// findFailureEnd returns the end of the fault in which the gateway of s has failed, or
// fails within convergenceLimit. Without such a fault, or after that gateway's recovery, it returns the time of s.
func (c *depotChecker) findFailureEnd(s *state) int64 {
	hasFailed := false
	for _, failure := range c.run.gatewayFailures {
		switch {
		case failure.isRecovery:
			hasFailed = hasFailed && (failure.gatewayHash != s.gatewayHash || failure.time > s.time)
		case failure.gatewayHash != 0:
			hasFailed = hasFailed || failure.gatewayHash == s.gatewayHash && failure.time <= s.time+convergenceLimit
		case hasFailed && failure.time > s.time:
			return failure.time
		default:
			hasFailed = false
		}
	}
	return s.time
}
