package ocpp_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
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

func TestAnsweredBootReachesTheCSMSFromALaterConnection(t *testing.T) {
	h := newProxyHarness(t, codec.Version201)
	h.charger.Reboot()
	for range 2 {
		h.connect()
		h.setUpstream(false)
		h.advance(time.Second)
		h.sendGrant(20, 6)
	}
	h.setUpstream(true)
	require.Equal(t, []string{"BootNotification"}, h.runUpstream(time.Minute))
	require.Empty(t, h.handover.UnrelayedReports)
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
				h.config.Proxy = &csms.Policy{}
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

// Many models send a BootNotification on each connection, and still have their old number of attempts then.
func TestBootWithoutAReasonEarnsNoErrorsForASettingThatNeedsAReboot(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.handover.BillingRisk = "it needs a Reset to apply its new TransactionMessageAttempts"
	h.reconnectInOutage()
	h.blockBilling()
	h.receive(`[2,"boot","BootNotification",{"firmwareVersion":"1.0"}]`)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(5 * time.Second)
	require.Zero(t, h.countSentErrors())
}
