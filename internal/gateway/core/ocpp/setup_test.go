package ocpp_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// executeAtCharger bypasses the session, which ignores the reply.
func (h *harness) executeAtCharger(action, payload string) {
	require.NoError(h.t, h.charger.HandleMessage(h.now, fmt.Appendf(nil, `[2,"direct",%q,%s]`, action, payload)))
}

// stallAtCall delivers messages until the next one contains text.
func (h *harness) stallAtCall(text string) {
	for h.exchange(); !strings.Contains(string(h.toCharger[0]), text); h.exchange() {
		require.NoError(h.t, h.charger.HandleMessage(h.now, h.toCharger[0]))
		h.toCharger = h.toCharger[1:]
	}
}

func (h *harness) requireGuard() {
	h.t.Helper()
	h.charger.Fault = ocppcharger.FailsWrites
	h.sendGrant(10, 6)
	h.requireLimit(0)
}

func TestCSMSCannotClearADefaultProfileOfTheGatewayAfterABoot(t *testing.T) {
	h := newProxyHarness(t, ocpp.Version16, ocppcharger.LacksMaximumProfile)
	h.charger.Fault = ocppcharger.RejectsProfiles
	h.receive(`[2,"a","BootNotification",{"firmwareVersion":"1.0"}]`)
	h.answerUpstream()
	require.Equal(t, "Unknown", h.callFromUpstream("ClearChargingProfile", `{}`))
	h.requireLimit(20)
}

func TestSingleProfileIsNotOverriddenByAForeignOne(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		h := newHarness(t, version, withQuirks(ocppcharger.LacksMaximumProfile))
		h.charger.AddForeignProfile(1, 3, "TxDefaultProfile", 32)
		h.charger.AddForeignProfile(2, 0, "TxProfile", 32)
		h.executeAtCharger("SetChargingProfile", strings.NewReplacer(`Id":0`, `Id":1`, `"stackLevel":2`, `"stackLevel":0`).Replace(formatProfile(version, 3, "TxDefaultProfile", 32)))
		h.sendGrant(20, 6)
		h.requireLimit(20)
	})
}

func TestClearOfAnUnknownIDLeavesTheGuardAndTheLease(t *testing.T) {
	for _, ignoredFields := range []string{`,?"id":\d+`, `".*[^}]`} {
		h := newHarness(t, ocpp.Version16)
		h.interceptCall = h.newIDIgnoringClear(ignoredFields)
		h.sendGrant(20, 6)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)
		h.requireGuard()
	}
}

func TestCSMSCannotClearTheLeaseByAnUnknownID(t *testing.T) {
	h := newProxyHarness(t, ocpp.Version16)
	h.interceptCall = h.newIDIgnoringClear(`,?"id":\d+`)
	h.callFromUpstream("ClearChargingProfile", `{"id":5}`)
	h.requireLimit(20)
}

// newIDIgnoringClear executes each ClearChargingProfile with an id as if it lacked the fields that ignoredFields matches.
func (h *harness) newIDIgnoringClear(ignoredFields string) func(ocpp.Frame) string {
	return func(call ocpp.Frame) string {
		if call.Action != "ClearChargingProfile" || !strings.Contains(string(call.Payload), `"id"`) {
			return ""
		}
		h.executeAtCharger(call.Action, regexp.MustCompile(ignoredFields).ReplaceAllString(string(call.Payload), ""))
		return `{"status":"Accepted"}`
	}
}

func TestSetupClearsTheLevelOfTheLeaseUnlessThatStopsAVehicleNeedlessly(t *testing.T) {
	for _, test := range []struct {
		limitAmps, lowestShownAmps int32
		isCleared                  bool
	}{{0, 0, true}, {32, 32, true}, {32, 0, false}} {
		h := newHarness(t, ocpp.Version201)
		h.interceptCall = func(call ocpp.Frame) string {
			if call.Action != "GetCompositeSchedule" {
				return ""
			}
			return fmt.Sprintf(`{"status":"Accepted","schedule":{"duration":3600,"chargingRateUnit":"A","chargingSchedulePeriod":[{"limit":%d}]}}`, test.lowestShownAmps)
		}
		h.sendGrant(test.limitAmps, 0)
		cleared := joinPayloads(selectCalls(h.sent, "ClearChargingProfile"))
		require.Contains(t, cleared, `"ChargingStationMaxProfile","stackLevel":0`)
		require.Equal(t, test.isCleared, strings.Contains(cleared, `"stackLevel":1`), test)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(test.limitAmps)
		h.requireGuard()
	}
}

func TestGuardWhoseWriteIsUnansweredIsRepairedBeforeTheNextLease(t *testing.T) {
	h := newHarness(t, ocpp.Version16)
	h.sendGrant(20, 6)
	renewal := h.newGrant(20, 6)
	renewal.Ocpp.NeedsGuard, h.isStalled = true, true
	h.session.HandleGrant(h.now, renewal)
	h.stallAtCall(fmt.Sprint(ocpp.GuardProfileID))
	h.charger.Fault, h.isStalled = ocppcharger.FailsWrites, false
	require.NoError(t, h.charger.HandleMessage(h.now, h.toCharger[0]))
	h.connect()
	h.sendGrant(16, 6)
	h.requireLimit(20)

	h.charger.Fault = ocppcharger.NoFault
	h.sendGrant(16, 6)
	h.requireGuard()
}

