package ocpp_test

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

func TestGuardRenewalProvesALossAtAChargerThatShowsNoLimit(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, losesProfiles := range []bool{false, true} {
			h := newHarness(t, version, withQuirks(ocppcharger.ShortScheduleError))
			h.sendGrant(20, 6)
			if losesProfiles {
				h.charger.Quirks = append(h.charger.Quirks, ocppcharger.VolatileProfiles)
			}
			h.charger.Reboot()
			h.connect()
			h.advance(time.Second)
			renewal := h.newGrant(20, 6)
			renewal.Ocpp.IsSetup, renewal.Ocpp.RequiresGuard, renewal.Ocpp.NeedsGuard = false, true, true
			h.session.HandleGrant(h.now, renewal)
			h.exchange()
			require.Equal(t, losesProfiles, h.status.Ocpp.HasLostGuard)
			h.requireLimit(20)
			h.requireGuard()
		}
	})
}

func TestNegativeLimitInAReadingMeansUnlimited(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	h.now = h.now.Add(30 * time.Second)
	reading, err := codec.ParseFrame(h.session.Step(h.now).ToCharger[0])
	require.NoError(t, err)
	require.Equal(t, "GetCompositeSchedule", reading.Action)
	h.receive(`[3,%q,{"status":"Accepted","chargingSchedule":{"chargingRateUnit":"A","chargingSchedulePeriod":[{"startPeriod":0,"limit":-1}]}}]`, reading.ID)
	require.EqualValues(t, math.MaxInt32, h.status.Ocpp.GetScheduledAmps())
}
