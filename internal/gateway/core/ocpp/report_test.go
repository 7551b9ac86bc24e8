package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func (h *harness) getConnector() *chargerpb.Connector {
	h.t.Helper()
	require.NoError(h.t, h.failure)
	require.NotEmpty(h.t, h.status.Connectors)
	return h.status.Connectors[0]
}

// newReportingHarness returns a session without a CSMS whose simulated charger only answers calls.
func newReportingHarness(t *testing.T, version codec.Version) *harness {
	h := newHarness(t, version, withQuirks(ocppcharger.LacksTrigger))
	h.interceptCall = func(call codec.Frame) string { return map[string]string{"GetTransactionStatus": "{}"}[call.Action] }
	h.sendGrant(20, 20)
	return h
}

// scriptedTransaction has the messages of one transaction at connector 1, in the harness's version.
type scriptedTransaction struct {
	h *harness
	// id is JSON.
	id string
}

func (h *harness) startTransaction(occurredAt time.Time, idTag string, registerWh int) scriptedTransaction {
	timestamp := codec.FormatTime(occurredAt)
	if h.config.Version == codec.Version16 {
		payload := fmt.Appendf(nil, `{"connectorId":1,"idTag":%q,"meterStart":%d,"timestamp":%q}`, idTag, registerWh, timestamp)
		h.receive(`[2,"start","StartTransaction",%s]`, payload)
		return scriptedTransaction{h, codec.AssignTransactionID(codec.Frame{Action: codec.ActionStartTransaction, Payload: payload})}
	}
	h.receive(`[2,"start","TransactionEvent",{"eventType":"Started","timestamp":%[1]q,"evse":{"id":1},"idToken":{"idToken":%[2]q},"transactionInfo":{"transactionId":%[1]q,"chargingState":"Charging"},`+
		`"meterValue":[{"timestamp":%[1]q,"sampledValue":[{"value":%[3]d,"context":"Transaction.Begin"}]}]}]`, timestamp, idTag, registerWh)
	return scriptedTransaction{h, fmt.Sprintf("%q", timestamp)}
}

func (s scriptedTransaction) sendSamples(samples string) {
	values := fmt.Sprintf(`"meterValue":[{"timestamp":%q,"sampledValue":[%s]}]`, codec.FormatTime(s.h.now), samples)
	s.h.receive(s.h.config.Version.Choose(`[2,"samples","MeterValues",{"connectorId":1,"transactionId":%s,%s}]`,
		`[2,"samples","TransactionEvent",{"eventType":"Updated","transactionInfo":{"transactionId":%s},%s}]`), s.id, values)
}

func (s scriptedTransaction) end(occurredAt time.Time, reason string, registerWh int) {
	s.h.receive(s.h.config.Version.Choose(`[2,"end","StopTransaction",{"transactionId":%s,"timestamp":%q,"reason":%q,"meterStop":%d}]`,
		`[2,"end","TransactionEvent",{"eventType":"Ended","timestamp":%[2]q,"transactionInfo":{"transactionId":%[1]s,"stoppedReason":%[3]q},"meterValue":[{"sampledValue":[{"value":%[4]d}]}]}]`),
		s.id, codec.FormatTime(occurredAt), reason, registerWh)
}

func (h *harness) sendStatus(status16, status201 string) {
	h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":%q,"connectorStatus":%q,"timestamp":%q}]`, status16, status201, codec.FormatTime(h.now))
}

