package ocpp_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// runStays charges vehicles in turn at a station that samples each minute of a transaction, and after each trigger in one but the
// first ignoredCount. It returns the most seconds of charging between two reported samples, which is what the owner counts.
func runStays(t *testing.T, version codec.Version, staySeconds, ignoredCount int, reconnects bool) (maxUnsampledSeconds, triggerCount int) {
	h, isTriggered := newScriptedHarness(t, version), false
	h.advance(2 * time.Minute)
	interceptCall := func(call codec.Frame) string {
		if call.Action != codec.ActionTrigger || !bytes.Contains(call.Payload, []byte(codec.ActionMeterValues)) {
			return ""
		}
		triggerCount++
		isTriggered = triggerCount > ignoredCount
		return `{"status":"Accepted"}`
	}
	var measuredAt int64
	for id, unsampledSeconds := 1, 0; id <= 400/staySeconds; id++ {
		if reconnects {
			h.reconnectProxy(16)
		}
		h.sendGrant(16, 16)
		h.interceptCall, isTriggered = interceptCall, false
		h.reportStart(id, "DRIVER-A")
		for second := 1; second <= staySeconds; second++ {
			if h.advance(time.Second); isTriggered || second%60 == 0 {
				isTriggered = false
				h.receiveSamples(1, formatSample("Current.Import", "Outlet", 16))
				h.answerUpstream()
			}
			require.True(t, h.status.Ocpp.IsCharging)
			if unsampledSeconds++; h.status.Ocpp.MeasuredAt > measuredAt {
				measuredAt, unsampledSeconds = h.status.Ocpp.MeasuredAt, 0
			}
			maxUnsampledSeconds = max(maxUnsampledSeconds, unsampledSeconds)
		}
		h.reportEnd(id, "DRIVER-A", "EVDisconnected", h.now)
		h.reportStatus("Available", "Available")
		h.advance(30 * time.Second)
	}
	require.NoError(t, h.failure)
	return maxUnsampledSeconds, triggerCount
}

func TestShortStaysAreSampledBeforeTheOwnerWithdrawsTrust(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, staySeconds := range []int{7, 35, 40, 59, 119} {
			for ignoredCount := range 2 {
				maxUnsampledSeconds, triggerCount := runStays(t, version, staySeconds, ignoredCount, false)
				require.Less(t, maxUnsampledSeconds, 150, "stays of %d s, %d ignored triggers", staySeconds, ignoredCount, false)
				require.LessOrEqual(t, triggerCount, 400/70+ignoredCount, "stays of %d s", staySeconds)
			}
		}
	})
}

func TestTimeBetweenStaysCausesNoTrigger(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		_, triggerCount := runStays(t, version, 125, 0, false)
		require.Zero(t, triggerCount)
	})
}

func TestKnownFaultOfShortStaysWithReconnectsBetweenThem(t *testing.T) {
	var failure error
	if maxUnsampledSeconds, _ := runStays(t, codec.Version16, 59, 0, true); maxUnsampledSeconds >= 150 {
		failure = fmt.Errorf("the station has charged for %d s without a sample", maxUnsampledSeconds)
	}
	knownbug.ExpectFailure(t, "a reconnect restarts the time without a sample", "without a sample", failure)
}
