package simulation

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file checks P8. An owner learns its inputs late and in any order, so a pause is needless
// only if every combination of recent rules, readings and devices admits the vehicle.

const (
	// maxTakeoverAnswerTime fits into a lease twice, after the age of its anchor: a successor
	// waits for the grant that is being applied (S11), and its own then takes as long.
	maxTakeoverAnswerTime = 11 * time.Second
	// maxRestartAnswerTime is the slowest answer with which a lease outlasts a restart of the servers, or several takeovers.
	maxRestartAnswerTime = 2 * time.Second
	// maxPromptResponse is the response time up to which a charger's own cut enforces a cap as soon as a neighbour's pause.
	maxPromptResponse = 50 * time.Millisecond
	// maxGatewayDelay is the most that a gateway adds to a round trip without counting as a fault.
	maxGatewayDelay = time.Second / 2
)

// observeCommand runs when a native device changes its command from previousAmps, other than at a boot.
func (o *oracle) observeCommand(d *device, previousAmps int32) {
	seen, lowerAmps := &d.observation, getLowerAmps(d.demand)
	if d.demand.MaxAmps == 0 || previousAmps < lowerAmps || d.commandAmps >= lowerAmps {
		return
	}
	// The frame that stops the vehicle can have left the owner this early.
	sentAt := o.now - d.linkDelay - o.maxRoundTrip - o.tickPeriod
	// Without an apply delay, the stopping grant has replaced the lease already.
	expiresAt := min(d.logic.GetLimit().ExpiresAt, cmp.Or(seen.limit.ExpiresAt, math.MaxInt64))
	if isLeaseEnding := d.getTime(expiresAt) <= o.now+d.getAnswerTime()+time.Second; isLeaseEnding && o.mayLoseLease(d) {
		return
	}
	// A step that an outage has kept the owner from replacing can be due before the owner knows that the outage has ended.
	if isOwnStep := seen.grantReceivedAt < o.now; isOwnStep && seen.isReturnUnknown(sentAt) {
		return
	}
	// The owner may know of an earlier vehicle, which had a lower minimum, or one too high for its limit or for a grant on its way.
	explainsLimit := func(s *deviceState) bool {
		earlierLowerAmps := getLowerAmps(s.demand)
		outgrewGrant := lowerAmps <= s.grantedAmps && s.grantedAmps < earlierLowerAmps
		return s.limitAmps > 0 && s.isPaused() || !s.isIdle() && (earlierLowerAmps <= d.commandAmps || outgrewGrant)
	}
	// Until a charger has answered after an outage, a cap that its current exceeds is reason to repeat its stop.
	if o.wasPendingSince(&o.pendingAt, d.slot.placement, sentAt) && seen.hadState(d.findOldestInput(o.now), (*deviceState).hasUnansweredStop) {
		return
	}
	if seen.hadState(sentAt, (*deviceState).isUnreachable) || seen.hadState(d.findOldestInput(o.now), explainsLimit) ||
		o.mayPause(d, o.now, false) || (!d.declaresCapabilities() || o.wasPendingSince(&o.safetyPendingAt, d.slot.placement, sentAt)) && o.observeStopOnArrival(d) {
		return
	}
	o.reportViolation(PropertyNoStop, "%v stops its vehicle, although there is room for its minimum of %d A:%s", d, lowerAmps, o.formatExposures())
}

// observeStopOnArrival reports whether the vehicle may have arrived while its standby current was being
// withdrawn. Old firmware and OCPP chargers cannot discard that grant, and none may discard a safety cut,
// so checkPause requires a prompt restart instead.
func (o *oracle) observeStopOnArrival(d *device) bool {
	d.observation.isStoppedOnArrival = d.observation.hadState(d.findOldestInput(o.now), func(s *deviceState) bool { return s.isIdle() || s.isUnreported })
	return d.observation.isStoppedOnArrival
}

// checkPause runs after every event, and requires that a pause ends once its reason has.
func (o *oracle) checkPause(d *device) {
	seen := &d.observation
	// An OCPP charger also pauses by itself, while its clock is unset.
	if state := seen.getState(); !state.isPaused() || !state.isReachable || state.isUnreported || o.store.forbidsIncreases(d.slot.depotID) || d.logic == nil && !seen.isStoppedOnArrival {
		seen.pauseCheckedAt = o.now
		return
	}
	timeout := 2*charger.StatusPeriod + slowAnswerCount*(o.longestResponse+o.maxRoundTrip)
	if !seen.isStoppedOnArrival {
		timeout += d.slot.minPause
	}
	if d.logic == nil {
		timeout += topology.DefaultOCPPMinIncreaseIntervalSeconds * time.Second
	}
	if o.now-seen.pauseCheckedAt < timeout {
		return
	}
	if !o.mayPause(d, seen.pauseCheckedAt, true) {
		o.reportViolation(PropertyNoStop, "%v has been paused since %v, although there is room for its vehicle:%s", d, seen.pauseCheckedAt, o.formatExposures())
	}
	seen.pauseCheckedAt = o.now
}

