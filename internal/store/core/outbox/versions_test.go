package outbox_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/outbox"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
)

// A store of cluster version 5 must reach the same state from the commands of a later gateway.
func TestRefusalsVersionsAndUnansweredIDsAreStoredOnlyAfterTheFinalization(t *testing.T) {
	for formatVersion, isStored := range map[uint32]bool{recordstate.FirstFormatVersion: false, recordstate.FormatVersion: true} {
		store, environment := &kv.Memory{}, outbox.Environment{FormatVersion: formatVersion, QuotaBytes: outbox.DefaultQuotaBytes}
		applyCommand := func(command *wire.BillingCommand) *wire.BillingResult {
			command.ChargerId, command.Claim = "a", &wire.BillingClaim{ClientId: 1}
			effects, err := outbox.Apply(store, environment, command)
			require.NoError(t, err)
			return effects.Result.Billing
		}
		runAttempt := func(request *wire.FinishBillingAttempt) (*wire.BillingMessage, *wire.BillingQueue) {
			message := applyCommand(&wire.BillingCommand{Operation: &wire.BillingCommand_BeginAttempt{BeginAttempt: &wire.BeginBillingAttempt{}}}).Message
			request.Sequence = message.Sequence
			return message, applyCommand(&wire.BillingCommand{Operation: &wire.BillingCommand_FinishAttempt{FinishAttempt: request}}).Queue
		}
		for _, version := range []string{"ocpp2.0.1", ""} {
			queue := applyCommand(&wire.BillingCommand{Operation: &wire.BillingCommand_ClaimQueue{ClaimQueue: &wire.ClaimBillingQueue{ChosenOcppVersion: version}}}).Queue
			require.Equal(t, isStored, queue.ChosenOcppVersion == "ocpp2.0.1")
		}
		for _, unansweredID := range []string{"", "relayed"} {
			appended := buildMessage("start" + unansweredID)
			appended.TransactionId, appended.UnansweredMessageId = "5", unansweredID
			applyCommand(&wire.BillingCommand{Operation: &wire.BillingCommand_AppendMessage{AppendMessage: &wire.AppendBillingMessage{Message: appended}}})
			runAttempt(&wire.FinishBillingAttempt{Outcome: noReply})
			message, queue := runAttempt(&wire.FinishBillingAttempt{Outcome: delivered, Authorization: wire.FinishBillingAttempt_AUTHORIZATION_REFUSED})
			require.Equal(t, isStored, message.UnansweredMessageId != "")
			require.Equal(t, isStored, len(queue.RefusedTransactionIds) == 1)
		}
		for range 2 {
			applyCommand(&wire.BillingCommand{Operation: &wire.BillingCommand_EndTransaction{EndTransaction: &wire.EndBillingTransaction{RelayedCopy: buildMessage("copy")}}})
		}
		page, err := outbox.ReadPage(store, &wire.BillingQuery{Kind: wire.BillingQuery_KIND_DUPLICATES, Limit: 10})
		require.NoError(t, err)
		require.Len(t, page.Messages, map[bool]int{false: 2, true: 3}[isStored])
	}
}
