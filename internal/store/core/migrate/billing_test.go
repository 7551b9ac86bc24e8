package migrate_test

import (
	"bytes"
	"compress/flate"
	"fmt"
	"hash/fnv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func formatCall(action, payload string) []byte {
	return fmt.Appendf(nil, `[2,"a",%q,%s]`, action, payload)
}

func getVersion4Digest(action, payload string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(action + payload))
	return hash.Sum64()
}

func TestConversionKeepsEachUnansweredMessageWhole(t *testing.T) {
	const answered, abridged, whole = `{"connectorId":1,"transactionId":5}`, `{"transactionId":5}`, `{"transactionId":5,"transactionData":[]}`
	var compressed bytes.Buffer
	writer, err := flate.NewWriter(&compressed, flate.BestSpeed)
	require.NoError(t, err)
	_, err = writer.Write([]byte(whole))
	require.NoError(t, err)
	require.NoError(t, writer.Close())

	imported := migrate.ConvertBilling(&wire.Version4Billing{Handover: &wire.Version4Handover{
		UnrelayedCalls: [][]byte{formatCall("MeterValues", answered), formatCall("StopTransaction", abridged)},
		BillingStates: []*wire.Version4BillingState{
			{Digest: getVersion4Digest("MeterValues", answered), Result: []byte("{}")},
			{Digest: getVersion4Digest("StopTransaction", abridged), IsAbridged: true, CompressedPayload: compressed.Bytes()},
		},
		TransactionAliases: []*wire.Version4Alias{{LocalId: "5", UpstreamId: "9"}},
	}}, time.Unix(1, 0))

	expected := wire.NewBillingMessage("ocpp1.6", "StopTransaction", []byte(whole), "", time.Unix(1, 0))
	expected.TransactionId, expected.EndsTransaction, expected.IsPossiblyDuplicated = "5", true, true
	require.Equal(t, []*wire.BillingMessage{expected}, imported.Messages)
	require.Equal(t, []*wire.BillingAlias{{TransactionId: "5", UpstreamTransactionId: "9"}}, imported.Aliases)
}

func TestConversionGivesTheMessagesOfADroppedStartItsID(t *testing.T) {
	imported := migrate.ConvertBilling(&wire.Version4Billing{Handover: &wire.Version4Handover{
		CopiedStarts: []*wire.Version4CopiedStart{{ConnectorId: 2, IdTag: "B", UpstreamId: "8"}},
		UnrelayedCalls: [][]byte{
			formatCall("StartTransaction", `{"connectorId":1,"idTag":"A"}`),
			formatCall("MeterValues", `{"connectorId":1,"transactionId":-1}`),
			formatCall("StopTransaction", `{"idTag":"B","transactionId":-1}`),
			formatCall("StopTransaction", `{"transactionId":-1}`),
		},
	}}, time.Unix(1, 0))
	start := imported.Messages[0]
	require.True(t, start.AssignsTransactionId)
	for index, expectedID := range []string{start.TransactionId, "8", "-1"} {
		message := imported.Messages[index+1]
		require.Equal(t, expectedID, message.TransactionId)
		require.Contains(t, string(message.Payload), `"transactionId":`+expectedID+"}")
	}
}

func TestConversionFindsTheOCPPVersionOfEachMessage(t *testing.T) {
	imported := migrate.ConvertBilling(&wire.Version4Billing{Handover: &wire.Version4Handover{UnrelayedCalls: [][]byte{
		formatCall("StopTransaction", `{"transactionId":5}`),
		formatCall("TransactionEvent", `{"eventType":"Ended","transactionInfo":{"transactionId":"x"}}`),
		formatCall("SecurityEventNotification", `{}`),
	}}}, time.Unix(1, 0))
	var actual []string
	for _, message := range imported.Messages {
		actual = append(actual, fmt.Sprint(message.OcppVersion, " ", message.TransactionId, " ", message.EndsTransaction))
	}
	require.Equal(t, []string{"ocpp1.6 5 true", `ocpp2.0.1 "x" true`, "ocpp2.0.1  false"}, actual)
}

func TestRemovalLeavesTheRestOfADeviceState(t *testing.T) {
	present := &chargerpb.OcppDeviceState{FirmwareVersion: "1.0", Handover: &chargerpb.OcppHandover{Running: []*chargerpb.OcppTransaction{{OutletId: 1}}}}
	expected, err := present.MarshalVT()
	require.NoError(t, err)
	require.Equal(t, expected, migrate.RemoveBilling(expected))
	require.Nil(t, migrate.ReadBilling(expected))

	copies, err := (&wire.Version4Handover{UnrelayedCalls: [][]byte{formatCall("StopTransaction", "{}")}}).MarshalVT()
	require.NoError(t, err)
	require.NoError(t, present.Handover.UnmarshalVT(copies))
	require.NoError(t, present.Handover.Running[0].UnmarshalVT([]byte("\x1a\x06DRIVER"))) // Field 3 was the id tag.
	old, err := present.MarshalVT()
	require.NoError(t, err)
	require.Len(t, migrate.ReadBilling(old).UnrelayedCalls, 1)
	require.Equal(t, expected, migrate.RemoveBilling(old))
}
