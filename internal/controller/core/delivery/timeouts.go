package delivery

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// journal/liveness.md has the reasons for these.
const (
	// maxAnswerTime is the longest answer that a lease of 30 s can allow for.
	maxAnswerTime = 15 * time.Second
	// minUrgentTimeout is above the pauses of a busy process.
	minUrgentTimeout = 60 * time.Millisecond
	// urgentRoundTripFactor is exceeded by under 0.1% of cellular round trips.
	urgentRoundTripFactor = 6
	// These apply while no later frame through the same gateway is answered, so that
	// the delay may be in its queues. The second is for a congested depot.
	unconfirmedUrgentTimeout = 150 * time.Millisecond
	congestedUrgentTimeout   = 500 * time.Millisecond

	// minSilenceTimeout applies unless a safety cap waits, because vehicles may be paused to leave room
	// for a silent charger (P8). It outlasts a retransmission by TCP, and still enforces a cap within 1 s.
	minSilenceTimeout = 600 * time.Millisecond

	maxResendDelay = 2 * time.Second
	// earlyResendDivisor gives 25 ms by default, within which a local network answers.
	earlyResendDivisor = 4
	// congestedResendDelay is the least age of a frame that is resent while the
	// depot is congested. See journal/flip.md.
	congestedResendDelay = 400 * time.Millisecond
	// UrgentCheckPeriod is how often unanswered frames are checked while a cap is pending.
	UrgentCheckPeriod = minUrgentTimeout / 3
)

// advance acts on the timeouts, and reports whether a resend is due.
func (p *Progress) advance(now unit.Instant) (needsService bool) {
	if p.state == Awaiting || p.state == Late {
		p.checkLiveness(now)
	}
	if now >= p.resendAt && p.holdsBackResend(now) {
		p.resendAt = now.Add(p.depot.Config.ResendDelay / 2)
	}
	if now >= p.resendAt {
		p.resendAt, p.isResendDue = unit.DistantFuture, true
	}
	return p.isResendDue && p.IsConnected
}

// getTimeouts shortens them while a cap waits, when a wrong verdict costs less than a late one.
func (p *Progress) getTimeouts(isUrgent bool) (lateTimeout, silenceTimeout time.Duration) {
	if lateTimeout = p.depot.Config.AcknowledgementTimeout; isUrgent {
		lateTimeout = min(lateTimeout, p.getUrgentTimeout())
	}
	switch {
	case p.getConfig().IsForeign: // It gets no repetition that would show whether it is only slow to drain. All others cover for it meanwhile.
		return lateTimeout, maxAnswerTime + p.getConfig().Settle
	case isUrgent && p.Authority.IsUnderPendingSafetyCap():
		return lateTimeout, lateTimeout
	case isUrgent && p.IsConnected && p.answerTime == 0: // Its link may be far slower than those that this owner has measured.
		return lateTimeout, 3 * p.depot.Config.AcknowledgementTimeout
	case isUrgent && p.getConfig().OCPP != nil && !p.Authority.IsFenced(): // It has no second path, and may be reconnecting after a takeover.
		return lateTimeout, p.depot.Config.AcknowledgementTimeout + reconnectSpread
	default:
		return lateTimeout, max(2*lateTimeout, minSilenceTimeout)
	}
}

// getSilenceStart returns since when an immediate answer has been due.
func (p *Progress) getSilenceStart() unit.Instant {
	if !p.IsConnected {
		return p.awaitedSince
	}
	return p.repeatedAt
}

// getUrgentTimeout returns the time within which the depot's measured round trips predict an answer.
func (p *Progress) getUrgentTimeout() time.Duration {
	timeout := max(minUrgentTimeout, urgentRoundTripFactor*p.depot.roundTrips.getTypical())
	if roundTrip, exists := p.depot.roundTrips.findLaterAnswer(p.route.GatewayID, p.awaitedSince); exists {
		return max(timeout, 3*roundTrip)
	}
	if p.depot.IsCongested() {
		return max(timeout, congestedUrgentTimeout)
	}
	return max(timeout, unconfirmedUrgentTimeout)
}

// scheduleResend waits the first delay twice, and then twice as long each time.
// The first delay follows the round trip, or resends would feed an overload.
func (p *Progress) scheduleResend(now unit.Instant, isRepetition bool) {
	config := &p.depot.Config
	// A lost safety cut should cost no round trip. A rule for many depots is exempt:
	// the resends would delay its other cuts. See journal/cellular.md.
	if !isRepetition && p.frame.Grant != nil && p.lane == wire.Lane_LANE_SAFETY && p.depot.IsSafetyRuleLocal {
		p.resendAt = now.Add(config.ResendDelay / earlyResendDivisor)
		return
	}
	roundTrip := p.depot.roundTrips.getTypical()
	if p.answerTime > urgentRoundTripFactor*roundTrip {
		roundTrip = p.answerTime
	}
	firstDelay := max(config.ResendDelay, roundTrip*3/2)
	p.resendAt = now.Add(min(firstDelay<<min(max(p.resendCount-1, 0), 10), maxResendDelay))
	p.resendCount++
}

// holdsBackResend allows a congested depot one resend before its chargers are late.
// Only a safety cut keeps that rate. See journal/separate-machines.md.
func (p *Progress) holdsBackResend(now unit.Instant) bool {
	if p.resendCount == 0 || !p.depot.IsCongested() {
		return false
	}
	if p.resendCount > 1 && p.lane != wire.Lane_LANE_SAFETY {
		return now.Sub(p.lastSentAt) < maxResendDelay
	}
	return now.Sub(p.lastSentAt) < congestedResendDelay
}

// GetResendTime returns when the outstanding frame is resent, or unit.DistantFuture.
func (p *Progress) GetResendTime() unit.Instant {
	return p.resendAt
}

// getDeadline returns when advance is due. The timeouts of an unanswered frame depend
// on the whole depot, so it is checked at every scan.
func (p *Progress) getDeadline() unit.Instant {
	if p.state == Awaiting || p.state == Late {
		return unit.DistantPast
	}
	return p.resendAt
}

// GetEarliestTimeout returns an instant before which the outstanding frame is not overdue.
func (p *Progress) GetEarliestTimeout() unit.Instant {
	if p.state == Late {
		return p.getSilenceStart().Add(max(minUrgentTimeout, 2*p.answerTime))
	}
	return p.awaitedSince.Add(max(minUrgentTimeout, urgentRoundTripFactor*p.depot.roundTrips.getTypical()))
}
