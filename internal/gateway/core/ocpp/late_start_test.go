package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// newDelayedResumeHarness returns a harness whose remote start for DRIVER-A waits in a stalled link, and gets replyStatus.
func newDelayedResumeHarness(t *testing.T, version codec.Version, replyStatus string) *harness {
	h := newQueueHarness(t, version, queueModel{})
	h.stallsAtAction = "StartTransaction"
	h.sendGrant(20, 20)
	for start := h.now; !h.isStalled && h.now.Sub(start) < time.Minute; {
		h.advanceQueue(100 * time.Millisecond)
	}
	h.stallsAtAction = ""
	require.Equal(t, 1, h.countRemoteStarts())
	h.interceptCall = func(call codec.Frame) string {
		switch {
		case strings.HasSuffix(call.Action, "StartTransaction"):
			return `{"status":"` + replyStatus + `"}`
		case strings.HasSuffix(call.Action, "StopTransaction"):
			return `{"status":"Accepted"}`
		}
		return ""
	}
	return h.harness
}

func (h *harness) countRemoteStarts() int {
	return h.countSent("RemoteStartTransaction") + h.countSent("RequestStartTransaction")
}

func (h *harness) changeVehicles() {
	h.reportStatus("Available", "Available")
	h.advance(4 * time.Second)
	h.reportStatus("Preparing", "Occupied")
}

func (h *harness) endStall() {
	h.isStalled = false
	h.exchange()
}

func TestTransactionOfARemoteStartThatFollowsAVacancyIsStopped(t *testing.T) {
	for name, test := range map[string]struct {
		replyStatus string
		isStopped   bool
		run         func(*harness)
	}{
		"next vehicle": {"Accepted", true, func(h *harness) { h.changeVehicles(); h.endStall(); h.reportStart(2, "DRIVER-A") }},
		"statuses follow the start": {"Accepted", true, func(h *harness) {
			h.advance(5 * time.Second)
			h.endStall()
			h.reportStart(2, "DRIVER-A")
			h.changeVehicles()
		}},
		"charger waits for the next vehicle": {"Accepted", true, func(h *harness) { h.endStall(); h.changeVehicles(); h.reportStart(2, "DRIVER-A") }},
		"same vehicle":                       {"Accepted", false, func(h *harness) { h.advance(5 * time.Second); h.endStall(); h.reportStart(2, "DRIVER-A") }},
		"next driver's own tag":              {"Accepted", false, func(h *harness) { h.changeVehicles(); h.endStall(); h.reportStart(2, "DRIVER-B") }},
		"driver plugs in after a rejection":  {"Rejected", false, func(h *harness) { h.changeVehicles(); h.endStall(); h.reportStart(2, "DRIVER-A") }},
		"driver plugs in again later": {"Accepted", false, func(h *harness) {
			h.endStall()
			h.advance(100 * time.Second)
			h.changeVehicles()
			h.reportStart(2, "DRIVER-A")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVersion(t, func(t *testing.T, version codec.Version) {
				h := newDelayedResumeHarness(t, version, test.replyStatus)
				test.run(h)
				h.advance(6 * time.Second)
				require.NoError(t, h.failure)
				stops := append(selectCalls(h.sent, "RemoteStopTransaction"), selectCalls(h.sent, "RequestStopTransaction")...)
				require.Equal(t, test.isStopped, strings.Contains(strings.Join(h.status.Ocpp.Warnings, ""), "check its bill"))
				if !test.isStopped {
					require.Empty(t, stops)
					return
				}
				require.Len(t, stops, 1)
				require.Regexp(t, `"transactionId":"?2\b`, string(stops[0].Payload))
				startCount := h.countRemoteStarts()
				h.sendGrant(0, 0)
				h.reportEnd(2, "", "Other", h.now)
				h.reportStatus("Finishing", "Occupied")
				h.sendGrant(20, 20)
				h.advance(15 * time.Second)
				require.Equal(t, startCount, h.countRemoteStarts(), "the stopped transaction must not be resumed")
			})
		})
	}
}

func TestDriverWhoPlugsInAgainAfterAnUnsupportedRemoteStartIsNotStopped(t *testing.T) {
	h := newDelayedResumeHarness(t, codec.Version16, "Accepted")
	h.toCharger = nil
	h.receive(`[4,%q,"NotSupported","",{}]`, selectCalls(h.sent, "RemoteStartTransaction")[0].ID)
	h.endStall()
	h.changeVehicles()
	h.reportStart(2, "DRIVER-A")
	require.Zero(t, h.countSent("RemoteStopTransaction"))
}
