package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// journal/bugs/ocpp-open.md says why each of these is open.

func TestOfflineUncontrolledChargerLeavesCurrentToItsNeighbour(t *testing.T) {
	for _, ratingAmps := range []int32{40, 36} {
		f := newEmptyFixture(t, reconciler.DefaultConfig, ratingAmps)
		f.addCharger("a")
		f.addCharger("b").FallbackAmps = 0
		f.setCutOff("a", true)
		f.putTopologyWithUncontrolledCharger()
		f.takeOver()
		f.setDemand("b", 32)
		f.run(time.Minute)
		limits := f.devices["b"].limits
		if limitAmps := limits[len(limits)-1]; ratingAmps == 40 {
			require.EqualValues(t, 8, limitAmps)
		} else {
			expectFault(t, limitAmps == 0, "the neighbour stays at 0 A")
		}
	}
}

func (f *fixture) putTopologyWithUncontrolledCharger() {
	f.depot.Chargers[0] = wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
		ID: "a", Circuit: "main", MaxAmps: 32, Protocol: topology.ProtocolOCPP, OCPP: &topology.OCPPModel{Trust: topology.TrustUncontrolled},
	}}}).Chargers[0]
	f.putTopology()
}

func TestOCPPChargerStepsDownAtTheStartOfAScheduledCap(t *testing.T) {
	f := newOCPPFixture(t, &wire.ChargerRecord{TargetAmps: 32, LimitCeilingAmps: 32, DemandMaxAmps: 32, Responsive: true}, &chargerpb.OcppStatus{})
	start := startTime.Add(3 * time.Minute)
	f.putRule(&wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(10)), StartUnixMicros: new(start.UnixMicro())})
	grant := f.reportOnConnection(1, startTime.Add(time.Second), &chargerpb.OcppStatus{ReadingCount: 2, Anchor: startTime.Unix() + 1})
	require.Len(t, grant.GetSteps(), 1)
	leadTime := start.Sub(time.UnixMicro(grant.Steps[0].Clock))
	require.Less(t, leadTime, 90*time.Second)
	expectFault(t, leadTime > 10*time.Second, "the step is more than 10 s early")
}
