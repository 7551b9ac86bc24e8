package ocpp_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

type triggerMode int

const (
	triggerAppends triggerMode = iota
	triggerPrepends
	triggerRejected
	triggerSendsNothing
	triggerModeCount
)

// queueModel describes a charger that sends one call at a time from a single queue, and its CSMS.
type queueModel struct {
	triggerMode     triggerMode
	omitsTimestamps bool
	// With limitsRate, callGap counts from the previous call. With skipsGap, a prepended status does not wait for it.
	limitsRate, skipsGap bool
	// callGap is its pause after a reply. sampleInterval is that of the station's meter, or 0.
	callGap, sampleInterval, replyDelay, clockOffset time.Duration
}

// queueHarness has a transaction of DRIVER-A that a limit of 0 A has ended.
type queueHarness struct {
	*harness
	queueModel
	connectorStatus                 string
	queue                           []string
	sentAt, gapStartedAt, sampledAt time.Time
	hasPrependedStatus              bool
	// resumedAt is when the charger got the first remote start, or zero.
	resumedAt time.Time
}

func newQueueHarness(t *testing.T, version codec.Version, model queueModel) *queueHarness {
	h := &queueHarness{harness: newScriptedHarness(t, version), queueModel: model}
	h.reportStart(1, "DRIVER-A")
	// The calls of that connection had no callGap.
	h.reconnectProxy(20)
	h.sendGrant(0, 0)
	h.reportEnd(1, "", "Other", h.now)
	h.gapStartedAt = h.now
	h.queueStatus("Finishing")
	h.interceptCall = h.answerCall
	return h
}

func (h *queueHarness) answerCall(call codec.Frame) string {
	switch {
	case strings.HasSuffix(call.Action, "StartTransaction"):
		if h.resumedAt.IsZero() {
			h.resumedAt = h.now
		}
	case !strings.Contains(string(call.Payload), "StatusNotification") || h.triggerMode == triggerRejected:
		return ""
	case h.triggerMode == triggerAppends:
		h.queueStatus(h.connectorStatus)
	case h.triggerMode == triggerPrepends:
		h.queue = slices.Insert(h.queue, 0, h.formatStatus())
		h.hasPrependedStatus = true
	}
	return `{"status":"Accepted"}`
}

func (h *queueHarness) formatTimestamp() string {
	if h.omitsTimestamps {
		return ""
	}
	return codec.FormatTime(h.now.Add(h.clockOffset))
}

func (h *queueHarness) formatStatus() string {
	status201 := "Occupied"
	if h.connectorStatus == "Available" {
		status201 = "Available"
	}
	return fmt.Sprintf(`"StatusNotification",{"evseId":1,"connectorId":1,"status":%q,"connectorStatus":%q,"timestamp":%q}`, h.connectorStatus, status201, h.formatTimestamp())
}

func (h *queueHarness) queueStatus(status string) {
	h.connectorStatus = status
	h.queue = append(h.queue, h.formatStatus())
}

func (h *queueHarness) queueSamples(count int) {
	for range count {
		h.queue = append(h.queue, fmt.Sprintf(`"MeterValues",{"connectorId":0,"meterValue":[{"timestamp":%q}]}`, h.formatTimestamp()))
	}
	h.sampledAt = h.now
}

func (h *queueHarness) advanceQueue(duration time.Duration) {
	for end := h.now.Add(duration); h.now.Before(end) && h.resumedAt.IsZero(); h.advance(100 * time.Millisecond) {
		if h.sampleInterval > 0 && h.now.Sub(h.sampledAt) >= h.sampleInterval {
			h.queueSamples(1)
		}
		if h.sentAt.IsZero() && len(h.queue) > 0 && (h.now.Sub(h.gapStartedAt) >= h.callGap || h.skipsGap && h.hasPrependedStatus) {
			h.hasPrependedStatus = false
			h.receive(`[2,"queued",%s]`, h.queue[0])
			h.sentAt, h.queue = h.now, h.queue[1:]
		}
		if !h.sentAt.IsZero() && (len(h.toUpstream) == 0 || h.now.Sub(h.sentAt) >= h.replyDelay) {
			if h.gapStartedAt = h.now; h.limitsRate {
				h.gapStartedAt = h.sentAt
			}
			h.sentAt = time.Time{}
			h.answerUpstream()
		}
	}
	require.NoError(h.t, h.failure)
}

