package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// These tests have transactions of OCPP 1.6 that begin offline, and keep an id that the charger has chosen.

// offlineQueue builds the messages of a charger that goes offline at startedAt, and returns 10 minutes later.
type offlineQueue struct {
	startedAt time.Time
	messages  []modelMessage
}

func (q *offlineQueue) addMessage(minute int, action, template string, arguments ...any) {
	timestamp := codec.FormatTime(q.startedAt.Add(time.Duration(minute) * time.Minute))
	q.messages = append(q.messages, modelMessage{sentAt: q.startedAt.Add(10 * time.Minute), action: action, payload: fmt.Sprintf(template, append(arguments, timestamp)...)})
}

func (q *offlineQueue) addStart(minute, connectorID, registerWh int) {
	q.addMessage(minute, "StartTransaction", `{"connectorId":%d,"idTag":"A","meterStart":%d,"timestamp":%q}`, connectorID, registerWh)
}

func (q *offlineQueue) addSample(minute, connectorID, transactionID, registerWh int) {
	q.addMessage(minute, "MeterValues", `{"connectorId":%d,"transactionId":%d,"meterValue":[{"sampledValue":[{"value":"%d"}],"timestamp":%q}]}`, connectorID, transactionID, registerWh)
}

func (q *offlineQueue) addStop(minute, transactionID, registerWh int) {
	q.addMessage(minute, "StopTransaction", `{"transactionId":%d,"meterStop":%d,"reason":"EVDisconnected","timestamp":%q}`, transactionID, registerWh)
}

// requireEnergiesThroughReconnects reconnects after each message in turn, with and without a repetition of that message.
func requireEnergiesThroughReconnects(t *testing.T, expectedWh []int64, fillQueue func(q *offlineQueue)) {
	for _, isReplyLost := range []bool{false, true} {
		for faultIndex, messageCount := 0, 1; faultIndex <= messageCount; faultIndex++ {
			r := newRecordingRun(t, codec.Version16, 2)
			queue := offlineQueue{startedAt: r.now}
			fillQueue(&queue)
			messageCount = len(queue.messages)
			for index, message := range queue.messages {
				if r.sendMessage(message); index != faultIndex {
					continue
				}
				if r.reconnect(); isReplyLost {
					r.sendMessage(message)
				}
			}
			sessions, _ := r.readRecords()
			var actualWh []int64
			for _, session := range sessions {
				actualWh = append(actualWh, session.Amount.GetEnergyWh())
			}
			require.Equal(t, expectedWh, actualWh, "reconnect after message %d, isReplyLost %t", faultIndex, isReplyLost)
		}
	}
}

func TestStopWithAProvisionalIDEndsTheConnectorWhoseRegisterFits(t *testing.T) {
	for _, offsetWh := range []int{-400_000, 1000, 400_000} {
		requireEnergiesThroughReconnects(t, []int64{900, 200}, func(q *offlineQueue) {
			q.addStart(1, 1, lifetimeWh)
			q.addSample(2, 1, -1, lifetimeWh+300)
			q.addStart(3, 2, lifetimeWh+offsetWh)
			q.addStop(4, -1, lifetimeWh+offsetWh+200)
			q.addStop(5, -1, lifetimeWh+900)
		})
	}
}

func TestStopWithAProvisionalIDSparesATransactionWithAnotherID(t *testing.T) {
	requireEnergiesThroughReconnects(t, []int64{900, 1000}, func(q *offlineQueue) {
		q.addStart(1, 1, lifetimeWh)
		q.addStart(2, 2, lifetimeWh+500)
		q.addSample(3, 1, -101, lifetimeWh+300)
		q.addSample(3, 2, -102, lifetimeWh+800)
		q.addStop(5, -101, lifetimeWh+900)
		q.addStop(6, -102, lifetimeWh+1500)
	})
}

func TestTransactionWithAPositiveLocalIDStaysOneSession(t *testing.T) {
	const localID = 900001
	for _, hasSamples := range []bool{false, true} {
		requireEnergiesThroughReconnects(t, []int64{900}, func(q *offlineQueue) {
			if q.addStart(1, 1, lifetimeWh); hasSamples {
				q.addSample(2, 1, localID, lifetimeWh+300)
			}
			q.addStop(4, localID, lifetimeWh+900)
		})
	}
}

func TestKnownFaultOfAClockThatIsSetLongBeforeAQueuedStart(t *testing.T) {
	r := newRecordingRun(t, codec.Version16, 1)
	r.connect()
	r.handover.ZoneSkewSeconds = -3600
	r.sendGrant(20, 20)
	queue := offlineQueue{startedAt: r.now}
	queue.addStart(1, 1, lifetimeWh)
	r.sendMessage(queue.messages[0])
	sessions, _ := r.readRecords()
	var failure error
	if offset := queue.startedAt.Add(time.Minute).Sub(time.UnixMicro(sessions[0].Start)).Round(time.Minute); offset != 0 {
		failure = fmt.Errorf("the session starts %v early", offset)
	}
	knownbug.ExpectFailure(t, "a queued start is dated in the zone that the charger has left", "starts 1h0m0s early", failure)
}

func TestRestoredOfflineStartGetsNoEnergyOfALaterTransaction(t *testing.T) {
	r := newRecordingRun(t, codec.Version16, 1)
	queue := offlineQueue{startedAt: r.now}
	queue.addStart(1, 1, lifetimeWh)
	// The restore has lost the stop of the first transaction, and the start of this one.
	queue.addStop(8, 77, lifetimeWh+2000)
	r.sendMessage(queue.messages[0])
	r.handover.IsGuardUnconfirmed, r.handover.MayLackLease = true, true
	r.reconnect()
	r.sendMessage(queue.messages[1])
	sessions, _ := r.readRecords()
	require.Zero(t, sessions[0].Amount.GetEnergyWh())
	require.True(t, sessions[0].LacksFinalReading)
}

func TestFirstStartAfterAChangeOfTheZoneIsDatedInTheNewOne(t *testing.T) {
	for _, newOffset := range []time.Duration{time.Hour, 3 * time.Hour} {
		r := newRecordingRun(t, codec.Version16, 1)
		for range 2 {
			r.skipTime(time.Minute)
			r.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Available","timestamp":%q}]`, codec.FormatTime(r.now.Add(2*time.Hour)))
		}
		require.EqualValues(t, -7200, r.handover.ZoneSkewSeconds)
		r.skipTime(time.Hour)
		startedAt := r.now
		r.sendMessage(modelMessage{action: "StartTransaction", payload: fmt.Sprintf(`{"connectorId":1,"idTag":"A","meterStart":1000,"timestamp":%q}`, codec.FormatTime(r.now.Add(newOffset)))})
		sessions, _ := r.readRecords()
		require.InDelta(t, startedAt.UnixMicro(), sessions[0].Start, 1e6, newOffset)
	}
}
