package csms_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// newDrainingWorld returns a gateway that has just begun to deliver three samples.
func newDrainingWorld(t *testing.T, replyDelay time.Duration) (*world, *gateway) {
	w := newWorld(t)
	w.isDown, w.replyDelay = true, replyDelay
	g := w.connect(codec.Version16)
	for index := range 3 {
		w.sample(g, "5", index)
	}
	for w.isDown = false; len(w.received) == 0; {
		w.advance(tick)
	}
	return w, g
}

func TestReconnectAtAnyStepOfADeliveryCausesNoDuplicate(t *testing.T) {
	for _, replyDelay := range []time.Duration{time.Second, 20 * time.Second} {
		for step := range time.Duration(30) {
			w, g := newDrainingWorld(t, replyDelay)
			w.advance(step * replyDelay / 10)
			g.Detach()
			w.connect(codec.Version16)
			w.advance(2 * time.Minute)
			require.Len(t, w.received, 3, "reply delay %v, step %d", replyDelay, step)
		}
	}
}

func TestAuthorizationWaitsOnlyBrieflyForTheQueue(t *testing.T) {
	for _, fault := range []recordtest.Fault{recordtest.NoFault, recordtest.Unreachable} {
		w, g := newDrainingWorld(t, 20*time.Second)
		g.Detach()
		w.store.SetFault(fault)
		w.replyDelay = 0
		w.requireResult(w.connect(codec.Version16), "Authorize", `{"idTag":"A"}`)
	}
}

func TestRefusalLastsUntilTheCSMSAcceptsAnotherIDTag(t *testing.T) {
	const event = `{"idToken":{"idToken":%q},"transactionInfo":{"transactionId":"5"}}`
	for _, isQueued := range []bool{false, true} {
		w := newWorld(t)
		w.isDown, w.react = true, func(call codec.Frame) string {
			if strings.Contains(string(call.Payload), `"A"`) {
				return `{"idTokenInfo":{"status":"Blocked"}}`
			}
			return `{"idTokenInfo":{"status":"Accepted"}}`
		}
		g := w.connect(codec.Version201)
		for _, idTag := range []string{"A", "B"} {
			w.requireResult(g, "TransactionEvent", fmt.Sprintf(event, idTag))
			w.isDown = false
			w.advance(5 * time.Second)
			require.Equal(t, idTag == "A", g.IsRefused(`"5"`))
			g.kill()
			w.isDown = isQueued
			g = w.connect(codec.Version201)
			require.Equal(t, idTag == "A", g.IsRefused(`"5"`))
		}
	}
}

func TestQueueIsDeliveredOnceTheRepeatedBootIsGivenUp(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.requireResult(g, "BootNotification", `{}`)
	w.stop(g, "5")
	w.isDown, w.react = false, failOnText("BootNotification", `{"status":"Pending","interval":5}`)
	w.advance(3 * time.Second)
	require.Equal(t, 1, w.countMessages(pending))
	w.react = failOnText("BootNotification", "FormationViolation")
	w.advance(10 * time.Second)
	require.Zero(t, w.countMessages(pending))
}

func TestEqualNotificationsOfOneSecondAreNoRepetition(t *testing.T) {
	const notification = `{"type":%q,"timestamp":"2030-03-01T12:00:00Z"}`
	for _, isDown := range []bool{false, true} {
		w := newWorld(t)
		w.isDown = isDown
		g := w.connect(codec.Version16)
		for _, eventType := range []string{"A", "A", "B", "A", "C"} {
			w.requireResult(g, "SecurityEventNotification", fmt.Sprintf(notification, eventType))
		}
		// The result has not reached the charger in time.
		w.advance(20 * time.Second)
		w.requireResult(g, "SecurityEventNotification", fmt.Sprintf(notification, "C"))
		w.isDown = false
		w.advance(5 * time.Second)
		require.Len(t, w.accepted, 5)
	}
}

// Each sequence of reactions ends with an acceptance. The CSMS has carried out each call without a reply.
func TestAllCopiesThatTheCSMSCarriesOutHaveOneID(t *testing.T) {
	reactions := []string{"InternalError", closesConnection, "FormationViolation"}
	for _, fault := range []recordtest.Fault{recordtest.NoFault, recordtest.Unreachable} {
		for number := range 81 {
			sequence := []string{reactions[number%3], reactions[number/3%3], reactions[number/9%3], reactions[number/27]}
			w, remaining := newWorld(t), sequence
			w.react = func(call codec.Frame) (reaction string) {
				if call.Action != "Heartbeat" && len(remaining) > 0 {
					reaction, remaining = remaining[0], remaining[1:]
				}
				return reaction
			}
			g := w.connect(codec.Version16)
			w.store.SetFault(fault)
			w.send(g, "StopTransaction", `{"transactionId":5}`)
			w.advance(7 * time.Second)
			w.store.SetFault(recordtest.NoFault)
			for range 5 {
				w.advance(10 * time.Second)
				w.retryRejected(g)
			}
			w.advance(time.Second)
			require.Zero(t, w.countMessages(pending)+w.countMessages(rejected), sequence)
			for _, call := range w.accepted {
				require.Equal(t, w.accepted[0].ID, call.ID, sequence)
			}
		}
	}
}

