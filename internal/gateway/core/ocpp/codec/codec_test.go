package codec_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// test/e2e checks what the package writes against the official schemas.

func TestChargerFrameIsRecoveredIfItsIDAndActionCanBeRead(t *testing.T) {
	for message, expected := range map[string]codec.Frame{
		`[2,"a","Heartbeat",{"x":1,"x":2}]`: {Type: codec.TypeCall, ID: "a", Action: "Heartbeat", Payload: []byte(`{"x":1,"x":2}`)},
		`[2,"a","Heartbeat",{"x":]`:         {Type: codec.TypeCall, ID: "a", Action: "Heartbeat"},
		`[3,"a",{"status":`:                 codec.NewError("a", "FormationViolation", "the charger's reply is malformed"),
	} {
		frame, isRecovered, err := codec.ParseChargerFrame(codec.Version16, []byte(message))
		require.Error(t, err)
		require.True(t, isRecovered)
		require.Equal(t, expected, frame)
		_, err = codec.ParseFrame([]byte(message))
		require.Error(t, err)
	}
	_, isRecovered, err := codec.ParseChargerFrame(codec.Version16, []byte(`[2,"a"`))
	require.Error(t, err)
	require.False(t, isRecovered)
}

func TestTransactionIsFoundInBothVersions(t *testing.T) {
	for _, test := range []struct {
		action, payload, expectedID string
		isEnd                       bool
	}{
		{"StopTransaction", `{"transactionId": -1}`, "-1", true},
		{"MeterValues", `{"transactionId":"12"}`, "12", false},
		{"MeterValues", `{"connectorId":0}`, "", false},
		{"TransactionEvent", `{"eventType":"Ended","transactionInfo":{"transactionId":"12"}}`, `"12"`, true},
	} {
		transactionID, isEnd := codec.ParseTransaction(codec.Frame{Action: test.action, Payload: []byte(test.payload)})
		require.Equal(t, test.expectedID, transactionID)
		require.Equal(t, test.isEnd, isEnd)
	}
}

func TestReplacementOfATransactionIDChangesNothingElse(t *testing.T) {
	const template = `{"transactionId" : %s, "transactionData":[{"value":"OCMF|{\"transactionId\":12}"}]}`
	for oldID, expected := range map[string]string{"12": "77", `"12"`: `"77"`, "123": "123"} {
		require.Equal(t, fmt.Sprintf(template, expected), string(codec.ReplaceTransactionID(fmt.Appendf(nil, template, oldID), "12", "77")))
	}
}

func TestOnlyAnEventWithATokenGetsAnAuthorization(t *testing.T) {
	for payload, expected := range map[string]string{`{}`: `{}`, `{"idToken":{"idToken":"A"}}`: `{"idTokenInfo":{"status":"Accepted"}}`} {
		require.Equal(t, expected, string(codec.Version201.NewStandaloneReply(codec.Frame{Action: "TransactionEvent", Payload: []byte(payload)}).Payload))
	}
}
