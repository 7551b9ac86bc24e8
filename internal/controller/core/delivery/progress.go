package delivery

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// State says how a charger keeps up with what it is sent.
//
//	Current ──send──> Awaiting ──timeout──> Late ──no Status at all──> Silent
//	   ^──────────────────┴───────────────────┴──────── answer ──────────┘
//
// Late and Silent differ because a frame that is received is not yet in force. A charger
// answers a repeated frame at once, so one that only applies limits slowly stays Late.
type State uint8

const (
	// Current has answered everything.
	Current State = iota
	// Awaiting has a frame whose answer is not yet overdue.
	Awaiting
	// Late is overdue, but may be healthy. Other chargers may be lowered to cover for it.
	Late
	// Silent is disconnected or answers nothing. Its exposure is a fixed load.
	Silent
)

// Progress is the state that all protocols share. The reconciler reads the exported fields.
type Progress struct {
	// An edit of the depot replaces Index and Authority.
	Index       int
	Authority   *authority.Charger
	IsConnected bool
	// IsGatewaySilent makes the charger Silent until it is cleared, or a Status arrives.
	IsGatewaySilent bool
	Demand          allocator.Demand
	// Reported and RuleVersion are from the newest Status.
	Reported    authority.Report
	RuleVersion unit.Revision
	// ReportedUntil is when the reported limit of an OCPP charger falls to the fallback, if its clock is right.
	ReportedUntil unit.Instant
	// IsLimitUnknown is set if Reported is only a lower bound, as on an OCPP charger's new connection.
	IsLimitUnknown bool
	// HasNoReportedLimit is set while an OCPP charger is not known to have accepted or refused any grant. Reported is then 0 A.
	HasNoReportedLimit bool
	// LacksHeadroom is set once an OCPP charger has waited for seconds for headroom for its minimum.
	LacksHeadroom bool
	// MustStop ends that wait with a grant of 0 A. The reconciler sets it, and the next grant clears it.
	MustStop bool
	// GrantedAmps is the latest limit that was sent or adopted.
	GrantedAmps unit.Amps
	LacksSteps  bool
	// IsIncreaseWithheld is set if the charger has accepted the latest grant with a lower limit, because of forbids_increase.
	IsIncreaseWithheld bool
	// HasStrandedVehicle is as in the latest OcppStatus.
	HasStrandedVehicle bool
	// IsUncontrolled makes the charger a fixed load, whatever its State.
	IsUncontrolled bool
	// IsRefusing is set if the charger has answered its latest grant with a refusal.
	IsRefusing bool
	// MeasuredAmps is nil or the latest sample. The value is never modified.
	MeasuredAmps *int32
	Connectors   connectors.Reports
	// Deadline is when Machine.Advance is due.
	Deadline unit.Instant

	// Only this file assigns state.
	state State
	depot *Depot
	route Route
	// speaksOtherProtocol is set if the latest Status was ignored for that reason.
	speaksOtherProtocol bool
	// drawsNothing is the result of ocpp.hasStopped for the latest Status.
	drawsNothing bool
	// unconditionalGrant is the latest grant that does not require an idle charger.
	unconditionalGrant *chargerpb.Grant
	// mayBeSlow is set for a vehicle that the predecessor had paused, until its charger has applied a grant promptly.
	// Its slowness may be why it was paused, and taking it for fast would stop another vehicle in its favor (P8).
	mayBeSlow bool
	// answerTime is how long the charger has lately taken to put a frame in force.
	answerTime time.Duration
	// isAnswerTimeUncertain is set if it was measured across a resend, and so may include a loss.
	isAnswerTimeUncertain bool
	// usualAnswerTime is the shorter of the last two, because a single one may include an outage.
	usualAnswerTime time.Duration
	heardAt         unit.Instant
	// leaseEndsAt is when the limit in force falls to a lower fallback, or unit.DistantFuture. Only a metric depends on it.
	leaseEndsAt unit.Instant
	// repliedAt is the arrival of the latest Status that was not periodic. A charger with a dead downlink still sends those that are.
	repliedAt unit.Instant
	early     earlySteps
	capabilities
	outstanding
}

