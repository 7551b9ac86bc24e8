package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (h *harness) reportConnectorStatus(connectorID int, status string) {
	h.receive(`[2,"status","StatusNotification",{"connectorId":%d,"status":%q,"timestamp":%q}]`, connectorID, status, codec.FormatTime(h.now))
	h.answerUpstream()
}

func newSharedLimitHarness(t *testing.T) *harness {
	h := newScriptedHarness(t, codec.Version16)
	h.encoding.ConnectorCount = 2
	h.reportStart(1, "DRIVER-A")
	h.reportConnectorStatus(2, "Charging")
	return h
}

func TestStationThatSuspendsBothVehiclesDemandsTheMinimumOfBoth(t *testing.T) {
	for secondStatus, expectedAmps := range map[string]int32{"SuspendedEVSE": 12, "Charging": 0, "SuspendedEV": 0} {
		h := newSharedLimitHarness(t)
		h.sendGrant(10, 10)
		h.reportConnectorStatus(1, "SuspendedEVSE")
		h.reportConnectorStatus(2, secondStatus)
		h.advance(16 * time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps)
		h.sendGrant(12, 12)
		h.reportConnectorStatus(1, "Charging")
		require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps)
		h.reportConnectorStatus(2, "Available")
		require.Zero(t, h.status.Ocpp.MinAmps)
	}
}

func TestTransactionThatEndsForLackOfItsShareIsResumedOnceBothFit(t *testing.T) {
	for _, test := range []struct{ limitAmps, fallbackAmps, expectedCount int32 }{{8, 8, 1}, {20, 8, 1}, {12, 12, 0}} {
		h := newSharedLimitHarness(t)
		h.sendGrant(test.limitAmps, test.fallbackAmps)
		h.advance(30 * time.Second)
		h.reportEnd(1, "", "Other", h.now)
		h.reportConnectorStatus(1, "Finishing")
		h.advance(5 * time.Minute)
		require.Zero(t, h.countSent("RemoteStartTransaction"))
		h.sendGrant(12, 12)
		h.advance(3 * time.Second)
		require.EqualValues(t, test.expectedCount, h.countSent("RemoteStartTransaction"))
	}
}

func TestDrawOfAStationThatHoldsBackAVehicleIsALowerBound(t *testing.T) {
	for _, test := range []struct {
		secondStatus string
		secondAmps   int
		isLowerBound bool
	}{{"SuspendedEVSE", 0, true}, {"Charging", 10, true}, {"Charging", 7, false}, {"SuspendedEV", 0, false}} {
		h := newSharedLimitHarness(t)
		h.reportConnectorStatus(2, test.secondStatus)
		h.receiveSamples(1, formatSample("Current.Import", "Outlet", 7))
		h.receiveSamples(2, formatSample("Current.Import", "Outlet", test.secondAmps))
		require.Equal(t, test.isLowerBound, h.status.Ocpp.IsMeasurementLowerBound, test)
	}
}

func TestSampleOfAnIdleConnectorHidesNoLaterOneOfAnother(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportConnectorStatus(2, "Available")
	h.receiveSamples(2, formatSample("Current.Import", "Outlet", 0))
	for _, amps := range []int{20, 32} {
		h.advance(5 * time.Second)
		h.receiveSamples(1, formatSample("Current.Import", "Outlet", amps))
		require.EqualValues(t, amps, h.status.Ocpp.GetMeasuredAmps())
		require.Equal(t, h.now.Unix(), time.UnixMicro(h.status.Ocpp.MeasuredAt).Unix())
	}
}

func TestIdleFirstEVSEStopsNoVehicleAtAnUndeclaredSecond(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.relayBilling("TransactionEvent", `{"eventType":"Started","evse":{"id":2},"transactionInfo":{"transactionId":"1","chargingState":"Charging"}}`)
	h.sent = nil
	h.reconnectProxy(20)
	h.reportStatus("", "Available")
	require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN, h.status.Ocpp.Demand)
	require.Contains(t, joinPayloads(h.sent), `"evse":{"id":2`)
}

func TestVehicleThatLeavesAfterAReconnectTakesItsEnergyWithIt(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.receive(`[2,"start","StartTransaction",{"connectorId":2,"meterStart":1000}]`)
	h.replyFromUpstream(`{"transactionId":2}`)
	h.reportConnectorStatus(2, "Charging")
	h.reconnectProxy(20)
	h.reconnectProxy(20)
	h.receiveSamples(1, `{"value":"80000"}`)
	require.True(t, h.status.Ocpp.IsEnergyPartial)
	require.Zero(t, h.status.SessionEnergyWh)
	h.receiveSamples(2, `{"value":"1500"}`)
	h.reportConnectorStatus(1, "Available")
	require.False(t, h.status.Ocpp.IsEnergyPartial)
	require.EqualValues(t, 500, h.status.SessionEnergyWh)
}