func TestSetupIsRepeatedAfterASecondBoot(t *testing.T) {
	h := newHarness(t, ocpp.Version16)
	h.isStalled = true
	h.sendGrant(0, 0)
	h.stallAtCall(`"stackLevel":2`)
	h.isStalled = false
	h.receive(`[2,"a","BootNotification",{"firmwareVersion":"1.0"}]`)
	require.True(t, h.status.Ocpp.IsSetUp)
}

func TestSetupRestoresTheLeaseAtAModelThatIgnoresLevelZeroInAClear(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		h := newHarness(t, version)
		h.interceptCall = func(call ocpp.Frame) string {
			if payload := string(call.Payload); call.Action == "ClearChargingProfile" && strings.Contains(payload, `"stackLevel":0`) && !strings.Contains(payload, `"id"`) {
				h.executeAtCharger(call.Action, strings.ReplaceAll(payload, `,"stackLevel":0`, ""))
				return `{"status":"Accepted"}`
			}
			return ""
		}
		h.sendGrant(20, 6)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)

		h.sendChangedGrant(20, func(grant *chargerpb.OcppGrant) { grant.NeedsGuard, grant.ChecksGuard = true, true })
		h.requireLimit(20)
		h.requireGuard()
	})
}

func (h *harness) sendChangedGrant(limitAmps int32, change func(*chargerpb.OcppGrant)) {
	grant := h.newGrant(limitAmps, 6)
	change(grant.Ocpp)
	h.session.HandleGrant(h.now, grant)
	h.exchange()
}

func TestTrustWithoutAReadingNeedsAClearOfTheLeasesLevel(t *testing.T) {
	for _, earnsTrust := range []bool{false, true} {
		h := newHarness(t, ocpp.Version16, withQuirks(ocppcharger.ShortScheduleError))
		h.sendChangedGrant(20, func(grant *chargerpb.OcppGrant) { grant.EarnsTrust = earnsTrust })
		require.Equal(t, earnsTrust, strings.Contains(joinPayloads(selectCalls(h.sent, "ClearChargingProfile")), `"stackLevel":1`))
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)
	}
}

func TestTwoFailedWritesLeaveAProfileAlthoughNoReportReachesTheStore(t *testing.T) {
	h := newHarness(t, ocpp.Version16)
	h.sendGrant(20, 6)
	stored := h.handover
	h.interceptCall = func(call ocpp.Frame) string {
		if strings.Contains(string(call.Payload), fmt.Sprint(ocpp.GuardProfileID)) {
			h.charger.Fault = ocppcharger.FailsWrites
		}
		return ""
	}
	h.lacksStore = true
	h.sendChangedGrant(20, func(grant *chargerpb.OcppGrant) { grant.NeedsGuard = true })
	h.advance(2 * time.Second)

	h.lacksStore, h.handover, h.charger.Fault = false, stored, ocppcharger.FailsWrites
	h.connect()
	h.sendGrant(16, 6)
	h.requireLimit(0)
}

func TestGrantWaitsForTheGuardUntilTheStoreKnowsOfItsWrite(t *testing.T) {
	for _, storeRecovers := range []bool{false, true} {
		h := newHarness(t, ocpp.Version16)
		h.sendGrant(20, 20)
		h.lacksStore = true
		h.sendChangedGrant(20, func(grant *chargerpb.OcppGrant) { grant.NeedsGuard = true })
		h.sendGrant(10, 10)
		h.requireLimit(20)
		h.lacksStore = !storeRecovers
		if h.advance(ocpp.InitialReplyTimeout); !storeRecovers {
			require.ErrorContains(t, h.failure, "the store has not confirmed")
			continue
		}
		require.True(t, h.storedHandover.IsGuardUnconfirmed)
		h.requireLimit(10)
		h.requireGuard()
	}
}

func TestRequestedCheckOfTheGuardProvesALoss(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for _, losesProfiles := range []bool{false, true} {
			h := newHarness(t, version)
			if h.sendGrant(20, 6); losesProfiles {
				h.executeAtCharger("ClearChargingProfile", `{}`)
			}
			h.advance(11 * time.Second)
			h.sendChangedGrant(20, func(grant *chargerpb.OcppGrant) { grant.NeedsGuard, grant.ChecksGuard = true, true })
			require.Equal(t, losesProfiles, h.status.Ocpp.HasLostGuard)
			h.requireGuard()
		}
	})
}

func TestPingIntervalIsAtMostTenSeconds(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version ocpp.Version) {
		for value, expectedWriteCount := range map[string]int{"0": 1, "240": 1, "10": 0, "5": 0} {
			h := newHarness(t, version)
			h.charger.Config.ReportedSettings = map[string]string{"WebSocketPingInterval": value}
			h.sendGrant(20, 6)
			writes := joinPayloads(append(selectCalls(h.sent, "ChangeConfiguration"), selectCalls(h.sent, "SetVariables")...))
			require.Equal(t, expectedWriteCount, strings.Count(writes, "WebSocketPingInterval"), value)
			require.Equal(t, expectedWriteCount, strings.Count(writes, `"10"`), value)
		}
	})
}