// outstanding is the frame that awaits an answer.
type outstanding struct {
	// frame is the latest one. It is kept after its answer, to serve as a probe.
	frame *chargerpb.Downlink
	lane  wire.Lane
	// awaitedSequence is that of the frame from awaitedSince, or 0 for a fence.
	awaitedSequence unit.Sequence
	// awaitsIdleGrant is set if that frame is a grant which a vehicle would void.
	awaitsIdleGrant bool
	// awaitedSince is when the oldest unanswered frame was first sent, or unit.DistantFuture.
	awaitedSince unit.Instant
	// urgentSince is the same without the frames of the routine lane, whose answers a gateway may collect for a while.
	urgentSince unit.Instant
	// repeatedAt is when a frame was first repeated since the latest Status, or unit.DistantFuture.
	repeatedAt  unit.Instant
	lastSentAt  unit.Instant
	resendAt    unit.Instant
	resendCount int
	// hasRepeated is set if any frame was repeated since awaitedSince.
	hasRepeated bool
	// hasLostRepetition is set if one got no prompt reply, which even a charger that applies grants slowly sends.
	hasLostRepetition bool
	isResendDue       bool
	// isProbe is set if all frames were answered before, so that the answer says nothing about applying one.
	isProbe bool
}

func newProgress(depot *Depot, now unit.Instant, index int, charger *authority.Charger) Progress {
	stored := charger.GetGoal()
	p := Progress{Index: index, Authority: charger, state: Silent, Demand: stored.Demand, GrantedAmps: stored.TargetAmps, depot: depot, heardAt: now, repliedAt: unit.DistantPast}
	p.ReportedUntil, p.leaseEndsAt = unit.DistantFuture, unit.DistantFuture
	p.stopAwaiting()
	if stored.IsResponsive {
		if stored.TargetAmps > 0 {
			p.leaseEndsAt = now.Add(nativeHold)
		}
		p.mayBeSlow = stored.Demand.MaxAmps > 0 && stored.TargetAmps == 0
		// The charger keeps its share while it has time to reach this owner, so a takeover changes no target.
		p.state = Awaiting
		p.awaitedSince, p.urgentSince, p.repeatedAt = now, now, now
	}
	return p
}

// GetProgress implements Machine.
func (p *Progress) GetProgress() *Progress {
	return p
}

// GetState returns how the charger keeps up.
func (p *Progress) GetState() State {
	if p.IsGatewaySilent {
		return Silent
	}
	return p.state
}

// GetHeardTime returns when the latest Status arrived, or when this owner began to wait for one.
func (p *Progress) GetHeardTime() unit.Instant {
	return p.heardAt
}

func (p *Progress) getConfig() *layout.Charger {
	return &p.depot.Layout.Chargers[p.Index]
}

// IsFast reports whether the charger can follow grants that last a few seconds, as those under a reading do.
func (p *Progress) IsFast() bool {
	return !p.mayBeSlow && p.MayBeFast()
}

// MayBeFast is IsFast, except for a paused charger that has yet to show a new owner its speed.
func (p *Progress) MayBeFast() bool {
	config := p.getConfig()
	return config.OCPP == nil && config.Settle == 0 && (!p.mayBeSlow || !p.IsSlow()) && p.usualAnswerTime <= p.depot.Config.AcknowledgementTimeout
}

// IsStoppedForDrain reports whether a draining charger whose exposure never falls has stopped as far as it can.
func (p *Progress) IsStoppedForDrain() bool {
	return p.drawsNothing && p.IsUncontrolled && p.IsConnected && p.getConfig().Draining
}

// IsSlow reports whether the charger is known to take long, whether its link or its firmware is the cause.
func (p *Progress) IsSlow() bool {
	return p.answerTime > p.depot.Config.AcknowledgementTimeout
}