func TestConnectorShowsItsVehicle(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		assert.Equal(t, chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE, h.getConnector().State)
		startedAt := h.now
		transaction := h.startTransaction(h.now, "VID:0a1b2c3d4e5f", 100_000)
		h.sendStatus("Charging", "Occupied")
		h.skipTime(time.Second)
		transaction.sendSamples(`{"value":"104.5","unit":"kWh"},{"value":"41","measurand":"SoC","unit":"Percent"},{"value":"3.6","measurand":"Power.Active.Import","unit":"kW"}`)

		shown := h.getConnector()
		assert.Equal(t, chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING, shown.State)
		assert.EqualValues(t, 3600, shown.GetPowerWatts())
		assert.EqualValues(t, 104_500, shown.GetRegisterWh())
		expected := &chargerpb.Session{
			Id: shown.Session.Id, StartedAt: startedAt.UnixMicro(), EnergyWh: 4500, SampledAt: h.now.UnixMicro(),
			VehicleKey: charger.HashVehicleID("0A:1B:2C:3D:4E:5F"), StateOfChargePercent: new(int32(41)), StateOfChargeEnergyWh: 4500,
			StartRegisterWh: new(int64(100_000)),
		}
		assert.True(t, expected.EqualVT(shown.Session), "%v", shown.Session)
		assert.NotContains(t, h.status.String(), "0a1b2c")

		handover := h.handover
		transaction.sendSamples(`{"value":"105000"},{"value":"42","measurand":"SoC"}`)
		assert.True(t, handover.EqualVT(h.handover), "a sample must cause no write to the store")
	})
}

func TestSessionKeepsItsIdentityAndEnergyThroughReconnects(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		startedAt := h.now
		h.startTransaction(startedAt, "BUS-1", 1000)
		sessionID := h.getConnector().Session.Id

		h.connect()
		transaction := h.startTransaction(startedAt, "BUS-1", 1000) // Its reply was lost.
		transaction.sendSamples(`{"value":3000}`)
		h.sendStatus("Charging", "Occupied")
		assert.Empty(t, h.status.Connectors, "the sessions are unknown before the handover")
		h.sendGrant(20, 20)
		assert.Equal(t, sessionID, h.getConnector().Session.Id)
		assert.EqualValues(t, 2000, h.getConnector().Session.EnergyWh)

		// The status overtakes the end, which has the final energy.
		h.skipTime(5 * time.Second)
		h.sendStatus("Available", "Available")
		assert.False(t, h.getConnector().HasVehicle())
		assert.Empty(t, h.getConnector().EndedSessions)
		endedAt := h.now
		transaction.end(endedAt, "EVDisconnected", 3456)
		for range 2 {
			require.Len(t, h.getConnector().EndedSessions, 1)
			ended := h.getConnector().EndedSessions[0]
			assert.Equal(t, []any{sessionID, int64(2456), endedAt.UnixMicro()}, []any{ended.Id, ended.EnergyWh, ended.EndedAt})
			assert.Nil(t, h.getConnector().Session)
			h.connect()
			transaction.end(endedAt, "EVDisconnected", 3456)
			h.sendGrant(20, 20)
		}
	})
}

func TestSessionsFromATimeOfflineAreAllReported(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		offlineAt := h.now
		transaction := h.startTransaction(offlineAt, "SHARED", 0)
		h.now = h.now.Add(4 * time.Hour)
		h.connect()
		h.sendStatus("Charging", "Occupied")
		for hour := 1; hour <= 3; hour++ {
			transaction.end(offlineAt.Add(time.Duration(hour)*time.Hour), "Local", 10_000*hour*hour)
			transaction = h.startTransaction(offlineAt.Add(time.Duration(hour)*time.Hour+time.Minute), "SHARED", 10_000*hour*hour)
		}
		h.sendGrant(20, 20)
		var energiesWh []int64
		ids := map[uint64]bool{h.getConnector().Session.Id: true}
		for _, ended := range h.getConnector().EndedSessions {
			energiesWh, ids[ended.Id] = append(energiesWh, ended.EnergyWh), true
		}
		assert.Equal(t, []int64{10_000, 30_000, 50_000}, energiesWh)
		assert.Len(t, ids, 4)
	})
}

