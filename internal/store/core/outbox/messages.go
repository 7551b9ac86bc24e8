package outbox

import (
	"bytes"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

func getChargedBytes(message *wire.BillingMessage) uint64 {
	return uint64(len(message.Payload) + messageOverheadBytes)
}

func (t *transaction) appendClaimedMessage(claim *wire.BillingClaim, request *wire.AppendBillingMessage) {
	if t.findRepetition(request.Message) || !t.requireSpace(getChargedBytes(request.Message)) {
		return
	}
	canBeginAttempt := t.queue.Attempt == nil && !t.queue.IsHeld
	sequence := t.appendMessage(request.Message, request.BeginsAttempt && !canBeginAttempt)
	if request.BeginsAttempt && canBeginAttempt {
		t.queue.Attempt = &wire.BillingAttempt{Claim: claim, Sequence: sequence}
	}
}

// importMessages ignores the quota, because the messages exist nowhere else.
func (t *transaction) importMessages(request *wire.ImportBillingMessages) {
	for _, alias := range request.Aliases {
		t.createAlias(alias)
	}
	for _, message := range request.Messages {
		if !t.findRepetition(message) {
			t.appendMessage(message, false)
			t.queue.HasUnannouncedMessages = true
			if request.IsRestored {
				t.queue.IsHeld, t.totals.RestoredSequence = true, t.totals.LastSequence
			}
		}
	}
	t.result.Billing = &wire.BillingResult{}
}

// findRepetition fills in the result if the queue knows the digest of message.
func (t *transaction) findRepetition(message *wire.BillingMessage) bool {
	result, earlier := t.result.Billing, &wire.BillingMessage{}
	result.IsRepeated = t.readValue(digestTable.buildKey(t.queue.ChargerId, message.Digest), earlier)
	if result.IsRepeated {
		result.Sequence, result.Receipt = earlier.Sequence, &wire.BillingReceipt{Digest: message.Digest, TransactionId: earlier.TransactionId}
		return true
	}
	for _, receipt := range t.queue.Receipts {
		if bytes.Equal(receipt.Digest, message.Digest) {
			result.IsRepeated, result.Receipt = true, receipt
		}
	}
	return result.IsRepeated
}

func (t *transaction) requireSpace(sizeBytes uint64) bool {
	quotaBytes := t.environment.QuotaBytes
	switch {
	case t.totals.SizeBytes+sizeBytes > quotaBytes:
		t.refuse(wire.RecordResult_CODE_FULL, "the billing outbox holds %d bytes, and its quota is %d", t.totals.SizeBytes, quotaBytes)
	case t.queue.SizeBytes+sizeBytes > quotaBytes/QueueQuotaDivisor:
		t.refuse(wire.RecordResult_CODE_FULL, "the billing queue of charger %s holds %d bytes, and its quota is %d",
			t.queue.ChargerId, t.queue.SizeBytes, quotaBytes/QueueQuotaDivisor)
	default:
		return true
	}
	return false
}

// newMessage takes the fields that a gateway may set, and adds the next sequence.
func (t *transaction) newMessage(given *wire.BillingMessage) *wire.BillingMessage {
	t.totals.LastSequence++
	message := &wire.BillingMessage{
		OcppVersion: given.OcppVersion, Action: given.Action, MessageId: given.MessageId, Payload: given.Payload,
		ReceivedUnixMicros: given.ReceivedUnixMicros, Digest: given.Digest, TransactionId: given.TransactionId,
		AssignsTransactionId: given.AssignsTransactionId, EndsTransaction: given.EndsTransaction,
		IsPossiblyDuplicated: given.IsPossiblyDuplicated,
		Sequence:             t.totals.LastSequence, ChargerId: t.queue.ChargerId,
	}
	if !migrate.NoUnansweredMessageIDs.AppliesTo(t.environment.FormatVersion) {
		message.UnansweredMessageId = given.UnansweredMessageId
	}
	return message
}

func (t *transaction) appendMessage(given *wire.BillingMessage, wasSent bool) (sequence uint64) {
	t.totals.AppendedCount++
	message := t.newMessage(given)
	message.IsPossiblyDuplicated = message.IsPossiblyDuplicated || wasSent
	t.referenceAlias(message)
	t.addPending(message)
	t.writeValue(digestTable.buildKey(message.ChargerId, message.Digest), &wire.BillingMessage{Sequence: message.Sequence, TransactionId: message.TransactionId})
	t.queue.SizeBytes += getChargedBytes(message)
	t.totals.SizeBytes += getChargedBytes(message)

	receipt := &wire.BillingReceipt{Digest: message.Digest, TransactionId: message.TransactionId}
	t.queue.Receipts = append(t.queue.Receipts, receipt)
	t.queue.Receipts = slices.Delete(t.queue.Receipts, 0, max(0, len(t.queue.Receipts)-retainedReceiptCount))
	t.result.Billing.Receipt, t.result.Billing.Sequence = receipt, message.Sequence
	return message.Sequence
}

func (t *transaction) addPending(message *wire.BillingMessage) {
	t.writeValue(pendingTable.buildNumberKey(message.ChargerId, message.Sequence), message)
	if t.queue.PendingCount == 0 || message.Sequence < t.queue.FirstSequence {
		t.queue.FirstSequence, t.queue.FirstUnixMicros = message.Sequence, message.ReceivedUnixMicros
	}
	t.queue.PendingCount++
	t.totals.PendingCount++
}

func (t *transaction) removePending(message *wire.BillingMessage) {
	t.deleteKey(pendingTable.buildNumberKey(message.ChargerId, message.Sequence))
	t.queue.PendingCount--
	t.totals.PendingCount--
	if message.Sequence == t.queue.FirstSequence {
		next := t.findPending(message.Sequence)
		t.queue.FirstSequence, t.queue.FirstUnixMicros = next.GetSequence(), next.GetReceivedUnixMicros()
	}
}

// findPending returns the first pending message after afterSequence, or nil. It starts at
// FirstSequence or later, so it does not step over the tombstones of delivered messages.
func (t *transaction) findPending(afterSequence uint64) (found *wire.BillingMessage) {
	if t.queue.PendingCount == 0 || afterSequence >= t.totals.LastSequence {
		return nil
	}
	if first := new(wire.BillingMessage); afterSequence < t.queue.FirstSequence && t.readValue(pendingTable.buildNumberKey(t.queue.ChargerId, t.queue.FirstSequence), first) {
		return first
	}
	scanValues(&t.view, pendingTable.buildRange(t.queue.ChargerId, afterSequence+1), func(_ []byte, message *wire.BillingMessage) bool {
		found = message
		return false
	})
	return found
}

func (t *transaction) addRejected(message *wire.BillingMessage) {
	t.writeValue(rejectedTable.buildNumberKey(message.ChargerId, message.Sequence), message)
	t.queue.RejectedCount++
	t.totals.RejectedCount++
}

func (t *transaction) removeRejected(message *wire.BillingMessage) {
	t.deleteKey(rejectedTable.buildNumberKey(message.ChargerId, message.Sequence))
	t.queue.RejectedCount--
	t.totals.RejectedCount--
}

// releaseMessage frees what a message holds, once it is neither pending nor rejected.
func (t *transaction) releaseMessage(message *wire.BillingMessage) {
	t.deleteKey(digestTable.buildKey(message.ChargerId, message.Digest))
	t.queue.SizeBytes -= getChargedBytes(message)
	t.totals.SizeBytes -= getChargedBytes(message)
	if message.Alias != nil {
		t.updateAlias(message.TransactionId, func(alias *wire.BillingAlias) { alias.MessageCount-- })
	}
}
