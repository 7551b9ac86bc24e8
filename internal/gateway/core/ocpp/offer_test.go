package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func newFinishedHarness(t *testing.T) *harness {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.reportEnd(1, "", "Local", h.now)
	h.sendGrant(0, 0)
	h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_NONE)
	return h
}

func (h *harness) requireDemand(expected chargerpb.OcppDemand) {
	h.t.Helper()
	require.Equal(h.t, expected, h.status.Ocpp.Demand)
}

func TestFinishedVehicleGivesUpItsCurrentAfterAReconnect(t *testing.T) {
	for triggerStatus, expected := range map[string]chargerpb.OcppDemand{"Rejected": chargerpb.OcppDemand_OCPP_DEMAND_NONE, "Accepted": chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM} {
		h := newFinishedHarness(t)
		h.interceptCall = func(call codec.Frame) string {
			return map[string]string{"TriggerMessage": `{"status":"` + triggerStatus + `"}`}[call.Action]
		}
		h.connect()
		h.openUpstream()
		h.sendGrant(0, 0)
		h.reportStatus("", "Occupied")
		h.advance(time.Minute)
		h.sendGrant(20, 20)
		h.advance(29 * time.Second)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
		h.advance(2 * time.Second)
		h.requireDemand(expected)
		h.relayBilling("TransactionEvent", `{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"2"}}`)
		h.advance(time.Minute)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
	}
}

func TestAuthorizationOffersCurrentToAFinishedVehicle(t *testing.T) {
	for _, isRemote := range []bool{false, true} {
		h := newFinishedHarness(t)
		h.receive(`[2,"a","Authorize",{}]`)
		h.replyFromUpstream(`{"idTokenInfo":{"status":"Blocked"}}`)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_NONE)
		if isRemote {
			h.interceptCall = func(call codec.Frame) string {
				return map[string]string{"RequestStartTransaction": `{"status":"Accepted"}`}[call.Action]
			}
			h.callFromUpstream("RequestStartTransaction", `{"evseId":1}`)
		} else {
			h.receive(`[2,"b","Authorize",{}]`)
			h.replyFromUpstream(`{"idTokenInfo":{"status":"Accepted"}}`)
		}
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
		h.sendGrant(20, 20)
		h.advance(31 * time.Second)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_NONE)
	}
}

func TestLateEndAtOnePlugEndsNoTransactionAtTheOther(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.relayBilling("TransactionEvent", `{"eventType":"Started","evse":{"id":2},"transactionInfo":{"transactionId":"2","chargingState":"SuspendedEVSE"}}`)
	h.reportStatus("", "Available")
	h.relayBilling("TransactionEvent", `{"eventType":"Ended","transactionInfo":{"transactionId":"1"}}`)
	h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
}

func TestVehicleThatHasPausedByItselfKeepsItsDemandAfterAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.relayBilling("TransactionEvent", `{"eventType":"Ended","transactionInfo":{"transactionId":"1","chargingState":"SuspendedEV","stoppedReason":"StoppedByEV"}}`)
	h.sendGrant(0, 0)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"TriggerMessage": `{"status":"Rejected"}`}[call.Action]
	}
	for range 2 {
		h.connect()
		h.openUpstream()
		h.sendGrant(20, 20)
		h.reportStatus("", "Occupied")
		h.advance(59 * time.Second)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
		h.advance(10 * time.Minute)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM)
	}
}
