package ocpp_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// dropStart sends a StartTransaction in an outage, and does not repeat it after the error.
func (h *harness) dropStart(connectorID int, idTag string) {
	h.session.HandleUpstreamState(false)
	h.receive(`[2,"start","StartTransaction",{"connectorId":%d,"idTag":%q}]`, connectorID, idTag)
	h.advance(4 * time.Second)
}

// endOutage lets a CSMS that assigns transactionID take every waiting call.
func (h *harness) endOutage(transactionID int) []codec.Frame {
	h.session.HandleUpstreamState(true)
	return h.runCSMS(5*time.Second, func(codec.Frame) string {
		return fmt.Sprintf(`{"status":"Accepted","transactionId":%d}`, transactionID)
	})
}

// relayBilling returns the payload with which a call reaches the CSMS.
func (h *harness) relayBilling(action, payload string) string {
	h.receive(`[2,"billing",%q,%s]`, action, payload)
	return joinPayloads(selectCalls(h.runCSMS(5*time.Second, acceptEveryCall), action))
}

func TestMessagesOfADroppedStartGetTheIDThatTheCSMSHasAssigned(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		h := newScriptedHarness(t, codec.Version16)
		h.dropStart(1, "A")
		h.endOutage(77)
		if reconnects {
			h.reconnectInOutage()
			h.endOutage(0)
		}
		require.JSONEq(t, `{"connectorId":1,"transactionId":77}`, h.relayBilling("MeterValues", `{"connectorId":1,"transactionId":-1}`))
		require.JSONEq(t, formatStop(77), h.relayBilling("StopTransaction", formatStop(-1)))
		require.Empty(t, h.handover.CopiedStarts)
	}
}

func TestStopOfADroppedStartGetsItsIDAfterTheOutage(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "A")
	h.receive(`[2,"stop","StopTransaction",%s]`, formatStop(-1))
	require.JSONEq(t, formatStop(77), joinPayloads(selectCalls(h.endOutage(77), "StopTransaction")))
}

func TestStopWithoutAnIDIsNotAssignedWithoutEvidence(t *testing.T) {
	for _, test := range []struct {
		connectorCount int32
		secondIDTag    string
		stopFields     string
		expectedID     int
	}{
		{1, "", `,"idTag":"B"`, -1},
		{2, "", ``, -1},
		{2, "A", `,"idTag":"A"`, -1},
		{2, "B", `,"idTag":"A"`, 77},
		{2, "B", `,"idTag":"B"`, 78},
	} {
		h := newScriptedHarness(t, codec.Version16)
		h.encoding.ConnectorCount = test.connectorCount
		h.dropStart(1, "A")
		h.endOutage(77)
		if test.secondIDTag != "" {
			h.dropStart(2, test.secondIDTag)
			h.endOutage(78)
		}
		const template = `{"transactionId":%d%s}`
		require.JSONEq(t, fmt.Sprintf(template, test.expectedID, test.stopFields), h.relayBilling("StopTransaction", fmt.Sprintf(template, -1, test.stopFields)), test)
	}
}

func TestLaterStartEndsTheAssignmentToADroppedOne(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "A")
	h.endOutage(77)
	h.relayBilling("StartTransaction", `{"connectorId":1,"idTag":"B"}`)
	require.JSONEq(t, formatStop(-1), h.relayBilling("StopTransaction", formatStop(-1)))
}

func TestTriggeredSampleIsNotAssignedToADroppedStart(t *testing.T) {
	const sample = `{"connectorId":1,"transactionId":-1,"meterValue":[{"sampledValue":[{"context":"Trigger","value":"7"}]}]}`
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "A")
	h.endOutage(77)
	require.JSONEq(t, sample, h.relayBilling("MeterValues", sample))
}

func TestCopiedStartLosesItsDriverTokenInABackup(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.dropStart(1, "73915804")
	h.endOutage(77)
	require.Contains(t, h.handover.String(), "73915804")
	ocpp.RemoveDriverTokens(h.handover)
	require.NotContains(t, h.handover.String(), "73915804")
}

func TestStopWithoutAnIDTagGetsTheIDOfTheOnlyConnectorThatCanHaveSentIt(t *testing.T) {
	for _, test := range []struct {
		otherBefore, otherAfter string
		expectedID              int
	}{{"Available", "Available", 77}, {"Charging", "Charging", 77}, {"Charging", "Available", -1}, {"SuspendedEVSE", "SuspendedEVSE", -1}, {"", "Available", -1}} {
		h := newScriptedHarness(t, codec.Version16)
		h.encoding.ConnectorCount = 2
		h.reportConnectorStatus(2, test.otherBefore)
		h.reportConnectorStatus(1, "Charging")
		h.dropStart(1, "A")
		h.advance(time.Minute)
		const stop = `{"transactionId":%d,"timestamp":%q}`
		stoppedAt := codec.FormatTime(h.now)
		h.reportConnectorStatus(1, "Finishing")
		h.reportConnectorStatus(2, test.otherAfter)
		h.advance(time.Minute)
		h.reportConnectorStatus(1, "Available")
		h.endOutage(77)
		require.JSONEq(t, fmt.Sprintf(stop, test.expectedID, stoppedAt), h.relayBilling("StopTransaction", fmt.Sprintf(stop, -1, stoppedAt)), test)
	}
}
