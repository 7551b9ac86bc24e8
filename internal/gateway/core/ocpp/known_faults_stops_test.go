package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// This file has expected failures for rows of docs/known-faults.md in which a vehicle stops although there is room.

func TestTransactionThatEndsAtZeroIsResumedWithoutAResumeTag(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.resumeIDTag = ""
	h.reportStart(1, "DRIVER-A")
	h.interrupt()
	h.sendGrant(20, 20)
	h.advance(15 * time.Second)
	knownbug.ExpectFailure(t, t.Name(), "got 0", compareCount("remote starts", 1, h.countSent("RemoteStartTransaction")))
}

// Both vehicles charge under 20 A before and after the suspension, so that limit serves them.
func TestOwnSuspensionOfAStationWithoutSamplesRaisesNoMinimum(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.encoding.Divisor = 2
	h.sendGrant(20, 20)
	h.reportBothStatuses("Charging")
	h.advance(time.Minute)
	h.reportBothStatuses("SuspendedEVSE")
	h.advance(16 * time.Second)
	h.reportBothStatuses("Charging")
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, t.Name(), "got 24", compareCount("A as the minimum", 0, int(h.status.Ocpp.MinAmps)))
}

func TestLearnedMinimumOfAStationOutlastsAWaitAtZero(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.reportBothStatuses("SuspendedEVSE")
	h.advance(16 * time.Second)
	h.sendGrant(12, 12)
	h.reportBothStatuses("Charging")
	h.advance(time.Minute)
	require.EqualValues(t, 12, h.status.Ocpp.MinAmps)
	h.sendGrant(0, 0)
	h.reportBothStatuses("SuspendedEVSE")
	h.advance(3 * time.Minute)
	knownbug.ExpectFailure(t, t.Name(), "got 0", compareCount("A as the minimum", 12, int(h.status.Ocpp.MinAmps)))
}

func TestClockThatIsAheadCostsNoLimitWhileBillingIsBlocked(t *testing.T) {
	measureLimitAmps := func(isBlocked bool) int {
		h := newProxyHarness(t, codec.Version16)
		if isBlocked {
			h.blockBilling()
		}
		h.plug()
		h.advance(5 * time.Second)
		h.charger.StepClock(time.Hour)
		for range 6 {
			h.sendGrant(20, 6)
			h.advance(15 * time.Second)
		}
		return int(h.charger.GetState().LimitAmps)
	}
	require.Equal(t, 20, measureLimitAmps(false))
	knownbug.ExpectFailure(t, t.Name(), "got 6", compareCount("A", 20, measureLimitAmps(true)))
}
