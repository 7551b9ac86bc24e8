package ocpp

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This file decides which of the charger's calls goes to the CSMS next, and what becomes of one on which the CSMS fails.

const (
	// copyRetryDelay is the longest interval at which the gateway repeats a failed call that the charger does not wait for.
	copyRetryDelay = time.Minute
	// maxBlameCount is that at which a status or a heartbeat is discarded.
	maxBlameCount = 3
	// handoverTimeout is how long billing messages wait for the handover, which may show that the CSMS has them already.
	handoverTimeout = 2 * time.Second
	// maxMessageAge is the time for which a message of the charger shows that it still uses the connection.
	maxMessageAge = 2 * time.Second
)

// upstreamFailures is what the CSMS has done with a request instead of accepting it.
type upstreamFailures struct {
	// failedAt is the time of the latest failure. firstErrorAt is that of the first error, or of the second missing reply.
	failedAt, firstErrorAt time.Time
	// errorCode is that of the latest failure, or empty if that had no reply.
	errorCode string
	// blameCount counts the missing replies between which the CSMS has answered other calls.
	blameCount int
	// bootStatus is Pending or Rejected for a boot that the CSMS expects again after bootInterval.
	bootStatus   string
	bootInterval time.Duration
}

// isCalledInvalid is false for the errors that an outage of the CSMS may cause.
func (f *upstreamFailures) isCalledInvalid() bool {
	return strings.HasSuffix(f.errorCode, "Violation")
}

func (r *request) getRetryDelay() time.Duration {
	switch {
	case r.bootStatus != "":
		return r.bootInterval
	case r.isDeferred && r.isTriggeredSample && (r.errorCode != "" || r.blameCount == 0 && !r.firstErrorAt.IsZero()):
		// It was deferred at its first failure.
		return min(max(r.failedAt.Sub(r.firstErrorAt), errorDelay), deferredRetryDelay)
	case r.isDeferred && (r.isOfOtherVersion || !r.firstErrorAt.IsZero()):
		return deferredRetryDelay
	case r.errorCode == "" && r.blameCount == 0:
		return 0
	case !r.isAnswered:
		return errorDelay
	case r.errorCode != "":
		return min(max(r.failedAt.Sub(r.firstErrorAt), errorDelay), copyRetryDelay)
	}
	return copyRetryDelay
}

// selectRequest returns the call to send next, or nil. A boot goes first, and billing messages keep their order.
// Otherwise a call that has failed goes last, so that it cannot block the others.
func (s *Session) selectRequest(now time.Time, isOfOtherVersion bool) (selected *request) {
	p := &s.proxy
	isRegistered := p.findUnacceptedBoot() == nil
	isBillingBlocked := s.grants.encoding == nil && !s.isDue(now, s.openedAt.Add(handoverTimeout))
	for _, r := range p.requests {
		isBlocked := r.isBilling && (isBillingBlocked || p.awaitsEarlierBilling(now, r) || p.awaitsDeferredStart(r)) || !isRegistered && !p.mayPrecedeRegistration(r)
		switch {
		case isBlocked || r.isOfOtherVersion != isOfOtherVersion || !r.failedAt.IsZero() && !s.isDue(now, r.failedAt.Add(r.getRetryDelay())):
		case r.frame.Action == codec.ActionBoot:
			return r
		case selected != nil && selected.isOfTransaction() && r.isBilling && selected.firstErrorAt.IsZero():
		case selected == nil || r.failedAt.Before(selected.failedAt):
			selected = r
		}
	}
	return selected
}

// confirmConnection reports whether a copy may be sent, and otherwise asks for a reading. If the charger has abandoned
// this connection, its next one sends that copy too, or a newer status that this one would overwrite.
func (s *Session) confirmConnection(now time.Time) bool {
	if now.Sub(s.receivedAt) <= maxMessageAge {
		return true
	}
	if p := &s.proxy; !p.checkedAt.After(s.receivedAt) {
		p.checkedAt, s.clock.readingDueAt = now, now
	}
	return false
}

// findUnacceptedBoot returns the boot that the gateway has accepted and the CSMS has not, or nil.
func (p *proxyState) findUnacceptedBoot() *request {
	return p.findRequest(func(r *request) bool { return r.bootStatus != "" })
}

// mayPrecedeRegistration is true for a boot, and for the reports that a CSMS requests before it accepts one.
func (p *proxyState) mayPrecedeRegistration(r *request) bool {
	action := r.frame.Action
	return action == codec.ActionBoot || !r.isBilling && (action == p.triggeredAction || action != "Authorize" && !r.canAnswerLocally())
}

// recordUnacceptedBoot repeats the boot in place of the charger, which has been told Accepted.
func (r *request) recordUnacceptedBoot(now time.Time, reply codec.Frame) {
	result := codec.ParseBootResult(reply.Payload)
	status, intervalSeconds := result.Status, result.IntervalSeconds
	r.upstreamFailures = upstreamFailures{failedAt: now, bootStatus: status, bootInterval: copyRetryDelay}
	if intervalSeconds > 0 {
		r.bootInterval = time.Duration(intervalSeconds) * time.Second
	}
}

