package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// The api node reports secured if the owner does, names no untrusted charger, and the held amps of all depots fit the total.
func TestScheduledTotalNamesAnAcknowledgedChargerWhileItsBudgetFalls(t *testing.T) {
	f := newStationFixture(t, topology.OCPPModel{Trust: topology.TrustAcknowledged}, "a")
	f.runStations(time.Minute)
	total := &wire.Rule{Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(int32(64))}
	f.scheduleRule(total, 40*time.Second)
	f.runStations(10 * time.Second)
	require.Equal(t, []string{"a"}, f.getEnforcement(total).UntrustedChargerIds)

	other := &wire.Depot{Id: otherDepotID, TimeZone: "UTC", Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 64, MaxBaseLoadAmps: 10}}}
	f.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{other}}}})
	f.run(time.Second) // Charger a has not accepted its lower step yet.

	require.Equal(t, []string{"a"}, f.getEnforcement(total).UntrustedChargerIds)
}
