package ocpp_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestStationIsSuspendedOnlyIfEachConnectorHasReportedThat(t *testing.T) {
	for secondStatus, isSuspended := range map[string]bool{"SuspendedEVSE": true, "SuspendedEV": true, "Available": true, "Charging": false, "Occupied": false} {
		h := newSharedLimitHarness(t)
		h.sendGrant(0, 0)
		h.reportConnectorStatus(1, "SuspendedEVSE")
		h.reportConnectorStatus(2, secondStatus)
		require.Equal(t, isSuspended, h.status.Ocpp.IsSuspended, secondStatus)
	}
}

func TestOccupiedConnectorIsSuspendedOnlyOnceItsTransactionSaysSo(t *testing.T) {
	h := newScriptedHarness(t, codec.Version201)
	h.sendGrant(0, 0)
	require.Equal(t, h.status.Ocpp.Demand == chargerpb.OcppDemand_OCPP_DEMAND_NONE, h.status.Ocpp.IsSuspended)
	h.reportStatus("", "Occupied")
	h.answerUpstream()
	require.False(t, h.status.Ocpp.IsSuspended)
	h.receive(`[2,"update","TransactionEvent",{"eventType":"Updated","evse":{"id":1},"transactionInfo":{"transactionId":"1","chargingState":"SuspendedEVSE"}}]`)
	h.answerUpstream()
	require.True(t, h.status.Ocpp.IsSuspended)
}
