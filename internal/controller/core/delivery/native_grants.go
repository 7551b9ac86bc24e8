package delivery

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// nativeHold is how long the owner counts a lease from the receipt of its anchor,
	// with a margin for the owner's own clock drift (S1).
	nativeHold = charger.LeaseDuration + charger.DriftMargin

	// A lease is renewed 9 to 14 s after its anchor, and that of a slow charger down to 2.6 to 4 s.
	// What is left must cover a charger's move to another gateway.
	maxRenewalAge = 14 * time.Second
	minRenewalAge = 4 * time.Second
	// promotionAge is the age of a lease from which its renewal goes in the cut lane.
	promotionAge = 20 * time.Second
)

// lease is the latest grant, or the report that replaced all grants.
type lease struct {
	terms    ledger.Profile
	anchor   anchor
	sequence unit.Sequence
	// anchorSequence is that of the first grant from anchor.
	anchorSequence unit.Sequence
	issuedAt       unit.Instant
	// expiresAt is that of the grant, which a probe may have replaced as the frame.
	expiresAt int64
	// earlierHeldAnchor is the result of getHeldAnchor from before the latest grant, or the first grant's anchor.
	earlierHeldAnchor anchor
	// highestUnacknowledgedAmps is at least the limit of each grant of this boot above native.acknowledgedSequence.
	highestUnacknowledgedAmps unit.Amps
	// renewalAge is the age of anchor at which the lease is renewed.
	renewalAge time.Duration
	renewAt    unit.Instant
	// readingsEnd is when the readings end that terms depend on, if they do, and
	// readingsClock when the charger then steps, by its own clock.
	readingsEnd   unit.Instant
	readingsClock int64
	// The steps were timed by stepAnchor, and by a clock with this jumpSum and origin.
	stepAnchor  anchor
	jumpSum     time.Duration
	clockOrigin unit.StoreTime
	// isHeldBack is set while Serve withholds a lower limit, and must decide again at the next scan.
	isHeldBack bool
}

// Serve implements Machine.
func (n *native) Serve(now unit.Instant, limitAmps unit.Amps) {
	a := n.Authority
	if !n.IsConnected || !a.IsBound() {
		return
	}
	if n.lease.isHeldBack = a.IsFenced() && (n.keepsGrantForLostCap() || !n.mayBreakLostCap() && n.keepsInheritedGrant(now, limitAmps)); !a.IsFenced() || n.lease.isHeldBack {
		n.serveFence(now)
	} else {
		n.serveGrant(now, n.clampForLostCap(limitAmps))
	}
	n.updateDeadline()
}

// serveGrant sends a new grant or repeats the latest one, if either is due.
func (n *native) serveGrant(now unit.Instant, allowedAmps unit.Amps) {
	if n.awaitsWithdrawalBelow(allowedAmps) {
		allowedAmps = n.GrantedAmps
	}
	limitAmps, hasAnchor := n.chooseLimit(now, allowedAmps)
	if n.needsRenewalFirst(now, limitAmps) && n.sendGrant(now, n.GrantedAmps, wire.Lane_LANE_CUT) {
		n.lease.isHeldBack = true
		return
	}
	// Without forbids_increase, only a grant of the proven limit can replace an increase that may be lost.
	forbidsRepetition := !n.followsForbidsIncrease && n.mayRepeatForbiddenIncrease()
	if n.needsGrant = n.needsGrant || forbidsRepetition; forbidsRepetition && limitAmps == 0 && allowedAmps > 0 && n.mayAnswerStart(now) {
		n.lease.isHeldBack = true
		n.serveFence(now) // Its answer shows that the charger is not silent.
		return
	}
	terms := n.offerTerms(now, limitAmps, n.lease.anchor)
	n.lease.isHeldBack = hasAnchor && !forbidsRepetition && !n.isStoppedAfterExpiry() && n.wouldStopNeedlessly(now, limitAmps, &terms, n.getImminentTime(now))
	lane := n.chooseLane(terms.LimitAmps, n.lease.anchor != anchor{} && n.anchors.getAge(now, n.lease.anchor) > promotionAge)
	needsGrant := n.needsGrant || n.needsNewTerms(now, &terms) || n.isResendDue && (!n.isLive(now, n.lease.anchor) || n.mayRepeatForbiddenIncrease())
	if needsGrant && !n.lease.isHeldBack && n.sendGrant(now, limitAmps, lane) {
		return
	}
	isPromoted := n.IsAwaiting() && !n.isProbe && lane > n.lane
	if n.frame != nil && !forbidsRepetition && (n.isResendDue || isPromoted) {
		n.awaitSequence(n.lease.sequence)
		n.repeat(now, lane)
	}
}