// IsAwaiting reports whether a frame is unanswered.
func (p *Progress) IsAwaiting() bool {
	return p.awaitedSince != unit.DistantFuture
}

// MayHaveGrantsInFlight is IsAwaiting, and also covers the time from a reconnection until the next frame. The timeouts
// start again then, although a slow charger may still be applying the grants of its previous connection.
func (p *Progress) MayHaveGrantsInFlight() bool {
	return p.IsAwaiting() || p.isResendDue
}

// IsUnreachable reports whether the charger is disconnected or answers nothing. Silent does not imply that.
// A safety cap makes a charger Silent after one late answer, and one whose grants expire before
// it can apply them stays Silent although it answers each.
func (p *Progress) IsUnreachable(now unit.Instant) bool {
	// After a takeover, or an edit that replaces the charger, its gateway needs time to attach it.
	if p.route == (Route{}) {
		return now.Sub(p.heardAt) >= 2*p.depot.Config.AcknowledgementTimeout
	}
	if !p.IsConnected || p.GetState() != Silent || !p.IsAwaiting() {
		return !p.IsConnected
	}
	since := max(p.awaitedSince, p.repliedAt.Add(maxResendDelay))
	if p.isProbe { // Its answer frees nothing, so a gateway may collect it with others.
		since = since.Add(p.depot.Config.AcknowledgementTimeout)
	}
	return now.Sub(since) >= p.depot.Config.AcknowledgementTimeout+2*p.answerTime
}

// HandleDetach records the end of a connection. It releases nothing (S4).
func (p *Progress) HandleDetach(route Route) {
	if !p.IsConnected || !p.route.isSameConnection(route) {
		return
	}
	p.IsConnected = false
	// An unfenced charger has until its fence is overdue to reconnect.
	if p.Authority.IsFenced() {
		p.state = Silent
	}
}

// RequestProbe makes the next Serve repeat the latest frame, if nothing awaits an answer.
func (p *Progress) RequestProbe() (needsService bool) {
	needsService = p.state == Current && p.IsConnected
	p.isResendDue = p.isResendDue || needsService
	return needsService
}

func (p *Progress) stopAwaiting() {
	p.outstanding = outstanding{
		frame: p.frame, awaitedSequence: p.awaitedSequence,
		awaitedSince: unit.DistantFuture, urgentSince: unit.DistantFuture, repeatedAt: unit.DistantFuture, resendAt: unit.DistantFuture,
	}
}

// endExchange gives up the outstanding frame, which can no longer be answered.
func (p *Progress) endExchange(state State) {
	p.state = state
	p.stopAwaiting()
}

// useRoute makes route the charger's, and reports whether it is a new one.
func (p *Progress) useRoute(route Route) (isNew bool) {
	if p.IsConnected && p.route.isSameConnection(route) {
		p.route = route
		return false
	}
	if !p.IsConnected {
		// An unfenced charger stays Silent until it answers. Otherwise each takeover
		// would restart the hold of one whose downlink is dead.
		if p.state != Silent || p.Authority.IsFenced() {
			p.state = Current
		}
		p.stopAwaiting()
	}
	p.IsConnected, p.route, p.resendCount, p.isResendDue = true, route, 0, true
	return true
}

// recordStatus records a sign of life.
func (p *Progress) recordStatus(now unit.Instant) {
	p.hasLostRepetition = p.hasLostRepetition || p.repeatedAt < now.Add(-p.depot.Config.AcknowledgementTimeout/2)
	isPeriodic := (now.Sub(p.heardAt) - charger.StatusPeriod).Abs() <= charger.StatusPeriod/4
	if !isPeriodic && p.state >= Late {
		p.repliedAt = now
	}
	// If only the periodic Status follows several repetitions, the downlink is dead.
	if !isPeriodic || p.repeatedAt >= now.Add(-maxResendDelay) {
		p.repeatedAt = unit.DistantFuture
	}
	p.heardAt, p.IsGatewaySilent = now, false
}

