package codec

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// bootResult asks for a Heartbeat every five minutes, in which a clock drifts by
// far less than a second. StampTime adds currentTime.
const bootResult = `{"status":"Accepted","interval":300}`

// standaloneResults holds the answer to each CALL of a charger, for a fleet without
// a CSMS: every id tag is accepted, and no billing record is kept.
var standaloneResults = map[Version]map[string]string{
	Version16: {
		"Authorize":                        `{"idTagInfo":{"status":"Accepted"}}`,
		"BootNotification":                 bootResult,
		"DataTransfer":                     `{"status":"UnknownVendorId"}`,
		"DiagnosticsStatusNotification":    `{}`,
		"FirmwareStatusNotification":       `{}`,
		"Heartbeat":                        `{}`,
		"LogStatusNotification":            `{}`,
		"MeterValues":                      `{}`,
		"SecurityEventNotification":        `{}`,
		"SignCertificate":                  `{"status":"Rejected"}`,
		"SignedFirmwareStatusNotification": `{}`,
		"StatusNotification":               `{}`,
		"StopTransaction":                  `{}`,
	},
	Version201: {
		"Authorize":                         `{"idTokenInfo":{"status":"Accepted"}}`,
		"BootNotification":                  bootResult,
		"ClearedChargingLimit":              `{}`,
		"DataTransfer":                      `{"status":"UnknownVendorId"}`,
		"FirmwareStatusNotification":        `{}`,
		"Get15118EVCertificate":             `{"status":"Failed","exiResponse":""}`,
		"GetCertificateStatus":              `{"status":"Failed"}`,
		"Heartbeat":                         `{}`,
		"LogStatusNotification":             `{}`,
		"MeterValues":                       `{}`,
		"NotifyChargingLimit":               `{}`,
		"NotifyCustomerInformation":         `{}`,
		"NotifyDisplayMessages":             `{}`,
		"NotifyEVChargingNeeds":             `{"status":"Rejected"}`,
		"NotifyEVChargingSchedule":          `{"status":"Accepted"}`,
		"NotifyEvent":                       `{}`,
		"NotifyMonitoringReport":            `{}`,
		"NotifyReport":                      `{}`,
		"PublishFirmwareStatusNotification": `{}`,
		"ReportChargingProfiles":            `{}`,
		"ReservationStatusUpdate":           `{}`,
		"SecurityEventNotification":         `{}`,
		"SignCertificate":                   `{"status":"Rejected"}`,
		"StatusNotification":                `{}`,
		"TransactionEvent":                  `{}`,
	},
}

// NewStandaloneReply answers a CALL of a charger without a CSMS.
func (v Version) NewStandaloneReply(request Frame) Frame {
	if NeedsAuthorization(request) && request.Action != ActionAuthorize {
		return NewResult(request.ID, v.EncodeAuthorization("Accepted", time.Time{}, AssignTransactionID(request)))
	}
	if result, exists := standaloneResults[v][request.Action]; exists {
		return NewResult(request.ID, jsontext.Value(result))
	}
	return NewError(request.ID, "NotImplemented", "the action is unknown")
}

// ListChargerActions returns the calls of a charger that have a fixed answer without a CSMS.
func (v Version) ListChargerActions() []string {
	return slices.Sorted(maps.Keys(standaloneResults[v]))
}

// HasEmptyResult reports whether a charger needs no more than an acknowledgement for action.
func (v Version) HasEmptyResult(action string) bool {
	return standaloneResults[v][action] == "{}" && action != ActionHeartbeat
}

// NeedsAuthorization reports whether the result for request must say if its id tag is accepted.
func NeedsAuthorization(request Frame) bool {
	if request.Action != ActionTransactionEvent {
		return request.Action == ActionStartTransaction || request.Action == ActionAuthorize
	}
	var event struct {
		IDToken jsontext.Value `json:"idToken"`
	}
	_ = DecodeLeniently(request.Payload, &event) // What cannot be read names no driver.
	return event.IDToken.Kind() == '{'
}

