package api

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// GetReadiness gives each depot one vehicle on track, and one that is short: by more in south than in north.
func (c *fakeController) GetReadiness(ctx context.Context, request *wire.GetReadinessRequest) (*wire.GetReadinessResponse, error) {
	owned, err := c.ListDepots(ctx, nil)
	response := new(wire.GetReadinessResponse)
	for _, summary := range owned.GetDepots() {
		id, shortfallWh := summary.DepotId, int64(summary.DepotId[0])
		if !slices.Contains(request.DepotIds, id) {
			continue
		}
		depot := &wire.DepotReadiness{DepotId: id, Epoch: summary.Epoch, PlanKind: "full", VehicleCount: 2, ShortCount: 1, ShortfallWh: shortfallWh}
		if !request.OmitsReadyVehicles {
			depot.Vehicles = append(depot.Vehicles, &wire.VehicleReadiness{VehicleId: id + "-fine", State: "on_track"})
		}
		depot.Vehicles = append(depot.Vehicles, &wire.VehicleReadiness{VehicleId: id + "-short", State: "short", ShortfallWh: shortfallWh, ShortfallReason: "time"})
		response.Depots = append(response.Depots, depot)
	}
	return response, err
}

func listVehicleIDs(vehicles []client.VehicleReadiness) []string {
	return convertAll(vehicles, func(vehicle client.VehicleReadiness) string { return vehicle.Vehicle })
}

func TestReadinessIsWorstFirstWithinTheTokensDepots(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	fleet, err := f.admin.GetFleetReadiness(t.Context(), client.ReadinessFilter{IncludesReady: true, Limit: 3})
	require.NoError(t, err)
	assert.Equal(t, []string{"south-short", "north-short", "north-fine"}, listVehicleIDs(fleet.Vehicles))
	assert.Equal(t, 1, fleet.OmittedVehicleCount)

	limited := f.createClient(client.TokenSpec{ID: "limited", Role: token.RoleViewer, Depots: []string{"north"}})
	fleet, err = limited.GetFleetReadiness(t.Context(), client.ReadinessFilter{})
	require.NoError(t, err)
	assert.Equal(t, []string{"north-short"}, listVehicleIDs(fleet.Vehicles))
	assert.Empty(t, fleet.UnreportedDepots)
	depot, err := limited.GetDepotReadiness(t.Context(), "north")
	require.NoError(t, err)
	assert.Equal(t, []string{"north-short", "north-fine"}, listVehicleIDs(depot.Vehicles))
	_, err = limited.GetDepotReadiness(t.Context(), "south")
	requireStatus(t, http.StatusForbidden, err)
}

func TestReadinessNamesTheDepotsWithoutAnOwner(t *testing.T) {
	f := newFixture(t)
	assert.EventuallyWithT(t, func(collect *assert.CollectT) {
		fleet, err := f.admin.GetFleetReadiness(t.Context(), client.ReadinessFilter{})
		require.NoError(collect, err)
		assert.Equal(collect, []string{"north", "south"}, fleet.UnreportedDepots)
	}, testTimeout, testPollInterval)
}