// recordAnswer records that the frame from awaitedSince is in force.
func (p *Progress) recordAnswer(now unit.Instant) {
	roundTrip := min(now.Sub(p.awaitedSince), maxAnswerTime)
	// An answer after a resend is slow or followed a loss. It still must count, or
	// resends that are too early would keep the estimate from ever rising.
	if p.IsAwaiting() && !p.IsSlow() {
		p.depot.roundTrips.addSample(p.route.GatewayID, p.awaitedSince, roundTrip)
	}
	if p.IsAwaiting() && !p.isProbe {
		if p.usualAnswerTime = min(roundTrip, cmp.Or(p.answerTime, roundTrip)); p.isAnswerTimeUncertain {
			p.answerTime = 0
		}
		p.answerTime, p.isAnswerTimeUncertain = max(roundTrip, p.answerTime/2, time.Nanosecond), p.hasRepeated
	}
	p.state = Current
}

// recordAcknowledgement takes the sequence that the charger has in force, and reports whether it was
// awaited. The latest grant has latestSequence, and was issued at issuedAt.
func (p *Progress) recordAcknowledgement(now unit.Instant, sequence, latestSequence unit.Sequence, issuedAt unit.Instant) (isAnswer bool) {
	if !p.IsAwaiting() || sequence < p.awaitedSequence {
		return false
	}
	p.recordAnswer(now)
	p.mayBeSlow = p.mayBeSlow && (sequence == 0 || p.IsSlow())
	if sequence >= latestSequence {
		p.stopAwaiting()
	} else {
		p.state, p.awaitedSince, p.awaitedSequence = Awaiting, issuedAt, latestSequence
		p.urgentSince, p.awaitsIdleGrant = max(p.urgentSince, issuedAt), p.frame.GetGrant().GetRequiresIdle()
	}
	return true
}

// checkLiveness moves a charger that does not answer towards Silent.
func (p *Progress) checkLiveness(now unit.Instant) {
	isUrgent := p.Authority.IsUnderPendingCap()
	lateTimeout, silenceTimeout := p.getTimeouts(isUrgent)
	switch {
	case p.state == Awaiting && (now.Sub(p.urgentSince) >= lateTimeout || now.Sub(p.awaitedSince) >= p.depot.Config.AcknowledgementTimeout):
		p.state = Late
		if isUnusual := now.Sub(p.awaitedSince) > p.answerTime*3/2; isUnusual {
			p.isResendDue = p.isResendDue || p.repeatedAt == unit.DistantFuture
			p.depot.NeedsProbes = p.depot.NeedsProbes || isUrgent
		}
	case p.state == Late && now.Sub(p.getSilenceStart()) >= max(silenceTimeout, 2*p.answerTime):
		p.state = Silent
	case p.state == Late && now.Sub(p.awaitedSince) >= 2*max(maxAnswerTime, p.answerTime):
		// With a dead downlink, a Status that reports a new demand still passes for the answer to a repetition.
		p.state = Silent
	}
}

// send queues a new frame.
func (p *Progress) send(now unit.Instant, lane wire.Lane, frame *chargerpb.Downlink) {
	p.frame, p.resendCount, p.isProbe = frame, 0, false
	p.queueFrame(now, lane, false)
}

// repeat queues the latest frame again.
func (p *Progress) repeat(now unit.Instant, lane wire.Lane) {
	p.isProbe = p.isProbe || !p.IsAwaiting()
	p.repeatedAt, p.hasRepeated = min(p.repeatedAt, now), true
	p.queueFrame(now, lane, true)
}

