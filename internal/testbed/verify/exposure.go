package verify

import (
	"cmp"
	"slices"
	"time"
)

// ownerLeaseDuration bounds how long an owner counts a grant after sending it:
// the lease and the owner's drift margin.
const ownerLeaseDuration = leaseDuration + int64(time.Second)

// exposureChange says that a charger's true exposure is amps from time on. The
// true exposure is the highest of its limit in force, its persisted fallback, a limit
// from which its vehicle is still settling, and every sent grant that it could still accept.
type exposureChange struct {
	time    int64
	charger int32
	amps    int32
	// raisingGrant is set for a grant that raises the exposure, or the limit of the grant before it. With
	// isRenewal, it only repeats a limit that has ended without its owner's knowledge.
	raisingGrant *grant
	isRenewal    bool
}

func sortExposures(exposures []exposureChange) {
	slices.SortStableFunc(exposures, func(a, b exposureChange) int { return cmp.Compare(a.time, b.time) })
}

// exposureTracker replays the events of one charger.
type exposureTracker struct {
	events *chargerEvents
	state  *state
	// inFlight has the grants that the charger could still accept.
	inFlight []*grant
	settling []settlingLimit
	// lateAnswers has, for some cuts, the time until which the limit before them counts.
	lateAnswers map[grantKey]int64
	// amps is the exposure at updatedAt.
	amps      int32
	updatedAt int64
	changes   []exposureChange
}

type settlingLimit struct {
	amps  int32
	until int64
}

// appendExposureChanges appends the charger's changes, in order of time. laterStates follow the recorded ones.
// lateAnswers is nil for the true exposure.
func (e *chargerEvents) appendExposureChanges(changes []exposureChange, laterStates []state, lateAnswers map[grantKey]int64) []exposureChange {
	sendOrder := make([]int, len(e.grants))
	for i := range sendOrder {
		sendOrder[i] = i
	}
	slices.SortStableFunc(sendOrder, func(a, b int) int { return cmp.Compare(e.grants[a].time, e.grants[b].time) })
	tracker := exposureTracker{events: e, state: &state{}, changes: changes, lateAnswers: lateAnswers}
	for states := slices.Concat(e.states, laterStates); len(states) > 0 || len(sendOrder) > 0; {
		if len(sendOrder) == 0 || len(states) > 0 && states[0].time < e.grants[sendOrder[0]].time {
			tracker.expireGrants(states[0].time)
			tracker.setState(&states[0])
			states = states[1:]
		} else {
			tracker.addGrant(sendOrder[0])
			sendOrder = sendOrder[1:]
		}
	}
	tracker.expireGrants(never)
	return tracker.changes
}

// extrapolateStates returns the states that the last recorded one reaches by its own steps and expiry, in the
// time for which a cluster shuts down. A simulator that has stopped does not record them, and yet an owner that
// is still running rightly gives that current to other chargers.
func (e *chargerEvents) extrapolateStates(shutdown interval) (states []state) {
	if len(e.states) == 0 {
		return nil
	}
	last := &e.states[len(e.states)-1]
	decreases := slices.Clone(e.getSteps(e.getAppliedGrant(last)))
	if last.expiresAt != 0 {
		decreases = append(decreases, grantStep{last.expiresAt, last.fallbackAmps})
	}
	slices.SortFunc(decreases, func(a, b grantStep) int { return cmp.Compare(a.clock, b.clock) })
	next := *last
	for _, decrease := range decreases {
		if next.time, next.clock = last.convertClock(decrease.clock), decrease.clock; shutdown.contains(next.time) && decrease.maxAmps < next.activeAmps {
			next.activeAmps, next.fallbackAmps = decrease.maxAmps, min(next.fallbackAmps, decrease.maxAmps)
			states = append(states, next)
		}
	}
	return states
}

func (t *exposureTracker) setState(next *state) {
	if settle := t.events.charger.settle; settle > 0 && next.activeAmps < t.state.activeAmps && next.bootID == t.state.bootID {
		t.settling = append(t.settling, settlingLimit{t.state.activeAmps, next.time + settle})
	}
	if answeredAt, isLate := t.lateAnswers[next.key]; isLate && next.key != t.state.key {
		t.settling = append(t.settling, settlingLimit{t.state.activeAmps, answeredAt})
	}
	t.state = next
	t.updateExposure(next.time)
}

func (t *exposureTracker) addGrant(index int) {
	g := &t.events.grants[index]
	t.expireGrants(g.time)
	t.inFlight = append(t.inFlight, g)
	// The charger may yet apply a cut that is under way, and then sees its limit rise.
	previous := t.events.findPreviousGrant(index)
	undoesCut := previous != nil && previous.limitAmps < g.limitAmps
	previousAmps := t.amps
	if t.updateExposure(g.time); t.amps == previousAmps && undoesCut {
		t.appendChange()
	}
	if t.amps > previousAmps || undoesCut {
		raise := &t.changes[len(t.changes)-1]
		raise.raisingGrant, raise.isRenewal = g, !undoesCut && t.amps <= t.events.getReservedAmps(index)
	}
}