// awaitsWithdrawalBelow reports whether a rise to limitAmps must wait for the answer to a withdrawal. It would lack
// requires_idle, and so lower a vehicle that has voided the withdrawal, perhaps below its minimum (P8).
func (n *native) awaitsWithdrawalBelow(limitAmps unit.Amps) bool {
	isPartialRise := n.GrantedAmps < limitAmps && limitAmps < n.Reported.LimitAmps
	return isPartialRise && n.Demand.MaxAmps == 0 && n.state != Silent && n.lease.sequence > n.acknowledgedSequence && n.frame.GetGrant().GetRequiresIdle()
}

// isStoppedAfterExpiry reports whether the charger has 0 A, and discards the latest grant as expired. A grant of 0 A
// then stops no vehicle, and only its answer frees the current that the expired one holds.
func (n *native) isStoppedAfterExpiry() bool {
	newest := n.anchors.newest
	return n.Reported.LimitAmps == 0 && n.lease.sequence > n.acknowledgedSequence && n.lease.anchor.bootID == newest.bootID && n.lease.expiresAt <= newest.clock
}

// mayAnswerStart reports whether the answer to the latest grant is worth the wait, because 0 A could stop the vehicle that it has started (P8).
func (n *native) mayAnswerStart(now unit.Instant) bool {
	return n.state != Silent && !n.Authority.ExceedsSafetyCap() && now.Sub(n.lease.issuedAt) < n.depot.Config.AcknowledgementTimeout+2*n.answerTime
}

// forbidsIncrease reports whether a pending cap allows limitAmps only if the charger has that much already (S5).
func (n *native) forbidsIncrease(limitAmps unit.Amps) bool {
	return n.Authority.IsUnderPendingCap() && n.Authority.ClampIncrease(limitAmps, 0) < limitAmps
}

// mayUndoUnreportedStop reports whether limitAmps would end a minimum pause if a step or an expiry had stopped the vehicle since the latest Status.
func (n *native) mayUndoUnreportedStop(limitAmps unit.Amps) bool {
	return n.Demand.MaxAmps > 0 && limitAmps > 0 && limitAmps <= min(n.Reported.LimitAmps, n.GrantedAmps) && n.getConfig().MinPause > 0
}

// mayRepeatForbiddenIncrease reports whether the latest grant is an unanswered increase from before a pending cap.
func (n *native) mayRepeatForbiddenIncrease() bool {
	limitAmps := n.lease.terms.LimitAmps
	isUnansweredIncrease := n.lease.sequence > n.acknowledgedSequence && limitAmps > n.Reported.LimitAmps
	return isUnansweredIncrease && (!n.followsForbidsIncrease || !n.frame.GetGrant().GetForbidsIncrease()) && n.forbidsIncrease(limitAmps)
}

// chooseLimit returns the highest limit up to amps that a grant can have now, and whether an anchor can carry amps.
func (n *native) chooseLimit(now unit.Instant, amps unit.Amps) (limitAmps unit.Amps, hasAnchor bool) {
	a, held := n.Authority, n.getHeldAnchor()
	isHeldAnchorUsable := n.isLive(now, held) && (n.state != Silent || a.AllowsLease(amps, n.getHoldEnd(held)))
	if hasAnchor = isHeldAnchorUsable || n.mayExtendLease(now, amps); !hasAnchor {
		// The charger would discard a repetition of its expired grant, and so could never
		// answer. It is offered what it holds without a lease.
		amps = a.RoundToMinimum(a.ClampLimit(a.GetAccount().GetFallbackExposure(), n.GrantedAmps))
	}
	if knownAmps := n.getKnownAmps(now); amps > knownAmps {
		amps = a.RoundToMinimum(a.ClampIncrease(amps, knownAmps))
	}
	return amps, hasAnchor
}

