package ocpp_test

import (
	"fmt"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Package csms tests the delivery of billing messages. These tests show that they are not in the way of the charger's other calls.

func TestOutageOfADayLosesNoMessageAndHidesNoVehicle(t *testing.T) {
	for version, expectedActions := range map[codec.Version][]string{
		codec.Version16:  {"StopTransaction", "StartTransaction", "MeterValues", "StopTransaction"},
		codec.Version201: {"TransactionEvent", "TransactionEvent", "TransactionEvent"},
	} {
		// This model would drop a message at its fifth error.
		h := newProxyHarness(t, version, ocppcharger.FixedAttempts, ocppcharger.LacksTrigger)
		h.plug()
		h.runUpstream(time.Second)
		h.setUpstream(false)
		for _, vehicle := range []ocppcharger.Vehicle{{}, {MaxAmps: 32}, {}} {
			h.charger.SetVehicle(0, vehicle)
			h.advance(100 * time.Millisecond)
			require.Equal(t, vehicle.MaxAmps > 0, h.status.Ocpp.Demand == chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
			require.Zero(t, h.countSentErrors())
			require.Empty(t, h.runUpstream(8*time.Hour))
		}
		h.setUpstream(true)
		var actions []string
		for _, call := range h.runCSMS(time.Second, acceptEveryCall) {
			if csms.IsTransactional(call) {
				actions = append(actions, call.Action)
			}
		}
		require.Equal(t, expectedActions, actions)
		require.Empty(t, h.store.ListMessages(wire.BillingQuery_KIND_PENDING))
		require.Empty(t, h.status.Ocpp.Faults)
	}
}

func TestMessageStaysInTheChargerWhileNothingCanTakeIt(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version)
		h.plug()
		h.answerUpstream()
		h.blockBilling()
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(10 * time.Second)
		h.plug()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand, "the charger cannot report its next vehicle")
		require.Regexp(t, "keeps its billing messages", h.status.Ocpp.Faults)
		h.runUpstream(time.Hour)
		h.sendGrant(10, 6)
		h.requireLimit(10)

		h.store.SetFault(recordtest.NoFault)
		h.runUpstream(2 * time.Minute)
		pending := h.store.ListMessages(wire.BillingQuery_KIND_PENDING)
		require.True(t, pending[0].EndsTransaction)
		require.Regexp(t, `meterStart|"Started"`, string(pending[1].Payload))
		require.Empty(t, h.status.Ocpp.Faults)
	})
}

func TestChargerWhoseAttemptsCannotBeRaisedGetsNoError(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version, ocppcharger.FixedAttempts)
		h.blockBilling()
		h.plug()
		h.advance(csms.HoldTimeout)
		require.ErrorIs(t, h.failure, csms.ErrUnavailable)
		require.Zero(t, h.countSentErrors())
	})
}

func TestMessageThatAChargerDropsAfterAnErrorIsKept(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.holdStart(1, "A")
	h.receive(`[2,"b","StopTransaction",%s]`, formatStop(1))
	h.advance(csms.HoldTimeout)
	require.ErrorIs(t, h.failure, csms.ErrUnavailable)
	require.Equal(t, 1, h.countSentErrors())
	require.NotEmpty(t, h.handover.BillingRisk)
	h.config.History = h.session.GetDeviceHistory(h.now)
	h.store.SetFault(recordtest.NoFault)
	h.connect()
	require.Contains(t, h.openUpstream(), "StartTransaction")
}

// findReply returns the payload of the latest result with this id.
func (h *harness) findReply(id string) (payload string) {
	for _, frame := range h.sent {
		if frame.ID == id && frame.Type == codec.TypeResult {
			payload = string(frame.Payload)
		}
	}
	return payload
}

