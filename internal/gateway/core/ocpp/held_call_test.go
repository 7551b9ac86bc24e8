package ocpp_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// countReplies counts the replies of replyType to the calls with messageID.
func (h *harness) countReplies(messageID string, replyType codec.FrameType) (count int) {
	for _, frame := range h.sent {
		if frame.ID == messageID && frame.Type == replyType {
			count++
		}
	}
	return count
}

// failGateway moves the charger to a connection that knows only what the store has confirmed.
func (h *harness) failGateway() {
	h.handover, h.lacksStore, h.sent = h.storedHandover, false, nil
	h.connect()
}

// listEnergiesWh returns the energies of connector 1's ended sessions, and then that of its present one.
func (h *harness) listEnergiesWh() (energiesWh []int64) {
	shown := h.getConnector()
	for _, session := range slices.Concat(shown.EndedSessions, []*chargerpb.Session{shown.Session}) {
		if session != nil {
			energiesWh = append(energiesWh, session.EnergyWh)
		}
	}
	return energiesWh
}

func TestAnsweredStopOutlastsItsGateway(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, lacksStore := range []bool{false, true} {
			h := newReportingHarness(t, version)
			transaction := h.startTransaction(h.now, "BUS-1", 1000)
			transaction.sendSamples(`{"value":3000}`)
			h.lacksStore = lacksStore
			endedAt := h.now
			transaction.end(endedAt, "EVDisconnected", 9000)
			h.advance(2 * time.Second)
			isAnswered := h.countReplies("end", codec.TypeResult) > 0
			assert.Equal(t, !lacksStore, isAnswered)

			if h.failGateway(); !isAnswered {
				transaction.end(endedAt, "EVDisconnected", 9000)
			}
			h.sendGrant(20, 20)
			assert.Equal(t, []int64{8000}, h.listEnergiesWh(), "lacksStore %t", lacksStore)
		}
	})
}

func TestConnectionThatEndsBeforeItsFirstGrantAnswersNoStartOrStop(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		startedAt := h.now
		var transaction scriptedTransaction
		for _, message := range []struct {
			id   string
			send func()
		}{
			{"start", func() { transaction = h.startTransaction(startedAt, "BUS-1", 1000) }},
			{"end", func() { transaction.end(startedAt.Add(time.Second), "EVDisconnected", 6000) }},
		} {
			h.failGateway()
			message.send()
			h.advance(5 * time.Second)
			require.Zero(t, h.countReplies(message.id, codec.TypeResult))

			h.failGateway()
			message.send()
			h.sendGrant(20, 20)
			require.Equal(t, 1, h.countReplies(message.id, codec.TypeResult))
		}
		h.failGateway()
		h.sendGrant(20, 20)
		assert.Equal(t, []int64{5000}, h.listEnergiesWh())
	})
}

func TestSessionsOfABacklogOutlastTheirGatewayAndOwner(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		offlineAt := h.now
		h.now = h.now.Add(4 * time.Hour)
		h.connect()
		h.sendGrant(20, 20)
		for hour := range 3 {
			startedAt := offlineAt.Add(time.Duration(hour) * time.Hour)
			h.startTransaction(startedAt, "SHARED", 10_000*hour).end(startedAt.Add(time.Minute), "EVDisconnected", 10_001*hour+100)
		}
		h.failGateway()
		h.sendGrant(20, 20)
		assert.Equal(t, []int64{100, 101, 102}, h.listEnergiesWh())
	})
}

func TestStopThatArrivesLongAfterItsVehicleHasLeftCounts(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newReportingHarness(t, version)
		transaction := h.startTransaction(h.now, "BUS-1", 1000)
		transaction.sendSamples(`{"value":3000}`)
		h.sendStatus("Charging", "Occupied")
		h.skipTime(5 * time.Second)
		endedAt := h.now
		h.sendStatus("Available", "Available")
		h.advance(121 * time.Second)
		require.Nil(t, h.getConnector().Session)
		require.Equal(t, []int64{2000}, h.listEnergiesWh())

		h.connect()
		h.sendGrant(20, 20)
		transaction.end(endedAt, "EVDisconnected", 9000)
		require.Nil(t, h.getConnector().Session)
		require.Equal(t, []int64{8000}, h.listEnergiesWh())
		assert.Equal(t, endedAt.UnixMicro(), h.getConnector().EndedSessions[0].EndedAt)
	})
}