// needsRenewalFirst reports whether a slow charger's lease must be renewed before its standby current is withdrawn.
// If it takes 11 s to answer, a vehicle can void the withdrawal for that long, and the next grant takes as long again.
func (n *native) needsRenewalFirst(now unit.Instant, limitAmps unit.Amps) bool {
	if limitAmps >= n.GrantedAmps || n.frame.GetGrant().GetRequiresIdle() || !n.mayLoseLeaseByDiscard(now) {
		return false
	}
	isKept := n.getKnownAmps(now) >= n.GrantedAmps && n.Authority.ClampLimit(n.GrantedAmps, n.GrantedAmps) == n.GrantedAmps
	return isKept && n.requiresIdle(limitAmps, n.chooseLane(limitAmps, false))
}

func (n *native) mayLoseLeaseByDiscard(now unit.Instant) bool {
	if n.lease.sequence == 0 { // The age of an inherited lease is unknown.
		return n.IsSlow()
	}
	isVerySlow := n.answerTime > charger.StatusPeriod || n.state == Late && now.Sub(n.awaitedSince) > charger.StatusPeriod
	return isVerySlow && n.state != Silent && n.canRenew(now) && n.chooseAnchor(now, n.GrantedAmps) == n.anchors.confirmed
}

// getKnownAmps returns the limit that the charger has, or will have once the latest grant arrives. The ledger
// counts more for a while after a step or an expiry. On a circuit that exceeds its cap, a grant of that
// reserved current would be no increase to the ledger, and yet raise what the charger draws (S5).
func (n *native) getKnownAmps(now unit.Instant) unit.Amps {
	if !n.followsForbidsIncrease && n.Authority.IsUnderPendingCap() {
		return n.getProvenAmps(now)
	}
	if n.lease.sequence <= n.acknowledgedSequence {
		return n.Reported.LimitAmps // The usual case, without a cache miss for the frame.
	}
	// If that grant was lost, forbids_increase keeps the next one from raising the limit under a pending cap.
	if grant := n.frame.GetGrant(); !grant.GetRequiresIdle() || !n.discardsIdleGrants() {
		return n.getAmpsUnder(now, grant)
	}
	// The charger discards the latest grant, and the one before it may have been lost seconds ago.
	// So that one counts only as far as the vehicle needs it to keep charging (P8).
	certainAmps := max(n.Reported.LimitAmps, n.Demand.GetLowerAmps(n.getConfig().MinAmps))
	amps := min(n.getAmpsUnder(now, n.unconditionalGrant), certainAmps)
	// The Status with the vehicle may have been on its way for 20 s, in which the charger has taken a step.
	// The lease's anchor may have been delayed too, but not that of the steps.
	for _, from := range [...]anchor{n.lease.anchor, n.lease.stepAnchor} {
		if n.unconditionalGrant.GetBootId() == from.bootID && from.bootID == n.anchors.newest.bootID {
			amps = applyPassedSteps(amps, n.unconditionalGrant, from.clock+n.anchors.getAge(now, from).Microseconds())
		}
	}
	return amps
}

// getProvenAmps returns the least limit that the charger may have, whichever of the unanswered grants have arrived.
func (n *native) getProvenAmps(now unit.Instant) unit.Amps {
	newest, amps := n.anchors.newest, n.Reported.LimitAmps
	clock := newest.clock + now.Sub(newest.receivedAt).Microseconds()
	for _, grant := range [...]*chargerpb.Grant{n.acknowledgedGrant, n.frame.GetGrant()} {
		if grant.GetBootId() != newest.bootID {
			continue
		}
		if grant.ExpiresAt <= clock {
			amps = min(amps, unit.Amps(grant.FallbackAmps))
		}
		amps = applyPassedSteps(min(amps, unit.Amps(grant.LimitAmps)), grant, clock)
	}
	return amps
}

// getAmpsUnder returns what grant allows now, or the reported limit if the charger has applied it or no longer can.
func (n *native) getAmpsUnder(now unit.Instant, grant *chargerpb.Grant) unit.Amps {
	newest := n.anchors.newest
	clock := newest.clock + now.Sub(newest.receivedAt).Microseconds()
	if unit.Sequence(grant.GetSequence()) <= n.acknowledgedSequence || grant.BootId != newest.bootID || grant.ExpiresAt <= clock {
		return n.Reported.LimitAmps
	}
	return applyPassedSteps(unit.Amps(grant.LimitAmps), grant, clock)
}

// applyPassedSteps lowers amps by the steps of grant that the charger has taken when its clock shows clock.
func applyPassedSteps(amps unit.Amps, grant *chargerpb.Grant, clock int64) unit.Amps {
	for _, step := range grant.Steps {
		if step.Clock <= clock {
			amps = min(amps, unit.Amps(step.MaxAmps))
		}
	}
	return amps
}

