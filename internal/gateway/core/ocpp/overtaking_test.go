package ocpp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

func formatIndexedSample(index int) string {
	return fmt.Sprintf(`{"transactionId":2,"index":%d}`, index)
}

func TestFailingBillingMessageHoldsUpNoLaterOne(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.plug()
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	require.Len(t, selectCalls(h.runCSMS(20*time.Minute, failOnText("MeterValues", "InternalError")), "StopTransaction"), 1)
}

func TestOvertakenMessageArrivesOnceTheCSMSTakesIt(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	failOnStop := failOnText("StopTransaction", "InternalError")
	require.NotEmpty(t, h.sendBilling("StopTransaction", formatStop(1), 20*time.Minute, failOnStop))
	for index := range 2 {
		require.NotEmpty(t, h.sendBilling("MeterValues", formatIndexedSample(2*index), 6*time.Minute, failOnStop))
		require.NotEmpty(t, h.sendBilling("MeterValues", formatIndexedSample(2*index+1), time.Second, failOnStop))
		require.Equal(t, []string{"repeats a StopTransaction that the CSMS answers with an error"}, h.status.Ocpp.Faults)
		h.handover = h.storedHandover
		h.reconnectInOutage()
		h.session.HandleUpstreamState(true)
	}
	require.JSONEq(t, formatStop(1), joinPayloads(selectCalls(h.collectAfterReconnect(), "StopTransaction")))
}

func TestBillingMessagesKeepTheirOrderIfTheCSMSFailsOnAll(t *testing.T) {
	for _, duration := range []time.Duration{20 * time.Minute, 3 * time.Hour} {
		h := newScriptedHarness(t, codec.Version16)
		var expected, accepted []string
		repairTime := h.now.Add(duration)
		for index := range 30 {
			expected = append(expected, formatIndexedSample(index))
			require.NotEmpty(t, h.sendBilling("MeterValues", expected[index], 4*time.Hour, func(call codec.Frame) string {
				if h.now.Before(repairTime) {
					return "InternalError"
				}
				accepted = append(accepted, string(call.Payload))
				return acceptsCall
			}))
		}
		require.Equal(t, expected, accepted)
	}
}

func TestNoMessageOvertakesAFailingStart(t *testing.T) {
	for version, call := range map[codec.Version][2]string{
		codec.Version16:  {"StartTransaction", `{"connectorId":1,"idTag":"A"}`},
		codec.Version201: {"TransactionEvent", `{"eventType":"Started","transactionInfo":{"transactionId":"1"}}`},
	} {
		require.Empty(t, newScriptedHarness(t, version).sendBilling(call[0], call[1], time.Hour, failOnText(call[0], "InternalError")))
	}
}

func TestLargeFailedStopDisplacesNoOnlyCopyFromTheHandover(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	sample := fmt.Sprintf(`{"transactionId":1,"padding":%q}`, strings.Repeat("x", 3000))
	require.NotEmpty(t, h.sendBilling("MeterValues", sample, time.Hour, failOnText("MeterValues", invalidError)))
	stop := h.formatLargeStop(90)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",%s]`, stop)
	h.advance(4 * time.Second)
	received := h.collectAfterReconnect()
	require.Len(t, selectCalls(received, "MeterValues"), 1)
	require.JSONEq(t, stop, joinPayloads(selectCalls(received, "StopTransaction")))
}
