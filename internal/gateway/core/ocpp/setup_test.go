package ocpp_test

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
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
	h := newProxyHarness(t, codec.Version16, ocppcharger.LacksMaximumProfile)
	h.charger.Fault = ocppcharger.RejectsProfiles
	h.receive(`[2,"a","BootNotification",{"firmwareVersion":"1.0"}]`)
	h.answerUpstream()
	require.Equal(t, "Unknown", h.callFromUpstream("ClearChargingProfile", `{}`))
	h.requireLimit(20)
}

func TestSingleProfileIsNotOverriddenByAForeignOne(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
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
		h := newHarness(t, codec.Version16)
		h.interceptCall = h.newIDIgnoringClear(ignoredFields)
		h.sendGrant(20, 6)
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)
		h.requireGuard()
	}
}

func TestCSMSCannotClearTheLeaseByAnUnknownID(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.interceptCall = h.newIDIgnoringClear(`,?"id":\d+`)
	h.callFromUpstream("ClearChargingProfile", `{"id":5}`)
	h.requireLimit(20)
}

// newIDIgnoringClear executes each ClearChargingProfile with an id as if it lacked the fields that ignoredFields matches.
func (h *harness) newIDIgnoringClear(ignoredFields string) func(codec.Frame) string {
	return func(call codec.Frame) string {
		if call.Action != "ClearChargingProfile" || !strings.Contains(string(call.Payload), `"id"`) {
			return ""
		}
		h.executeAtCharger(call.Action, regexp.MustCompile(ignoredFields).ReplaceAllString(string(call.Payload), ""))
		return `{"status":"Accepted"}`
	}
}

// recordLimits returns the set of the limits that the charger has at each later call.
func (h *harness) recordLimits() map[int32]bool {
	limits, intercept := map[int32]bool{}, h.interceptCall
	h.interceptCall = func(call codec.Frame) string {
		if limits[h.charger.GetState().LimitAmps] = true; intercept == nil {
			return ""
		}
		return intercept(call)
	}
	return limits
}

// copyDefaultsToConnector emulates libocpp on OCPP 1.6, which stores a default profile of the station at each connector.
func (h *harness) copyDefaultsToConnector() {
	h.interceptCall = func(call codec.Frame) string {
		if call.Action != "ClearChargingProfile" || !strings.Contains(string(call.Payload), `"connectorId":1`) {
			return ""
		}
		h.executeAtCharger(call.Action, strings.Replace(string(call.Payload), `,"connectorId":1`, "", 1))
		return `{"status":"Accepted"}`
	}
}

func TestSetupNeitherLiftsNorStopsTheLimitOfARunningVehicle(t *testing.T) {
	for _, usesTransactionDefault := range []bool{false, true} {
		for _, quirks := range [][]ocppcharger.Quirk{nil, {ocppcharger.LacksMaximumProfile}} {
			h := newHarness(t, codec.Version16, withQuirks(quirks...))
			h.encoding.UsesTransactionDefault, h.repeatsSetup = usesTransactionDefault, true
			h.plug()
			h.sendGrant(20, 6)
			h.copyDefaultsToConnector()
			limits := h.recordLimits()
			h.connect()
			h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.EarnsTrust = true })
			require.Equal(t, map[int32]bool{20: true}, limits, "usesTransactionDefault %t, quirks %v", usesTransactionDefault, quirks)
			require.Equal(t, usesTransactionDefault || quirks == nil, h.status.Ocpp.IsSetUp)
		}
	}
}

func TestSetupClearsTheLevelOfTheLeaseWhateverAReadingShows(t *testing.T) {
	for _, requiresGuard := range []bool{false, true} {
		h := newHarness(t, codec.Version201)
		h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.EarnsTrust, grant.RequiresGuard = true, requiresGuard })
		cleared := joinPayloads(selectCalls(h.sent, "ClearChargingProfile"))
		require.Equal(t, !requiresGuard, strings.Contains(cleared, `"ChargingStationMaxProfile","stackLevel":0`))
		require.Equal(t, 1, strings.Count(cleared, `"stackLevel":1`))
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(20)
		h.requireGuard()
	}
}

