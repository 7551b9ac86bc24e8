package verify

import (
	"cmp"
	"slices"
	"time"
)

// Defaults of an OCPP charger. Those of a native one are 0.
const (
	defaultOCPPMinPauseSeconds            = 60
	defaultOCPPMinIncreaseIntervalSeconds = 30
)

// noBound is the bound of a charger that neither pauses nor waits for its next increase.
const noBound = -1

// bound is the most that the reference gives a charger from time on.
type bound struct {
	time    int64
	charger int
	amps    int32
}

func (c *charger) setVehicleTiming(source chargerJSON) {
	getDuration := func(seconds *int32, ocppDefault int32) int64 {
		if seconds == nil && c.ocpp != nil {
			seconds = &ocppDefault
		}
		return int64(*cmp.Or(seconds, new(int32))) * int64(time.Second)
	}
	c.minPause = getDuration(source.MinPauseSeconds, defaultOCPPMinPauseSeconds)
	c.minIncreaseInterval = getDuration(source.MinIncreaseIntervalSeconds, defaultOCPPMinIncreaseIntervalSeconds)
}

// listBounds derives pauses and waits from the limits in force, in time order. It
// checks that no vehicle was restarted early on the way.
func (c *depotChecker) listBounds() (bounds []bound) {
	for index := range c.chargers {
		if events := &c.chargers[index]; events.charger.minPause > 0 || events.charger.minIncreaseInterval > 0 {
			bounds = c.appendBounds(bounds, index)
		}
	}
	slices.SortStableFunc(bounds, func(a, b bound) int { return cmp.Compare(a.time, b.time) })
	return bounds
}

func (c *depotChecker) appendBounds(bounds []bound, index int) []bound {
	events := &c.chargers[index]
	config := events.charger
	var stoppedAt, pausedUntil, pacedUntil int64
	for i := 1; i < len(events.states); i++ {
		previous, current := &events.states[i-1], &events.states[i]
		switch {
		case current.activeAmps == 0 && previous.activeAmps > 0 && previous.demandMaxAmps > 0 && current.demandMaxAmps > 0:
			stoppedAt, pausedUntil = current.time, current.time+config.minPause
		case current.activeAmps > previous.activeAmps:
			c.checkRestart(events, current, stoppedAt, pausedUntil)
			if pausedUntil = 0; !config.isStandbyShare(current) {
				pacedUntil = current.time + config.minIncreaseInterval
			}
		}
		nextTime := never
		if i+1 < len(events.states) {
			nextTime = events.states[i+1].time
		}
		for _, now := range []int64{current.time, pausedUntil, pacedUntil} {
			switch {
			case now < current.time || now >= nextTime && now != current.time:
			case now < pausedUntil:
				bounds = append(bounds, bound{now, index, 0})
			case now < pacedUntil:
				bounds = append(bounds, bound{now, index, current.activeAmps})
			default:
				bounds = append(bounds, bound{now, index, noBound})
			}
		}
	}
	return bounds
}

// checkRestart covers a stop that an owner granted and heard of. One by an expiry, a step
// or a reboot may cross a grant that is already on its way.
func (c *depotChecker) checkRestart(events *chargerEvents, restart *state, stoppedAt, pausedUntil int64) {
	if events.charger.minPause == 0 || pausedUntil == 0 {
		return
	}
	stop := &events.states[events.findState(stoppedAt)]
	applied := events.getAppliedGrant(stop)
	isSeen := applied != nil && applied.limitAmps == 0 && stop.isReachable() && c.isCheckable(interval{stoppedAt - maxInputAge, restart.time})
	if c.countExemption(exemptRestart, !isSeen) {
		return
	}
	// The owner's clock may be 1% fast.
	if c.countCheck(checkMinPause, restart.time < pausedUntil-events.charger.minPause/100) {
		c.addViolation(checkMinPause, restart.time, "charger %s was restarted %.3f s after its vehicle was paused, expected at least %.0f s",
			events.charger.id, convertToMs(restart.time-stoppedAt)/1000, convertToMs(events.charger.minPause)/1000)
	}
}

// applyBound returns the demand of a charger that gets at most amps.
func (c *charger) applyBound(input demand, amps int32) demand {
	switch {
	case amps == noBound:
	case input.maxAmps == 0 && amps >= c.fallbackAmps:
	case input.maxAmps == 0 || amps < max(c.minAmps, input.minAmps, 1):
		input.minAmps, input.maxAmps = unsetAmount, 1
	default:
		input.maxAmps = min(input.maxAmps, amps)
	}
	return input
}
