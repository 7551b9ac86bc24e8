package chargeplan_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestOrderDecidesTheFloors(t *testing.T) {
	for name, test := range map[string]struct {
		vans           []van
		fallbackAmps   int32
		modify         func(*chargeplan.Snapshot)
		expectedFloors []unit.Amps
	}{
		"earlier departure": {vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{0, 16}},
		"longer charge":     {vans: []van{{1, 10}, {5, 11}}, expectedFloors: []unit.Amps{0, 16}},
		"taper lengthens the charge": {
			vans: []van{{3, 10}, {3, 10}}, expectedFloors: []unit.Amps{0, 16},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[1].TargetPercent = 100 },
		},
		"charging vehicle continues": {
			vans: []van{{2, 10}, {2, 9.5}}, expectedFloors: []unit.Amps{16, 0},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[0].LimitAmps = 16 },
		},
		"charging vehicle yields to a far more urgent one": {
			vans: []van{{2, 10}, {2, 8}}, expectedFloors: []unit.Amps{0, 16},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[0].LimitAmps = 16 },
		},
		"priority precedes urgency": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{16, 0},
			modify: func(s *chargeplan.Snapshot) { s.Limits.Chargers[0].Priority = 1 },
		},
		"operator's floor": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{9, 7},
			modify: func(s *chargeplan.Snapshot) { s.Limits.Chargers[0].FloorAmps = 9 },
		},
		"charger's cap": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{6, 10},
			modify: func(s *chargeplan.Snapshot) { s.Limits.Chargers[1].CapAmps = 10 },
		},
		"fallback": {vans: []van{{2, 10}, {2, 6}}, fallbackAmps: 7, expectedFloors: []unit.Amps{7, 9}},
		"fallback with a site node": {
			vans: []van{{2, 10}, {2, 6}}, fallbackAmps: 7, expectedFloors: []unit.Amps{0, 16},
			modify: func(s *chargeplan.Snapshot) { s.Layout.HasSite = true },
		},
		"charger that cannot resume": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{6, 10},
			modify: func(s *chargeplan.Snapshot) { s.Layout.HasSite, s.Sessions[0].CannotResume = true, true },
		},
		"uncontrolled charger": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{10, 6},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[0].IsUncontrolled, s.Sessions[0].LimitAmps = true, 10 },
		},
		"unused current goes to the next": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{7, 9},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[1].LimitAmps, s.Sessions[1].MeasuredMilliamps = 16, 8400 },
		},
		"vehicle at its target is last": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{16, 0},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[1].ChargePercent = 80 },
		},
		"unknown departure keeps its equal share": {
			vans: []van{{2, 10}, {2, 6}}, expectedFloors: []unit.Amps{8, 8},
			modify: func(s *chargeplan.Snapshot) { s.Sessions[0].Departure = 0 },
		},
		"no usable departure":          {vans: []van{{2, -1}, {2, 24 * 40}}, expectedFloors: []unit.Amps{8, 8}},
		"unknown needs keep the order": {vans: []van{{0, 20}, {-3, 6}}, expectedFloors: []unit.Amps{0, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			depot := newDepot(16, len(test.vans))
			depot.Chargers[0].FallbackAmps = test.fallbackAmps
			s := newSnapshot(depot, test.vans...)
			if test.modify != nil {
				test.modify(s)
			}
			assert.Equal(t, test.expectedFloors, listFloors(computePlan(s)))
			assert.Equal(t, test.expectedFloors, listFloors(new(chargeplan.Planner).ComputeOrder(s)))
		})
	}
}

func TestVehicleHeldAboveItsDrawIsOfferedMoreAgain(t *testing.T) {
	s := newFlatSnapshot(16, van{2, 10})
	replan := func(delay time.Duration, limitAmps unit.Amps, measuredMilliamps int64) unit.Amps {
		s.Now, s.Sessions[0].LimitAmps, s.Sessions[0].MeasuredMilliamps = s.Now.Add(delay), limitAmps, measuredMilliamps
		s.Previous = computePlan(s)
		return s.Previous.Vehicles[0].FloorAmps
	}
	require.Equal(t, unit.Amps(9), replan(0, 16, 8400))
	assert.Equal(t, unit.Amps(9), replan(5*time.Minute, 9, 8400))
	assert.Equal(t, unit.Amps(9), replan(time.Hour, 0, 0), "the estimate lasts through a pause")
	assert.Equal(t, unit.Amps(16), replan(31*time.Minute, 9, 8400), "the estimate expires")
	require.Equal(t, unit.Amps(9), replan(5*time.Minute, 16, 8400))
	assert.Equal(t, unit.Amps(16), replan(5*time.Minute, 9, 9000), "the vehicle draws its whole limit")
}

func TestUnusableSessionsAreReported(t *testing.T) {
	s := newFlatSnapshot(100, repeatVan(6, van{2, 10})...)
	s.Sessions[1].Charger = 0
	s.Sessions[2].Charger = 6
	s.Sessions[3].IsExpected, s.Sessions[3].Arrival = true, getTime(-5)
	s.Sessions[4].DeliveredWh = 2 * s.Sessions[4].NeededWh
	s.Sessions[5].Departure = now
	assert.Equal(t, []string{
		"",
		`charger "c00" has another session`,
		"charger index 6 is not in the depot",
		"the arrival is unknown, more than 4 hours overdue, or not before the departure",
		"the needed energy is unknown or implausible",
		"the departure is unknown, past, or more than 31 days ahead",
	}, listValues(computePlan(s), func(v chargeplan.Vehicle) string { return v.Problem }))
}

func TestUnusableLimitsGiveAnEmptyPlan(t *testing.T) {
	s := newFlatSnapshot(16, van{2, 10}, van{2, 6})
	s.Limits = newFlatSnapshot(16, van{2, 10}).Limits
	for _, plan := range []*chargeplan.Plan{computePlan(s), computePlan(&chargeplan.Snapshot{Sessions: s.Sessions})} {
		assert.NotEmpty(t, plan.Problem)
		assert.Equal(t, []int{0, 0}, listValues(plan, func(v chargeplan.Vehicle) int { return v.Rank }))
	}
}