func TestStartWithoutAnEVSEOutlastsItsGateway(t *testing.T) {
	h := newReportingHarness(t, codec.Version201)
	startedAt := h.now
	h.receive(`[2,"a","TransactionEvent",{"eventType":"Started","idToken":{"idToken":"DRIVER"},"transactionInfo":{"transactionId":"1"}}]`)
	h.failGateway()
	h.sendGrant(20, 20)
	h.receive(`[2,"b","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"1"},"meterValue":[{"sampledValue":[{"value":500}]}]}]`)
	h.failGateway()
	h.sendGrant(20, 20)
	h.receive(`[2,"c","TransactionEvent",{"eventType":"Updated","transactionInfo":{"transactionId":"1"},"meterValue":[{"sampledValue":[{"value":1500}]}]}]`)
	session := h.getConnector().Session
	assert.Equal(t, []any{startedAt.UnixMicro(), charger.HashVehicleID("DRIVER"), int64(1000)}, []any{session.StartedAt, session.VehicleKey, session.EnergyWh})
}

func TestTrustedChargerKeepsItsStopAndItsConnectionThroughAnOutageOfTheStore(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.sendGrant(20, 20)
		h.sendGrant(20, 20)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: 32, SessionEnergyWh: 5000})
		h.advance(time.Second)
		h.lacksStore = true
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		for limitAmps := int32(19); limitAmps >= 10; limitAmps-- {
			h.advance(20 * time.Second)
			h.sendGrant(limitAmps, limitAmps)
			h.requireLimit(limitAmps)
		}
		require.NoError(t, h.failure)
		assert.Contains(t, h.status.Ocpp.Faults[0], "the store has not saved")
		assert.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand, "the charger could not report an arrival")

		h.lacksStore = false
		h.advance(time.Minute)
		assert.Empty(t, h.status.Ocpp.Faults)
		assert.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
		h.failGateway()
		h.sendGrant(20, 20)
		assert.Equal(t, []int64{5000}, h.listEnergiesWh())
	})
}

func TestCSMSGetsAHeldMessageOnceAndItsResultFollowsTheStore(t *testing.T) {
	const start = `[2,%q,"StartTransaction",{"connectorId":1,"idTag":"A","meterStart":2000}]`
	h := newScriptedHarness(t, codec.Version16)
	h.sendGrant(20, 20)
	h.lacksStore = true
	h.receive(start, "first")
	h.advance(time.Second)
	require.Len(t, h.toUpstream, 1)
	h.replyFromUpstream(`{"transactionId":4711,"idTagInfo":{"status":"Accepted"}}`)
	h.advance(csms.ErrorDelay)
	require.Equal(t, 1, h.countReplies("first", codec.TypeError))

	h.lacksStore = false
	h.advance(2 * time.Second)
	h.receive(start, "second")
	assert.Zero(t, h.countReplies("first", codec.TypeResult))
	assert.Empty(t, selectCalls(h.toUpstream, codec.ActionStartTransaction))
	assert.Equal(t, 1, h.countReplies("second", codec.TypeResult))
	assert.Contains(t, joinPayloads(h.sent), "4711")
}

func TestChargerThatMayDropAMessageAfterAnErrorIsDisconnected(t *testing.T) {
	h := newReportingHarness(t, codec.Version16)
	h.connect()
	h.startTransaction(h.now, "BUS-1", 1000)
	h.advance(csms.HoldTimeout)
	assert.ErrorIs(t, h.failure, ocpp.ErrNotStored)
	assert.Zero(t, h.countReplies("start", codec.TypeError)+h.countReplies("start", codec.TypeResult))
}

func TestStopOfAChargerThatFollowsNoLimitDoesNotWaitForTheStore(t *testing.T) {
	h := newReportingHarness(t, codec.Version16)
	h.lacksStore = true
	h.startTransaction(h.now, "BUS-1", 1000)
	h.advance(5 * time.Second)
	h.setRefusal(true)
	h.advance(2 * time.Second)
	assert.Equal(t, 1, h.countReplies("start", codec.TypeResult))
	assert.NotZero(t, h.countSent("RemoteStopTransaction"))
}
