package ocpp_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// The reactions of a scripted CSMS, besides a payload and an error code.
const (
	acceptsCall      = `{"status":"Accepted","interval":300,"transactionId":77}`
	closesConnection = "close"
	ignoresCall      = "ignore"
)

// runCSMS reacts to each call for duration, and returns the calls.
func (h *harness) runCSMS(duration time.Duration, getReaction func(codec.Frame) string) (received []codec.Frame) {
	for end := h.now.Add(duration); h.now.Before(end) && h.failure == nil; {
		if h.advance(100 * time.Millisecond); len(h.toUpstream) == 0 {
			continue
		}
		request := h.toUpstream[0]
		h.toUpstream, received = h.toUpstream[1:], append(received, request)
		switch reaction := getReaction(request); {
		case reaction == ignoresCall:
			h.advance(ocpp.HoldTimeout)
			h.session.HandleUpstreamState(true)
		case reaction == closesConnection:
			h.session.HandleUpstreamState(false)
			h.advance(time.Second)
			h.session.HandleUpstreamState(true)
		case strings.HasPrefix(reaction, "{"):
			h.session.HandleUpstreamMessage(h.now, codec.NewResult(request.ID, []byte(reaction)).Encode())
		default:
			h.session.HandleUpstreamMessage(h.now, codec.NewError(request.ID, reaction, "").Encode())
		}
	}
	h.exchange()
	return received
}

func acceptEveryCall(codec.Frame) string {
	return acceptsCall
}

// failOnText reacts with reaction to each message that contains text, and accepts the others.
func failOnText(text, reaction string) func(codec.Frame) string {
	return func(request codec.Frame) string {
		if strings.Contains(string(request.Encode()), text) {
			return reaction
		}
		return acceptsCall
	}
}

func selectCalls(frames []codec.Frame, action string) []codec.Frame {
	return slices.DeleteFunc(slices.Clone(frames), func(frame codec.Frame) bool { return frame.Action != action })
}

func (h *harness) countSentErrors() int {
	return len(slices.DeleteFunc(slices.Clone(h.sent), func(frame codec.Frame) bool { return frame.Type != codec.TypeError }))
}

// reconnectInOutage returns once the next connection has its handover.
func (h *harness) reconnectInOutage() {
	h.toUpstream = nil
	h.connect()
	h.session.HandleUpstreamState(false)
	h.advance(time.Second)
	h.sendGrant(20, 6)
}

func TestErrorsOfTheCSMSArePaced(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	for end, attemptCount := h.now.Add(time.Minute), 0; h.now.Before(end); {
		if attemptCount == h.countSentErrors() {
			attemptCount++
			h.receive(`[2,"%d","StopTransaction",{"transactionId":1}]`, attemptCount+1000)
		}
		h.runCSMS(100*time.Millisecond, failOnText("StopTransaction", "InternalError"))
	}
	require.InDelta(t, 20, h.countSentErrors(), 1)
}

func TestMessageThatAChargerDropsAfterAnErrorOfTheCSMSIsKept(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1}]`)
	h.runCSMS(10*time.Second, failOnText("StopTransaction", "InternalError"))
	require.Len(t, selectCalls(h.runCSMS(2*time.Minute, acceptEveryCall), "StopTransaction"), 1)
	require.Empty(t, h.status.Ocpp.Faults)
}

func TestModelWithFixedAttemptsGetsNoErrorOfAFailingCSMS(t *testing.T) {
	h := newProxyHarness(t, codec.Version16, ocppcharger.FixedAttempts)
	h.plug()
	h.runCSMS(10*time.Second, failOnText("StartTransaction", "InternalError"))
	require.Len(t, selectCalls(h.runCSMS(5*time.Second, acceptEveryCall), "StartTransaction"), 1)
	require.Zero(t, h.countSentErrors())
}

func TestRetryIntervalStaysWhileTheAttemptsNeedAReboot(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, config *ocppcharger.Config) {
		h.config.Proxy, config.ReportedSettings = &ocpp.ProxyPolicy{}, map[string]string{}
	})
	h.openUpstream()
	h.interceptCall = func(call codec.Frame) string {
		if call.Action != "ChangeConfiguration" {
			return ""
		}
		require.NotContains(t, string(call.Payload), "RetryInterval")
		h.charger.Config.ReportedSettings["TransactionMessageAttempts"] = "30000"
		return `{"status":"RebootRequired"}`
	}
	h.sendGrant(20, 6)
	require.Regexp(t, "needs a Reset", h.status.Ocpp.Warnings)
}

func TestBootThatTheCSMSLeavesPendingIsRepeated(t *testing.T) {
	for _, isTriggered := range []bool{false, true} {
		h := newProxyHarness(t, codec.Version201)
		h.charger.Reboot()
		h.reconnectInOutage()
		h.plug()
		h.session.HandleUpstreamState(true)
		require.Len(t, h.runCSMS(30*time.Second, failOnText("Boot", `{"status":"Pending","interval":100}`)), 1)
		require.Regexp(t, "BootNotification that the CSMS answers with Pending", h.status.Ocpp.Faults)
		duration := 100 * time.Second
		if isTriggered {
			duration = 20 * time.Second
			h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","TriggerMessage",{"requestedMessage":"BootNotification"}]`))
		}
		received := h.runCSMS(duration, acceptEveryCall)
		require.Len(t, selectCalls(received, "BootNotification"), 1)
		require.NotEmpty(t, selectCalls(received, "TransactionEvent"))
		require.Empty(t, h.status.Ocpp.Faults)
	}
}