func TestSetupAfterARestoreStopsNoVehicleThatWasTrustedOnItsConnection(t *testing.T) {
	trust := func(grant *chargerpb.OcppGrant) {
		grant.IsSetup, grant.RequiresGuard, grant.IsTrusted = false, true, true
	}
	for name, test := range map[string]struct {
		earlierGrants      []func(*chargerpb.OcppGrant)
		expectedClearCount int
	}{
		"trusted":     {[]func(*chargerpb.OcppGrant){trust}, 0},
		"no evidence": {[]func(*chargerpb.OcppGrant){func(grant *chargerpb.OcppGrant) { grant.IsSetup, grant.RequiresGuard = false, true }}, 1},
		"lost trust":  {[]func(*chargerpb.OcppGrant){trust, func(grant *chargerpb.OcppGrant) { grant.EarnsTrust, grant.RequiresGuard = true, false }}, 1},
		"distrust":    {[]func(*chargerpb.OcppGrant){trust, func(grant *chargerpb.OcppGrant) { grant.EarnsTrust = false }}, 1},
		"other purpose": {[]func(*chargerpb.OcppGrant){trust, func(grant *chargerpb.OcppGrant) {
			grant.Encoding, grant.EarnsTrust = grant.Encoding.CloneVT(), true
			grant.Encoding.UsesTransactionDefault = true
		}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			forEachVersion(t, func(t *testing.T, version codec.Version) {
				h := newHarness(t, version)
				for _, change := range test.earlierGrants {
					h.sendChangedGrant(change)
				}
				h.sent = nil
				h.sendChangedGrant(func(grant *chargerpb.OcppGrant) {
					grant.IsSetup, grant.EarnsTrust, grant.RequiresGuard = true, true, true
				})
				cleared := joinPayloads(selectCalls(h.sent, "ClearChargingProfile"))
				require.Equal(t, test.expectedClearCount, strings.Count(cleared, `MaxProfile","stackLevel":1`), cleared)
				require.True(t, h.status.Ocpp.IsSetUp)
				h.requireLimit(20)
				h.requireGuard()
			})
		})
	}
}

func TestCutDuringASetupIsNotUndoneByTheCopyOfTheLease(t *testing.T) {
	for callCount := range 8 {
		h := newHarness(t, codec.Version16)
		h.isStalled, h.repeatsSetup = true, true
		h.sendGrant(20, 6)
		for range callCount {
			require.NoError(t, h.charger.HandleMessage(h.now, h.toCharger[0]))
			h.toCharger = h.toCharger[1:]
			h.exchange()
		}
		h.interceptCall = func(codec.Frame) string {
			if h.status.LimitAmps == 10 {
				h.requireLimit(10)
			}
			return ""
		}
		h.sendGrant(10, 6)
		h.advance(time.Second)
		h.isStalled = false
		h.exchange()
		require.True(t, h.status.Ocpp.IsSetUp)
		h.requireLimit(10)
	}
}

func TestChargerThatRejectsEveryProfileKeepsAForeignLimitUntilItsTransactionEnds(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.AcceptsNoProfile))
	h.charger.AddForeignProfile(1, 1, "ChargePointMaxProfile", 20)
	h.repeatsSetup = true
	h.plug()
	h.sendGrant(20, 6)
	h.sendGrant(20, 6)
	h.requireLimit(20)
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	h.advance(time.Second)
	h.sendGrant(20, 6)
	h.requireLimit(32)
}

func TestGuardWhoseWriteIsUnansweredIsRepairedBeforeTheNextLease(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	renewal := h.newGrant(20, 6)
	renewal.Ocpp.NeedsGuard, h.isStalled = true, true
	h.session.HandleGrant(h.now, renewal)
	h.stallAtCall(fmt.Sprint(profile.GuardID))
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
	h := newHarness(t, codec.Version16)
	h.isStalled = true
	h.sendGrant(0, 0)
	h.stallAtCall(`"stackLevel":2`)
	h.isStalled = false
	h.receive(`[2,"a","BootNotification",{"firmwareVersion":"1.0"}]`)
	require.True(t, h.status.Ocpp.IsSetUp)
}

func (h *harness) ignoreLevelZeroInClears() {
	h.interceptCall = func(call codec.Frame) string {
		if payload := string(call.Payload); call.Action == "ClearChargingProfile" && strings.Contains(payload, `"stackLevel":0`) && !strings.Contains(payload, `"id"`) {
			h.executeAtCharger(call.Action, strings.ReplaceAll(payload, `,"stackLevel":0`, ""))
			return `{"status":"Accepted"}`
		}
		return ""
	}
}

