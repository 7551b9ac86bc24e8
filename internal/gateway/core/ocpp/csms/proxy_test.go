package csms_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

const (
	pending    = wire.BillingQuery_KIND_PENDING
	rejected   = wire.BillingQuery_KIND_REJECTED
	duplicates = wire.BillingQuery_KIND_DUPLICATES
)

func TestMessagesBypassTheOutboxWhileTheCSMSAnswers(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.store.SetFault(recordtest.Unreachable)
	require.Equal(t, "1", w.start(g, "A"))
	w.stop(g, "1")
	require.Equal(t, []string{`{"idTag":"A"}`, `{"transactionId":1}`}, listPayloads(w.accepted))
}

func TestOutboxDeliversInOrderUnderTheIDsOfTheCSMS(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	first, second := w.start(g, "A"), w.start(g, "B")
	w.sample(g, second, 0)
	w.stop(g, first)
	w.isDown = false
	w.advance(2 * time.Second)
	require.Zero(t, w.countMessages(pending))

	// The next connection relays directly, and still translates.
	g.Detach()
	g = w.connect(codec.Version16)
	require.Equal(t, second, g.FindChargerTransactionID("2"))
	w.stop(g, second)
	require.Equal(t, []string{`{"idTag":"A"}`, `{"idTag":"B"}`, `{"transactionId":2,"index":0}`, `{"transactionId":1}`, `{"transactionId":2}`}, listPayloads(w.accepted))
}

func TestSlowCSMSDelaysOnlyTheFirstResultAndGetsNoDuplicate(t *testing.T) {
	w := newWorld(t)
	w.replyDelay = 10 * time.Second
	g := w.connect(codec.Version16)
	localID := w.start(g, "A")
	answeredAt := w.now
	w.sample(g, localID, 0)
	w.requireResult(g, "StatusNotification", `{"connectorId":1}`)
	w.stop(g, localID)
	require.Equal(t, answeredAt, w.now)
	w.advance(time.Minute)
	require.Equal(t, []string{`{"idTag":"A"}`, `{"connectorId":1}`, `{"transactionId":1,"index":0}`, `{"transactionId":1}`}, listPayloads(w.received))
	require.Zero(t, w.countMessages(duplicates))
}

func TestMessageWhoseReplyIsLostIsRepeatedUnderItsID(t *testing.T) {
	for _, reaction := range []string{closesConnection, ignoresCall} {
		for _, isKilled := range []bool{false, true} {
			w := newWorld(t)
			g := w.connect(codec.Version16)
			w.react = failOnText("StopTransaction", reaction)
			w.stop(g, "5")
			if w.react = failOnText("never", ""); isKilled {
				g.kill()
				w.forward()
			}
			w.advance(time.Minute)
			require.Len(t, w.received, 2)
			require.Equal(t, w.received[0], w.received[1])
			require.Equal(t, w.received[0].ID, w.store.ListMessages(duplicates)[0].MessageId)
		}
	}
}

func TestCSMSThatDropsConnectionsForSecondsGetsEveryMessageInOrder(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText(`"index":0`, closesConnection)
	w.sample(g, "5", 0)
	w.stop(g, "5")
	w.advance(45 * time.Second)
	w.react = failOnText("never", "")
	w.advance(time.Minute)
	require.Equal(t, []string{`{"transactionId":5,"index":0}`, `{"transactionId":5}`}, slices.Compact(listPayloads(w.received)))
	require.Zero(t, w.countMessages(rejected))
}

func TestReconnectsDuringErrorsOfTheCSMSStartNoProbeWithinAMinute(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText(`"index":0`, "InternalError")
	w.sample(g, "5", 0)
	w.stop(g, "5")
	for range 4 {
		w.advance(4 * time.Second)
		g.kill()
		g = w.connect(codec.Version16)
	}
	w.advance(10 * time.Second)
	require.Empty(t, listPayloads(w.accepted))
}

