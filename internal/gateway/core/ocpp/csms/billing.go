package csms

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// This file follows a billing message until the CSMS or the outbox has it. Only then does the charger get a result.

const (
	// relayTimeout is how long a billing message waits for the CSMS before it goes to the outbox.
	relayTimeout = 2 * time.Second
	// urgentRelayTimeout replaces it, and reportTimeout, while a stop may wait for the charger's next call.
	urgentRelayTimeout = 250 * time.Millisecond
	// maxResultBytes bounds the result that is kept for a repetition.
	maxResultBytes = 4 << 10
	// maxAbandonedCount bounds the entries for which isAbandoned holds.
	maxAbandonedCount = 4 * MaxQueuedCalls
	// minRepetitionDelay is below the time for which any charger awaits a result.
	minRepetitionDelay = 5 * time.Second
	// maxNotificationCount bounds the notifications of that time to which a new one is compared.
	maxNotificationCount = 16
)

type entryState int

const (
	// entryAwaited has a call for which the charger waits.
	entryAwaited entryState = iota
	// entryFailed has had an error, after which the charger repeats it.
	entryFailed
	// entryDropped is one that the charger will not repeat, although it has had no result.
	entryDropped
	// entryAnswered needs nothing more for the charger.
	entryAnswered
)

// entry is a billing message that is not known to be in the outbox.
type entry struct {
	message *wire.BillingMessage
	state   entryState
	// replyID and receivedAt are those of its latest repetition.
	replyID    string
	receivedAt time.Time
	// notificationDigest is that of newMessage.
	notificationDigest string
	// isTriggered is set for a sample that the charger may not repeat, until it has done so.
	isTriggered     bool
	isTransactional bool
	// isMalformed is set if the payload is not JSON. The outbox then keeps it as a rejected message.
	isMalformed bool
	needsOutbox bool
	// appendCount counts the appends that may have taken effect. After one, the entry stays until one has certainly done so.
	appendCount int
	// sent is its latest transmission, or nil. After a failure it is not sent again before retryAt.
	sent    *transmission
	retryAt time.Time
	// errorCount counts the CSMS's errors.
	errorCount uint32
}

func (e *entry) mayBeStored() bool {
	return e.appendCount > 0
}

// notification is a billing message without a transaction that has had its result.
type notification struct {
	digest     string
	receivedAt time.Time
}

type billingQueue struct {
	// entries and notifications are in the order of arrival.
	entries       []*entry
	notifications []notification
	// These two are as in History.
	lastDigest, lastResult string
	// isHolding is set from the time at which a billing message has to stay in the charger until one gets a result.
	isHolding bool
	// hasDropped is set once the charger has given up a message after an error, whatever its settings say.
	hasDropped bool
}

// IsTransactional reports whether frame belongs to a transaction, so that the charger keeps it in its billing queue.
func IsTransactional(frame codec.Frame) bool {
	switch frame.Action {
	case codec.ActionStartTransaction, codec.ActionStopTransaction, codec.ActionTransactionEvent:
		return true
	}
	return frame.Action == codec.ActionMeterValues && bytes.Contains(frame.Payload, []byte(`"transactionId"`))
}

// IsBilling reports whether frame is transactional, or informs the CSMS of something that no later call replaces.
func IsBilling(version codec.Version, frame codec.Frame) bool {
	return IsTransactional(frame) || version.HasEmptyResult(frame.Action) && !isReport(frame.Action)
}

