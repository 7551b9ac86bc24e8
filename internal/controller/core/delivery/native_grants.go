package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// nativeHold is how long the owner counts a lease from the receipt of its anchor,
	// with a margin for the owner's own clock drift (S1).
	nativeHold = charger.LeaseDuration + charger.DriftMargin

	// A lease is renewed between renewalAge and renewalAge + renewalSpread after
	// its anchor. What is left must cover a charger's move to another gateway.
	renewalAge    = 9 * time.Second
	renewalSpread = 5 * time.Second
	// promotionAge is the age of a lease from which its renewal goes in the cut lane.
	promotionAge = 20 * time.Second

	// stepLead is the time before a step from which a grant has the step's current as
	// its limit. The charger may have stepped already, and must not be raised for a moment.
	stepLead = 500 * time.Millisecond
	// truncationLead is the same for a charger without steps. Its lease ends at the
	// step, so the lower limit must arrive before that.
	truncationLead = 2 * time.Second
)

// lease is the latest grant, or the report that replaced all grants.
type lease struct {
	terms    authority.Terms
	anchor   anchor
	sequence unit.Sequence
	// anchorSequence is that of the first grant from anchor.
	anchorSequence unit.Sequence
	issuedAt       unit.Instant
	// renewalAge is the age of anchor at which the lease is renewed.
	renewalAge time.Duration
	renewAt    unit.Instant
	// meteredEnd is when the readings end that terms depend on, if they do.
	meteredEnd unit.Instant
	// meteredClock is when the charger then steps, by its own clock.
	meteredClock int64
}

// Serve implements Machine.
func (n *native) Serve(now unit.Instant, limitAmps unit.Amps) {
	a := n.depot.Authority
	if !n.IsConnected || !a.IsBound(n.Index) {
		return
	}
	defer n.updateDeadline()
	if !a.IsFenced(n.Index) {
		n.serveFence(now)
		return
	}
	if !n.holdsLease(now) && !n.mayExtendLease(now, limitAmps) {
		// The charger would discard a repetition, and so could never answer. It is offered
		// what it holds without a lease. The fresh anchor must not carry a higher limit later.
		limitAmps = a.RoundToMinimum(n.Index, a.GetFallbackExposure(n.Index))
	}
	terms := n.offerTerms(now, limitAmps, n.lease.anchor)
	lane := n.chooseLane(terms.LimitAmps, n.lease.anchor != anchor{} && n.anchors.getAge(now, n.lease.anchor) > promotionAge)
	needsGrant := n.needsGrant || !terms.IsEqual(n.getGrantedTerms(now)) || n.isResendDue && !n.isLive(now, n.lease.anchor)
	if (needsGrant || n.needsMeteredGrant(now, terms)) && n.sendGrant(now, limitAmps, lane) {
		return
	}
	isPromoted := n.IsAwaiting() && !n.isProbe && lane > n.lane
	if n.frame != nil && (n.isResendDue || isPromoted) {
		n.awaitSequence(n.lease.sequence)
		n.repeat(now, lane)
	}
}

