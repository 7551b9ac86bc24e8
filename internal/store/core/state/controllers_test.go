package state_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newFleet has chargerCounts[index%len(chargerCounts)] chargers in depot index.
func newFleet(depotCount int, chargerCounts ...int) []*wire.Depot {
	var depots []*wire.Depot
	for index := range depotCount {
		var chargerIDs []string
		for number := range chargerCounts[index%len(chargerCounts)] {
			chargerIDs = append(chargerIDs, fmt.Sprintf("depot-%03d-%03d", index, number))
		}
		depots = append(depots, newDepot(fmt.Sprintf("depot-%03d", index), chargerIDs...))
	}
	return depots
}

func (v *controllerView) countChargers() (count int) {
	for _, depot := range v.depots {
		count += len(depot.assignment.Records)
	}
	return count
}

func TestNewControllerTakesItsShare(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(60, 30, 2, 13)...)
	a, b := h.connectController("a", 1), h.connectController("b", 1)
	assert.InDelta(t, 450, a.countChargers(), 15)
	depotsOfA, depotsOfB := maps.Clone(a.depots), maps.Clone(b.depots)

	c := h.connectController("c", 1)

	for _, view := range []*controllerView{a, b, c} {
		assert.InDelta(t, 300, view.countChargers(), 30)
	}
	assert.Subset(t, depotsOfA, a.depots, "the depots that stay keep their epochs")
	assert.Subset(t, depotsOfB, b.depots)

	h.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, c.id)
	assert.Empty(t, c.depots)
	assert.Equal(t, 900, a.countChargers()+b.countChargers())
	assert.InDelta(t, 450, a.countChargers(), 30)
}

func TestDrainWaitsForAnotherController(t *testing.T) {
	h := newFleetHarness(t)
	a, north := h.controllers["a"], h.getDepot("north")
	h.applyCommand(wire.ControllerCommand_ACTION_DRAIN, a.id)
	assert.Same(t, north, a.depots["north"])

	assert.Len(t, h.connectController("b", 1).depots, 2)
	assert.Empty(t, a.depots)
}

func TestEndOfADrainReturnsAShareOfTheDepots(t *testing.T) {
	h := newFleetHarness(t)
	a := h.controllers["a"]
	h.connectController("b", 1)
	h.applyCommand(wire.ControllerCommand_ACTION_DRAIN, a.id)
	assert.Empty(t, a.depots)

	h.applyCommand(wire.ControllerCommand_ACTION_RESUME, a.id)
	assert.Len(t, a.depots, 1)
}

func TestResumeKeepsEpochsAndNewIncarnationDoesNot(t *testing.T) {
	h := newFleetHarness(t)
	north, firstID := h.getDepot("north"), h.controllers["a"].id
	h.controllers["a"].isConnected = false
	h.requireSaved(newRuleWrite("safety", "cut", newRule("safety", northScope)))

	h.connectController("a", 1)
	assert.Same(t, north, h.getDepot("north"))
	assert.Equal(t, []string{"cut"}, north.listRuleIDs())

	h.connectController("a", 2)
	h.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, firstID)
	assert.Greater(t, h.getDepot("north").epoch, north.revision)
	assert.Nil(t, h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: "a", Incarnation: 1}))
}

func TestStartGenerationAssumesTheWorst(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 10, 8, "device-1")
	backup := h.state.TakeSnapshot()
	h.requireSaved(newRuleWrite("safety", "lost", newRule("safety", northScope)))

	h.state = restoreCopy(t, backup)
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	assert.Empty(t, h.state.ListControllers())
	h.connectController("a", 1)

	north := h.getDepot("north")
	assert.Greater(t, north.epoch, uint64(h.now.UnixMicro()))
	assert.Empty(t, north.rules)
	for chargerID, expected := range map[string][]int32{"n1": {32, 8}, "n2": {32, 6}} {
		record := north.getRecord(chargerID)
		assert.Equal(t, expected, []int32{record.LimitCeilingAmps, record.FallbackCeilingAmps})
	}

	for _, unixMicros := range []int64{0, h.now.UnixMicro(), 1 << 53} {
		assert.ErrorContains(t, h.state.StartGeneration(unixMicros, newToken("recovery", "admin")), "correct the clock")
	}
	assert.Equal(t, north.epoch, h.state.GetRevision())
}