func TestKnownFaultOfAProbeAtTheEndOfAnOutageOfTheCSMS(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	// The outage ends just before the first probe.
	w.react = func(call codec.Frame) string {
		if call.Action != "StopTransaction" {
			return "InternalError"
		}
		w.react = failOnText("never", "")
		return accepts
	}
	w.sample(g, "5", 0)
	w.stop(g, "5")
	w.advance(3 * time.Minute)
	var failure error
	if payloads := listPayloads(w.accepted); !slices.Equal(payloads, []string{`{"transactionId":5,"index":0}`, `{"transactionId":5}`}) {
		failure = fmt.Errorf("the CSMS has accepted %v", payloads)
	}
	knownbug.ExpectFailure(t, "a probe overtakes the first message", `accepted [{"transactionId":5} {"transactionId":5,"index":0}]`, failure)
}

func TestKnownFaultOfAReplyThatTheGatewayCannotRecord(t *testing.T) {
	w, g := newDrainingWorld(t, time.Second)
	g.client.Kill() // The gateway goes on, but is cut off from the outbox.
	w.advance(2 * time.Second)
	require.Nil(t, g.reply, "the gateway has had the reply")
	w.replyDelay = 0
	w.forward()
	w.advance(time.Minute)
	require.Equal(t, w.received[0].ID, w.store.ListMessages(duplicates)[0].MessageId)
	var failure error
	if len(w.received) != 3 {
		failure = fmt.Errorf("the CSMS has received %d calls for 3 messages", len(w.received))
	}
	knownbug.ExpectFailure(t, "an unrecorded reply causes a duplicate", "received 4 calls", failure)
}

func TestCSMSThatAnswersNothingGetsNoFurtherDuplicates(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText("", ignoresCall)
	w.sample(g, "5", 0)
	w.stop(g, "5")
	w.advance(time.Hour)
	w.react = failOnText("never", "")
	w.advance(time.Minute)
	require.Equal(t, []string{`{"transactionId":5,"index":0}`, `{"transactionId":5,"index":0}`, `{"transactionId":5}`}, listPayloads(w.received))
}

func TestRepetitionAtAnotherGatewayGetsTheSameIDAndIsNotDeliveredAgain(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	localID := w.start(g, "A")
	g.kill()
	w.isDown = false
	w.forward()
	require.Equal(t, localID, w.start(w.connect(codec.Version16), "A"))
	require.Len(t, w.received, 1)
}

func TestRejectedMessagesHoldUpNoLaterOneAndArriveAfterARetry(t *testing.T) {
	for _, errorCode := range []string{"FormationViolation", "ProtocolError", "RpcFrameworkError", "NotImplemented"} {
		w := newWorld(t)
		g := w.connect(codec.Version16)
		w.react = failOnText("MeterValues", errorCode)
		for index := range 20 {
			w.sample(g, "5", index)
		}
		w.stop(g, "5")
		require.Equal(t, []string{`{"transactionId":5}`}, listPayloads(w.accepted))
		require.Equal(t, errorCode, w.store.ListMessages(rejected)[19].ErrorCode)
		require.Contains(t, g.GetWarning(), "rejected (20)")

		w.react = failOnText("never", "")
		w.retryRejected(g)
		w.advance(tick)
		require.Len(t, w.accepted, 21)
		require.Equal(t, `{"transactionId":5,"index":19}`, string(w.accepted[20].Payload))
		require.NotEqual(t, w.received[0].ID, w.accepted[1].ID)
		require.Empty(t, g.GetWarning())
	}
}

func TestMessagesOfARejectedStartFollowItAndGetItsID(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText(`"A"`, "PropertyConstraintViolation")
	first := w.start(g, "A")
	w.stop(g, first)
	w.stop(g, w.start(g, "B"))
	require.Equal(t, 2, w.countMessages(rejected))
	w.react = failOnText("never", "")
	w.retryRejected(g)
	w.advance(tick)
	require.Equal(t, []string{`{"idTag":"B"}`, `{"transactionId":1}`, `{"idTag":"A"}`, `{"transactionId":2}`}, listPayloads(w.accepted))
}