// serveFence asks the charger for a report that no earlier grant can overtake.
func (n *native) serveFence(now unit.Instant) {
	epoch := uint64(n.depot.Authority.GetEpoch(n.Index))
	// A safety cut waits for its charger's fence, which must overtake the others of a takeover.
	lane := wire.Lane_LANE_CUT
	if n.depot.Authority.ExceedsSafetyCap(n.Index) {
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
	a := n.depot.Authority
	confirmed := n.anchors.confirm(a.GetClock().ConfirmedAt)
	if n.mayExtendLease(now, limitAmps) && a.AllowsLease(n.Index, limitAmps, n.getHoldEnd(confirmed)) {
		return confirmed
	}
	return n.lease.anchor
}

// sendGrant reports false if no anchor can carry limitAmps yet.
func (n *native) sendGrant(now unit.Instant, limitAmps unit.Amps, lane wire.Lane) (isSent bool) {
	a, from := n.depot.Authority, n.chooseAnchor(now, limitAmps)
	if !n.isLive(now, from) || !a.AllowsLease(n.Index, limitAmps, n.getHoldEnd(from)) {
		n.depot.Unanchored.Add(n.Index)
		n.depot.NeedsConfirmation = n.depot.NeedsConfirmation || n.anchors.unconfirmed != anchor{}
		return false
	}
	terms := n.offerTerms(now, limitAmps, from)
	grant, reservation := n.buildGrant(terms, from)
	epoch, sequence := a.Issue(n.Index, reservation, from.receivedAt)
	grant.Epoch, grant.Sequence = uint64(epoch), uint64(sequence)

	if from != n.lease.anchor {
		// A slow charger must have the next grant in force before this one ends.
		n.lease.renewalAge = renewalAge + n.depot.GetJitter(renewalSpread) - min(n.answerTime/2, renewalSpread)
		n.lease.anchor, n.lease.anchorSequence = from, sequence
	}
	n.lease.meteredEnd, n.lease.meteredClock = n.getMeteredEnd(), from.clock+n.getMeteredDelay(from).Microseconds()
	n.lease.terms, n.lease.sequence, n.lease.issuedAt = terms, sequence, now
	n.GrantedAmps, n.needsGrant = terms.LimitAmps, false
	n.scheduleRenewal()
	n.awaitSequence(sequence)
	n.send(now, lane, &chargerpb.Downlink{Grant: grant})
	return true
}

// buildGrant puts terms on the charger's clock, and on the owner's for the ledger.
func (n *native) buildGrant(terms authority.Terms, from anchor) (*chargerpb.Grant, ledger.Reservation) {
	grant := &chargerpb.Grant{
		RuleVersion:  uint64(n.depot.Revision),
		LimitAmps:    int32(terms.LimitAmps),
		FallbackAmps: int32(terms.FallbackAmps),
		BootId:       from.bootID,
		ExpiresAt:    from.clock + charger.GrantDuration.Microseconds(),
		SeenClock:    n.anchors.newest.clock,
	}
	reservation := ledger.Reservation{LimitAmps: terms.LimitAmps, FallbackAmps: terms.FallbackAmps, HeldUntil: n.getHoldEnd(from)}
	settle := n.depot.Layout.Chargers[n.Index].Settle
	for _, step := range terms.Steps {
		delay := shortenStepDelay(n.depot.Authority.GetClock().GetTimeUntil(from.receivedAt, step.StartsAt) - settle)
		clock, heldUntil := from.clock+delay.Microseconds(), from.receivedAt.Add(lengthenStepDelay(delay)+settle)
		reservation.Steps = append(reservation.Steps, ledger.HeldStep{Step: step, HeldUntil: heldUntil})
		if n.LacksSteps {
			grant.ExpiresAt = min(grant.ExpiresAt, clock)
		} else {
			grant.Steps = append(grant.Steps, &chargerpb.Step{Clock: clock, MaxAmps: int32(step.Amps)})
		}
	}
	if terms.IsMetered {
		n.addMeteredStep(grant, &reservation, terms.WorstCaseAmps, from)
	}
	return grant, reservation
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

func (n *native) getHoldEnd(from anchor) unit.Instant {
	return from.receivedAt.Add(GetHold(&n.depot.Layout.Chargers[n.Index]))
}

func (n *native) offerTerms(now unit.Instant, limitAmps unit.Amps, from anchor) authority.Terms {
	if from == (anchor{}) {
		from.receivedAt = now
	}
	terms := n.depot.Authority.Offer(n.Index, limitAmps, n.getHoldEnd(from))
	if len(terms.Steps) == 0 {
		return n.fitMetering(now, terms)
	}
	terms = terms.ApplySteps(n.getImminentTime(now))
	if n.LacksSteps && len(terms.Steps) > 0 {
		// Its only step is the end of its lease, so its fallback must fit all of them.
		terms.FallbackAmps = min(terms.FallbackAmps, terms.Steps[len(terms.Steps)-1].Amps)
		first := terms.Steps[0]
		terms.Steps = nil
		if n.getHoldEnd(from) > n.depot.Authority.GetClock().GetEarliest(first.StartsAt) {
			terms.Steps = []ledger.Step{{StartsAt: first.StartsAt, Amps: terms.FallbackAmps}}
		}
	}
	return n.fitMetering(now, terms)
}

// getGrantedTerms leaves out the steps that the charger takes by itself about now.
func (n *native) getGrantedTerms(now unit.Instant) authority.Terms {
	if len(n.lease.terms.Steps) == 0 || n.LacksSteps {
		return n.lease.terms
	}
	return n.lease.terms.ApplySteps(n.getImminentTime(now))
}

// getImminentTime returns the store time up to which steps count as taken.
func (n *native) getImminentTime(now unit.Instant) unit.StoreTime {
	lead := stepLead
	if n.LacksSteps {
		lead = truncationLead
	}
	return n.depot.Authority.GetClock().GetStoreTime(now.Add(lead + n.answerTime + n.depot.Layout.Chargers[n.Index].Settle))
}

func (n *native) hasTruncatedLease() bool {
	return n.LacksSteps && len(n.lease.terms.Steps) > 0 && n.IsConnected
}

// isLive reports whether the charger could still accept a grant from this anchor.
func (n *native) isLive(now unit.Instant, from anchor) bool {
	return from.bootID == n.anchors.newest.bootID && n.anchors.getAge(now, from) < charger.GrantDuration
}

func (n *native) holdsLease(now unit.Instant) bool {
	return n.isLive(now, n.lease.anchor) && n.lease.terms.LimitAmps > n.depot.Authority.GetFallbackExposure(n.Index)
}

// mayExtendLease is false for a charger that leaves the last extension unanswered, so that a dead downlink
// cannot hold current for ever. A limit that the charger keeps without a lease holds nothing more.
func (n *native) mayExtendLease(now unit.Instant, limitAmps unit.Amps) bool {
	if n.acknowledgedSequence >= n.lease.anchorSequence || limitAmps <= n.depot.Authority.GetFallbackExposure(n.Index) {
		return true
	}
	return n.State != Silent && now.Sub(n.awaitedSince) <= maxAnswerTime
}

// scheduleRenewal goes by the newest Status, because the lease's own anchor may have arrived late.
func (n *native) scheduleRenewal() {
	if newest := n.anchors.newest; n.lease.anchor.bootID == newest.bootID {
		n.lease.renewAt = newest.receivedAt.Add(n.lease.renewalAge - n.anchors.getAge(newest.receivedAt, n.lease.anchor))
	}
}

// canRenew reports whether a grant now would make the lease usefully longer.
func (n *native) canRenew(now unit.Instant) bool {
	if !n.IsConnected || !n.mayExtendLease(now, n.GrantedAmps) {
		return false
	}
	confirmed := n.anchors.confirm(n.depot.Authority.GetClock().ConfirmedAt)
	return confirmed.bootID != n.lease.anchor.bootID || confirmed.getTimeSince(n.lease.anchor) >= charger.StatusPeriod/2
}
