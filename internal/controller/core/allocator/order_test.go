package allocator_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestUnresumableVehicleIsPausedLastWithinItsPriority(t *testing.T) {
	allocate := func(ratingAmps, firstPriority int32) []unit.Amps {
		depot := layout.New(wire.EncodeDepot(&topology.Depot{
			Circuits: []topology.Circuit{{ID: "main", RatingAmps: ratingAmps}},
			Chargers: []topology.Charger{{ID: "a", Circuit: "main", MaxAmps: 32}, {ID: "b", Circuit: "main", MaxAmps: 32}},
		}), nil)
		limits, targets := policy.New(depot, nil), make([]unit.Amps, 2)
		limits.Chargers[0].Priority = firstPriority
		allocator.New(depot).Allocate(&limits.Limits, []allocator.Demand{{MaxAmps: 32}, {MaxAmps: 32, EnergyWh: 90_000, IsUnresumable: true}}, nil, targets)
		return targets
	}
	require.Equal(t, []unit.Amps{0, 10}, allocate(10, 0))
	require.Equal(t, []unit.Amps{10, 0}, allocate(10, 1))
	require.Equal(t, []unit.Amps{10, 10}, allocate(20, 0))
}

func TestDoubtfulDemandGetsOnlySpareCurrent(t *testing.T) {
	for ratingAmps, expected := range map[int32][]unit.Amps{10: {0, 10}, 20: {6, 14}} {
		depot := layout.New(wire.EncodeDepot(&topology.Depot{
			Circuits: []topology.Circuit{{ID: "main", RatingAmps: ratingAmps}},
			Chargers: []topology.Charger{{ID: "a", Circuit: "main", MaxAmps: 32}, {ID: "b", Circuit: "main", MaxAmps: 32}},
		}), nil)
		targets := make([]unit.Amps, 2)
		allocator.New(depot).Allocate(&policy.New(depot, nil).Limits, []allocator.Demand{{MaxAmps: 6, IsDoubtful: true}, {MaxAmps: 32, EnergyWh: 90_000}}, nil, targets)
		require.Equal(t, expected, targets)
	}
}