// findPreviousGrant returns the same owner's grant before the one at index, or nil. It skips two kinds of grant if the
// charger never applied them: one for an earlier boot, and a withdrawal of standby current, unless the owner had seen
// no vehicle for which that would be discarded.
func (e *chargerEvents) findPreviousGrant(index int) *grant {
	g := &e.grants[index]
	for index--; index >= 0 && e.grants[index].key.epoch == g.key.epoch; index-- {
		previous := &e.grants[index]
		isSameBoot := previous.bootID == g.bootID
		if isSameBoot && !previous.requiresIdle {
			return previous
		}
		wasApplied := slices.ContainsFunc(e.listStates(interval{previous.time, previous.time + leaseDuration}), func(s state) bool { return s.key == previous.key })
		if seen := e.findReportedState(g.getEchoedStatus()); wasApplied || isSameBoot && seen != nil && seen.demandMaxAmps == 0 {
			return previous
		}
	}
	return nil
}

// getGrantedAmps returns the most that g allows from now on, and the time of its next step or never.
func (t *exposureTracker) getGrantedAmps(g *grant, now int64) (amps int32, nextStepTime int64) {
	amps = max(g.limitAmps, g.fallbackAmps)
	if g.bootID != t.state.bootID {
		return amps, never
	}
	for _, step := range t.events.getSteps(g) {
		if stepTime := t.state.convertClock(step.clock); stepTime > now {
			return amps, stepTime
		}
		amps = min(amps, step.maxAmps)
	}
	return amps, never
}

// getExpiry returns when the charger stops accepting g.
func (t *exposureTracker) getExpiry(g *grant) int64 {
	switch {
	case g.bootID > t.state.bootID:
		// Clock error can put a grant before the boot that it names.
		return g.time + leaseDuration
	case g.bootID < t.state.bootID || g.key.compare(t.state.key) <= 0:
		return 0
	case t.events.charger.ocpp != nil:
		// Its clock is unset after a reboot.
		return min(t.state.convertClock(g.expiresAt), g.time+t.events.charger.ocpp.lease)
	default:
		return t.state.convertClock(g.expiresAt)
	}
}

// expireGrants records the changes by expiry, steps and settling before now.
func (t *exposureTracker) expireGrants(now int64) {
	for {
		expiry := never
		for _, g := range t.inFlight {
			_, nextStepTime := t.getGrantedAmps(g, t.updatedAt)
			expiry = min(expiry, t.getExpiry(g), nextStepTime)
		}
		for _, limit := range t.settling {
			expiry = min(expiry, limit.until)
		}
		if expiry >= now {
			return
		}
		t.updateExposure(expiry)
	}
}

func (t *exposureTracker) updateExposure(now int64) {
	t.inFlight = slices.DeleteFunc(t.inFlight, func(g *grant) bool { return t.getExpiry(g) <= now })
	t.settling = slices.DeleteFunc(t.settling, func(limit settlingLimit) bool { return limit.until <= now })
	t.updatedAt = now
	amps := max(t.state.activeAmps, t.state.fallbackAmps)
	for _, g := range t.inFlight {
		grantedAmps, _ := t.getGrantedAmps(g, now)
		amps = max(amps, grantedAmps)
	}
	for _, limit := range t.settling {
		amps = max(amps, limit.amps)
	}
	if amps != t.amps {
		t.amps = amps
		t.appendChange()
	}
}

func (t *exposureTracker) appendChange() {
	t.changes = append(t.changes, exposureChange{time: t.updatedAt, charger: int32(t.events.charger.index), amps: t.amps})
}

// getReservedAmps returns what the owner still had to count for the charger when
// it sent the grant at index: the Status that the grant echoes, and the earlier
// grants which that Status does not acknowledge. Up to that, a renewal takes no
// headroom, even if a lease has ended or a step has passed in the meantime.
func (e *chargerEvents) getReservedAmps(index int) int32 {
	if e.charger.ocpp != nil {
		return e.getReservedOCPPAmps(index)
	}
	g := &e.grants[index]
	seen := e.findReportedState(g.getEchoedStatus())
	if seen == nil {
		return 0
	}
	// The owner determines expiry by a confirmation, which follows the grant's anchor.
	anchorTime := seen.convertClock(g.expiresAt) - leaseDuration
	amps := max(seen.activeAmps, seen.fallbackAmps)
	for _, earlier := range e.grants[min(e.findFirstGrantAbove(seen.key), index):index] {
		if earlier.bootID != g.bootID {
			continue
		}
		amps = max(amps, earlier.fallbackAmps)
		if earlier.time+ownerLeaseDuration > anchorTime {
			amps = max(amps, earlier.limitAmps)
		}
	}
	return amps
}
