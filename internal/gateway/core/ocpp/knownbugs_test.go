package ocpp_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// journal/bug-ocpp-open.md says why each of these is open.

func compareCount(name string, expected, actual int) error {
	if actual != expected {
		return fmt.Errorf("expected %d %s, got %d", expected, name, actual)
	}
	return nil
}

func TestEveryRejectedSampleArrivesOnceTheCSMSTakesIt(t *testing.T) {
	h := newScriptedHarness(t, ocpp.Version16)
	for index := range 20 {
		require.NotEmpty(t, h.sendBilling("MeterValues", fmt.Sprintf(`{"transactionId":2,"index":%d}`, index), time.Hour, failOnText("transactionId", invalidError)))
	}
	sampleCount := len(selectCalls(h.collectAfterReconnect(), "MeterValues"))
	knownbug.ExpectFailure(t, "ocpp-rejected-messages-dropped", "got 16", compareCount("samples", 20, sampleCount))
}

func TestBillingMessageWhoseReplyIsLostArrivesOnce(t *testing.T) {
	h := newScriptedHarness(t, ocpp.Version16)
	h.receive(`[2,"a","StopTransaction",%s]`, formatStop(1))
	received := h.runCSMS(100*time.Millisecond, failOnText("StopTransaction", closesConnection))
	stopCount := len(selectCalls(append(received, h.runCSMS(time.Minute, acceptEveryCall)...), "StopTransaction"))
	knownbug.ExpectFailure(t, "ocpp-lost-reply-duplicates-billing", "got 2", compareCount("stops", 1, stopCount))
}

func TestCutIsInForceWithinASecondBehindASlowCallOfTheCSMS(t *testing.T) {
	h := newProxyHarness(t, ocpp.Version16)
	h.interceptCall = func(call ocpp.Frame) string {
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
	h := newScriptedHarness(t, ocpp.Version201)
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
	h := newHarness(t, ocpp.Version16, withQuirks(ocppcharger.LacksTrigger))
	h.encoding.PhaseCount = 3
	h.sendGrant(20, 6)
	h.receiveSamples(1, formatSample("Current.Import", "Outlet", 30))
	require.Contains(t, strings.Join(h.status.Ocpp.Warnings, ""), "they have no phase")
	knownbug.ExpectFailure(t, "ocpp-current-without-phase", "got 10", compareCount("A", 30, int(h.status.Ocpp.GetMeasuredAmps())))
}

func TestChargerWithAHiddenClockThatIsAheadGetsItsLimit(t *testing.T) {
	h := newHarness(t, ocpp.Version16, withQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock))
	h.charger.StepClock(time.Hour)
	h.sendGrant(20, 6)
	h.advance(15 * time.Second)
	h.sendGrant(20, 6)
	knownbug.ExpectFailure(t, "ocpp-hidden-clock-ends-lease", "got 6", compareCount("A", 20, int(h.charger.GetState().LimitAmps)))
}
