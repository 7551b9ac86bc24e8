package ocpp_test

import (
	"fmt"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// Nothing that a gateway has answered or must still do may exist only in the memory of one connection.
// Each connection of these tests is at another gateway, so it has no DeviceHistory.

const stepDuration = 100 * time.Millisecond

// billingRun has a CSMS that is down at first, and later answers with result.
type billingRun struct {
	*harness
	isCSMSUp  bool
	result    string
	delivered []codec.Frame
}

func newBillingRun(t *testing.T, version codec.Version, idTagStatus string) *billingRun {
	r := &billingRun{
		harness: newProxyHarness(t, version),
		result:  fmt.Sprintf(version.Choose(`{"idTagInfo":{"status":%q},"transactionId":77}`, `{"idTokenInfo":{"status":%q}}`), idTagStatus),
	}
	r.charger.Config.MeterPeriod = time.Second
	r.sendGrant(20, 20)
	r.setUpstream(false)
	return r
}

func (r *billingRun) getResult(call codec.Frame) string {
	if call.Action == "MeterValues" {
		return "{}"
	}
	return r.result
}

func (r *billingRun) run(duration time.Duration) {
	r.delivered = append(r.delivered, r.runCSMS(duration, r.getResult)...)
	require.NoError(r.t, r.failure)
}

func (r *billingRun) reconnect() {
	r.isStalled, r.toUpstream = false, nil
	r.connect()
	r.setUpstream(r.isCSMSUp)
	r.sendGrant(20, 20)
}

func (r *billingRun) startCSMS() {
	if !r.isCSMSUp {
		r.isCSMSUp = true
		r.setUpstream(true)
	}
}

// forwardQueue delivers the outbox's messages while the charger is offline.
func (r *billingRun) forwardQueue() {
	r.queue.Release()
	client := r.store.NewClient()
	orphans, err := client.ClaimOrphans(r.t.Context(), 1)
	require.NoError(r.t, err)
	for _, orphan := range orphans {
		forwarder, queue := csms.NewForwarder(orphan.Queue), billingqueue.NewClaimed(client, orphan.Claim)
		forwarder.HandleLinkOpen(r.config.Version)
		for !forwarder.IsFinished() {
			output := forwarder.Step(r.now, csms.Conditions{})
			require.True(r.t, output.Command != nil || len(output.ToCSMS) > 0, "the forwarder makes no progress")
			for _, call := range r.appendFrames(nil, output.ToCSMS) {
				r.delivered = append(r.delivered, call)
				forwarder.HandleMessage(r.now, codec.NewResult(call.ID, []byte(r.getResult(call))).Encode())
			}
			if output.Command != nil {
				result, err := queue.Execute(r.t.Context(), output.Command)
				forwarder.HandleCommandResult(r.now, result, err)
			}
		}
		queue.Release()
	}
}

var transactionIDField = regexp.MustCompile(`"transactionId":\d+`)

func (r *billingRun) requireAnsweredMessagesDelivered() {
	isAnswered := map[string]bool{}
	for _, frame := range r.sent {
		isAnswered[frame.ID] = isAnswered[frame.ID] || frame.Type == codec.TypeResult
	}
	delivered, answeredCount := transactionIDField.ReplaceAllString(joinPayloads(r.delivered), ""), 0
	for _, call := range r.chargerCalls {
		if csms.IsTransactional(call) && isAnswered[call.ID] {
			answeredCount++
			require.Contains(r.t, delivered, transactionIDField.ReplaceAllString(string(call.Payload), ""))
		}
	}
	require.GreaterOrEqual(r.t, answeredCount, 2)
}

func TestReconnectAtAnyStepLosesNoAnsweredMessageAndNoRefusal(t *testing.T) {
	const csmsStartStep, stepCount = 15, 30
	faults := map[string]func(r *billingRun){
		"reconnect": (*billingRun).reconnect,
		"lost replies": func(r *billingRun) {
			r.isStalled = true
			r.run(5 * stepDuration)
			r.reconnect()
		},
		"offline": func(r *billingRun) {
			r.isCSMSUp = true
			r.forwardQueue()
			r.reconnect()
		},
		"outage of the outbox": func(r *billingRun) {
			r.store.SetFault(recordtest.Unreachable)
			r.reconnect()
			r.run(5 * time.Second)
			r.store.SetFault(recordtest.NoFault)
			r.reconnect()
		},
	}
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for idTagStatus, expectedAmps := range map[string]int32{"Accepted": 20, "Blocked": 0} {
			for name, injectFault := range faults {
				for faultStep := range stepCount {
					t.Run(fmt.Sprint(idTagStatus, ", ", name, " at step ", faultStep), func(t *testing.T) {
						r := newBillingRun(t, version, idTagStatus)
						r.plug()
						for step := range stepCount {
							if step == csmsStartStep {
								r.startCSMS()
							}
							if step == faultStep {
								injectFault(r)
							}
							r.run(stepDuration)
						}
						r.run(10 * time.Second)
						r.requireDraw(expectedAmps)
						r.charger.SetVehicle(0, ocppcharger.Vehicle{})
						r.run(5 * time.Second)
						r.requireAnsweredMessagesDelivered()
						claimed, err := r.store.NewClient().Attach(t.Context(), "charger")
						require.NoError(t, err)
						require.Zero(t, claimed.Queue.PendingCount)
						require.Empty(t, claimed.Queue.RefusedTransactionIds)
					})
				}
			}
		}
	})
}

