package outbox

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// applyChange applies an admin's change together with its audit record.
func (t *transaction) applyChange(change *wire.BillingChange) {
	record := &wire.BillingChangeRecord{
		UnixMicros: t.environment.UnixMicros, TokenId: change.Caller.GetTokenId(), Action: change.Action, ChargerId: t.queue.ChargerId,
	}
	if change.Action == wire.BillingChange_ACTION_RELEASE && t.queue.IsHeld {
		record.MessageCount, record.FirstSequence, record.LastSequence = t.queue.PendingCount, t.queue.FirstSequence, t.totals.LastSequence
		t.releaseHold()
	}
	if messages := t.selectMessages(change); len(messages) > 0 {
		record.MessageCount, record.FirstSequence, record.LastSequence = uint64(len(messages)), messages[0].Sequence, messages[len(messages)-1].Sequence
		for _, message := range messages {
			t.changeMessage(change.Action, message)
		}
	}
	if t.queue.IsHeld && t.queue.FirstSequence > t.totals.RestoredSequence {
		t.releaseHold()
	}
	if record.MessageCount > 0 {
		t.totals.ChangeCount++
		record.Number, t.result.Billing.ChangedCount = t.totals.ChangeCount, record.MessageCount
		t.appendToLog(changeTable, record.Number, RetainedChangeCount, record)
	}
}

func (t *transaction) releaseHold() {
	t.queue.IsHeld, t.queue.HasUnannouncedMessages = false, true
}

// selectMessages returns as many of the change's messages as one command may handle, and notes where the rest begin.
func (t *transaction) selectMessages(change *wire.BillingChange) (messages []*wire.BillingMessage) {
	source, lastSequence := rejectedTable, change.LastSequence
	switch {
	case change.Action == wire.BillingChange_ACTION_DISCARD_HELD && t.queue.IsHeld:
		source, lastSequence = pendingTable, min(lastSequence, t.totals.RestoredSequence)
	case change.Action == wire.BillingChange_ACTION_DISCARD_HELD, change.Action == wire.BillingChange_ACTION_RELEASE:
		return nil
	}
	sizeBytes := 0
	addMessage := func(_ []byte, message *wire.BillingMessage) bool {
		if message.Sequence > lastSequence {
			return false
		}
		if len(messages) == MaxChangeCount || sizeBytes >= maxChangeBytes {
			t.result.Billing.NextSequence = message.Sequence
			return false
		}
		messages, sizeBytes = append(messages, message), sizeBytes+len(message.Payload)
		return true
	}
	if len(change.Sequences) == 0 {
		scanValues(&t.view, source.buildRange(t.queue.ChargerId, change.FirstSequence), addMessage)
	}
	for _, sequence := range change.Sequences {
		key, message := source.buildNumberKey(t.queue.ChargerId, sequence), &wire.BillingMessage{}
		if sequence >= change.FirstSequence && t.readValue(key, message) && !addMessage(key, message) {
			break
		}
	}
	return messages
}

func (t *transaction) changeMessage(action wire.BillingChange_Action, message *wire.BillingMessage) {
	if action == wire.BillingChange_ACTION_DISCARD_HELD {
		t.removePending(message)
	} else {
		t.removeRejected(message)
	}
	if action != wire.BillingChange_ACTION_RETRY {
		t.totals.DiscardedCount++
		t.releaseMessage(message)
		return
	}
	message.RetryCount++
	message.FailureCount, message.FirstFailureUnixMicros, message.FinishedUnixMicros = 0, 0, 0
	t.addPending(message)
	t.queue.HasUnannouncedMessages = true
}

// HoldMessages prepares a restored outbox. The CSMS may have received any of its messages since, so
// all count as possibly duplicated, and no queue with pending ones is delivered until it is released.
// Sequences and the numbers of changes jump to unixMicros, the wall clock, which exceeds every lost one.
func HoldMessages(store kv.Writer, unixMicros int64) error {
	state := &view{reader: store}
	var chargerIDs []string
	scanValues(state, kv.NewPrefixRange([]byte(queueTable)), func(_ []byte, queue *wire.BillingQueue) bool {
		chargerIDs = append(chargerIDs, queue.ChargerId)
		return true
	})
	for _, chargerID := range chargerIDs {
		t := beginTransaction(store, Environment{}, chargerID)
		t.queue.Holder, t.queue.Attempt, t.queue.IsHeld = nil, nil, true
		t.commit()
		state.recordError(t.err)
	}
	t := beginTransaction(store, Environment{}, "")
	t.totals.RestoredSequence = t.totals.LastSequence
	t.totals.LastSequence, t.totals.ChangeCount = max(t.totals.LastSequence, uint64(unixMicros)), max(t.totals.ChangeCount, uint64(unixMicros))
	t.commit()
	state.recordError(t.err)
	return state.err
}
