// Package csms holds a gateway's decisions about one charger's traffic with its CSMS.
//
// A Proxy relays the charger's calls while the CSMS answers them. Otherwise it commits each billing
// message to the outbox before it answers the charger, and delivers the outbox's messages in order.
// A Proxy without a charger does only the latter. A Policy filters the calls in the other direction.
//
// The package does no I/O and reads no clock. The caller passes in events, calls Step
// after each and at Output.Deadline, and carries out the Output.
package csms

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

const (
	// HoldTimeout is how long a call waits if it can get neither a result nor an error. Most chargers
	// count a timeout, typically of 30 s or more, as a failed attempt, but not a disconnect. So the gateway closes the
	// connection first. It avoids the usual timeouts, such as MicroOcpp's 20 s for Authorize, at which the next call would be lost.
	HoldTimeout = 17 * time.Second
	// ErrorDelay precedes an error of the gateway. It paces a charger that repeats a call at once.
	ErrorDelay = 3 * time.Second
	// MaxQueuedCalls bounds the calls that wait in each direction. A station has a
	// status for each connector, and otherwise one call at a time.
	MaxQueuedCalls = 64
	// maxQueuedBytes admits one call of the largest size, and small ones beside it.
	maxQueuedBytes = codec.MaxMessageBytes + 64<<10
)

// The errors that Output.Failure and Output.LinkFailure wrap.
var (
	ErrUnavailable = errors.New("the CSMS has not replied")
	ErrOverflow    = errors.New("too many calls await the CSMS")
	// ErrVersionSwitch asks for the next connection without a delay.
	ErrVersionSwitch = errors.New("the next message needs another OCPP version")
)

// Config describes a charger's connection.
type Config struct {
	Version codec.Version
	// ConnectionID differs from that of the charger's other connections.
	ConnectionID uint64
	History      History
}

// History is what a gateway keeps in memory for the charger's next connection. It is comparable.
type History struct {
	// lastResult answers a repetition of the billing message with lastDigest, whose result may have missed the charger.
	lastDigest, lastResult string
	// unansweredDigest is that of the latest direct relay without a result, or empty.
	unansweredDigest string
	// dropped is nil unless the charger has given up messages that neither the CSMS nor the outbox could take.
	dropped *[]*entry
	// relayedCopies is nil unless the outbox has yet to list some.
	relayedCopies *[]*wire.BillingMessage
}

// Conditions is what the session knows of the charger.
type Conditions struct {
	// IsUrgent is set while a stop may wait for a call in the charger's queue.
	IsUrgent bool
	// RepeatsAfterErrors is set if the charger's settings make it repeat a billing message for a day.
	RepeatsAfterErrors bool
	// AcceptsAnyIDTagOffline is set if the charger would authorize every driver without a connection.
	AcceptsAnyIDTagOffline bool
}

// Reply answers a call of the charger.
type Reply struct {
	Action string
	Frame  codec.Frame
}

// Output is what the caller must do after a Step. It may keep the slices.
type Output struct {
	Replies []Reply
	ToCSMS  [][]byte
	// Command, if not nil, lacks the charger's id and the claim. HandleCommandResult must follow it.
	Command *wire.BillingCommand
	// Failure, if not nil, makes the caller close the charger's connection.
	Failure error
	// LinkFailure, if not nil, makes the caller close and reopen the connection to the CSMS.
	LinkFailure error
	// Deadline is zero if only an event can change anything.
	Deadline time.Time
}

type role int

const (
	// roleAttached serves a connected charger.
	roleAttached role = iota
	// roleClosing has lost its charger, and only finishes what has been sent.
	roleClosing
	// roleForwarder delivers the outbox's messages of a charger that is not connected.
	roleForwarder
)

// Proxy is the state of one charger's traffic. It is not safe for concurrent use.
type Proxy struct {
	config     Config
	role       role
	conditions Conditions
	timer      timer.Timer
	output     Output

	link     link
	requests requestQueue
	billing  billingQueue
	outbox   outbox
	delivery delivery
	// refusedIDs are the refusals of this connection, which the outbox may lack.
	refusedIDs []string
	// lossWarning names the latest call that was given up, or is empty.
	lossWarning string
}

// NewProxy returns the proxy of a charger that has just connected.
func NewProxy(config Config) *Proxy {
	p := &Proxy{config: config, link: link{version: config.Version}, outbox: outbox{needsClaim: true}}
	p.billing.lastDigest, p.billing.lastResult = config.History.lastDigest, config.History.lastResult
	if copies := config.History.relayedCopies; copies != nil {
		p.outbox.relayedCopies = slices.Clone(*copies)
	}
	if dropped := config.History.dropped; dropped != nil {
		for _, earlier := range *dropped {
			p.billing.entries = append(p.billing.entries, &entry{
				message: earlier.message.CloneVT(), state: entryDropped, isTransactional: earlier.isTransactional, isMalformed: earlier.isMalformed, needsOutbox: true, appendCount: 1,
			})
		}
	}
	return p
}

