package ocpp_test

import (
	"encoding/json"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// setConnectorDefault installs a foreign default profile of 32 A for connector 1.
func (h *harness) setConnectorDefault(stackLevel string) {
	replacer := strings.NewReplacer(`Id":0`, `Id":1`, `"stackLevel":2`, `"stackLevel":`+stackLevel)
	h.executeAtCharger("SetChargingProfile", replacer.Replace(formatProfile(h.config.Version, 3, "TxDefaultProfile", 32)))
}

func TestSetupClearsTheLevelOfTheLeaseAgainAfterAnEditOfLimitMode(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, reconnects := range []bool{false, true} {
			h := newHarness(t, version)
			h.repeatsSetup = true
			h.sendGrant(20, 6)
			h.setConnectorDefault("1")
			if reconnects {
				h.config.History = h.session.GetDeviceHistory(h.now)
				h.connect()
			}
			h.encoding = h.encoding.CloneVT()
			h.encoding.UsesTransactionDefault = true
			h.sendGrant(20, 6)
			h.plug()
			h.requireDraw(20)
		}
	})
}

func TestForeignDefaultThatEqualsTheFirstGrantIsCleared(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, becomesVacant := range []bool{false, true} {
			h := newHarness(t, version, withQuirks(ocppcharger.LacksMaximumProfile))
			h.repeatsSetup = true
			h.setConnectorDefault("0")
			h.plug()
			h.sendGrant(32, 6)
			if becomesVacant {
				h.charger.SetVehicle(0, ocppcharger.Vehicle{})
				h.advance(time.Second)
			}
			h.sendGrant(20, 6)
			h.plug()
			h.requireDraw(20)
		}
	})
}

func TestConnectorIsInoperativeWhileAClearMayRemoveItsCopyOfTheOnlyProfile(t *testing.T) {
	for _, hasVehicleAtSetup := range []bool{false, true} {
		h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksMaximumProfile))
		h.repeatsSetup = true
		if hasVehicleAtSetup {
			h.plug()
		}
		h.copyDefaultsToConnector()
		h.sendGrant(20, 6)
		require.NotContains(t, joinPayloads(selectCalls(h.sent, "ClearChargingProfile")), `"connectorId":1`)
		h.sent = nil
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(2 * time.Second)
		require.Regexp(t, `"Inoperative".*"stackLevel":0,"connectorId":1}.*csChargingProfiles.*"Operative"`, joinPayloads(h.sent))
		require.Empty(t, h.handover.DisabledOutletIds)
		h.sendGrant(10, 6)
		h.plug()
		h.requireDraw(10)

		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.config.History, h.sent = h.session.GetDeviceHistory(h.now), nil
		h.connect()
		h.sendGrant(10, 6)
		h.advance(2 * time.Second)
		require.Zero(t, h.countSent("ChangeAvailability"), "the next connection must not repeat it")
	}
}

func TestConnectorThatWasDisabledForAClearIsEnabledByTheNextConnection(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksMaximumProfile))
	isOperative := h.trackAvailability()
	h.repeatsSetup = true
	h.sendGrant(20, 6)
	h.stallsAtAction = "ClearChargingProfile"
	h.advance(2 * time.Second)
	require.False(t, *isOperative)
	h.stallsAtAction, h.isStalled = "", false
	h.connect()
	h.sendGrant(20, 6)
	h.advance(10 * time.Second)
	require.True(t, *isOperative)
}

func TestChargerWithoutTrustKeepsItsLimitAtAModelThatIgnoresLevelZeroInAClear(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.repeatsSetup = true
		h.plug()
		h.sendGrant(20, 6)
		h.ignoreLevelZeroInClears()
		limits := h.recordLimits()
		h.connect()
		h.sendGrant(20, 6)
		require.True(t, h.status.Ocpp.IsSetUp)
		require.Equal(t, map[int32]bool{20: true}, limits)
	})
}

func TestSetupOfAModelThatRejectsAHeldIDBacksOff(t *testing.T) {
	for _, earnsTrust := range []bool{false, true} {
		h := newHarness(t, codec.Version16)
		h.repeatsSetup = true
		levelsByID, writeCount := map[int]int{}, 0
		h.interceptCall = func(call codec.Frame) string {
			var fields struct {
				Level   *int `json:"stackLevel"`
				ID      int  `json:"id"`
				Profile struct {
					ID    int `json:"chargingProfileId"`
					Level int `json:"stackLevel"`
				} `json:"csChargingProfiles"`
			}
			require.NoError(t, json.Unmarshal(call.Payload, &fields))
			switch _, isHeld := levelsByID[fields.Profile.ID]; {
			case call.Action == "SetChargingProfile" && isHeld:
				return `{"status":"Rejected"}`
			case call.Action == "SetChargingProfile":
				levelsByID[fields.Profile.ID] = fields.Profile.Level
				writeCount++
			case call.Action == "ClearChargingProfile" && fields.Level != nil && fields.ID == 0:
				maps.DeleteFunc(levelsByID, func(_, level int) bool { return level == *fields.Level })
			}
			return ""
		}
		levelsByID[profile.LeaseID] = 1
		h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.EarnsTrust = earnsTrust })
		h.advance(2 * time.Minute)
		writeCount = 0
		h.advance(time.Minute)
		require.LessOrEqual(t, writeCount, 4, "earnsTrust %t", earnsTrust)
	}
}

func TestTransactionWithAnEqualForeignDefaultDropsToItsFallback(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.LacksMaximumProfile))
		h.repeatsSetup = true
		h.setConnectorDefault("0")
		h.plug()
		h.sendGrant(32, 6)
		h.advance(31 * time.Second)
		h.requireDraw(6)
	})
}

func TestTwoGrantsWithTheSameConnectorLimitRuleOutNoForeignDefault(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksMaximumProfile))
	h.repeatsSetup, h.encoding.Divisor = true, 2
	h.setConnectorDefault("0")
	h.plug()
	for _, limitAmps := range []int32{64, 65, 20} {
		h.sendGrant(limitAmps, 12)
	}
	h.requireDraw(10)
}

func TestVacantConnectorWithAnEqualForeignDefaultDropsToItsFallback(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.LacksMaximumProfile))
		h.repeatsSetup = true
		h.setConnectorDefault("0")
		h.plug()
		h.sendGrant(32, 6)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(30 * time.Second)
		require.False(t, h.status.Ocpp.IsSetUp, "the charger must count at its hardware maximum")
		require.Equal(t, 6, int(h.charger.GetState().LimitAmps))
	})
}