func TestMessageOnWhichTheCSMSFailsHoldsUpLaterOnesForMinutesOnly(t *testing.T) {
	for _, test := range []struct {
		text, reaction string
		rejectedCount  int
	}{{`"A"`, "InternalError", 102}, {"MeterValues", "InternalError", 100}, {`"index":0`, closesConnection, 1}, {`"index":0`, ignoresCall, 1}} {
		w := newWorld(t)
		w.isDown, w.react = true, failOnText(test.text, test.reaction)
		g := w.connect(codec.Version16)
		first := w.start(g, "A")
		for index := range 100 {
			w.sample(g, first, index)
		}
		w.stop(g, first)
		w.stop(g, w.start(g, "B"))
		w.isDown = false
		w.advance(45 * time.Second)
		if test.reaction == "InternalError" {
			require.Contains(t, g.GetFault(), "later billing messages wait")
		}
		w.advance(2 * time.Minute)
		require.Zero(t, w.countMessages(pending), test)
		require.Equal(t, test.rejectedCount, w.countMessages(rejected), test)
		require.Empty(t, g.GetFault())
	}
}

func TestCSMSThatFailsOnEverythingGetsAllInOrderAndNoIDTwice(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText("", "InternalError")
	first := w.start(g, "A")
	w.sample(g, first, 0)
	w.stop(g, first)
	w.stop(g, w.start(g, "B"))
	w.advance(time.Hour)
	require.Less(t, len(w.received), 260, "the attempts must be paced")
	w.react = failOnText("never", "")
	w.advance(time.Minute)
	require.Equal(t, []string{`{"idTag":"A"}`, `{"transactionId":1,"index":0}`, `{"transactionId":1}`, `{"idTag":"B"}`, `{"transactionId":2}`}, listPayloads(w.accepted))
	for index, call := range w.received {
		require.False(t, slices.ContainsFunc(w.received[:index], func(earlier codec.Frame) bool { return earlier.ID == call.ID }), call.ID)
	}
}

func TestLaterMessageThatFailedInAnOutagePassesOneThatKeepsFailing(t *testing.T) {
	w := newWorld(t)
	g := w.connect(codec.Version16)
	w.react = failOnText("", "InternalError")
	w.sample(g, "5", 0)
	w.stop(g, "5")
	w.advance(10 * time.Minute)
	w.react = failOnText("MeterValues", "InternalError")
	w.advance(time.Minute)
	require.Equal(t, []string{`{"transactionId":5}`}, listPayloads(w.accepted))
	require.Equal(t, 1, w.countMessages(rejected))
}

func TestForwarderDeliversMessagesOfAnySizeWithoutTheCharger(t *testing.T) {
	stop := `{"transactionId":5,"transactionData":"` + strings.Repeat("x", 1_000_000) + `"}`
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.requireResult(g, "StopTransaction", stop)
	require.Nil(t, w.forward(), "the queue has a holder")
	g.Detach()
	w.advance(tick)
	forwarder := w.forward()
	w.advance(10 * time.Minute)
	w.isDown = false
	w.advance(31 * time.Second)
	require.True(t, slices.Equal([]string{stop}, listPayloads(w.accepted)))
	require.True(t, forwarder.isStopped)
}

func TestForwarderDoesNotDialOnceTheChargerHasConnectedElsewhere(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.stop(g, "5")
	g.kill()
	forwarder := w.forward()
	w.advance(time.Minute)
	g = w.connect(codec.Version16)
	w.isDown = false
	w.advance(2 * time.Second)
	generation := g.GetLinkGeneration()
	w.advance(time.Minute)
	require.True(t, forwarder.isStopped)
	require.Equal(t, generation, g.GetLinkGeneration())
	require.Len(t, w.received, 1)
}

func TestMessagesOfTheOtherVersionGetAConnectionOfTheirOwn(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		w := newWorld(t)
		w.isDown = true
		g := w.connect(codec.Version16)
		w.stop(g, w.start(g, "A"))
		g.kill()
		if w.isDown = false; isRefused {
			w.refusedVersion = codec.Version16
		}
		g = w.connect(codec.Version201)
		w.requireResult(g, "TransactionEvent", `{"eventType":"Started"}`)
		w.advance(5 * time.Second)
		expected := []string{`{"idTag":"A"}`, `{"transactionId":1}`, `{"eventType":"Started"}`}
		if isRefused {
			expected = expected[2:]
			require.Equal(t, "VersionRefused", w.store.ListMessages(rejected)[0].ErrorCode)
		}
		require.Equal(t, expected, listPayloads(w.accepted))
		require.Equal(t, codec.Version201, g.version)
	}
}

