package ocpp_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// runUpstream returns the billing messages and boots that the CSMS receives within duration.
func (h *harness) runUpstream(duration time.Duration) (actions []string) {
	for end := h.now.Add(duration); h.now.Before(end); h.now = h.now.Add(time.Second) {
		h.sent = nil
		h.exchange()
		actions = append(actions, h.answerUpstream()...)
	}
	require.NoError(h.t, h.failure)
	return slices.DeleteFunc(actions, func(action string) bool { return action == "Heartbeat" || action == "StatusNotification" })
}

func TestOutageOfADayLosesNoMessageAndStrandsNoVehicle(t *testing.T) {
	for version, expectedActions := range map[codec.Version][]string{
		codec.Version16:  {"StopTransaction", "StartTransaction", "MeterValues"},
		codec.Version201: {"TransactionEvent", "TransactionEvent"},
	} {
		h := newProxyHarness(t, version)
		h.plug()
		h.answerUpstream()
		require.Empty(t, h.status.Ocpp.Warnings)
		h.session.HandleUpstreamState(false)
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(10 * time.Second)
		h.plug()
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, h.status.Ocpp.Demand)
		require.Empty(t, h.runUpstream(24*time.Hour))

		h.session.HandleUpstreamState(true)
		require.Equal(t, expectedActions, h.runUpstream(10*time.Minute))
		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.runUpstream(time.Second)
		require.Equal(t, chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.Demand)
	}
}

func TestAnsweredBootReachesTheCSMSFromALaterConnection(t *testing.T) {
	h := newProxyHarness(t, codec.Version201)
	h.charger.Reboot()
	for range 2 {
		h.connect()
		h.session.HandleUpstreamState(false)
		h.advance(time.Second)
		h.sendGrant(20, 6)
	}
	h.session.HandleUpstreamState(true)
	require.Equal(t, []string{"BootNotification"}, h.runUpstream(time.Minute))
	require.Empty(t, h.handover.UnrelayedCalls)
}

func TestModelWithFixedAttemptsIsNamedAndGetsNoError(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version, ocppcharger.FixedAttempts)
		require.Regexp(t, `may drop billing messages .*MessageAttempts of "5" cannot be raised`, h.status.Ocpp.Warnings)
		h.session.HandleUpstreamState(false)
		h.plug()
		h.advance(ocpp.HoldTimeout)
		require.ErrorIs(t, h.failure, ocpp.ErrUpstreamUnavailable)
		require.False(t, slices.ContainsFunc(h.sent, func(frame codec.Frame) bool { return frame.Type == codec.TypeError }))
	})
}

func TestModelWithoutOfflineAuthorizationIsNamedBeforeAnOutage(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, test := range []struct{ startValue, localValue, expectedWarnings string }{
			{"true", "false", `^\[]$`},
			{"false", "True", `^\[]$`},
			{"false", "false", `may authorize no new driver .*OfflineTxForUnknownId\w* is "false" and its LocalAuthorizeOffline is "false"`},
			{"", "", `may authorize no new driver .* is "" and its LocalAuthorizeOffline is ""`},
		} {
			h := newHarness(t, version, func(h *harness, config *ocppcharger.Config) {
				h.config.Proxy = &ocpp.ProxyPolicy{}
				config.ReportedSettings = map[string]string{
					"AllowOfflineTxForUnknownId": test.startValue, "OfflineTxForUnknownIdEnabled": test.startValue, "LocalAuthorizeOffline": test.localValue,
				}
			})
			h.openUpstream()
			h.sendGrant(20, 6)
			require.Regexp(t, test.expectedWarnings, h.status.Ocpp.Warnings, test)
		}
	})
}

func TestMessageThatAChargerDropsAfterAnErrorIsKept(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",{"transactionId":1}]`)
	h.advance(4 * time.Second)
	h.receive(`[2,"b","StartTransaction",{"connectorId":1}]`)
	h.advance(ocpp.HoldTimeout)
	require.ErrorIs(t, h.failure, ocpp.ErrUpstreamUnavailable)
	h.connect()
	h.sendGrant(20, 6)
	require.Regexp(t, "has not repeated a failed StopTransaction", h.status.Ocpp.Warnings)
	require.Contains(t, h.openUpstream(), "StopTransaction")
}

func TestMessageThatTheCSMSRejectsDoesNotBlockTheQueueForEver(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.plug()
	var actions []string
	for range 1000 {
		for h.advance(time.Second); len(h.toUpstream) > 0; h.exchange() {
			request := h.toUpstream[0]
			h.toUpstream, actions = h.toUpstream[1:], append(actions, request.Action)
			h.session.HandleUpstreamMessage(h.now, codec.NewError(request.ID, "FormationViolation", "").Encode())
		}
	}
	require.Contains(t, actions, "MeterValues")
	require.Regexp(t, "repeats a .* that the CSMS answers with an error", h.status.Ocpp.Faults)
}

func TestTransactionWithoutAnIDIsStoppedInAnOutage(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(0, 0)
	h.advance(18 * time.Second)
	require.Equal(t, 1, h.countSent("UnlockConnector"))
}

// Many models send a BootNotification on each connection, and still have their old number of attempts then.
func TestBootWithoutAReasonEarnsNoErrorsForASettingThatNeedsAReboot(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.handover.BillingRisk = "it needs a Reset to apply its new TransactionMessageAttempts"
	h.reconnectInOutage()
	h.receive(`[2,"boot","BootNotification",{"firmwareVersion":"1.0"}]`)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(5 * time.Second)
	require.Zero(t, h.countSentErrors())
}
