package codec_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// test/e2e checks what the package writes against the official schemas.

func TestChargerFrameIsRecoveredIfItsIDAndActionCanBeRead(t *testing.T) {
	for message, expected := range map[string]codec.Frame{
		`[2,"a","Heartbeat",{"x":1,"x":2}]`: {Type: codec.TypeCall, ID: "a", Action: "Heartbeat", Payload: []byte(`{"x":1,"x":2}`)},
		`[2,"a","Heartbeat",{"x":]`:         {Type: codec.TypeCall, ID: "a", Action: "Heartbeat", Payload: []byte(`{"x":`)},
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

func TestFrameIsParsedStrictlyAndDoesNotReferToItsMessage(t *testing.T) {
	for message, expected := range map[string]codec.Frame{
		"\t[ 3 , \"a\\u0062\" , { } ]\r\n": {Type: codec.TypeResult, ID: "ab", Payload: []byte(`{ }`)},
		`[2,"a","Heartbeat",null]`:         {Type: codec.TypeCall, ID: "a", Action: "Heartbeat", Payload: []byte(`{}`)},
		`[4,"a","Code",null,"details"]`:    codec.NewError("a", "Code", ""),
		`[4,"a","Code","\"x\"",{}]`:        codec.NewError("a", "Code", `"x"`),
	} {
		buffer := []byte(message)
		frame, err := codec.ParseFrame(buffer)
		clear(buffer)
		require.NoError(t, err, message)
		require.Equal(t, expected, frame)
		frame, err = codec.ParseFrame(frame.Encode())
		require.NoError(t, err)
		require.Equal(t, expected, frame)
	}
	for _, message := range []string{
		``, `[]`, `{}`, `[3,"a",{}`, `[3,"a",{}]]`, `[3,"a",{}] 1`, `["3","a",{}]`, `[3.0,"a",{}]`, `[3,1,{}]`, `[3,null,{}]`, `[3,"a",[]]`,
		`[3,"a",{},{}]`, `[5,"a",{}]`, `[2,"a",{},{}]`, `[4,"a","b","c",{},{}]`, "[3,\"\xff\",{}]", `[3,"a",{"x":1,"x":1}]`,
	} {
		_, err := codec.ParseFrame([]byte(message))
		require.Error(t, err, message)
	}
}

func TestProfileAndScheduleQueryAreSpelledInBothVersions(t *testing.T) {
	written := codec.ChargingProfile{
		ID: 7, Level: 1, Purpose: "TxProfile", OutletID: 2, TransactionID: "12", RateUnit: "A",
		Start: time.Date(2030, 1, 2, 3, 4, 5, 6, time.FixedZone("", 3600)), Periods: []codec.ChargingPeriod{{Limit: 16}, {StartSeconds: 150, Limit: 6}},
	}
	const common = `"stackLevel":1,"chargingProfilePurpose":"TxProfile","chargingProfileKind":"Absolute","transactionId":12,"chargingSchedule":`
	const schedule = `"startSchedule":"2030-01-02T02:04:05Z","chargingRateUnit":"A","chargingSchedulePeriod":[{"startPeriod":0,"limit":16},{"startPeriod":150,"limit":6}]`
	require.JSONEq(t, `{"connectorId":2,"csChargingProfiles":{"chargingProfileId":7,`+common+`{`+schedule+`}}}`, string(codec.Version16.NewProfileWrite(written).Payload))
	require.JSONEq(t, `{"evseId":2,"chargingProfile":{"id":7,`+common+`[{"id":7,`+schedule+`}]}}`, string(codec.Version201.NewProfileWrite(written).Payload))
	require.JSONEq(t, `{"connectorId":0,"duration":1}`, string(codec.Version16.NewScheduleQuery(0, 1, "").Payload))
	require.JSONEq(t, `{"evseId":1,"duration":60,"chargingRateUnit":"W"}`, string(codec.Version201.NewScheduleQuery(1, 60, "W").Payload))
}

// The leading space selects the JSON decoder.
func TestAcceptanceIsParsedAsByTheDecoder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		id := rapid.SliceOfN(rapid.SampledFrom([]string{"a", "1.2-3456789", `"`, `\`, `\"`, `\u0041`, `","`, "\n", "\x7f", "\xff", "é", " "}), 0, 6).Draw(t, "id")
		message := `[3,"` + strings.Join(id, "") + `",{"status":"Accepted"}]`
		expected, expectedErr := codec.ParseFrame([]byte(" " + message))
		actual, err := codec.ParseFrame([]byte(message))
		require.Equal(t, expectedErr == nil, err == nil)
		require.Equal(t, expected, actual)
	})
}
