package ocpp_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// newProbedHarness returns a charger that follows no limit and has a transaction. It accepts a trigger of its event while *acceptsProbe is set.
func newProbedHarness(t *testing.T, acceptsProbe *bool, obeysStop bool) *harness {
	h := newScriptedHarness(t, codec.Version201)
	h.interceptCall = func(call codec.Frame) string {
		const accepted, rejected = `{"status":"Accepted"}`, `{"status":"Rejected"}`
		*acceptsProbe = *acceptsProbe && (call.Action != "RequestStopTransaction" || !obeysStop)
		if *acceptsProbe && strings.Contains(string(call.Payload), `"TransactionEvent"`) {
			return accepted
		}
		return map[string]string{"RequestStopTransaction": accepted, "Reset": accepted, "SetChargingProfile": rejected, "TriggerMessage": rejected}[call.Action]
	}
	h.sendGrant(20, 20)
	h.reportStart(1, "DRIVER-A")
	return h
}

const triggeredEvent = `{"eventType":"Updated","triggerReason":"Trigger","transactionInfo":{"transactionId":"1"}}`

// stopInOutage stops that transaction, whose end waits in the charger for a minute.
func stopInOutage(t *testing.T, acceptsProbe *bool, obeysStop bool) *harness {
	h := newProbedHarness(t, acceptsProbe, obeysStop)
	h.relayBilling("TransactionEvent", triggeredEvent)
	h.session.HandleUpstreamState(false)
	h.setRefusal(true)
	h.advance(time.Minute)
	return h
}

func TestStopThatIsObeyedInAnOutageIsNotFollowedByAReset(t *testing.T) {
	h := stopInOutage(t, new(true), true)
	require.Zero(t, h.countSent("Reset")+h.countSent("ChangeAvailability"))
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED, h.status.Ocpp.Activity)
	h.openUpstream()
	h.reportEnd(1, "", "Remote", h.now.Add(-59*time.Second))
	h.setRefusal(false)
	h.advance(6 * time.Second) // The backlog ends after 3 s.
	require.Contains(t, joinPayloads(selectCalls(h.sent, "RequestStartTransaction")), "DRIVER-A")
}

func TestUnreportedRestartInAnOutageIsReset(t *testing.T) {
	acceptsProbe := true
	h := stopInOutage(t, &acceptsProbe, true)
	acceptsProbe, h.sent = true, nil
	h.advance(2100 * time.Millisecond)
	require.Equal(t, 1, h.countSent("Reset"))
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)
}

func TestStopThatNoProbeConfirmsIsFollowedByAReset(t *testing.T) {
	require.Equal(t, 1, stopInOutage(t, new(true), false).countSent("Reset"))
	require.Equal(t, 1, stopInOutage(t, new(false), false).countSent("Reset"))
}

func TestStatusNamesAVehicleWhoseOutletWasEnabledInAnOutage(t *testing.T) {
	const sample = `{"eventType":"Updated","offline":true,"evse":{"id":1},"timestamp":"2030-03-01T12:00:01Z","transactionInfo":{"transactionId":"1"}}`
	h := stopInOutage(t, new(false), false)
	h.receive(`[2,"a","TransactionEvent",%s]`, sample)
	h.reportStatusInOutage("Unavailable")
	h.setRefusal(false)
	h.advance(6 * time.Second)
	h.reportStatusInOutage("Occupied")
	h.openUpstream()
	h.relayBilling("TransactionEvent", sample)
	require.Regexp(t, "must be plugged in again", h.status.Ocpp.Faults)
	require.True(t, h.status.Ocpp.HasStrandedVehicle)
}

func TestStopFollowsTheLateReplyThatAssignsItsID(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.setRefusal(true)
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"A"}]`)
	h.advance(2500 * time.Millisecond)
	h.replyFromUpstream(`{"transactionId":7,"idTagInfo":{"status":"Accepted"}}`)
	require.JSONEq(t, `{"transactionId":7}`, joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")))
}

func TestTransactionThatStartsBehindAFailedMessageIsStopped(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		acceptsProbe := true
		h := stopInOutage(t, &acceptsProbe, true)
		interceptOthers := h.interceptCall
		h.interceptCall = func(call codec.Frame) string {
			return cmp.Or(map[string]string{"RequestStartTransaction": `{"status":"Accepted"}`}[call.Action], interceptOthers(call))
		}
		h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","transactionInfo":{"transactionId":"1","stoppedReason":"Remote"}}]`)
		h.advance(4 * time.Second)
		h.reportStatusInOutage("Occupied")
		h.reportUntriggeredChange()
		h.setRefusal(!isResumed)
		h.advance(20 * time.Second)
		require.Equal(t, isResumed, h.countSent("RequestStartTransaction") > 0)
		require.Zero(t, h.countSent("Reset"))
		acceptsProbe = true
		h.setRefusal(true)
		h.advance(14 * time.Second)
		require.Equal(t, 1, h.countSent("Reset"))
	}
}

