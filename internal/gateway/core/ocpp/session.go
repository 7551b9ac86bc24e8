// Package ocpp holds a gateway's decisions for one OCPP 1.6J or 2.0.1 connection.
// A Session writes each Grant as a charging profile, and reports what the charger
// has accepted as a Status. It answers the charger's other calls itself, or relays
// them to a CSMS whose calls it filters. docs/ocpp.md has the rules O1 to O8.
//
// The package does no I/O and reads no clock. The caller passes in events, calls
// Step after each and at Output.Deadline, and carries out the Output in order. Times
// are read as UTC for the charger's clock, and subtracted for timeouts.
package ocpp

import (
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// ReplyTimeout is the least time without a reply after which the connection is closed (O2).
	ReplyTimeout = 10 * time.Second
	// InitialReplyTimeout suits the longest lease. It applies until the first grant, because
	// a charger that is too slow for it would never get one.
	InitialReplyTimeout = 30 * time.Second
	// MaxMessagesPerSecond and maxBytesPerSecond bound what a peer sends unasked. A
	// charger that empties its queue after an outage waits for each reply.
	MaxMessagesPerSecond = 200
	maxBytesPerSecond    = 2 * MaxMessageBytes
)

// The errors that Output.Failure wraps.
var (
	ErrMalformed           = errors.New("malformed message")
	ErrRateLimit           = errors.New("rate limit exceeded")
	ErrReplyTimeout        = errors.New("the charger has not replied")
	ErrUpstreamUnavailable = errors.New("the CSMS has not replied")
)

// Config describes one connection.
type Config struct {
	Version Version
	// ConnectionID is not 0, and differs from that of the charger's other connections.
	ConnectionID uint64
	// Proxy is nil if the gateway answers the charger's calls itself.
	Proxy *ProxyPolicy
}

