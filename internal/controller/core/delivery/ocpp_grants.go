package delivery

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// clockResolution is the second to which a charger may round its time.
	clockResolution = time.Second
	// reconnectSpread is the longest backoff between a native charger's attempts to connect.
	reconnectSpread = 2 * time.Second
	// maxCeilingDelay is far above the time of a write, and leaves a cut within P4.
	maxCeilingDelay = 250 * time.Millisecond
)

// ocppLease is the latest grant.
type ocppLease struct {
	terms    ledger.Profile
	anchor   anchor
	sequence unit.Sequence
	issuedAt unit.Instant
	isSetup  bool
	// isTrusted is set if its acceptance releases the hardware maximum.
	isTrusted   bool
	renewsGuard bool
	// firstStep is nil unless the grant has a step before its lease ends.
	firstStep *chargerpb.Step
	// steps are those of the grant.
	steps []*chargerpb.Step
	// fallbackAmps is that of the profile.
	fallbackAmps unit.Amps
}

// getLeaseDuration returns the time from its anchor at which a profile goes to the
// fallback, so that the vehicle has followed within lease_seconds (P5).
func getLeaseDuration(config *layout.Charger) time.Duration {
	return time.Duration(config.OCPP.LeaseSeconds*99/100)*time.Second - wire.GatewayClockError - config.Settle
}

// getClockMargin returns the most by which a vehicle follows a period later than the
// anchor's clock predicts. A late Heartbeat reply sets the clock back by its delay (O4).
func getClockMargin(config *layout.Charger) time.Duration {
	return config.Settle + time.Duration(config.OCPP.ReplyTimeoutSeconds)*time.Second + wire.GatewayClockError + clockResolution
}

// getPeriodHold returns for how long the owner counts a period that ends delay after its
// anchor. The charger's clock may be 1% slow, and the owner's 1% fast.
func getPeriodHold(config *layout.Charger, delay time.Duration) time.Duration {
	return (delay + getClockMargin(config)) / 100 * 103
}

// Serve implements Machine.
func (o *ocpp) Serve(now unit.Instant, limitAmps unit.Amps) {
	a := o.Authority
	if !o.IsConnected || !a.IsBound() || !a.IsFenced() {
		return
	}
	defer o.updateDeadline()
	o.depot.NeedsAdmissionControl = o.depot.NeedsAdmissionControl || o.needsAdmissionControl()
	o.sendAdmission()
	o.sendStorageReceipt()
	from := o.anchors.confirm(o.Authority.GetAnchorCutoff())
	a.SetClockMissing(now, from.receivedAt <= o.clockMissingAt)
	a.SetKnownLimit(max(o.getKnownAmps(now), o.getProvenAmps(now)), o.IsUncontrolled)
	a.SetKnownFallback(o.Reported.FallbackAmps, o.accepted != nil)
	if o.keepsGrantForLostCap() {
		return
	}
	allowedAmps := o.clampLimit(now, limitAmps)
	isStopHeldBack := o.holdsBackStop(now, allowedAmps)
	// In most takeovers, the others' answers free the headroom without any cut.
	o.LacksHeadroom = isStopHeldBack && !a.IsUnconfirmed() && now.Sub(o.stopHeldSince) >= o.depot.Config.AcknowledgementTimeout+reconnectSpread
	o.requestInheritedDraw(now)
	if isStopHeldBack || allowedAmps < limitAmps && o.awaitsHeadroom(now) || o.awaitsFallbackCeiling(now) {
		return
	}
	terms := o.offerTerms(now, allowedAmps, o.anchors.newest)
	if allowedAmps > 0 && o.wouldStopNeedlessly(now, allowedAmps, &terms, o.getImminentTime(now)) || o.awaitsStepTiming(now, allowedAmps, &terms) {
		return
	}
	lane, isDue := o.chooseLane(terms.LimitAmps, o.isNearExpiry(now)), o.isGrantDue(now, &terms)
	if (isDue || o.needsRenewal(now)) && o.sendGrant(now, allowedAmps, lane, isDue) {
		return
	}
	isPromoted := o.IsAwaiting() && !o.isProbe && lane > o.lane
	if o.frame != nil && (o.isResendDue || isPromoted) {
		o.awaitSequence(o.lease.sequence)
		o.repeat(now, lane)
	}
}

