package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestLargeChangeIsSplitBetweenDepotsThatExchangeNoCharger(t *testing.T) {
	plan := &topologyPlan{fleet: new(client.Fleet)}
	addDepot := func() {
		id := fmt.Sprintf("d%02d", len(plan.fleet.Depots))
		plan.fleet.Depots = append(plan.fleet.Depots, client.Depot{ID: id, Chargers: make([]client.Charger, partSize-topology.GetDepotSize(0, 0))})
		plan.changes = append(plan.changes, topologyChange{Action: actionAdd, Kind: kindDepot, Depot: id, ID: id})
	}
	for range topology.MaxWriteSize / partSize {
		addDepot()
	}
	plan.changes = append(plan.changes,
		topologyChange{Action: actionRemove, Kind: kindDepot, Depot: "old", ID: "old"},
		topologyChange{Action: actionMove, Kind: kindCharger, Depot: "d03", ID: "a", oldDepot: "old"},
		topologyChange{Action: actionMove, Kind: kindCharger, Depot: "d03", ID: "b", oldDepot: "d07"})
	require.Len(t, plan.buildPatches(), 1, "a change that the store accepts stays atomic")

	addDepot()
	patches := plan.buildPatches()

	require.Len(t, patches, len(plan.fleet.Depots)-1)
	assert.Equal(t, []string{"old"}, patches[0].RemovedDepots)
	require.Len(t, patches[0].Depots, 2)
	assert.Equal(t, []string{"d03", "d07"}, []string{patches[0].Depots[0].ID, patches[0].Depots[1].ID})
}

func TestPartsThatTogetherExceedTheFleetsLimitsAreNotSent(t *testing.T) {
	const depotCount, chargerCount = 10, 10 * topology.MaxChargersPerDepot
	plan := &topologyPlan{fleet: new(client.Fleet)}
	for index := range depotCount {
		id := fmt.Sprintf("d%02d", index)
		plan.fleet.Depots = append(plan.fleet.Depots, client.Depot{ID: id, Chargers: make([]client.Charger, topology.MaxChargersPerDepot)})
		plan.changes = append(plan.changes, topologyChange{Action: actionAdd, Kind: kindDepot, Depot: id, ID: id})
	}
	plan.storedSize = fleetSize{topology.MaxDepotCount - depotCount, topology.MaxChargerCount - chargerCount}
	require.NoError(t, plan.checkFleetSize(plan.buildPatches()))

	for _, size := range []fleetSize{{depotCount: plan.storedSize.depotCount + 1}, {chargerCount: plan.storedSize.chargerCount + 1}} {
		plan.storedSize = size
		_, err := new(session).saveTopology(t.Context(), plan, client.WriteOptions{})
		assert.ErrorContains(t, err, "nothing was saved: after part 10 of 10")
	}
}

func TestRemovedDepotLeavesRoomForALaterPart(t *testing.T) {
	plan := &topologyPlan{stored: map[string]*client.Depot{"old": {ID: "old"}}, storedSize: fleetSize{depotCount: topology.MaxDepotCount}}
	assert.NoError(t, plan.checkFleetSize([]*client.TopologyPatch{{RemovedDepots: []string{"old"}}, {Depots: []client.Depot{{ID: "new"}}}}))
}