func drawQueueModel(random *rand.Rand) queueModel {
	drawMilliseconds := func(values ...time.Duration) time.Duration {
		return values[random.IntN(len(values))] * time.Millisecond
	}
	return queueModel{
		triggerMode:     triggerMode(random.IntN(int(triggerModeCount))),
		omitsTimestamps: random.IntN(3) == 0,
		limitsRate:      random.IntN(2) == 0,
		skipsGap:        random.IntN(2) == 0,
		callGap:         drawMilliseconds(0, 0, 300, 1000, 1800),
		replyDelay:      drawMilliseconds(0, 400, 1000, 3300, 4500),
		clockOffset:     drawMilliseconds(0, 0, -5000, 5000),
	}
}

func TestResumeNeverFollowsAQueuedChangeOfVehicles(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for seed := range uint64(250) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newQueueHarness(t, version, drawQueueModel(random))
			h.sampleInterval = time.Duration(random.IntN(8)) * time.Second
			h.queueSamples(random.IntN(12))
			if seed%2 == 0 {
				h.sendGrant(20, 20)
			}
			h.advanceQueue(time.Duration(random.IntN(150)) * 100 * time.Millisecond)
			h.queueSamples(random.IntN(12))
			for range random.IntN(3) {
				h.queueStatus("Finishing")
			}
			h.queueStatus("Available")
			if h.advanceQueue(3500 * time.Millisecond); h.resumedAt.IsZero() {
				h.queueStatus("Preparing")
				h.sendGrant(20, 20)
				h.advanceQueue(time.Minute)
				require.Zero(t, h.resumedAt, "seed %d: %+v", seed, h.queueModel)
			}
		}
	})
}

func TestResumeFollowsTheEndOfEveryQueue(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newQueueHarness(t, version, drawQueueModel(random))
			h.queueSamples(random.IntN(4))
			h.sendGrant(20, 20)
			h.advanceQueue(2 * time.Minute)
			require.NotZero(t, h.resumedAt, "seed %d: %+v", seed, h.queueModel)
		}
	})
}

func TestStationThatIsNeverSilentFor2SecondsIsResumed(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, model := range []queueModel{
			{sampleInterval: 5 * time.Second, replyDelay: 3300 * time.Millisecond},
			{sampleInterval: time.Second, triggerMode: triggerRejected},
		} {
			h := newQueueHarness(t, version, model)
			h.relayBilling("MeterValues", `{"connectorId":0,"transactionId":2}`) // It follows the end without a gap.
			h.sendGrant(20, 20)
			h.advanceQueue(20 * time.Second)
			require.NotZero(t, h.resumedAt, "%+v", model)
		}
	})
}

func TestStatusNamesAVehicleWhoseResumeWaitsForTheCSMS(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{sampleInterval: 2 * time.Second, replyDelay: 3 * time.Second})
	h.sendGrant(20, 20)
	h.advanceQueue(18 * time.Second)
	require.Contains(t, strings.Join(h.status.Ocpp.Faults, ""), "the vehicle is not resumed")
	h.replyDelay = 0
	h.advanceQueue(5 * time.Second)
	require.NotZero(t, h.resumedAt)
	require.Empty(t, h.status.Ocpp.Faults)
}

func TestQueuedRemoteStartIsCheckedWhenItIsSent(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for name, change := range map[string]func(*queueHarness){
			"none":            func(*queueHarness) {},
			"next vehicle":    func(h *queueHarness) { h.queueStatus("Available"); h.queueStatus("Preparing") },
			"unanswered call": func(h *queueHarness) { h.replyDelay = time.Minute; h.queueSamples(1) },
			"refusal":         func(h *queueHarness) { h.refusesTransactions = true; h.sendGrant(20, 20) },
		} {
			h := newQueueHarness(t, version, queueModel{})
			h.sendGrant(20, 20)
			h.advanceQueue(1900 * time.Millisecond)
			// The requested status precedes the reply to its trigger, for which the remote start waits.
			h.isStalled = true
			h.advanceQueue(200 * time.Millisecond)
			h.queueStatus("Finishing")
			h.advanceQueue(200 * time.Millisecond)
			change(h)
			h.advanceQueue(4 * time.Second)
			h.isStalled = false
			h.advanceQueue(time.Second)
			require.Equal(t, name == "none", !h.resumedAt.IsZero(), name)
		}
	})
}

