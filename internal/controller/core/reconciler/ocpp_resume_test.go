package reconciler_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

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

func TestChargerThatCannotBeResumedIsPausedLastAndNamed(t *testing.T) {
	for name, test := range map[string]struct {
		model        *wire.OcppModel
		isPausedLast bool
	}{
		"neither setting":           {&wire.OcppModel{}, true},
		"resume_id_tag":             {&wire.OcppModel{ResumeIdTag: "DEPOT"}, false},
		"keeps_transaction_at_zero": {&wire.OcppModel{KeepsTransactionAtZero: true}, false},
	} {
		t.Run(name, func(t *testing.T) {
			status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Handover: &chargerpb.OcppHandover{NeedsResumeIdTag: true}}
			f := newOCPPFixture(t, &wire.ChargerRecord{}, status)
			f.dropsWrites = false
			proto.Merge(f.depot.Chargers[0].Ocpp, test.model)
			f.addCharger("b").FallbackAmps = 0
			f.putTopology()
			f.takeOver()
			f.setDemand("b", 32)
			f.putCap("safety", 10)
			// The vehicle with more energy is otherwise paused first.
			d := f.devices["a"]
			f.owner.HandleStatus(f.now, d.handle, d.route, &chargerpb.Status{BootId: 1, Clock: startTime.UnixMicro(), SessionEnergyWh: 90_000, Ocpp: status})
			f.run(time.Second)

			require.Equal(t, test.isPausedLast, f.getReport("a").TargetAmps == 10)
			require.Equal(t, test.isPausedLast, f.getReport("b").TargetAmps == 0)
			require.Equal(t, test.isPausedLast, strings.Contains(f.getReport("a").String(), "resume_id_tag"))
		})
	}
}

// The store needs them until every node has been upgraded. This one is past that and removes them, so the test reads the owner's write.
func TestBillingMessagesOfVersion4OutlastANewHandover(t *testing.T) {
	stored, err := (&wire.Version4DeviceState{Handover: &wire.Version4Handover{UnrelayedCalls: [][]byte{[]byte("the only copy")}}}).MarshalVT()
	require.NoError(t, err)
	status := &chargerpb.OcppStatus{Demand: chargerpb.OcppDemand_OCPP_DEMAND_MAXIMUM, Handover: &chargerpb.OcppHandover{BillingRisk: "new"}}
	f := newOCPPFixture(t, &wire.ChargerRecord{OcppDeviceState: stored}, status)
	f.dropsWrites = false
	f.reportOnConnection(1, startTime, status)
	require.Regexp(t, "(?s)new.*the only copy", string(f.writtenDeviceState))
}
