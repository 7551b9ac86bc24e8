package csms

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This file delivers the outbox's messages, oldest first.
//
// An error such as InternalError, or a missing reply, does not show whether the CSMS fails on one message or on all.
// So once the first message has failed for about a minute, a later one follows each of its failures as a probe. In an
// outage that fails too, and the order stays. If the CSMS takes it, an earlier message that fails once more is rejected.
//
// Nor does an error show whether the CSMS only repeats it for a known message id. An attempt under a new id, the ID probe,
// follows such an error at once. In an outage it fails too, so the CSMS gets the id that it can recognize when it returns.

const (
	firstRetryDelay = time.Second
	maxRetryDelay   = 30 * time.Second
	// otherVersionRetryDelay is longer, because each attempt replaces the charger's own connection to the CSMS.
	otherVersionRetryDelay = 5 * time.Minute
	// The first message must have had probeErrorCount errors, or probeMissingCount missing replies, before a probe.
	// Either must span probeDelay: a reply is missing at once if the connection ends, and each new holder of the queue starts with short delays.
	probeErrorCount   = 7
	probeMissingCount = 3
	probeDelay        = time.Minute
	// proofLifetime is how long an accepted probe shows that the CSMS works.
	proofLifetime = time.Minute
	// maxFailedProbeCount bounds the probes that are repeated once the queue has no further message.
	maxFailedProbeCount = 16
)

const (
	outcomeDelivered = wire.FinishBillingAttempt_OUTCOME_DELIVERED
	outcomeRejected  = wire.FinishBillingAttempt_OUTCOME_REJECTED
	outcomeFailed    = wire.FinishBillingAttempt_OUTCOME_FAILED
	outcomeNoReply   = wire.FinishBillingAttempt_OUTCOME_NO_REPLY
	outcomeNotSent   = wire.FinishBillingAttempt_OUTCOME_NOT_SENT
)

// transmission is one sending of a billing message.
type transmission struct {
	message *wire.BillingMessage
	sentAt  time.Time
	// isSlow is set if it has outlasted the timeout of a direct relay.
	isSlow bool
	// outcome is nil until the reply or the end of the connection. It has no sequence.
	outcome *wire.FinishBillingAttempt
}

func (t *transmission) isDelivered() bool {
	return t != nil && t.outcome.GetOutcome() == outcomeDelivered
}

// attempt is the message that the outbox has recorded as being sent.
type attempt struct {
	message *wire.BillingMessage
	isProbe bool
	// sent is nil until it is sent. outcome is nil until it is decided.
	sent    *transmission
	outcome *wire.FinishBillingAttempt
}

func (a *attempt) isWaiting() bool {
	return a.sent == nil && a.outcome == nil
}

// messageKind is what two messages share if the CSMS probably fails on both or on neither.
type messageKind struct {
	action, transactionID string
	endsTransaction       bool
}

func getKind(message *wire.BillingMessage) messageKind {
	return messageKind{message.Action, message.TransactionId, message.EndsTransaction}
}

// failingMessage follows the first message of the queue while it fails.
type failingMessage struct {
	sequence     uint64
	fault        string
	failureCount int
	missingCount int
	// firstFailedAt is when the first of those failures was known.
	firstFailedAt time.Time
	// isProbing is set while the next attempt is a probe. It follows probeAfter, or else repeats the first of failedProbes.
	isProbing, isRepeatingProbe bool
	probeAfter                  uint64
	failedProbes                []uint64
	failedKind                  messageKind
}

type delivery struct {
	// attempt is nil between two attempts.
	attempt *attempt
	// early has the direct relays that the outbox has taken since, until their attempts begin.
	early   []*transmission
	retryAt time.Time
	// dialFailureCount counts the attempts in a row that have had no connection.
	dialFailureCount int
	failing          failingMessage
	// malformedSequences are those of the appended messages whose payloads are not JSON. isRejecting is set if the latest attempt was requested for the first.
	malformedSequences []uint64
	isRejecting        bool
	// The CSMS has accepted the probe with provenSequence at provenAt.
	provenSequence uint64
	provenAt       time.Time
}