// newMessage also returns the digest without a salt, or "" if frame is transactional.
func (p *Proxy) newMessage(now time.Time, frame codec.Frame) (message *wire.BillingMessage, notificationDigest string) {
	q, version := &p.billing, string(p.config.Version)
	if message = wire.NewBillingMessage(version, frame.Action, frame.Payload, "", now); !IsTransactional(frame) {
		notificationDigest = string(message.Digest)
		q.notifications = slices.DeleteFunc(q.notifications, func(n notification) bool { return now.Sub(n.receivedAt) > minRepetitionDelay })
		// A notification may equal an earlier one without being a repetition, if it has no timestamp or one of the same second.
		if !bytes.Contains(frame.Payload, []byte(`"timestamp"`)) || slices.ContainsFunc(q.notifications, func(n notification) bool { return n.digest == notificationDigest }) {
			message = wire.NewBillingMessage(version, frame.Action, frame.Payload, p.newMessageID(), now)
		}
	}
	message.TransactionId, message.EndsTransaction = codec.ParseTransaction(frame)
	if assignedID := codec.AssignTransactionID(frame); assignedID != "" && p.config.Version == codec.Version16 {
		message.TransactionId, message.AssignsTransactionId = assignedID, true
	}
	return message, notificationDigest
}

func (p *Proxy) repeatsFailedEntry(frame codec.Frame) bool {
	return slices.ContainsFunc(p.billing.entries, func(e *entry) bool { return e.isRepeatedBy(frame) })
}

func (e *entry) isRepeatedBy(frame codec.Frame) bool {
	return e.state == entryFailed && e.message.Action == frame.Action && bytes.Equal(e.message.Payload, frame.Payload)
}

func (p *Proxy) addEntry(now time.Time, frame codec.Frame, isMalformed bool, origin CallOrigin) {
	q, isTriggered := &p.billing, origin.IsTriggered
	message, notificationDigest := p.newMessage(now, frame)
	if q.lastDigest == string(message.Digest) {
		p.reply(frame.Action, codec.NewResult(frame.ID, jsontext.Value(q.lastResult)))
		q.isHolding = false
		return
	}
	for _, e := range q.entries {
		if e.state != entryAnswered && (bytes.Equal(e.message.Digest, message.Digest) || e.isRepeatedBy(frame)) {
			e.state, e.replyID, e.receivedAt, e.isTriggered = entryAwaited, frame.ID, now, false
			return
		}
	}
	for _, e := range q.entries {
		if e.state == entryFailed && !e.isTriggered && IsTransactional(frame) && !isTriggered {
			e.state, q.hasDropped = entryDropped, q.hasDropped || e.isTransactional
		}
	}
	// An earlier connection may have relayed it under this id. Only one of the same gateway can tell.
	message.IsPossiblyDuplicated = p.config.History.unansweredDigest == string(message.Digest)
	if message.IsPossiblyDuplicated || origin.MayPrecedeConnection && !isTriggered && (notificationDigest == "" || notificationDigest == string(message.Digest)) {
		message.UnansweredMessageId = message.MessageId
	}
	q.entries = append(q.entries, &entry{
		message: message, replyID: frame.ID, receivedAt: now, notificationDigest: notificationDigest,
		isTransactional: IsTransactional(frame), isTriggered: isTriggered, isMalformed: isMalformed, needsOutbox: isMalformed,
	})
}

// IsRepetition reports whether frame is a billing message that the charger has sent before, as far as this gateway knows.
func (p *Proxy) IsRepetition(frame codec.Frame) bool {
	return p.repeatsFailedEntry(frame) || p.billing.isHolding && IsTransactional(frame) &&
		p.billing.lastDigest == string(wire.NewBillingMessage("", frame.Action, frame.Payload, "", time.Time{}).Digest)
}

func getFrame(message *wire.BillingMessage) codec.Frame {
	return codec.Frame{Type: codec.TypeCall, ID: message.MessageId, Action: message.Action, Payload: message.Payload}
}

func (p *Proxy) getRelayTimeout(timeout time.Duration) time.Duration {
	if p.conditions.IsUrgent {
		return urgentRelayTimeout
	}
	return timeout
}

// isBillingSlow reports whether the CSMS is still working on a message that has timed out as a direct relay.
func (p *Proxy) isBillingSlow() bool {
	a := p.delivery.attempt
	return a != nil && a.sent != nil && a.sent.isSlow && a.sent.outcome == nil
}

