package chargeplan_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestForecastSaysWhyAVehicleWaitsAndWhenItStarts(t *testing.T) {
	depot := newDepot(100, 3)
	depot.Circuits = append(depot.Circuits, topology.Circuit{ID: "panel", Parent: "root", RatingAmps: 16})
	depot.Chargers[0].Circuit, depot.Chargers[1].Circuit = "panel", "panel"
	s := newSnapshot(depot, van{2, 4}, van{1, 10}, van{1, 10})
	s.Sessions[2].IsExpected, s.Sessions[2].Arrival = true, getTime(5)
	s.BaseLoad = []unit.Amps{10, 0}
	plan := computePlan(s)

	for index, expected := range []chargeplan.Vehicle{
		{Rank: 1, Start: now, Finish: getTime(2), ExpectedWh: 2 * fullHourWh},
		{Rank: 2, WaitReason: chargeplan.WaitOrder, LimitingCircuit: "panel", Start: getTime(2), Finish: getTime(3), ExpectedWh: fullHourWh},
		{WaitReason: chargeplan.WaitNotPlugged, Start: getTime(5), Finish: getTime(6), ExpectedWh: fullHourWh},
	} {
		v := plan.Vehicles[index]
		assert.Equal(t, expected, chargeplan.Vehicle{
			Rank: v.Rank, WaitReason: v.WaitReason, LimitingCircuit: v.LimitingCircuit, Start: v.Start, Finish: v.Finish, ExpectedWh: v.ExpectedWh, ShortfallWh: v.ShortfallWh,
		})
	}
	require.Len(t, plan.Load, 40)
	assert.Equal(t, chargeplan.LoadInterval{Start: now, End: getTime(0.25), ChargerWatts: fullHourWh, CapacityWatts: 2 * fullHourWh, BaseLoadWatts: 6900}, plan.Load[0])
	assert.Equal(t, []int64{fullHourWh, 0, fullHourWh}, []int64{plan.Load[11].ChargerWatts, plan.Load[12].ChargerWatts, plan.Load[20].ChargerWatts})
	assert.False(t, plan.IsInfeasible)
}

func TestForecastFollowsAScheduledCap(t *testing.T) {
	s := newFlatSnapshot(16, van{1, 10})
	addRootCap(s, 1+10.0/60, 16)
	s.Limits.Caps[0] = 5
	vehicle := computePlan(s).Vehicles[0]
	assert.Equal(t, chargeplan.WaitCap, vehicle.WaitReason)
	assert.InDelta(t, int64(getTime(1+10.0/60)), int64(vehicle.Start), 1)
	assert.Zero(t, vehicle.ShortfallWh)
}

func TestShortfallHasItsSizeAndReason(t *testing.T) {
	for reason, test := range map[chargeplan.ShortfallReason]struct {
		vans          []van
		modify        func(*chargeplan.Snapshot)
		expectedHours float64
	}{
		chargeplan.ShortfallTime:     {[]van{{5, 3}}, func(*chargeplan.Snapshot) {}, 3},
		chargeplan.ShortfallCap:      {[]van{{5, 10}}, func(s *chargeplan.Snapshot) { addRootCap(s, 2, 0) }, 2},
		chargeplan.ShortfallCapacity: {[]van{{5, 6}, {2, 6}}, func(*chargeplan.Snapshot) {}, 4},
		chargeplan.ShortfallUncontrolled: {[]van{{5, 6}}, func(s *chargeplan.Snapshot) {
			s.Sessions[0].IsUncontrolled, s.Sessions[0].LimitAmps = true, 8
		}, 3},
	} {
		t.Run(string(reason), func(t *testing.T) {
			s := newFlatSnapshot(16, test.vans...)
			test.modify(s)
			vehicle := computePlan(s).Vehicles[0]
			assert.Equal(t, reason, vehicle.ShortfallReason)
			assert.InDelta(t, test.expectedHours*fullHourWh, vehicle.ExpectedWh, 1)
			assert.InDelta(t, (5-test.expectedHours)*fullHourWh, vehicle.ShortfallWh, 1)
			assert.Zero(t, vehicle.Finish)
		})
	}
}

func TestStayBeyondTheHorizonIsNotShort(t *testing.T) {
	s := newFlatSnapshot(16, van{5, 24 * 5})
	s.Sessions[0].IsExpected, s.Sessions[0].Arrival = true, getTime(47)
	plan := computePlan(s)
	assert.Zero(t, plan.Vehicles[0].ShortfallWh)
	assert.Equal(t, getTime(48), plan.Load[len(plan.Load)-1].End)
}

func TestEvidenceCorrectsTheDeclaredNeed(t *testing.T) {
	// Each session has a battery of 100 kWh and a target of 100%. It declared 50 kWh.
	for name, test := range map[string]struct {
		modify                  func(*chargeplan.Snapshot, *chargeplan.Session)
		expectedWh, toleranceWh float64
	}{
		"none": {func(*chargeplan.Snapshot, *chargeplan.Session) {}, 50_000, 1},
		"other sessions took 10% more": {func(s *chargeplan.Snapshot, _ *chargeplan.Session) {
			s.Completions = slices.Repeat([]chargeplan.Completion{{DeclaredWh: 40_000, DeliveredWh: 44_000}}, 96)
		}, 54_800, 1},
		"other sessions are implausible": {func(s *chargeplan.Snapshot, _ *chargeplan.Session) {
			s.Completions = []chargeplan.Completion{{DeclaredWh: 40_000, DeliveredWh: 400_000}, {DeclaredWh: 0, DeliveredWh: 1}}
		}, 50_000, 1},
		"draw of the middle of the taper": {func(_ *chargeplan.Snapshot, session *chargeplan.Session) {
			session.DeliveredWh, session.LimitAmps, session.MeasuredMilliamps = 46_000, 16, 10_000
		}, 56_000, 1},
		"the same draw far from the taper": {func(_ *chargeplan.Snapshot, session *chargeplan.Session) {
			session.DeliveredWh, session.LimitAmps, session.MeasuredMilliamps = 5000, 16, 10_000
		}, 50_000, 1},
		"full draw where the taper should have begun": {func(_ *chargeplan.Snapshot, session *chargeplan.Session) {
			session.DeliveredWh, session.LimitAmps, session.MeasuredMilliamps = 35_000, 16, 16_000
		}, 57_500, 1000},
		"state of charge": {func(_ *chargeplan.Snapshot, session *chargeplan.Session) {
			session.DeliveredWh, session.ChargePercent = 30_000, 90
		}, 40_000, 1},
		"state of charge without a declaration": {func(_ *chargeplan.Snapshot, session *chargeplan.Session) {
			session.NeededWh, session.ChargePercent = 0, 30
		}, 70_000, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFlatSnapshot(16, van{1, 20})
			s.Sessions[0].NeededWh, s.Sessions[0].TargetPercent = 50_000, 100
			test.modify(s, &s.Sessions[0])
			assert.InDelta(t, test.expectedWh, computePlan(s).Vehicles[0].ExpectedWh, test.toleranceWh)
		})
	}
}
