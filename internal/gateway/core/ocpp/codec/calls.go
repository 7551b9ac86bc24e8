package codec

import (
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// The actions that the gateway inspects in more than one place.
const (
	ActionAuthorize        = "Authorize"
	ActionBoot             = "BootNotification"
	ActionChargingNeeds    = "NotifyEVChargingNeeds"
	ActionHeartbeat        = "Heartbeat"
	ActionMeterValues      = "MeterValues"
	ActionStartTransaction = "StartTransaction"
	ActionStatus           = "StatusNotification"
	ActionStopTransaction  = "StopTransaction"
	ActionTransactionEvent = "TransactionEvent"

	ActionChangeAvailability = "ChangeAvailability"
	ActionClearProfile       = "ClearChargingProfile"
	ActionGetSchedule        = "GetCompositeSchedule"
	ActionSetProfile         = "SetChargingProfile"
	ActionTrigger            = "TriggerMessage"
)

// remoteStartID is far from the ids that a CSMS counts up.
const remoteStartID = 2_000_000_000

// Call is a CALL without its message id.
type Call struct {
	Action  string
	Payload jsontext.Value
}

func newCall(action string, payload any) Call {
	return Call{action, encode(payload)}
}

// encode takes one of the package's own types, whose JSON values have been validated.
func encode(payload any) jsontext.Value {
	encoded, err := json.Marshal(payload, jsontext.AllowInvalidUTF8(true))
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", payload, err))
	}
	return encoded
}

func toValue(encoded string) jsontext.Value {
	if encoded == "" {
		return nil
	}
	return jsontext.Value(encoded)
}

// outletField names a connector of OCPP 1.6 or an EVSE of 2.0.1.
type outletField struct {
	ConnectorID *int32 `json:"connectorId,omitzero"`
	EVSEID      *int32 `json:"evseId,omitzero"`
}

func (v Version) newOutletField(outletID *int32) outletField {
	if v == Version16 {
		return outletField{ConnectorID: outletID}
	}
	return outletField{EVSEID: outletID}
}

type evse struct {
	ID          int32 `json:"id"`
	ConnectorID int32 `json:"connectorId,omitzero"`
}

// IsTransactionID reports whether the JSON value id has the type of v: an integer in OCPP 1.6, and a string in 2.0.1.
func (v Version) IsTransactionID(id string) bool {
	if v == Version201 {
		return jsontext.Value(id).Kind() == '"'
	}
	_, err := strconv.ParseInt(id, 10, 64)
	return err == nil
}

// NewRemoteStop ends the transaction whose id is the JSON value transactionID.
func (v Version) NewRemoteStop(transactionID string) Call {
	return newCall(v.Choose("RemoteStopTransaction", "RequestStopTransaction"), struct {
		TransactionID jsontext.Value `json:"transactionId"`
	}{toValue(transactionID)})
}

// NewRemoteStart starts a transaction under idTag.
func (v Version) NewRemoteStart(outletID int32, idTag string) Call {
	type token struct {
		IDToken string `json:"idToken"`
		Type    string `json:"type"`
	}
	payload := struct {
		outletField
		IDTag         string `json:"idTag,omitzero"`
		IDToken       token  `json:"idToken,omitzero"`
		RemoteStartID int    `json:"remoteStartId,omitzero"`
	}{outletField: v.newOutletField(&outletID)}
	if v == Version16 {
		payload.IDTag = idTag
	} else {
		payload.IDToken, payload.RemoteStartID = token{idTag, "Central"}, remoteStartID
	}
	return newCall(v.Choose("RemoteStartTransaction", "RequestStartTransaction"), payload)
}

// NewForcedStop ends the transaction at an outlet without naming it.
func (v Version) NewForcedStop(outletID int32) Call {
	return newCall(v.Choose("UnlockConnector", "Reset"), struct {
		Type string `json:"type,omitzero"`
		outletField
	}{v.Choose("", "Immediate"), v.newOutletField(&outletID)})
}

