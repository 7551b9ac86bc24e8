package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestQueuedStopOfAnEarlierSessionEndsNoStopsOfThePresentOne(t *testing.T) {
	for _, isStartQueued := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version16)
		h.holdStart(1, "EARLIER")
		endedAt := codec.FormatTime(h.now)
		h.reportStatusInOutage("Finishing")
		h.advance(5 * time.Second)
		h.reportStatusInOutage("Charging")
		h.setRefusal(true)
		h.advance(2 * time.Second)
		h.holdStart(1, "EARLIER")
		if isStartQueued {
			h.receive(`[2,"b","StartTransaction",{"connectorId":1,"timestamp":%q}]`, endedAt)
			h.advance(time.Second)
		}
		h.receive(`[2,"c","StopTransaction",{"transactionId":1,"timestamp":%q}]`, endedAt)
		h.advance(20 * time.Second)
		require.Equal(t, 1, h.countSent("Reset"), "isStartQueued %t", isStartQueued)
	}
}

func TestAssumedTransactionEndsOnlyOnceTheChargerShowsAnEmptyQueue(t *testing.T) {
	const end = `{"eventType":"Ended","triggerReason":"StopAuthorized","transactionInfo":{"transactionId":"1"}}`
	for _, test := range []struct {
		triggerStatus, queueReply string
		isRunning                 bool
	}{
		{"Rejected", `{"messagesInQueue":false}`, false},
		{"NotImplemented", `{"messagesInQueue":false}`, false},
		{"Rejected", `{"messagesInQueue":true}`, true},
		{"Rejected", `{}`, true},
		{"Accepted", `{"messagesInQueue":false}`, true},
	} {
		h := newScriptedHarness(t, codec.Version201)
		h.reportStart(1, "DRIVER-A")
		h.interceptCall = func(call codec.Frame) string {
			return map[string]string{"TriggerMessage": fmt.Sprintf(`{"status":%q}`, test.triggerStatus), "GetTransactionStatus": test.queueReply}[call.Action]
		}
		h.blockBilling()
		h.receive(`[2,"end","TransactionEvent",%s]`, end)
		h.setRefusal(true)
		h.advance(3500 * time.Millisecond)
		h.setRefusal(false)
		require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)

		h.store.SetFault(recordtest.NoFault)
		h.openUpstream()
		h.relayBilling("TransactionEvent", end)
		h.advance(20 * time.Second)
		require.Equal(t, test.isRunning, h.status.Ocpp.Activity == chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, test)
	}
}
