package ocpp_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (h *harness) sendSetup(limitAmps int32, earnsTrust bool) {
	grant := h.newGrant(limitAmps, limitAmps)
	grant.Ocpp.IsSetup, grant.Ocpp.RequiresGuard, grant.Ocpp.EarnsTrust = true, false, earnsTrust
	h.session.HandleGrant(h.now, grant)
	h.exchange()
}

// sendGrantWithStep sends 16 A with a fallback of 6 A.
func (h *harness) sendGrantWithStep(stepAmps int32, stepDelay time.Duration) {
	grant := h.newGrant(16, 6)
	grant.Steps = []*chargerpb.Step{{Clock: h.now.Add(stepDelay).UnixMicro(), MaxAmps: stepAmps}}
	h.session.HandleGrant(h.now, grant)
	h.exchange()
}

func TestModelWithTwoPeriodsTakesAStepEarly(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.interceptCall = func(call codec.Frame) string {
			if strings.Count(string(call.Payload), "startPeriod") > 2 {
				return `{"status":"Rejected"}`
			}
			return ""
		}
		h.sendGrant(20, 6)
		h.sendGrantWithStep(10, 20*time.Second)
		h.requireLimit(10)
		assert.Nil(t, h.status.Ocpp.Refusal)
		assert.True(t, h.status.Ocpp.StoresTwoPeriods)
		assert.EqualValues(t, 10, h.status.LimitAmps)

		// The step for a cap that is not near yet is the fallback.
		h.sendGrantWithStep(6, 20*time.Second)
		h.requireLimit(16)

		// A step beyond the lease lowers only the fallback.
		writeCount := h.countSent(codec.ActionSetProfile)
		h.sendGrantWithStep(0, time.Hour)
		h.requireLimit(16)
		assert.Equal(t, writeCount+1, h.countSent(codec.ActionSetProfile))
		h.advance(28 * time.Second)
		h.requireLimit(0)
	})
}

func TestRejectionOfEveryProfileProvesNoLimitOnPeriods(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	h.charger.Fault = ocppcharger.RejectsProfiles
	h.sendGrantWithStep(10, 20*time.Second)
	require.NotNil(t, h.status.Ocpp.Refusal)
	h.charger.Fault = ocppcharger.NoFault
	h.sendGrantWithStep(10, 20*time.Second)
	h.requireLimit(16)
	assert.False(t, h.status.Ocpp.StoresTwoPeriods)
}

func TestModelWithAnotherUnitNamesTheSetting(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, func(_ *harness, config *ocppcharger.Config) {
			config.WattsPerAmp, config.ReportedSettings = 500, map[string]string{"ChargingScheduleAllowedChargingRateUnit": "Power", "RateUnit": "W"}
		})
		h.sendSetup(20, true)
		assert.Equal(t, []string{"takes limits only in watts; set ocpp.unit to W, and ocpp.output to ac or dc"}, h.status.Ocpp.Faults)
		h.encoding = h.encoding.CloneVT()
		h.encoding.MilliwattsPerAmp = 500_000
		h.sendSetup(20, true)
		h.requireLimit(20)
		assert.Empty(t, h.status.Ocpp.Faults)
	})
}

func TestFirmwareThatAppliesOnlyLevelZeroChargesWithoutTrust(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.AppliesOnlyLevelZero))
		h.plug()
		h.sendSetup(20, true)
		h.advance(time.Minute)
		h.requireDraw(0) // A cap may come to rely on its guard.

		h.sendSetup(20, false)
		h.advance(31 * time.Second)
		h.requireDraw(20)
		assert.Contains(t, strings.Join(h.status.Ocpp.Warnings, ";"), "only stack level 0")
		assert.False(t, h.status.Ocpp.IsSetUp)

		h.connect()
		h.sendSetup(10, false)
		for range 90 {
			h.requireDraw(10)
			h.advance(time.Second)
		}
	})
}

func TestChargerThatFollowsItsLeaseKeepsItsGuardWithoutTrust(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.plug()
	for _, limitAmps := range []int32{0, 20} {
		h.sendSetup(limitAmps, false)
		h.advance(time.Minute)
	}
	h.requireGuard()
}

func TestStationWithoutAStackLevelSettingIsSetUpWhileVacant(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, func(_ *harness, config *ocppcharger.Config) {
			config.ReportedSettings = map[string]string{"ChargeProfileMaxStackLevel": "", "ProfileStackLevel": ""}
		})
		h.plug()
		h.sendSetup(20, true)
		for range 10 {
			h.requireDraw(20)
			h.advance(time.Second)
		}
		require.False(t, h.status.Ocpp.IsSetUp)
		assert.Contains(t, h.status.Ocpp.SetupFailure, "once no vehicle is plugged in")

		h.charger.AddForeignProfile(9, 77, getMaximumPurpose(version), 30)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(time.Minute)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)

		// After a restore, a cap may rely on the charger, so it must never be left without a profile.
		h.plug()
		h.connect()
		grant := h.newGrant(20, 20)
		grant.Ocpp.IsSetup, grant.Ocpp.EarnsTrust = true, true
		h.session.HandleGrant(h.now, grant)
		h.advance(3 * time.Second)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireGuard()
	})
}