// startInOutage returns the transaction id that the gateway has assigned.
func (h *harness) startInOutage() string {
	h.setUpstream(false)
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"A"}]`)
	return regexp.MustCompile(`"transactionId":(\d+)`).FindStringSubmatch(h.findReply("start"))[1]
}

func TestSessionThatBeganInAnOutageIsStoppedByItsID(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	localID := h.startInOutage()
	h.advance(4 * time.Second)
	h.setRefusal(true)
	require.JSONEq(t, `{"transactionId":`+localID+`}`, joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")))
	require.Zero(t, h.countSent("UnlockConnector"))
}

func TestCallOfTheCSMSNamesATransactionByTheChargersID(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	localID := h.startInOutage()
	h.setUpstream(true)
	h.runCSMS(time.Second, acceptEveryCall)
	h.reconnectProxy(20)
	h.runCSMS(time.Second, acceptEveryCall)
	h.callFromUpstream("RemoteStopTransaction", `{"transactionId":77}`)
	require.JSONEq(t, `{"transactionId":`+localID+`}`, joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")))
	require.JSONEq(t, formatStop(77), h.relayBilling("StopTransaction", formatStop(localID)))
}

func TestTransactionIsStoppedForGoodOnceTheCSMSRefusesItsIDTag(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	localID := h.startInOutage()
	h.setUpstream(true)
	h.runCSMS(time.Second, failOnText("StartTransaction", `{"idTagInfo":{"status":"Blocked"},"transactionId":77}`))
	require.JSONEq(t, `{"transactionId":`+localID+`}`, joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")))
	h.sendGrant(0, 0)
	h.receive(`[2,"end","StopTransaction",{"transactionId":%s,"reason":"Other"}]`, localID)
	h.sendGrant(20, 20)
	h.advance(10 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

// sendInOrder plays a charger with a single queue, and a CSMS that takes replyDelay for each reply, until isDone.
func (h *harness) sendInOrder(calls []string, replyDelay time.Duration, isDone func() bool) {
	var dueAt time.Time
	for index, end := 0, h.now.Add(time.Minute); !isDone(); h.advance(100 * time.Millisecond) {
		require.True(h.t, h.now.Before(end))
		if index < len(calls) && (index == 0 || h.findReply(fmt.Sprint("queued-", index-1)) != "") {
			h.receive(`[2,"queued-%d",%s]`, index, calls[index])
			index++
		}
		if len(h.toUpstream) > 0 && dueAt.IsZero() {
			dueAt = h.now.Add(replyDelay)
		} else if len(h.toUpstream) > 0 && !h.now.Before(dueAt) {
			h.session.HandleUpstreamMessage(h.now, codec.NewResult(h.toUpstream[0].ID, []byte(acceptsCall)).Encode())
			h.toUpstream, dueAt = h.toUpstream[1:], time.Time{}
		}
	}
}

func TestRefusedSessionIsStoppedAsSoonBehindASlowCSMS(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.setRefusal(true)
	calls := []string{`"StatusNotification",{"connectorId":1,"status":"Preparing"}`}
	for index := range 5 {
		calls = append(calls, fmt.Sprintf(`"MeterValues",{"connectorId":2,"transactionId":5,"index":%d}`, index))
	}
	calls = append(calls, `"StatusNotification",{"connectorId":1,"status":"Charging"}`, `"StartTransaction",{"connectorId":1,"idTag":"DRIVER-A"}`)
	startedAt := h.now
	h.sendInOrder(calls, 5*time.Second, func() bool { return h.countSent("RemoteStopTransaction") > 0 })
	require.Less(t, h.now.Sub(startedAt), 3*time.Second)
}

func TestStationWhoseQueueNeverEmptiesIsResumed(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	h.sendGrant(0, 0)
	h.reportEnd(1, "", "Other", h.now)
	h.sendGrant(20, 20)
	var calls []string
	for index := range 100 {
		calls = append(calls, fmt.Sprintf(`"MeterValues",{"connectorId":2,"transactionId":5,"index":%d}`, index))
	}
	startedAt := h.now
	h.sendInOrder(calls, 3*time.Second, func() bool { return h.countSent("RemoteStartTransaction") > 0 })
	require.Less(t, h.now.Sub(startedAt), 3*time.Second)
}

func TestStartIsNeitherRelayedNorAnsweredBeforeTheStoreHasItsRegister(t *testing.T) {
	const start = `[2,"start","StartTransaction",{"connectorId":1,"idTag":"A","meterStart":2000}]`
	h := newScriptedHarness(t, codec.Version16)
	h.lacksStore = true
	h.receive(start)
	require.Empty(t, h.toUpstream)
	h.advance(time.Second)
	require.Len(t, h.toUpstream, 1, "an outage of the store must not keep the message from the CSMS")

	// The gateway fails directly after its reply, so the next one has only what the store has.
	h = newScriptedHarness(t, codec.Version16)
	h.receive(start)
	h.replyFromUpstream(`{"transactionId":1}`)
	h.handover = h.storedHandover
	h.reconnectProxy(20)
	h.reportStatus("Charging", "")
	h.receiveSamples(1, `{"value":"7000"}`)
	require.EqualValues(t, 5000, h.status.SessionEnergyWh)
	require.False(t, h.status.Ocpp.IsEnergyPartial)
}

func TestTransactionIDOfTheOtherVersionIsNotUsed(t *testing.T) {
	old := newScriptedHarness(t, codec.Version201)
	old.reportStart(1, "DRIVER-A")
	h := newScriptedHarness(t, codec.Version16)
	h.handover = old.handover
	h.reconnectProxy(20)
	h.setRefusal(true)
	h.advance(2 * time.Second)
	require.Zero(t, h.countSent("RemoteStopTransaction"))
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":12}]`)
	require.JSONEq(t, `{"transactionId":12}`, joinPayloads(selectCalls(h.sent, "RemoteStopTransaction")))
}
