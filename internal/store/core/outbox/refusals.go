package outbox

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// The CSMS may refuse a transaction while its charger is offline or changes gateways. So the queue keeps
// the refusal until the transaction has ended, and each holder of the queue stops that transaction.

// recordAuthorization follows the delivery or the rejection of message.
func (t *transaction) recordAuthorization(message *wire.BillingMessage, authorization wire.FinishBillingAttempt_Authorization) {
	switch {
	case message.TransactionId == "" || migrate.NoStoredRefusals.AppliesTo(t.environment.FormatVersion):
	case message.EndsTransaction || authorization == wire.FinishBillingAttempt_AUTHORIZATION_ACCEPTED:
		t.deleteRefusal(message.TransactionId)
	case authorization == wire.FinishBillingAttempt_AUTHORIZATION_REFUSED:
		t.deleteRefusal(message.TransactionId)
		ids := t.queue.RefusedTransactionIds
		t.queue.RefusedTransactionIds = slices.Concat(ids[max(len(ids)+1-retainedRefusalCount, 0):], []string{message.TransactionId})
	}
}

func (t *transaction) deleteRefusal(transactionID string) {
	t.queue.RefusedTransactionIds = slices.DeleteFunc(t.queue.RefusedTransactionIds, func(id string) bool { return id == transactionID })
}