func TestStatusAtWhichTheCSMSClosesBlocksNothing(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.receive(`[2,"a","StatusNotification",{"connectorId":0,"errorCode":"DoorOpen","status":"Available"}]`)
	h.plug()
	require.Len(t, selectCalls(h.runCSMS(10*time.Second, failOnText("DoorOpen", closesConnection)), "StartTransaction"), 1)
	h.runCSMS(5*time.Minute, failOnText("DoorOpen", closesConnection))
	require.Regexp(t, "has given up a StatusNotification", h.status.Ocpp.Warnings)
}

func TestStatusOutlastsACSMSThatAnswersNothing(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Preparing"}]`)
	h.advance(6 * time.Second)
	h.receive(`[2,"b","StatusNotification",{"connectorId":1,"status":"Faulted"}]`)
	h.runCSMS(10*time.Minute, failOnText("", ignoresCall))
	require.JSONEq(t, `{"connectorId":1,"status":"Faulted"}`, joinPayloads(h.runCSMS(time.Second, acceptEveryCall)))
}

func TestBillingMessageWithoutAReplyIsNamed(t *testing.T) {
	for _, reaction := range []string{closesConnection, ignoresCall} {
		h := newProxyHarness(t, codec.Version16)
		h.plug()
		h.runCSMS(time.Minute, failOnText("MeterValues", reaction))
		require.NoError(t, h.failure)
		require.Regexp(t, "MeterValues that the CSMS does not answer", h.status.Ocpp.Faults)
	}
}

func TestLatestAnsweredStatusReachesTheCSMSFromALaterConnection(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.session.HandleUpstreamState(false)
	for _, connectorID := range []int{2, 3} {
		h.receive(`[2,"a","StatusNotification",{"evseId":1,"connectorId":%d,"connectorStatus":"Faulted"}]`, connectorID)
	}
	h.connect()
	h.receive(`[2,"b","StatusNotification",{"evseId":1,"connectorId":3,"connectorStatus":"Available"}]`)
	h.openUpstream()
	h.sendGrant(20, 6)
	require.JSONEq(t, `{"evseId":1,"connectorId":2,"connectorStatus":"Faulted"}`, joinPayloads(h.runCSMS(time.Second, acceptEveryCall)))
}

func TestRejectedMessageArrivesOnceTheCSMSTakesIt(t *testing.T) {
	h := newProxyHarness(t, codec.Version16, ocppcharger.LacksTrigger)
	h.plug()
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	var received []codec.Frame
	for range 3 {
		received = append(received, h.runCSMS(9*time.Minute, failOnText("MeterValues", "FormationViolation"))...)
		h.reconnectInOutage()
		h.session.HandleUpstreamState(true)
	}
	require.Len(t, selectCalls(received, "StopTransaction"), 1)
	require.Regexp(t, "MeterValues on which the CSMS keeps failing", h.status.Ocpp.Warnings)
	require.Len(t, selectCalls(h.runCSMS(16*time.Minute, acceptEveryCall), "MeterValues"), 1)
	require.Empty(t, h.status.Ocpp.Warnings)
}

func TestDeliveredCopyIsNotSentAgainAfterAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	const start = `[2,"a","StartTransaction",{"connectorId":1,"idTag":"A"}]`
	h.session.HandleUpstreamState(false)
	h.receive(start)
	h.advance(4 * time.Second)
	h.session.HandleUpstreamState(true)
	require.Len(t, h.runCSMS(time.Second, acceptEveryCall), 1)
	h.reconnectInOutage()
	h.connect()
	h.openUpstream()
	h.receive(start)
	h.sendGrant(20, 6)
	require.Empty(t, h.runCSMS(5*time.Second, acceptEveryCall))
	require.Contains(t, joinPayloads(h.sent), `"transactionId":77`)
}

