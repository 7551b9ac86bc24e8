package ocpp_test

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const invalidError = "FormationViolation"

// sendBilling repeats a call after each error like a charger, for at most maxDuration. It returns the result's payload, or "".
func (h *harness) sendBilling(action, payload string, maxDuration time.Duration, getReaction func(codec.Frame) string) (result string) {
	for end := h.now.Add(maxDuration); h.now.Before(end); h.skipTime(5 * time.Minute) {
		h.sent = nil
		h.receive(`[2,"billing",%q,%s]`, action, payload)
		h.runCSMS(4*time.Second, getReaction)
		for _, frame := range h.sent {
			if frame.ID == "billing" && frame.Type == codec.TypeResult {
				return string(frame.Payload)
			}
		}
		h.runCSMS(time.Second, getReaction)
	}
	return ""
}

// skipTime is advance without the steps in between.
func (h *harness) skipTime(duration time.Duration) {
	h.now = h.now.Add(duration)
	h.exchange()
	require.NoError(h.t, h.failure)
}

// collectAfterReconnect returns what a CSMS that accepts everything gets from the handover.
func (h *harness) collectAfterReconnect() []codec.Frame {
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	return h.runCSMS(16*time.Minute, acceptEveryCall)
}

func formatStop(transactionID any) string {
	return fmt.Sprintf(`{"transactionId":%v,"meterStop":5000}`, transactionID)
}

func TestRejectedSamplesDisplaceNoStopAndHoldUpLaterMessagesOnlyAtFirst(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	rejectAll := failOnText("transactionId", invalidError)
	require.NotEmpty(t, h.sendBilling("StopTransaction", formatStop(1), time.Hour, rejectAll))
	for index := range 30 {
		maxDuration := time.Hour
		if index > 16 {
			maxDuration = time.Second
		}
		require.NotEmpty(t, h.sendBilling("MeterValues", fmt.Sprintf(`{"transactionId":2,"index":%d}`, index), maxDuration, rejectAll), index)
	}
	require.Len(t, selectCalls(h.collectAfterReconnect(), "StopTransaction"), 1)
}

func TestChargerKeepsARejectedStopForWhichTheGatewayHasNoRoom(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	for index := range 17 {
		result := h.sendBilling("StopTransaction", formatStop(index), time.Hour, failOnText("transactionId", invalidError))
		require.Equal(t, index < 16, result != "", index)
	}
	require.Len(t, selectCalls(h.collectAfterReconnect(), "StopTransaction"), 17)
}

func TestLargeRejectedStopReachesTheCSMS(t *testing.T) {
	for reconnectCount := range 3 {
		h, stop := deferLargeStop(t, 600)
		for range reconnectCount {
			h.reconnectInOutage()
			h.session.HandleUpstreamState(true)
		}
		require.JSONEq(t, stop, joinPayloads(selectCalls(h.runCSMS(16*time.Minute, acceptEveryCall), "StopTransaction")))
		require.Empty(t, h.status.Ocpp.Warnings)
	}
}

func TestLargeStopThatHasHadAnErrorArrivesOnceAfterAReconnect(t *testing.T) {
	for _, isRepeated := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version16)
		stop := h.formatLargeStop(600)
		h.session.HandleUpstreamState(false)
		h.receive(`[2,"a","StopTransaction",%s]`, stop)
		h.advance(4 * time.Second)
		require.Equal(t, 1, h.countSentErrors())
		h.reconnectInOutage()
		h.session.HandleUpstreamState(true)
		received := h.runCSMS(time.Minute, acceptEveryCall)
		if isRepeated {
			h.receive(`[2,"b","StopTransaction",%s]`, stop)
		}
		require.JSONEq(t, stop, joinPayloads(selectCalls(append(received, h.runCSMS(time.Minute, acceptEveryCall)...), "StopTransaction")))
	}
}

// formatLargeStop returns a stop with a sample for each of minuteCount minutes.
func (h *harness) formatLargeStop(minuteCount int) string {
	const template = `{"timestamp":%q,"sampledValue":[{"value":"%d","context":"Sample.Periodic","measurand":"Energy.Active.Import.Register","unit":"Wh"}]}`
	samples := make([]string, minuteCount)
	for index := range samples {
		samples[index] = fmt.Sprintf(template, codec.FormatTime(h.now.Add(time.Duration(index-minuteCount)*time.Minute)), index*183+index*index%7)
	}
	return `{"transactionId":1,"idTag":"73915804","meterStop":5000,"transactionData":[` + strings.Join(samples, ",") + `]}`
}

// deferLargeStop returns once the gateway has the only copy of such a stop.
func deferLargeStop(t *testing.T, minuteCount int) (h *harness, stop string) {
	h = newScriptedHarness(t, codec.Version16)
	stop = h.formatLargeStop(minuteCount)
	require.NotEmpty(t, h.sendBilling("StopTransaction", stop, time.Hour, failOnText("transactionId", invalidError)))
	require.Less(t, h.handover.SizeVT(), 17<<10)
	return h, stop
}

func TestLostSamplesOfAnOnlyCopyAreNamed(t *testing.T) {
	for minuteCount, isFromBackup := range map[int]bool{3000: false, 600: true} {
		h, _ := deferLargeStop(t, minuteCount)
		if isFromBackup {
			ocpp.RemoveDriverTokens(h.handover)
		}
		h.reconnectInOutage()
		stop := joinPayloads(selectCalls(h.collectAfterReconnect(), "StopTransaction"))
		require.Equal(t, 2, strings.Count(stop, "sampledValue"))
		require.Equal(t, !isFromBackup, strings.Contains(stop, "73915804"))
		require.Regexp(t, "has lost all but the first and the last sample of a StopTransaction", h.status.Ocpp.Warnings)
	}
}