// stepEntries decides which entries need the outbox, and keeps those in the charger that it cannot take.
func (p *Proxy) stepEntries(now time.Time) {
	q := &p.billing
	for _, e := range q.entries {
		hasWaited := func(delay time.Duration) bool { return p.timer.IsDue(now, e.receivedAt.Add(delay)) }
		if e.state == entryAnswered {
			continue
		}
		if !e.needsOutbox && (p.isFailing() || !p.isRegistered() || p.outbox.queue != nil && !p.outbox.allowsRelay(e.message) || hasWaited(p.getRelayTimeout(relayTimeout))) {
			if e.needsOutbox = true; e.sent != nil {
				e.sent.isSlow = true
			}
		}
		if e.state != entryAwaited || !hasWaited(ErrorDelay) {
			continue
		}
		isInFlight := e.sent != nil && e.sent.outcome == nil
		// Each connection triggers a sample, so closing it for one would repeat without end.
		takesError := e.isTriggered || p.conditions.RepeatsAfterErrors && !q.hasDropped
		switch q.isHolding = q.isHolding || !e.isTriggered; {
		case takesError && (!isInFlight || hasWaited(HoldTimeout)):
			e.state = entryFailed
			p.reply(e.message.Action, codec.NewError(e.replyID, "InternalError", "neither the CSMS nor the outbox has taken the message"))
		case hasWaited(HoldTimeout):
			p.output.Failure = fmt.Errorf("%w to %s within %v, and the outbox has not taken it", ErrUnavailable, e.message.Action, HoldTimeout)
		}
	}
}

// isAbandoned is true after an error for a message that a charger need not repeat. It waits in memory, but blocks no call.
func (e *entry) isAbandoned() bool {
	return (e.state == entryFailed || e.state == entryDropped) && (e.isTriggered || !e.isTransactional)
}

// trimAbandoned gives up the oldest abandoned entries beyond their bounds. The first entry stays, since the outbox may have it.
func (p *Proxy) trimAbandoned() {
	q, count, byteCount := &p.billing, 0, 0
	for _, e := range q.entries {
		if e.isAbandoned() {
			count, byteCount = count+1, byteCount+len(e.message.Payload)
		}
	}
	for index := 1; index < len(q.entries) && (count > maxAbandonedCount || byteCount > maxQueuedBytes); {
		e := q.entries[index]
		if !e.isAbandoned() || e.sent != nil {
			index++
			continue
		}
		count, byteCount, q.entries = count-1, byteCount-len(e.message.Payload), slices.Delete(q.entries, index, index+1)
		p.lossWarning = fmt.Sprintf("has given up a %s that neither the CSMS nor the outbox could take", e.message.Action)
	}
}

// selectEntry returns the entry to relay directly, or nil. Nothing may be queued ahead of it.
func (p *Proxy) selectEntry(now time.Time) *entry {
	index := slices.IndexFunc(p.billing.entries, func(e *entry) bool { return !e.sent.isDelivered() })
	if index < 0 || p.role != roleAttached || !p.isRegistered() {
		return nil
	}
	e := p.billing.entries[index]
	isBeingAppended := p.outbox.command.GetAppendMessage() != nil && index == 0
	// An entry that needs the outbox is sent only if that has failed.
	if e.isMalformed || codec.Version(e.message.OcppVersion) != p.link.version || p.outbox.queue == nil || !p.outbox.allowsRelay(e.message) || isBeingAppended ||
		e.needsOutbox && p.outbox.failure == nil || !e.retryAt.IsZero() && !p.timer.IsDue(now, e.retryAt) {
		return nil
	}
	return e
}

func (p *Proxy) sendEntry(now time.Time, e *entry) {
	message := e.message.CloneVT()
	// Only the outbox makes ID probes, because it marks the message.
	if message.Alias = p.outbox.findAlias(message.TransactionId); message.UnansweredMessageId == "" {
		message.FailureCount = e.errorCount
	}
	e.sent = p.transmit(now, message, func(now time.Time, sent *transmission, reply *codec.Frame) {
		if slices.Contains(p.billing.entries, e) {
			p.finishEntry(now, e, reply)
		} else {
			p.finishStored(now, sent, reply)
		}
	})
}

