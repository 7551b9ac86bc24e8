package ocpp_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

func TestStatusRepeatsItsDetailsUntilTheyChange(t *testing.T) {
	forEachVersion(t, func(t *testing.T, version codec.Version) {
		h := newHarness(t, version)
		h.sendGrant(32, 6)
		h.plug()
		h.advance(time.Second)
		first := h.originalStatus
		require.NotNil(t, first.Connectors[0].Session)

		h.sendGrant(16, 6)
		require.EqualValues(t, 16, h.originalStatus.LimitAmps)
		require.True(t, wire.GetStatusDetails(first).IsRepeatedBy(h.originalStatus))

		h.charger.SetVehicle(0, ocppcharger.Vehicle{})
		h.advance(time.Second)
		require.False(t, wire.GetStatusDetails(first).IsRepeatedBy(h.originalStatus))
		require.Empty(t, h.originalStatus.Ocpp.Handover.Running)
	})
}
