package reconciler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
)

// putDeparture saves a need of 20 kWh.
func (f *fixture) putDeparture(chargerID string, stay time.Duration) {
	item := &wire.PlanningItem{Departure: &wire.Departure{Id: chargerID, ChargerId: chargerID, DepartureUnixMicros: int64(f.readStoreClock().Add(stay)), EnergyWh: 20_000}}
	f.savePlanning(&wire.PlanningOperation{Kind: planning.KindDeparture, Id: chargerID, Item: item})
}

func (f *fixture) savePlanning(operations ...*wire.PlanningOperation) {
	f.saveWrite(&wire.Write{Change: &wire.Write_Planning{Planning: &wire.PlanningBatch{Operations: operations}}})
}

// finishPlan computes the plan that the owner has asked for, and lets the limits settle.
func (f *fixture) finishPlan() {
	f.t.Helper()
	input := f.planInput
	require.NotNil(f.t, input)
	f.planInput = nil
	f.owner.HandlePlan(input, new(roster.Planner).ComputeResult(input))
	f.run(2 * time.Second)
}

func newOrderedFixture(t *testing.T) *fixture {
	f := newFixture(t, slacklessConfig, 40, "a", "b")
	require.Nil(t, f.planInput, "a depot without departures asks for a plan")
	f.putDeparture("a", 8*time.Hour)
	f.putDeparture("b", 3*time.Hour)
	f.run(stepDuration)
	f.finishPlan()
	f.requireLimits(8, 32)
	return f
}

func TestCutDoesNotWaitForAPlan(t *testing.T) {
	f := newOrderedFixture(t)
	f.putDeparture("a", 2*time.Hour)
	f.run(stepDuration)
	f.putCap("safety", 20)
	f.run(3 * stepDuration)
	f.requireLimits(6, 14)
	assert.Equal(t, "order", f.getReport("a").Constraint.PlanReason)

	f.finishPlan()
	f.requireLimits(14, 6)
}

func TestPlanForAVehicleThatHasLeftDoesNotRankTheNext(t *testing.T) {
	f := newOrderedFixture(t)
	f.putDeparture("b", 4*time.Hour)
	f.run(stepDuration)
	f.setDemand("a", 0)
	f.setDemand("a", 32)
	f.finishPlan()
	f.requireLimits(20, 20)
	assert.Empty(t, f.getReport("a").Vehicles)

	f.finishPlan()
	f.requireLimits(8, 32)
}

func TestEditKeepsTheOrderAndIgnoresAPlanFromBeforeIt(t *testing.T) {
	f := newOrderedFixture(t)
	f.putDeparture("a", time.Hour+30*time.Minute)
	f.run(stepDuration)
	outdated := f.planInput
	f.addCharger("0")
	f.depot.Chargers[0].FallbackAmps = 10
	f.putTopology()
	f.run(time.Second)
	f.owner.HandlePlan(outdated, new(roster.Planner).ComputeResult(outdated))
	f.run(time.Second)
	f.requireLimits(0, 10, 30)

	f.finishPlan()
	f.requireLimits(0, 32, 8)
}

func TestPreviewFollowsThePlan(t *testing.T) {
	f := newOrderedFixture(t)
	rule := &wire.Rule{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(38))}
	changes := f.owner.Snapshot(f.now).Preview(&wire.DepotPreview{PutRules: []*wire.Rule{rule}}, nil)
	require.Len(t, changes, 1)
	assert.Equal(t, []any{"a", int32(8), int32(6)}, []any{changes[0].ChargerId, changes[0].OldTargetAmps, changes[0].NewTargetAmps})
}

func TestDeletingAllDeparturesEndsThePlan(t *testing.T) {
	f := newOrderedFixture(t)
	f.savePlanning(&wire.PlanningOperation{Kind: planning.KindDeparture, Id: "a"}, &wire.PlanningOperation{Kind: planning.KindDeparture, Id: "b"})
	f.run(2 * time.Second)
	f.requireLimits(20, 20)
	assert.Nil(t, f.planInput)
	assert.Equal(t, "none", f.owner.GetReadiness().PlanKind)
}

func TestFirstPlanAfterATakeoverHasOnlyTheOrder(t *testing.T) {
	f := newOrderedFixture(t)
	f.takeOver()
	assert.Equal(t, "pending", f.owner.GetReadiness().PlanKind)
	f.run(stepDuration)
	for _, expectedKind := range []string{"order", "full"} {
		f.finishPlan()
		assert.Equal(t, expectedKind, f.owner.GetReadiness().PlanKind)
		f.requireLimits(8, 32)
	}
}
