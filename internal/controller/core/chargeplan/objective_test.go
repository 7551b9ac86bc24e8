package chargeplan_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// newDeferringSnapshot has one vehicle that needs 2 hours, and a price that halves after 2 of its 10 hours.
func newDeferringSnapshot() *chargeplan.Snapshot {
	s := newFlatSnapshot(16, van{2, 10})
	setHourlyPrices(s, 200, 200, 100, 100, 100, 100, 100, 100, 100, 100)
	return s
}

func TestCostDefersToTheCheapHours(t *testing.T) {
	plan := computePlan(newDeferringSnapshot())
	vehicle := plan.Vehicles[0]
	assert.Equal(t, chargeplan.WaitPrice, vehicle.WaitReason)
	assert.Zero(t, vehicle.CeilingAmps)
	assert.Equal(t, []unit.StoreTime{getTime(2), getTime(4)}, []unit.StoreTime{vehicle.Start, vehicle.Finish})
	assert.Zero(t, vehicle.ShortfallWh)
	assert.Equal(t, []int64{0, fullHourWh}, []int64{plan.Load[7].ChargerWatts, plan.Load[8].ChargerWatts})
}

func TestCostDefersOnlyWithGoodDataAndEnoughTime(t *testing.T) {
	for name, test := range map[string]struct {
		modify     func(*chargeplan.Snapshot)
		hasProblem bool
	}{
		"departure before the cheap hours": {modify: func(s *chargeplan.Snapshot) { s.Sessions[0].Departure = getTime(3) }},
		"cap in the cheap hours":           {modify: func(s *chargeplan.Snapshot) { addRootCap(s, 2, 0) }},
		"unknown later prices":             {modify: func(s *chargeplan.Snapshot) { s.Prices = s.Prices[:2] }},
		"negligible saving":                {modify: func(s *chargeplan.Snapshot) { setHourlyPrices(s, 1010, 1010, 1005, 1005, 1005, 1005) }},
		"negative present price":           {modify: func(s *chargeplan.Snapshot) { s.Prices[0].Amount = -50 }},
		"positive priority":                {modify: func(s *chargeplan.Snapshot) { s.Limits.Chargers[0].Priority = 1 }},
		"unknown need":                     {modify: func(s *chargeplan.Snapshot) { s.Sessions[0].NeededWh = 0 }},
		"unknown departure":                {modify: func(s *chargeplan.Snapshot) { s.Sessions[0].Departure = 0 }},
		"expected vehicle needs the cheap hours": {modify: func(s *chargeplan.Snapshot) {
			s.Sessions = append(s.Sessions, chargeplan.Session{ID: "later", IsExpected: true, Arrival: getTime(2), Departure: getTime(10), NeededWh: 7 * fullHourWh, BatteryWh: 100_000, TargetPercent: 80})
		}},
		"no prices":                   {func(s *chargeplan.Snapshot) { s.Prices = nil }, true},
		"unknown present price":       {func(s *chargeplan.Snapshot) { s.Prices = s.Prices[1:] }, true},
		"prices out of order":         {func(s *chargeplan.Snapshot) { s.Prices[3], s.Prices[4] = s.Prices[4], s.Prices[3] }, true},
		"implausible price":           {func(s *chargeplan.Snapshot) { s.Prices[0].Amount = 1 << 60 }, true},
		"unknown objective":           {func(s *chargeplan.Snapshot) { s.Objective = "carbon" }, true},
		"limit change without limits": {func(s *chargeplan.Snapshot) { s.LimitChanges = []chargeplan.LimitChange{{Start: getTime(1)}} }, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newDeferringSnapshot()
			test.modify(s)
			plan := computePlan(s)
			assert.Equal(t, unit.Amps(16), plan.Vehicles[0].FloorAmps)
			assert.Equal(t, unit.Unlimited, plan.Vehicles[0].CeilingAmps)
			assert.Equal(t, test.hasProblem, plan.Problem != "", plan.Problem)
		})
	}
}

func TestCostDefersOnlyTheVehiclesThatFitLater(t *testing.T) {
	s := newFlatSnapshot(100, van{8, 10}, van{2, 10}, van{2, 10})
	setHourlyPrices(s, 200, 200, 100, 100, 100, 100, 100, 100, 100, 100)
	s.Sessions[2].CannotResume = true
	assert.Equal(t, []unit.Amps{16, 0, 6}, listFloors(computePlan(s)))
}

func TestUnknownBatteryLeavesTimeForATaper(t *testing.T) {
	s := newDeferringSnapshot()
	s.Sessions[0].NeededWh = 5.5 * fullHourWh
	require.Zero(t, computePlan(s).Vehicles[0].FloorAmps)
	s.Sessions[0].BatteryWh = 0
	assert.Positive(t, computePlan(s).Vehicles[0].FloorAmps)
}

func TestPeakSpreadsTheLoad(t *testing.T) {
	// The needs are 32 A for 10 hours. The margins add less than one minimum current.
	s := newFlatSnapshot(200, repeatVan(10, van{2, 10})...)
	s.Objective = chargeplan.ObjectivePeak
	plan := computePlan(s)
	assert.Equal(t, []unit.Amps{16, 16, 6, 0, 0, 0, 0, 0, 0, 0}, listFloors(plan))
	assert.Equal(t, chargeplan.WaitPeak, plan.Vehicles[9].WaitReason)
	for _, vehicle := range plan.Vehicles {
		assert.NotZero(t, vehicle.Finish)
	}

	s.BaseLoad, s.PeakWatts = []unit.Amps{16}, 5*fullHourWh
	assert.Equal(t, []unit.Amps{16, 16, 16, 16, 0, 0, 0, 0, 0, 0}, listFloors(computePlan(s)), "the peak so far is free")

	s.MeasuredBaseLoadWatts = new(int64)
	assert.Equal(t, []unit.Amps{16, 16, 16, 16, 16, 0, 0, 0, 0, 0}, listFloors(computePlan(s)), "the margin of a reading in watts adds nothing to the peak")
}

func TestOverloadSuspendsTheObjective(t *testing.T) {
	for _, objective := range []chargeplan.Objective{chargeplan.ObjectiveCost, chargeplan.ObjectivePeak} {
		s := newOverloadedSnapshot()
		setHourlyPrices(s, 200, 200, 100, 100, 100, 100, 100, 100, 100, 100)
		s.Objective = objective
		for _, vehicle := range computePlan(s).Vehicles {
			assert.Equal(t, unit.Unlimited, vehicle.CeilingAmps, objective)
		}
	}
}
