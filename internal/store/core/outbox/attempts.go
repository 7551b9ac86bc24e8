package outbox

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

const (
	maxErrorCodeBytes        = 64
	maxErrorDescriptionBytes = 256
)

func (t *transaction) beginAttempt(claim *wire.BillingClaim, request *wire.BeginBillingAttempt) {
	if attempt := t.queue.Attempt; attempt != nil && !claim.EqualVT(attempt.Claim) {
		if attempt.Claim.ClientId != request.ExpiredClientId {
			t.refuse(wire.RecordResult_CODE_ATTEMPT_IN_PROGRESS, "message %d of charger %s", attempt.Sequence, t.queue.ChargerId)
			return
		}
		t.abandonAttempt()
	}
	if t.queue.IsHeld {
		return
	}
	afterSequence := request.AfterSequence
	if t.queue.Attempt != nil {
		afterSequence = t.queue.Attempt.Sequence - 1
	}
	if message := t.findPending(afterSequence); message != nil {
		t.queue.Attempt = &wire.BillingAttempt{Claim: claim, Sequence: message.Sequence}
		t.completeMessage(message, t.totals)
		t.result.Billing.Message = message
	}
}

func (t *transaction) abandonAttempt() {
	t.finishAttempt(&wire.FinishBillingAttempt{Outcome: wire.FinishBillingAttempt_OUTCOME_NO_REPLY})
}

// finishAttempt ends the queue's open attempt.
func (t *transaction) finishAttempt(request *wire.FinishBillingAttempt) {
	key, message := pendingTable.buildNumberKey(t.queue.ChargerId, t.queue.Attempt.Sequence), &wire.BillingMessage{}
	t.queue.Attempt = nil
	if !t.readValue(key, message) {
		t.recordError(fmt.Errorf("key %q of an open attempt has no message", key))
		return
	}
	errorCode, errorDescription := truncateText(request.ErrorCode, maxErrorCodeBytes), truncateText(request.ErrorDescription, maxErrorDescriptionBytes)
	if errorCode != "" || errorDescription != "" {
		message.ErrorCode, message.ErrorDescription = errorCode, errorDescription
	}
	message.AttemptCount++
	mayBeCarriedOut := request.Outcome == wire.FinishBillingAttempt_OUTCOME_NO_REPLY || message.UnansweredMessageId == "" && isPossiblyDuplicated(message, t.totals)
	if mayBeCarriedOut && !migrate.NoUnansweredMessageIDs.AppliesTo(t.environment.FormatVersion) {
		message.UnansweredMessageId = message.GetAttemptID()
	}
	t.queue.ErrorDescription = cmp.Or(errorDescription, errorCode, t.queue.ErrorDescription)
	switch request.Outcome {
	case wire.FinishBillingAttempt_OUTCOME_DELIVERED:
		message.IsPossiblyDuplicated = message.IsPossiblyDuplicated || message.IsIDProbe(message.FailureCount)
		t.finishMessage(message, request.Authorization)
		t.recordDelivery(message, request.UpstreamTransactionId)
	case wire.FinishBillingAttempt_OUTCOME_REJECTED:
		t.finishMessage(message, request.Authorization)
		t.addRejected(message)
	case wire.FinishBillingAttempt_OUTCOME_FAILED:
		message.FailureCount++
		message.FirstFailureUnixMicros = cmp.Or(message.FirstFailureUnixMicros, t.environment.UnixMicros)
		t.writeValue(key, message)
	case wire.FinishBillingAttempt_OUTCOME_NO_REPLY:
		message.IsPossiblyDuplicated = true
		t.writeValue(key, message)
	}
}

func (t *transaction) finishMessage(message *wire.BillingMessage, authorization wire.FinishBillingAttempt_Authorization) {
	t.recordAuthorization(message, authorization)
	message.FinishedUnixMicros, t.queue.ErrorDescription = t.environment.UnixMicros, ""
	t.removePending(message)
}

func (t *transaction) recordDelivery(message *wire.BillingMessage, upstreamTransactionID string) {
	t.totals.DeliveredCount++
	if upstreamTransactionID != "" && message.Alias != nil {
		t.updateAlias(message.TransactionId, func(alias *wire.BillingAlias) { alias.UpstreamTransactionId = upstreamTransactionID })
	}
	t.completeMessage(message, t.totals)
	t.releaseMessage(message)
	if message.IsPossiblyDuplicated {
		t.listDuplicate(message)
	}
}

// recordRelayedCopy takes a message that the outbox has never held, or nil.
func (t *transaction) recordRelayedCopy(given *wire.BillingMessage) {
	if given == nil || bytes.Equal(given.Digest, t.queue.RelayedCopyDigest) || migrate.NoUnansweredMessageIDs.AppliesTo(t.environment.FormatVersion) {
		return
	}
	message := t.newMessage(given)
	message.IsPossiblyDuplicated, message.FinishedUnixMicros, t.queue.RelayedCopyDigest = true, t.environment.UnixMicros, given.Digest
	t.listDuplicate(message)
}

func (t *transaction) listDuplicate(message *wire.BillingMessage) {
	t.totals.PossiblyDuplicatedCount++
	message.Payload = nil
	t.appendToLog(duplicateTable, t.totals.PossiblyDuplicatedCount, RetainedDuplicateCount, message)
}

func truncateText(text string, maxBytes int) string {
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}