// NewSoftReset restarts a charger of OCPP 1.6.
func NewSoftReset() Call {
	return newCall("Reset", struct {
		Type string `json:"type"`
	}{"Soft"})
}

// NewAvailabilityChange takes outletID 0 for the whole station.
func (v Version) NewAvailabilityChange(outletID int32, isOperative bool) Call {
	status := "Inoperative"
	if isOperative {
		status = "Operative"
	}
	if v == Version16 {
		return newCall(ActionChangeAvailability, struct {
			ConnectorID int32  `json:"connectorId"`
			Type        string `json:"type"`
		}{outletID, status})
	}
	return newCall(ActionChangeAvailability, struct {
		EVSE   evse   `json:"evse,omitzero"`
		Status string `json:"operationalStatus"`
	}{evse{ID: outletID}, status})
}

// NewTrigger asks for a message. evseID and connectorID narrow that in OCPP 2.0.1, and are otherwise 0.
func NewTrigger(requestedMessage string, evseID, connectorID int32) Call {
	return newCall(ActionTrigger, struct {
		RequestedMessage string `json:"requestedMessage"`
		EVSE             evse   `json:"evse,omitzero"`
	}{requestedMessage, evse{evseID, connectorID}})
}

// NewTransactionQuery asks a station of OCPP 2.0.1 whether a transaction runs.
func NewTransactionQuery(transactionID string) Call {
	return newCall("GetTransactionStatus", struct {
		TransactionID jsontext.Value `json:"transactionId"`
	}{toValue(transactionID)})
}

// profileQueryID is the requestId of NewProfileQuery. It is far from those that a CSMS counts up.
const profileQueryID = "2000000000"

// NewProfileQuery asks a station of OCPP 2.0.1 whether it has a profile with the purpose and the level of selected.
// The status of the reply is Accepted or NoProfiles.
func NewProfileQuery(selected ClearCriteria) Call {
	return Call{
		Action:  "GetChargingProfiles",
		Payload: fmt.Appendf(nil, `{"requestId":%s,"chargingProfile":{"chargingProfilePurpose":%q,"stackLevel":%d}}`, profileQueryID, selected.Purpose, *selected.Level),
	}
}

// AnswersProfileQuery reports whether call is the report that follows NewProfileQuery, for which no CSMS has asked.
func AnswersProfileQuery(call Frame) bool {
	var report struct {
		RequestID Text `json:"requestId"`
	}
	return call.Action == "ReportChargingProfiles" && DecodeLeniently(call.Payload, &report) == nil && report.RequestID == profileQueryID
}

// DeniesTransaction reads the reply to NewTransactionQuery. It is false if that has no answer.
func DeniesTransaction(reply Frame) bool {
	var status struct {
		IsOngoing Text `json:"ongoingIndicator"`
	}
	_ = DecodeLeniently(reply.Payload, &status)
	return status.IsOngoing == "false"
}

// NewQueueQuery asks whether any message of a transaction waits in the charger.
func NewQueueQuery() Call {
	return newCall("GetTransactionStatus", struct{}{})
}

// ShowsEmptyQueue reads the reply to NewQueueQuery. It is false if that has no answer.
func ShowsEmptyQueue(reply Frame) bool {
	var status struct {
		HasMessages Text `json:"messagesInQueue"`
	}
	_ = DecodeLeniently(reply.Payload, &status)
	return status.HasMessages == "false"
}

// NewScheduleQuery reads the limit of an outlet, or of the station for outletID 0. rateUnit may be empty.
func (v Version) NewScheduleQuery(outletID int32, durationSeconds int, rateUnit string) Call {
	payload := appendInteger(v.appendPayloadStart(make([]byte, 0, 64), outletID), `,"duration":`, int64(durationSeconds))
	if rateUnit != "" {
		payload = appendQuoted(append(payload, `,"chargingRateUnit":`...), rateUnit)
	}
	return Call{ActionGetSchedule, append(payload, '}')}
}

