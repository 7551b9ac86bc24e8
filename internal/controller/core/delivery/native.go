package delivery

import (
	"math"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// native is the machine of the protocol in docs/protocol.md. This file handles what
// the charger reports, and native_grants.go what it is sent.
type native struct {
	Progress
	startedAt unit.Instant
	anchors   anchors
	lease     lease
	// fenceAnchor is that of the answer to the fence.
	fenceAnchor    anchor
	inheritedSteps inheritedSteps
	// firstStepClock is that of the predecessor's first step, if that answer has listed one.
	firstStepClock int64
	// hasUnlistedSteps is set if that answer did not show the predecessor's steps.
	hasUnlistedSteps bool
	// isFenceExpected is set while the charger counts in firstRenewals.unfencedCount.
	isFenceExpected bool

	// heardJumpSum is the clock's sum of jumps at the arrival of the newest Status.
	heardJumpSum time.Duration

	acknowledgedSequence unit.Sequence
	// acknowledgedGrant is nil unless the grant with that sequence was the latest at its acknowledgement.
	acknowledgedGrant *chargerpb.Grant
	claim             limitClaim
	excessWindow      authority.ExcessWindow
	samples           nativeSamples
	// needsGrant is set if a grant is due even though the terms are unchanged.
	needsGrant bool
	// missingPromptAnswerCount is the number of prompt answers after which the link no longer counts as slow.
	missingPromptAnswerCount int
	// silentUntil is the arrival of the latest Status while Silent. answerSpansSilence is set if the latest answer time began before that.
	silentUntil        unit.Instant
	answerSpansSilence bool
}

func newNative(progress Progress, now unit.Instant) *native {
	n := &native{Progress: progress, startedAt: now}
	n.lease.renewAt, n.samples.inheritedAmps = unit.DistantFuture, n.Authority.GetAccount().GetExposure()
	if n.isFenceExpected = n.state != Silent; n.isFenceExpected {
		n.depot.firstRenewals.expectedCount++
		n.depot.firstRenewals.unfencedCount++
	}
	n.updateDeadline()
	return n
}

// HandleStatus implements Machine.
func (n *native) HandleStatus(now unit.Instant, route Route, status *chargerpb.Status) (observation Observation) {
	if n.speaksOtherProtocol = status.Ocpp != nil; n.speaksOtherProtocol {
		return observation
	}
	wasFenced, previousAmps, previous := n.Authority.IsFenced(), n.Authority.GetAccount().GetStandingLimit(), n.anchors.newest
	observation.NeedsService = n.readLimits(now, route, status)
	observation.IsCurrent = n.Authority.IsFenced() && previous.isBefore(n.anchors.newest)
	observation.Sample, observation.HasSample = n.readSample(now, status, previousAmps)
	if !wasFenced && n.Authority.IsFenced() {
		observation.Stop = n.readStop(status)
	}
	return observation
}

// readStop takes the answer to a fence.
func (n *native) readStop(status *chargerpb.Status) Stop {
	switch {
	case status.LimitAmps > 0:
		return Stop{}
	case status.StoppedAt > 0 && status.StoppedAt <= status.Clock: // The two clocks may differ by 2%.
		return Stop{Kind: DatedStop, Age: time.Duration(status.Clock-status.StoppedAt) * time.Microsecond / 100 * 98}
	case status.DemandMaxAmps == 0, n.reportsStops && status.RuleVersion != 0: // That version is 0 after a boot.
		return Stop{}
	}
	return Stop{Kind: PossibleStop}
}

func (n *native) readLimits(now unit.Instant, route Route, status *chargerpb.Status) (needsService bool) {
	a := n.Authority
	received := anchor{status.BootId, status.Clock, now}
	if received.isBefore(n.anchors.newest) || !isWellFormed(status) {
		return false
	}
	needsService = n.checkClaim(now, status)
	if !a.AcceptEpoch(unit.Epoch(status.Epoch), unit.Sequence(status.Sequence)) {
		return needsService
	}
	defer n.updateDeadline()
	if n.state == Silent {
		n.silentUntil = now
	}
	if n.useRoute(route) {
		n.needsGrant, needsService = true, true
	}
	if !n.anchors.newest.isBefore(received) {
		return needsService
	}
	n.Connectors.Record(now, status)
	hasRebooted := status.BootId != n.anchors.newest.bootID
	n.anchors.add(received, n.Authority.GetAnchorCutoff())
	n.recordStatus(now)
	n.heardJumpSum = n.depot.Clock.GetSkewSum()
	needsService = n.readStatus(status) || needsService

	hasOwnEpoch := unit.Epoch(status.Epoch) == a.GetEpoch()
	switch isFenced := a.IsFenced(); {
	case !isFenced && hasOwnEpoch:
		n.inheritLease(now, status, status.LimitAmps <= status.FallbackAmps)
		n.acceptFence(now)
		n.inheritedSteps, n.hasUnlistedSteps = readInheritedSteps(a, status), status.SupportsSteps && !status.ListsSteps
		a.RecordReportedShare(readShare(status))
		n.readFirstStep(now, status)
	case !isFenced:
		n.isResendDue = n.isResendDue || !n.IsAwaiting()
		return needsService || n.isResendDue
	case hasRebooted:
		n.leaseEndsAt = unit.DistantFuture
		n.inheritedSteps, n.hasUnlistedSteps = nil, false // Its fallback is at most the lowest of them.
		n.adoptReport(a.AcceptReboot(now, n.Reported))
		n.needsGrant = true
	case hasOwnEpoch && n.awaitsShare() && received.getTimeSince(n.fenceAnchor) > meter.Hold:
		n.adoptReport(a.AcceptShare(now, n.Reported))
		n.needsGrant = true
	case hasOwnEpoch:
		n.followLease(now, status)
		return n.acceptAcknowledgement(now, unit.Sequence(status.Sequence), unit.Amps(status.LimitAmps)) || needsService
	default:
		return needsService
	}
	return true
}

// followLease precedes the acceptance of an acknowledgement.
func (n *native) followLease(now unit.Instant, status *chargerpb.Status) {
	sequence, grant := unit.Sequence(status.Sequence), n.frame.GetGrant()
	switch n.CheckLease(now); {
	case sequence <= n.acknowledgedSequence:
	case sequence == n.lease.sequence && grant != nil:
		n.recordLease(now, status, grant.ExpiresAt)
	default: // The end of a superseded grant is not kept.
		n.recordLease(now, status, status.Clock+nativeHold.Microseconds())
	}
}

func isWellFormed(status *chargerpb.Status) bool {
	return status.BootId > 0 && status.Clock >= 0 && status.Clock < math.MaxInt64/4000 && status.SessionEnergyWh >= 0 &&
		min(status.LimitAmps, status.FallbackAmps, status.DemandMinAmps, status.DemandMaxAmps) >= 0
}

func (n *native) readStatus(status *chargerpb.Status) (needsEcho bool) {
	demand := allocator.Demand{MinAmps: unit.Amps(status.DemandMinAmps), MaxAmps: unit.Amps(status.DemandMaxAmps), EnergyWh: status.SessionEnergyWh}
	// The charger repeats a new demand until a grant echoes it. Only a new grant can: a repetition
	// would be answered at once with another such Status, and so on at the rate of the round trip.
	needsEcho = status.AwaitsEcho || !demand.IsEquivalent(n.Demand)
	n.needsGrant = n.needsGrant || needsEcho
	n.Demand, n.RuleVersion, n.LacksSteps = demand, unit.Revision(status.RuleVersion), !status.SupportsSteps
	n.Reported = n.Authority.BoundReport(authority.Report{LimitAmps: unit.Amps(status.LimitAmps), FallbackAmps: unit.Amps(status.FallbackAmps)})
	n.readDiscard(status.Sequence)
	return needsEcho
}

func (n *native) acceptFence(now unit.Instant) {
	if n.isFenceExpected {
		n.isFenceExpected = false
		n.depot.firstRenewals.unfencedCount--
	}
	renewAt := n.chooseFirstRenewalTime()
	n.needsGrant = n.state == Silent || now >= renewAt
	// The cut before a shortened lease's end is timed by grants' answers only. That to a fence
	// would make it too late for slow firmware, and too early after an outage.
	if n.recordAnswer(now); n.LacksSteps {
		n.answerTime, n.usualAnswerTime = 0, 0
	}
	n.adoptReport(n.Authority.AcceptFence(now, n.Reported))
	n.lease.renewAt, n.fenceAnchor = renewAt, n.anchors.newest
}

// adoptReport starts again from what the charger has in force.
func (n *native) adoptReport(report authority.Report) {
	n.lease = lease{terms: ledger.Profile{LimitAmps: report.LimitAmps, FallbackAmps: report.FallbackAmps}, renewAt: unit.DistantFuture}
	n.GrantedAmps, n.frame, n.early = report.LimitAmps, nil, earlySteps{}
	n.endExchange(Current)
}

func (n *native) acceptAcknowledgement(now unit.Instant, sequence unit.Sequence, limitAmps unit.Amps) (needsService bool) {
	a := n.Authority
	if sequence > n.acknowledgedSequence {
		n.acknowledgedSequence, needsService = sequence, true
		if n.acknowledgedGrant = nil; sequence == n.lease.sequence {
			n.acknowledgedGrant = n.frame.GetGrant()
		}
		a.Acknowledge(now, sequence)
		n.confirmFirstStep()
		if sequence == n.lease.sequence && n.hasWithheldIncrease(limitAmps) {
			n.GrantedAmps, n.needsGrant, n.IsIncreaseWithheld = limitAmps, true, true
		}
	}
	a.RecordLimit(now, sequence, limitAmps)
	n.scheduleRenewal()
	wasSilent, hadOutage := n.state == Silent, n.hasLostRepetition
	isPrompt := n.IsAwaiting() && now.Sub(n.awaitedSince) <= n.depot.Config.AcknowledgementTimeout/2
	spansSilence := n.awaitedSince < n.silentUntil || n.isProbe && n.answerSpansSilence
	if !n.recordAcknowledgement(now, sequence, n.lease.sequence, n.lease.issuedAt) {
		return needsService
	}
	n.answerSpansSilence = spansSilence
	// An answer's time that includes an outage is measured again. Otherwise a safety cap would pause the neighbours of a prompt charger.
	hasBecomeSlow := n.IsSlow() && n.usualAnswerTime <= n.depot.Config.AcknowledgementTimeout
	n.needsGrant = n.needsGrant || wasSilent || hadOutage && hasBecomeSlow || isPrompt && n.needsLinkProbe()
	if isPrompt {
		n.missingPromptAnswerCount = max(n.missingPromptAnswerCount-1, 0)
	} else if hadOutage {
		n.missingPromptAnswerCount = 2 // A single one may be the late answer to an earlier repetition.
	}
	return true
}

// needsLinkProbe reports whether only its link may keep a vehicle from the current that a meter frees. A probe shows
// the link's recovery. Unlike a grant it is never being applied, and so delays no fence.
func (n *native) needsLinkProbe() bool {
	return n.missingPromptAnswerCount > 0 && !n.IsFast() && n.getConfig().Settle == 0 &&
		n.Authority.GetWorstCaseShare() < min(n.Demand.MaxAmps, n.getConfig().MaxAmps)
}

// hasWithheldIncrease reports whether the charger has accepted the latest grant with only limitAmps, because of forbids_increase.
func (n *native) hasWithheldIncrease(limitAmps unit.Amps) bool {
	grantedAmps := n.lease.terms.LimitAmps
	return limitAmps < grantedAmps && n.frame.GetGrant().GetForbidsIncrease() && limitAmps < applyPassedSteps(grantedAmps, n.frame.Grant, n.anchors.newest.clock)
}

// Describe implements Machine.
func (n *native) Describe() (description Description) {
	if description.Fault = n.Connectors.DescribeFault(); n.speaksOtherProtocol {
		description.Fault = "connects with OCPP and gets no limit, because its protocol in the topology is native"
	}
	return description
}

// Advance implements Machine.
func (n *native) Advance(now unit.Instant) (needsService bool) {
	defer n.updateDeadline()
	// With a steady demand nothing else would show that the charger was cut off.
	if now >= n.getProbeTime() || n.needsLinkProbe() && !n.depot.IsCongested() {
		n.RequestProbe()
	}
	if now >= n.lease.renewAt && n.canRenew(now) {
		n.needsGrant, needsService = true, true
	}
	return n.advance(now) || needsService || n.hasTruncatedLease() || n.lease.isHeldBack || now >= min(n.getMeteredRenewalTime(), n.getRetimingTime())
}

func (n *native) getProbeTime() unit.Instant {
	if n.state != Current {
		return unit.DistantFuture
	}
	probeAt := n.heardAt.Add(charger.StatusPeriod + n.depot.Config.AcknowledgementTimeout)
	if remaining := meter.Hold - n.anchors.newest.getTimeSince(n.fenceAnchor); n.awaitsShare() && remaining >= 0 {
		// The first Status after the predecessor's readings have ended shows the worst-case share.
		return min(probeAt, n.heardAt.Add(remaining))
	}
	return probeAt
}

func (n *native) updateDeadline() {
	n.Deadline = n.getDeadline()
	if n.IsConnected {
		n.Deadline = min(n.Deadline, n.getProbeTime(), n.lease.renewAt, n.getMeteredRenewalTime(), n.getRetimingTime())
	}
	if n.hasTruncatedLease() || (n.lease.isHeldBack || n.needsLinkProbe()) && n.IsConnected {
		n.Deadline = unit.DistantPast
	}
}