// getCursor returns the sequence after which the next attempt looks for a message.
func (d *delivery) getCursor() uint64 {
	switch f := &d.failing; {
	case !f.isProbing:
		return 0
	case f.isRepeatingProbe:
		return f.failedProbes[0] - 1
	default:
		return f.probeAfter
	}
}

func (p *Proxy) isAttemptDue(now time.Time) bool {
	d, l := &p.delivery, &p.link
	if !p.outbox.hasDeliverable() {
		d.early, d.failing = nil, failingMessage{}
		return false
	}
	switch {
	case d.attempt != nil:
		return false
	case len(d.early) > 0:
		return true
	case p.role == roleClosing || !p.isRegistered() || l.flight != nil:
		return false
	case p.role == roleAttached && l.state != linkOpen && !l.isVersionRefused && !p.outbox.hasForeignAttempt(): // Only an attempt shows the end of that one.
		return false
	}
	return d.retryAt.IsZero() || p.timer.IsDue(now, d.retryAt)
}

// isRejectionDue does not wait for the CSMS, because a gateway of cluster version 5 would send it a malformed message that is still pending.
func (p *Proxy) isRejectionDue() bool {
	d := &p.delivery
	return len(d.malformedSequences) > 0 && d.attempt == nil && len(d.early) == 0 && !p.outbox.hasForeignAttempt()
}

// beginRejection takes the message that the outbox has selected for isRejectionDue, or nil. It is another if the malformed one is no longer pending.
func (p *Proxy) beginRejection(message *wire.BillingMessage) {
	d := &p.delivery
	if message == nil || message.Sequence >= d.malformedSequences[0] {
		d.malformedSequences = d.malformedSequences[1:]
	}
	if message == nil {
		return
	}
	outcome := &wire.FinishBillingAttempt{Outcome: outcomeNotSent}
	if !codec.IsPayload(message.Payload) {
		outcome = newMalformedOutcome()
	}
	outcome.Sequence = message.Sequence
	d.attempt = &attempt{message: message, outcome: outcome}
}

func newMalformedOutcome() *wire.FinishBillingAttempt {
	return &wire.FinishBillingAttempt{Outcome: outcomeRejected, ErrorCode: "MalformedPayload", ErrorDescription: "the payload is not a JSON object"}
}

// beginAttempt takes the message that the outbox has selected, or nil.
func (p *Proxy) beginAttempt(now time.Time, message *wire.BillingMessage) {
	d, f := &p.delivery, &p.delivery.failing
	early := d.early
	if d.early = nil; message == nil {
		if f.isRepeatingProbe {
			f.failedProbes = f.failedProbes[1:]
		}
		f.isProbing = f.isProbing && !f.isRepeatingProbe && len(f.failedProbes) > 0
		if f.isRepeatingProbe = f.isProbing; !f.isProbing {
			d.retryAt = now.Add(maxRetryDelay)
		}
		return
	}
	a := &attempt{message: message, isProbe: f.isProbing}
	d.attempt = a
	lacksID := message.Alias != nil && message.Alias.UpstreamTransactionId == "" && !message.AssignsTransactionId
	index := slices.IndexFunc(early, func(t *transmission) bool { return bytes.Equal(t.message.Digest, message.Digest) })
	switch {
	case index >= 0:
		if a.sent, d.early = early[index], early[index+1:]; a.sent.outcome != nil {
			p.concludeAttempt(now, a.sent.outcome)
		}
	case !codec.IsPayload(message.Payload):
		p.concludeAttempt(now, newMalformedOutcome())
	case a.isProbe && (lacksID || !f.isRepeatingProbe && getKind(message) == f.failedKind):
		a.outcome = &wire.FinishBillingAttempt{Sequence: message.Sequence, Outcome: outcomeNotSent}
		f.probeAfter, f.isRepeatingProbe = max(f.probeAfter, message.Sequence), false
	case lacksID:
		p.concludeAttempt(now, &wire.FinishBillingAttempt{
			Outcome: outcomeRejected, ErrorCode: "NoTransactionID", ErrorDescription: "the CSMS has assigned no id to the StartTransaction of this message",
		})
	case p.role == roleClosing:
		a.outcome = &wire.FinishBillingAttempt{Sequence: message.Sequence, Outcome: outcomeNotSent}
	}
}

