package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestBillingCopiesOutlastTheirDeviceAndItsCharger(t *testing.T) {
	start := []byte(`[2,"a","StartTransaction",{"idTag":"73915804"}]`)
	aliases := []*chargerpb.OcppTransactionAlias{{LocalId: "1", UpstreamId: "2"}}
	stored, err := (&chargerpb.OcppDeviceState{FirmwareVersion: "1.0", HandoverConnectionId: 9, Handover: &chargerpb.OcppHandover{
		Running:            []*chargerpb.OcppTransaction{{OutletId: 1}},
		UnrelayedCalls:     [][]byte{[]byte(`[2,"\"","BootNotification",{}]`), start, []byte(`[2,"b","StatusNotification",{}]`)},
		BillingStates:      []*chargerpb.OcppBillingState{{Digest: 5}},
		TransactionAliases: aliases,
	}}).MarshalVT()
	require.NoError(t, err)
	expected, err := (&chargerpb.OcppDeviceState{Handover: &chargerpb.OcppHandover{
		UnrelayedCalls: [][]byte{start}, BillingStates: []*chargerpb.OcppBillingState{{Digest: 5, IsOnlyCopy: true}}, TransactionAliases: aliases, MayHaveDisabled: true,
	}}).MarshalVT()
	require.NoError(t, err)

	for _, write := range []*wire.Write{newRetireWrite("n1"), newTopologyWrite([]string{"north"})} {
		h := newFleetHarness(t)
		h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
			DepotId: "north", Epoch: h.getDepot("north").epoch, Number: 1, Records: []*wire.ChargerRecord{{DeviceId: []byte("device"), OcppDeviceState: stored}},
		}}})
		h.requireSaved(write)

		var backup strings.Builder
		snapshot := h.state.TakeSnapshot()
		snapshot.RemoveDriverTokens()
		require.NoError(t, snapshot.Encode(&backup))
		require.NotContains(t, backup.String(), "73915804")

		h.state = restoreCopy(t, h.state.TakeSnapshot())
		h.putDepots(newDepot("north", "n1", "n2"))
		record := h.getDepot("north").getRecord("n1")
		require.Empty(t, record.DeviceId)
		require.Equal(t, expected, record.OcppDeviceState)
	}
}