func TestQueuedDepartureSeparatesSessionsWithOneTag(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		transaction := h.startTransaction(h.now, "SHARED", 0)
		h.now = h.now.Add(time.Hour)
		h.connect()
		transaction.end(h.now.Add(-20*time.Second), "Local", 10_000)
		h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":"Available","connectorStatus":"Available","timestamp":%q}]`,
			codec.FormatTime(h.now.Add(-15*time.Second)))
		h.startTransaction(h.now.Add(-time.Second), "SHARED", 10_000) // It is too recent to count as queued.
		h.sendGrant(20, 20)
		require.Len(t, h.getConnector().EndedSessions, 1)
		assert.EqualValues(t, 10_000, h.getConnector().EndedSessions[0].EnergyWh)
		assert.Zero(t, h.getConnector().Session.EnergyWh)
	})
}

// The status of the departure is answered before the store has it, so the charger does not repeat it.
func TestLostDepartureSeparatesSessionsWithOneTag(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for startDelay, expectedWh := range map[time.Duration]int64{2 * time.Second: 0, time.Hour: 10_000} {
			h := newReportingHarness(t, version)
			transaction := h.startTransaction(h.now, "SHARED", 0)
			h.sendStatus("Charging", "Occupied")
			h.skipTime(5 * time.Second)
			transaction.end(h.now, "Local", 10_000)
			stored := h.storedHandover
			h.sendStatus("Available", "Available")

			h.connect()
			h.handover = stored
			h.sendStatus("Preparing", "Occupied")
			h.sendGrant(20, 20)
			// A later start is that of a vehicle which has stayed, since a new one would not have waited.
			h.skipTime(startDelay)
			h.startTransaction(h.now, "SHARED", 10_000)
			assert.Equal(t, expectedWh, h.getConnector().Session.EnergyWh, "after %v", startDelay)
		}
	})
}

func TestSessionOutlastsATransactionThatAPauseHasEnded(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.EndsAtZero))
		h.sendGrant(20, 20)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 5000})
		h.advance(time.Second)
		session := h.getConnector().Session
		h.sendGrant(0, 0)
		h.advance(time.Second)
		require.True(t, h.charger.IsStopped(0))
		assert.Equal(t, chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER, h.getConnector().State)

		h.connect()
		h.sendGrant(20, 20)
		h.advance(5 * time.Second)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 7000})
		h.advance(time.Second)
		resumed := h.getConnector().Session
		assert.Equal(t, []any{session.Id, session.VehicleKey, int64(7000)}, []any{resumed.Id, resumed.VehicleKey, resumed.EnergyWh})
		assert.Empty(t, h.getConnector().EndedSessions)
	})
}

// The statuses of a resume and of the departure overtake the resume's start.
func TestVehicleThatLeavesJustAfterAResumeHasOneSession(t *testing.T) {
	for name, test := range map[string]struct {
		sendMessages func(h *harness, resumedAt, leftAt time.Time)
		expectedWh   int64
	}{
		"late start": {func(h *harness, resumedAt, leftAt time.Time) {
			h.startTransaction(resumedAt, "DRIVER", 100).end(leftAt, "EVDisconnected", 101)
		}, 101},
		"lost start":                   {func(h *harness, _, _ time.Time) { h.skipTime(time.Minute) }, 100},
		"next vehicle of the same tag": {func(h *harness, _, _ time.Time) { h.startTransaction(h.now, "DRIVER", 100) }, 100},
	} {
		t.Run(name, func(t *testing.T) {
			h := newReportingHarness(t, codec.Version16)
			transaction := h.startTransaction(h.now, "DRIVER", 0)
			h.sendStatus("Charging", "")
			h.skipTime(20 * time.Second)
			h.sendGrant(0, 0)
			transaction.end(h.now, "Other", 100)
			h.sendStatus("Finishing", "")
			h.skipTime(10 * time.Second)
			h.sendGrant(20, 20)
			resumedAt := h.now
			h.sendStatus("Charging", "")
			h.skipTime(time.Second)
			leftAt := h.now
			h.sendStatus("Available", "")
			h.skipTime(time.Second)
			test.sendMessages(h, resumedAt, leftAt)
			h.skipTime(5 * time.Second)
			h.sendGrant(20, 20)
			ended := h.getConnector().EndedSessions
			require.Len(t, ended, 1)
			assert.Equal(t, []int64{test.expectedWh, leftAt.UnixMicro()}, []int64{ended[0].EnergyWh, ended[0].EndedAt})
		})
	}
}

