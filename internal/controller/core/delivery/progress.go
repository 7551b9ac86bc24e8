package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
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
	Index       int
	State       State
	IsConnected bool
	Demand      allocator.Demand
	// Reported and RuleVersion are from the newest Status.
	Reported    authority.Report
	RuleVersion unit.Revision
	// GrantedAmps is the latest limit that was sent or adopted.
	GrantedAmps unit.Amps
	LacksSteps  bool
	// IsUncontrolled makes the charger a fixed load, whatever its State.
	IsUncontrolled bool
	// Deadline is when Machine.Advance is due.
	Deadline unit.Instant

	depot *Depot
	route Route
	// speaksOtherProtocol is set if the latest Status was ignored for that reason.
	speaksOtherProtocol bool
	// answerTime is how long the charger has lately taken to put a frame in force.
	answerTime time.Duration
	// isAnswerTimeUncertain is set if it was measured across a resend, and so may include a loss.
	isAnswerTimeUncertain bool
	heardAt               unit.Instant
	outstanding
}

// outstanding is the frame that awaits an answer.
type outstanding struct {
	// frame is the latest one. It is kept after its answer, to serve as a probe.
	frame *chargerpb.Downlink
	lane  wire.Lane
	// awaitedSequence is that of the frame from awaitedSince, or 0 for a fence.
	awaitedSequence unit.Sequence
	// awaitedSince is when the oldest unanswered frame was first sent, or unit.DistantFuture.
	awaitedSince unit.Instant
	// repeatedAt is when a frame was first repeated since the latest Status, or unit.DistantFuture.
	repeatedAt  unit.Instant
	lastSentAt  unit.Instant
	resendAt    unit.Instant
	resendCount int
	// hasRepeated is set if any frame was repeated since awaitedSince.
	hasRepeated bool
	isResendDue bool
	// isProbe is set if all frames were answered before, so that the answer says nothing about applying one.
	isProbe bool
}

func newProgress(depot *Depot, now unit.Instant, index int) Progress {
	stored := depot.Authority.GetGoal(index)
	p := Progress{Index: index, State: Silent, Demand: stored.Demand, GrantedAmps: stored.TargetAmps, depot: depot, heardAt: now}
	p.stopAwaiting()
	if stored.IsResponsive {
		// The charger keeps its share while it has time to reach this owner, so a takeover changes no target.
		p.State = Awaiting
		p.awaitedSince, p.repeatedAt = now, now
	}
	return p
}

// GetProgress implements Machine.
func (p *Progress) GetProgress() *Progress {
	return p
}

// IsSlow reports whether the charger is known to take long, whether its link or its firmware is the cause.
func (p *Progress) IsSlow() bool {
	return p.answerTime > p.depot.Config.AcknowledgementTimeout
}

// IsAwaiting reports whether a frame is unanswered.
func (p *Progress) IsAwaiting() bool {
	return p.awaitedSince != unit.DistantFuture
}

// HandleDetach records the end of a connection. It releases nothing (S4).
func (p *Progress) HandleDetach(route Route) {
	if !p.IsConnected || !p.route.isSameConnection(route) {
		return
	}
	p.IsConnected = false
	// An unfenced charger has until its fence is overdue to reconnect.
	if p.depot.Authority.IsFenced(p.Index) {
		p.State = Silent
	}
}

// RequestProbe makes the next Serve repeat the latest frame, if nothing awaits an answer.
func (p *Progress) RequestProbe() (needsService bool) {
	needsService = p.State == Current && p.IsConnected
	p.isResendDue = p.isResendDue || needsService
	return needsService
}

func (p *Progress) stopAwaiting() {
	p.outstanding = outstanding{frame: p.frame, awaitedSequence: p.awaitedSequence, awaitedSince: unit.DistantFuture, repeatedAt: unit.DistantFuture, resendAt: unit.DistantFuture}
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
		if p.State != Silent || p.depot.Authority.IsFenced(p.Index) {
			p.State = Current
		}
		p.stopAwaiting()
	}
	p.IsConnected, p.route, p.resendCount, p.isResendDue = true, route, 0, true
	return true
}

// recordStatus records a sign of life.
func (p *Progress) recordStatus(now unit.Instant) {
	p.heardAt, p.repeatedAt = now, unit.DistantFuture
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
		if p.isAnswerTimeUncertain {
			p.answerTime = 0
		}
		p.answerTime, p.isAnswerTimeUncertain = max(roundTrip, p.answerTime/2), p.hasRepeated
	}
	p.State = Current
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
	if p.State == Current {
		p.State = Awaiting
	}
	p.awaitedSince = min(p.awaitedSince, now)
	p.lane, p.lastSentAt, p.isResendDue = lane, now, false
	p.scheduleResend(now, isRepetition)
	p.depot.Deliveries = append(p.depot.Deliveries, Delivery{p.route, p.depot.Layout.Chargers[p.Index].ID, lane, p.frame, isRepetition})
}

func (p *Progress) awaitSequence(sequence unit.Sequence) {
	if !p.IsAwaiting() || p.isProbe {
		p.awaitedSequence = sequence
	}
}

func (p *Progress) chooseLane(limitAmps unit.Amps, isNearExpiry bool) wire.Lane {
	a := p.depot.Authority
	isCut := limitAmps < a.GetExposure(p.Index)
	switch {
	case isCut && a.ExceedsSafetyCap(p.Index):
		return wire.Lane_LANE_SAFETY
	case isCut, isNearExpiry:
		return wire.Lane_LANE_CUT
	default:
		return wire.Lane_LANE_ROUTINE
	}
}