func TestStopOfARefusedTransactionIsRepeatedUntilItEnds(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, status := range []string{"Accepted", "Rejected"} {
			r, action := newBillingRun(t, version, "Blocked"), version.Choose("RemoteStopTransaction", "RequestStopTransaction")
			r.interceptCall = func(call codec.Frame) string {
				return map[string]string{action: `{"status":"` + status + `"}`}[call.Action]
			}
			r.charger.Config.MeterPeriod = 0
			r.plug()
			r.startCSMS()
			r.run(time.Minute)
			r.requireDraw(20)
			require.Less(t, r.countSent(action), 5, "the stops must be paced")
			r.interceptCall = nil
			r.run(time.Minute)
			r.requireDraw(0)
		}
	})
}

func TestTransactionThatIsRefusedWhileItIsInterruptedIsNotResumed(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	localID := h.startInOutage()
	h.sendGrant(0, 0)
	h.receive(`[2,"end","StopTransaction",{"transactionId":%s,"reason":"Other"}]`, localID)
	h.setUpstream(true)
	h.runCSMS(time.Second, failOnText("StartTransaction", `{"idTagInfo":{"status":"Blocked"},"transactionId":77}`))
	h.sendGrant(20, 20)
	h.advance(10 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

func TestStopOfAMisdirectedResumeIsRepeatedOnTheNextConnection(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h, action := newScriptedHarness(t, version), version.Choose("RemoteStopTransaction", "RequestStopTransaction")
		h.reportStart(1, "DRIVER-A")
		h.interrupt()
		h.sendGrant(20, 6)
		h.advance(3 * time.Second)
		h.reportStatus("Available", "Available")
		h.advance(10 * time.Second)
		h.reportStatus("Preparing", "Occupied")
		h.reportStart(2, "DEPOT")
		require.Equal(t, 1, h.countSent(action))
		h.reconnectProxy(20)
		h.advance(time.Second)
		require.Equal(t, 2, h.countSent(action))
	})
}

func TestMalformedBillingMessageIsDeliveredOrRejected(t *testing.T) {
	for payload, isJSON := range map[string]bool{
		`{"transactionId":1,"idTag":"Bus \ud83d"}`:    true,
		"{\"transactionId\":1,\"idTag\":\"Bus\n1\"}":  false,
		`{"transactionId":1,"meterStop":5000,}`:       false,
		`{"transactionId":1,"transactionData":[{"val`: false,
		`[{"transactionId":1}]`:                       false,
	} {
		h := newScriptedHarness(t, codec.Version16)
		for _, id := range []string{"first", "repetition"} {
			h.receive(`[2,%q,"StopTransaction",%s]`, id, payload)
			h.advance(time.Second)
			if isJSON && id == "first" {
				require.Equal(t, payload, joinPayloads(h.toUpstream))
				h.replyFromUpstream("{}")
			}
			require.Equal(t, "{}", h.findReply(id), payload)
			require.Empty(t, h.toUpstream, payload)
		}
		if rejected := h.store.ListMessages(wire.BillingQuery_KIND_REJECTED); !isJSON {
			require.Len(t, rejected, 1, payload)
			require.Equal(t, payload, string(rejected[0].Payload))
		}
	}
}

func TestTriggeredSamplesInAnOutageGetErrorsAndKeepTheConnection(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.blockBilling()
	for index := range 2 * csms.MaxQueuedCalls {
		h.receive(`[2,"sample","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"value":"%d","context":"Trigger"}]}]}]`, index)
		h.advance(csms.ErrorDelay)
		require.NoError(t, h.failure)
		require.Equal(t, index+1, h.countSentErrors())
	}
	h.receive(`[2,"end","StopTransaction",%s]`, formatStop(1))
	require.Empty(t, h.handover.BillingRisk, "a charger need not repeat a triggered sample")
}

func TestCallOfTheCSMSWithAnUnknownTransactionIDWaitsForTheQueue(t *testing.T) {
	for _, outageDuration := range []time.Duration{2 * time.Second, time.Minute} {
		h := newScriptedHarness(t, codec.Version16)
		localID := h.startInOutage()
		h.setUpstream(true)
		h.runCSMS(time.Second, acceptEveryCall)
		h.store.SetFault(recordtest.Unreachable)
		h.reconnectProxy(20)
		h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","RemoteStopTransaction",{"transactionId":77}]`))
		h.advance(outageDuration)
		h.store.SetFault(recordtest.NoFault)
		h.advance(2 * time.Second)
		stops := joinPayloads(selectCalls(h.sent, "RemoteStopTransaction"))
		if outageDuration == time.Minute {
			require.Empty(t, stops)
			require.True(t, slices.ContainsFunc(h.toUpstream, func(reply codec.Frame) bool { return reply.ID == "csms" && reply.ErrorCode == "InternalError" }))
		} else {
			require.JSONEq(t, `{"transactionId":`+localID+`}`, stops)
		}
	}
}

func TestQueuedBillingMessagesOfAnyKindExceedNoRateLimit(t *testing.T) {
	for action, template := range map[string]string{
		"MeterValues":               `{"connectorId":1,"meterValue":[{"timestamp":%q,"sampledValue":[{"value":"1","context":"Sample.Clock"}]}]}`,
		"SecurityEventNotification": `{"type":"SettingSystemTime","timestamp":%q}`,
	} {
		h := newScriptedHarness(t, codec.Version16)
		for index := range 700 {
			h.receive(`[2,"queued",%q,`+template+`]`, action, codec.FormatTime(h.now.Add(time.Duration(index-701)*time.Minute)))
			require.Equal(t, []string{action}, h.answerUpstream())
			require.NoError(t, h.failure)
		}
	}
}

// The gateway does not know what the CSMS has had from earlier connections, so it filters no status.
func TestStatusThatTheGatewayTriggersAfterAReconnectIsRelayed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version)
		h.reconnectProxy(20)
		require.Len(t, selectCalls(h.runCSMS(2*time.Second, acceptEveryCall), "StatusNotification"), 1)
	})
}
