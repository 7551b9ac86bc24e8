package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestBackupHoldsNoTokenOfADriver(t *testing.T) {
	h := newFleetHarness(t)
	deviceState, err := (&chargerpb.OcppDeviceState{FirmwareVersion: "firmware-1", Handover: &chargerpb.OcppHandover{
		Running: []*chargerpb.OcppTransaction{{OutletId: 1, IdToken: `"73915804"`}},
		UnrelayedCalls: [][]byte{
			[]byte(`[2,"a","StartTransaction",{"idTag":"73915804"}]`), []byte(`[2,"b","MeterValues",{}]`),
			[]byte(`[2,"c","StopTransaction",{"idTag":"73915804"}]`), []byte(`[2,"d","TransactionEvent",{"eventType":"Ended","idToken":{"idToken":"73915804"}}]`),
			[]byte(`[2,"e","StopTransaction",{"nested":{"idTag":"73915804"}}]`),
		},
	}}).MarshalVT()
	require.NoError(t, err)
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: "north", Epoch: h.getDepot("north").epoch, Number: 1, Records: []*wire.ChargerRecord{{DeviceId: []byte("device"), OcppDeviceState: deviceState}},
	}}})

	var backup, live strings.Builder
	snapshot := h.state.TakeSnapshot()
	snapshot.RemoveDriverTokens()
	require.NoError(t, snapshot.Encode(&backup))
	require.NoError(t, h.state.TakeSnapshot().Encode(&live))

	require.NotContains(t, backup.String(), "73915804")
	require.Contains(t, backup.String(), "firmware-1")
	for _, action := range []string{"MeterValues", "StopTransaction", "TransactionEvent"} {
		require.Contains(t, backup.String(), action)
	}
	require.Contains(t, live.String(), string(deviceState))
}
