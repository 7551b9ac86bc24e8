package csms

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// commandRetryDelay follows a command that has failed.
const commandRetryDelay = time.Second

// The errors of a command that has certainly had no effect. After any other, it may have had one.
var (
	// ErrFenced means that another proxy has claimed the charger's queue.
	ErrFenced = errors.New("another gateway has claimed the billing queue")
	// ErrNotApplied wraps another reason, such as the quota.
	ErrNotApplied = errors.New("the command was not applied")
)

// outbox is the proxy's view of the charger's queue, to which it sends one command at a time.
type outbox struct {
	// queue is nil without a claim. Otherwise it is exact, except for an append that has had no answer.
	queue *wire.BillingQueue
	// aliases are those of the latest queue.
	aliases    []*wire.BillingAlias
	needsClaim bool
	// command is the unanswered one, or nil. appended is its entry.
	command  *wire.BillingCommand
	appended *entry
	// failure is that of the latest command, or nil. The next one waits until retryAt.
	failure error
	retryAt time.Time
	// endedIDs are the aliases and refusals that a direct relay has ended.
	endedIDs []string
	// relayedCopies are the directly relayed messages that it has yet to list as possibly duplicated, without their payloads.
	relayedCopies []*wire.BillingMessage
}

func (o *outbox) setQueue(queue *wire.BillingQueue) {
	if queue != nil {
		o.queue, o.aliases = queue, queue.Aliases
	}
}

// renewClaim follows a sign that the charger still uses this connection, and so that no later one has the queue.
func (o *outbox) renewClaim() {
	o.needsClaim = o.needsClaim || o.queue == nil && o.command == nil
}

func (o *outbox) hasDeliverable() bool {
	return o.queue.GetPendingCount() > 0 && !o.queue.IsHeld
}

// allowsRelay reports whether message may bypass the queue.
func (o *outbox) allowsRelay(message *wire.BillingMessage) bool {
	alias := o.findAlias(message.TransactionId)
	isRepeated := slices.ContainsFunc(o.queue.Receipts, func(receipt *wire.BillingReceipt) bool { return bytes.Equal(receipt.Digest, message.Digest) })
	return o.queue.PendingCount == 0 && !isRepeated && (alias == nil || alias.UpstreamTransactionId != "" && !message.AssignsTransactionId)
}

func (o *outbox) findAlias(transactionID string) *wire.BillingAlias {
	if index := slices.IndexFunc(o.aliases, func(alias *wire.BillingAlias) bool { return alias.TransactionId == transactionID }); index >= 0 {
		return o.aliases[index]
	}
	return nil
}

// recordRelay follows the delivery of a message that the outbox does not have.
func (o *outbox) recordRelay(sent *transmission) {
	id := sent.message.TransactionId
	if sent.message.EndsTransaction && o.findAlias(id) != nil || sent.endsRefusal() && slices.Contains(o.queue.GetRefusedTransactionIds(), id) {
		o.endedIDs = append(o.endedIDs, id)
	}
	if sent.message.IsPossiblyDuplicated {
		copied := sent.message.CloneVT()
		copied.Payload = nil
		o.relayedCopies = append(o.relayedCopies, copied)
	}
}

// hasForeignAttempt reports whether an earlier holder of the queue may still wait for a reply of the CSMS.
func (o *outbox) hasForeignAttempt() bool {
	return o.queue.GetAttempt() != nil && !o.queue.Attempt.Claim.EqualVT(o.queue.Holder)
}

// KnowsQueue reports whether the proxy has all that earlier connections have stored, such as the aliases.
func (p *Proxy) KnowsQueue() bool {
	return p.outbox.queue != nil && !p.outbox.hasForeignAttempt()
}

// FindChargerTransactionID returns the id under which the charger knows a transaction of the CSMS. It needs KnowsQueue.
func (p *Proxy) FindChargerTransactionID(upstreamID string) string {
	// The outbox may not have committed the CSMS's latest result yet.
	if a := p.delivery.attempt; a != nil && a.sent != nil && upstreamID != "" && a.sent.outcome.GetUpstreamTransactionId() == upstreamID {
		return a.message.TransactionId
	}
	for _, alias := range slices.Backward(p.outbox.aliases) {
		if upstreamID != "" && alias.UpstreamTransactionId == upstreamID {
			return alias.TransactionId
		}
	}
	return upstreamID
}

// HandleQueueChange follows the news that the queue has messages of which the proxy does not know, as after an admin's retry.
func (p *Proxy) HandleQueueChange() {
	p.outbox.needsClaim = true
}

