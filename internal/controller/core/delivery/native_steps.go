package delivery

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// This file times the steps of a native charger's grants, for scheduled caps (S14) and for readings (S17).

const (
	// stepLead is the time before a step from which a grant has the step's current as
	// its limit. The charger may have stepped already, and must not be raised for a moment.
	stepLead = 500 * time.Millisecond
	// truncationLead is the same for a charger without steps. Its lease ends at the
	// step, so the lower limit must arrive before that.
	truncationLead = 2 * time.Second
	// takeoverMargin is the time for a successor to fence the reachable chargers and repeat a grant that the takeover has lost.
	takeoverMargin = 2 * time.Second
	// meteredRenewalLead is the time before its reading ends from which a grant moves to a later
	// reading. It outlasts a takeover, and costs a grant every 4 to 5 s and not one for each reading.
	meteredRenewalLead = 5 * time.Second
)

func (n *native) offerTerms(now unit.Instant, limitAmps unit.Amps, from anchor) ledger.Profile {
	if from == (anchor{}) {
		from.receivedAt = now
	}
	terms := n.Authority.Offer(limitAmps, n.getHoldEnd(from), n.mayBeMetered(now))
	if len(terms.Steps) == 0 {
		return terms
	}
	terms.TakeSteps(n.getImminentTime(now), unit.DistantPast)
	if n.LacksSteps {
		// Its only step is the end of its lease, so its fallback must fit all of them.
		for _, step := range terms.Steps {
			terms.FallbackAmps = min(terms.FallbackAmps, step.Amps)
		}
		for index := range terms.Steps {
			terms.Steps[index].Amps = terms.FallbackAmps
		}
		terms.Steps = slices.DeleteFunc(ledger.SortSteps(terms.Steps), func(step ledger.Step) bool {
			return terms.HeldUntil <= n.depot.Clock.GetEarliest(step.From.Nominal)
		})
	}
	return terms
}

// getImminentTime returns the breakpoint up to which steps count as taken.
func (n *native) getImminentTime(now unit.Instant) ledger.Breakpoint {
	switch {
	case n.LacksSteps:
		return n.getImminentTimeWithoutSteps(now)
	case n.isAnswerTimeUncertain: // After an outage of 15 s, the vehicle would step down that much early.
		return n.getBreakpointAfter(now, stepLead)
	}
	return n.getBreakpointAfter(now, stepLead+n.usualAnswerTime)
}

// getImminentTimeWithoutSteps leaves the time to apply a lower limit before the shortened lease ends.
func (n *native) getImminentTimeWithoutSteps(now unit.Instant) ledger.Breakpoint {
	a, latest, usual := n.Authority, n.getBreakpointAfter(now, maxAnswerTime), n.getBreakpointAfter(now, truncationLead+n.usualAnswerTime)
	switch {
	case n.usualAnswerTime == 0 && a.RoundToMinimum(n.Reported.FallbackAmps) == 0 && a.GetTargetAt(latest) > 0:
		// Until it has answered a grant, the charger may be very slow, and without a fallback its vehicle would then stop.
		return latest
	case a.GetTargetAt(usual) == 0 && a.GetAccount().GetDelayedExposureAt(usual) == 0:
		// The end of the lease stops the vehicle in time. After an outage, the usual answer time would stop it 15 s early.
		return n.getBreakpointAfter(now, truncationLead)
	}
	return usual
}

// getBreakpointAfter returns when the vehicle has followed a limit that comes into force after lead.
func (n *native) getBreakpointAfter(now unit.Instant, lead time.Duration) ledger.Breakpoint {
	return ledger.Breakpoint{Nominal: n.depot.Clock.GetStoreTime(now.Add(lead + n.getConfig().Settle))}
}

