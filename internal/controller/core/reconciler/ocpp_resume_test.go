package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestEditOfTheResumeTagReachesTheGatewayAndLowersNoLimit(t *testing.T) {
	status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM}
	f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
	f.dropsWrites = false
	d, grant := f.devices["a"], f.reportOnConnection(1, startTime, status)
	accepted := status.CloneVT()
	accepted.ExpiresAt, accepted.Handover = grant.ExpiresAt, &chargerpb.OcppHandover{NeedsResumeIdTag: true}
	for index, test := range []struct{ depotTag, chargerTag, expectedTag string }{{"DEPOT", "", "DEPOT"}, {"DEPOT", "BUS", "BUS"}} {
		f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{
			BootId: 1, Clock: startTime.UnixMicro() + int64(index+1), Epoch: grant.Epoch, Sequence: grant.Sequence, LimitAmps: grant.LimitAmps, Ocpp: accepted,
		})
		f.run(time.Second)
		f.clearLogs()
		f.depot.ResumeIdTag, f.depot.Chargers[0].Ocpp.ResumeIdTag = test.depotTag, test.chargerTag
		f.putTopology()
		f.run(time.Second)
		require.NotEmpty(t, f.deliveries)
		grant = f.deliveries[0].Frame.GetGrant()
		require.Equal(t, test.expectedTag, grant.GetOcpp().GetResumeIdTag())
		require.EqualValues(t, 32, grant.LimitAmps)
	}
}

// The store moves them to the outbox once every node has been upgraded.
func TestBillingMessagesOfVersion4OutlastANewHandover(t *testing.T) {
	stored, err := (&wire.Version4DeviceState{Handover: &wire.Version4Handover{UnrelayedCalls: [][]byte{[]byte("the only copy")}}}).MarshalVT()
	require.NoError(t, err)
	status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Handover: &chargerpb.OcppHandover{BillingRisk: "new"}}
	f := newOCPPFixture(t, &wire.ChargerRecord{OcppDeviceState: stored}, status)
	f.dropsWrites = false
	f.reportOnConnection(1, startTime, status)
	require.Regexp(t, "(?s)new.*the only copy", string(f.getRecord(0).OcppDeviceState))
}