// IsAppendBlocked reports whether a message of the charger waits for the start of an attempt, which has a low priority while a backlog drains.
func (p *Proxy) IsAppendBlocked() bool {
	return p.outbox.command.GetBeginAttempt() != nil && len(p.billing.entries) > 0 && p.billing.entries[0].needsOutbox
}

// sendNextCommand finishes an attempt first, because the CSMS would get its message again after a crash.
func (p *Proxy) sendNextCommand(now time.Time) {
	o, a := &p.outbox, p.delivery.attempt
	if o.command != nil || o.failure != nil && !p.timer.IsDue(now, o.retryAt) {
		return
	}
	command := &wire.BillingCommand{}
	switch entries := p.billing.entries; {
	case a != nil && a.outcome != nil:
		command.Operation = &wire.BillingCommand_FinishAttempt{FinishAttempt: a.outcome}
	case o.needsClaim && a == nil && p.role != roleClosing:
		command.Operation, o.needsClaim = &wire.BillingCommand_ClaimQueue{ClaimQueue: &wire.ClaimBillingQueue{}}, false
	case o.queue == nil:
		return
	case p.isRejectionDue():
		command.Operation = &wire.BillingCommand_BeginAttempt{BeginAttempt: &wire.BeginBillingAttempt{AfterSequence: p.delivery.malformedSequences[0] - 1}}
		p.delivery.isRejecting = true
	case len(entries) > 0 && entries[0].needsOutbox:
		e := entries[0]
		command.Operation = &wire.BillingCommand_AppendMessage{AppendMessage: e.newAppend()}
		o.appended, e.appendCount = e, e.appendCount+1
	case len(o.endedIDs) > 0:
		command.Operation = &wire.BillingCommand_EndTransaction{EndTransaction: &wire.EndBillingTransaction{TransactionId: o.endedIDs[0]}}
	case len(o.relayedCopies) > 0:
		command.Operation = &wire.BillingCommand_EndTransaction{EndTransaction: &wire.EndBillingTransaction{RelayedCopy: o.relayedCopies[0]}}
	case p.isAttemptDue(now):
		p.delivery.isRejecting = false
		command.Operation = &wire.BillingCommand_BeginAttempt{BeginAttempt: &wire.BeginBillingAttempt{AfterSequence: p.delivery.getCursor()}}
	default:
		return
	}
	o.command, p.output.Command = command, command
}

// HandleCommandResult takes the answer to Output.Command. result is nil after an error.
func (p *Proxy) HandleCommandResult(now time.Time, result *wire.BillingResult, err error) {
	o := &p.outbox
	command, appended := o.command, o.appended
	o.command, o.appended, o.failure, o.retryAt = nil, nil, err, now.Add(commandRetryDelay)
	isFenced := errors.Is(err, ErrFenced)
	if appended != nil && (isFenced || errors.Is(err, ErrNotApplied)) {
		if appended.appendCount--; !appended.mayBeStored() && appended.sent.isDelivered() {
			p.removeEntry(appended)
		}
	}
	switch o.setQueue(result.GetQueue()); {
	case isFenced:
		o.queue, o.failure, o.needsClaim = nil, nil, o.needsClaim || appended != nil && appended.state == entryAwaited
		p.delivery.early = nil
		if command.GetFinishAttempt() != nil {
			p.delivery.attempt = nil
		}
	case err != nil && command.GetClaimQueue() != nil:
		o.queue, o.needsClaim = nil, true
	case err != nil:
	case appended != nil:
		p.finishAppend(now, appended, result)
	case command.GetEndTransaction().GetRelayedCopy() != nil:
		o.relayedCopies = o.relayedCopies[1:]
	case command.GetEndTransaction() != nil:
		o.endedIDs = o.endedIDs[1:]
	case command.GetBeginAttempt() != nil && p.delivery.isRejecting:
		p.beginRejection(result.Message)
	case command.GetBeginAttempt() != nil:
		p.beginAttempt(now, result.Message)
	case command.GetFinishAttempt() != nil:
		p.delivery.attempt = nil
	}
}

// translateMessage returns the payload of message with the transaction id that the CSMS knows.
func translateMessage(message *wire.BillingMessage) codec.Frame {
	frame := getFrame(message)
	if upstreamID := message.Alias.GetUpstreamTransactionId(); upstreamID != "" && !message.AssignsTransactionId {
		frame.Payload = codec.ReplaceTransactionID(frame.Payload, message.TransactionId, upstreamID)
	}
	return frame
}
