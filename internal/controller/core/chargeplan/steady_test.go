package chargeplan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func newOfflineSnapshot(rootAmps, offlinePercent int32, vans ...van) *chargeplan.Snapshot {
	depot := newDepot(rootAmps, len(vans))
	depot.OfflinePercent = &offlinePercent
	return newSnapshot(depot, vans...)
}

func TestOfflineLimitGivesEachVehicleItsSteadyCurrentFirst(t *testing.T) {
	vans := []van{{3, 6}, {3, 8}, {2, 20}}
	for name, test := range map[string]struct {
		modify         func(*chargeplan.Snapshot)
		expectedFloors []unit.Amps
	}{
		"default":          {func(*chargeplan.Snapshot) {}, []unit.Amps{16, 10, 6}},
		"no offline limit": {func(s *chargeplan.Snapshot) { s.Layout.OfflineLimits = nil }, []unit.Amps{16, 16, 0}},
		"site node":        {func(s *chargeplan.Snapshot) { s.Layout.HasSite = true }, []unit.Amps{16, 16, 0}},
		"priority":         {func(s *chargeplan.Snapshot) { s.Limits.Chargers[2].Priority = -1 }, []unit.Amps{16, 16, 0}},
		"unknown need":     {func(s *chargeplan.Snapshot) { s.Sessions[1].NeededWh = 0 }, []unit.Amps{10, 16, 6}},
	} {
		s := newOfflineSnapshot(32, 100, vans...)
		test.modify(s)
		assert.Equal(t, test.expectedFloors, listFloors(computePlan(s)), name)
	}
	assert.Equal(t, []unit.Amps{16, 10, 6}, listFloors(new(chargeplan.Planner).ComputeOrder(newOfflineSnapshot(32, 100, vans...))), "a takeover must pause no vehicle")
}

func TestLowerCapTakesNoSteadyCurrentWhileAnyVehicleHasMore(t *testing.T) {
	s := newOfflineSnapshot(32, 100, van{3, 6}, van{3, 8}, van{2, 20})
	overlay, targets := chargeplan.NewOverlay(s.Layout), make([]unit.Amps, 3)
	overlay.SetPlan(computePlan(s))
	s.Layout.SetPhases(s.Limits.Caps, s.Layout.Root, 24)
	demands := slices.Repeat([]allocator.Demand{{MaxAmps: 16}}, 3)
	allocator.New(s.Layout).Allocate(overlay.Apply(s.Now, s.Limits, demands, nil), demands, nil, targets)
	assert.Equal(t, []unit.Amps{11, 7, 6}, targets)
}

func TestSteadyCurrentsNeedSlack(t *testing.T) {
	assert.Equal(t, []unit.Amps{16, 0}, listFloors(computePlan(newOfflineSnapshot(16, 100, van{4, 8}, van{3.4, 8}))))
	assert.Equal(t, []unit.Amps{9, 7}, listFloors(computePlan(newOfflineSnapshot(16, 100, van{4, 8}, van{3, 8}))))
}

func TestFullDepotKeepsStandbyCurrentForAnExpectedVehicle(t *testing.T) {
	for name, test := range map[string]struct {
		offlinePercent int32
		chargingHours  float64
		priority       int32
		expectedFloors []unit.Amps
	}{
		"slack":               {100, 2, 0, []unit.Amps{16, 9, 0}},
		"tight night":         {100, 6, 0, []unit.Amps{16, 16, 0}},
		"small offline limit": {50, 2, 0, []unit.Amps{16, 16, 0}},
		"priority":            {100, 2, 1, []unit.Amps{16, 16, 0}},
	} {
		s := newOfflineSnapshot(32, test.offlinePercent, van{test.chargingHours, 10}, van{test.chargingHours, 10}, van{3, 10})
		s.Sessions[2].IsExpected, s.Sessions[2].Arrival = true, getTime(2)
		s.Limits.Chargers[0].Priority, s.Limits.Chargers[1].Priority = test.priority, test.priority
		plan := computePlan(s)
		assert.Equal(t, test.expectedFloors, listFloors(plan), name)
		assert.EqualValues(t, 7, plan.Vehicles[2].SteadyAmps, name)
	}
}

func TestTaperGetsOneSteadyLimitAndLeavesTheRestToTheNextRank(t *testing.T) {
	s := newFlatSnapshot(16, van{4, 6}, van{2, 20})
	tapering := &s.Sessions[0]
	tapering.TargetPercent, tapering.NeededWh, tapering.DeliveredWh = 100, 60_000, 43_000
	tapering.LimitAmps, tapering.MeasuredMilliamps = 16, 14_200
	plan := computePlan(s)
	require.Equal(t, 16-plan.Vehicles[1].FloorAmps, plan.Vehicles[0].FloorAmps)
	limitAmps := plan.Vehicles[0].FloorAmps
	require.LessOrEqual(t, limitAmps, unit.Amps(10))

	// The limit hides the taper, so the position follows the delivered energy.
	s.Previous, s.Now = plan, getTime(0.5)
	tapering.LimitAmps, tapering.MeasuredMilliamps = limitAmps, 1000*int64(limitAmps)
	tapering.DeliveredWh += int64(limitAmps) * fullHourWh / 32
	later := computePlan(s).Vehicles[0]
	assert.Equal(t, limitAmps, later.FloorAmps)
	assert.InDelta(t, plan.Vehicles[0].ExpectedWh, later.ExpectedWh, 100)
}