// newUnansweredWorld returns a gateway with a sample that the CSMS has carried out without a reply.
func newUnansweredWorld(t *testing.T) (*world, *gateway) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.reactOnce(closesConnection)
	w.sample(g, "5", 0)
	return w, g
}

func TestCopyWhoseErrorTheCSMSRepeatsForItsIDIsDeliveredAndMarked(t *testing.T) {
	for _, errorCode := range []string{"InternalError", "ProtocolError"} {
		w, g := newUnansweredWorld(t)
		w.react = failOnText(w.received[0].ID+`"`, errorCode)
		for range 5 {
			w.advance(8 * time.Second)
			w.retryRejected(g)
		}
		w.advance(5 * time.Second)
		require.Len(t, w.accepted, 2, errorCode)
		require.Zero(t, w.countMessages(pending)+w.countMessages(rejected), errorCode)
		require.Equal(t, 1, w.countMessages(duplicates), errorCode)
	}
}

// runOutageAfterLostReply returns the ids of the two copies that the CSMS carries out. It fails while isFailing is true.
func runOutageAfterLostReply(t *testing.T, isFailing func(w *world, elapsed time.Duration) bool) (firstID, secondID string) {
	w, _ := newUnansweredWorld(t)
	startedAt := w.now
	w.react = func(call codec.Frame) string {
		if call.Action != "Heartbeat" && isFailing(w, w.now.Sub(startedAt)) {
			return "InternalError"
		}
		return accepts
	}
	w.advance(4 * time.Minute)
	require.Len(t, w.accepted, 2)
	return w.accepted[0].ID, w.accepted[1].ID
}

func TestCopyKeepsItsIDThroughALongOutage(t *testing.T) {
	for duration := 5 * time.Second; duration < 3*time.Minute; duration += 10 * time.Second {
		firstID, secondID := runOutageAfterLostReply(t, func(_ *world, elapsed time.Duration) bool { return elapsed < duration })
		require.Equal(t, firstID, secondID, "outage of %v", duration)
	}
}

func TestKnownFaultOfAnOutageThatEndsJustBeforeANewID(t *testing.T) {
	var failure error
	if firstID, secondID := runOutageAfterLostReply(t, func(w *world, _ time.Duration) bool { return len(w.received) < 8 }); firstID != secondID {
		failure = fmt.Errorf("the copies have the ids %s and %s", firstID, secondID)
	}
	knownbug.ExpectFailure(t, "an outage that ends just before a new id changes the id of a copy", "the copies have the ids", failure)
}

func TestCopyOnWhichTheCSMSFailsUnderEachIDIsRejected(t *testing.T) {
	w, g := newUnansweredWorld(t)
	w.react = failOnText(`"index":0`, "InternalError")
	w.stop(g, "5")
	w.advance(3 * time.Minute)
	require.Equal(t, []string{`{"transactionId":5,"index":0}`, `{"transactionId":5}`}, listPayloads(w.accepted))
	require.True(t, w.store.ListMessages(rejected)[0].IsPossiblyDuplicated)
}

func TestNotificationsThatHaveHadErrorsNeverCloseTheConnection(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	w.store.SetFault(recordtest.Unreachable)
	g := w.connect(codec.Version16)
	for round := range 3 {
		for index := range 2 * csms.MaxQueuedCalls {
			w.send(g, "MeterValues", fmt.Sprintf(`{"timestamp":"%d-%d"}`, round, index))
			w.advance(csms.ErrorDelay)
		}
		w.send(g, "StopTransaction", `{"transactionId":5}`)
		require.NoError(t, g.failure)
		history := g.GetHistory()
		require.Equal(t, round == 2, strings.Contains(g.GetWarning(), "has given up a MeterValues"))
		g.kill()
		client := w.store.NewClient()
		g = w.addGateway(client, billingqueue.New(client, "charger"), csms.NewProxy(csms.Config{Version: codec.Version16, History: history}))
	}
	w.isDown = false
	w.store.SetFault(recordtest.NoFault)
	w.advance(time.Minute)
	require.Len(t, w.accepted, 4*csms.MaxQueuedCalls)
	require.JSONEq(t, `{"timestamp":"2-127"}`, string(w.accepted[len(w.accepted)-1].Payload))
}

// A gateway of cluster version 5 sends each pending message without checking its payload.
func TestMalformedMessageIsRejectedWithoutTheCSMS(t *testing.T) {
	for earlierCount := range 3 {
		w := newWorld(t)
		w.isDown = true
		g := w.connect(codec.Version16)
		for index := range earlierCount {
			w.sample(g, "5", index)
		}
		w.requireResult(g, "StopTransaction", `{"transactionId":5,`)
		w.stop(g, "6")
		require.Equal(t, earlierCount+1, w.countMessages(pending))
		require.Equal(t, "MalformedPayload", w.store.ListMessages(rejected)[0].ErrorCode)
		w.isDown = false
		w.advance(5 * time.Second)
		require.Len(t, w.received, earlierCount+1)
		require.Equal(t, `{"transactionId":6}`, string(w.received[earlierCount].Payload))
	}
}