// checkExpiry runs when the end of a lease lowers a native device's limit.
func (o *oracle) checkExpiry(d *device) {
	// Firmware without steps gets a shorter lease in place of a step.
	mayBeShortened := d.lacksSteps && (len(o.meters) > 0 || o.hasSavedSchedule)
	if !mayBeShortened && (d.observation.mustKeepLease || !o.mayLoseLease(d)) {
		o.reportViolation(PropertyNoStop, "the lease of %v has expired, although it answers within %v", d, d.getAnswerTime())
	}
}

func (o *oracle) mayLoseLease(d *device) bool {
	seen, start := &d.observation, o.now-maxLease
	takeoverCount, answerTime := len(seen.listTakeovers(start)), seen.longestAnswerTime
	return seen.hadState(start, (*deviceState).isUnreachable) || seen.hadState(start, (*deviceState).isUnserved) ||
		takeoverCount > 0 && answerTime > maxTakeoverAnswerTime || takeoverCount > 1 && answerTime > maxRestartAnswerTime ||
		o.store.mayHaveLackedCapsSince(d, start)
}

// pauseInputs selects the inputs that can explain the pause of one device.
type pauseInputs struct {
	*oracle
	paused *device
	// The owner decided between decidedAt and now, on rules and readings that were current since start.
	decidedAt, start time.Duration
	// isWaiting is set if the vehicle waits for an increase, for which all that the owner cannot rule out must be free.
	isWaiting bool
	// countsLaggingDevices makes slow devices fixed loads too.
	countsLaggingDevices bool
	// countsAllDevices does that for all.
	countsAllDevices bool
	// isForSafetyCap leaves out the other caps.
	isForSafetyCap bool
}

// mayPause reports whether P8 allows a pause of d that its owner has decided on since decidedAt.
func (o *oracle) mayPause(d *device, decidedAt time.Duration, isWaiting bool) bool {
	o.statistics.PauseCount++
	p := pauseInputs{oracle: o, paused: d, decidedAt: decidedAt, start: d.findOldestInput(decidedAt), isWaiting: isWaiting}
	// A grant that was under way can restart a vehicle before its owner learns that it had stopped.
	// And an owner cannot know that a stop has not reached an unreachable charger.
	continuesPause := !isWaiting && d.slot.minPause > 0 && d.observation.hadState(p.start, func(s *deviceState) bool { return s.isPaused() || s.hasUnansweredStop() })
	if continuesPause || p.mayTakeOutdatedStep() || d.observation.hadState(p.start, (*deviceState).isUnserved) || o.store.mayHaveLackedCapsSince(d, p.start) || p.lacksRoom() {
		return true
	}
	// Standby current that rests on a reading ends with it (P1). An arrival's share needs a cut of a neighbour, a write and a grant.
	shareDelay := 3*o.maxRoundTrip + 2*d.linkDelay
	if p.mayEndWithReading() && d.observation.hadState(o.now-shareDelay, (*deviceState).isIdle) && o.observeStopOnArrival(d) {
		return true
	}
	// Ratings and enforced caps must hold from the instant at which a reading ends, beside all that slow devices then draw (P1).
	if p.countsLaggingDevices = true; p.mayEndWithReading() && p.lacksRoom() {
		return true
	}
	// A restore loses the worst-case shares, so any neighbour's whole limit may outlast the readings (P1).
	if p.countsAllDevices = true; p.mayEndWithLostReading() && p.lacksRoom() {
		return true
	}
	p.countsAllDevices, p.isForSafetyCap = false, true
	return o.wasPendingSince(&o.safetyPendingAt, d.slot.placement, p.start) && p.lacksRoom()
}