// needsNewTerms reports whether offered terms are worth a grant. A higher worst-case share
// waits for the next grant, unless the end of the readings would stop the vehicle meanwhile.
func (n *native) needsNewTerms(now unit.Instant, offered *ledger.Profile) bool {
	granted := n.lease.terms
	if len(granted.Steps) > 0 && !n.LacksSteps {
		granted.TakeSteps(n.getImminentTime(now), unit.DistantPast) // The charger takes these by itself.
	}
	differs := func(step ledger.Step) bool {
		amps, grantedAmps := offered.GetAmpsAt(step.From, unit.DistantPast), granted.GetAmpsAt(step.From, unit.DistantPast)
		return amps < grantedAmps || amps > grantedAmps && (step.From != ledger.ReadingsEnd || grantedAmps == 0)
	}
	if offered.LimitAmps != granted.LimitAmps || offered.FallbackAmps != granted.FallbackAmps ||
		slices.ContainsFunc(offered.Steps, differs) || slices.ContainsFunc(granted.Steps, differs) {
		return true
	}
	if len(n.lease.terms.Steps) == 0 {
		return false
	}
	if now >= n.getRetimingTime() {
		return true
	}
	if now < n.getMeteredRenewalTime() {
		return false
	}
	// The end of one reading varies a little with each confirmation and anchor.
	from := n.getStepAnchor()
	return !offered.IsMetered() || from.clock+(n.getReadingsDelay(from)-stepLead).Microseconds() > n.lease.readingsClock
}

// getRetimingTime returns when a grant is due because a jump of the store's clock has made the steps late, or a slow confirmation early.
// A clock that is being slewed jumps at every confirmation, so such grants are at least stepLead apart.
func (n *native) getRetimingTime() unit.Instant {
	if len(n.lease.terms.Steps) == 0 || n.lease.sequence != n.acknowledgedSequence {
		return unit.DistantFuture
	}
	if clock := n.depot.Clock; n.lease.jumpSum == clock.GetSkewSum() && !clock.IsBehind(n.lease.clockOrigin) {
		return unit.DistantFuture
	}
	return n.lease.issuedAt.Add(stepLead)
}

// getStepAnchor returns the anchor from which steps are timed. It need not be that of their lease.
func (n *native) getStepAnchor() anchor {
	n.anchors.confirm(n.Authority.GetAnchorCutoff())
	return n.anchors.forSteps
}

// timeSteps puts the steps of terms on the charger's clock in grant, and returns them with their release times.
func (n *native) timeSteps(grant *chargerpb.Grant, terms *ledger.Profile, from anchor) (timed []ledger.Step) {
	settle := n.getConfig().Settle
	for _, step := range terms.Steps {
		var delay time.Duration
		step.From, delay = n.timeStep(step.From, from)
		step.Latest = from.receivedAt.Add(lengthenStepDelay(delay) + settle)
		timed = append(timed, step)
		if clock := from.clock + delay.Microseconds(); n.LacksSteps {
			grant.ExpiresAt = min(grant.ExpiresAt, clock)
		} else {
			grant.Steps = append(grant.Steps, &chargerpb.Step{Clock: clock, MaxAmps: int32(step.Amps)})
		}
	}
	grant.Steps = mergeGrantSteps(n.inheritedSteps.appendTo(grant.Steps), charger.MaxStepCount)
	return timed
}

// timeStep returns the time from an anchor to a step. One that waits for both a start and
// the end of the readings is at the later of the two, which is returned too.
func (n *native) timeStep(at ledger.Breakpoint, from anchor) (later ledger.Breakpoint, delay time.Duration) {
	delay = shortenStepDelay(n.depot.Clock.GetTimeUntil(from.receivedAt, at.Nominal) - n.getConfig().Settle)
	if at.IsAfterReadings && delay <= n.getReadingsDelay(from) {
		return ledger.ReadingsEnd, n.getReadingsDelay(from)
	}
	return ledger.Breakpoint{Nominal: at.Nominal}, delay
}

