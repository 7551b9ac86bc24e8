package verify

import (
	"hash/crc32"
	"slices"
)

// gatewayFailure is the start of a gateway's failure, or the end of all of them if gatewayHash is 0.
type gatewayFailure struct {
	time        int64
	gatewayHash uint32
}

// hashAddress keeps pointers out of a state. It returns 0 for an empty address.
func hashAddress(address string) uint32 {
	return crc32.ChecksumIEEE([]byte(address))
}

// impairBehindFailedGateways returns the states for the reference, in order of time. An OCPP charger
// has no second path, so it is a fixed load from the failure of its own gateway until another one
// has called it. Every other charger must still converge (P7).
func (c *depotChecker) impairBehindFailedGateways(states []*state) []*state {
	failures := c.run.gatewayFailures
	if !slices.ContainsFunc(failures, func(f gatewayFailure) bool { return f.gatewayHash != 0 }) {
		return states
	}
	var result []*state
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
			if hasFailed[failures[0].gatewayHash] = true; failures[0].gatewayHash == 0 {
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
