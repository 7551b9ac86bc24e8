package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// journal/bugs/ocpp-open.md says why each of these is open.

func compareCount(name string, expected, actual int) error {
	if actual != expected {
		return fmt.Errorf("expected %d %s, got %d", expected, name, actual)
	}
	return nil
}

func TestCutIsInForceWithinASecondBehindASlowCallOfTheCSMS(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.interceptCall = func(call codec.Frame) string {
		// The charger executes one call at a time, and takes seconds for this one.
		h.isStalled = h.isStalled || call.Action == "UnlockConnector"
		return ""
	}
	h.session.HandleUpstreamMessage(h.now, []byte(`[2,"csms","UnlockConnector",{"connectorId":1}]`))
	h.exchange()
	h.sendGrant(10, 6)
	h.advance(time.Second)
	knownbug.ExpectFailure(t, "ocpp-slow-call-delays-cut", "got 20", compareCount("A", 10, int(h.charger.GetState().LimitAmps)))
}

func TestLimitHoldsThroughAForwardStepOfTheClock(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	h.charger.StepClock(time.Hour)
	h.advance(time.Second)
	knownbug.ExpectFailure(t, "ocpp-clock-step-ends-lease", "got 6", compareCount("A", 20, int(h.charger.GetState().LimitAmps)))
}

func TestHiddenClockThatIsBehindStopsNoVehicleBeforeAScheduledCap(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock))
	h.charger.StepClock(-10 * time.Minute)
	grant := h.newGrant(20, 6)
	grant.Steps = []*chargerpb.Step{{Clock: h.now.Add(20 * time.Second).UnixMicro(), MaxAmps: 10}}
	h.session.HandleGrant(h.now, grant)
	h.exchange()
	knownbug.ExpectFailure(t, "ocpp-hidden-clock-waits-for-step", "got 0", compareCount("A", 20, int(h.charger.GetState().LimitAmps)))
}

func TestStopThatNeitherTheStoreNorTheGatewayRemembersIsResumed(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.plug()
	h.runCSMS(10*time.Second, acceptEveryCall)
	stored := h.handover
	h.refusesTransactions = true
	h.sendGrant(20, 20)
	h.runCSMS(2*time.Second, acceptEveryCall)
	h.requireDraw(0)
	h.refusesTransactions, h.handover = false, stored
	h.reconnectProxy(20)
	h.runCSMS(10*time.Second, acceptEveryCall)
	knownbug.ExpectFailure(t, "ocpp-forgotten-stop", "got 0", compareCount("A", 20, int(h.charger.GetDrawAmps())))
}

func TestStationWhoseStatusesWaitBehindBillingDemandsTheMinimumOfBothVehicles(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(0, 0)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEVSE")
	h.blockBilling()
	h.receive(`[2,"a","MeterValues",{"connectorId":1,"transactionId":1}]`)
	h.advance(10 * time.Second)
	h.sendGrant(10, 10)
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-backlog-hides-suspensions", "got 0", compareCount("A", 12, int(h.status.Ocpp.MinAmps)))
}

func TestFailedGuardWriteThatARestoreHasLostLeavesAProfileAtAModelWithTwoStackLevels(t *testing.T) {
	h := newTwoLevelHarness(t)
	h.failGuardWrite()
	h.reconnectAfterRestore("")
	knownbug.ExpectFailure(t, "ocpp-restore-rewrites-only-profile", "got 32", compareCount("A", 0, int(h.charger.GetState().LimitAmps)))
}

func TestStopThatIsObeyedWhileBillingIsBlockedIsNotFollowedByAReset(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.interceptCall = func(call codec.Frame) string {
		return map[string]string{"RequestStopTransaction": `{"status":"Accepted"}`, "TriggerMessage": `{"status":"Rejected"}`}[call.Action]
	}
	h.blockBilling()
	h.setRefusal(true)
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-blocked-billing-resets-evse", "got 1", compareCount("resets", 0, h.countSent("Reset")))
}

// The simulated charger ignores UnlockConnector, ChangeAvailability and Reset, and has no provisional transaction id.
func TestSessionWhoseStartWaitsInTheChargerIsStoppedWithoutAnUnlock(t *testing.T) {
	h := newProxyHarness(t, codec.Version16, ocppcharger.AcceptsNoProfile)
	h.blockBilling()
	h.plug()
	h.advance(5 * time.Second)
	h.refusesTransactions = true
	h.sendGrant(0, 0)
	h.advance(time.Second)
	require.Equal(t, 1, h.countSent("UnlockConnector"))
	knownbug.ExpectFailure(t, "ocpp-blocked-start-has-no-id", "got 32", compareCount("A", 0, int(h.charger.GetDrawAmps())))
}

func TestMeanFromBeforeACutShowsNoOverdrawWithoutPeriodicOrTriggeredSamples(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	h.sendGrant(10, 10)
	h.advance(time.Minute)
	h.receiveSamples(1, `{"measurand":"Current.Import","context":"Sample.Clock","value":"18"}`)
	knownbug.ExpectFailure(t, "ocpp-aligned-mean", "got 18", compareCount("A", 10, max(int(h.status.Ocpp.GetMeasuredAmps()), 10)))
}
