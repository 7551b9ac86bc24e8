package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

func TestSlowChargerWhoseLimitKeepsChangingRenewsItsLeaseInTime(t *testing.T) {
	// A charger must answer within a sixth of its lease.
	for tickCount := 35; tickCount <= 50; tickCount++ {
		h := newHarness(t, codec.Version16)
		h.sendGrant(20, 6)
		h.isStalled = true
		limitAmps := int32(20)
		for range 30 {
			// The owner sends another limit from the latest anchor during each call.
			limitAmps = 36 - limitAmps
			h.sendGrant(limitAmps, 6)
			for range tickCount {
				h.advance(100 * time.Millisecond)
				require.GreaterOrEqual(t, h.charger.GetState().LimitAmps, int32(16), "calls of %d00 ms", tickCount)
			}
			require.Empty(t, h.deliverMessages())
			h.toCharger = nil
			h.exchange()
		}
		require.NoError(t, h.failure)
	}
}

func TestTimestampFromAClockThatHasJumpedRestoresTheLease(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.encoding.ReadingPeriodSeconds = 100
		h.sendGrant(20, 0)
		h.advance(20 * time.Second)
		h.charger.StepClock(time.Hour)
		h.advance(time.Second)
		h.requireLimit(0)
		h.plug()
		h.advance(time.Second)
		h.requireDraw(20)
	})
}

func TestTimestampsThatKeepJumpingCauseFewReadings(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 20)
	h.sent = nil
	for index := range 100 {
		h.receive(`[2,"a","StatusNotification",{"connectorId":1,"status":"Available","timestamp":%q}]`, codec.FormatTime(h.now.AddDate(0, 0, index+1)))
		h.advance(100 * time.Millisecond)
	}
	require.LessOrEqual(t, h.countSent(codec.ActionGetSchedule), 3)
}
