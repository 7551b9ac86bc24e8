package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func newMixedDemand(minimums ...int32) *wire.DepotDemand {
	demand := &wire.DepotDemand{FixedAmps: new(int32(0)), AdmissionOrder: &wire.AdmissionOrder{FixedAmps: []int32{0}}}
	for _, amps := range minimums {
		demand.AddVehicle(amps, 0)
		demand.AdmissionOrder.AddVehicle(amps, 1)
		demand.MinimumAmps += amps
	}
	demand.VehicleAmps, demand.LowestBudgetAmps = demand.MinimumAmps, demand.MinimumAmps
	return demand
}

func (h *harness) reportHeldDemand(depotID string, demand *wire.DepotDemand, heldAmps int32) {
	h.reportDemand(depotID, demand, &wire.BudgetUsage{Version: h.getBudget(depotID).Version, HeldAmps: heldAmps})
}

func TestBudgetsEndAtTheMinimumsOfTheirVehicles(t *testing.T) {
	for name, north := range map[string]*wire.DepotDemand{"mixed": newMixedDemand(16, 20), "equal": newMixedDemand(16, 16)} {
		h, south := newTotalHarness(t), newDemand(0, 2)
		south.LowestEnergyStep = 1
		for range 3 {
			h.reportHeldDemand("north", north, 0)
			h.reportHeldDemand("south", south, 0)
		}
		assert.Equal(t, []int32{18, 12}, []int32{*h.getBudget("north").MaxAmps, *h.getBudget("south").MaxAmps}, name)
	}
}

func TestRisingBudgetKeepsTheVehiclesOfItsShare(t *testing.T) {
	h := newTotalHarness(t)
	h.reportHeldDemand("north", newDemand(0, 4), 30)
	h.reportHeldDemand("south", newDemand(0, 4), 24)

	south := h.getBudget("south")
	require.False(t, south.FitsMinimums)
	assert.Zero(t, *south.MaxAmps)
	assert.EqualValues(t, 12, south.KeptAmps)

	for range 2 {
		h.reportHeldDemand("north", newDemand(0, 4), 0)
		h.reportHeldDemand("south", newDemand(0, 4), 12)
	}
	h.requireBudgets(18, 12)
	assert.Zero(t, h.getBudget("south").KeptAmps)
}

// The worst-case base loads of 19 A and 12 A exceed the total of 30 A, so south's budget stays 1 A below its share.
func TestBudgetBesideExcessiveBaseLoadsKeepsNoVehicles(t *testing.T) {
	h, north, south := newTotalHarness(t), newDemand(19, 1), newDemand(12, 2)
	north.LowestBudgetAmps, north.LowestEnergyStep, north.MinimumAmps, south.LowestBudgetAmps = 15, 1, 0, 12
	for range 3 {
		h.reportDemand("north", north, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 19, FixedAmps: 19, MaxBaseLoadAmps: 19})
		h.reportDemand("south", south, &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 12, FixedAmps: 12, MaxBaseLoadAmps: 12})
	}
	h.requireBudgets(0, 11)
	assert.Zero(t, h.getBudget("south").KeptAmps)
}
