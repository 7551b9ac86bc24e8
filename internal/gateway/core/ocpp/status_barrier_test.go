package ocpp_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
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
	// callGap is its pause after a reply. sampleInterval is that of the station's meter, or 0.
	callGap, sampleInterval, replyDelay, clockOffset time.Duration
}

// queueHarness has a transaction of DRIVER-A that a limit of 0 A has ended.
type queueHarness struct {
	*harness
	queueModel
	connectorStatus              string
	queue                        []string
	sentAt, repliedAt, sampledAt time.Time
	// resumedAt is when the charger got the first remote start, or zero.
	resumedAt time.Time
}

func newQueueHarness(t *testing.T, version ocpp.Version, model queueModel) *queueHarness {
	h := &queueHarness{harness: newScriptedHarness(t, version), queueModel: model}
	h.reportStart(1, "DRIVER-A")
	// The calls of that connection had no callGap.
	h.reconnectProxy(20)
	h.sendGrant(0, 0)
	h.reportEnd(1, "", "Other", h.now)
	h.repliedAt = h.now
	h.queueStatus("Finishing")
	h.interceptCall = h.answerCall
	return h
}

func (h *queueHarness) answerCall(call ocpp.Frame) string {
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
	}
	return `{"status":"Accepted"}`
}

func (h *queueHarness) formatTimestamp() string {
	if h.omitsTimestamps {
		return ""
	}
	return ocpp.FormatTime(h.now.Add(h.clockOffset))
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
		if h.sentAt.IsZero() && len(h.queue) > 0 && h.now.Sub(h.repliedAt) >= h.callGap {
			h.receive(`[2,"queued",%s]`, h.queue[0])
			h.sentAt, h.queue = h.now, h.queue[1:]
		}
		if !h.sentAt.IsZero() && (len(h.toUpstream) == 0 || h.now.Sub(h.sentAt) >= h.replyDelay) {
			h.sentAt, h.repliedAt = time.Time{}, h.now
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
		callGap:         drawMilliseconds(0, 0, 300, 1000, 1800),
		replyDelay:      drawMilliseconds(0, 400, 1000, 3300, 4500),
		clockOffset:     drawMilliseconds(0, 0, -5000, 5000),
	}
}

func TestResumeNeverFollowsAQueuedChangeOfVehicles(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for seed := range uint64(200) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newQueueHarness(t, version, drawQueueModel(random))
			h.sampleInterval = time.Duration(random.IntN(8)) * time.Second
			h.queueSamples(random.IntN(12))
			if seed%2 == 0 {
				h.sendGrant(20, 20)
			}
			h.advanceQueue(time.Duration(random.IntN(150)) * 100 * time.Millisecond)
			h.queueSamples(random.IntN(12))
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
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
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
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for _, model := range []queueModel{
			{sampleInterval: 5 * time.Second, replyDelay: 3300 * time.Millisecond},
			{sampleInterval: 5 * time.Second, replyDelay: 3300 * time.Millisecond, clockOffset: -5 * time.Second},
			{sampleInterval: time.Second, triggerMode: triggerRejected},
		} {
			h := newQueueHarness(t, version, model)
			h.sendGrant(20, 20)
			h.advanceQueue(20 * time.Second)
			require.NotZero(t, h.resumedAt, "%+v", model)
		}
	})
}

func TestStatusNamesAVehicleWhoseResumeWaitsForTheCSMS(t *testing.T) {
	h := newQueueHarness(t, ocpp.Version16, queueModel{sampleInterval: 2 * time.Second, replyDelay: 3 * time.Second})
	h.sendGrant(20, 20)
	h.advanceQueue(18 * time.Second)
	require.Contains(t, strings.Join(h.status.Ocpp.Faults, ""), "the vehicle is not resumed")
	h.replyDelay = 0
	h.advanceQueue(5 * time.Second)
	require.NotZero(t, h.resumedAt)
	require.Empty(t, h.status.Ocpp.Faults)
}

func TestQueuedRemoteStartIsCheckedWhenItIsSent(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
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
	h := newQueueHarness(t, ocpp.Version16, queueModel{})
	h.sendGrant(20, 20)
	h.advanceQueue(time.Second)
	h.isStalled = true
	h.advance(25 * time.Second)
	require.Zero(t, h.countSent("RemoteStartTransaction"))
}

func TestCSMSGetsARepeatedStatusUnlessOnlyTheGatewayHasAskedForIt(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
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
			h.receive(`[2,"status","StatusNotification",{"evseId":1,"connectorId":1,"status":"Charging","connectorStatus":"Occupied","timestamp":%q%s}]`, ocpp.FormatTime(h.now), field)
			require.Len(t, h.answerUpstream(), expectedCount, change)
		}
	})
}

func TestHandoverHasTheDriverOnceTheTransactionHasItsID(t *testing.T) {
	h := newScriptedHarness(t, ocpp.Version16)
	h.receive(`[2,"start","StartTransaction",{"connectorId":1,"idTag":"DRIVER-A"}]`)
	h.replyFromUpstream(`{"transactionId":1}`)
	require.JSONEq(t, `"DRIVER-A"`, h.handover.Running[0].IdToken)
}