func TestTransactionIsResumedOnceOnALimitThatAFullVehicleLeavesUnused(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.reportConnectorStatus(2, "SuspendedEV")
	for transactionID := 1; transactionID <= 2; transactionID++ {
		h.reportEnd(transactionID, "", "Other", h.now)
		h.reportConnectorStatus(1, "Finishing")
		h.advance(3 * time.Second)
		require.Equal(t, 1, h.countSent("RemoteStartTransaction"))
		h.reportStart(transactionID+1, "DRIVER-A")
	}
	h.advance(6 * time.Second)
	h.reportEnd(3, "", "Other", h.now)
	h.advance(3 * time.Second)
	require.Equal(t, 2, h.countSent("RemoteStartTransaction"), "a transaction that has charged allows another attempt")
}

func TestStationThatSharesADividedLimitDemandsTheMinimumOfBothVehicles(t *testing.T) {
	for secondStatus, expectedAmps := range map[string]int32{"SuspendedEVSE": 24, "Charging": 0} {
		h := newSharedLimitHarness(t)
		h.encoding.Divisor = 2
		h.sendGrant(20, 20)
		h.reportConnectorStatus(1, "SuspendedEVSE")
		h.reportConnectorStatus(2, secondStatus)
		h.advance(16 * time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps)
		require.True(t, h.status.Ocpp.IsMeasurementLowerBound)
	}
}

func TestGatewayRemembersAStartThatNoOwnerHasReceived(t *testing.T) {
	for transactionID, expectedWh := range map[int]int64{1: 5000, 2: 0} {
		h := newScriptedHarness(t, codec.Version16)
		stored := h.handover
		h.reportStart(1, "DRIVER-A")
		h.handover, h.config.History = stored, h.session.GetDeviceHistory(h.now)
		h.reconnectProxy(20)
		h.reportStatus("Charging", "")
		h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":%d,"meterValue":[{"sampledValue":[{"value":"5000"}]}]}]`, transactionID)
		require.Equal(t, expectedWh, h.status.SessionEnergyWh)
	}
}

func TestMinimumOfADividedLimitNeedsReportedSuspensionsAndExpiresAtZero(t *testing.T) {
	for state, expectedAmps := range map[string]int32{"SuspendedEVSE": 24, "EVConnected": 0, "": 0} {
		h := newScriptedHarness(t, codec.Version201)
		h.encoding.ConnectorCount, h.encoding.Divisor = 2, 2
		h.sendGrant(20, 20)
		for _, id := range []int{1, 2} {
			h.receive(`[2,"a","TransactionEvent",{"eventType":"Updated","evse":{"id":%[1]d},"transactionInfo":{"transactionId":"%[1]d","chargingState":%[2]q}}]`, id, state)
			h.answerUpstream()
		}
		h.reportStatus("", "Occupied")
		h.advance(16 * time.Second)
		for range 2 {
			require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps, state)
			h.sendGrant(0, 0)
			h.advance(61 * time.Second)
		}
		require.Zero(t, h.status.Ocpp.MinAmps)
	}
}

func TestSuspensionsFromBeforeABacklogRaiseNoMinimumOfADividedLimit(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.encoding.Divisor = 2
	h.sendGrant(0, 0)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	h.blockBilling()
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"value":"5000"}]}]}]`)
	h.advance(10 * time.Second)
	h.sendGrant(20, 20)
	h.advance(16 * time.Second)
	require.Zero(t, h.status.Ocpp.MinAmps)
}

func TestDrawAboveASharedProfileEndsTheMinimumOfADividedLimit(t *testing.T) {
	// The profile has 14 A, so each vehicle of a model that shares it gets 7 A.
	for sampleAmps, expectedAmps := range map[int]int32{7: 24, 14: 0} {
		h := newSharedLimitHarness(t)
		h.encoding.Divisor = 2
		h.sendGrant(20, 20)
		h.reportConnectorStatus(1, "SuspendedEVSE")
		h.reportConnectorStatus(2, "SuspendedEVSE")
		h.advance(16 * time.Second)
		require.EqualValues(t, 24, h.status.Ocpp.MinAmps)
		h.sendGrant(28, 28)
		for _, id := range []int{1, 2} {
			h.reportConnectorStatus(id, "Charging")
			h.receiveSamples(id, formatSample("Current.Import", "Outlet", sampleAmps))
			h.answerUpstream()
		}
		h.advance(time.Second)
		require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps, sampleAmps)
	}
}

func TestSamplesFromBeforeACutEndNoMinimumOfADividedLimit(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.encoding.Divisor = 2
	h.sendGrant(20, 20)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	h.advance(16 * time.Second)
	h.sendGrant(40, 40)
	for _, id := range []int{1, 2} {
		h.reportConnectorStatus(id, "Charging")
		h.receiveSamples(id, formatSample("Current.Import", "Outlet", 10))
		h.answerUpstream()
	}
	h.sendGrant(24, 24)
	h.advance(20 * time.Second)
	require.EqualValues(t, 24, h.status.Ocpp.MinAmps)
}

func TestRaisedMinimumOfAStationLimitExpiresAtZero(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	h.advance(16 * time.Second)
	for range 2 {
		require.EqualValues(t, 12, h.status.Ocpp.MinAmps)
		h.sendGrant(0, 0)
		h.advance(61 * time.Second)
	}
	require.Zero(t, h.status.Ocpp.MinAmps)
}

func TestMinimumThatIsRaisedAgainLastsLonger(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	for _, timeout := range []time.Duration{2 * time.Minute, 8 * time.Minute, 32 * time.Minute, 32 * time.Minute} {
		h.sendGrant(10, 10)
		h.advance(16 * time.Second)
		h.sendGrant(0, 0)
		h.advance(timeout - 5*time.Second)
		require.EqualValues(t, 12, h.status.Ocpp.MinAmps, timeout)
		h.advance(10 * time.Second)
		require.Zero(t, h.status.Ocpp.MinAmps, timeout)
	}
}

func TestRaisedMinimumOutlastsAnOutageThatHidesTheStates(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	h.advance(16 * time.Second)
	h.sendGrant(0, 0)
	h.blockBilling()
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1}]`)
	h.advance(3 * time.Minute)
	require.EqualValues(t, 12, h.status.Ocpp.MinAmps)
}