func TestQueuedResumeContinuesItsSession(t *testing.T) {
	for _, test := range []struct {
		firstTag, reason, secondTag string
		expectedWh                  int64
	}{{"DRIVER", "Other", "RESUME", 100}, {"DRIVER", "Other", "DRIVER", 0}, {"DRIVER", "EVDisconnected", "RESUME", 0}, {"RESUME", "Other", "RESUME", 0}} {
		h := newReportingHarness(t, codec.Version16)
		h.resumeIDTag = "RESUME"
		h.sendGrant(20, 20)
		startedAt := h.now
		h.skipTime(5 * time.Minute)
		h.sendGrant(20, 20)
		h.startTransaction(startedAt, test.firstTag, 0).end(startedAt.Add(time.Minute), test.reason, 100)
		h.startTransaction(startedAt.Add(2*time.Minute), test.secondTag, 100)
		h.sendGrant(20, 20)
		assert.Equal(t, test.expectedWh, h.getConnector().Session.EnergyWh, test)
	}
}

// reportResumeTagAfterReconnect returns the session after a driver's transaction and a start with the resume tag, both from before the connection.
func reportResumeTagAfterReconnect(t *testing.T, stopReason string) *chargerpb.Session {
	h := newReportingHarness(t, codec.Version16)
	h.resumeIDTag = "RESUME"
	h.sendGrant(20, 20)
	startedAt := h.now
	h.skipTime(5 * time.Minute)
	h.connect()
	h.sendGrant(20, 20)
	h.startTransaction(startedAt, "DRIVER", 0).end(startedAt.Add(time.Minute), stopReason, 100)
	h.startTransaction(startedAt.Add(2*time.Minute), "RESUME", 100)
	h.sendGrant(20, 20)
	return h.getConnector().Session
}

func TestOfflineStartWithTheResumeTagBeginsAnotherSession(t *testing.T) {
	session := reportResumeTagAfterReconnect(t, "Local")
	assert.Zero(t, session.EnergyWh)
	assert.Empty(t, session.VehicleKey)
}

func TestKnownFaultOfAQueuedResumeFromAnEarlierConnection(t *testing.T) {
	session := reportResumeTagAfterReconnect(t, "Other")
	knownbug.ExpectFailure(t, "a queued resume splits its session at a reconnect", "got 0", compareCount("Wh", 100, int(session.EnergyWh)))
}

func TestSessionWithoutAKnownStartCountsFromItsFirstSample(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		h.sendStatus("Charging", "Occupied")
		h.receive(`[2,"a","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"7"}}]`)
		transaction := scriptedTransaction{h, version.Choose("7", `"7"`)}
		transaction.sendSamples(`{"value":50000}`)
		transaction.sendSamples(`{"value":50700}`)
		assert.EqualValues(t, 700, h.getConnector().Session.EnergyWh)
		assert.Zero(t, h.getConnector().Session.StartedAt)

		h.sendStatus("Available", "Available")
		h.advance(121 * time.Second)
		assert.Len(t, h.getConnector().EndedSessions, 1, "the end of the transaction never arrives")
	})
}