func TestStalledLinkDoesNotShowAnEmptyQueue(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{})
	h.sendGrant(20, 20)
	h.advanceQueue(time.Second)
	h.isStalled = true
	h.advance(25 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

func TestCSMSGetsARepeatedStatusUnlessOnlyTheGatewayHasAskedForIt(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for change, expectedCount := range map[string]int{"none": 0, "trigger": 1, "errorCode": 1, "boot": 1} {
			h := newScriptedHarness(t, version)
			h.reportStart(1, "DRIVER-A")
			h.receive(`[2,"slow","MeterValues",{"connectorId":1,"transactionId":1}]`)
			h.advance(4 * time.Second)
			h.answerUpstream()
			field := ""
			switch change {
			case "trigger":
				h.callFromUpstream("TriggerMessage", `{"requestedMessage":"StatusNotification"}`)
			case "errorCode":
				field = `,"errorCode":"HighTemperature"`
			case "boot":
				h.receive(`[2,"boot","BootNotification",{"firmwareVersion":"1.0"}]`)
				h.answerUpstream()
			}
			h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":"Charging","connectorStatus":"Occupied","timestamp":%q%s}]`, codec.FormatTime(h.now), field)
			require.Len(t, h.answerUpstream(), expectedCount, change)
		}
	})
}

func TestHandoverHasTheDriverOnceTheTransactionHasItsID(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"DRIVER-A"}]`)
	h.replyFromUpstream(`{"transactionId":1}`)
	require.JSONEq(t, `"DRIVER-A"`, h.handover.Running[0].IdToken)
}

func TestLinkThatStallsAfterTheTriggerDoesNotShowAnEmptyQueue(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{triggerMode: triggerSendsNothing})
	h.sendGrant(20, 20)
	h.advanceQueue(3 * time.Second)
	h.isStalled = true
	h.advance(25 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

func TestStationWithFrequentSamplesIsResumedWithoutATimelyStatus(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{triggerMode: triggerSendsNothing, sampleInterval: 5 * time.Second})
	h.relayBilling("MeterValues", `{"connectorId":0,"transactionId":2}`)
	h.sendGrant(20, 20)
	h.advanceQueue(15 * time.Second)
	require.NotZero(t, h.resumedAt)
}

// countResumesInOutage ends a transaction in an outage, and then reports Finishing or Occupied for the session's trigger.
func countResumesInOutage(t *testing.T, version codec.Version, change func(*harness)) int {
	h := newScriptedHarness(t, version)
	h.reportStart(1, "DRIVER-A")
	h.receive(`[2,"a","StatusNotification",{"evseId":2,"connectorId":2,"status":"Available","connectorStatus":"Available"}]`)
	h.answerUpstream()
	h.sendGrant(0, 0)
	h.session.HandleUpstreamState(false)
	h.reportEnd(1, "", "Other", h.now)
	h.advance(4 * time.Second)
	h.reportStatus("Finishing", "Occupied")
	h.receive(`[2,"b","StatusNotification",{"evseId":2,"connectorId":2,"status":"Available","connectorStatus":"Available"}]`)
	change(h)
	h.sendGrant(20, 20)
	h.advance(10 * time.Second)
	return h.countSent("RemoteStartTransaction") + h.countSent("RequestStartTransaction")
}

func TestOnlyAnUntriggeredStatusShowsThatAVacancyWouldPassAFailedMessage(t *testing.T) {
	require.Zero(t, countResumesInOutage(t, codec.Version201, func(*harness) {}))
	require.NotZero(t, countResumesInOutage(t, codec.Version201, (*harness).reportUntriggeredChange))
}

// The next driver's whole session may wait in the charger, whose triggered status then shows Finishing again.
func TestTriggeredFinishingInAnOutageResumesNoTransaction(t *testing.T) {
	require.Zero(t, countResumesInOutage(t, codec.Version16, func(*harness) {}))
}

// reportUntriggeredChange has a vehicle come and go at EVSE 2.
func (h *harness) reportUntriggeredChange() {
	for _, status := range []string{"Occupied", "Available"} {
		h.receive(`[2,"change","StatusNotification",{"evseId":2,"connectorId":2,"connectorStatus":%q}]`, status)
	}
}