// mergeGrantSteps returns at most maxCount well-formed steps that allow no more than steps.
func mergeGrantSteps(steps []*chargerpb.Step, maxCount int) []*chargerpb.Step {
	slices.SortFunc(steps, func(a, b *chargerpb.Step) int {
		return cmp.Or(cmp.Compare(a.Clock, b.Clock), cmp.Compare(a.MaxAmps, b.MaxAmps))
	})
	merged := steps[:0]
	for _, step := range steps {
		switch count := len(merged); {
		case count > 0 && step.MaxAmps >= merged[count-1].MaxAmps:
		case count == maxCount:
			merged[count-1].MaxAmps = step.MaxAmps
		default:
			merged = append(merged, step)
		}
	}
	return merged
}

// shortenStepDelay allows for a charger's clock that is 1% slow (S14). Within a lease it
// takes as much again, so that the ledger has released the current when the cap starts.
func shortenStepDelay(delay time.Duration) time.Duration {
	delay = max(delay, 0)
	return delay - delay/100 - min(delay/100, charger.DriftMargin)
}

// lengthenStepDelay returns the most that an owner's clock that is 1% fast counts
// while a charger's clock that is 1% slow counts delay.
func lengthenStepDelay(delay time.Duration) time.Duration {
	return delay + delay/99*2 + time.Microsecond
}

func (n *native) hasTruncatedLease() bool {
	return n.LacksSteps && n.IsConnected && slices.ContainsFunc(n.lease.terms.Steps, func(step ledger.Step) bool { return step.From != ledger.ReadingsEnd })
}

// getReadingsEnd gives a silent charger no later end, so that a dead downlink cannot hold the current for ever.
// One that has only its fallback holds that in any case.
func (n *native) getReadingsEnd() unit.Instant {
	switch account := n.Authority.GetAccount(); {
	// A charger that has become slow stays on the readings while its vehicle would stop without them.
	case n.getConfig().Settle > 0, !n.IsFast() && (n.Reported.LimitAmps == 0 || n.getUsableShare() > 0):
		return unit.DistantPast
	case n.state != Silent || account.GetExposure() <= account.GetFallbackExposure():
		return n.Authority.GetReadingsEnd()
	case n.lease.terms.IsMetered():
		return min(n.Authority.GetReadingsEnd(), n.lease.readingsEnd)
	}
	return unit.DistantPast
}

func (n *native) getUsableShare() unit.Amps {
	return n.Authority.RoundToMinimum(n.Authority.GetWorstCaseShare())
}

// mayBeMetered reports whether a grant may exceed the charger's worst-case share.
func (n *native) mayBeMetered(now unit.Instant) bool {
	end := n.getReadingsEnd()
	return end > now && end.Sub(now) >= n.getReadingsLead(now)
}

// getReadingsLead returns how long before the end of the readings the charger is granted its worst-case share.
// Firmware without steps would otherwise drop to its fallback, which may be 0 A although its share is not.
func (n *native) getReadingsLead(now unit.Instant) time.Duration {
	if !n.LacksSteps {
		return stepLead
	}
	afterStart := ledger.Breakpoint{Nominal: n.getImminentTime(now).Nominal, IsAfterReadings: true}
	switch shareAmps := n.getUsableShare(); {
	case shareAmps == 0, n.Authority.GetTargetAt(afterStart) == 0: // Only the readings keep its vehicle charging.
		return stepLead
	case n.IsSlow(), n.acknowledgedSequence == 0 && n.Reported.LimitAmps <= max(shareAmps, n.Authority.GetKnownShare()):
		// It rises above its share only after it has applied a grant promptly. A slow charger answers a fence at once too.
		return wire.ReadingDuration
	}
	return truncationLead + takeoverMargin + n.answerTime
}

// getReadingsDelay returns the time from an anchor to the step. The owner's clock may be 1% fast.
func (n *native) getReadingsDelay(from anchor) time.Duration {
	delay := shortenStepDelay(n.getReadingsEnd().Sub(from.receivedAt) / 100 * 99)
	if n.Authority.UsesInheritedEnd() { // The answer to the fence may have been delayed, which makes that end too late.
		return min(delay, time.Duration(max(n.firstStepClock-from.clock, 0))*time.Microsecond)
	}
	return delay
}