// mayEndWithReading reports whether the device has stopped by itself, as the last reading of a meter of its depot ended.
func (p *pauseInputs) mayEndWithReading() bool {
	d, grant := p.paused, p.paused.observation.latestGrant
	hasStoppedItself := grant.GetLimitAmps() > 0 || grant.GetRequiresIdle() && !d.lacksSteps
	return !p.isWaiting && hasStoppedItself && slices.ContainsFunc(p.meters, func(m *circuitMeter) bool {
		age := p.now - m.getLatestRun().lastSavedAt
		return m.depotIndex == d.slot.placement.depotIndex && minStaleAge <= age && age <= maxReadingAge
	})
}

// mayEndWithLostReading reports whether the device has stopped by itself within a reading's
// duration of a restore, after which a meter of its depot has not reported.
func (p *pauseInputs) mayEndWithLostReading() bool {
	if p.isWaiting || len(p.restoreTimes) == 0 {
		return false
	}
	d, restoredAt := p.paused, p.restoreTimes[len(p.restoreTimes)-1]
	return d.observation.grantReceivedAt < p.now && p.now-restoredAt <= maxReadingAge && slices.ContainsFunc(p.meters, func(m *circuitMeter) bool {
		return m.depotIndex == d.slot.placement.depotIndex && !m.getLatestRun().isValid
	})
}

// mayTakeOutdatedStep reports whether a start may be too near to move a secured cap's current to the
// paused device: it, its vehicle or that vehicle's minimum is new, or the store's clock has jumped towards the start.
func (p *pauseInputs) mayTakeOutdatedStep() bool {
	d := p.paused
	if p.isWaiting || !p.hasSavedSchedule {
		return false
	}
	hasArrived := d.observation.hadState(p.start, func(s *deviceState) bool {
		return min(s.demand.MaxAmps, getLowerAmps(s.demand)) < getLowerAmps(d.demand) || !s.isReachable
	})
	return p.store.hasClockJumped && p.store.correctedAt >= p.start || (p.getRecentStall() > 0 || hasArrived) && p.isNearStart()
}

// getRecentStall returns for how long the owner's clock has stood still, or 0 if that ended
// before p.start. A step that is timed from an anchor before that is early.
func (p *pauseInputs) getRecentStall() time.Duration {
	owner := p.paused.slot.owner
	if owner == nil || owner.frozenAt == 0 || owner.clock.startAt < p.start {
		return 0
	}
	return min(owner.clock.startAt, p.now) - owner.frozenAt
}

// isNearStart reports whether a cap or a total on the paused device or its depot starts between p.start and the earliest step.
func (p *pauseInputs) isNearStart() bool {
	fromMicros, untilMicros := p.getRuleWindow()
	for _, version := range p.versions.listSince(p.start) {
		for _, rule := range version.value.rules {
			startMicros := findNextChange(rule, fromMicros)
			if startMicros != rules.Never && isActiveAt(rule, fromMicros) {
				startMicros = findNextChange(rule, startMicros)
			}
			isInScope := rule.Scope.Charger == p.paused.slot.id || version.value.isUnderTotal(p.paused.slot.placement.depotIndex, rule) ||
				rule.Scope.Charger == "" && slices.Contains(version.value.listScopeDepotIDs(rule.Scope), p.paused.slot.depotID)
			if isInScope && startMicros <= untilMicros {
				return true
			}
		}
	}
	return false
}

// getRuleWindow returns the store's times between which the rules can explain the pause.
func (p *pauseInputs) getRuleWindow() (fromMicros, untilMicros int64) {
	// A step is early by up to 3% of the time since it was sent.
	lead := p.getStepLead() + (p.now-p.start)/32
	// An owner learns that a charger has become faster only from its later answers.
	lead += max(p.paused.observation.longestAnswerTime-2*p.getSlowestResponse(), 0)
	return p.store.readWallClock() - (p.now - p.start).Microseconds(), p.store.readWallClock() + lead.Microseconds()
}

func (p *pauseInputs) lacksRoom() bool {
	devices := p.listAllDevices()
	choices := make([][]load, len(devices))
	for index, d := range devices {
		choices[index] = p.listLoadChoices(d)
	}
	pausedIndex, depotIndex := slices.Index(devices, p.paused), p.paused.slot.placement.depotIndex
	highestBaseLoad, competingChoices := p.computeHighestBaseLoad(p.start), removeUnrelatedLoads(choices, choices[pausedIndex])
	// After a clock jump, ten scheduled rules make 1,024 sets, most of which allow the same.
	isTried := map[limits]bool{}
	for installed, activeRules := range p.listRuleChoices {
		for baseLoad := range p.listBaseLoadChoices(p.start, !p.isPromptSince(p.start)) {
			allowed := p.site.computeLimits(installed, activeRules, baseLoad, highestBaseLoad)
			// This depends on the totals, which allowed lacks.
			if p.mayExhaustTotal(installed, activeRules, &allowed, highestBaseLoad, choices, depotIndex) {
				return true
			}
			if isTried[allowed] {
				continue
			}
			isTried[allowed] = true
			for loads := range listCombinations(competingChoices) {
				if admitVehicles(&allowed, loads).targets[pausedIndex] == 0 {
					return true
				}
			}
			if p.mayPauseInOrder(allowed, baseLoad, choices, pausedIndex) {
				return true
			}
		}
	}
	return false
}

