package codec

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// Report has the fields of all the calls that a gateway observes, in both versions.
type Report struct {
	FirmwareVersion Text `json:"firmwareVersion"`
	ChargingStation struct {
		FirmwareVersion Text `json:"firmwareVersion"`
	} `json:"chargingStation"`

	ConnectorID     Text `json:"connectorId"`
	EVSEID          Text `json:"evseId"`
	Status          Text `json:"status"`
	ConnectorStatus Text `json:"connectorStatus"`
	ErrorCode       Text `json:"errorCode"`
	Timestamp       Text `json:"timestamp"`

	Type              Text `json:"type"`
	OperationalStatus Text `json:"operationalStatus"`
	RequestedMessage  Text `json:"requestedMessage"`

	IDTag         Text           `json:"idTag"`
	IDToken       jsontext.Value `json:"idToken"`
	MeterStart    Text           `json:"meterStart"`
	MeterValues   jsontext.Value `json:"meterValue"`
	TransactionID jsontext.Value `json:"transactionId"`
	Reason        Text           `json:"reason"`

	EventType     Text `json:"eventType"`
	TriggerReason Text `json:"triggerReason"`
	Offline       Text `json:"offline"`
	EVSE          struct {
		ID          Text `json:"id"`
		ConnectorID Text `json:"connectorId"`
	} `json:"evse"`
	TransactionInfo struct {
		TransactionID jsontext.Value `json:"transactionId"`
		ChargingState Text           `json:"chargingState"`
		StoppedReason Text           `json:"stoppedReason"`
	} `json:"transactionInfo"`

	Events jsontext.Value `json:"eventData"`
}

// ParseReport returns the fields before the first that cannot be read, even with an error.
func ParseReport(frame Frame) (*Report, error) {
	parsed := &Report{}
	return parsed, DecodeLeniently(frame.Payload, parsed)
}

// GetTransactionID returns JSON, or "".
func (r *Report) GetTransactionID() string {
	return CopyValue(r.TransactionID, r.TransactionInfo.TransactionID)
}

// GetIDTag returns "" if the call has none.
func (r *Report) GetIDTag() string {
	var token struct {
		IDToken Text `json:"idToken"`
	}
	_ = DecodeLeniently(r.IDToken, &token) // A token that cannot be read counts as none.
	return string(cmp.Or(r.IDTag, token.IDToken))
}

// GetStopReason names a driver's badge in OCPP 2.0.1, and fills in the default of both versions.
func (r *Report) GetStopReason() Text {
	switch {
	case r.TriggerReason == "StopAuthorized":
		return r.TriggerReason
	case r.TriggerReason == "ChargingStateChanged" && r.TransactionInfo.ChargingState == "SuspendedEVSE":
		return "Other"
	}
	return cmp.Or(r.Reason, r.TransactionInfo.StoppedReason, "Local")
}

// componentEvent is an element of a NotifyEvent.
type componentEvent struct {
	Timestamp Text `json:"timestamp"`
	Value     Text `json:"actualValue"`
	Component struct {
		Name Text `json:"name"`
		EVSE struct {
			ID          Text `json:"id"`
			ConnectorID Text `json:"connectorId"`
		} `json:"evse"`
	} `json:"component"`
	Variable struct {
		Name Text `json:"name"`
	} `json:"variable"`
}

// VisitStatusEvents passes visit each AvailabilityState in a NotifyEvent, as the StatusNotification that it replaces at some stations.
func (r *Report) VisitStatusEvents(visit func(status *Report)) {
	visitEvent := EachElement[componentEvent](func(event *componentEvent) {
		if strings.EqualFold(string(event.Component.Name), "Connector") && strings.EqualFold(string(event.Variable.Name), "AvailabilityState") {
			evse := event.Component.EVSE
			visit(&Report{EVSEID: evse.ID, ConnectorID: evse.ConnectorID, ConnectorStatus: event.Value, Timestamp: event.Timestamp})
		}
	})
	_ = DecodeLeniently(r.Events, &visitEvent) // The events before an error count.
}

// ParseTransaction returns the JSON of the transaction id in a call, or "", and whether the call ends that transaction.
func ParseTransaction(frame Frame) (transactionID string, isEnd bool) {
	report, _ := ParseReport(frame) // What cannot be read names no transaction.
	// Some firmware quotes the integer of OCPP 1.6.
	if match := integerIDField.FindSubmatch(frame.Payload); match != nil && report.TransactionInfo.TransactionID == nil {
		return string(match[2]), frame.Action == ActionStopTransaction
	}
	return report.GetTransactionID(), frame.Action == ActionStopTransaction || report.EventType == "Ended"
}

var integerIDField = regexp.MustCompile(`("transactionId"\s*:\s*"?)(-?\d{1,20})\b`)

// ReplaceTransactionID changes nothing else in a payload of OCPP 1.6, so that a signed meter value stays valid.
func ReplaceTransactionID(payload jsontext.Value, oldID, newID string) jsontext.Value {
	return integerIDField.ReplaceAllFunc(payload, func(field []byte) []byte {
		if match := integerIDField.FindSubmatch(field); string(match[2]) == oldID {
			return append(slices.Clone(match[1]), strings.Trim(newID, `"`)...)
		}
		return field
	})
}
