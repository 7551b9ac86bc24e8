package migrate

import (
	"bytes"
	"compress/flate"
	"hash/crc32"
	"hash/fnv"
	"io"
	"math"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxExpandedBytes is the most that version 4 has compressed for one charger.
	maxExpandedBytes = 256 << 10
	// unassignedID names the transaction of a StartTransaction that the charger has dropped.
	unassignedID = "-1"

	// These are field numbers of OcppDeviceState, OcppHandover and OcppTransaction.
	handoverField                   = 5
	runningField, interruptedField  = 1, 2
	idTokenField, isTokenBoundField = 3, 7
)

// billingFields are those of a Version4Handover that an OcppHandover lacks.
var billingFields = []protowire.Number{3, 13, 14, 18}

var (
	// deviceReport matches the calls in a handover that describe the device, and are not for billing.
	deviceReport    = regexp.MustCompile(`^\[2,"(?:[^"\\]|\\.)*","(?:Boot|Status)Notification",`)
	offlineField    = regexp.MustCompile(`"offline"\s*:\s*\w+\s*,|,\s*"offline"\s*:\s*\w+`)
	unassignedField = regexp.MustCompile(`"transactionId"\s*:\s*-1\b`)
)

// ExtractBillingCopies returns the part of an encoded OcppDeviceState that version 4 kept for the
// next device of a charger, or nil. The old device repeats nothing, so each message is the only copy.
func ExtractBillingCopies(deviceState []byte) []byte {
	old := ReadBilling(deviceState)
	if len(old.GetUnrelayedCalls()) == 0 && len(old.GetTransactionAliases()) == 0 {
		return nil
	}
	for _, state := range old.BillingStates {
		state.IsOnlyCopy = true
	}
	old.MayHaveDisabled, old.CopiedStarts = true, nil
	encoded, _ := (&wire.Version4DeviceState{Handover: old}).MarshalVT() // The generated code has no failing path for this message.
	return encoded
}

// ReadBilling returns the billing messages and transaction ids in an encoded OcppDeviceState, or nil if it has none.
func ReadBilling(deviceState []byte) *wire.Version4Handover {
	var old wire.Version4DeviceState
	if old.UnmarshalVT(deviceState) != nil || old.Handover == nil {
		return nil
	}
	billing := &wire.Version4Handover{
		UnrelayedCalls: slices.DeleteFunc(old.Handover.UnrelayedCalls, deviceReport.Match),
		BillingStates:  old.Handover.BillingStates, TransactionAliases: old.Handover.TransactionAliases, CopiedStarts: old.Handover.CopiedStarts,
	}
	if len(billing.UnrelayedCalls)+len(billing.TransactionAliases)+len(billing.CopiedStarts) == 0 {
		return nil
	}
	return billing
}

// RemoveBilling returns an encoded OcppDeviceState without billing messages and drivers' id tags. It is deviceState itself if that has none.
func RemoveBilling(deviceState []byte) []byte {
	removeToken := func(number protowire.Number, value []byte) ([]byte, bool) {
		return value, number != idTokenField && number != isTokenBoundField
	}
	return editFields(deviceState, func(number protowire.Number, value []byte) ([]byte, bool) {
		if number != handoverField {
			return value, true
		}
		return editFields(value, func(number protowire.Number, value []byte) ([]byte, bool) {
			if number == runningField || number == interruptedField {
				return editFields(value, removeToken), true
			}
			return value, !slices.Contains(billingFields, number)
		}), true
	})
}

// editFields keeps the fields that edit selects. That gets the content of each field with a length, and may shorten it.
func editFields(message []byte, edit func(number protowire.Number, value []byte) (edited []byte, isKept bool)) []byte {
	// result is nil while it equals the part of message before offset.
	var result []byte
	for offset := 0; offset < len(message); {
		number, wireType, length := protowire.ConsumeField(message[offset:])
		if length < 0 {
			return message
		}
		var value []byte
		if wireType == protowire.BytesType {
			value, _ = protowire.ConsumeBytes(message[offset+protowire.SizeTag(number):])
		}
		edited, isKept := edit(number, value)
		if result == nil && (!isKept || len(edited) != len(value)) {
			result = append([]byte{}, message[:offset]...)
		}
		switch {
		case result == nil || !isKept:
		case len(edited) != len(value):
			result = protowire.AppendBytes(protowire.AppendTag(result, number, wireType), edited)
		default:
			result = append(result, message[offset:offset+length]...)
		}
		offset += length
	}
	if result == nil {
		return message
	}
	return result
}