// isGrantDue reports whether the charger needs a grant of offered for another reason than the age of its lease.
func (o *ocpp) isGrantDue(now unit.Instant, offered *ledger.Profile) bool {
	granted := o.lease.terms
	// A step frees no current before its cap starts, and none at all without a trusted clock. So the charger must also accept it as its limit.
	if steppedAmps, _ := o.DescribeSteps(now); !o.Authority.KeepsLimit() && steppedAmps == o.Reported.LimitAmps {
		granted.TakeSteps(o.getImminentTime(now), unit.DistantPast)
	}
	granted.HeldUntil = offered.HeldUntil
	switch {
	case o.needsGrant || offered.LimitAmps < granted.LimitAmps:
		return true
	case o.retryAt != unit.DistantFuture: // Only a cut goes to a charger that has just refused a grant.
		return false
	}
	needsSetup := o.allowsSetup(now) && !o.lease.isSetup
	if o.hasOutdatedResumeIDTag() || o.Authority.KeepsLimit() && o.getProfileFallback(offered) != o.lease.fallbackAmps {
		return true
	}
	releasesHardwareMax := o.Authority.IsTrusted() && !o.lease.isTrusted
	return !offered.IsEqual(&granted) || needsSetup || releasesHardwareMax
}

// holdsBackStop reports whether a running vehicle keeps its profile although only 0 A may be granted now.
// Its target then waits for headroom or a write (P8).
func (o *ocpp) holdsBackStop(now unit.Instant, allowedAmps unit.Amps) bool {
	a, targetAmps := o.Authority, o.Authority.GetGoal().TargetAmps
	// Only a grant shows whether the charger follows any limit, and tells its gateway to refuse transactions (S15).
	mayNeedRefusal := a.IsUnconfirmed() && o.IsUncontrolled && o.admission.hasBeenIdle && !o.hasTransaction()
	// Without an accepted grant for a whole lease, a vehicle runs only on its fallback, and only an acceptance allows more again.
	hasStoppedItself := o.isUnacceptedForALease(now) && a.RoundToMinimum(a.GetAccount().GetFallbackExposure()) == 0
	if allowedAmps > 0 || min(o.GrantedAmps, targetAmps) == 0 || mayNeedRefusal || hasStoppedItself {
		o.stopHeldSince = unit.DistantFuture
		return false
	}
	o.needsGrant, o.stopHeldSince = true, min(o.stopHeldSince, now)
	// A charger without a setup counts at its maximum until it accepts a grant.
	isCutAwaited := targetAmps < a.GetAccount().GetExposure() && (a.IsUnderPendingCap() || !a.IsConfigured() && !a.IsUnconfirmed())
	switch {
	case isCutAwaited || a.ExceedsSafetyCap():
		return now.Sub(o.stopHeldSince) < maxCeilingDelay
	case a.IsUnconfirmed(): // A limit that the charger is not known to have cannot be renewed (S15).
		return true
	}
	// The headroom may wait for a silent charger, and this one's own lease ends meanwhile.
	return (!o.MustStop || o.awaitsSettledDraw(now)) && now.Sub(o.stopHeldSince) < getLeaseDuration(o.getConfig())
}

// awaitsHeadroom holds back the first grant after a takeover, which would be a needless cut
// until the other chargers' answers have freed their ceilings. A pending cap never waits for a cut.
func (o *ocpp) awaitsHeadroom(now unit.Instant) bool {
	a, timeout := o.Authority, o.depot.Config.AcknowledgementTimeout
	if o.accepted == nil && a.IsConfigured() {
		// The gateway has changed too, so the others may still be reconnecting.
		timeout += reconnectSpread
	}
	return o.frame == nil && now.Sub(o.connectedAt) < timeout && !a.IsUnderPendingCap()
}

// awaitsFallbackCeiling holds back a leased charger's first grant without a clock. Its limit
// is also its fallback, so it would be a needless cut until the store has that ceiling.
func (o *ocpp) awaitsFallbackCeiling(now unit.Instant) bool {
	a := o.Authority
	isWaiting := now < o.clockMissingAt.Add(maxCeilingDelay) && a.GetCeiling() < min(a.GetGoal().TargetAmps, o.GrantedAmps)
	o.needsGrant = o.needsGrant || isWaiting
	return isWaiting
}