// minAssignedID keeps the ids that a gateway assigns far from those that a CSMS counts up.
const minAssignedID = 1 << 30

// AssignTransactionID returns the gateway's id for a StartTransaction, and "" for any other call. Each repetition gets the same id.
func AssignTransactionID(request Frame) string {
	if request.Action != ActionStartTransaction {
		return ""
	}
	return strconv.Itoa(minAssignedID + int(crc32.ChecksumIEEE(request.Payload)%minAssignedID))
}

// EncodeAuthorization returns the payload of a result that accepts or refuses an id tag. It leaves out an expiry that is
// zero and a transactionID that is empty.
func (v Version) EncodeAuthorization(status string, expiry time.Time, transactionID string) jsontext.Value {
	type info struct {
		Status    string `json:"status"`
		Expiry16  string `json:"expiryDate,omitzero"`
		Expiry201 string `json:"cacheExpiryDateTime,omitzero"`
	}
	result := struct {
		Info16        info           `json:"idTagInfo,omitzero"`
		Info201       info           `json:"idTokenInfo,omitzero"`
		TransactionID jsontext.Value `json:"transactionId,omitzero"`
	}{}
	formattedExpiry := ""
	if !expiry.IsZero() {
		formattedExpiry = FormatTime(expiry)
	}
	if v == Version16 {
		result.Info16, result.TransactionID = info{Status: status, Expiry16: formattedExpiry}, toValue(transactionID)
	} else {
		result.Info201 = info{Status: status, Expiry201: formattedExpiry}
	}
	return encode(result)
}

// ParseAuthorization reads a result that lets a session start. Each value is "" if reply lacks it. transactionID is JSON.
func ParseAuthorization(reply Frame) (status, transactionID string) {
	type info struct {
		Status Text `json:"status"`
	}
	var result struct {
		Info16        info           `json:"idTagInfo"`
		Info201       info           `json:"idTokenInfo"`
		TransactionID jsontext.Value `json:"transactionId"`
	}
	_ = DecodeLeniently(reply.Payload, &result) // What cannot be read authorizes nothing.
	return string(cmp.Or(result.Info16.Status, result.Info201.Status)), CopyValue(result.TransactionID)
}

// RefusesIDTag reports whether reply has an authorization other than Accepted.
func RefusesIDTag(reply Frame) bool {
	status, _ := ParseAuthorization(reply)
	return status != "" && status != "Accepted"
}

// NewStatusResult returns a CALLRESULT that has only a status.
func NewStatusResult(id, status string) Frame {
	return NewResult(id, encode(struct {
		Status string `json:"status"`
	}{status}))
}

// BootResult is the answer to a BootNotification, without its time.
type BootResult struct {
	IntervalSeconds int32  `json:"interval"`
	Status          string `json:"status"`
}

// ParseBootResult takes any status that it cannot read for Pending, and any interval for 0, which lets the charger choose.
func ParseBootResult(payload jsontext.Value) BootResult {
	var boot struct {
		Status   string `json:"status"`
		Interval Text   `json:"interval"`
	}
	if json.Unmarshal(payload, &boot) != nil || (boot.Status != "Accepted" && boot.Status != "Rejected") {
		boot.Status = "Pending"
	}
	seconds, _ := boot.Interval.ParseNumber()
	return BootResult{IntervalSeconds: int32(min(max(seconds, 0), math.MaxInt32)), Status: boot.Status}
}

// Encode returns the payload that StampTime completes.
func (b BootResult) Encode() jsontext.Value {
	return encode(b)
}

// StampTime rebuilds the result for a BootNotification or a Heartbeat, so that no other spelling of currentTime remains.
func StampTime(now time.Time, isBoot bool, payload jsontext.Value) jsontext.Value {
	result := struct {
		CurrentTime string `json:"currentTime"`
		*BootResult
	}{CurrentTime: FormatTime(now)}
	if isBoot {
		result.BootResult = new(ParseBootResult(payload))
	}
	return encode(result)
}
