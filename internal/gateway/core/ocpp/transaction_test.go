package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// newScriptedHarness returns a proxy whose simulated charger only answers calls. The test sends its reports.
func newScriptedHarness(t *testing.T, version codec.Version) *harness {
	h := newProxyHarness(t, version, ocppcharger.LacksTrigger)
	h.charger.RequestHeartbeat(h.now.AddDate(1, 0, 0))
	return h
}

// replyFromUpstream answers every call that has reached the CSMS with payload.
func (h *harness) replyFromUpstream(payload string) {
	for ; len(h.toUpstream) > 0; h.exchange() {
		request := h.toUpstream[0]
		h.toUpstream = h.toUpstream[1:]
		h.session.HandleUpstreamMessage(h.now, codec.NewResult(request.ID, []byte(payload)).Encode())
	}
}

func (h *harness) reportStatus(status16, status201 string) {
	h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":%q,"connectorStatus":%q,"timestamp":%q}]`, status16, status201, codec.FormatTime(h.now))
	h.answerUpstream()
}

func formatIDToken(idTag string) string {
	if idTag == "" {
		return ""
	}
	return fmt.Sprintf(`,"idToken":{"idToken":%q}`, idTag)
}

func (h *harness) reportStart(transactionID int, idTag string) {
	if h.config.Version == codec.Version16 {
		h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":%q}]`, idTag)
	} else {
		h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","evse":{"id":1},"transactionInfo":{"transactionId":"%d","chargingState":"Charging"}%s}]`, transactionID, formatIDToken(idTag))
	}
	h.replyFromUpstream(map[codec.Version]string{codec.Version16: fmt.Sprintf(`{"transactionId":%d}`, transactionID), codec.Version201: "{}"}[h.config.Version])
	h.reportStatus("Charging", "Occupied")
}

func (h *harness) reportEnd(transactionID int, idTag, reason string, endedAt time.Time) {
	if h.config.Version == codec.Version16 {
		h.receive(`[2,"end","StopTransaction",{"transactionId":%d,"idTag":%q,"reason":%q,"timestamp":%q}]`, transactionID, idTag, reason, codec.FormatTime(endedAt))
	} else {
		h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","evse":{"id":1},"transactionInfo":{"transactionId":"%d","stoppedReason":%q},"timestamp":%q%s}]`,
			transactionID, reason, codec.FormatTime(endedAt), formatIDToken(idTag))
	}
	h.answerUpstream()
}

func (h *harness) reconnectProxy(limitAmps int32) {
	// The simulated charger would deny the scripted transaction.
	h.interceptCall = func(call codec.Frame) string { return map[string]string{"GetTransactionStatus": "{}"}[call.Action] }
	h.connect()
	h.openUpstream()
	h.sendGrant(limitAmps, limitAmps)
}

func TestOutageAcceptsATagOnlyIfTheChargerCannotHaveItAsBlocked(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, key := range []string{"LocalAuthListEnabled", "AuthorizationCacheEnabled"} {
			for _, value := range []string{"true", "false"} {
				h := newScriptedHarness(t, version)
				h.charger.Config.ReportedSettings = map[string]string{key: value, "Enabled": value}
				h.reconnectProxy(20)
				h.setUpstream(false)
				h.sent = nil
				h.receive(`[2,"a","Authorize",{"idTag":"LOST-CARD"}]`)
				h.advance(csms.HoldTimeout)
				if value == "true" {
					require.NotContains(t, joinPayloads(h.sent), "Accepted")
					require.ErrorIs(t, h.failure, csms.ErrUnavailable)
				} else {
					require.Contains(t, joinPayloads(h.sent), "Accepted")
				}
			}
		}
	})
}

func TestOldVacancyEndsTheDemandOnlyIfNoVehicleFollowsIt(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, hasNextVehicle := range []bool{false, true} {
			h := newScriptedHarness(t, version)
			h.reportStart(1, "DRIVER-A")
			h.reconnectProxy(20)
			h.receive(`[2,"old","StatusNotification",{"evseId":1,"connectorId":1,"status":"Available","connectorStatus":"Available","timestamp":%q}]`, codec.FormatTime(h.now.Add(-time.Minute)))
			h.advance(5 * time.Second)
			require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN, h.status.Ocpp.Demand)
			expected := chargerpb.OcppDemand_OCPP_DEMAND_NONE
			if hasNextVehicle {
				expected = chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM
				h.reportStatus("Preparing", "Occupied")
			}
			h.advance(2 * time.Second)
			require.Equal(t, expected, h.status.Ocpp.Demand)
		}
	})
}

func TestVehicleThatCameAndLeftInABriefDisconnectHasNoDemand(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.sendGrant(0, 0)
	h.advance(20 * time.Second)
	h.reportStatus("", "Available")
	h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","timestamp":%q,"evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":"SuspendedEVSE"}}]`,
		codec.FormatTime(h.now.Add(-5*time.Second)))
	h.answerUpstream()
	h.reportEnd(1, "", "EVDisconnected", h.now)
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
}