func TestBillingMessageGetsNoErrorBeforeTheStoreHasItsCopy(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.lacksStore = true
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(10 * time.Second)
	require.Zero(t, h.countSentErrors())
	h.lacksStore = false
	h.advance(time.Second)
	require.Equal(t, 1, h.countSentErrors())
	require.Contains(t, string(bytes.Join(h.storedHandover.UnrelayedCalls, nil)), "StopTransaction")
}

func TestRejectedMessageGetsNoResultBeforeTheStoreHasTheOnlyCopy(t *testing.T) {
	const start = `{"connectorId":1,"idTag":"A"}`
	for _, isRepeatedFirst := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version16)
		rejectStart := failOnText("StartTransaction", invalidError)
		require.Empty(t, h.sendBilling("StartTransaction", start, 11*time.Minute, rejectStart))
		h.runCSMS(time.Minute, rejectStart)
		h.lacksStore = true
		h.sent = nil
		h.receive(`[2,"billing","StartTransaction",%s]`, start)
		h.runCSMS(10*time.Second, rejectStart)
		require.NotContains(t, joinPayloads(h.sent), "transactionId")

		// The store has the copy, but the connection ends before the result.
		h.lacksStore = false
		h.reconnectInOutage()
		h.session.HandleUpstreamState(true)
		var received []codec.Frame
		if !isRepeatedFirst {
			received = h.runCSMS(16*time.Minute, acceptEveryCall)
		}
		h.receive(`[2,"billing","StartTransaction",%s]`, start)
		require.Contains(t, joinPayloads(h.sent), "transactionId")
		require.Len(t, selectCalls(append(received, h.runCSMS(16*time.Minute, acceptEveryCall)...), "StartTransaction"), 1)
		require.Equal(t, isRepeatedFirst, len(h.handover.TransactionAliases) > 0)
	}
}

// deferStart returns the transaction id that the gateway has assigned.
func (h *harness) deferStart() string {
	result := h.sendBilling("StartTransaction", `{"connectorId":1,"idTag":"A"}`, time.Hour, failOnText("StartTransaction", invalidError))
	return regexp.MustCompile(`"transactionId":(\d+)`).FindStringSubmatch(result)[1]
}

func TestStopWaitsForTheIDOfItsDeferredStart(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	require.NotEmpty(t, h.sendBilling("StopTransaction", formatStop(h.deferStart()), time.Second, acceptEveryCall))
	require.JSONEq(t, formatStop(77), joinPayloads(selectCalls(h.collectAfterReconnect(), "StopTransaction")))
}

func TestTransactionIsStoppedOnceTheCSMSRefusesItsDeferredStart(t *testing.T) {
	for status, expectedCount := range map[string]int{"Accepted": 0, "Invalid": 1} {
		h := newScriptedHarness(t, codec.Version16)
		transactionID := h.deferStart()
		h.runCSMS(16*time.Minute, failOnText("StartTransaction", fmt.Sprintf(`{"idTagInfo":{"status":%q},"transactionId":77}`, status)))
		require.Equal(t, expectedCount, strings.Count(joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")), transactionID))
	}
}

func TestDeliveredCopyIsNotSentAgainAfterAReconnectWithoutAnOwner(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(4 * time.Second)
	stored := h.handover
	h.session.HandleUpstreamState(true)
	require.Len(t, h.runCSMS(time.Second, acceptEveryCall), 1)
	h.config.History, h.handover = h.session.GetDeviceHistory(h.now), stored
	h.connect()
	h.openUpstream()
	h.receive(`[2,"b","StopTransaction",%s]`, formatStop(1))
	require.Empty(t, h.runCSMS(5*time.Second, acceptEveryCall))
	h.sendGrant(20, 6)
	require.Empty(t, h.runCSMS(5*time.Second, acceptEveryCall))
}

func TestTriggeredSampleIsRepeatedSoonAfterOneFailure(t *testing.T) {
	const sample = `{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"context":"Trigger","value":"7"}]}]}`
	for _, reaction := range []string{closesConnection, "InternalError"} {
		h := newScriptedHarness(t, codec.Version16)
		h.receive(`[2,"a","MeterValues",%s]`, sample)
		h.runCSMS(100*time.Millisecond, failOnText("MeterValues", reaction))
		require.Equal(t, reaction == closesConnection, len(h.status.Ocpp.Warnings) == 0, h.status.Ocpp.Warnings)
		require.Len(t, selectCalls(h.runCSMS(10*time.Second, acceptEveryCall), "MeterValues"), 1, reaction)
	}
}

func TestStopDoesNotOvertakeATriggeredSampleWhoseConnectionHasEnded(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"context":"Trigger"}]}]}]`)
	h.toUpstream = nil
	h.session.HandleUpstreamState(false)
	h.advance(time.Second)
	h.receive(`[2,"b","StopTransaction",%s]`, formatStop(1))
	require.Regexp(t, "(?s)Trigger.*meterStop", joinPayloads(h.endOutage(1)))
}

func TestTriggeredSampleIsRepeatedSoonAfterAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"context":"Trigger","value":"7"}]}]}]`)
	h.runCSMS(100*time.Millisecond, failOnText("MeterValues", "InternalError"))
	h.reconnectProxy(20)
	require.Len(t, selectCalls(h.runCSMS(10*time.Second, acceptEveryCall), "MeterValues"), 1)
}
