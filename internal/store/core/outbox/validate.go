package outbox

import (
	"errors"
	"fmt"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	maxIdentifierBytes = 256
	maxDigestBytes     = 32
	maxImportBytes     = 8 << 20
)

// Validate checks what does not depend on the state.
func Validate(command *wire.BillingCommand) error {
	if err := ValidateChargerID(command.ChargerId); err != nil {
		return err
	}
	needsClaim := command.GetImportMessages() == nil && command.GetChange() == nil
	if needsClaim != (command.Claim.GetClientId() != 0) {
		return errors.New("claim must be set, with a client_id, for every operation but import_messages and change")
	}
	switch operation := command.Operation.(type) {
	case nil:
		return errors.New("the command has no operation")
	case *wire.BillingCommand_ClaimQueue:
		return validateIdentifier("chosen_ocpp_version", operation.ClaimQueue.GetChosenOcppVersion())
	case *wire.BillingCommand_AppendMessage:
		return validateMessage(operation.AppendMessage.GetMessage())
	case *wire.BillingCommand_FinishAttempt:
		if outcome := operation.FinishAttempt.GetOutcome(); outcome == 0 || wire.FinishBillingAttempt_Outcome_name[int32(outcome)] == "" {
			return fmt.Errorf("outcome %d is not known", outcome)
		}
		return validateIdentifier("upstream_transaction_id", operation.FinishAttempt.UpstreamTransactionId)
	case *wire.BillingCommand_EndTransaction:
		if copied := operation.EndTransaction.GetRelayedCopy(); copied != nil {
			if err := validateMessage(copied); err != nil {
				return fmt.Errorf("relayed_copy: %w", err)
			}
		}
		return validateIdentifier("transaction_id", operation.EndTransaction.GetTransactionId())
	case *wire.BillingCommand_ImportMessages:
		return validateImport(operation.ImportMessages)
	case *wire.BillingCommand_Change:
		return validateChange(operation.Change)
	}
	return nil
}

func validateChange(change *wire.BillingChange) error {
	if action := change.GetAction(); action == 0 || wire.BillingChange_Action_name[int32(action)] == "" {
		return fmt.Errorf("action %d is not known", action)
	}
	for index, sequence := range change.Sequences {
		if index >= MaxChangeCount || index > 0 && sequence <= change.Sequences[index-1] {
			return fmt.Errorf("sequences must ascend, and have at most %d elements", MaxChangeCount)
		}
	}
	return nil
}

// ValidateChargerID accepts every id that can be a part of a key.
func ValidateChargerID(chargerID string) error {
	if chargerID == "" || strings.ContainsRune(chargerID, 0) {
		return fmt.Errorf("charger_id %.100q is empty or has a NUL byte", chargerID)
	}
	return validateIdentifier("charger_id", chargerID)
}

func validateIdentifier(name, value string) error {
	if len(value) > maxIdentifierBytes {
		return fmt.Errorf("%s has %d bytes; the limit is %d", name, len(value), maxIdentifierBytes)
	}
	return nil
}

func validateMessage(message *wire.BillingMessage) error {
	switch {
	case len(message.GetDigest()) == 0 || len(message.Digest) > maxDigestBytes:
		return fmt.Errorf("digest has %d bytes, expected 1 to %d", len(message.GetDigest()), maxDigestBytes)
	case len(message.Payload) > MaxPayloadBytes:
		return fmt.Errorf("payload has %d bytes; the limit is %d", len(message.Payload), MaxPayloadBytes)
	case message.AssignsTransactionId && message.TransactionId == "":
		return errors.New("assigns_transaction_id needs a transaction_id")
	}
	return errors.Join(validateIdentifier("ocpp_version", message.OcppVersion), validateIdentifier("action", message.Action),
		validateIdentifier("message_id", message.MessageId), validateIdentifier("transaction_id", message.TransactionId),
		validateIdentifier("unanswered_message_id", message.UnansweredMessageId))
}

func validateImport(request *wire.ImportBillingMessages) error {
	if sizeBytes := request.SizeVT(); sizeBytes > maxImportBytes {
		return fmt.Errorf("import_messages has %d bytes; the limit is %d", sizeBytes, maxImportBytes)
	}
	var errs []error
	for _, alias := range request.GetAliases() {
		if alias.TransactionId == "" {
			return errors.New("an alias has no transaction_id")
		}
		errs = append(errs, validateIdentifier("transaction_id", alias.TransactionId), validateIdentifier("upstream_transaction_id", alias.UpstreamTransactionId))
	}
	for _, message := range request.GetMessages() {
		errs = append(errs, validateMessage(message))
	}
	return errors.Join(errs...)
}
