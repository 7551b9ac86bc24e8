// Package outbox is the state machine of the billing outbox: one ordered queue of OCPP calls for each
// charger, on a kv.Writer. Its state is a function of the commands alone.
//
// A claim fences a queue, so its holder knows exactly whether it is empty. An attempt is recorded before
// a message is sent, so a message whose reply was lost is known to be possibly duplicated. Leases are
// not in the state: the leader keeps them in a LeaseTable, and writes what it concludes into commands.
package outbox

import (
	"errors"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// The limits of the outbox.
const (
	// DefaultQuotaBytes holds 10 million messages of 500 bytes.
	DefaultQuotaBytes = 8 << 30
	// QueueQuotaDivisor limits one charger to this fraction of the quota, so that it cannot block the others.
	QueueQuotaDivisor = 32
	MaxPayloadBytes   = 1 << 20
	// MaxChangeCount and maxChangeBytes bound the work of one wire.BillingChange.
	MaxChangeCount = 1000
	maxChangeBytes = 4 << 20
	// RetainedDuplicateCount and RetainedChangeCount are the lengths of the two logs.
	RetainedDuplicateCount = 100_000
	RetainedChangeCount    = 1_000_000

	// messageOverheadBytes is charged for a message's keys and other fields.
	messageOverheadBytes    = 256
	retainedReceiptCount    = 16
	retainedRefusalCount    = 64
	retainedOpenAliasCount  = 64
	retainedEndedAliasCount = 8
)

// Environment is what a log entry adds to its commands.
type Environment struct {
	// FormatVersion selects the migrate.Behavior values that apply.
	FormatVersion uint32
	UnixMicros    int64
	QuotaBytes    uint64
}

// Effects is the output of one command. The caller must not modify it.
type Effects struct {
	Result *wire.RecordResult
	// Queue and Totals are the state after the command.
	Queue  *wire.BillingQueue
	Totals *wire.BillingTotals
}

// Apply applies a command that has passed Validate. After an error, store may hold a part of the command.
func Apply(store kv.Writer, environment Environment, command *wire.BillingCommand) (Effects, error) {
	t := beginTransaction(store, environment, command.ChargerId)
	t.applyCommand(command)
	t.commit()
	if command.Claim != nil && t.isHolder(command.Claim) {
		t.result.Billing.Queue = t.queue
	}
	return Effects{Result: t.result, Queue: t.queue, Totals: t.totals}, t.err
}

func (t *transaction) applyCommand(command *wire.BillingCommand) {
	claim := command.Claim
	switch operation := command.Operation.(type) {
	case *wire.BillingCommand_ClaimQueue:
		t.claimQueue(claim, operation.ClaimQueue)
	case *wire.BillingCommand_ReleaseQueue:
		t.releaseQueue(claim)
	case *wire.BillingCommand_AppendMessage:
		if t.requireHolder(claim) {
			t.appendClaimedMessage(claim, operation.AppendMessage)
		}
	case *wire.BillingCommand_BeginAttempt:
		if t.requireHolder(claim) {
			t.beginAttempt(claim, operation.BeginAttempt)
		}
	case *wire.BillingCommand_FinishAttempt:
		if attempt := t.queue.Attempt; claim.EqualVT(attempt.GetClaim()) && attempt.Sequence == operation.FinishAttempt.Sequence {
			t.finishAttempt(operation.FinishAttempt)
		}
		t.requireHolder(claim)
	case *wire.BillingCommand_EndTransaction:
		if t.requireHolder(claim) {
			t.endTransaction(operation.EndTransaction.TransactionId)
			t.deleteRefusal(operation.EndTransaction.TransactionId)
			t.recordRelayedCopy(operation.EndTransaction.RelayedCopy)
		}
	case *wire.BillingCommand_ImportMessages:
		t.importMessages(operation.ImportMessages)
	case *wire.BillingCommand_Change:
		t.applyChange(operation.Change)
	default:
		t.recordError(errors.New("the billing command is of a kind that this build does not know"))
	}
}

func (t *transaction) refuse(code wire.RecordResult_Code, format string, values ...any) {
	t.result.Code, t.result.Message = code, fmt.Sprintf(format, values...)
}

func (t *transaction) isHolder(claim *wire.BillingClaim) bool {
	return claim.EqualVT(t.queue.Holder)
}

func (t *transaction) requireHolder(claim *wire.BillingClaim) bool {
	if !t.isHolder(claim) {
		t.refuse(wire.RecordResult_CODE_FENCED, "charger %s", t.queue.ChargerId)
	}
	return t.isHolder(claim)
}

func (t *transaction) claimQueue(claim *wire.BillingClaim, request *wire.ClaimBillingQueue) {
	if !request.IsConditional || t.isHolder(request.ExpectedHolder) {
		t.queue.Holder = claim
	}
	if t.requireHolder(claim) {
		t.queue.HasUnannouncedMessages = false
		if request.ChosenOcppVersion != "" && !migrate.NoChosenVersions.AppliesTo(t.environment.FormatVersion) {
			t.queue.ChosenOcppVersion = request.ChosenOcppVersion
		}
	}
}

func (t *transaction) releaseQueue(claim *wire.BillingClaim) {
	if claim.EqualVT(t.queue.Attempt.GetClaim()) {
		t.abandonAttempt()
	}
	if t.isHolder(claim) {
		t.queue.Holder = nil
	}
}
