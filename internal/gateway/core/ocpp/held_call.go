package ocpp

import (
	"bytes"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
)

// A charger deletes a transaction's message once it has the result. So a message that changes the sessions of the
// handover gets its result only when the store has that handover. Until then the charger repeats it to any gateway.

// relayDelay bounds the time for which such a message is kept from the CSMS. A repetition within it is no duplicate there.
const relayDelay = time.Second

// maxOptionalHold is how long a queued sample waits for the owner to have its energy. It never blocks the queue.
const maxOptionalHold = 100 * time.Millisecond

// heldCall is a message that waits for the store.
type heldCall struct {
	// frame and receivedAt are those of its latest repetition.
	frame          codec.Frame
	receivedAt     time.Time
	origin         csms.CallOrigin
	storageRequest uint64
	// isDispatched is set once it has been passed to whoever answers it. result is that answer, or nil.
	isDispatched bool
	result       *codec.Frame
	// hasFailed is set from an error until the charger repeats the message.
	hasFailed bool
	// blocksQueue is set once it has waited for csms.ErrorDelay.
	blocksQueue bool
	// isOptional is set if it changes no handover, and waits only so that the next message does not supersede its Status.
	isOptional bool
}

// holdRepetition reports whether frame repeats the held call, which it then replaces.
func (s *Session) holdRepetition(now time.Time, frame codec.Frame) bool {
	held := s.held
	if held == nil || held.frame.Action != frame.Action || !bytes.Equal(held.frame.Payload, frame.Payload) {
		return false
	}
	held.frame, held.receivedAt, held.hasFailed = frame, now, false
	if held.isDispatched && held.result == nil {
		s.dispatchCall(now, frame, held.origin)
	}
	return true
}

// passHeldCall keeps the order of the calls for the CSMS. With isSuperseded, the charger has gone on to its next transaction message.
func (s *Session) passHeldCall(now time.Time, isSuperseded bool) {
	switch held := s.held; {
	case held == nil:
	case !isSuperseded:
		s.dispatchHeldCall(now, held)
	case held.hasFailed:
		s.held = nil
		s.recordDroppedMessage()
	default:
		s.releaseHeldCall(now)
	}
}

func (s *Session) dispatchHeldCall(now time.Time, held *heldCall) {
	if !held.isDispatched {
		held.isDispatched = true
		s.dispatchCall(now, held.frame, held.origin)
	}
}

// withholdReply reports whether reply is the result of the held call, which it then keeps.
func (s *Session) withholdReply(reply codec.Frame) bool {
	held := s.held
	if held == nil || held.frame.ID != reply.ID {
		return false
	}
	if held.hasFailed = reply.Type != codec.TypeResult; !held.hasFailed {
		held.result = &reply
	}
	return !held.hasFailed
}

func (s *Session) releaseHeldCall(now time.Time) {
	held := s.held
	s.held = nil
	if held.result != nil {
		s.replyToCharger(now, held.frame.Action, codec.NewResult(held.frame.ID, held.result.Payload))
	}
	s.dispatchHeldCall(now, held)
}

func (s *Session) stepHeldCall(now time.Time) {
	held := s.held
	if held == nil {
		return
	}
	hasWaited := func(delay time.Duration) bool { return s.isDue(now, held.receivedAt.Add(delay)) }
	// The stop of a charger that follows no limit needs the transaction's id, and must see the next start (O11).
	if s.awaitStorage(now, &held.storageRequest) || held.isOptional && hasWaited(maxOptionalHold) || s.admission.refusesTransactions && (held.isDispatched || hasWaited(relayDelay)) {
		if !held.hasFailed || held.result == nil {
			s.releaseHeldCall(now)
		}
		return
	}
	if !held.isDispatched && hasWaited(relayDelay) {
		s.dispatchHeldCall(now, held)
	}
	if held.hasFailed || !hasWaited(csms.ErrorDelay) {
		return
	}
	// After an error, a stop would have to wait for the charger's next attempt.
	mayNeedStop := !s.grants.highest.GetOcpp().GetEarnsTrust() && !s.grants.highest.GetOcpp().GetRequiresGuard()
	switch held.blocksQueue = true; {
	case held.result == nil: // The proxy has the same timeouts.
	case s.retries.isReliable() && !mayNeedStop:
		held.hasFailed = true
		s.sendToCharger(codec.NewError(held.frame.ID, "InternalError", ErrNotStored.Error()))
	case hasWaited(csms.HoldTimeout):
		s.output.Failure = fmt.Errorf("%w: %s has waited for %v", ErrNotStored, held.frame.Action, csms.HoldTimeout)
	}
}

func (s *Session) isHoldingCall() bool {
	return s.held != nil && s.held.blocksQueue
}

// getHoldFault returns "" unless the store is the reason for which a message stays in the charger.
func (s *Session) getHoldFault() string {
	if !s.isHoldingCall() || s.storage.receipt >= s.held.storageRequest {
		return ""
	}
	return fmt.Sprintf("keeps its transaction messages, because the store has not saved its %s", s.held.frame.Action)
}
