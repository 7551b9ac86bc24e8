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
	VendorErrorCode Text `json:"vendorErrorCode"`
	Info            Text `json:"info"`
	Timestamp       Text `json:"timestamp"`

	Type              Text `json:"type"`
	OperationalStatus Text `json:"operationalStatus"`
	RequestedMessage  Text `json:"requestedMessage"`

	IDTag         Text           `json:"idTag"`
	IDToken       jsontext.Value `json:"idToken"`
	MeterStart    Text           `json:"meterStart"`
	MeterStop     Text           `json:"meterStop"`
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

	Events        jsontext.Value `json:"eventData"`
	ChargingNeeds jsontext.Value `json:"chargingNeeds"`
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
	idTag, _ := r.GetIDToken()
	return idTag
}

// GetIDToken also returns the type that OCPP 2.0.1 gives the tag.
func (r *Report) GetIDToken() (idTag, tokenType string) {
	if r.IDToken == nil {
		return string(r.IDTag), ""
	}
	var token struct {
		IDToken Text `json:"idToken"`
		Type    Text `json:"type"`
	}
	_ = DecodeLeniently(r.IDToken, &token) // A token that cannot be read counts as none.
	return string(cmp.Or(r.IDTag, token.IDToken)), string(token.Type)
}

// ChargingNeeds is what a vehicle has told a station of OCPP 2.0.1.
type ChargingNeeds struct {
	DepartureTime Text `json:"departureTime"`
	AC            struct {
		EnergyWh Text `json:"energyAmount"`
	} `json:"acChargingParameters"`
	DC struct {
		EnergyWh             Text `json:"energyAmount"`
		StateOfChargePercent Text `json:"stateOfCharge"`
		CapacityWh           Text `json:"evEnergyCapacity"`
		FullPercent          Text `json:"fullSoC"`
	} `json:"dcChargingParameters"`
}

// ParseChargingNeeds reads a NotifyEVChargingNeeds.
func (r *Report) ParseChargingNeeds() (needs ChargingNeeds) {
	_ = DecodeLeniently(r.ChargingNeeds, &needs) // The fields before an error count.
	return needs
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
	Timestamp  Text `json:"timestamp"`
	Value      Text `json:"actualValue"`
	VendorCode Text `json:"techCode"`
	VendorText Text `json:"techInfo"`
	IsCleared  Text `json:"cleared"`
	Component  struct {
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

// Problem is the beginning or the end of a component's defect.
type Problem struct {
	// EVSEID is empty for the whole station.
	EVSEID Text
	// Code joins the component and the variable, as in RCD.Tripped.
	Code, VendorCode, VendorText Text
	IsActive                     bool
}

// problemVariables are the standardized boolean variables that show a defect.
var problemVariables = []string{"problem", "tripped", "overload", "operated"}

// VisitEvents reads a NotifyEvent. It passes visitStatus each AvailabilityState, as the StatusNotification that it replaces at some stations.
func (r *Report) VisitEvents(visitStatus func(status *Report), visitProblem func(Problem)) {
	visitEvent := EachElement[componentEvent](func(event *componentEvent) {
		component, variable, evse := event.Component.Name, strings.ToLower(string(event.Variable.Name)), event.Component.EVSE
		if strings.EqualFold(string(component), "Connector") && variable == "availabilitystate" {
			visitStatus(&Report{EVSEID: evse.ID, ConnectorID: evse.ConnectorID, ConnectorStatus: event.Value, Timestamp: event.Timestamp})
		} else if slices.Contains(problemVariables, variable) {
			isActive := strings.EqualFold(string(event.Value), "true") && event.IsCleared != "true"
			visitProblem(Problem{evse.ID, component + "." + event.Variable.Name, event.VendorCode, event.VendorText, isActive})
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