// removeUnrelatedLoads replaces with the zero value each choice that takes no current in a depot of pausedChoices.
func removeUnrelatedLoads(choices [][]load, pausedChoices []load) [][]load {
	result := make([][]load, len(choices))
	for index, loads := range choices {
		for _, l := range loads {
			sharesDepot := slices.ContainsFunc(pausedChoices, func(paused load) bool { return paused.placement.depotIndex == l.placement.depotIndex })
			if !sharesDepot || l.fixedAmps == 0 || l.fixedAmps == notFixed && l.demand.MaxAmps == 0 {
				l = load{}
			}
			result[index] = appendDistinct(result[index], l)
		}
	}
	return result
}

// isPromptSince reports whether the paused device's owner could use every reading since start.
// After an outage, it takes two prompt answers until a charger may exceed its worst-case share again.
func (p *pauseInputs) isPromptSince(start time.Duration) bool {
	return p.isSitePrompt && !p.store.hasClockJumped && !p.paused.observation.hadState(start-maxLease, (*deviceState).isUnreachable)
}

// listRuleChoices yields each recent topology with each set of its rules that may be in effect, by steps too.
func (p *pauseInputs) listRuleChoices(yield func(*wiring, []*wire.Rule) bool) {
	fromMicros, untilMicros := p.getRuleWindow()
	if p.paused.observation.hadState(p.start, (*deviceState).isUnreachable) {
		untilMicros += p.getRecentStall().Microseconds() // Its steps could be timed only from a Status from before the stall.
	}
	for _, version := range slices.Backward(p.versions.listSince(p.start)) {
		var choices [][]*wire.Rule
		for _, rule := range version.value.rules {
			switch {
			case p.isForSafetyCap && (rule.MaxAmps != nil && rule.Scope.Charger == "" || rule.IsTotal()) && !rule.IsSafety():
			case hasSchedule(rule) && (p.store.hasClockJumped || findNextChange(rule, fromMicros) <= untilMicros):
				choices = append(choices, []*wire.Rule{rule, nil})
			case isActiveAt(rule, fromMicros):
				choices = append(choices, []*wire.Rule{rule})
			}
		}
		for chosen := range listCombinations(choices) {
			if !yield(&version.value.wiring, slices.DeleteFunc(slices.Clone(chosen), func(rule *wire.Rule) bool { return rule == nil })) {
				return
			}
		}
	}
}