// appendPayloadStart opens an object with an outletField. The two calls that each charger gets every few seconds are
// written this way, because reflection took 6% of a gateway's CPU time.
func (v Version) appendPayloadStart(payload []byte, outletID int32) []byte {
	return appendInteger(payload, v.Choose(`{"connectorId":`, `{"evseId":`), int64(outletID))
}

func appendInteger(payload []byte, prefix string, value int64) []byte {
	return strconv.AppendInt(append(payload, prefix...), value, 10)
}

// The purposes that both versions spell alike.
const (
	PurposeTransaction        = "TxProfile"
	PurposeTransactionDefault = "TxDefaultProfile"
)

// ChargingProfile is Absolute, and has no duration, validFrom or validTo, because a profile that has ended limits nothing.
type ChargingProfile struct {
	ID, Level int
	Purpose   string
	// OutletID is 0 for the whole station. TransactionID is JSON, or empty.
	OutletID      int32
	TransactionID string
	Start         time.Time
	RateUnit      string
	Periods       []ChargingPeriod
}

// ChargingPeriod is a limit in the RateUnit of its profile.
type ChargingPeriod struct {
	StartSeconds, Limit int64
}

// NewProfileWrite returns a SetChargingProfile.
func (v Version) NewProfileWrite(p ChargingProfile) Call {
	payload := v.appendPayloadStart(make([]byte, 0, 384), p.OutletID)
	payload = appendInteger(payload, v.Choose(`,"csChargingProfiles":{"chargingProfileId":`, `,"chargingProfile":{"id":`), int64(p.ID))
	payload = appendInteger(payload, `,"stackLevel":`, int64(p.Level))
	payload = appendQuoted(append(payload, `,"chargingProfilePurpose":`...), p.Purpose)
	payload = append(payload, `,"chargingProfileKind":"Absolute"`...)
	if p.TransactionID != "" {
		payload = append(append(payload, `,"transactionId":`...), p.TransactionID...)
	}
	if v == Version16 {
		payload = append(payload, `,"chargingSchedule":{`...)
	} else {
		payload = append(appendInteger(payload, `,"chargingSchedule":[{"id":`, int64(p.ID)), ',')
	}
	payload = p.Start.UTC().AppendFormat(append(payload, `"startSchedule":"`...), time.RFC3339)
	payload = appendQuoted(append(payload, `","chargingRateUnit":`...), p.RateUnit)
	payload = append(payload, `,"chargingSchedulePeriod":[`...)
	for index, period := range p.Periods {
		if index > 0 {
			payload = append(payload, ',')
		}
		payload = appendInteger(payload, `{"startPeriod":`, period.StartSeconds)
		payload = append(appendInteger(payload, `,"limit":`, period.Limit), '}')
	}
	return Call{ActionSetProfile, append(payload, v.Choose("]}}}", "]}]}}")...)}
}

// ClearCriteria selects profiles by Purpose and by each further field that is set. In OCPP 2.0.1 an ID excludes
// the other fields. In 1.6 it needs them, because some firmware clears all that they match if the id is unknown.
type ClearCriteria struct {
	ID       int32
	Purpose  string
	Level    *int32
	OutletID *int32
}

// NewProfileClear returns a ClearChargingProfile.
func (v Version) NewProfileClear(c ClearCriteria) Call {
	type criteria struct {
		Purpose string `json:"chargingProfilePurpose"`
		ID      int32  `json:"id,omitzero"`
		Level   *int32 `json:"stackLevel,omitzero"`
		outletField
	}
	fields := criteria{c.Purpose, c.ID, c.Level, v.newOutletField(c.OutletID)}
	if v == Version16 {
		return newCall(ActionClearProfile, fields)
	}
	payload := struct {
		ID       int32     `json:"chargingProfileId,omitzero"`
		Criteria *criteria `json:"chargingProfileCriteria,omitzero"`
	}{ID: c.ID}
	if c.ID == 0 {
		payload.Criteria = &fields
	}
	return newCall(ActionClearProfile, payload)
}