func TestVehicleNamesItselfAndItsNeeds(t *testing.T) {
	h := newReportingHarness(t, codec.Version201)
	h.receive(`[2,"a","TransactionEvent",{"eventType":"Started","idToken":{"idToken":"DRIVER","type":"ISO14443"},"transactionInfo":{"transactionId":"1"}}]`)
	h.receive(`[2,"b","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"1"},"meterValue":[{"sampledValue":[{"value":500}]}]}]`)
	assert.Equal(t, charger.HashVehicleID("DRIVER"), h.getConnector().Session.VehicleKey)
	h.receive(`[2,"c","TransactionEvent",{"eventType":"Updated","idToken":{"idToken":"0A1B2C3D4E5F","type":"MacAddress"},"transactionInfo":{"transactionId":"1"},"meterValue":[{"sampledValue":[{"value":1500}]}]}]`)
	departure := h.now.Add(8 * time.Hour)
	h.receive(`[2,"d","NotifyEVChargingNeeds",{"evseId":1,"chargingNeeds":{"requestedEnergyTransfer":"DC","departureTime":%q,`+
		`"dcChargingParameters":{"evMaxCurrent":200,"evMaxVoltage":800,"energyAmount":180000,"stateOfCharge":30,"evEnergyCapacity":300000,"fullSoC":90}}}]`, codec.FormatTime(departure))
	assert.EqualValues(t, 30, h.getConnector().Session.GetStateOfChargePercent())

	h.connect()
	h.sendGrant(20, 20)
	session := h.getConnector().Session
	assert.Equal(t, charger.HashVehicleID("0A1B2C3D4E5F"), session.VehicleKey)
	expected := &chargerpb.ChargingNeeds{DepartureAt: departure.UnixMicro(), EnergyWh: 181_000, TargetPercent: 90, BatteryCapacityWh: 300_000}
	assert.True(t, expected.EqualVT(session.Needs), "%v", session.Needs)
}

func TestConnectorShowsItsFault(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		if version == codec.Version16 {
			h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Faulted","errorCode":"GroundFailure","vendorErrorCode":"E17","info":"RCD\u001b open"}]`)
		} else {
			h.receive(`[2,"a","NotifyEvent",{"eventData":[{"component":{"name":"RCD","evse":{"id":1}},"variable":{"name":"Tripped"},"actualValue":"true","techCode":"E17","techInfo":"RCD open"},` +
				`{"component":{"name":"RCD","evse":{"id":9}},"variable":{"name":"Tripped"},"actualValue":"true"}]}]`)
			h.sendStatus("", "Faulted")
		}
		shown := h.getConnector()
		assert.Equal(t, chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED, shown.State)
		assert.Equal(t, []string{version.Choose("GroundFailure", "RCD.Tripped"), "E17 RCD open"}, []string{shown.FaultCode, shown.FaultText})
		assert.EqualValues(t, 1, h.status.Ocpp.ConnectorCount)

		h.sendStatus("Available", "Available")
		assert.Empty(t, h.getConnector().FaultCode+h.getConnector().FaultText)
	})
}

func TestConnectorThatStartsNoTransactionYieldsItsCurrent(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		h.sendGrant(0, 0)
		h.sendStatus("Preparing", "Occupied")
		h.advance(2 * time.Minute)
		h.sendGrant(20, 20)
		h.advance(59 * time.Second)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
		require.False(t, h.status.Ocpp.IsDemandDoubtful, "only the time with current counts")

		h.advance(2 * time.Second)
		h.sendGrant(0, 0)
		h.sendStatus("Preparing", "Occupied")
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM)
		require.True(t, h.status.Ocpp.IsDemandDoubtful)

		h.receive(`[2,"a","Authorize",{}]`)
		h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM)
		require.False(t, h.status.Ocpp.IsDemandDoubtful)
	})
}

func TestFinishedVehicleYieldsItsCurrentWithoutTriggerMessage(t *testing.T) {
	h := newFinishedHarness(t)
	h.reconnectProxy(20)
	h.reportStatus("", "Occupied")
	require.True(t, h.status.Ocpp.IsDemandDoubtful)
	assert.Equal(t, chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED, h.getConnector().State)
	h.advance(61 * time.Second)
	h.requireDemand(chargerpb.OcppDemand_OCPP_DEMAND_MINIMUM)
	require.True(t, h.status.Ocpp.IsDemandDoubtful)
}