// listLoadChoices returns each way in which the paused device's owner may count d.
func (p *pauseInputs) listLoadChoices(d *device) (choices []load) {
	start := d.findOldestInput(p.decidedAt)
	if d.logic == nil && d != p.paused { // After a refusal or a new connection, its setup is retried with a backoff.
		start -= 2 * maxLease
	}
	mayBeFixed := d != p.paused && (d.observation.hadState(start, (*deviceState).isUnreachable) ||
		p.countsAllDevices || p.countsLaggingDevices && p.mayLag(d) || p.wasBehindStalledGateway(d))
	countsCeilings := mayBeFixed && p.mayCountCeilings(d, start)
	// A successor can make a cap hold from its start only by the stored step ceilings (S14).
	countsStepCeilings := mayBeFixed && len(d.observation.listTakeovers(start)) > 0 && p.isNearStart()
	// Beside an unreachable device, a waiting vehicle need not displace a running one.
	keepsMinimum := p.isWaiting && d != p.paused &&
		slices.ContainsFunc(p.listAllDevices(), func(other *device) bool { return other.isActive() && !other.isReachable() })
	addChoice := func(l load) { choices = appendDistinct(choices, l) }
	// An owner may need an upper bound for the fuses above the paused device, and know better for the others. If
	// the bound counted there too, it would pause a preferred vehicle, whose current would then seem to be free.
	addBound := func(wires placement, amps int32) {
		addChoice(load{placement: wires, fixedAmps: amps})
		if paused := p.paused.slot.placement; wires.depotIndex == paused.depotIndex {
			wires.circuitMask &= paused.circuitMask
			addChoice(load{placement: wires, fixedAmps: amps})
		}
	}
	states := d.observation.states.listSince(start)
	for index, entry := range states {
		state := &entry.value
		addFixed := func(amounts ...int32) {
			for _, amps := range amounts {
				addChoice(load{placement: state.placement, fixedAmps: amps})
				if state.isDraining { // It counts wherever it may be wired (S13).
					addBound(placement{p.paused.slot.placement.depotIndex, 1<<circuitCount - 1, allPhases}, amps)
				}
			}
		}
		switch {
		case d == p.paused && state.demand.MaxAmps == 0:
		case state.isActive:
			addChoice(load{d.slot.index, state.placement, state.demand, notFixed})
			if d.isActive() { // The stored demand follows a charger that is moved.
				addChoice(load{d.slot.index, d.slot.placement, state.demand, notFixed})
			}
		}
		if d != p.paused && (!state.isActive || d.slot.minPause > 0 && (state.limitAmps == 0 || mayBeFixed)) {
			addChoice(load{})
		}
		if keepsMinimum && !state.isIdle() && !state.isPaused() {
			addFixed(getLowerAmps(state.demand))
		}
		if state.uncontrolledAmps > 0 {
			addFixed(state.uncontrolledAmps)
		} else if d != p.paused && d.observation.overdrawShownAt > max(start, 0) { // The owner acts before the store knows.
			addFixed(d.slot.maxAmps)
		}
		if mayBeFixed {
			addFixed(state.fallbackAmps, state.grantedFallbackAmps)
			if index == len(states)-1 || states[index+1].since > p.findOldestHeldLimit(d) {
				addFixed(state.exposureAmps, state.limitAmps, state.grantedAmps)
			}
		}
		if countsCeilings {
			addFixed(state.limitCeilingAmps, state.fallbackCeilingAmps)
			addBound(state.placement, state.limitCeilingAmps)
		}
		if countsStepCeilings {
			addFixed(p.listStartCeilings(d.slot.record)...)
		}
	}
	if len(choices) == 0 {
		return []load{{d.slot.index, d.slot.placement, d.demand, notFixed}}
	}
	return choices
}

// listStartCeilings returns what a record may allow at a start. That is its limit ceiling if its steps are late.
func (o *oracle) listStartCeilings(record *wire.ChargerRecord) (amounts []int32) {
	for _, step := range record.GetStepCeilings() {
		amounts = append(amounts, step.Amps)
	}
	if record.GetStepDelayMs() > 0 && o.store.hasClockJumped {
		amounts = append(amounts, record.LimitCeilingAmps)
	}
	if record.GetHasUnknownSteps() {
		amounts = append(amounts, record.LimitCeilingAmps, record.FallbackCeilingAmps)
	}
	return amounts
}

// mayLag reports whether an owner may see d follow a cut later than a prompt charger.
func (o *oracle) mayLag(d *device) bool {
	return d.observation.longestAnswerTime+d.slot.settle+o.maxRoundTrip > maxPromptResponse || o.tickPeriod > time.Second/2
}

// findOldestHeldLimit returns the time of the oldest limit that the owner of an unreachable device must still count.
// No hold runs while that owner's clock is frozen, and under a total this affects the vehicles of other owners.
func (p *pauseInputs) findOldestHeldLimit(d *device) time.Duration {
	oldest := p.start - p.getLongestHold(d)
	if owner := d.slot.owner; owner != nil && owner.frozenAt > 0 && owner.clock.startAt > oldest {
		oldest -= max(min(owner.clock.startAt, p.start)-owner.frozenAt, 0)
	}
	return oldest
}

// wasBehindStalledGateway reports whether a cap has waited for d while its gateway held a repeated frame or its answer.
func (p *pauseInputs) wasBehindStalledGateway(d *device) bool {
	return (d.observation.stallEndedAt > max(p.start, 0) || d.isBehindStalledGateway()) &&
		p.wasPendingSince(&p.pendingAt, d.slot.placement, p.start)
}

// observeFrame runs when an owner sends a frame to d.
func (o *oracle) observeFrame(d *device, frame *chargerpb.Downlink) {
	if seen := &d.observation; frame != seen.latestFrame {
		seen.latestFrame = frame
	} else {
		seen.repeatedAt = cmp.Or(seen.repeatedAt, o.now)
	}
}