// copiedPayload has the fields of a billing message that its conversion needs, in both OCPP versions.
type copiedPayload struct {
	ConnectorID   int32          `json:"connectorId"`
	EVSEID        jsontext.Value `json:"evseId"`
	IDTag         string         `json:"idTag"`
	TransactionID jsontext.Value `json:"transactionId"`
	EventType     string         `json:"eventType"`
	Info          struct {
		TransactionID jsontext.Value `json:"transactionId"`
	} `json:"transactionInfo"`
}

// ConvertBilling returns the outbox's form of billing. Version 4 did not record which messages the CSMS may have had.
func ConvertBilling(billing *wire.Version4Billing, now time.Time) *wire.ImportBillingMessages {
	old, imported := billing.Handover, &wire.ImportBillingMessages{}
	for _, alias := range old.TransactionAliases {
		imported.Aliases = append(imported.Aliases, &wire.BillingAlias{TransactionId: alias.LocalId, UpstreamTransactionId: alias.UpstreamId})
	}
	starts := slices.Clone(old.CopiedStarts)
	for _, call := range old.UnrelayedCalls {
		action, payload, isPending := expandCall(call, old.BillingStates)
		if !isPending {
			continue
		}
		var fields copiedPayload
		_ = json.Unmarshal(payload, &fields, jsontext.AllowDuplicateNames(true)) // What cannot be read names no transaction.
		message := wire.NewBillingMessage(findVersion(action, &fields, old), action, payload, "", now)
		message.IsPossiblyDuplicated, message.EndsTransaction = true, action == "StopTransaction" || fields.EventType == "Ended"
		message.TransactionId = string(slices.Concat(fields.TransactionID, fields.Info.TransactionID))
		if action == "StartTransaction" {
			// The gateway of version 4 has answered with this id, or the charger repeats the start and gets it from the outbox.
			message.TransactionId, message.AssignsTransactionId = strconv.Itoa(int(crc32.ChecksumIEEE(payload)%math.MaxInt32+1)), true
			starts = slices.DeleteFunc(starts, func(start *wire.Version4CopiedStart) bool { return start.ConnectorId == fields.ConnectorID })
			starts = append(starts, &wire.Version4CopiedStart{ConnectorId: fields.ConnectorID, IdTag: fields.IDTag, UpstreamId: message.TransactionId})
		} else if startID := findDroppedStart(starts, &fields, billing.HasOneConnector); message.TransactionId == unassignedID && startID != "" {
			message.TransactionId, message.Payload = startID, unassignedField.ReplaceAllLiteral(payload, []byte(`"transactionId":`+startID))
		}
		imported.Messages = append(imported.Messages, message)
	}
	return imported
}

// expandCall returns false for a call that cannot be read, or that the CSMS has answered.
func expandCall(call []byte, states []*wire.Version4BillingState) (action string, payload []byte, isPending bool) {
	var elements []jsontext.Value
	if json.Unmarshal(call, &elements, jsontext.AllowDuplicateNames(true)) != nil || len(elements) != 4 || json.Unmarshal(elements[2], &action) != nil {
		return "", nil, false
	}
	payload, hash := elements[3], fnv.New64a()
	hash.Write([]byte(action))
	hash.Write(offlineField.ReplaceAll(payload, nil))
	for _, state := range states {
		if state.Digest != hash.Sum64() {
			continue
		}
		if len(state.Result) > 0 {
			return "", nil, false
		}
		if whole, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(state.CompressedPayload)), maxExpandedBytes)); err == nil {
			payload = whole
		}
	}
	return action, payload, true
}

// findVersion goes by the other calls for one that both OCPP versions have.
func findVersion(action string, fields *copiedPayload, old *wire.Version4Handover) string {
	is16 := action == "StartTransaction" || action == "StopTransaction" || fields.TransactionID != nil || fields.ConnectorID != 0
	hasEvent := slices.ContainsFunc(old.UnrelayedCalls, func(call []byte) bool { return bytes.Contains(call, []byte(`"TransactionEvent"`)) })
	if !is16 && (hasEvent || fields.EVSEID != nil || bytes.HasPrefix([]byte(action), []byte("Notify"))) {
		return "ocpp2.0.1"
	}
	return "ocpp1.6"
}

// findDroppedStart returns the id of the only start to which a message can belong, or "".
func findDroppedStart(starts []*wire.Version4CopiedStart, fields *copiedPayload, hasOneConnector bool) string {
	matches := slices.DeleteFunc(slices.Clone(starts), func(start *wire.Version4CopiedStart) bool {
		switch {
		case fields.ConnectorID != 0:
			return start.ConnectorId != fields.ConnectorID
		case fields.IDTag != "" && start.IdTag != "":
			return start.IdTag != fields.IDTag
		}
		return !hasOneConnector
	})
	if len(matches) != 1 {
		return ""
	}
	return matches[0].UpstreamId
}