func TestSetupRestoresTheLeaseAtAModelThatIgnoresLevelZeroInAClear(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, earnsTrust := range []bool{false, true} {
			h := newHarness(t, version)
			h.ignoreLevelZeroInClears()
			h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.EarnsTrust = earnsTrust })
			require.True(t, h.status.Ocpp.IsSetUp)
			h.requireLimit(20)

			h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.NeedsGuard, grant.ChecksGuard = true, true })
			h.requireLimit(20)
			h.requireGuard()
		}
	})
}

func (h *harness) sendChangedGrant(change func(*chargerpb.OcppGrant)) {
	grant := h.newGrant(20, 6)
	change(grant.Ocpp)
	h.session.HandleGrant(h.now, grant)
	h.exchange()
}

func TestTwoFailedWritesLeaveAProfileAlthoughNoReportReachesTheStore(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	stored := h.handover
	h.interceptCall = func(call codec.Frame) string {
		if strings.Contains(string(call.Payload), fmt.Sprint(profile.GuardID)) {
			h.charger.Fault = ocppcharger.FailsWrites
		}
		return ""
	}
	h.lacksStore = true
	h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.NeedsGuard = true })
	h.advance(2 * time.Second)

	h.lacksStore, h.handover, h.charger.Fault = false, stored, ocppcharger.FailsWrites
	h.connect()
	h.sendGrant(16, 6)
	h.requireLimit(0)
}

func TestFailedWritesAroundARestoreLeaveAProfileWhicheverIsMissing(t *testing.T) {
	for _, missingID := range []int{profile.GuardID, profile.LeaseID} {
		// The writes fail from the one with this index on.
		for firstFailureIndex := range 3 {
			h := newHarness(t, codec.Version16)
			h.sendGrant(0, 0)
			h.executeAtCharger("ClearChargingProfile", fmt.Sprintf(`{"id":%d}`, missingID))
			h.handover = &chargerpb.OcppHandover{IsGuardUnconfirmed: true, MayLackLease: true}
			writeCount := 0
			h.interceptCall = func(call codec.Frame) string {
				if call.Action == codec.ActionSetProfile {
					if writeCount++; writeCount > firstFailureIndex {
						h.charger.Fault = ocppcharger.FailsWrites
					}
				}
				return ""
			}
			for range 2 {
				h.connect()
				h.sendGrant(20, 6)
				h.advance(3 * time.Second)
				require.NotNil(t, h.status.Ocpp.Refusal)
				h.requireLimit(0)
			}

			h.interceptCall, h.charger.Fault = nil, ocppcharger.NoFault
			h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.IsSetup = true })
			h.advance(3 * time.Second)
			h.requireLimit(20)
			h.requireGuard()
		}
	}
}

func TestGrantWaitsForTheGuardUntilTheStoreKnowsOfItsWrite(t *testing.T) {
	for _, storeRecovers := range []bool{false, true} {
		h := newHarness(t, codec.Version16)
		h.sendGrant(20, 20)
		h.lacksStore = true
		h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.NeedsGuard = true })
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
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, losesProfiles := range []bool{false, true} {
			h := newHarness(t, version)
			if h.sendGrant(20, 6); losesProfiles {
				h.executeAtCharger("ClearChargingProfile", `{}`)
			}
			h.advance(11 * time.Second)
			h.sendChangedGrant(func(grant *chargerpb.OcppGrant) { grant.NeedsGuard, grant.ChecksGuard = true, true })
			require.Equal(t, losesProfiles, h.status.Ocpp.HasLostGuard)
			h.requireGuard()
		}
	})
}

func TestPingIntervalIsAtMostTenSeconds(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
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

func TestRetriedLeaseIsNotClearedAsAForeignProfile(t *testing.T) {
	for roundTrip := 100 * time.Millisecond; roundTrip <= time.Second; roundTrip += 100 * time.Millisecond {
		h := newHarness(t, codec.Version16)
		h.isStalled, h.charger.Fault = true, ocppcharger.RejectsProfiles
		h.sendGrant(20, 6)
		for len(h.toCharger) > 0 {
			h.advance(roundTrip)
			message := h.toCharger[0]
			h.toCharger = h.toCharger[1:]
			require.NoError(t, h.charger.HandleMessage(h.now, message))
			if strings.Contains(string(message), "SetChargingProfile") {
				h.charger.Fault = ocppcharger.NoFault
			}
			if h.exchange(); h.status.LimitAmps == 20 {
				require.EqualValues(t, 20, h.charger.GetState().LimitAmps, "roundTrip %v", roundTrip)
			}
		}
	}
}