func TestEndInAnEarlierPauseIsResumedAlthoughItsStatusHasCausedAnother(t *testing.T) {
	for _, test := range []struct {
		reason, upstreamAction string
		endDelay               time.Duration
		expectedCount          int
	}{{"Other", "", 0, 1}, {"Local", "", 0, 1}, {"Other", "", 8 * time.Second, 0}, {"Other", "UnlockConnector", 0, 0}} {
		h := newScriptedHarness(t, codec.Version16)
		h.reportStart(1, "DRIVER-A")
		endedAt := h.now.Add(test.endDelay)
		for _, limitAmps := range []int32{0, 20} {
			h.sendGrant(limitAmps, 0)
			h.advance(4 * time.Second)
		}
		h.reportStatus("Finishing", "")
		h.sendGrant(0, 0)
		if test.upstreamAction != "" {
			h.callFromUpstream(test.upstreamAction, `{"connectorId":1}`)
		}
		h.reportEnd(1, "", test.reason, endedAt)
		h.sendGrant(20, 0)
		h.advance(3 * time.Second)
		require.Equal(t, test.expectedCount, h.countSent("RemoteStartTransaction"), test)
	}
}

func TestEndOfAVehicleThatHasLeftPreventsNoResumeOfTheNext(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	startedAt := codec.FormatTime(h.now)
	h.advance(4 * time.Second)
	h.reportStatus("", "Available")
	h.relayBilling("TransactionEvent", fmt.Sprintf(`{"eventType":"Started","timestamp":%q,"evse":{"id":1},"transactionInfo":{"transactionId":"1"}}`, startedAt))
	h.sendGrant(0, 0)
	h.reportStatus("", "Occupied")
	h.reportStart(2, "DRIVER-B")
	h.reportEnd(2, "", "Other", h.now)
	h.sendGrant(20, 0)
	h.advance(3 * time.Second)
	require.Contains(t, joinPayloads(selectCalls(h.sent, "RequestStartTransaction")), "DEPOT")
}

func TestTransactionThatTheCSMSRefusesBeforeTheFirstGrantIsNotResumed(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.connect()
	h.openUpstream()
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"A"}]`)
	h.advance(time.Second)
	h.replyFromUpstream(`{"transactionId":1,"idTagInfo":{"status":"Blocked"}}`)
	h.sendGrant(20, 20)
	h.reconnectProxy(0)
	h.reportEnd(1, "A", "Other", h.now)
	h.reportStatus("Finishing", "")
	h.sendGrant(20, 6)
	h.advance(10 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

func TestStartAndEndBehindTheLastStatusOfASessionLeaveNoDemand(t *testing.T) {
	for _, test := range []struct {
		status                    string
		sessionDuration, endDelay time.Duration
	}{{"Available", 3 * time.Second, 0}, {"Available", 0, 0}, {"Finishing", 3 * time.Second, 0}, {"Available", 0, 15 * time.Second}, {"Available", 3 * time.Second, 15 * time.Second}} {
		h := newScriptedHarness(t, codec.Version16)
		startedAt := h.now
		h.reportStatus("Charging", "")
		h.advance(test.sessionDuration)
		endedAt := h.now
		h.advance(time.Second)
		h.reportStatus(test.status, "")
		h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"DRIVER-A","timestamp":%q}]`, startedAt.Format(time.RFC3339Nano))
		h.replyFromUpstream(`{"transactionId":1}`)
		h.advance(test.endDelay)
		h.reportEnd(1, "", "EVDisconnected", endedAt)
		h.advance(5 * time.Second)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand, test)
		require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE, h.status.Ocpp.Activity, test)
	}
}

func TestSessionOfUnderASecondAtZeroAwaitsNoResume(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newScriptedHarness(t, version)
		h.sendGrant(0, 0)
		h.advance(20 * time.Second)
		h.reportStatus("Preparing", "Occupied")
		h.reportStatus("Available", "Available")
		if version == codec.Version16 {
			h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"DRIVER-A"}]`)
		} else {
			h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":"SuspendedEVSE"}}]`)
		}
		h.replyFromUpstream(`{"transactionId":1}`)
		h.reportEnd(1, "", "EVDisconnected", h.now)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
	})
}

// The connection has seen no Occupied, so the status alone could be of another connector of the EVSE.
func TestDepartureAtZeroWithoutACSMSAwaitsNoResume(t *testing.T) {
	for chargingState, expected := range map[string]chargerpb.OcppDemand{"Idle": chargerpb.OcppDemand_OCPP_DEMAND_NONE, "EVConnected": chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM} {
		h := newHarness(t, codec.Version201)
		h.sendGrant(0, 0)
		h.advance(20 * time.Second)
		h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":"Charging"}}]`)
		h.reportStatus("", "Available")
		h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":%q,"stoppedReason":"EVDisconnected"}}]`, chargingState)
		require.Equal(t, expected, h.status.Ocpp.Demand, chargingState)
	}
}

func TestOldEndBehindAVacancyEndsTheDemandOfItsLateStart(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	startedAt := h.now
	h.advance(3 * time.Second)
	h.reportStatus("", "Available")
	h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","timestamp":%q,"evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":"Charging"}}]`, codec.FormatTime(startedAt))
	h.answerUpstream()
	h.advance(12 * time.Second)
	h.reportEnd(1, "", "Local", startedAt.Add(time.Second))
	h.advance(5 * time.Second)
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
}