// abandonAttempt ends an attempt whose connection could not be opened.
func (p *Proxy) abandonAttempt(now time.Time, failure DialFailure) {
	d, a := &p.delivery, p.delivery.attempt
	if a == nil || !a.isWaiting() || codec.Version(a.message.OcppVersion) != failure.Version {
		return
	}
	if failure.IsVersionRefused && failure.Version != p.config.Version {
		p.concludeAttempt(now, &wire.FinishBillingAttempt{
			Outcome: outcomeRejected, ErrorCode: "VersionRefused", ErrorDescription: "the CSMS does not speak " + a.message.OcppVersion,
		})
		return
	}
	a.outcome = &wire.FinishBillingAttempt{Sequence: a.message.Sequence, Outcome: outcomeNotSent, ErrorDescription: cmp.Or(failure.Refusal, "the CSMS cannot be reached")}
	if d.failing.isProbing = false; failure.Version != p.config.Version {
		d.dialFailureCount++
		d.retryAt = now.Add(p.getAttemptDelay(a.message, d.dialFailureCount))
	}
}

func (p *Proxy) getAttemptDelay(message *wire.BillingMessage, failureCount int) time.Duration {
	if p.role == roleAttached && codec.Version(message.OcppVersion) != p.config.Version {
		return getRetryDelay(maxRetryDelay, otherVersionRetryDelay, failureCount)
	}
	return getRetryDelay(firstRetryDelay, maxRetryDelay, failureCount)
}

func (p *Proxy) sendAttempt(now time.Time) {
	p.delivery.dialFailureCount = 0
	p.delivery.attempt.sent = p.transmit(now, p.delivery.attempt.message, p.finishStored)
}

func (p *Proxy) transmit(now time.Time, message *wire.BillingMessage, finish func(now time.Time, sent *transmission, reply *codec.Frame)) *transmission {
	sent, frame := &transmission{message: message, sentAt: now}, translateMessage(message)
	frame.ID = message.GetAttemptID()
	p.sendCall(now, frame, billingReplyTimeout, func(now time.Time, reply *codec.Frame) {
		sent.outcome = p.classifyReply(message, reply)
		finish(now, sent, reply)
	})
	return sent
}

// isRejection is false for the errors that an outage of the CSMS may cause.
func isRejection(reply codec.Frame) bool {
	return strings.HasSuffix(reply.ErrorCode, "Violation") || reply.IsUnsupported() ||
		slices.Contains([]string{"ProtocolError", "RpcFrameworkError", "MessageTypeNotSupported"}, reply.ErrorCode)
}

func (p *Proxy) classifyReply(message *wire.BillingMessage, reply *codec.Frame) *wire.FinishBillingAttempt {
	switch {
	case reply == nil:
		return &wire.FinishBillingAttempt{Outcome: outcomeNoReply, ErrorDescription: "the CSMS has not replied"}
	case reply.Type == codec.TypeResult:
		authorization, assignedID := parseAuthorization(getFrame(message), *reply)
		outcome := &wire.FinishBillingAttempt{Outcome: outcomeDelivered, Authorization: authorization}
		if message.AssignsTransactionId {
			outcome.UpstreamTransactionId = assignedID
		}
		return outcome
	case reply.IsUnsupported() && !IsTransactional(getFrame(message)):
		// The CSMS has no use for this kind of notification.
		p.lossWarning = fmt.Sprintf("has given up a %s that the CSMS answers with %s", message.Action, reply.ErrorCode)
		return &wire.FinishBillingAttempt{Outcome: outcomeDelivered}
	}
	outcome := &wire.FinishBillingAttempt{Outcome: outcomeFailed, ErrorCode: reply.ErrorCode, ErrorDescription: codec.RemoveControlCharacters(reply.ErrorDescription)}
	if isRejection(*reply) {
		outcome.Outcome = outcomeRejected
	}
	return outcome
}