func TestRepeatedRestoresNeverReuseEpochs(t *testing.T) {
	h := newFleetHarness(t)
	unixMicros := h.now.UnixMicro()
	require.NoError(t, h.state.StartGeneration(unixMicros, newToken("recovery", "admin")))
	backup := h.state.TakeSnapshot()
	for range 2 {
		lostRevision := h.state.GetRevision()
		unixMicros += 60_000_000
		h.state = restoreCopy(t, backup)
		require.NoError(t, h.state.StartGeneration(unixMicros, newToken("recovery", "admin")))
		assert.Greater(t, h.state.GetRevision(), lostRevision)
	}
}

func TestBalancingInStepsEndsLikeOneInFull(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(60, 30, 2, 13)...)
	a, b := h.connectController("a", 1), h.connectController("b", 1)
	h.applyCommand(wire.ControllerCommand_ACTION_DRAIN, b.id)
	applyStep := func(action wire.ControllerCommand_Action) {
		previousCount := b.countChargers()
		h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{
			{Action: action, Name: b.id.Name, Incarnation: b.id.Incarnation, MaxMovedChargerCount: 100},
		}})
		require.Greater(t, b.countChargers(), previousCount)
		require.Less(t, b.countChargers(), previousCount+100+30)
	}
	applyStep(wire.ControllerCommand_ACTION_RESUME)
	for h.state.CanBalance() {
		applyStep(wire.ControllerCommand_ACTION_BALANCE)
	}
	assert.InDelta(t, 450, a.countChargers(), 15)
	assert.Equal(t, 900, a.countChargers()+b.countChargers())
}

func TestHandOverMovesDepotsInStepsAndNeedsASuccessor(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(60, 30, 2, 13)...)
	a := h.connectController("a", 1)
	applyStep := func() (movedCount int) {
		previousCount := a.countChargers()
		h.applyEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{
			{Action: wire.ControllerCommand_ACTION_HAND_OVER, Name: a.id.Name, Incarnation: a.id.Incarnation, MaxMovedChargerCount: 100},
		}})
		return previousCount - a.countChargers()
	}
	require.Zero(t, applyStep())

	b := h.connectController("b", 1)
	for a.countChargers() > 0 {
		movedCount := applyStep()
		require.Positive(t, movedCount)
		require.Less(t, movedCount, 100+30)
	}
	assert.Equal(t, 900, b.countChargers())
}

func TestLargeTakeoverAssignsEveryDepot(t *testing.T) {
	h := newHarness(t)
	h.putDepots(newFleet(90, 30)...)
	a, b := h.connectController("a", 1), h.connectController("b", 1)
	h.applyCommand(wire.ControllerCommand_ACTION_EXPIRE, a.id)
	assert.Equal(t, 2700, b.countChargers())
}

func TestACompleteUpdateRepeatsWhatABrokenStreamLeftIncomplete(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "cap", newRule("utility", northScope)))
	findNorth := func(depotRevisions map[string]uint64) *wire.DepotUpdate {
		open := &wire.SessionOpen{Name: "a", Incarnation: 1, Revision: version, DepotRevisions: depotRevisions}
		depots := h.state.BuildCompleteUpdate(open).Depots
		return depots[slices.IndexFunc(depots, func(update *wire.DepotUpdate) bool { return update.DepotId == "north" })]
	}
	assert.Empty(t, findNorth(nil).PutRules)
	assert.Len(t, findNorth(map[string]uint64{"north": version - 1}).PutRules, 1)
	assert.Nil(t, findNorth(map[string]uint64{"north": version - 1}).Assignment)
	assert.NotNil(t, findNorth(map[string]uint64{"north": 0}).Assignment)
}

func TestAnAssignmentNamesItsLatestSafetyRule(t *testing.T) {
	h := newHarness(t)
	depots := newFleet(1, 2)
	h.putDepots(depots...)
	putCap := func(id, tier string) uint64 {
		h.requireSaved(newRuleWrite(tier, id, &wire.Rule{Tier: tier, Scope: &wire.Scope{Depot: depots[0].Id}, MaxAmps: new(int32(10))}))
		return h.state.GetRevision()
	}
	putCap("z", "safety")
	expectedVersion := putCap("a", "safety")
	putCap("m", "utility")
	h.connectController("a", 1)
	assert.Equal(t, expectedVersion, h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: "a", Incarnation: 1}).Depots[0].LatestSafetyVersion)
}