func (p *Progress) queueFrame(now unit.Instant, lane wire.Lane, isRepetition bool) {
	if p.state == Current {
		p.state = Awaiting
	}
	if p.awaitedSince = min(p.awaitedSince, now); lane != wire.Lane_LANE_ROUTINE || p.isProbe {
		p.urgentSince = min(p.urgentSince, now)
	}
	p.lane, p.lastSentAt, p.isResendDue = lane, now, false
	p.scheduleResend(now, isRepetition)
	p.depot.Deliveries = append(p.depot.Deliveries, Delivery{p.route, p.depot.Layout.Chargers[p.Index].ID, lane, p.frame, isRepetition})
}

func (p *Progress) awaitSequence(sequence unit.Sequence) {
	if !p.IsAwaiting() || p.isProbe {
		p.awaitedSequence = sequence
	}
}

// wouldStopNeedlessly reports whether terms stop a running vehicle that may have limitAmps, although its target
// at imminent is not 0 A. A higher grant then only waits for a write, an acknowledgement or headroom (P8).
func (p *Progress) wouldStopNeedlessly(now unit.Instant, limitAmps unit.Amps, terms *ledger.Profile, imminent ledger.Breakpoint) bool {
	a := p.Authority
	if terms.LimitAmps > 0 || p.GrantedAmps == 0 || a.RoundToMinimum(a.GetAccount().GetStandingLimit()) == 0 || a.ExceedsSafetyCap() {
		return false
	}
	// If 0 A is the only limit allowed, it is needed to get a silent charger's answer, or to make
	// a cut for which no acknowledgement is about to allow a higher limit.
	if limitAmps == 0 && (p.state == Silent || p.state != Awaiting && a.GetGoal().TargetAmps < a.GetAccount().GetExposure()) {
		return false
	}
	// A vehicle that has stopped early loses nothing, and its step cannot rise until a grant has secured an earlier cap.
	if a.HasDelayedStop() || a.ExceedsStepTarget(imminent) && p.hasStoppedEarly(now) {
		return false
	}
	// A charger discards a grant whose lease was cut short for lack of steps, or that requires it to be idle.
	// If only that grant were repeated, the charger could never answer and would stay silent.
	mayDiscard := p.LacksSteps || p.frame.GetGrant().GetRequiresIdle()
	return a.GetTargetAt(imminent) > 0 && (!mayDiscard || p.state != Silent)
}

// requiresIdle reports whether a vehicle that arrives while a grant of limitAmps is on its way
// should void that grant. It would otherwise be stopped for a round trip (P8).
func (p *Progress) requiresIdle(limitAmps unit.Amps, lane wire.Lane) bool {
	return p.Demand.MaxAmps == 0 && limitAmps <= p.GrantedAmps && limitAmps < p.Authority.GetAccount().GetStandingLimit() && lane != wire.Lane_LANE_SAFETY
}

// discardsIdleGrants reports whether the charger has a vehicle, and is known to follow requires_idle.
func (p *Progress) discardsIdleGrants() bool {
	return p.Demand.MaxAmps > 0 && p.followsRequiresIdle
}

// readDiscard follows a Status with this sequence, and reports whether it shows a vehicle that voids the latest grant.
func (p *Progress) readDiscard(sequence uint64) (isDiscarded bool) {
	grant := p.frame.GetGrant()
	if isDiscarded = grant.GetRequiresIdle() && p.discardsIdleGrants() && sequence < grant.Sequence; isDiscarded {
		if p.GrantedAmps = p.Reported.LimitAmps; sequence < p.unconditionalGrant.GetSequence() {
			p.GrantedAmps = unit.Amps(p.unconditionalGrant.LimitAmps)
		}
	}
	return isDiscarded
}

func (p *Progress) chooseLane(limitAmps unit.Amps, isNearExpiry bool) wire.Lane {
	a := p.Authority
	isCut := limitAmps < a.GetAccount().GetExposure()
	switch {
	case isCut && a.ExceedsSafetyCap():
		return wire.Lane_LANE_SAFETY
	case isCut, isNearExpiry:
		return wire.Lane_LANE_CUT
	default:
		return wire.Lane_LANE_ROUTINE
	}
}