// finishStored follows the transmission of a message that the gateway has answered.
func (p *Proxy) finishStored(now time.Time, sent *transmission, _ *codec.Frame) {
	p.recordAuthorization(sent, true)
	if a := p.delivery.attempt; a != nil && a.sent == sent {
		p.concludeAttempt(now, sent.outcome)
	}
}

// concludeAttempt decides what becomes of the attempt's message, and which one is next.
func (p *Proxy) concludeAttempt(now time.Time, outcome *wire.FinishBillingAttempt) {
	d, f, a := &p.delivery, &p.delivery.failing, p.delivery.attempt
	sequence := a.message.Sequence
	a.outcome = outcome.CloneVT()
	a.outcome.Sequence = sequence
	hasFailed := outcome.Outcome == outcomeFailed || outcome.Outcome == outcomeNoReply
	isIDProbeNext := outcome.Outcome == outcomeFailed && a.message.IsIDProbe(a.message.FailureCount+1)
	if hasFailed && !a.isProbe && !isIDProbeNext && sequence < d.provenSequence && a.sent.sentAt.Sub(d.provenAt) <= proofLifetime {
		a.outcome.Outcome, hasFailed = outcomeRejected, false
	}
	switch {
	case a.isProbe:
		p.concludeProbe(now, a.message, outcome.Outcome)
	case !hasFailed:
		d.failing, d.retryAt = failingMessage{}, time.Time{}
	default:
		if f.sequence != sequence {
			*f = failingMessage{sequence: sequence, probeAfter: sequence, firstFailedAt: now}
		}
		f.fault = fmt.Sprintf("repeats a %s that the CSMS answers with an error, so its later billing messages wait", a.message.Action)
		if f.failureCount++; outcome.Outcome == outcomeNoReply {
			f.missingCount++
			f.fault = fmt.Sprintf("repeats a %s that the CSMS does not answer, so its later billing messages wait", a.message.Action)
		}
		isUnanswered := f.missingCount >= probeMissingCount && now.Sub(f.firstFailedAt) >= probeDelay
		hasErrors := a.message.FailureCount+1 >= probeErrorCount && now.Sub(time.UnixMicro(a.message.FirstFailureUnixMicros)) >= probeDelay
		f.isProbing = (hasErrors || isUnanswered) && !isIDProbeNext && p.outbox.queue.GetPendingCount() > 1
		if d.retryAt = (time.Time{}); !f.isProbing && !isIDProbeNext {
			d.retryAt = now.Add(p.getAttemptDelay(a.message, f.failureCount))
		}
	}
}

func (p *Proxy) concludeProbe(now time.Time, probe *wire.BillingMessage, outcome wire.FinishBillingAttempt_Outcome) {
	d, f := &p.delivery, &p.delivery.failing
	f.isProbing, f.isRepeatingProbe, f.probeAfter = false, false, max(f.probeAfter, probe.Sequence)
	f.failedProbes = slices.DeleteFunc(f.failedProbes, func(sequence uint64) bool { return sequence == probe.Sequence })
	switch outcome {
	case outcomeDelivered:
		d.provenSequence, d.provenAt, d.retryAt = probe.Sequence, now, time.Time{}
		return
	case outcomeFailed, outcomeNoReply:
		f.failedKind = getKind(probe)
		f.failedProbes = append(f.failedProbes[max(len(f.failedProbes)+1-maxFailedProbeCount, 0):], probe.Sequence)
	}
	d.retryAt = now.Add(p.getAttemptDelay(probe, probeErrorCount))
}

func (p *Proxy) getDeliveryFault() string {
	if queue := p.outbox.queue; queue.GetIsHeld() {
		return "has billing messages that wait for 'ampgrant billing release', because a restore has brought them back"
	}
	if f := &p.delivery.failing; f.failureCount > 1 || f.failureCount > f.missingCount {
		return f.fault
	}
	return ""
}