// NewForwarder returns a proxy that delivers the messages of queue, which the caller has claimed.
func NewForwarder(queue *wire.BillingQueue) *Proxy {
	p := &Proxy{role: roleForwarder, link: link{state: linkDown}}
	p.outbox.setQueue(queue)
	return p
}

// CallOrigin is what the session knows of a call of the charger.
type CallOrigin struct {
	// IsTriggered is set for a sample that the charger may not repeat.
	IsTriggered bool
	// MayPrecedeConnection is set unless its timestamp shows that no earlier connection can have carried it.
	MayPrecedeConnection bool
}

// HandleCall takes a CALL of the charger, whose payload may not be JSON.
func (p *Proxy) HandleCall(now time.Time, frame codec.Frame, origin CallOrigin) {
	p.outbox.renewClaim()
	// A CSMS may ask for reports before it accepts a boot, and takes nothing from the outbox until then.
	switch isMalformed := !codec.IsPayload(frame.Payload); {
	case IsBilling(p.config.Version, frame) && (isMalformed || p.isRegistered() || IsTransactional(frame)):
		p.addEntry(now, frame, isMalformed, origin)
	case isMalformed: // No CSMS could read it, and an error would make the charger repeat it.
		p.reply(frame.Action, p.config.Version.NewStandaloneReply(frame))
	default:
		p.addRequest(now, frame)
	}
	p.trimAbandoned()
	count, byteCount := len(p.requests.pending), 0
	for _, r := range p.requests.pending {
		byteCount += len(r.frame.Payload)
	}
	for _, e := range p.billing.entries {
		if !e.isAbandoned() {
			count, byteCount = count+1, byteCount+len(e.message.Payload)
		}
	}
	if count > MaxQueuedCalls || byteCount > maxQueuedBytes {
		p.output.Failure = fmt.Errorf("%w: %d calls of %d bytes", ErrOverflow, count, byteCount)
	}
}

// Detach follows the end of the charger's connection, or ends a forwarder. The proxy then only records what it has sent.
func (p *Proxy) Detach() {
	p.role, p.requests.pending = roleClosing, nil
	if a := p.delivery.attempt; a != nil && a.isWaiting() {
		a.outcome = &wire.FinishBillingAttempt{Sequence: a.message.Sequence, Outcome: outcomeNotSent}
	}
	// The charger repeats the others.
	p.billing.entries = slices.DeleteFunc(p.billing.entries, func(e *entry) bool { return !e.mayBeStored() || e.sent == nil })
}

// GetHistory returns Config.History for the charger's next connection.
func (p *Proxy) GetHistory() History {
	history := History{lastDigest: p.billing.lastDigest, lastResult: p.billing.lastResult}
	for _, e := range p.billing.entries {
		if e.state != entryAnswered && (e.message.IsPossiblyDuplicated || e.sent != nil && e.sent.outcome == nil) {
			history.unansweredDigest = string(e.message.Digest)
		}
	}
	dropped := slices.DeleteFunc(slices.Clone(p.billing.entries), func(e *entry) bool { return e.state != entryDropped })
	if len(dropped) > 0 {
		history.dropped = &dropped
	}
	if len(p.outbox.relayedCopies) > 0 {
		history.relayedCopies = new(slices.Clone(p.outbox.relayedCopies))
	}
	return history
}

// IsFinished reports whether a proxy without a charger has nothing left to do.
func (p *Proxy) IsFinished() bool {
	isIdle := p.outbox.command == nil && p.delivery.attempt == nil && p.link.flight == nil
	switch {
	case p.role == roleAttached || !isIdle:
		return false
	case p.role == roleClosing:
		return p.outbox.queue == nil || len(p.delivery.early)+len(p.billing.entries) == 0
	}
	return !p.outbox.hasDeliverable() && !p.outbox.needsClaim
}

// Step acts on the events since the last call, and on the timers.
func (p *Proxy) Step(now time.Time, conditions Conditions) Output {
	p.conditions = conditions
	p.expireFlight(now)
	p.answerRequests(now)
	p.stepEntries(now)
	p.stepFirstDial(now)
	p.sendNextCall(now)
	p.sendNextCommand(now)
	p.switchVersion()
	output := p.output
	p.output, output.Deadline = Output{}, p.timer.TakeDeadline()
	return output
}

func (p *Proxy) reply(action string, frame codec.Frame) {
	p.output.Replies = append(p.output.Replies, Reply{action, frame})
}

// GetFault says what keeps the charger's calls from a CSMS that is up, or in the charger. It returns "" otherwise.
func (p *Proxy) GetFault() string {
	for _, fault := range []string{p.link.refusal, p.requests.getFault(), p.getHoldFault(), p.getDeliveryFault()} {
		if fault != "" {
			return fault
		}
	}
	return ""
}

// GetWarning names the calls that the CSMS will not get by themselves, or returns "".
func (p *Proxy) GetWarning() string {
	if count := p.outbox.queue.GetRejectedCount(); count > 0 {
		return fmt.Sprintf("has billing messages that the CSMS has rejected (%d); see 'ampgrant billing list'", count)
	}
	return p.lossWarning
}