// observeStatusReceipt runs when an owner receives a Status of d.
func (o *oracle) observeStatusReceipt(d *device) {
	seen := &d.observation
	if d.isBehindStalledGateway() {
		seen.stallEndedAt = o.now
	}
	if seen.hadState(seen.heardAt, (*deviceState).isUnreachable) {
		seen.returnedAt = o.now
	}
	seen.repeatedAt, seen.heardAt = 0, o.now
}

// isReturnUnknown reports whether an outage of the device has ended within a status period
// before sentAt, and no owner had received a Status since that outage by then.
func (o *observation) isReturnUnknown(sentAt time.Duration) bool {
	return o.hadState(sentAt-charger.StatusPeriod, (*deviceState).isUnreachable) &&
		(o.returnedAt > sentAt || o.hadState(o.heardAt, (*deviceState).isUnreachable))
}

func (d *device) isBehindStalledGateway() bool {
	repeatedAt, roundTrip := d.observation.repeatedAt, 2*(d.linkDelay+d.maxNodeLatency+d.maxChargerLatency)
	return d.deferralProbability > 0 && repeatedAt != 0 && d.now-repeatedAt > roundTrip+maxGatewayDelay
}

// getLongestHold returns for how long an owner must count a limit that an unreachable device no longer has.
func (o *oracle) getLongestHold(d *device) time.Duration {
	if d.logic == nil { // The lease of an OCPP charger need not be trusted.
		return maxNotice
	}
	return maxLease + d.slot.settle
}

// mayCountCeilings reports whether the stored ceilings of d, which is unreachable since start, can be the
// reason for the pause. They are all that a successor knows, but the limits under them fitted every
// cap that was enforced. So they matter only to a cap that is not, and to a vehicle that waits.
func (p *pauseInputs) mayCountCeilings(d *device, start time.Duration) bool {
	takeovers := d.observation.listTakeovers(start)
	if d.observation.hadState(start, func(s *deviceState) bool { return s.isDraining }) {
		return true // Another depot counts it too.
	}
	if len(p.restoreTimes) > 0 { // A charger that an edit adds after a restore may be one that the backup lacks.
		takeovers = append(takeovers, start)
	}
	if d.logic == nil || len(takeovers) == 0 { // An OCPP charger's refusals and reboots release nothing (O2).
		return d.logic == nil
	}
	// A secured cap does not hold while the steps are late. Only a safety cap may not wait as long as for a slow charger.
	if delay := time.Duration(d.slot.record.GetStepDelayMs()) * time.Millisecond; delay > maxTakeoverAnswerTime || delay > 0 && p.isForSafetyCap {
		return true
	}
	return p.isWaiting || p.hasUnsecuredCap() || p.wasPendingSince(&p.pendingAt, p.paused.slot.placement, p.paused.findOldestInput(takeovers[0])) ||
		slices.ContainsFunc(p.listAllDevices(), func(other *device) bool {
			// Its owner finds a dead downlink only later.
			seemsReachable := other.observation.hadState(p.start, func(s *deviceState) bool { return s.isReachable })
			return other != d && seemsReachable && other.observation.hadState(p.start, func(s *deviceState) bool { return s.isActive && s.isPaused() })
		})
}

func (o *oracle) hasUnsecuredCap() bool {
	for p := range o.listPromises {
		if !p.isActive && p.secured == nil && p.nextChangeMicros != rules.Never {
			return true
		}
	}
	return false
}

// wasPendingSince reports whether pendingAt is at least start for a fuse above wires.
func (o *oracle) wasPendingSince(pendingAt *circuitTimes, wires placement, start time.Duration) bool {
	for circuit := range wires.listCounters {
		if at := pendingAt[wires.depotIndex][circuit]; at > 0 && at >= start {
			return true
		}
	}
	return false
}

// listCombinations yields each way to take one element of every list. It reuses the yielded slice.
func listCombinations[T any](lists [][]T) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		indexes, chosen := make([]int, len(lists)), make([]T, len(lists))
		for position := 0; position >= 0; {
			for i, index := range indexes {
				chosen[i] = lists[i][index]
			}
			if !yield(chosen) {
				return
			}
			for position = len(lists) - 1; position >= 0; position-- {
				if indexes[position] = (indexes[position] + 1) % len(lists[position]); indexes[position] > 0 {
					break
				}
			}
		}
	}
}
