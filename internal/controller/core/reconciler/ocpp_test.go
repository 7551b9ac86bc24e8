package reconciler_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A failed write of the guard deletes it. A successor that found the setup in the store
// would count the charger at its limit while it has no profile.
func TestSetupIsRepeatedOnlyAfterTheStoreHasWithdrawnIt(t *testing.T) {
	f := newEmptyFixture(t, slacklessConfig, 64)
	f.addCharger("a")
	f.depot.Chargers = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
		ID: "a", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP,
		OCPP: &topology.OCPPModel{Trust: topology.TrustLeased, FirmwareVersion: "1.0"},
	}}}).Chargers
	f.putTopology()
	f.changeStoredDepot(func(stored *wire.StoredDepot) {
		stored.Records[0] = &wire.ChargerRecord{DeviceId: []byte("a"), IsConfigured: true}
	})
	d := f.devices["a"]
	d.dropsUplink, d.dropsDownlink, f.dropsWrites = true, true, true
	f.takeOver()
	f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
		BootId: 1, Clock: startTime.UnixMicro(),
		Ocpp: &chargerpb.OcppStatus{ReadingCount: 1, Anchor: startTime.Unix(), FirmwareVersion: "2.0"},
	})
	hasSentSetup := func() bool {
		for _, sent := range f.deliveries {
			if sent.Frame.GetGrant().GetOcpp().GetIsSetup() {
				return true
			}
		}
		return false
	}
	f.run(2 * slacklessConfig.Delivery.AcknowledgementTimeout)
	require.NotEmpty(t, f.deliveries, "grants must not wait for the store")
	require.False(t, hasSentSetup())

	f.dropsWrites = false
	f.run(3 * slacklessConfig.Delivery.AcknowledgementTimeout)
	require.False(t, f.getRecord(0).IsConfigured)
	require.True(t, hasSentSetup())
}
