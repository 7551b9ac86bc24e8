package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newDuplicateHarness has a total of 100 A, and a charger of 32 A that drains in south and may be wired to a, b or c.
func newDuplicateHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	h.writeCeilings("south", "s1", 32, 32, "device")
	h.requireSaved(parseChange("-south; a r:a1; b r:b1; c r:c1"))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(100)))
	return h
}

func (h *harness) sumHeldAmps() (amps int32) {
	for _, budget := range h.readTotal().Budgets {
		amps += budget.SubtractDuplicates(budget.HeldAmps)
	}
	return amps
}

// settleDuplicates gives c all that the total has left.
func (h *harness) settleDuplicates() {
	for range 3 {
		h.reportEnforced("north", 0)
		for index, depotID := range []string{"a", "b", "c"} {
			budget := h.getBudget(depotID)
			h.reportUsage(depotID, []int32{0, 0, 64}[index], &wire.BudgetUsage{Version: budget.Version, HeldAmps: max(*budget.MaxAmps, 32), FixedAmps: 32})
		}
	}
	require.True(h.t, h.readTotal().IsEnforced)
	require.EqualValues(h.t, 32+36, *h.getBudget("c").MaxAmps)
}

func TestTotalCountsOneForeignSlotOfADrainingCharger(t *testing.T) {
	h := newDuplicateHarness(t)
	assert.LessOrEqual(t, h.sumHeldAmps(), int32(100))
	h.settleDuplicates()
	assert.Empty(t, h.state.ListExceededTotalIDs())
}

func TestBudgetFallsInTheUpdateThatFreesAForeignSlot(t *testing.T) {
	for _, remainingAmps := range []int32{0, 10} {
		h := newDuplicateHarness(t)
		h.settleDuplicates()
		h.state = restoreCopy(t, h.state.TakeSnapshot())
		south := h.getDepot("south")

		effects := h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
			DepotId: "south", Epoch: south.epoch, LayoutRevision: south.getLayoutRevision(), Number: south.writeNumber + 1,
			Records: []*wire.ChargerRecord{{LimitCeilingAmps: remainingAmps, FallbackCeilingAmps: remainingAmps}},
		}}})

		var budgetAmps []int32
		for _, update := range effects.GetSessionUpdate(h.controllers["a"].id).Depots {
			if update.DepotId == "c" && update.Assignment != nil {
				budgetAmps = append(budgetAmps, *update.PutRules[0].MaxAmps)
			}
		}
		assert.Equal(t, []int32{36 + remainingAmps}, budgetAmps)
	}
}

func TestAddedForeignSlotFreesNothingThatItsDepotHeld(t *testing.T) {
	h := newDuplicateHarness(t)
	h.requireSaved(newIsolateWrite("s1"))
	h.writeCeilings("north", "n1", 32, 32, "device")
	for range 3 {
		for index, depotID := range []string{"north", "a", "b", "c"} {
			h.reportEnforced(depotID, []int32{32, 0, 0, 68}[index])
		}
	}
	late := &wire.BudgetUsage{Version: h.getBudget("c").Version, HeldAmps: 68}
	h.writeCeilings("c", "c1", 68, 0, "other")

	h.requireSaved(allowLoosening(parseChange("-north; a r:a2; c r:c2")))
	h.reportUsage("c", 68, late)

	budget := h.readTotal().Budgets[2]
	require.EqualValues(t, 32, budget.DuplicateAmps)
	assert.EqualValues(t, 68, budget.SubtractDuplicates(budget.HeldAmps))
}

func TestTotalCountsAForeignSlotForEachVoltageAndDailyWindow(t *testing.T) {
	for name, change := range map[string]func(*wire.Depot, *wire.Rule){
		"voltage": func(depot *wire.Depot, total *wire.Rule) {
			depot.Voltage, total.TotalMaxWatts = 277, new(int32(100_000))
		},
		"window": func(depot *wire.Depot, total *wire.Rule) {
			depot.TimeZone, total.Daily = "Asia/Tokyo", &wire.DailyWindow{Start: "16:00", End: "17:00"}
		},
	} {
		h, depot, total := newDuplicateHarness(t), newDepot("d", "d1"), newTotal(100)
		change(depot, total)
		h.putDepots(depot)
		h.requireSaved(newRuleWrite("utility", "feeder", total))

		var amps []int32
		for _, budget := range h.readTotal().Budgets {
			amps = append(amps, budget.DuplicateAmps)
		}
		assert.Equal(t, []int32{0, 32, 32, 0, 0, 0}, amps, name)
	}
}

func TestForeignSlotHasNoStepBelowItsFallback(t *testing.T) {
	h := newFleetHarness(t)
	steps := []*wire.StepCeiling{{StartUnixMicros: h.now.UnixMicro() + 1}}
	h.writeRecord("south", "s1", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, StepCeilings: steps})

	h.requireSaved(parseChange("-south; a r:a1"))

	assert.Empty(t, h.getDepot("a").getRecord("s1@south").StepCeilings)
}