// triggerUnacceptedBoot takes a TriggerMessage of the CSMS, and reports whether the gateway carries it out itself.
func (p *proxyState) triggerUnacceptedBoot(trigger codec.Frame) bool {
	var fields struct {
		RequestedMessage string `json:"requestedMessage"`
	}
	boot := p.findUnacceptedBoot()
	if boot == nil || codec.DecodeStrictly(trigger.Payload, &fields) != nil {
		return false
	}
	if p.triggeredAction = fields.RequestedMessage; p.triggeredAction == codec.ActionBoot {
		boot.bootInterval = min(boot.bootInterval, time.Second)
	}
	return p.triggeredAction == codec.ActionBoot
}

// recordMissingReply follows the end of the connection on which the request in flight was sent.
func (s *Session) recordMissingReply() {
	p, r := &s.proxy, s.proxy.inFlight
	if !r.failedAt.IsZero() {
		s.isStatusDue = s.isStatusDue || r.firstErrorAt.IsZero()
		if r.firstErrorAt = cmp.Or(r.firstErrorAt, p.sentAt); p.repliedAt.After(r.failedAt) {
			r.blameCount++
		}
	}
	r.failedAt, r.errorCode = p.sentAt, ""
	switch action := r.frame.Action; {
	case p.isSuperseded(r):
		p.removeRequest(r)
	case r.blameCount >= maxBlameCount && r.isAnswered && r.canAnswerLocally() && action != codec.ActionBoot:
		p.removeRequest(r)
		p.lossWarning, s.isStatusDue = fmt.Sprintf("has given up a %s that the CSMS never answers", action), true
	case r.isBilling:
		s.deferIfRejected(r)
	}
}

func (p *proxyState) isSuperseded(older *request) bool {
	return slices.ContainsFunc(p.requests[slices.Index(p.requests, older)+1:], func(r *request) bool { return r.supersedes(older) })
}

// recordError keeps the request, because the charger may not repeat it.
func (s *Session) recordError(now time.Time, r *request, errorCode string) {
	s.isStatusDue = s.isStatusDue || r.errorCode != errorCode
	r.failedAt, r.firstErrorAt, r.errorCode = now, cmp.Or(r.firstErrorAt, now), cmp.Or(errorCode, "GenericError")
}

func (s *Session) warnOfRejection(r *request, reply codec.Frame) {
	s.proxy.lossWarning, s.isStatusDue = fmt.Sprintf("has given up a %s that the CSMS answers with %s", r.frame.Action, reply.ErrorCode), true
}

// blocksBilling reports whether later billing messages must wait for r.
func (r *request) blocksBilling() bool {
	return r.isBilling && !r.isDeferred && !r.isOvertaken && r.isOfTransaction()
}

// holdsUpBilling reports whether the CSMS is down, or has yet to take a billing message that the gateway has answered in an outage.
func (p *proxyState) holdsUpBilling() bool {
	return p.state == upstreamDown || p.findRequest(func(r *request) bool { return r.isOnlyCopy && r.blocksBilling() }) != nil
}

func (r *request) isOfTransaction() bool {
	return r.importance >= importanceOfSample
}

// handleNotificationError recognizes a notification that the charger repeats after an error. It is in the billing queue, where the
// raised attempts apply too. So it becomes a billing message, or reply becomes a result if the CSMS lacks its action.
func (s *Session) handleNotificationError(r *request, reply *codec.Frame) {
	p := &s.proxy
	if r.canAnswerLocally() || !s.config.Version.HasEmptyResult(r.frame.Action) {
		return
	}
	switch {
	case r.digest != p.rejectedDigest:
		p.rejectedDigest = r.digest
	case reply.IsUnsupported():
		s.warnOfRejection(r, *reply)
		*reply = codec.NewResult("", codec.EmptyPayload)
	default:
		r.isBilling = true
	}
}

// getFault says what keeps the charger's calls from a CSMS that is up, or returns "".
func (p *proxyState) getFault() string {
	for _, r := range p.requests {
		switch {
		case p.refusal != "" || r.isDeferred:
		case r.bootStatus != "":
			return fmt.Sprintf("has a %s that the CSMS answers with %s, so its other messages wait", codec.ActionBoot, r.bootStatus)
		case r.errorCode != "" && (!r.isBilling || r.isOvertaken):
			return fmt.Sprintf("repeats a %s that the CSMS answers with an error", r.frame.Action)
		case r.errorCode != "":
			return fmt.Sprintf("repeats a %s that the CSMS answers with an error, so its later billing messages wait", r.frame.Action)
		case !r.firstErrorAt.IsZero():
			return fmt.Sprintf("repeats a %s that the CSMS does not answer", r.frame.Action)
		}
	}
	return p.refusal
}
