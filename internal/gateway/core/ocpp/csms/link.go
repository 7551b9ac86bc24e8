package csms

import (
	"fmt"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// billingReplyTimeout is generous, because each repetition after it may be a duplicate.
	billingReplyTimeout = 30 * time.Second
	// claimTimeout bounds the delay of the first dial while the outbox does not answer, or a call needs the CSMS.
	claimTimeout = 2 * time.Second
)

type linkState int

const (
	linkConnecting linkState = iota
	linkOpen
	linkDown
)

// link is the connection to the CSMS, on which one call is outstanding at a time.
type link struct {
	state linkState
	// version is that of the latest dial.
	version codec.Version
	// mayDial is set by stepFirstDial, which has waited since createdAt.
	mayDial   bool
	createdAt time.Time
	// generation counts the changes of state.
	generation int
	// flight is the outstanding call, or nil.
	flight *flight
	// isUnresponsive is set from a timeout until the next reply.
	isUnresponsive bool
	// needsHeartbeat is set from a missing reply until the next one. A Heartbeat then precedes
	// the next billing message, so that a CSMS that answers nothing gets no duplicates.
	needsHeartbeat bool
	ownIDCount     uint64
	// refusal says why no connection can be opened although the CSMS is up, or is empty.
	refusal string
	// isVersionRefused is set if that concerns the charger's version. The CSMS may still take messages of the other.
	isVersionRefused bool
}

type flight struct {
	id, action string
	expiresAt  time.Time
	// finish gets nil if the connection ends first.
	finish func(now time.Time, reply *codec.Frame)
}

// GetDialVersion returns the version that the next connection to the CSMS needs, or "" if none is needed yet.
func (p *Proxy) GetDialVersion() codec.Version {
	if a := p.delivery.attempt; a != nil && a.isWaiting() {
		return codec.Version(a.message.OcppVersion)
	}
	if p.role == roleAttached && p.link.mayDial {
		return p.config.Version
	}
	return ""
}

// stepFirstDial lets the queue's previous holder finish its attempt. A CSMS keeps one connection for each charger, so a dial would cause a duplicate.
func (p *Proxy) stepFirstDial(now time.Time) {
	l := &p.link
	if l.mayDial || p.role != roleAttached {
		return
	}
	if l.createdAt.IsZero() {
		l.createdAt = now
	}
	timeout := billingReplyTimeout
	if p.outbox.queue == nil || p.HasQuestion() {
		timeout = claimTimeout
	}
	l.mayDial = p.KnowsQueue() || p.timer.IsDue(now, l.createdAt.Add(timeout))
}

// HandleLinkOpen follows a dial that has agreed on version.
func (p *Proxy) HandleLinkOpen(version codec.Version) {
	l := &p.link
	l.state, l.version = linkOpen, version
	if version == p.config.Version {
		l.refusal, l.isVersionRefused = "", false
	}
	l.generation++
	if p.role == roleAttached {
		p.outbox.renewClaim()
	}
}

// HandleLinkDown follows the end of a connection.
func (p *Proxy) HandleLinkDown(now time.Time) {
	l := &p.link
	if l.state == linkOpen {
		p.abandonAttempt(now, DialFailure{Version: l.version})
	}
	l.state = linkDown
	l.generation++
	if lost := l.flight; lost != nil {
		l.flight, l.needsHeartbeat = nil, true
		lost.finish(now, nil)
	}
	p.requests.removeSuperseded()
}

// DialFailure is why a connection could not be opened.
type DialFailure struct {
	// Version is the one that GetDialVersion had returned.
	Version codec.Version
	// IsVersionRefused is set if the CSMS does not speak that version.
	IsVersionRefused bool
	// Refusal describes another failed handshake with a CSMS that is up, or is empty.
	Refusal string
}

// HandleDialFailure follows a dial that has failed.
func (p *Proxy) HandleDialFailure(now time.Time, failure DialFailure) {
	p.HandleLinkDown(now)
	p.abandonAttempt(now, failure)
	switch {
	case failure.Version != p.config.Version:
	case failure.IsVersionRefused:
		p.link.isVersionRefused = true
		p.link.refusal = fmt.Sprintf("speaks %s, which the CSMS refuses, so nothing is relayed", failure.Version)
	case failure.Refusal != "":
		p.link.refusal = fmt.Sprintf("has no connection to the CSMS (%.200s), so nothing is relayed", codec.RemoveControlCharacters(failure.Refusal))
	}
}

// FailLink makes the caller close and reopen the connection to the CSMS.
func (p *Proxy) FailLink(now time.Time, cause error) {
	p.output.LinkFailure, p.output.ToCSMS = cause, nil
	p.HandleLinkDown(now)
}

// GetLinkGeneration returns a number that differs for each connection, because a reply goes only to that of its call.
func (p *Proxy) GetLinkGeneration() int {
	return p.link.generation
}

