package billing

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	ocppVersion = "ocpp1.6"
	// transactionLength is the number of messages from one StartTransaction to the next.
	transactionLength = 50
	// firstTransactionID plus the number of a StartTransaction is the CSMS's id for it.
	firstTransactionID = 1_000_000
)

// Each message has its number among its charger's as its OCPP message id, and as its meter reading in Wh.

// buildMessage returns a connected charger's message. Only a StartTransaction is shorter than payloadBytes.
func buildMessage(number, transactionID, payloadBytes int) (action, payload string) {
	timestamp := formatNow()
	switch number % transactionLength {
	case 0:
		return "StartTransaction", fmt.Sprintf(`{"connectorId":1,"idTag":"driver","meterStart":%d,"timestamp":%q}`, number, timestamp)
	case transactionLength - 1:
		return "StopTransaction", addSamples(fmt.Sprintf(`{"transactionId":%d,"meterStop":%d,"timestamp":%q,"transactionData":`, transactionID, number, timestamp), number, payloadBytes)
	default:
		return "MeterValues", addSamples(fmt.Sprintf(`{"connectorId":1,"transactionId":%d,"meterValue":`, transactionID), number, payloadBytes)
	}
}

// buildBacklogPayload returns a MeterValues outside any transaction.
func buildBacklogPayload(number, payloadBytes int) string {
	return addSamples(`{"connectorId":1,"meterValue":`, number, payloadBytes)
}

// addSamples completes a payload to payloadBytes with random currents and a random signature, so that it compresses like a real one.
func addSamples(prefix string, number, payloadBytes int) string {
	const suffix, digits, reservedBytes = `"}]}]}`, "0123456789abcdef", 220
	var payload strings.Builder
	fmt.Fprintf(&payload, `%s[{"timestamp":%q,"sampledValue":[{"value":"%d"},`, prefix, formatNow(), number)
	for phase := 0; payload.Len() < payloadBytes-reservedBytes; phase++ {
		fmt.Fprintf(&payload, `{"value":"%.2f","measurand":"Current.Import","phase":"L%d","unit":"A"},`, 5*rand.Float64(), phase%3+1)
	}
	payload.WriteString(`{"format":"SignedData","value":"`)
	for payload.Len() < payloadBytes-len(suffix) {
		payload.WriteByte(digits[rand.IntN(len(digits))])
	}
	return payload.String() + suffix
}

func formatNow() string {
	return time.Now().UTC().Format("2006-01-02T15:04:05.000Z")
}