// needsNewerAnchor reports whether terms should wait for the confirmation of the newest Status, because their
// steps would be early. A safety cut waits only if the next grant would come too late to correct them.
func (n *native) needsNewerAnchor(terms *ledger.Profile, from anchor) bool {
	newest := n.anchors.newest
	switch {
	case len(terms.Steps) == 0 || from == newest:
		return false
	case from.arrivedLate(newest):
		isSafetyCut := terms.LimitAmps < n.GrantedAmps && n.Authority.ExceedsSafetyCap()
		return !isSafetyCut || n.hasStepWithin(terms, from, newest.getTimeSince(from)+truncationLead)
	}
	return terms.IsMetered() && n.getReadingsDelay(from) < newest.getTimeSince(from)
}

// hasStepWithin reports whether terms have a step that is less than duration after an anchor.
func (n *native) hasStepWithin(terms *ledger.Profile, from anchor, duration time.Duration) bool {
	return slices.ContainsFunc(terms.Steps, func(step ledger.Step) bool {
		_, delay := n.timeStep(step.From, from)
		return delay < duration
	})
}

// needsStatusAfterJump reports whether terms should wait for the answer to a probe. What looks like a jump of 4 s may be
// a stall of the owner's clock, and steps from an earlier Status would then be 4 s early. No cut waits for that answer.
func (n *native) needsStatusAfterJump(terms *ledger.Profile) bool {
	return len(terms.Steps) > 0 && n.depot.Clock.GetSkewSum()-n.heardJumpSum > stepLead &&
		terms.LimitAmps >= n.GrantedAmps && n.state < Late && n.frame != nil
}

// arrivedLate reports whether steps that are timed from a would be much earlier than
// from newer. A gateway hands a new owner a Status that may be 5 s old.
func (a anchor) arrivedLate(newer anchor) bool {
	return a.bootID == newer.bootID && a.getDelayOver(newer) > stepLead
}

// getMeteredRenewalTime goes by the newest Status, because the anchor that a gateway hands
// to a new owner may be seconds old, which makes the step that much earlier.
func (n *native) getMeteredRenewalTime() unit.Instant {
	if !n.lease.terms.IsMetered() {
		return unit.DistantFuture
	}
	newest := n.anchors.newest
	return newest.receivedAt.Add(time.Duration(n.lease.readingsClock-newest.clock)*time.Microsecond - meteredRenewalLead)
}

func (n *native) awaitsShare() bool {
	return n.lease.isHeldBack && n.lease.sequence == 0
}

// keepsInheritedGrant reports whether the charger is better left with the predecessor's grant, which ends
// with its reading. A grant would lower it below limitAmps only until the next reading, or until the other
// chargers have answered their fences.
func (n *native) keepsInheritedGrant(now unit.Instant, limitAmps unit.Amps) bool {
	if n.lease.sequence != 0 || n.getReadingsEnd() > now {
		return false
	}
	a := n.Authority
	heldAmps := min(n.Reported.LimitAmps, a.GetAccount().GetStandingLimit())
	if a.GetWorstCaseShare() >= min(limitAmps, heldAmps) {
		// Without a lease to extend, the first grant to a silent charger would be its fallback (P8).
		return limitAmps >= heldAmps && a.AwaitsShare() && !n.mayExtendLease(now, limitAmps)
	}
	isCut := limitAmps < heldAmps
	if !a.AwaitsShare() {
		return !isCut
	}
	// Without a fallback, a share that a restore has lost may be 0 A. Such a charger takes what the
	// others' limits leave, at once if it must be cut anyway, and otherwise when they have had time to answer.
	avoidsStop := a.RoundToMinimum(n.Reported.FallbackAmps) == 0 && n.getUsableShare() > 0
	return !avoidsStop || !isCut && now.Sub(n.fenceAnchor.receivedAt) < takeoverMargin
}
