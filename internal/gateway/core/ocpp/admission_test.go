package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// reportStatusInOutage gets its answer from the gateway.
func (h *harness) reportStatusInOutage(status string) {
	h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":%[1]q,"connectorStatus":%[1]q}]`, status)
}

func (h *harness) setRefusal(refusesTransactions bool) {
	h.refusesTransactions = refusesTransactions
	h.sendGrant(20, 20)
}

func TestStartOfAVehicleThatHasLeftGivesNoIDToTheNext(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "EARLIER")
	h.reportStatusInOutage("Available")
	h.reportStatusInOutage("Charging")
	h.setRefusal(true)
	h.advance(12 * time.Second)
	h.dropStart(1, "EARLIER")
	require.Contains(t, joinPayloads(h.sent), "transactionId")
	h.advance(20 * time.Second)
	require.Zero(t, h.countSent("RemoteStopTransaction"))
	require.Equal(t, 1, h.countSent("Reset"))
}

func TestSessionWhoseStartWaitsBehindAnotherMessageIsCutAtOnce(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(4 * time.Second)
	h.reportStatusInOutage("Charging")
	h.advance(2 * time.Second)
	h.setRefusal(true)
	require.Equal(t, 1, h.countSent("UnlockConnector"))
}

func TestStopFollowsTheReplyThatAssignsItsID(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.setRefusal(true)
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"A"}]`)
	h.advance(200 * time.Millisecond)
	h.replyFromUpstream(`{"idTagInfo":{"status":"Accepted"},"transactionId":77}`)
	h.advance(time.Second)
	require.Regexp(t, `(?s)Blocked.*{"transactionId":77}`, joinPayloads(h.sent))
}

// disableInOutage stops a transaction whose end waits in the charger, and admits it again after the outage.
func disableInOutage(t *testing.T) *harness {
	h := newScriptedHarness(t, codec.Version201)
	h.interceptCall = func(call codec.Frame) string {
		const accepted = `{"status":"Accepted"}`
		return map[string]string{"RequestStopTransaction": accepted, "Reset": accepted, "ChangeAvailability": accepted}[call.Action]
	}
	h.reportStart(1, "DRIVER-A")
	h.session.HandleUpstreamState(false)
	h.setRefusal(true)
	h.advance(15 * time.Second)
	h.reportStatusInOutage("Unavailable")
	h.openUpstream()
	h.setRefusal(false)
	h.advance(6 * time.Second)
	h.reportStatus("", "Occupied")
	return h
}

func TestStatusNamesAVehicleThatAnInoperativeOutletHasLeftWithoutATransaction(t *testing.T) {
	for _, startsAgain := range []bool{false, true} {
		h := disableInOutage(t)
		require.Regexp(t, "must be plugged in again", h.status.Ocpp.Faults)
		if startsAgain {
			h.reportStart(2, "DRIVER-A")
			h.reportEnd(2, "", "Local", h.now)
		} else {
			h.reportStatus("", "Available")
			h.reportStatus("", "Occupied")
		}
		require.Empty(t, h.status.Ocpp.Faults)
	}
}

func TestEndWhoseReportWaitsThroughSeveralPausesIsResumed(t *testing.T) {
	const sample = `[2,"a","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"1"}}]`
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.session.HandleUpstreamState(false)
	h.receive(sample)
	h.advance(4 * time.Second)
	h.reportStatusInOutage("Occupied")
	endedAt := h.now.Add(time.Second)
	for index := range int32(40) {
		h.sendGrant(index%2*20, index%2*20)
		h.advance(7 * time.Second)
	}
	h.openUpstream()
	h.receive(sample)
	h.answerUpstream()
	h.reportEnd(1, "", "Other", endedAt)
	h.advance(3 * time.Second)
	require.Equal(t, 1, h.countSent("RequestStartTransaction"))
}

func TestQueuedStopOfAnEarlierSessionEndsNoStopsOfThePresentOne(t *testing.T) {
	for _, isStartQueued := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version16)
		h.dropStart(1, "EARLIER")
		endedAt := codec.FormatTime(h.now)
		h.reportStatusInOutage("Finishing")
		h.advance(5 * time.Second)
		h.reportStatusInOutage("Charging")
		h.setRefusal(true)
		h.advance(2 * time.Second)
		h.dropStart(1, "EARLIER")
		if isStartQueued {
			h.receive(`[2,"b","StartTransaction",{"connectorId":1,"timestamp":%q}]`, endedAt)
			h.advance(time.Second)
		}
		h.receive(`[2,"c","StopTransaction",{"transactionId":1,"timestamp":%q}]`, endedAt)
		h.advance(20 * time.Second)
		require.Equal(t, 1, h.countSent("Reset"), "isStartQueued %t", isStartQueued)
	}
}

func TestEndIsResumedAfterASecondPauseBesideASlowCSMS(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	endedAt := h.now.Add(time.Second)
	for _, limitAmps := range []int32{0, 20, 0, 20} {
		h.sendGrant(limitAmps, limitAmps)
		h.advance(2500 * time.Millisecond)
	}
	h.reportEnd(1, "", "Other", endedAt)
	h.advance(3 * time.Second)
	require.Equal(t, 1, h.countSent("RemoteStartTransaction"))
}
