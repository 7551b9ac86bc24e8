package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// A lease is renewed between renewalAge and renewalAge + renewalSpread after
	// its anchor. What is left must cover a charger's move to another gateway.
	renewalAge         = 9 * time.Second
	renewalSpread      = 5 * time.Second
	firstRenewalSpread = 500 * time.Millisecond
	// promotionAge is the age of a lease from which its renewal goes in the cut lane.
	promotionAge = 20 * time.Second

	maxResendDelay = 2 * time.Second
	// earlyResendDivisor gives 25 ms by default, within which a local network acknowledges.
	earlyResendDivisor = 4
	// initialRoundTrip allows for the queues of a takeover, in which all the
	// depots of a controller are fenced at once.
	initialRoundTrip   = 200 * time.Millisecond
	roundTripSmoothing = 16
	// maxUnacknowledged bounds the send times kept for one charger.
	maxUnacknowledged = 16
)

// terms is the content of a grant.
type terms struct {
	limitAmps    int32
	fallbackAmps int32
	anchor       anchor
}

// outbound is what has been sent to a charger. A resend repeats the terms under
// a new sequence, so an acknowledgement shows which transmission it answers.
type outbound struct {
	granted terms
	// sequence is the last one used. termsSequence is the first that carried the
	// granted terms, and anchorSequence the first that carried their anchor.
	sequence, termsSequence, anchorSequence, acknowledgedSequence uint64

	unacknowledged []transmission // In sequence order.
	lane           wire.Lane
	resendCount    int
	lastSentAt     time.Duration
}

type transmission struct {
	sequence uint64
	sentAt   time.Duration
}

func (c *chargerState) isAwaiting() bool {
	return len(c.unacknowledged) > 0
}

func (c *chargerState) stopAwaiting() {
	c.unacknowledged = c.unacknowledged[:0]
	c.overdueAt, c.resendAt, c.resendCount, c.needsResend = noDeadline, noDeadline, 0, false
}

// sendFence asks the charger for a report that no earlier grant can overtake.
func (r *Reconciler) sendFence(now time.Duration, index int) {
	// Answers to fences look alike, so the latest fence is the one that is timed.
	// overdueAt still runs from the start of the epoch.
	r.queueFrame(now, index, wire.Lane_LANE_CUT, &chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: r.epoch}})
}

// sendGrant reserves a grant and then queues it (S4).
func (r *Reconciler) sendGrant(now time.Duration, index int, granted terms, lane wire.Lane) {
	c := &r.chargers[index]
	c.sequence++
	if granted != c.granted || !c.isAwaiting() {
		c.termsSequence, c.resendCount = c.sequence, 0
	}
	if granted.anchor != c.granted.anchor {
		c.anchorSequence = c.sequence
		c.renewAt = granted.anchor.receivedAt + renewalAge + r.getJitter(renewalSpread)
	}
	c.granted, c.needsGrant = granted, false
	r.ledger.Reserve(index, ledger.Reservation{
		Sequence:     c.sequence,
		LimitAmps:    granted.limitAmps,
		FallbackAmps: granted.fallbackAmps,
		ExpiresAt:    granted.anchor.receivedAt + leaseHold,
	})

	if len(c.unacknowledged) == maxUnacknowledged {
		// The oldest entry decides when the charger is overdue. The second oldest
		// is merged into it, which can only make an answer look later than it is.
		c.unacknowledged = slices.Delete(c.unacknowledged, 1, 2)
	}
	c.unacknowledged = append(c.unacknowledged, transmission{c.sequence, now})
	c.overdueAt = min(c.overdueAt, now+r.config.AcknowledgementTimeout)

	r.queueFrame(now, index, lane, &chargerpb.Downlink{Grant: &chargerpb.Grant{
		Epoch:        r.epoch,
		Sequence:     c.sequence,
		RuleVersion:  r.revision,
		LimitAmps:    granted.limitAmps,
		FallbackAmps: granted.fallbackAmps,
		BootId:       granted.anchor.bootID,
		ExpiresAt:    granted.anchor.clock + charger.GrantDuration.Microseconds(),
		SeenClock:    c.newest.clock,
	}})
}

func (r *Reconciler) queueFrame(now time.Duration, index int, lane wire.Lane, frame *chargerpb.Downlink) {
	c := &r.chargers[index]
	c.lane, c.needsResend, c.lastSentAt = lane, false, now
	r.scheduleResend(now, c)
	r.output.Deliveries = append(r.output.Deliveries,
		Delivery{Route: c.route, ChargerID: r.layout.Chargers[index].ID, Lane: lane, Frame: frame})
}

// scheduleResend waits the first delay twice, and then twice as long each time.
// The first delay follows the round trip, or resends would feed an overload.
func (r *Reconciler) scheduleResend(now time.Duration, c *chargerState) {
	delay := r.config.ResendDelay / earlyResendDivisor
	if !r.needsEarlyResend(c) {
		firstDelay := max(r.config.ResendDelay, r.roundTrip*3/2)
		delay = min(firstDelay<<min(max(c.resendCount-1, 0), 10), maxResendDelay)
		c.resendCount++
	}
	c.resendAt = now + delay
	r.scanAt = min(r.scanAt, c.resendAt)
}

// needsEarlyResend reports whether the last frame was the first transmission of a
// safety cut. Its resend waits for no round trip, so that a loss costs little. A
// rule for many depots is exempt: the resends would delay its other cuts. See journal/cellular.md.
func (r *Reconciler) needsEarlyResend(c *chargerState) bool {
	return r.isSafetyRuleLocal && c.lane == wire.Lane_LANE_SAFETY && c.sequence == c.termsSequence
}

// acceptAcknowledgement releases what the charger can no longer apply (S2, S4).
func (r *Reconciler) acceptAcknowledgement(now time.Duration, index int, sequence uint64) {
	c := &r.chargers[index]
	if sequence <= c.acknowledgedSequence {
		return
	}
	c.acknowledgedSequence = sequence
	r.ledger.Acknowledge(index, sequence)
	r.dirty.add(index)

	answeredCount := 0
	for answeredCount < len(c.unacknowledged) && c.unacknowledged[answeredCount].sequence <= sequence {
		answeredCount++
	}
	if answeredCount == 0 {
		return
	}
	roundTrip := now - c.unacknowledged[answeredCount-1].sentAt
	r.roundTrip += (min(roundTrip, r.config.AcknowledgementTimeout) - r.roundTrip) / roundTripSmoothing
	if roundTrip <= r.config.AcknowledgementTimeout {
		r.setResponsive(index, true)
	}
	if sequence < c.termsSequence {
		c.unacknowledged = slices.Delete(c.unacknowledged, 0, answeredCount)
		c.overdueAt = c.unacknowledged[0].sentAt + r.config.AcknowledgementTimeout
		return
	}
	c.stopAwaiting()
	if !c.isResponsive {
		// Only an answer on time ends that state, so the charger is asked again.
		c.resendAt = now + maxResendDelay
	}
}