func TestChargerThatFollowsNoLimitIsCutWithinASecondInAnOutage(t *testing.T) {
	h := newProxyHarness(t, codec.Version16, ocppcharger.AcceptsNoProfile)
	h.session.HandleUpstreamState(false)
	h.plug()
	h.advance(5 * time.Second)
	h.refusesTransactions = true
	h.sendGrant(0, 0)
	h.advance(time.Second)
	h.requireDraw(0)
}

func TestTransactionThatNeedsAnIDIsStoppedInAnOutageAndBilled(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(20, 20)
	h.advance(15 * time.Second)
	h.requireDraw(0)
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	require.Len(t, selectCalls(h.runCSMS(20*time.Second, failOnText("StopTransaction", "InternalError")), "StartTransaction"), 1)
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	require.Contains(t, joinPayloads(selectCalls(h.runCSMS(time.Minute, acceptEveryCall), "StopTransaction")), `"transactionId":77,`)
	require.Empty(t, h.handover.TransactionAliases)
	require.Empty(t, h.handover.BillingRisk)
}

func TestRepeatedNotificationThatTheCSMSRejectsLeavesTheBillingQueue(t *testing.T) {
	for errorCode, maxAttemptCount := range map[string]int{"NotImplemented": 2, "GenericError": 19} {
		h := newScriptedHarness(t, codec.Version16)
		for attemptCount := 0; attemptCount == h.countSentErrors(); attemptCount++ {
			require.Less(t, attemptCount, maxAttemptCount)
			h.receive(`[2,"a","SecurityEventNotification",{"type":"StartupOfTheDevice"}]`)
			h.runCSMS(time.Minute, failOnText("Security", errorCode))
		}
		require.NoError(t, h.failure)
		require.Regexp(t, "SecurityEventNotification", h.status.Ocpp.Warnings)
	}
}

func TestEqualNotificationsHoldUpNoTransaction(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	for range 2 {
		h.receive(`[2,"a","FirmwareStatusNotification",{"status":"Idle"}]`)
		h.runCSMS(5*time.Second, failOnText("Firmware", "InternalError"))
	}
	h.plug()
	require.Len(t, selectCalls(h.runCSMS(2*time.Second, failOnText("Firmware", "InternalError")), "StartTransaction"), 1)
	require.Empty(t, h.handover.BillingRisk)
}

func TestCSMSGetsNoMessageIDTwice(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1}]`)
	received := h.runCSMS(10*time.Second, failOnText("StopTransaction", "InternalError"))
	require.Equal(t, "a", received[0].ID)
	received = append(received, h.runCSMS(time.Minute, acceptEveryCall)...)
	require.Greater(t, len(received), 2)
	for index, call := range received {
		require.False(t, slices.ContainsFunc(received[:index], func(earlier codec.Frame) bool { return earlier.ID == call.ID }), call.ID)
	}
	require.Empty(t, h.handover.UnrelayedCalls)
}

func TestCopyFromAnEarlierConnectionLeavesItsMessageIDToTheCharger(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1}]`)
	h.advance(4 * time.Second)
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	received := selectCalls(h.runCSMS(time.Minute, acceptEveryCall), "StopTransaction")
	require.Len(t, received, 1)
	require.NotEqual(t, "a", received[0].ID)
}

func TestCopyWithADuplicateNameSurvivesAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1,"reason":"Local","reason":"Local"}]`)
	h.advance(4 * time.Second)
	h.reconnectInOutage()
	require.Contains(t, string(bytes.Join(h.handover.UnrelayedCalls, nil)), "StopTransaction")
}

func TestAnsweredStatusOutlastsErrorsOfTheCSMSUnlessItIsInvalid(t *testing.T) {
	for errorCode, expectedCount := range map[string]int{"InternalError": 1, "GenericError": 1, "FormationViolation": 0, "NotImplemented": 0} {
		h := newScriptedHarness(t, codec.Version16)
		h.session.HandleUpstreamState(false)
		h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Faulted"}]`)
		h.session.HandleUpstreamState(true)
		require.Less(t, len(h.runCSMS(time.Minute, failOnText("Faulted", errorCode))), 10)
		require.Regexp(t, "StatusNotification that the CSMS answers with", append(h.status.Ocpp.Faults, h.status.Ocpp.Warnings...))
		require.Equal(t, expectedCount, strings.Count(joinPayloads(h.runCSMS(time.Minute, acceptEveryCall)), "Faulted"), errorCode)
		require.Empty(t, h.status.Ocpp.Faults)
	}
}

