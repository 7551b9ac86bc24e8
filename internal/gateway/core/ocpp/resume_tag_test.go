package ocpp_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (h *harness) listRemoteStarts() string {
	return joinPayloads(append(selectCalls(h.sent, "RemoteStartTransaction"), selectCalls(h.sent, "RequestStartTransaction")...))
}

// interrupt ends a transaction by a limit of 0 A.
func (h *harness) interrupt() {
	h.sendGrant(0, 0)
	h.reportEnd(1, "DRIVER-A", "Other", h.now)
	h.reportStatus("Finishing", "Occupied")
}

func TestResumeHasTheTagOfTheTopologyAndNeverADrivers(t *testing.T) {
	for _, test := range []struct {
		name      string
		isResumed bool
		run       func(h *harness)
	}{
		{"pause", true, func(h *harness) { h.interrupt() }},
		{"pause after a reconnect", true, func(h *harness) { h.reconnectProxy(20); h.interrupt() }},
		{"reconnect during the pause", true, func(h *harness) { h.interrupt(); h.reconnectProxy(0); h.reportStatus("Finishing", "Occupied") }},
		{"pause in an outage", true, func(h *harness) { h.setUpstream(false); h.interrupt() }},
		{"vehicle leaves during the pause", false, func(h *harness) { h.interrupt(); h.reportStatus("Available", "Available") }},
		{"next vehicle arrives during the pause", false, func(h *harness) {
			h.interrupt()
			h.reportStatus("Available", "Available")
			h.reportStatus("Preparing", "Occupied")
		}},
		{"driver stops before the pause", false, func(h *harness) { h.reportEnd(1, "", "Local", h.now); h.sendGrant(0, 0) }},
		{"driver stops long after the start of the pause", false, func(h *harness) {
			h.sendGrant(0, 0)
			h.advance(6 * time.Second)
			h.reportEnd(1, "", "Local", h.now)
		}},
		{"end arrives after the next vehicle", false, func(h *harness) {
			endedAt := h.now
			h.reportStatus("Available", "Available")
			h.sendGrant(0, 0)
			h.advance(15 * time.Second)
			h.reportStatus("Preparing", "Occupied")
			h.reportEnd(1, "DRIVER-A", "Other", endedAt)
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			forEachVersion(t, func(t *testing.T, version codec.Version) {
				h := newScriptedHarness(t, version)
				h.reportStart(1, "DRIVER-A")
				h.advance(8 * time.Second)
				test.run(h)
				h.sendGrant(20, 6)
				h.advance(3 * time.Second)
				require.NoError(t, h.failure)
				require.Equal(t, test.isResumed, strings.Contains(h.listRemoteStarts(), `"DEPOT"`))
				require.NotContains(t, joinPayloads(h.sent)+h.handover.String(), "DRIVER")
			})
		})
	}
}

func TestRemoteStartThatReachesTheNextVehicleIsStopped(t *testing.T) {
	for name, test := range map[string]struct {
		vacancy           time.Duration
		idTag             string
		expectedStopCount int
	}{
		"next vehicle":                     {10 * time.Second, "DEPOT", 1},
		"next vehicle with its own id tag": {10 * time.Second, "DRIVER-B", 0},
		"Available for a moment":           {time.Second, "DEPOT", 0},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVersion(t, func(t *testing.T, version codec.Version) {
				h := newScriptedHarness(t, version)
				h.reportStart(1, "DRIVER-A")
				h.interrupt()
				h.sendGrant(20, 6)
				h.advance(3 * time.Second)
				require.Contains(t, h.listRemoteStarts(), `"DEPOT"`)
				h.reportStatus("Available", "Available")
				h.advance(test.vacancy)
				h.reportStatus("Preparing", "Occupied")
				h.reportStart(2, test.idTag)
				h.advance(10 * time.Second)
				require.Equal(t, test.expectedStopCount, h.countSent(version.Choose("RemoteStopTransaction", "RequestStopTransaction")))
			})
		})
	}
}

func TestVehicleWithoutAResumeTagIsNamedAndResumedOnceThereIsOne(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newScriptedHarness(t, version)
		h.resumeIDTag = ""
		h.reportStart(1, "DRIVER-A")
		h.interrupt()
		h.sendGrant(20, 20)
		h.advance(15 * time.Second)
		require.Empty(t, h.listRemoteStarts())
		require.Regexp(t, "resume_id_tag.*must be plugged in again", h.status.Ocpp.Faults)
		require.True(t, h.status.Ocpp.HasStrandedVehicle)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)

		h.resumeIDTag = "DEPOT"
		h.sendGrant(20, 20)
		h.advance(3 * time.Second)
		require.Contains(t, h.listRemoteStarts(), `"DEPOT"`)
		require.Empty(t, h.status.Ocpp.Faults)
	})
}

func TestTransactionThatAnInoperativeOutletHasEndedIsResumed(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version201)
		acceptStops := func(call codec.Frame) string {
			const accepted = `{"status":"Accepted"}`
			return map[string]string{"RequestStopTransaction": accepted, "Reset": accepted, "ChangeAvailability": accepted}[call.Action]
		}
		h.interceptCall = acceptStops
		h.reportStart(1, "DRIVER-A")
		h.setUpstream(false)
		h.setRefusal(true)
		h.advance(15 * time.Second)
		if h.reportStatusInOutage("Unavailable"); reconnects {
			h.connect()
			h.reportStatusInOutage("Unavailable")
		}
		h.setRefusal(false)
		h.advance(6 * time.Second)
		require.Empty(t, h.listRemoteStarts())
		h.reportStatusInOutage("Occupied")
		h.advance(3 * time.Second)
		require.Contains(t, h.listRemoteStarts(), `"DEPOT"`, "reconnects %t", reconnects)
	}
}

func TestSetupKeepsTransactionsAtZeroWhereTheModelAllowsIt(t *testing.T) {
	for _, test := range []struct {
		value, writeStatus, expectedValue string
		needsIDTag                        bool
	}{
		{"EVConnected,Authorized", "", "EVConnected,Authorized", false},
		{"EnergyTransfer", "Accepted", "EVConnected,Authorized", false},
		{"PowerPathClosed, EnergyTransfer", "Accepted", "PowerPathClosed", false},
		{"EnergyTransfer", "Rejected", "EnergyTransfer", true},
		{"EnergyTransfer", "RebootRequired", "EnergyTransfer", true},
		{"", "", "", true},
	} {
		h := newProxyHarness(t, codec.Version201, ocppcharger.LacksTrigger)
		settings := map[string]string{"TxStopPoint": test.value}
		h.charger.Config.ReportedSettings = settings
		h.interceptCall = func(call codec.Frame) string {
			match := regexp.MustCompile(`"attributeValue":"([^"]*)".*TxStopPoint`).FindStringSubmatch(string(call.Payload))
			if match == nil {
				return ""
			}
			if test.writeStatus == "Accepted" {
				settings["TxStopPoint"] = match[1]
			}
			return `{"setVariableResult":[{"attributeStatus":"` + test.writeStatus + `"}]}`
		}
		h.connect()
		h.sendGrant(20, 6)
		require.Equal(t, test.expectedValue, settings["TxStopPoint"], test)
		require.Equal(t, test.needsIDTag, h.handover.NeedsResumeIdTag, test)
	}
}

func TestOnlyAChargerWithACSMSNeedsAResumeTag(t *testing.T) {
	require.True(t, newProxyHarness(t, codec.Version16).handover.NeedsResumeIdTag)
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	require.False(t, h.handover.NeedsResumeIdTag)
}