func TestMessageGetsNoResultWhileNeitherTheCSMSNorTheOutboxTakesIt(t *testing.T) {
	for name, breakOutbox := range map[string]func(*recordtest.Store){
		"unreachable":  func(store *recordtest.Store) { store.SetFault(recordtest.Unreachable) },
		"lost replies": func(store *recordtest.Store) { store.SetFault(recordtest.LostReplies) },
		"full":         func(store *recordtest.Store) { store.SetQuota(1) },
	} {
		w := newWorld(t)
		g := w.connect(codec.Version16)
		breakOutbox(w.store)
		w.isDown = true
		id := w.send(g, "StopTransaction", `{"transactionId":5}`)
		w.advance(4 * time.Second)
		require.Equal(t, "InternalError", g.replies[id].ErrorCode, name)
		require.True(t, g.IsHoldingBilling())

		w.isDown = false
		w.advance(3 * time.Second)
		w.stop(g, "5")
		w.stop(g, "6")
		require.False(t, g.IsHoldingBilling())
		w.store.SetFault(recordtest.NoFault)
		w.advance(time.Minute)
		require.Equal(t, []string{`{"transactionId":5}`, `{"transactionId":6}`}, listPayloads(w.received), name)
		require.Zero(t, w.countMessages(pending))
	}
}

func TestNothingOvertakesAQueueThatCannotBeRead(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.stop(g, "5")
	g.kill()
	w.store.SetFault(recordtest.Unreachable)
	w.isDown = false
	g = w.connect(codec.Version16)
	g.conditions.RepeatsAfterErrors = false
	id := w.send(g, "StopTransaction", `{"transactionId":6}`)
	w.advance(csms.HoldTimeout)
	require.Empty(t, w.received)
	require.NotContains(t, g.replies, id)
	require.ErrorIs(t, g.failure, csms.ErrUnavailable)
}

func TestEqualNotificationsAreAllDelivered(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	for range 2 {
		w.requireResult(g, "FirmwareStatusNotification", `{"status":"Idle"}`)
	}
	w.requireResult(g, "SecurityEventNotification", `{"type":"StartupOfTheDevice"}`)
	w.isDown, w.react = false, failOnText("Security", "NotImplemented")
	w.advance(2 * time.Second)
	require.Len(t, w.accepted, 2)
	require.Zero(t, w.countMessages(pending)+w.countMessages(rejected))
	require.Contains(t, g.GetWarning(), "SecurityEventNotification")
}

func TestRestoredMessagesWaitForAnAdmin(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.stop(g, "5")
	g.kill()
	w.store.HoldMessages()
	w.isDown = false
	g = w.connect(codec.Version16)
	w.stop(g, "6")
	w.advance(time.Minute)
	require.Empty(t, w.received)
	require.Contains(t, g.GetFault(), "billing release")
}

func TestSampleThatTheOutboxHasDeliveredIsNotRelayedAtItsRepetition(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	w.sample(g, "5", 0)
	w.isDown = false
	w.advance(5 * time.Second)
	g.kill()
	w.sample(w.connect(codec.Version16), "5", 0)
	require.Len(t, w.received, 1)
}

func TestSlowRelayOfAKilledGatewayIsMarkedAsPossiblyDuplicated(t *testing.T) {
	w := newWorld(t)
	w.replyDelay = 10 * time.Second
	g := w.connect(codec.Version16)
	g.commandDelay = tick
	w.sample(g, "5", 0)
	g.kill()
	w.replyDelay = 0
	w.forward()
	w.advance(time.Minute)
	require.Len(t, w.received, 2)
	require.Equal(t, w.received[0].ID, w.received[1].ID)
	require.Equal(t, 1, w.countMessages(duplicates))
}

func TestAcceptedProbeRejectsNoLaterMessageAtItsFirstError(t *testing.T) {
	w := newWorld(t)
	w.isDown = true
	g := w.connect(codec.Version16)
	for index := range 3 {
		w.sample(g, "5", index)
	}
	hasFailed := false
	w.isDown, w.react = false, func(call codec.Frame) string {
		if strings.Contains(string(call.Payload), `"index":2`) && !hasFailed {
			hasFailed = true
			return "InternalError"
		}
		return failOnText(`"index":0`, "InternalError")(call)
	}
	w.advance(3 * time.Minute)
	require.Equal(t, []string{`{"transactionId":5,"index":1}`, `{"transactionId":5,"index":2}`}, listPayloads(w.accepted))
}