func TestCopiesOfAnotherVersionHoldUpNoBillingAndWaitForThatVersion(t *testing.T) {
	old := newScriptedHarness(t, codec.Version16)
	old.session.HandleUpstreamState(false)
	old.receive(`[2,"a","StatusNotification",{"connectorId":1,"errorCode":"NoError","status":"Faulted"}]`)
	for transactionID := range 2 { // The charger drops the first after its error.
		old.receive(`[2,"b","StopTransaction",{"transactionId":%d}]`, transactionID)
		old.advance(4 * time.Second)
	}

	h := newProxyHarness(t, codec.Version201)
	h.handover = old.handover
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	h.plug()
	received := h.runCSMS(20*time.Second, failOnText("StopTransaction", "NotImplemented"))
	require.NotEmpty(t, selectCalls(received, "TransactionEvent"))
	require.NotRegexp(t, `"transactionId":\d}|Faulted`, joinPayloads(received))
	require.Regexp(t, "StopTransaction that can reach the CSMS only on a connection with ocpp1.6", h.status.Ocpp.Warnings)

	old.handover = h.handover
	old.reconnectInOutage()
	old.session.HandleUpstreamState(true)
	require.Equal(t, `{"transactionId":0}{"transactionId":1}`, joinPayloads(selectCalls(old.runCSMS(time.Minute, acceptEveryCall), "StopTransaction")))
}

func TestConnectionIsClosedWellBeforeAnAuthorizeTimesOut(t *testing.T) {
	const microOcppTimeout, roundTrip = 20 * time.Second, 2 * time.Second
	h := newScriptedHarness(t, codec.Version16)
	h.charger.Config.ReportedSettings = map[string]string{"AllowOfflineTxForUnknownId": "false"}
	h.reconnectInOutage()
	h.receive(`[2,"a","Authorize",{"idTag":"A"}]`)
	h.advance(microOcppTimeout - roundTrip)
	require.ErrorIs(t, h.failure, ocpp.ErrUpstreamUnavailable)
}

func TestChargerThatSendsNoRequestedMessageIsNamed(t *testing.T) {
	for _, triggerStatus := range []string{"Accepted", "Rejected"} {
		h := newHarness(t, codec.Version16)
		h.interceptCall = func(call codec.Frame) string {
			if call.Action != "TriggerMessage" {
				return ""
			}
			return `{"status":"` + triggerStatus + `"}`
		}
		h.connect()
		h.sendGrant(20, 20)
		h.advance(150 * time.Second)
		require.Equal(t, triggerStatus == "Accepted", strings.Contains(strings.Join(h.status.Ocpp.Faults, ""), "sends no message"))
	}
}

func TestAbandonedConnectionSendsNoCopy(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Preparing"}]`)
	h.isStalled = true
	h.advance(3 * time.Second)
	h.session.HandleUpstreamState(true)
	require.Empty(t, h.runCSMS(2*time.Second, acceptEveryCall))
	h.isStalled = false
	require.Contains(t, joinPayloads(h.runCSMS(time.Second, acceptEveryCall)), "Preparing")
}

func TestTriggeredSampleOutsideTheBillingQueueShowsNoDroppedMessage(t *testing.T) {
	for _, context := range []string{"", `"context":"Trigger",`} {
		h := newScriptedHarness(t, codec.Version16)
		h.interceptCall = func(call codec.Frame) string {
			if call.Action != "TriggerMessage" {
				return ""
			}
			return `{"status":"Accepted"}`
		}
		const periodic = `[2,"a","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[]}]`
		h.session.HandleUpstreamState(false)
		h.receive(periodic)
		h.advance(4 * time.Second)
		if h.reconnectInOutage(); context != "" {
			h.advance(10 * time.Second)
		}
		h.receive(`[2,"b","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{%s"value":"7"}]}]}]`, context)
		for range 6 {
			h.receive(periodic)
			h.advance(4 * time.Second)
		}
		require.NoError(t, h.failure)
		require.Empty(t, h.status.Ocpp.Warnings)
		h.session.HandleUpstreamState(true)
		require.Len(t, selectCalls(h.runCSMS(5*time.Second, acceptEveryCall), "MeterValues"), 2)
	}
}

func TestBootIsAcceptedWhateverFormItsIntervalHas(t *testing.T) {
	for interval, expected := range map[string]string{"300.0": "300", `"300"`: "300", "null": "0", "1e12": "2147483647"} {
		h := newScriptedHarness(t, codec.Version201)
		h.receive(`[2,"a","BootNotification",{}]`)
		h.replyFromUpstream(`{"status":"Accepted","interval":` + interval + `}`)
		require.Contains(t, joinPayloads(h.sent), `"interval":`+expected+`,"status":"Accepted"`)
	}
}
