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

func TestSessionWhoseStartWaitsBehindAnotherMessageIsCutAtOnce(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.blockBilling()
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

func TestEndWhoseReportWaitsThroughSeveralPausesIsResumed(t *testing.T) {
	const sample = `[2,"a","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"1"}}]`
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.setUpstream(false)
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
