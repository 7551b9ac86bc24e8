package ocpp_test

import (
	"fmt"
	"strings"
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

func TestEveryRejectedSampleArrivesOnceTheCSMSTakesIt(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	for index := range 20 {
		require.NotEmpty(t, h.sendBilling("MeterValues", fmt.Sprintf(`{"transactionId":2,"index":%d}`, index), time.Hour, failOnText("transactionId", invalidError)))
	}
	sampleCount := len(selectCalls(h.collectAfterReconnect(), "MeterValues"))
	knownbug.ExpectFailure(t, "ocpp-rejected-messages-dropped", "got 16", compareCount("samples", 20, sampleCount))
}

func TestBillingMessageWhoseReplyIsLostArrivesOnce(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	received := h.runCSMS(100*time.Millisecond, failOnText("StopTransaction", closesConnection))
	stopCount := len(selectCalls(append(received, h.runCSMS(time.Minute, acceptEveryCall)...), "StopTransaction"))
	knownbug.ExpectFailure(t, "ocpp-lost-reply-duplicates-billing", "got 2", compareCount("stops", 1, stopCount))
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

func TestTransactionThatEndedAtZeroIsResumedAfterAReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.sendGrant(0, 0)
	h.reportEnd(1, "", "Other", h.now)
	h.reconnectProxy(0)
	h.reportStatus("", "Occupied")
	h.sendGrant(20, 6)
	h.advance(3 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-reconnect-prevents-resume", "got 0", compareCount("remote starts", 1, h.countSent("RequestStartTransaction")))
}

func TestCurrentWithoutAPhaseShowsAnOverdrawOfThreePhases(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.encoding.PhaseCount = 3
	h.sendGrant(20, 6)
	h.receiveSamples(1, formatSample("Current.Import", "Outlet", 30))
	require.Contains(t, strings.Join(h.status.Ocpp.Warnings, ""), "they have no phase")
	knownbug.ExpectFailure(t, "ocpp-current-without-phase", "got 10", compareCount("A", 30, int(h.status.Ocpp.GetMeasuredAmps())))
}

func TestChargerWithAHiddenClockThatIsAheadGetsItsLimit(t *testing.T) {
	h := newHarness(t, codec.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock))
	h.charger.StepClock(time.Hour)
	h.sendGrant(20, 6)
	h.advance(15 * time.Second)
	h.sendGrant(20, 6)
	knownbug.ExpectFailure(t, "ocpp-hidden-clock-ends-lease", "got 6", compareCount("A", 20, int(h.charger.GetState().LimitAmps)))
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

func TestFailingStartHoldsUpNoLaterMessage(t *testing.T) {
	h := newProxyHarness(t, codec.Version201)
	h.plug()
	h.charger.SetVehicle(0, ocppcharger.Vehicle{})
	endCount := strings.Count(joinPayloads(h.runCSMS(20*time.Minute, failOnText(`"Started"`, "InternalError"))), `"Ended"`)
	knownbug.ExpectFailure(t, "ocpp-failing-message-delays-billing", "got 0", compareCount("ends", 1, endCount))
}

// A charger with a single queue sends no Authorize until its billing message has a result.
func TestBillingMessageLeavesTheChargersQueueInAnOutage(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	h.advance(5 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-single-queue-blocks-drivers", "got 1", compareCount("errors", 0, h.countSentErrors()))
}

func TestOnlyCopyReachesTheCSMSWhileItsChargerIsSilent(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	require.NotEmpty(t, h.sendBilling("StopTransaction", formatStop(1), time.Hour, failOnText("transactionId", invalidError)))
	h.isStalled = true
	stopCount := len(selectCalls(h.runCSMS(16*time.Minute, acceptEveryCall), "StopTransaction"))
	knownbug.ExpectFailure(t, "ocpp-copy-awaits-its-connection", "got 0", compareCount("stops", 1, stopCount))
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

func TestSlowChargerWhoseLimitKeepsChangingRenewsItsLeaseInTime(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.sendGrant(20, 6)
	h.isStalled = true
	limitAmps, lowestAmps := int32(20), int32(20)
	for range 30 {
		// Each call takes 4.5 s, and the owner sends another limit from the latest anchor during each.
		limitAmps = 36 - limitAmps
		h.sendGrant(limitAmps, 6)
		for range 45 {
			h.advance(100 * time.Millisecond)
			lowestAmps = min(lowestAmps, h.charger.GetState().LimitAmps)
		}
		require.Empty(t, h.deliverMessages())
		h.toCharger = nil
		h.exchange()
	}
	require.NoError(t, h.failure)
	knownbug.ExpectFailure(t, "ocpp-slow-calls-delay-renewal", "got 6", compareCount("A", 16, int(lowestAmps)))
}

func TestPowerCycleEndsTheWarningOfASettingThatNeedsAReboot(t *testing.T) {
	h := newProxyHarness(t, codec.Version16)
	h.handover.BillingRisk = "it needs a Reset to apply its new TransactionMessageAttempts"
	h.charger.Reboot()
	h.reconnectInOutage()
	warningCount := strings.Count(strings.Join(h.status.Ocpp.Warnings, ""), "needs a Reset")
	knownbug.ExpectFailure(t, "ocpp-reboot-warning-stays", "got 1", compareCount("warnings", 0, warningCount))
}

func TestStopOfAnySizeKeepsItsSamplesInAReconnect(t *testing.T) {
	h, _ := deferLargeStop(t, 3000)
	sampleCount := strings.Count(joinPayloads(selectCalls(h.collectAfterReconnect(), "StopTransaction")), "sampledValue")
	knownbug.ExpectFailure(t, "ocpp-huge-stop-loses-samples", "got 2", compareCount("samples", 3000, sampleCount))
}

func TestStopWithoutAnIDTagGetsTheIDOfItsDroppedStartAtTwoConnectors(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.encoding.ConnectorCount = 2
	h.dropStart(1, "A")
	h.endOutage(77)
	stopCount := strings.Count(h.relayBilling("StopTransaction", formatStop(-1)), `"transactionId":77`)
	knownbug.ExpectFailure(t, "ocpp-stop-without-id", "got 0", compareCount("stops with id 77", 1, stopCount))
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
		knownbug.ExpectFailure(t, "ocpp-equal-foreign-default", "got 32", compareCount("A", 6, int(h.charger.GetState().LimitAmps)))
	})
}

func TestTransactionThatWasStoppedInAnOutageIsResumed(t *testing.T) {
	h := disableInOutage(t)
	h.advance(10 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-stop-in-outage-disables-evse", "got 0", compareCount("remote starts", 1, h.countSent("RequestStartTransaction")))
}

func TestTransactionFromBeforeTheUpgradeIsResumedAlthoughItsEndNamesNoDriver(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.pauseAfterUpgrade("")
	h.sendGrant(20, 6)
	h.advance(3 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-upgrade-prevents-resume", "got 0", compareCount("remote starts", 1, h.countSent("RequestStartTransaction")))
}

func TestModelWithTwoPeriodsTakesACutBeforeAScheduledCap(t *testing.T) {
	h := newHarness(t, codec.Version16)
	h.interceptCall = func(call codec.Frame) string {
		if strings.Count(string(call.Payload), "startPeriod") > 2 {
			return `{"status":"Rejected"}`
		}
		return ""
	}
	h.sendGrant(20, 6)
	require.True(t, h.status.Ocpp.IsSetUp)
	grant := h.newGrant(16, 6)
	grant.Steps = []*chargerpb.Step{{Clock: h.now.Add(20 * time.Second).UnixMicro(), MaxAmps: 10}}
	h.session.HandleGrant(h.now, grant)
	h.exchange()
	knownbug.ExpectFailure(t, "ocpp-two-periods-reject-step", "got 20", compareCount("A", 16, int(h.charger.GetState().LimitAmps)))
}

func TestEnergyCountsFromAStartThatNoOwnerHasReceived(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	stored := h.handover
	h.reportStart(1, "DRIVER-A")
	h.handover = stored
	h.reconnectProxy(20)
	h.reportStatus("Charging", "")
	h.receiveSamples(1, `{"value":"5000"}`)
	knownbug.ExpectFailure(t, "ocpp-lost-start-hides-energy", "got 0", compareCount("Wh", 5000, int(h.status.SessionEnergyWh)))
}

func TestSessionWhoseIDWaitsInAnOutageIsStoppedWithoutUnlockingIt(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "DRIVER-A")
	h.setRefusal(true)
	knownbug.ExpectFailure(t, "ocpp-stop-without-id-ends-session", "got 1", compareCount("unlocks", 0, h.countSent("UnlockConnector")))
}

func TestStationThatDividesItsLimitWithAFullVehicleDemandsTheMinimumOfBoth(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.sendGrant(10, 10)
	h.reportConnectorStatus(1, "SuspendedEVSE")
	h.reportConnectorStatus(2, "SuspendedEV")
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-full-vehicle-keeps-share", "got 0", compareCount("A", 12, int(h.status.Ocpp.MinAmps)))
}

func TestLateReportOfAnEndIsResumedAfterAnEarlierReconnect(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.reportStart(1, "DRIVER-A")
	h.reconnectProxy(20)
	h.reportStatus("", "Occupied")
	h.advance(10 * time.Second)
	h.sendGrant(0, 0)
	endedAt := h.now
	h.advance(20 * time.Second)
	h.reportEnd(1, "", "Other", endedAt)
	h.sendGrant(20, 20)
	h.advance(10 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-earlier-reconnect-prevents-resume", "got 0", compareCount("remote starts", 1, min(h.countSent("RequestStartTransaction"), 1)))
}

func TestStationWhoseQueueNeverEmptiesIsResumed(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{sampleInterval: 2 * time.Second, replyDelay: 3 * time.Second})
	h.sendGrant(20, 20)
	h.advanceQueue(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-busy-station-is-not-resumed", "got 0", compareCount("remote starts", 1, h.countSent("RemoteStartTransaction")))
}

func TestStalledLinkDeliversNoRemoteStartToTheNextVehicle(t *testing.T) {
	h := newQueueHarness(t, codec.Version16, queueModel{})
	h.sendGrant(20, 20)
	h.advanceQueue(2 * time.Second)
	h.isStalled = true
	h.advanceQueue(time.Second)
	h.queueStatus("Available")
	h.advanceQueue(5 * time.Second)
	h.queueStatus("Preparing")
	startCount := len(selectCalls(h.appendFrames(nil, h.toCharger), "RemoteStartTransaction"))
	knownbug.ExpectFailure(t, "ocpp-delayed-remote-start", "got 1", compareCount("remote starts in transit", 0, startCount))
}

func TestConnectorsWithRotatedPhasesShowNoOverdraw(t *testing.T) {
	h := newSharedLimitHarness(t)
	h.encoding.PhaseCount = 3
	h.charger.Config.ReportedSettings = map[string]string{"ConnectorPhaseRotation": "0.RST,1.RST,2.STR"}
	for _, connectorID := range []int{1, 2} {
		h.receiveSamples(connectorID, `{"measurand":"Current.Import","phase":"L1","value":"16"}`)
	}
	knownbug.ExpectFailure(t, "ocpp-rotated-phases", "got 32", compareCount("A", 16, int(h.status.Ocpp.GetMeasuredAmps())))
}

func TestMeanFromBeforeACutShowsNoOverdrawWithoutPeriodicOrTriggeredSamples(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.reportStart(1, "DRIVER-A")
	h.sendGrant(10, 10)
	h.advance(time.Minute)
	h.receiveSamples(1, `{"measurand":"Current.Import","context":"Sample.Clock","value":"18"}`)
	knownbug.ExpectFailure(t, "ocpp-aligned-mean", "got 18", compareCount("A", 10, max(int(h.status.Ocpp.GetMeasuredAmps()), 10)))
}

func TestRefusedSessionIsStoppedWithin15SecondsBehindASlowCSMS(t *testing.T) {
	h := &queueHarness{harness: newScriptedHarness(t, codec.Version16), queueModel: queueModel{replyDelay: 5 * time.Second}}
	h.setRefusal(true)
	h.queueStatus("Preparing")
	h.queueStatus("Charging")
	h.queue = append(h.queue, `"StartTransaction",{"connectorId":1,"idTag":"DRIVER-A"}`)
	h.advanceQueue(15 * time.Second)
	knownbug.ExpectFailure(t, "ocpp-slow-csms-delays-stop", "got 0", compareCount("stops", 1, h.countSent("RemoteStopTransaction")+h.countSent("UnlockConnector")))
}

func TestFinishedVehicleGivesUpItsCurrentWithoutTriggerMessage(t *testing.T) {
	h := newFinishedHarness(t)
	h.reconnectProxy(20)
	h.reportStatus("", "Occupied")
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-finished-vehicle-keeps-demand", "got 3", compareCount("as the demand", int(chargerpb.OcppDemand_OCPP_DEMAND_NONE), int(h.status.Ocpp.Demand)))
}

func TestBusyStationIsResumedWithoutAnEarlierBurstOrWithAClockThatIsBehind(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		for _, clockOffset := range []time.Duration{0, -5 * time.Second} {
			h := newQueueHarness(t, version, queueModel{sampleInterval: 5 * time.Second, replyDelay: 3300 * time.Millisecond, clockOffset: clockOffset})
			if clockOffset != 0 {
				h.relayBilling("MeterValues", `{"connectorId":0,"transactionId":2}`)
			}
			h.sendGrant(20, 20)
			h.advanceQueue(20 * time.Second)
			startCount := h.countSent("RemoteStartTransaction") + h.countSent("RequestStartTransaction")
			knownbug.ExpectFailure(t, "ocpp-busy-station-is-not-resumed", "got 0", compareCount("remote starts", 1, startCount))
		}
	})
}

func TestStationWhoseStatusesWaitInAnOutageDemandsTheMinimumOfBothVehicles(t *testing.T) {
	h := newSuspendedHarness(t, 1, false)
	h.sendGrant(10, 10)
	h.advance(time.Minute)
	knownbug.ExpectFailure(t, "ocpp-backlog-hides-suspensions", "got 0", compareCount("A", 12, int(h.status.Ocpp.MinAmps)))
}