// Output is what the caller must do after a Step. It may keep the slices.
type Output struct {
	ToCharger  [][]byte
	ToUpstream [][]byte
	// Status, if not nil, goes to the depot's owner.
	Status *chargerpb.Status
	// Failure, if not nil, ends the session. The caller closes the connection.
	Failure error
	// UpstreamFailure, if not nil, makes the caller close and reopen the connection to the CSMS.
	UpstreamFailure error
	Deadline        time.Time
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct {
	config Config
	output Output

	// outstanding is the CALL whose reply is awaited, or nil. There is only one, so
	// the charger applies profiles in the order in which they are sent (O2).
	outstanding *call
	callCount   uint64
	// background holds the calls that yield to grants and clock readings.
	background []*call
	rate       rateWindow

	grants          grantState
	clock           clockState
	station         station
	proxy           proxyState
	firmwareVersion string

	isStatusDue bool
	statusClock int64
}

// call is a CALL to the charger.
type call struct {
	action  string
	payload jsontext.Value
	// handleReply is nil if the reply does not matter.
	handleReply func(now time.Time, reply Frame)
	// idPrefix starts the message id. It is empty for the connection's own.
	idPrefix   string
	isUpstream bool

	id     string
	sentAt time.Time
}

// NewSession returns the session of a connection that has just been opened.
func NewSession(config Config, now time.Time) *Session {
	return &Session{config: config, clock: clockState{readingDueAt: now.Add(firstReadingDelay)}}
}

// HandleMessage processes a message from the charger without retaining it.
func (s *Session) HandleMessage(now time.Time, message []byte) {
	frame, err := ParseFrame(message)
	switch {
	case s.output.Failure != nil:
	case err != nil:
		s.output.Failure = fmt.Errorf("%w: %w", ErrMalformed, err)
	case frame.Type != TypeCall && s.outstanding != nil && frame.ID == s.outstanding.id:
		answered := s.outstanding
		if s.outstanding = nil; answered.handleReply != nil {
			answered.handleReply(now, frame)
		}
	case !s.rate.admit(now, len(message)):
		s.output.Failure = newRateLimitError()
	case frame.Type == TypeCall:
		s.handleCall(now, frame)
	default:
		s.proxy.handleLateReply(now, frame)
	}
}

// HandleControlFrame counts a WebSocket ping or pong toward the rate limit.
func (s *Session) HandleControlFrame(now time.Time) {
	if !s.rate.admit(now, 0) && s.output.Failure == nil {
		s.output.Failure = newRateLimitError()
	}
}

// Step acts on the events since the last call, and on the timers.
func (s *Session) Step(now time.Time) Output {
	if s.output.Failure == nil {
		s.expireCall(now)
		s.stepProxy(now)
	}
	if s.output.Failure != nil {
		return Output{Failure: s.output.Failure}
	}
	if s.outstanding == nil {
		s.sendNextCall(now)
	}
	// Without an anchor the owner could grant nothing.
	if s.isStatusDue && s.clock.readingCount > 0 {
		s.output.Status, s.isStatusDue = s.buildStatus(now), false
	}
	output := s.output
	output.Deadline, s.output = s.getDeadline(), Output{}
	return output
}

func (s *Session) getDeadline() time.Time {
	deadline := s.clock.readingDueAt
	if s.outstanding != nil {
		deadline = s.getReplyDeadline()
	}
	return s.proxy.limitDeadline(deadline)
}

func (s *Session) getReplyDeadline() time.Time {
	if s.outstanding.isUpstream && s.grants.unsent != nil {
		return s.outstanding.sentAt.Add(upstreamCallPreemption)
	}
	return s.outstanding.sentAt.Add(s.getReplyTimeout())
}

// getReplyTimeout follows the lease. Safety does not depend on it: it frees a connection
// on which a call was lost, early enough for the next one to renew the lease.
func (s *Session) getReplyTimeout() time.Duration {
	switch {
	case s.outstanding.isUpstream:
		return ReplyTimeout
	case s.grants.encoding == nil:
		return InitialReplyTimeout
	}
	return max(ReplyTimeout, s.getReadingPeriod())
}

func (s *Session) expireCall(now time.Time) {
	switch expired := s.outstanding; {
	case expired == nil || now.Before(s.getReplyDeadline()):
	case expired.isUpstream:
		s.outstanding, s.proxy.abandoned = nil, expired
	default:
		s.output.Failure = fmt.Errorf("%w to %s within %v", ErrReplyTimeout, expired.action, s.getReplyTimeout())
	}
}

func (s *Session) sendNextCall(now time.Time) {
	var next *call
	// A steady flow of grants must not keep the reading for their renewal waiting.
	isReadingLate := now.Sub(s.clock.readingDueAt) > maxReadingDelay
	switch {
	case s.grants.unsent != nil && !isReadingLate:
		next = s.takeGrantCall()
	case !now.Before(s.clock.readingDueAt):
		next = s.newReadingCall(now)
	case len(s.background) > 0:
		next, s.background = s.background[0], s.background[1:]
	case len(s.proxy.calls) > 0:
		next, s.proxy.calls = s.proxy.calls[0], s.proxy.calls[1:]
	default:
		return
	}
	if next.idPrefix == "" {
		next.idPrefix = strconv.FormatUint(s.config.ConnectionID, idBase)
	}
	s.callCount++
	next.id, next.sentAt = next.idPrefix+"-"+strconv.FormatUint(s.callCount, idBase), now
	s.outstanding = next
	s.sendToCharger(Frame{Type: TypeCall, ID: next.id, Action: next.action, Payload: next.payload})
}

func (s *Session) sendToCharger(frame Frame) {
	s.output.ToCharger = append(s.output.ToCharger, frame.Encode())
}

// queueTrigger asks the charger for a message. target is empty or further fields.
func (s *Session) queueTrigger(requestedMessage, target string) {
	s.background = append(s.background,
		&call{action: "TriggerMessage", payload: formatPayload(`{"requestedMessage":%q%s}`, requestedMessage, target)})
}

func (s *Session) buildStatus(now time.Time) *chargerpb.Status {
	s.statusClock = max(s.statusClock+1, now.UnixMicro())
	accepted := s.grants.accepted
	status := &chargerpb.Status{
		BootId:       s.config.ConnectionID,
		Clock:        s.statusClock,
		Epoch:        accepted.GetEpoch(),
		Sequence:     accepted.GetSequence(),
		RuleVersion:  accepted.GetRuleVersion(),
		LimitAmps:    accepted.GetLimitAmps(),
		FallbackAmps: accepted.GetFallbackAmps(),
		Ocpp: &chargerpb.OcppStatus{
			Version:            string(s.config.Version),
			ReadingCount:       s.clock.readingCount,
			Anchor:             s.clock.anchor,
			LacksClock:         s.clock.lacksClock,
			ClockOffsetSeconds: s.clock.offsetSeconds,
			FirmwareVersion:    s.firmwareVersion,
			Refusal:            s.grants.refusal,
			ExpiresAt:          accepted.GetExpiresAt(),
			IsSetUp:            s.grants.setup == setupDone,
		},
	}
	s.station.fillStatus(status, s.grants.encoding)
	return status
}

// rateWindow counts a peer's messages in the current second.
type rateWindow struct {
	start        time.Time
	messageCount int
	byteCount    int
}

func (w *rateWindow) admit(now time.Time, byteCount int) bool {
	if now.Sub(w.start) >= time.Second {
		*w = rateWindow{start: now}
	}
	w.messageCount++
	w.byteCount += byteCount
	return w.messageCount <= MaxMessagesPerSecond && w.byteCount <= maxBytesPerSecond
}

func newRateLimitError() error {
	return fmt.Errorf("%w: more than %d messages or %d bytes in a second", ErrRateLimit, MaxMessagesPerSecond, maxBytesPerSecond)
}