func TestRecentEventsOfAResetTransactionHideNoLostSession(t *testing.T) {
	for _, status := range []string{"Unavailable", "Occupied"} {
		h := stopInOutage(t, new(false), false)
		endedAt := h.now.Add(-time.Second)
		h.reportStatusInOutage("Unavailable")
		h.openUpstream()
		h.reportStatus("", status)
		h.relayBilling("TransactionEvent", `{"eventType":"Updated","timestamp":"`+codec.FormatTime(endedAt)+`","transactionInfo":{"transactionId":"1"}}`)
		h.reportEnd(1, "", "ImmediateReset", endedAt)
		h.setRefusal(false)
		h.advance(6 * time.Second)
		h.reportStatus("", "Occupied")
		require.Regexp(t, "must be plugged in again", h.status.Ocpp.Faults, status)
	}
}

func TestResumeWhoseStartWaitsInTheChargerIsNotCalledFailed(t *testing.T) {
	h := stopInOutage(t, new(true), true)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"RequestStartTransaction": `{"status":"Accepted"}`}[call.Action]
	}
	h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","transactionInfo":{"transactionId":"1","stoppedReason":"Remote"}}]`)
	h.advance(4 * time.Second)
	h.reportStatusInOutage("Occupied")
	h.reportUntriggeredChange()
	h.setRefusal(false)
	h.advance(5 * time.Minute)
	require.Equal(t, 1, h.countSent("RequestStartTransaction"))
	require.False(t, h.status.Ocpp.HasStrandedVehicle)
}

func TestRejectedProbeShowsNoEndBehindAQueuedTriggerOrWithoutAnAcceptedStop(t *testing.T) {
	for _, isTriggerQueued := range []bool{false, true} {
		acceptsProbe := true
		h := newProbedHarness(t, &acceptsProbe, false)
		if !isTriggerQueued {
			h.relayBilling("TransactionEvent", triggeredEvent)
			h.interceptCall = func(codec.Frame) string { return `{"status":"Rejected"}` }
		}
		acceptsProbe = false
		h.session.HandleUpstreamState(false)
		h.setRefusal(true)
		h.advance(12 * time.Second)
		require.Equal(t, 1, h.countSent("Reset"))
	}
}

func TestEndedOutletThatCannotBeProbedCountsAsRunningInAnOutage(t *testing.T) {
	h := newProbedHarness(t, new(false), false)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","transactionInfo":{"transactionId":"1"}}]`)
	h.setRefusal(true)
	h.advance(4 * time.Second)
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)
	h.advance(11 * time.Second)
	require.Equal(t, 1, h.countSent("Reset"))
}

// findActivityAfterOutage has a transaction end in an outage. The charger answers later checks with triggerStatus and queueReply.
func findActivityAfterOutage(t *testing.T, reconnects bool, triggerStatus, queueReply string) chargerpb.OcppActivity {
	const end = `{"eventType":"Ended","triggerReason":"StopAuthorized","transactionInfo":{"transactionId":"1"}}`
	h := newProbedHarness(t, new(false), false)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"end","TransactionEvent",%s]`, end)
	h.setRefusal(true)
	h.advance(3500 * time.Millisecond)
	if h.setRefusal(false); reconnects {
		h.reconnectInOutage()
		h.reportStatusInOutage("Occupied")
	}
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"TriggerMessage": fmt.Sprintf(`{"status":%q}`, triggerStatus), "GetTransactionStatus": queueReply}[call.Action]
	}
	h.openUpstream()
	h.relayBilling("TransactionEvent", end)
	h.advance(20 * time.Second)
	return h.status.Ocpp.Activity
}

const emptyQueueReply = `{"messagesInQueue":false}`

func TestAssumedTransactionEndsOnceTheChargerDeniesItAndHasAnEmptyQueue(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE, findActivityAfterOutage(t, reconnects, "Rejected", emptyQueueReply))
		for _, replies := range [][2]string{{"Rejected", `{"messagesInQueue":true}`}, {"Rejected", "{}"}, {"Accepted", emptyQueueReply}} {
			require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, findActivityAfterOutage(t, reconnects, replies[0], replies[1]), replies)
		}
	}
}

func TestAssumedTransactionEndsWithTheBacklog(t *testing.T) {
	var err error
	if activity := findActivityAfterOutage(t, false, "NotImplemented", emptyQueueReply); activity != chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE {
		err = fmt.Errorf("expected an idle charger, got %v", activity)
	}
	knownbug.ExpectFailure(t, "ocpp-assumed-transaction-outlasts-outage", "got OCPP_ACTIVITY_RUNNING", err)
}

func TestAssumedTransactionOutlastsAPauseInTheBacklog(t *testing.T) {
	const end = `{"eventType":"Ended","triggerReason":"StopAuthorized","transactionInfo":{"transactionId":"1"}}`
	h := newProbedHarness(t, new(false), false)
	answerCall := h.interceptCall
	// The simulated charger does not know of the scripted backlog.
	h.interceptCall = func(call codec.Frame) string {
		return cmp.Or(answerCall(call), map[string]string{"GetTransactionStatus": `{"messagesInQueue":true}`}[call.Action])
	}
	h.advance(time.Minute)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"end","TransactionEvent",%s]`, end)
	h.setRefusal(true)
	h.advance(3500 * time.Millisecond)
	h.openUpstream()
	h.relayBilling("TransactionEvent", end)
	h.advance(5 * time.Second)
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)
}