func (o *ocpp) isUnacceptedForALease(now unit.Instant) bool {
	return now.Sub(o.unacceptedSince) > getLeaseDuration(o.getConfig())
}

func (o *ocpp) clampLimit(now unit.Instant, limitAmps unit.Amps) unit.Amps {
	a := o.Authority
	if !o.sharesCurrent() { // Its setup may have been completed since the last ControlAdmission.
		o.admission.freeAmps = 0
	}
	limitAmps = max(limitAmps, min(o.admission.freeAmps, a.GetGoal().TargetAmps))
	// A charger that accepts nothing must not hold current for ever.
	if o.isUnacceptedForALease(now) {
		limitAmps = min(limitAmps, a.GetAccount().GetFallbackExposure())
	}
	limitAmps = min(o.clampForLostCap(limitAmps), a.GetCeiling(), o.admission.maxAmps)
	// An unanswered cut may be in force, so a return to the accepted limit is an increase (O5, S15).
	knownAmps := o.getKnownAmps(now)
	if a.HasIssuedGrant() && !o.hasAcceptedLatest() {
		knownAmps = min(knownAmps, o.GrantedAmps)
	}
	// The answer to a cut may have been lost with the last connection, so a limit above that cut is an increase (O5).
	if o.accepted.GetBootId() != o.status.BootId {
		limitAmps = a.ClampIncrease(limitAmps, max(o.lowestUnacceptedAmps, o.admission.freeAmps))
	}
	return a.RoundToMinimum(a.ClampIncrease(limitAmps, max(knownAmps, o.admission.freeAmps, o.getProvenAmps(now))))
}

// needsRenewal is true from a third of the lease on. A constant limit is never renewed,
// because each grant is written to flash.
func (o *ocpp) needsRenewal(now unit.Instant) bool {
	config, terms := o.getConfig(), &o.lease.terms
	if terms.LimitAmps <= o.lease.fallbackAmps && len(terms.Steps) == 0 || o.retryAt != unit.DistantFuture {
		return false
	}
	// The reading that is due then may come a little early.
	renewalAge := time.Duration(config.OCPP.LeaseSeconds)*time.Second/3 - 2*clockResolution
	return o.anchors.newest != o.lease.anchor && (o.anchors.getAge(now, o.lease.anchor) >= renewalAge || o.hasEarlyStep())
}

// getProfileFallback is below that of terms for a charger whose lease is not relied on.
// It gets one all the same.
func (o *ocpp) getProfileFallback(terms *ledger.Profile) unit.Amps {
	if !o.Authority.KeepsLimit() {
		return terms.FallbackAmps
	}
	return o.Authority.ClampFallback(terms.FallbackAmps)
}

func (o *ocpp) isLive(now unit.Instant, from anchor) bool {
	return from.bootID == o.status.BootId && o.anchors.getAge(now, from) < getLeaseDuration(o.getConfig())
}

