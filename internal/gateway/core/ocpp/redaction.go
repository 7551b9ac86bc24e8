package ocpp

import (
	"regexp"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// redactedIDTag replaces the tag of a StartTransaction, which must have one.
const redactedIDTag = `"REDACTED"`

var driverTokenField = regexp.MustCompile(`(?i)"id(Tag|Token)"`)

// RemoveDriverTokens takes drivers' id tags and PINs out of handover, and each digest from which a short one could be found.
func RemoveDriverTokens(handover *chargerpb.OcppHandover) {
	for _, transaction := range slices.Concat(handover.Running, handover.Interrupted) {
		transaction.IdToken = ""
	}
	for _, copied := range handover.CopiedStarts {
		copied.IdTag = ""
	}
	calls, states := handover.UnrelayedCalls, handover.BillingStates
	handover.UnrelayedCalls, handover.BillingStates = nil, nil
	for _, call := range calls {
		frame, err := codec.ParseFrame(call)
		if err != nil {
			continue
		}
		var state *chargerpb.OcppBillingState
		digest := computeDigest(frame)
		if index := slices.IndexFunc(states, func(s *chargerpb.OcppBillingState) bool { return s.Digest == digest && len(s.Result) == 0 }); index >= 0 {
			state = states[index].CloneVT()
			state.CompressedPayload = nil // It has the same tokens as the call.
		}
		if driverTokenField.Match(frame.Payload) {
			if frame.Payload = redactPayload(frame, state.GetIsOnlyCopy()); frame.Payload == nil {
				continue
			}
			call = frame.Encode()
		}
		if handover.UnrelayedCalls = append(handover.UnrelayedCalls, call); state != nil {
			state.Digest = computeDigest(frame)
			handover.BillingStates = append(handover.BillingStates, state)
		}
	}
}

// redactPayload returns nil if the call is left out. The charger's own copy then names the driver, whereas
// the end of a transaction needs no driver and may be the only record of its energy.
func redactPayload(frame codec.Frame, isOnlyCopy bool) jsontext.Value {
	var fields map[string]jsontext.Value
	if json.Unmarshal(frame.Payload, &fields) != nil {
		return nil
	}
	delete(fields, "idTag")
	delete(fields, "idToken")
	if rest, err := json.Marshal(fields); err != nil || driverTokenField.Match(rest) {
		return nil
	}
	switch {
	case frame.Action == "StartTransaction" && isOnlyCopy:
		fields["idTag"] = jsontext.Value(redactedIDTag)
	case frame.Action == "StopTransaction", frame.Action == "TransactionEvent" && (isOnlyCopy || string(fields["eventType"]) == `"Ended"`):
	default:
		return nil
	}
	payload, _ := json.Marshal(fields, json.Deterministic(true)) // It has succeeded above.
	return payload
}
