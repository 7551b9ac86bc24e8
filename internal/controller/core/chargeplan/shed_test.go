package chargeplan_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
)

// newOverloadedSnapshot has needs of 13 hours, and capacity for 10.
func newOverloadedSnapshot() *chargeplan.Snapshot {
	return newFlatSnapshot(16, van{2, 10}, van{4.6, 10}, van{2, 10}, van{4.4, 10})
}

func TestOverloadShedsTheLargestNeedAndNamesIt(t *testing.T) {
	plan := computePlan(newOverloadedSnapshot())
	assert.Equal(t, []int{1}, listShedIndexes(plan))
	assert.Equal(t, chargeplan.WaitShed, plan.Vehicles[1].WaitReason)
	assert.True(t, plan.IsInfeasible)
	assert.InDelta(t, 3*fullHourWh, plan.DeficitWh, 2)
	assert.InDeltaSlice(t, []int64{0, 3 * fullHourWh, 0, 0}, listValues(plan, func(v chargeplan.Vehicle) int64 { return v.ShortfallWh }), 0.1*fullHourWh)
	assert.Equal(t, "root", plan.Vehicles[1].LimitingCircuit)
}

func TestChoiceOfTheShedVehicle(t *testing.T) {
	for name, test := range map[string]struct {
		modify          func(*chargeplan.Snapshot)
		expectedIndexes []int
	}{
		"lowest priority": {func(s *chargeplan.Snapshot) { s.Limits.Chargers[1].Priority = 1 }, []int{3}},
		"shed before": {func(s *chargeplan.Snapshot) {
			s.Previous = &chargeplan.Plan{Vehicles: []chargeplan.Vehicle{{SessionID: "3", IsShed: true}}}
		}, []int{3}},
		"short in any case":             {func(s *chargeplan.Snapshot) { s.Sessions[3].Departure = getTime(4) }, []int{3}},
		"never with an unknown need":    {func(s *chargeplan.Snapshot) { s.Sessions[1].NeededWh, s.Sessions[0].NeededWh = 0, 3*fullHourWh }, []int{3}},
		"not one that can charge later": {func(s *chargeplan.Snapshot) { s.Sessions[1].Departure = getTime(20) }, nil},
		"none if a later cap is higher": {func(s *chargeplan.Snapshot) { addRootCap(s, 5, 32) }, nil},
		"one that is still to come": {func(s *chargeplan.Snapshot) {
			s.Sessions[1].IsExpected, s.Sessions[1].Arrival = true, getTime(3)
		}, []int{1}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newOverloadedSnapshot()
			test.modify(s)
			assert.Equal(t, test.expectedIndexes, listShedIndexes(computePlan(s)))
		})
	}
}

func TestOnlyTheOverloadedCircuitOrPhaseSheds(t *testing.T) {
	onPanel := newDepot(100, 3)
	onPanel.Circuits = append(onPanel.Circuits, topology.Circuit{ID: "panel", Parent: "root", RatingAmps: 16})
	onPanel.Chargers[1].Circuit, onPanel.Chargers[2].Circuit = "panel", "panel"
	assert.Equal(t, []int{2}, listShedIndexes(computePlan(newSnapshot(onPanel, van{9, 10}, van{5, 10}, van{7, 10}))))

	onPhase := newDepot(16, 3)
	onPhase.Chargers[0].Phases, onPhase.Chargers[1].Phases, onPhase.Chargers[2].Phases = []int{1}, []int{3}, []int{3}
	plan := computePlan(newSnapshot(onPhase, van{9.0 / 3, 10}, van{5.0 / 3, 10}, van{7.0 / 3, 10}))
	assert.Equal(t, []int{2}, listShedIndexes(plan))
	assert.InDelta(t, 2*fullHourWh/3, plan.DeficitWh, 3)
}

func TestProtectedCurrentIsNotFreedByShedding(t *testing.T) {
	// The first vehicle takes 6 A for 10 hours in any case, which leaves 6.25 hours at 16 A.
	s := newFlatSnapshot(16, van{8, 10}, van{4, 10}, van{3.5, 10})
	assert.Equal(t, []int{0}, listShedIndexes(computePlan(s)))
	s.Sessions[0].CannotResume = true
	assert.Equal(t, []int{0, 1}, listShedIndexes(computePlan(s)))
}

func TestDeficitWithinTheUncertaintyIsNoAlert(t *testing.T) {
	s := newFlatSnapshot(16, repeatVan(4, van{2.5625, 10})...)
	plan := computePlan(s)
	assert.InDelta(t, 0.25*fullHourWh, plan.DeficitWh, 2)
	assert.False(t, plan.IsInfeasible)

	s = newOverloadedSnapshot()
	s.BaseLoad = s.Layout.NewCounters()
	s.BaseLoad[0] = 20
	assert.False(t, computePlan(s).IsInfeasible, "the base load may fall by more than the deficit")
}

func TestVehicleThatIsShortInAnyCaseYieldsToSmallNeeds(t *testing.T) {
	plan := computePlan(newFlatSnapshot(16, van{3, 1}, van{0.04, 0.5}, van{0.04, 0.75}))
	assert.Equal(t, []int{0}, listShedIndexes(plan))
	assert.Zero(t, plan.Vehicles[1].ShortfallWh+plan.Vehicles[2].ShortfallWh)
}

func TestOneLargeNeedIsShedInPlaceOfSeveralSmallOnes(t *testing.T) {
	plan := computePlan(newFlatSnapshot(16, append(repeatVan(8, van{0.2, 10}), van{8.7, 10})...))
	assert.Equal(t, []int{8}, listShedIndexes(plan))
}

func TestNoneIsShedIfAllAreShortInAnyCase(t *testing.T) {
	plan := computePlan(newFlatSnapshot(32, repeatVan(3, van{5, 4})...))
	assert.Empty(t, listShedIndexes(plan))
	assert.True(t, plan.IsInfeasible)
	for _, vehicle := range plan.Vehicles {
		assert.Positive(t, vehicle.ExpectedWh)
	}
}

// The first van needs 3 of its 2 hours. The second is charging, and needs 1.9 of its 2.1.
func TestVehicleThatCannotBeFilledIsNotTheMostUrgent(t *testing.T) {
	s := newFlatSnapshot(16, van{3, 2}, van{1.9, 2.1})
	s.Sessions[1].LimitAmps = 16
	plan := new(chargeplan.Planner).ComputeOrder(s)
	assert.Equal(t, []int{2, 1}, listValues(plan, func(v chargeplan.Vehicle) int { return v.Rank }))
}

// The needs are 15.5 hours on phase 1 and 9.5 on the others, in a stay of 10. With the margins, all three phases lack something.
func TestNeedOnTheScarcePhaseIsShedFirst(t *testing.T) {
	depot := newDepot(16, 6)
	depot.Chargers[0].Phases = []int{1}
	plan := computePlan(newSnapshot(depot, van{2, 10}, van{2.1, 10}, van{2, 10}, van{2, 10}, van{2, 10}, van{1.4, 10}))
	assert.Equal(t, []int{0}, listShedIndexes(plan))
}