// sendGrant reports false if no anchor can carry the grant yet. Unless isDue, it is a
// renewal, which waits for the newest anchor and for a periodic confirmation.
func (o *ocpp) sendGrant(now unit.Instant, limitAmps unit.Amps, lane wire.Lane, isDue bool) (isSent bool) {
	a := o.Authority
	from := o.anchors.confirm(o.Authority.GetAnchorCutoff())
	isUsable := o.isLive(now, from) && (isDue || from != o.lease.anchor)
	if !isUsable || !a.AllowsLease(limitAmps, from.receivedAt.Add(GetHold(o.getConfig()))) {
		o.depot.Unanchored.Add(o.Index)
		o.depot.NeedsConfirmation = o.depot.NeedsConfirmation || isDue && o.anchors.unconfirmed != anchor{}
		return false
	}
	terms := o.offerTerms(now, limitAmps, from)
	grant, reservation := o.buildGrant(now, terms, from)
	epoch, sequence := a.Issue(now, reservation, from.receivedAt)
	grant.RequiresIdle = a.IsTrusted() && !o.hasUnusableClock() && o.requiresIdle(terms.LimitAmps, lane)
	grant.Epoch, grant.Sequence = uint64(epoch), uint64(sequence)

	if o.keepDueSteps(now); !grant.RequiresIdle {
		o.unconditionalAmps = terms.LimitAmps
	}
	o.lease = ocppLease{terms, from, sequence, now, grant.Ocpp.IsSetup, a.IsTrusted(), o.needsGuard, findStepWithinLease(grant), nil, unit.Amps(grant.FallbackAmps)}
	if len(o.inheritedSteps) > 0 {
		// A step that does not lower the limit would take one of the profile's periods, and so move a later step forward.
		steps := slices.DeleteFunc(o.inheritedSteps.appendTo(nil), func(step *chargerpb.Step) bool { return step.MaxAmps >= grant.LimitAmps })
		grant.Steps = mergeGrantSteps(append(steps, grant.Steps...), maxOCPPStepCount)
	}
	o.lease.steps = grant.Steps
	o.GrantedAmps, o.needsGrant, o.retryAt, o.unacceptedSince = terms.LimitAmps, false, unit.DistantFuture, min(o.unacceptedSince, now)
	o.MustStop = false
	o.admission.recordGrant(terms.LimitAmps)
	// The anchor's reading may have been seconds old at its arrival, but a Status has the present time.
	o.recordEarlySteps(grant.LimitAmps, grant.Steps, anchor{clock: o.getExpectedClock(), receivedAt: o.heardAt})
	o.lowestUnacceptedAmps = min(o.lowestUnacceptedAmps, terms.LimitAmps)
	o.awaitSequence(sequence)
	o.send(now, lane, &chargerpb.Downlink{Grant: grant})
	return true
}

// getExpectedClock returns the charger's time at the latest Status. Unless its clock is stuck, the gateway may
// correct it at any moment, so this is the earlier of the two times. No step then counts as taken before it is.
func (o *ocpp) getExpectedClock() int64 {
	if !o.status.Ocpp.IsClockStuck && o.status.Ocpp.ClockOffsetSeconds > 0 {
		return o.status.Clock
	}
	return o.status.Clock + o.status.Ocpp.ClockOffsetSeconds*time.Second.Microseconds()
}

// buildGrant puts terms on the charger's clock, and on the owner's for the ledger.
func (o *ocpp) buildGrant(now unit.Instant, terms ledger.Profile, from anchor) (*chargerpb.Grant, ledger.Profile) {
	config := o.getConfig()
	grant := &chargerpb.Grant{
		RuleVersion:  uint64(o.depot.Revision),
		LimitAmps:    int32(terms.LimitAmps),
		FallbackAmps: int32(o.getProfileFallback(&terms)),
		BootId:       from.bootID,
		ExpiresAt:    from.clock + getLeaseDuration(config).Microseconds(),
		SeenClock:    o.status.Clock,
		Ocpp: &chargerpb.OcppGrant{
			Encoding:            o.encoding,
			Anchor:              time.UnixMicro(from.clock).Unix(),
			IsSetup:             o.allowsSetup(now),
			AcceptedEpoch:       o.accepted.GetEpoch(),
			AcceptedSequence:    o.accepted.GetSequence(),
			RefusesTransactions: o.admission.refusesTransactions,
			NeedsReading:        o.limitMismatch != nil,
			RequiresGuard:       o.requiresGuard(),
			NeedsGuard:          o.needsGuard,
			ChecksGuard:         o.limitMismatch != nil && o.limitMismatch.wasConfigured && o.mayBeExplainedByStart(o.limitMismatch),
			IsTrusted:           o.Authority.IsTrusted(),
			EarnsTrust:          o.distrust == "",
			StorageReceipt:      o.storageReceipt,
			ResumeIdTag:         config.ResumeIDTag,
			IsDelegated:         o.Authority.IsDelegated(),
		},
	}
	if o.status.Ocpp.Handover == nil {
		grant.Ocpp.Handover, o.handoverConnectionID = o.handover, from.bootID
	}
	terms.Steps = o.timeSteps(grant, terms.Steps, from)
	return grant, terms
}

func (o *ocpp) isNearExpiry(now unit.Instant) bool {
	return o.lease.anchor != anchor{} && now.Sub(o.lease.anchor.receivedAt) > getLeaseDuration(o.getConfig())*2/3
}
