package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// trackAvailability accepts each ChangeAvailability, and returns the charger's state.
func (h *harness) trackAvailability() (isOperative *bool) {
	isOperative = new(true)
	h.interceptCall = func(call codec.Frame) string {
		if call.Action != "ChangeAvailability" {
			return ""
		}
		*isOperative = strings.Contains(string(call.Payload), `"Operative"`)
		return `{"status":"Accepted"}`
	}
	return isOperative
}

// newDisabledHarness returns a charger that has restarted by itself until the gateway has made it inoperative.
func newDisabledHarness(t *testing.T) (h *harness, isOperative *bool) {
	h = newScriptedHarness(t, codec.Version16)
	isOperative, h.refusesTransactions = h.trackAvailability(), true
	h.sendGrant(20, 6)
	for transactionID := range 3 {
		h.reportStart(transactionID, "AUTOSTART")
		h.advance(3 * time.Second)
		h.reportEnd(transactionID, "", "Remote", h.now)
	}
	require.False(t, *isOperative)
	return h, isOperative
}

func TestConnectorIsOperativeOnlyIfTheGatewayAndTheCSMSAllowIt(t *testing.T) {
	for _, types := range [][]string{{"Operative"}, {"Inoperative"}, {"Inoperative", "Operative"}, {"Operative", "Inoperative"}} {
		h, isOperative := newDisabledHarness(t)
		for _, availabilityType := range types {
			h.callFromUpstream("ChangeAvailability", `{"connectorId":0,"type":"`+availabilityType+`"}`)
			require.False(t, *isOperative, types)
		}
		h.refusesTransactions = false
		h.sendGrant(20, 6)
		h.advance(6 * time.Second)
		require.Equal(t, types[len(types)-1] == "Operative", *isOperative, types)
	}
}

func TestConnectorThatHasForgottenItsAvailabilityIsDisabledAgain(t *testing.T) {
	h, isOperative := newDisabledHarness(t)
	*isOperative = true
	h.reportStart(9, "AUTOSTART")
	h.advance(6 * time.Second)
	require.False(t, *isOperative)
}

func TestUnavailableConnectorOfARestoredRecordIsEnabledOrNamed(t *testing.T) {
	for _, policy := range []*csms.Policy{nil, {}} {
		h := newScriptedHarness(t, codec.Version16)
		isOperative := h.trackAvailability()
		*isOperative, h.config.Proxy, h.handover.MayHaveDisabled = false, policy, true
		h.connect()
		h.reportStatus("Unavailable", "")
		for _, h.refusesTransactions = range []bool{true, false} {
			h.sendGrant(20, 6)
		}
		require.Equal(t, policy == nil, *isOperative)
		require.Equal(t, policy != nil, strings.Contains(strings.Join(h.status.Ocpp.Warnings, ""), "connector 1 Unavailable"))
	}
}

func TestTransactionWhoseStartWaitsInTheChargerIsEndedByAReset(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStatus("Charging", "")
	h.refusesTransactions = true
	h.sendGrant(20, 6)
	h.advance(time.Minute)
	require.Equal(t, 1, h.countSent("Reset"))
}

func TestAvailabilityOfOneEVSEPreventsOnlyItsOwnResume(t *testing.T) {
	for evseID, expectedCount := range map[string]int{"1": 0, "2": 1} {
		h := newScriptedHarness(t, codec.Version201)
		h.reportStart(1, "DRIVER-A")
		h.sendGrant(0, 0)
		h.reportEnd(1, "", "Other", h.now)
		h.callFromUpstream("ChangeAvailability", `{"evse":{"id":`+evseID+`},"operationalStatus":"Inoperative"}`)
		h.sendGrant(20, 6)
		h.advance(3 * time.Second)
		require.Equal(t, expectedCount, h.countSent("RequestStartTransaction"))
	}
}

func TestVehicleThatEndsItsTransactionByAPauseKeepsAnOffer(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "")
	h.reportEnd(1, "", "StoppedByEV", h.now)
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM, h.status.Ocpp.Demand)
	h.reportStatus("", "Available")
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
}

func TestAvailabilityStateCountsAsAStatus(t *testing.T) {
	h := newHarness(t, codec.Version201, withQuirks(ocppcharger.LacksTrigger))
	h.encoding.ConnectorCount = 2
	h.sendGrant(20, 6)
	for state, expectedDemand := range map[string]chargerpb.OcppDemand{"Occupied": chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, "Available": chargerpb.OcppDemand_OCPP_DEMAND_NONE} {
		h.receive(`[2,"a","NotifyEvent",{"eventData":[{"actualValue":%q,"component":{"name":"Connector","evse":{"id":2,"connectorId":1}},"variable":{"name":"AvailabilityState"}}]}]`, state)
		require.Equal(t, expectedDemand, h.status.Ocpp.Demand)
	}
}

func TestVehicleAtTheSecondConnectorKeepsItsDemandAfterAReconnect(t *testing.T) {
	const status = `[2,"a","StatusNotification",{"evseId":1,"connectorId":2,"connectorStatus":%q}]`
	h := newHarness(t, codec.Version201)
	h.sendGrant(20, 6)
	h.receive(status, "Occupied")
	h.connect()
	h.sendGrant(20, 6)
	require.NotEqual(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
	require.Contains(t, joinPayloads(h.sent), `"connectorId":2`)
	h.receive(status, "Available")
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
}

func TestEVSEIsEnabledAgainWhileTheCSMSHasDisabledItsStation(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.refusesTransactions, h.handover.DisabledOutletIds = true, []int32{1}
	h.reconnectProxy(20)
	h.trackAvailability()
	h.callFromUpstream("ChangeAvailability", `{"operationalStatus":"Inoperative"}`)
	h.refusesTransactions, h.sent = false, nil
	h.sendGrant(20, 6)
	h.advance(6 * time.Second)
	require.JSONEq(t, `{"evse":{"id":1},"operationalStatus":"Operative"}`, joinPayloads(selectCalls(h.sent, "ChangeAvailability")))
}