func TestSuspensionsRaiseTheMinimumInAnOutageOfTheCSMS(t *testing.T) {
	for _, divisor := range []int32{1, 2} {
		for status, expectedAmps := range map[string]int32{"Charging": 0, "SuspendedEVSE": 12 * divisor} {
			h := newSharedLimitHarness(t)
			h.encoding.Divisor = divisor
			h.sendGrant(0, 0)
			h.setUpstream(false)
			h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1,"meterValue":[{"sampledValue":[{"value":"5000"}]}]}]`)
			h.reportConnectorStatus(2, "SuspendedEVSE")
			h.advance(10 * time.Second)
			h.sendGrant(10*divisor, 10*divisor)
			h.reportConnectorStatus(1, status)
			h.advance(16 * time.Second)
			require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps)
		}
	}
}

func TestStationThatDividesItsLimitWithAFullVehicleDemandsTheMinimumOfBoth(t *testing.T) {
	for _, divisor := range []int32{1, 2} {
		for firstStatus, expectedAmps := range map[string]int32{"SuspendedEVSE": 12 * divisor, "SuspendedEV": 0, "Charging": 0} {
			h := newSharedLimitHarness(t)
			h.encoding.Divisor = divisor
			h.sendGrant(10*divisor, 10*divisor)
			h.reportConnectorStatus(1, firstStatus)
			h.reportConnectorStatus(2, "SuspendedEV")
			h.advance(time.Minute)
			require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps, "%s, divisor %d", firstStatus, divisor)
		}
	}
}

func (h *harness) reportBothStatuses(status string) {
	h.reportConnectorStatus(1, status)
	h.reportConnectorStatus(2, status)
}

func TestRaisedMinimumOutlastsAReconnect(t *testing.T) {
	for secondStatus, expectedAmps := range map[string]int32{"Charging": 12, "Available": 0} {
		h := newSharedLimitHarness(t)
		h.sendGrant(10, 10)
		h.reportBothStatuses("SuspendedEVSE")
		h.advance(16 * time.Second)
		h.sendGrant(12, 12)
		h.reportBothStatuses("Charging")
		h.reconnectProxy(12)
		h.reportConnectorStatus(1, "Charging")
		h.reportConnectorStatus(2, secondStatus)
		require.Equal(t, expectedAmps, h.status.Ocpp.MinAmps, secondStatus)
	}
}

func TestSuspensionUnderALimitThatHasServedBothVehiclesRaisesNoMinimum(t *testing.T) {
	// A model that shares a profile of 10 A draws 10 A for each vehicle only until it has applied that cut.
	for name, test := range map[string]struct {
		sampleDelay                  time.Duration
		laterLimitAmps, expectedAmps int32
	}{"same limit": {20 * time.Second, 20, 0}, "lower limit": {20 * time.Second, 16, 24}, "samples during the cut": {time.Second, 20, 24}} {
		h := newSharedLimitHarness(t)
		h.encoding.Divisor = 2
		h.sendGrant(40, 40)
		h.advance(time.Second)
		h.sendGrant(20, 20)
		h.advance(test.sampleDelay)
		for id := 1; id <= 2; id++ {
			h.receiveSamples(id, formatSample("Current.Import", "Outlet", 10))
			h.answerUpstream()
		}
		h.sendGrant(test.laterLimitAmps, test.laterLimitAmps)
		h.reportBothStatuses("SuspendedEVSE")
		h.advance(time.Minute)
		require.Equal(t, test.expectedAmps, h.status.Ocpp.MinAmps, name)
	}
}
