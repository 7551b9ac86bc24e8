package ocpp

import (
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	// upstreamCallPreemption is how long a grant waits for the reply to a call of the
	// CSMS, which then counts as timed out. Its reply is still relayed.
	upstreamCallPreemption = 500 * time.Millisecond
	// upstreamReplyTimeout is how long a call that the gateway can answer waits for the CSMS.
	upstreamReplyTimeout = 5 * time.Second
	// HoldTimeout is how long any other call waits. A charger drops a billing message
	// after a few timeouts, typically of 30 s or more, but keeps it while it is
	// disconnected. So the gateway closes the connection first, and the charger's next
	// one renews the lease.
	HoldTimeout = 20 * time.Second
	// maxQueuedCalls bounds the calls that wait in each direction. A station has a
	// status for each connector, and otherwise one call at a time.
	maxQueuedCalls = 64
)

type upstreamState int

const (
	upstreamConnecting upstreamState = iota
	upstreamOpen
	upstreamDown
)

// proxyState follows the calls between a charger and its CSMS.
type proxyState struct {
	state upstreamState
	// generation counts the connections to the CSMS. A reply goes only to that of its call.
	generation int
	rate       rateWindow
	// requests holds the charger's calls that the CSMS has not answered, oldest first.
	// Only the first is in flight.
	requests []*request
	// calls holds the CSMS's calls that have not been sent.
	calls []*call
	// abandoned is the latest call of the CSMS that timed out.
	abandoned *call
}

// request is a CALL of the charger.
type request struct {
	frame      Frame
	receivedAt time.Time
	// sentAt is zero until it is sent on the current connection to the CSMS.
	sentAt time.Time
	// isAnswered is set if the gateway has answered. The CSMS is still to learn of it.
	isAnswered bool
}

// canAnswerLocally is true for the calls without which a charger stops working, and
// of which only the latest matters to the CSMS.
func (r *request) canAnswerLocally() bool {
	return slices.Contains([]string{"BootNotification", "Heartbeat", "StatusNotification"}, r.frame.Action)
}

// supersedes reports whether the CSMS needs no older once it has r.
func (r *request) supersedes(older *request) bool {
	type subject struct {
		ConnectorID int32 `json:"connectorId"`
		EVSEID      int32 `json:"evseId"`
	}
	var own, other subject
	return older.isAnswered && older.sentAt.IsZero() && older.frame.Action == r.frame.Action &&
		json.Unmarshal(r.frame.Payload, &own) == nil && json.Unmarshal(older.frame.Payload, &other) == nil && own == other
}

// HandleUpstreamState records that the connection to the CSMS has been opened, or
// has ended or failed to open. The calls that the CSMS has not answered are sent again.
func (s *Session) HandleUpstreamState(isOpen bool) {
	p := &s.proxy
	if p.state = upstreamDown; isOpen {
		p.state = upstreamOpen
	}
	p.generation++
	p.calls = nil
	for _, pending := range p.requests {
		pending.sentAt = time.Time{}
	}
}

// HandleUpstreamMessage processes a message from the CSMS without retaining it.
func (s *Session) HandleUpstreamMessage(now time.Time, message []byte) {
	p := &s.proxy
	frame, err := ParseFrame(message)
	switch {
	case p.state != upstreamOpen:
	case err != nil:
		s.failUpstream(fmt.Errorf("%w: %w", ErrMalformed, err))
	case frame.Type != TypeCall && len(p.requests) > 0 && frame.ID == p.requests[0].frame.ID:
		answered := p.requests[0]
		if p.requests = p.requests[1:]; !answered.isAnswered {
			s.replyToCharger(now, answered.frame.Action, frame)
		}
	case !p.rate.admit(now, len(message)) || len(p.calls) >= maxQueuedCalls:
		s.failUpstream(newRateLimitError())
	case frame.Type == TypeCall:
		s.filterUpstreamCall(frame)
	}
}

func (s *Session) failUpstream(cause error) {
	s.output.UpstreamFailure, s.output.ToUpstream = cause, nil
	s.HandleUpstreamState(false)
}

func (s *Session) queueForUpstream(now time.Time, frame Frame) {
	p := &s.proxy
	added := &request{frame: frame, receivedAt: now}
	p.requests = append(slices.DeleteFunc(p.requests, added.supersedes), added)
	byteCount := 0
	for _, pending := range p.requests {
		byteCount += len(pending.frame.Payload)
	}
	if len(p.requests) > maxQueuedCalls || byteCount > maxBytesPerSecond {
		s.output.Failure = fmt.Errorf("%w: %d calls of %d bytes await the CSMS", ErrRateLimit, len(p.requests), byteCount)
	}
}

func (s *Session) stepProxy(now time.Time) {
	p := &s.proxy
	for _, pending := range p.requests {
		switch {
		case pending.isAnswered:
		case !pending.canAnswerLocally():
			if now.Sub(pending.receivedAt) >= HoldTimeout {
				s.output.Failure = fmt.Errorf("%w to %s within %v", ErrUpstreamUnavailable, pending.frame.Action, HoldTimeout)
			}
		case p.state == upstreamDown || now.Sub(pending.receivedAt) >= upstreamReplyTimeout:
			pending.isAnswered = true
			s.replyToCharger(now, pending.frame.Action, getStandaloneReply(s.config.Version, pending.frame))
		}
	}
	if len(p.requests) == 0 || p.state != upstreamOpen {
		return
	}
	if first := p.requests[0]; first.sentAt.IsZero() {
		first.sentAt = now
		s.sendToUpstream(first.frame)
	} else if now.Sub(first.sentAt) >= HoldTimeout {
		s.failUpstream(fmt.Errorf("%w to %s within %v", ErrUpstreamUnavailable, first.frame.Action, HoldTimeout))
	}
}

// limitDeadline returns the earlier of deadline and the next timeout of stepProxy.
func (p *proxyState) limitDeadline(deadline time.Time) time.Time {
	limit := func(timeout time.Time) {
		if timeout.Before(deadline) {
			deadline = timeout
		}
	}
	for _, pending := range p.requests {
		if !pending.sentAt.IsZero() {
			limit(pending.sentAt.Add(HoldTimeout))
		}
		switch {
		case pending.isAnswered:
		case pending.canAnswerLocally():
			limit(pending.receivedAt.Add(upstreamReplyTimeout))
		default:
			limit(pending.receivedAt.Add(HoldTimeout))
		}
	}
	return deadline
}

func (s *Session) sendToUpstream(frame Frame) {
	s.output.ToUpstream = append(s.output.ToUpstream, frame.Encode())
}

// relayUpstreamCall queues a call of the CSMS under one of the session's own message
// ids. With the CSMS's id, its late reply could pass for the acceptance of a grant.
func (s *Session) relayUpstreamCall(action string, payload []byte, handleReply func(Frame)) {
	generation := s.proxy.generation
	s.proxy.calls = append(s.proxy.calls, &call{action: action, payload: payload, isUpstream: true, handleReply: func(_ time.Time, reply Frame) {
		if generation == s.proxy.generation {
			handleReply(reply)
		}
	}})
}

func (p *proxyState) handleLateReply(now time.Time, reply Frame) {
	if late := p.abandoned; late != nil && late.id == reply.ID {
		p.abandoned = nil
		late.handleReply(now, reply)
	}
}
