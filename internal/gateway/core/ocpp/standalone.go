package ocpp

import (
	"hash/crc32"
	"math"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// bootResult asks for a Heartbeat every five minutes, in which a clock drifts by
// far less than a second. replyToCharger adds currentTime.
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
		"TransactionEvent":                  `{"idTokenInfo":{"status":"Accepted"}}`,
	},
}

func getStandaloneReply(version Version, request Frame) Frame {
	if version == Version16 && request.Action == "StartTransaction" {
		return NewResult(request.ID, formatPayload(`{"idTagInfo":{"status":"Accepted"},"transactionId":%s}`, computeTransactionID(request)))
	}
	if result, exists := standaloneResults[version][request.Action]; exists {
		return NewResult(request.ID, jsontext.Value(result))
	}
	return NewError(request.ID, "NotImplemented", "the action is unknown")
}

// computeTransactionID returns the same id for each repetition of a StartTransaction, because the gateway stores nothing.
func computeTransactionID(start Frame) string {
	return strconv.Itoa(int(crc32.ChecksumIEEE(start.Payload)%math.MaxInt32 + 1))
}