// serveFence asks the charger for a report that no earlier grant can overtake.
func (n *native) serveFence(now unit.Instant) {
	epoch := uint64(n.Authority.GetEpoch())
	// A safety cut waits for its charger's fence, which must overtake the others of a takeover.
	lane := wire.Lane_LANE_CUT
	if n.Authority.ExceedsSafetyCap() {
		lane = wire.Lane_LANE_SAFETY
	}
	isSent := n.IsAwaiting() && n.frame.GetFence().GetEpoch() == epoch
	switch {
	case isSent && (n.isResendDue || lane > n.lane):
		n.repeat(now, lane)
	case n.isResendDue:
		n.send(now, lane, &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: epoch}})
	}
}

// chooseAnchor returns the anchor of a grant of limitAmps.
func (n *native) chooseAnchor(now unit.Instant, limitAmps unit.Amps) anchor {
	a := n.Authority
	confirmed := n.anchors.confirm(n.Authority.GetAnchorCutoff())
	if n.mayExtendLease(now, limitAmps) && a.AllowsLease(limitAmps, n.getHoldEnd(confirmed)) {
		return confirmed
	}
	return n.getHeldAnchor()
}

// getHeldAnchor returns the latest anchor from which current above the fallback is reserved, if any. A grant
// from it extends no hold, so it can take back a stop that a silent charger has not answered.
func (n *native) getHeldAnchor() anchor {
	switch account := n.Authority.GetAccount(); {
	case n.lease.terms.LimitAmps > account.GetFallbackExposure():
		return n.lease.anchor
	case account.GetStandingLimit() > account.GetFallbackExposure():
		return n.lease.earlierHeldAnchor
	}
	return anchor{}
}

// sendGrant reports false if no anchor can carry limitAmps yet.
func (n *native) sendGrant(now unit.Instant, limitAmps unit.Amps, lane wire.Lane) (isSent bool) {
	a, from, stepAnchor := n.Authority, n.chooseAnchor(now, limitAmps), n.getStepAnchor()
	terms := n.offerTerms(now, limitAmps, from)
	if n.needsStatusAfterJump(&terms) {
		n.RequestProbe()
		n.depot.Unanchored.Add(n.Index)
		return false
	}
	if !n.isLive(now, from) || !a.AllowsLease(limitAmps, n.getHoldEnd(from)) || n.needsNewerAnchor(&terms, stepAnchor) {
		n.depot.Unanchored.Add(n.Index)
		n.depot.NeedsConfirmation = n.depot.NeedsConfirmation || n.anchors.unconfirmed != anchor{}
		return false
	}
	grant := &chargerpb.Grant{
		RuleVersion:  uint64(n.depot.Revision),
		LimitAmps:    int32(terms.LimitAmps),
		FallbackAmps: int32(terms.FallbackAmps),
		BootId:       from.bootID,
		ExpiresAt:    from.clock + charger.GrantDuration.Microseconds(),
		SeenClock:    n.anchors.newest.clock,
		RequiresIdle: n.requiresIdle(terms.LimitAmps, lane),
	}
	// Before a restore is confirmed, no grant may undo a step or an expiry that is not reported yet (S15).
	grant.ForbidsIncrease = n.forbidsIncrease(terms.LimitAmps) || n.mayUndoUnreportedStop(terms.LimitAmps) || a.IsUnconfirmed()
	reservation := terms
	reservation.Steps = n.timeSteps(grant, &terms, stepAnchor)
	epoch, sequence := a.Issue(now, reservation, from.receivedAt)
	grant.Epoch, grant.Sequence = uint64(epoch), uint64(sequence)
	if !grant.RequiresIdle {
		if n.awaitsIdleGrant && n.discardsIdleGrants() {
			// The awaited grant will never be answered, so the wait starts again with this one.
			n.awaitedSequence, n.awaitedSince = sequence, now
		}
		n.unconditionalGrant = grant
	}

	n.lease.earlierHeldAnchor = cmp.Or(n.getHeldAnchor(), from)
	if from != n.lease.anchor {
		latestAge := n.getLatestRenewalAge()
		n.lease.renewalAge = latestAge - n.depot.GetJitter(latestAge/14*5)
		n.lease.anchor, n.lease.anchorSequence = from, sequence
	}
	if terms.IsMetered() {
		n.lease.readingsEnd, n.lease.readingsClock = n.getReadingsEnd(), stepAnchor.clock+n.getReadingsDelay(stepAnchor).Microseconds()
	}
	n.lease.stepAnchor, n.lease.jumpSum, n.lease.clockOrigin = stepAnchor, n.depot.Clock.GetSkewSum(), n.depot.Clock.GetOrigin()
	if n.lease.sequence <= n.acknowledgedSequence {
		n.lease.highestUnacknowledgedAmps = 0
	}
	n.lease.highestUnacknowledgedAmps = max(n.lease.highestUnacknowledgedAmps, terms.LimitAmps)
	n.lease.terms, n.lease.sequence, n.lease.issuedAt, n.lease.expiresAt = terms, sequence, now, grant.ExpiresAt
	n.GrantedAmps, n.needsGrant, n.IsIncreaseWithheld = terms.LimitAmps, false, false
	n.recordTimedSteps(grant)
	n.scheduleRenewal()
	if n.awaitSequence(sequence); n.awaitedSequence == sequence {
		n.awaitsIdleGrant = grant.RequiresIdle
	}
	n.send(now, lane, &chargerpb.Downlink{Grant: grant})
	return true
}