// HandleMessage takes a message of the CSMS without retaining it. Unless that answers the outstanding
// call, it returns isUnsolicited, and a frame of TypeCall if the charger is to get one.
func (p *Proxy) HandleMessage(now time.Time, message []byte) (call codec.Frame, isUnsolicited bool) {
	l := &p.link
	frame, err := codec.ParseFrame(message)
	switch answered := l.flight; {
	case l.state != linkOpen:
	case err != nil:
		reply, isUnknown := l.version.ParseUnknownType(message)
		if !isUnknown {
			p.FailLink(now, fmt.Errorf("%w: %w", codec.ErrMalformed, err))
		} else if reply != nil {
			p.SendReply(*reply)
		}
		return codec.Frame{}, isUnknown
	case frame.Type != codec.TypeCall && answered != nil && frame.ID == answered.id:
		l.flight, l.isUnresponsive, l.needsHeartbeat = nil, false, false
		frame.ErrorCode = codec.RemoveControlCharacters(frame.ErrorCode)
		answered.finish(now, &frame)
	case frame.Type == codec.TypeCall && (p.role != roleAttached || l.version != p.config.Version):
		p.SendReply(codec.NewError(frame.ID, "InternalError", "this connection only delivers billing messages, and does not reach the charger; repeat the call"))
		return codec.Frame{}, true
	default:
		return frame, true
	}
	return codec.Frame{}, false
}

// SendReply answers a call of the CSMS.
func (p *Proxy) SendReply(reply codec.Frame) {
	p.output.ToCSMS = append(p.output.ToCSMS, reply.Encode())
}

// isFailing reports whether the charger's calls should not wait for the CSMS.
func (p *Proxy) isFailing() bool {
	l := &p.link
	return l.state == linkDown || l.version != p.config.Version || l.isUnresponsive || p.requests.findUnacceptedBoot() != nil
}

func (p *Proxy) expireFlight(now time.Time) {
	if f := p.link.flight; f != nil && p.timer.IsDue(now, f.expiresAt) {
		p.FailLink(now, fmt.Errorf("%w to %s in time", ErrUnavailable, f.action))
		p.link.isUnresponsive = true
	}
}

// sendNextCall prefers the calls for which the charger may be waiting.
func (p *Proxy) sendNextCall(now time.Time) {
	l := &p.link
	if l.state != linkOpen || l.flight != nil {
		return
	}
	var next *request
	if l.version == p.config.Version {
		next = p.selectRequest(now)
	}
	direct, a := p.selectEntry(now), p.delivery.attempt
	hasBilling := direct != nil || a != nil && a.isWaiting() && codec.Version(a.message.OcppVersion) == l.version && p.isRegistered()
	switch {
	case next != nil && (direct == nil || next.frame.Action == codec.ActionBoot || !direct.receivedAt.Before(next.receivedAt)):
		p.sendRequest(now, next)
	case l.needsHeartbeat && (hasBilling || p.outbox.hasDeliverable() && p.isRegistered()) && p.role != roleClosing:
		p.sendCall(now, codec.Frame{ID: p.newMessageID(), Action: codec.ActionHeartbeat, Payload: codec.EmptyPayload}, HoldTimeout, func(time.Time, *codec.Frame) {})
	case direct != nil:
		p.sendEntry(now, direct)
	case hasBilling:
		p.sendAttempt(now)
	}
}

func (p *Proxy) sendCall(now time.Time, frame codec.Frame, timeout time.Duration, finish func(now time.Time, reply *codec.Frame)) {
	frame.Type = codec.TypeCall
	p.link.flight = &flight{id: frame.ID, action: frame.Action, expiresAt: now.Add(timeout), finish: finish}
	p.output.ToCSMS = append(p.output.ToCSMS, frame.Encode())
	p.timer.Schedule(p.link.flight.expiresAt)
}

func (p *Proxy) newMessageID() string {
	p.link.ownIDCount++
	return "gw-" + strconv.FormatUint(p.config.ConnectionID, 36) + "-" + strconv.FormatUint(p.link.ownIDCount, 36)
}

// switchVersion ends an idle connection whose version is not the one that is needed. Nothing is translated, so a
// message from before a change of the charger's version needs a connection of its own.
func (p *Proxy) switchVersion() {
	l, version := &p.link, p.GetDialVersion()
	isBetweenMessages := p.delivery.attempt == nil && p.outbox.command.GetBeginAttempt() != nil || p.outbox.command.GetFinishAttempt() != nil
	if l.state == linkOpen && l.flight == nil && version != "" && version != l.version && !isBetweenMessages && len(p.output.ToCSMS) == 0 {
		p.output.LinkFailure, l.state = ErrVersionSwitch, linkDown
		l.generation++
	}
}
