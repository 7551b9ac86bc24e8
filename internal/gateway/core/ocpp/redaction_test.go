package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

func TestOnlyCopiesReachTheCSMSWithoutTheirDriverTokens(t *testing.T) {
	h := newScriptedHarness(t, codec.Version16)
	h.session.HandleUpstreamState(false)
	for _, call := range []string{
		`[2,"a","StartTransaction",{"connectorId":1,"idTag":"73915804","meterStart":5}]`,
		`[2,"b","StopTransaction",{"idTag":"73915804","meterStop":9,"transactionId":1}]`,
	} {
		h.receive("%s", call)
		h.advance(4 * time.Second)
	}

	ocpp.RemoveDriverTokens(h.handover)

	require.NotContains(t, h.handover.String(), "73915804")
	h.reconnectInOutage()
	h.session.HandleUpstreamState(true)
	received := h.runCSMS(2*time.Minute, acceptEveryCall)
	require.JSONEq(t, `{"connectorId":1,"idTag":"REDACTED","meterStart":5}`, joinPayloads(selectCalls(received, "StartTransaction")))
	require.JSONEq(t, `{"meterStop":9,"transactionId":1}`, joinPayloads(selectCalls(received, "StopTransaction")))
}
