package ocpp_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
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
			for h.upstreamFailure = nil; h.upstreamFailure == nil && h.failure == nil; {
				h.advance(time.Second)
			}
			h.setUpstream(true)
		case reaction == closesConnection:
			h.setUpstream(false)
			h.advance(time.Second)
			h.setUpstream(true)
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
	h.setUpstream(false)
	h.advance(time.Second)
	h.sendGrant(20, 6)
}

func TestRetryIntervalStaysWhileTheAttemptsNeedAReboot(t *testing.T) {
	h := newHarness(t, codec.Version16, func(h *harness, config *ocppcharger.Config) {
		h.config.Proxy, config.ReportedSettings = &csms.Policy{}, map[string]string{}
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
	require.Regexp(t, "needs a Reset", h.handover.BillingRisk)
}

func TestBootThatTheCSMSLeavesPendingIsRepeated(t *testing.T) {
	for _, isTriggered := range []bool{false, true} {
		h := newProxyHarness(t, codec.Version201)
		h.charger.Reboot()
		h.reconnectInOutage()
		h.plug()
		h.setUpstream(true)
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
		h.runCSMS(2*time.Minute, failOnText("MeterValues", reaction))
		require.NoError(t, h.failure)
		require.Regexp(t, "MeterValues that the CSMS does not answer", h.status.Ocpp.Faults)
	}
}

func TestLatestAnsweredStatusReachesTheCSMSFromALaterConnection(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.setUpstream(false)
	for _, connectorID := range []int{2, 3} {
		h.receive(`[2,"a","StatusNotification",{"evseId":1,"connectorId":%d,"connectorStatus":"Faulted"}]`, connectorID)
	}
	h.connect()
	h.receive(`[2,"b","StatusNotification",{"evseId":1,"connectorId":3,"connectorStatus":"Available"}]`)
	h.openUpstream()
	h.sendGrant(20, 6)
	require.JSONEq(t, `{"evseId":1,"connectorId":2,"connectorStatus":"Faulted"}`, joinPayloads(h.runCSMS(time.Second, acceptEveryCall)))
}

func TestAnsweredStatusOutlastsErrorsOfTheCSMSUnlessItIsInvalid(t *testing.T) {
	for errorCode, expectedCount := range map[string]int{"InternalError": 1, "GenericError": 1, "FormationViolation": 0, "NotImplemented": 0} {
		h := newScriptedHarness(t, codec.Version16)
		h.setUpstream(false)
		h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Faulted"}]`)
		h.setUpstream(true)
		require.Less(t, len(h.runCSMS(time.Minute, failOnText("Faulted", errorCode))), 10)
		require.Regexp(t, "StatusNotification that the CSMS answers with", append(h.status.Ocpp.Faults, h.status.Ocpp.Warnings...))
		require.Equal(t, expectedCount, strings.Count(joinPayloads(h.runCSMS(time.Minute, acceptEveryCall)), "Faulted"), errorCode)
		require.NotRegexp(t, "CSMS", h.status.Ocpp.Faults)
	}
}

func TestConnectionIsClosedWellBeforeAnAuthorizeTimesOut(t *testing.T) {
	const microOcppTimeout, roundTrip = 20 * time.Second, 2 * time.Second
	h := newScriptedHarness(t, codec.Version16)
	h.charger.Config.ReportedSettings = map[string]string{"AllowOfflineTxForUnknownId": "false"}
	h.reconnectInOutage()
	h.receive(`[2,"a","Authorize",{"idTag":"A"}]`)
	h.advance(microOcppTimeout - roundTrip)
	require.ErrorIs(t, h.failure, csms.ErrUnavailable)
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

func TestBootIsAcceptedWhateverFormItsIntervalHas(t *testing.T) {
	for interval, expected := range map[string]string{"300.0": "300", `"300"`: "300", "null": "0", "1e12": "2147483647"} {
		h := newScriptedHarness(t, codec.Version201)
		h.receive(`[2,"a","BootNotification",{}]`)
		h.replyFromUpstream(`{"status":"Accepted","interval":` + interval + `}`)
		require.Contains(t, joinPayloads(h.sent), `"interval":`+expected+`,"status":"Accepted"`)
	}
}