func (n *native) getHoldEnd(from anchor) unit.Instant {
	return from.receivedAt.Add(GetHold(&n.depot.Layout.Chargers[n.Index]))
}

// isLive reports whether the charger could still accept a grant from this anchor.
func (n *native) isLive(now unit.Instant, from anchor) bool {
	return from.bootID == n.anchors.newest.bootID && n.anchors.getAge(now, from) < charger.GrantDuration
}

// mayExtendLease is false for a charger that leaves the last extension unanswered, so that a dead downlink
// cannot hold current for ever. A limit that the charger keeps without a lease holds nothing more.
func (n *native) mayExtendLease(now unit.Instant, limitAmps unit.Amps) bool {
	a, isAnswered := n.Authority, n.acknowledgedSequence >= n.lease.anchorSequence
	switch {
	case limitAmps <= a.GetAccount().GetFallbackExposure():
		return true
	case n.state == Silent: // Only its answer removes the stored hold, so no grant may wait for that.
		return isAnswered && a.AllowsLease(limitAmps, n.getHoldEnd(n.anchors.newest))
	default:
		return isAnswered || now.Sub(n.awaitedSince) <= maxAnswerTime
	}
}

// getLatestRenewalAge leaves a slow charger the time to answer a fence and a grant after a restart.
func (n *native) getLatestRenewalAge() time.Duration {
	return min(max(maxRenewalAge+time.Second-2*n.answerTime, minRenewalAge), maxRenewalAge)
}

// scheduleRenewal goes by the newest Status, because the lease's own anchor may have arrived late.
func (n *native) scheduleRenewal() {
	if newest := n.anchors.newest; n.lease.anchor.bootID == newest.bootID {
		renewalAge := min(n.lease.renewalAge, n.getLatestRenewalAge()) // The charger may have turned out to be slow.
		n.lease.renewAt = newest.receivedAt.Add(renewalAge - n.anchors.getAge(newest.receivedAt, n.lease.anchor))
		if n.hasEarlySteps(newest) {
			n.lease.renewAt = newest.receivedAt
		}
	}
}

func (n *native) hasEarlySteps(newer anchor) bool {
	return len(n.lease.terms.Steps) > 0 && n.lease.stepAnchor.arrivedLate(newer)
}

// canRenew reports whether a grant now would make the lease usefully longer.
func (n *native) canRenew(now unit.Instant) bool {
	if !n.IsConnected || !n.mayExtendLease(now, n.GrantedAmps) {
		return false
	}
	confirmed := n.anchors.confirm(n.Authority.GetAnchorCutoff())
	isNewer := confirmed.bootID != n.lease.anchor.bootID || confirmed.getTimeSince(n.lease.anchor) >= charger.StatusPeriod/2
	// A renewal that D4 refuses would repeat the present lease, and be due again at once.
	// After a step, the target is below the latest grant's limit, and no other grant is due for that.
	renewedAmps := min(n.GrantedAmps, n.Authority.GetGoal().TargetAmps)
	return isNewer && n.Authority.AllowsOfflineLease(renewedAmps, n.getHoldEnd(confirmed)) || n.hasEarlySteps(confirmed)
}
