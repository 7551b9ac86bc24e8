package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// These tests require that a session which does not fit is stopped (O11), although its billing messages cannot reach the CSMS.

func TestChargerThatFollowsNoLimitIsCutWithinASecondInAnOutage(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newProxyHarness(t, version, ocppcharger.AcceptsNoProfile)
		h.setUpstream(false)
		h.plug()
		h.advance(5 * time.Second)
		h.requireDraw(32)
		h.refusesTransactions = true
		h.sendGrant(0, 0)
		h.advance(time.Second)
		h.requireDraw(0)
	})
}

func TestTransactionWithoutAnIDIsUnlockedWhileBillingIsBlocked(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.blockBilling()
	h.plug()
	h.refusesTransactions = true
	h.sendGrant(0, 0)
	h.advance(18 * time.Second)
	require.Equal(t, 1, h.countSent("UnlockConnector"))
}

// newIgnoredStopHarness returns a charger with a transaction, which accepts each stop and reports no effect.
func newIgnoredStopHarness(t *testing.T) *harness {
	h := newScriptedHarness(t, codec.Version201)
	h.interceptCall = func(call codec.Frame) string {
		const accepted, rejected = `{"status":"Accepted"}`, `{"status":"Rejected"}`
		return map[string]string{"RequestStopTransaction": accepted, "Reset": accepted, "SetChargingProfile": rejected, "TriggerMessage": rejected}[call.Action]
	}
	h.sendGrant(20, 20)
	h.reportStart(1, "DRIVER-A")
	h.blockBilling()
	return h
}

func TestUnconfirmedStopIsFollowedByAResetWhileBillingIsBlocked(t *testing.T) {
	h := newIgnoredStopHarness(t)
	h.setRefusal(true)
	h.advance(12 * time.Second)
	require.Equal(t, 1, h.countSent("Reset"))
}

func TestOccupiedEVSECountsAsRunningWhileItsEndBlocksTheQueue(t *testing.T) {
	h := newIgnoredStopHarness(t)
	h.receive(`[2,"end","TransactionEvent",{"eventType":"Ended","transactionInfo":{"transactionId":"1"}}]`)
	h.setRefusal(true)
	h.advance(4 * time.Second)
	require.Equal(t, chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING, h.status.Ocpp.Activity)
	h.advance(11 * time.Second)
	require.Equal(t, 1, h.countSent("Reset"))
}

func TestTransactionWithoutAnIDIsStoppedUnderTheProvisionalOne(t *testing.T) {
	h := newProxyHarness(t, codec.Version16, ocppcharger.AcceptsNoProfile, ocppcharger.ProvisionalTransactionID)
	h.blockBilling()
	h.plug()
	h.advance(5 * time.Second)
	h.requireDraw(32)
	h.refusesTransactions = true
	h.sendGrant(0, 0)
	h.advance(time.Second)
	h.requireDraw(0)
}