// finishEntry takes the CSMS's reply to a direct relay, or nil.
func (p *Proxy) finishEntry(now time.Time, e *entry, reply *codec.Frame) {
	if p.recordAuthorization(e.sent, false); !e.sent.isDelivered() {
		if e.needsOutbox, e.retryAt = true, now.Add(ErrorDelay); reply != nil {
			e.errorCount++
		} else {
			e.message.UnansweredMessageId, e.message.IsPossiblyDuplicated = e.sent.message.GetAttemptID(), true
		}
		return
	}
	if reply.Type == codec.TypeError {
		p.answerEntry(e, codec.EmptyPayload)
	} else {
		p.answerEntry(e, reply.Payload)
	}
	if !e.mayBeStored() {
		p.removeEntry(e)
		p.outbox.recordRelay(e.sent)
	}
}

func (p *Proxy) removeEntry(removed *entry) {
	p.billing.entries = slices.DeleteFunc(p.billing.entries, func(e *entry) bool { return e == removed })
}

// answerEntry gives the charger result now, or at its next repetition.
func (p *Proxy) answerEntry(e *entry, result jsontext.Value) {
	q := &p.billing
	if e.state == entryAwaited {
		p.reply(e.message.Action, codec.NewResult(e.replyID, result))
		q.isHolding = q.isHolding && e.isTriggered
		if e.notificationDigest != "" {
			q.notifications = append(q.notifications[max(len(q.notifications)+1-maxNotificationCount, 0):], notification{e.notificationDigest, e.receivedAt})
		}
	}
	if (e.state == entryAwaited && !e.isTriggered || e.state == entryFailed) && len(result) <= maxResultBytes {
		q.lastDigest, q.lastResult = string(e.message.Digest), string(result)
	}
	e.state, e.isTriggered = entryAnswered, false
}

// finishAppend answers in place of the CSMS, because the outbox has the first entry.
func (p *Proxy) finishAppend(now time.Time, e *entry, stored *wire.BillingResult) {
	if e.isMalformed && stored.Sequence != 0 {
		p.delivery.malformedSequences = append(p.delivery.malformedSequences, stored.Sequence)
	}
	result := codec.EmptyPayload
	if frame := getFrame(e.message); codec.NeedsAuthorization(frame) {
		// The expiry keeps the unchecked id tag out of the charger's authorization cache.
		result = codec.Version(e.message.OcppVersion).EncodeAuthorization("Accepted", now, stored.Receipt.GetTransactionId())
	}
	p.answerEntry(e, result)
	if p.removeEntry(e); e.sent != nil {
		p.delivery.early = append(p.delivery.early, e.sent)
	}
}

// newAppend names the id of a direct relay that may still be carried out, because the outbox does not know of earlier errors.
func (e *entry) newAppend() *wire.AppendBillingMessage {
	message := e.message.CloneVT()
	if e.sent != nil && e.sent.outcome == nil && e.errorCount > 0 {
		message.UnansweredMessageId = e.sent.message.GetAttemptID()
	}
	return &wire.AppendBillingMessage{Message: message, BeginsAttempt: e.sent != nil}
}

// IsHoldingBilling reports whether a billing message stays in the charger, where it may block the charger's other calls.
func (p *Proxy) IsHoldingBilling() bool {
	return p.billing.isHolding
}

// HasDroppedMessage reports whether the charger has given up a billing message after an error on this connection.
func (p *Proxy) HasDroppedMessage() bool {
	return p.billing.hasDropped
}

func (p *Proxy) getHoldFault() string {
	if !p.billing.isHolding || p.outbox.failure == nil || !slices.ContainsFunc(p.billing.entries, func(e *entry) bool { return e.state != entryAnswered }) {
		return ""
	}
	return fmt.Sprintf("keeps its billing messages, because they reach neither the CSMS nor the outbox (%.200s)", p.outbox.failure)
}
