package state_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func newTotal(amps int32) *wire.Rule {
	return &wire.Rule{Tier: "utility", Scope: fleetScope, TotalMaxAmps: &amps}
}

// getBudget returns the cap that the depot's owner has for the rule "feeder".
func (h *harness) getBudget(depotID string) *wire.Rule {
	return h.getDepot(depotID).rules[wire.GetBudgetID("feeder")]
}

func (h *harness) requireBudgets(northAmps, southAmps int32) {
	h.t.Helper()
	require.Equal(h.t, []int32{northAmps, southAmps}, []int32{*h.getBudget("north").MaxAmps, *h.getBudget("south").MaxAmps})
}

func (h *harness) readTotal() *wire.TotalStatus {
	return h.state.TakeView(&wire.Read{TokenId: "admin", Query: &wire.Read_RuleId{RuleId: "feeder"}}).Read(func() bool { return false }).Total
}

// reportUsage writes as the depot's owner, and lets the next division pass.
func (h *harness) reportUsage(depotID string, vehicleAmps int32, usage *wire.BudgetUsage) {
	h.reportDemand(depotID, &wire.DepotDemand{VehicleAmps: vehicleAmps}, usage)
}

func (h *harness) reportDemand(depotID string, demand *wire.DepotDemand, usage *wire.BudgetUsage) {
	depot := h.getDepot(depotID)
	usage.RuleId = "feeder"
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: depotID, Epoch: depot.epoch, Number: depot.writeNumber + 1, LayoutRevision: depot.assignment.EditRevision,
		BudgetReport: &wire.BudgetReport{Demand: demand, Usages: []*wire.BudgetUsage{usage}},
	}}})
	h.now = h.now.Add(time.Second)
	h.applyEntry(&wire.Entry{})
}

// reportEnforced reports the depot's present budget as enforced.
func (h *harness) reportEnforced(depotID string, vehicleAmps int32) {
	budget := h.getBudget(depotID)
	h.reportUsage(depotID, vehicleAmps, &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps})
}

// settleBudgets reports until the budgets have followed the demands.
func (h *harness) settleBudgets(northAmps, southAmps int32) {
	for range 3 {
		h.reportEnforced("north", northAmps)
		h.reportEnforced("south", southAmps)
	}
}

// newTotalHarness has a total of 30 A, all of which north holds.
func newTotalHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	require.False(t, h.readTotal().IsEnforced)
	h.settleBudgets(64, 0)
	h.requireBudgets(30, 0)
	require.True(t, h.readTotal().IsEnforced)
	require.False(t, h.state.IsScheduleDue(h.now.Add(time.Hour).UnixMicro()), "a steady total needs no entries")
	return h
}

func TestBudgetRisesOnlyAfterAnotherIsEnforced(t *testing.T) {
	h := newTotalHarness(t)
	h.reportEnforced("south", 32)
	h.requireBudgets(20, 0)
	require.Equal(t, "operator", h.getBudget("north").Tier, "a cut for another depot is not urgent")
	h.reportUsage("north", 64, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 23})
	h.requireBudgets(20, 7)
	h.settleBudgets(64, 32)
	h.requireBudgets(20, 10)
	require.True(t, h.readTotal().IsEnforced)
}

// Neither depot has a vehicle, but a slow charger in south may still draw the whole total.
func TestNewTotalGivesNoSpareCurrentThatAnotherDepotMayHold(t *testing.T) {
	h := newFleetHarness(t)
	for depotID, chargerID := range map[string]string{"north": "n1", "south": "s1"} {
		depot := h.getDepot(depotID)
		record := &wire.ChargerRecord{Index: depot.getRecord(chargerID).Index, Responsive: true, LimitCeilingAmps: 32}
		h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: depotID, Epoch: depot.epoch, LayoutRevision: depot.getLayoutRevision(), Number: 1, Records: []*wire.ChargerRecord{record}}}})
	}
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(32)))
	h.requireBudgets(0, 0)
	h.settleBudgets(0, 0)
	require.Positive(t, *h.getBudget("north").MaxAmps)
}

func TestRemainderAboveTheMinimumsDoesNotDependOnEarlierBudgets(t *testing.T) {
	for _, earlierAmps := range [][2]int32{{64, 0}, {0, 64}} {
		h := newFleetHarness(t)
		h.requireSaved(newRuleWrite("utility", "feeder", newTotal(31)))
		h.settleBudgets(earlierAmps[0], earlierAmps[1])

		h.settleBudgets(64, 64)

		h.requireBudgets(16, 15)
	}
}

func TestLateReportOfTheSameValueReleasesNothing(t *testing.T) {
	h := newTotalHarness(t)
	h.reportEnforced("south", 32)
	late := &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 20}
	h.reportEnforced("south", 0)
	h.requireBudgets(30, 0)
	h.reportEnforced("south", 32)
	h.reportUsage("north", 64, late)
	h.requireBudgets(20, 0)
}

func TestTakeoverKeepsATotalEnforcedButARiseCounts(t *testing.T) {
	h := newTotalHarness(t)
	h.connectController("a", 2)
	h.reportUsage("north", 0, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30, FixedAmps: 38})
	h.requireBudgets(30, 0)
	require.True(t, h.readTotal().IsEnforced)

	h.reportUsage("south", 0, &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 12, FixedAmps: 12, BaseLoadAmps: 12})
	require.False(t, h.readTotal().IsEnforced)
	require.Equal(t, "utility", h.getBudget("north").Tier)
}

func TestJoiningDepotCountsAtItsCeilingsAndALeavingOneFreesItsBudget(t *testing.T) {
	h := newFleetHarness(t)
	rule := newTotal(40)
	rule.Scope = &wire.Scope{Labels: map[string]string{"site": "north"}}
	h.requireSaved(newRuleWrite("utility", "feeder", rule))
	h.reportEnforced("north", 64)
	require.True(t, h.writeCeilings("south", "s1", 32, 6, ""))

	south := newDepot("south", "s1")
	south.Labels = rule.Scope.Labels
	h.putDepots(south)
	h.requireBudgets(8, 32)
	require.False(t, h.readTotal().IsEnforced)

	leave := newTopologyWrite(nil, newDepot("south", "s1"))
	h.requireRefused(leave, wire.Refusal_CODE_CONFLICT, "rule_id")
	h.requireSaved(allowLoosening(leave))
	require.Nil(t, h.getBudget("south"))
	h.reportEnforced("north", 64)
	require.EqualValues(t, 40, *h.getBudget("north").MaxAmps)
}

func TestEditThatAddsLoadWithdrawsATotal(t *testing.T) {
	withBaseLoad := newDepot("south", "s1")
	withBaseLoad.Circuits[0].MaxBaseLoadAmps = 20
	for name, depots := range map[string][]*wire.Depot{
		"base load":   {withBaseLoad},
		"swapped ids": {newDepot("north", "s1"), newDepot("south", "n1", "n2")},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTotalHarness(t)
			require.True(t, h.writeCeilings("north", "n1", 20, 6, ""))
			h.requireSaved(allowLoosening(newTopologyWrite(nil, depots...)))
			require.False(t, h.readTotal().IsEnforced)
			require.EqualValues(t, 20, h.readTotal().Budgets[1].HeldAmps)
		})
	}
}

// newDemand returns the demand of vehicleCount vehicles of 6 A beside fixedAmps.
func newDemand(fixedAmps, vehicleCount int32) *wire.DepotDemand {
	amps := 6 * vehicleCount
	return &wire.DepotDemand{FixedAmps: &fixedAmps, MinimumAmps: amps, VehicleAmps: amps, LowestBudgetAmps: fixedAmps + amps, LowestStartAmps: 6, HighestStartAmps: 6}
}

func TestCurrentThatIsAboutToEndPausesNoVehicleInAnotherDepot(t *testing.T) {
	h := newTotalHarness(t)
	h.settleBudgets(15, 15)
	h.reportDemand("south", newDemand(0, 2), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 15})
	h.reportDemand("north", newDemand(9, 0), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 25, FixedAmps: 25})
	require.EqualValues(t, 12, *h.getBudget("south").MaxAmps)
}

func TestBudgetThatPausesAVehicleSaysWhatWouldFit(t *testing.T) {
	h := newTotalHarness(t)
	h.reportDemand("north", newDemand(0, 2), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30})
	h.reportDemand("south", newDemand(7, 2), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 7, FixedAmps: 7})
	require.False(t, h.getBudget("south").FitsMinimums)
	require.EqualValues(t, 18, h.getBudget("south").AvailableAmps)
}

func TestStoredCeilingOfASilentChargerPausesNoVehicleBeforeItsOwnerReports(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 28, 6, ""))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	h.reportDemand("south", newDemand(0, 1), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 6})
	require.True(t, h.getBudget("south").FitsMinimums)
	h.reportDemand("north", newDemand(28, 0), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 28, FixedAmps: 28})
	require.False(t, h.getBudget("south").FitsMinimums)
}

func TestBudgetThatItsOwnerNeverReportedOnHoldsOnlyTheCeilings(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 6, 6, ""))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	h.requireBudgets(15, 9)
	for range 3 {
		h.reportEnforced("south", 32)
	}
	h.requireBudgets(6, 24)
}

func TestFirstReportAfterAStartCausesADivision(t *testing.T) {
	h := newFleetHarness(t)
	rule, startMicros := newTotal(30), h.now.Add(10*time.Second).UnixMicro()
	rule.StartUnixMicros = &startMicros
	h.requireSaved(newRuleWrite("utility", "feeder", rule))
	// Beside its reading, north needs 12 A instead of 40 A.
	demand := newDemand(28, 2)
	demand.LowestBudgetAmps = 12
	reportFrom := func(fromMicros int64) {
		north := h.readTotal().Budgets[0]
		h.reportDemand("north", demand, &wire.BudgetUsage{Version: north.Version, HeldAmps: 30, FixedAmps: 28, HeldFromUnixMicros: fromMicros})
	}
	for range 12 {
		reportFrom(startMicros)
	}
	require.False(t, h.getBudget("north").FitsMinimums)
	reportFrom(0)
	require.True(t, h.getBudget("north").FitsMinimums)
}

func TestCutLosesItsTierOnceTheTotalHolds(t *testing.T) {
	h := newTotalHarness(t)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(24)))
	h.reportEnforced("south", 32)
	h.requireBudgets(16, 0)
	require.Equal(t, "utility", h.getBudget("north").Tier)
	h.reportUsage("north", 64, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 20})
	require.Equal(t, "operator", h.getBudget("north").Tier)
}

func TestTotalsAreLimitedForEachDepotAndTier(t *testing.T) {
	h := newFleetHarness(t)
	for index := range rulebook.MaxTotalsPerDepot {
		h.requireSaved(newRuleWrite("utility", fmt.Sprint("total", index), newTotal(100)))
	}
	h.requireRefused(newRuleWrite("utility", "feeder", newTotal(100)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")
	h.requireSaved(newRuleWrite("utility", "total0", newTotal(50)))
	safety := newTotal(100)
	safety.Tier = "safety"
	h.requireSaved(newRuleWrite("safety", "feeder", safety))

	safety.Scope = &wire.Scope{Depot: "north"}
	h.requireRefused(newRuleWrite("safety", "feeder", safety), wire.Refusal_CODE_INVALID, "total_max_amps")
}

// BenchmarkDivision lowers and raises one of totalCount totals that each cover 400 depots.
// No owner has reported, so every division reads all records, which is the worst case.
func BenchmarkDivision(b *testing.B) {
	for _, totalCount := range []int{1, rulebook.MaxTotalsPerDepot} {
		b.Run(fmt.Sprint(totalCount), func(b *testing.B) {
			h := newHarness(b)
			var depots []*wire.Depot
			for index := range 400 {
				var chargerIDs []string
				for charger := range 150 {
					chargerIDs = append(chargerIDs, fmt.Sprintf("c%d-%d", index, charger))
				}
				depots = append(depots, newDepot(fmt.Sprint("d", index), chargerIDs...))
			}
			h.putDepots(depots...)
			h.connectController("a", 1)
			for index := range totalCount {
				h.requireSaved(newRuleWrite("utility", []string{"feeder", fmt.Sprint("total", index)}[min(index, 1)], newTotal(400_000)))
			}
			h.controllers["a"].isConnected, h.zones = false, nil
			for amps := int32(0); b.Loop(); amps = 1000 - amps {
				h.requireSaved(newRuleWrite("utility", "feeder", newTotal(300_000+amps)))
			}
		})
	}
}

func TestDepotWithDelayedStepsMayHoldMoreThanWasCounted(t *testing.T) {
	h := newTotalHarness(t)
	depot := h.getDepot("north")
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: "north", Epoch: depot.epoch, Number: depot.writeNumber + 1, LayoutRevision: depot.assignment.EditRevision,
		Records: []*wire.ChargerRecord{{LimitCeilingAmps: 32, StepDelayMs: 60_000}},
	}}})
	h.reportUsage("north", 0, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 38, FixedAmps: 38})
	require.False(t, h.readTotal().IsEnforced)
}

func TestDailyTotalIsSharedOnlyByOverlappingWindows(t *testing.T) {
	// North's window is open. South's local time is 5.5 h earlier, so its window starts at 22:30 in north.
	for end, expectedAmps := range map[string]int32{"18:10": 100, "22:00": 0, "23:00": 0} {
		h := newFleetHarness(t)
		north, south := newDepot("north", "n1", "n2"), newDepot("south", "s1")
		north.TimeZone, north.Circuits[0].MaxBaseLoadAmps, south.Circuits[0].MaxBaseLoadAmps = "Asia/Kolkata", 60, 60
		h.putDepots(north, south)
		rule := newTotal(100)
		rule.Daily = &wire.DailyWindow{Start: "17:00", End: end}
		h.requireSaved(newRuleWrite("utility", "feeder", rule))

		for range 3 {
			budget := h.getBudget("north")
			h.reportUsage("north", 64, &wire.BudgetUsage{Version: budget.Version, HeldAmps: max(*budget.MaxAmps, 60), FixedAmps: 60, MaxBaseLoadAmps: 60})
		}

		require.Equal(t, expectedAmps, *h.getBudget("north").MaxAmps, "window until %s", end)
	}
}

func TestScheduledTotalFollowsDemandBeforeItsChargersStep(t *testing.T) {
	for name, test := range map[string]struct {
		nearSeconds  int32
		startDelay   time.Duration
		expectedAmps int32
	}{
		"distant start":                   {45, 100 * time.Second, 0},
		"early steps":                     {113, 100 * time.Second, 30},
		"start after a change of offsets": {45, 40 * time.Second, 30},
	} {
		h := newFleetHarness(t)
		rule := newTotal(30)
		rule.StartUnixMicros = new(h.now.Add(100 * time.Second).UnixMicro())
		reportedStart := h.now.Add(test.startDelay).UnixMicro()
		h.requireSaved(newRuleWrite("utility", "feeder", rule))
		getBudget := func(depotID string) *wire.Rule { return h.getDepot(depotID).scheduledRules[wire.GetBudgetID("feeder")] }
		for range 3 {
			for index, demand := range []*wire.DepotDemand{{VehicleAmps: 64, NearSeconds: test.nearSeconds}, {FallbackAmps: 30, NearSeconds: 45}} {
				depotID := []string{"north", "south"}[index]
				budget := getBudget(depotID)
				h.reportDemand(depotID, demand, &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps, HeldFromUnixMicros: reportedStart})
			}
		}
		require.Equal(t, test.expectedAmps, *getBudget("north").MaxAmps, name)
	}
}

func TestNewTotalThatDoesNotBindMovesNoMinimum(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(6)))
	reportVehicles := func(northCount int32) {
		for range 3 {
			for index, depotID := range []string{"north", "south"} {
				count := max(northCount, int32(index))
				budget := h.getBudget(depotID)
				h.reportDemand(depotID, newDemand(0, count), &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps})
			}
		}
	}
	reportVehicles(0)
	reportVehicles(1)
	h.requireBudgets(0, 6)

	h.requireSaved(newRuleWrite("utility", "other", newTotal(40)))

	h.requireBudgets(0, 6)
}

func TestTotalIsNotEnforcedAfterAReadingThatAloneExceedsIt(t *testing.T) {
	h := newTotalHarness(t)

	h.requireSaved(newLeftReading("north", 80, 80, 80))

	require.False(t, h.readTotal().IsEnforced)
}

func TestTotalIsNotEnforcedAfterAReadingThatExceedsIt(t *testing.T) {
	h := newTotalHarness(t)

	h.requireSaved(newLeftReading("north", 0, 20, 0))

	require.False(t, h.readTotal().IsEnforced)
	require.False(t, h.readTotal().IsSecured)
	h.reportUsage("north", 64, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30, BaseLoadAmps: 20, MaxBaseLoadAmps: 20})
	require.True(t, h.readTotal().IsEnforced)
}

func TestTotalIsNotEnforcedAfterTwoReadingsThatExceedIt(t *testing.T) {
	for rightAmps, isEnforced := range map[[3]int32]bool{{20, 0, 0}: false, {0, 20, 0}: true} {
		h := newTotalHarness(t)
		h.requireSaved(newLeftReading("north", 20, 0, 0))
		h.reportUsage("north", 64, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30, BaseLoadAmps: 20, MaxBaseLoadAmps: 20})
		reading := newLeftReading("north", rightAmps[:]...)
		reading.GetReading().CircuitId = "right"

		h.requireSaved(reading)

		require.Equal(t, isEnforced, h.readTotal().IsEnforced, "rightAmps %v", rightAmps)
	}
}

func TestFirstDivisionCountsNoMinimumAboveAChargersTarget(t *testing.T) {
	h := newFleetHarness(t)
	for depotID, minAmps := range map[string]int32{"north": 1_000_000, "south": 6} {
		h.writeRecord(depotID, depotID[:1]+"1", &wire.ChargerRecord{
			Responsive: true, LimitCeilingAmps: 16, TargetAmps: 16, DemandMinAmps: minAmps, DemandMaxAmps: max(minAmps, 16),
		})
	}

	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(32)))

	h.requireBudgets(16, 16)
}

func TestDryRunOmitsThePendingDivisionOfAnUnrelatedTotal(t *testing.T) {
	for _, hasOverlap := range []bool{false, true} {
		h := newHarness(t)
		h.connectController("a", 1)
		h.requireSaved(parseChange("north r:n1; south r:s1"))
		for id, depotID := range map[string]string{"feeder": "north", "other": "south"} {
			total := newTotal(30)
			total.Scope = &wire.Scope{Labels: map[string]string{"site": depotID}}
			h.requireSaved(newRuleWrite("utility", id, total))
		}
		if hasOverlap {
			h.requireSaved(newRuleWrite("utility", "grid", newTotal(200)))
		}
		// The budget rises only once its owner has reported.
		raised := newTotal(90)
		raised.Scope = &wire.Scope{Labels: map[string]string{"site": "north"}}
		h.requireSaved(newRuleWrite("utility", "feeder", raised))

		query := &wire.BudgetQuery{Demands: []*wire.DemandPreview{{DepotId: "south", Demand: &wire.DepotDemand{}}}}
		previews := h.state.TakeView(&wire.Read{TokenId: "admin", Query: &wire.Read_Budgets{Budgets: query}}).Read(func() bool { return false }).BudgetPreviews

		require.Equal(t, hasOverlap, len(previews) > 0 && previews[0].DepotId == "north")
	}
}

func TestFirstDivisionPausesNoVehicleForABaseLoadThatAReadingMayFree(t *testing.T) {
	for _, hasReading := range []bool{true, false} {
		h, north := newHarness(t), newDepot("north", "n1")
		north.Circuits[0].MaxBaseLoadAmps = 20
		h.connectController("a", 1)
		h.putDepots(north, newDepot("south", "s1"))
		running := &wire.ChargerRecord{Responsive: true, DemandMaxAmps: 32, TargetAmps: 16, LimitCeilingAmps: 16}
		h.writeRecord("north", "n1", running.CloneVT())
		h.writeRecord("south", "s1", running.CloneVT())
		if hasReading {
			reading := &wire.Reading{DepotId: "north", CircuitId: north.Circuits[0].Id, Amps: []int32{2, 2, 2}}
			h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: reading}})
		}

		h.requireSaved(newRuleWrite("utility", "feeder", newTotal(28)))

		northBudget, southBudget := h.getBudget("north"), h.getBudget("south")
		require.Equal(t, hasReading, northBudget.FitsMinimums && southBudget.FitsMinimums, "hasReading %v", hasReading)
		require.LessOrEqual(t, *northBudget.MaxAmps+*southBudget.MaxAmps, int32(28))
	}
}

func TestFirstDivisionAddsSilentChargersAndVehiclesByPhase(t *testing.T) {
	h, north := newHarness(t), newDepot("north", "n1", "n2")
	north.Chargers[0].PhaseMask, north.Chargers[1].PhaseMask = 1, 2
	h.connectController("a", 1)
	h.putDepots(north, newDepot("south", "s1"))
	h.writeRecord("north", "n1", &wire.ChargerRecord{LimitCeilingAmps: 10, FallbackCeilingAmps: 10})
	h.writeRecord("north", "n2", &wire.ChargerRecord{Responsive: true, DemandMaxAmps: 32, TargetAmps: 16, LimitCeilingAmps: 16})
	h.writeRecord("south", "s1", &wire.ChargerRecord{Responsive: true, DemandMaxAmps: 32, TargetAmps: 16, LimitCeilingAmps: 16, SessionEnergyWh: 9000})
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(16)))
	h.requireBudgets(10, 6)
}

func TestEachDepotIsToldItsBudgetWithoutDeferrals(t *testing.T) {
	h := newTotalHarness(t)
	for range 3 {
		budget := h.getBudget("north")
		h.reportDemand("north", &wire.DepotDemand{Undeferred: &wire.UndeferredDemand{VehicleAmps: 64}}, &wire.BudgetUsage{Version: budget.Version, HeldAmps: *budget.MaxAmps})
		h.reportEnforced("south", 32)
	}
	h.requireBudgets(0, 30)
	require.Equal(t, []int32{20, 10}, []int32{h.getBudget("north").GetUndeferredAmps(), h.getBudget("south").GetUndeferredAmps()})
	require.False(t, h.state.IsScheduleDue(h.now.Add(time.Hour).UnixMicro()))

	h.settleBudgets(64, 32)
	h.requireBudgets(20, 10)
	require.Nil(t, h.getBudget("south").UndeferredAmps)
}

// addOCPPCharger gives depot a charger of 32 A, which counts at that maximum until its setup (O6).
func addOCPPCharger(depot *wire.Depot, isPlanned bool) *wire.Depot {
	charger := topology.Charger{ID: "new", Circuit: "left", MaxAmps: 32, Protocol: topology.ProtocolOCPP, OCPP: &topology.OCPPModel{Trust: topology.TrustLeased}}
	encoded := wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{charger}}).Chargers[0]
	encoded.IsPlanned, depot.Chargers = isPlanned, append(depot.Chargers, encoded)
	return depot
}

func TestEditThatLeavesAnOCPPChargerWithoutASetupWithdrawsATotal(t *testing.T) {
	for name, test := range map[string]struct {
		prepare    func(h *harness)
		isEnforced bool
	}{
		"new charger": {func(*harness) {}, false},
		"end of planning": {func(h *harness) {
			h.requireSaved(allowLoosening(newTopologyWrite(nil, addOCPPCharger(newDepot("south", "s1"), true))))
			require.True(h.t, h.readTotal().IsEnforced)
		}, false},
		"version 5": {(*harness).downgradeToVersion5, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTotalHarness(t)
			south := h.getDepot("south")
			h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
				DepotId: "south", Epoch: south.epoch, Number: south.writeNumber + 1, LayoutRevision: south.getLayoutRevision(), SumCeilings: []int32{0, 0, 0},
			}}})
			test.prepare(h)
			h.requireSaved(newTopologyWrite(nil, addOCPPCharger(newDepot("south", "s1"), false)))
			require.Equal(t, test.isEnforced, h.readTotal().IsEnforced)
		})
	}
}

// newOverloadedTotalHarness has an OCPP charger in each depot that counts at 64 A, and raises a total from 10 A to 50 A. Only north has a vehicle.
func newOverloadedTotalHarness(t *testing.T, trust string) *harness {
	h := newFleetHarness(t)
	vehicleCounts := map[string]int32{"north": 1}
	for _, id := range []string{"north", "south"} {
		depot := addOCPPCharger(newDepot(id), false)
		depot.Chargers[0].Id, depot.Chargers[0].Ocpp.Trust, depot.Chargers[0].HardwareMaxAmps = id+"-bus", trust, 64
		h.requireSaved(allowLoosening(newTopologyWrite(nil, depot)))
		require.True(t, h.writeCeilings(id, id+"-bus", 64, 64, ""))
	}
	for _, totalAmps := range []int32{10, 50} {
		h.requireSaved(newRuleWrite("utility", "feeder", newTotal(totalAmps)))
		for _, id := range []string{"north", "south", "north", "south"} {
			h.reportDemand(id, newDemand(64, vehicleCounts[id]), &wire.BudgetUsage{Version: h.getBudget(id).Version, HeldAmps: 64, FixedAmps: 64})
		}
	}
	require.False(t, h.readTotal().IsEnforced)
	return h
}

func TestExceededTotalRaisesABudgetOnlyWithinTheLoadOfUncontrolledChargers(t *testing.T) {
	newOverloadedTotalHarness(t, "uncontrolled").requireBudgets(25, 25)
	newOverloadedTotalHarness(t, "leased").requireBudgets(5, 5)
}

func TestBudgetsAboveUncontrolledChargersFollowTheirVehicles(t *testing.T) {
	var failure error
	if amps := *newOverloadedTotalHarness(t, "uncontrolled").getBudget("south").MaxAmps; amps >= 25 {
		failure = fmt.Errorf("the depot without vehicles has %d A of 50 A", amps)
	}
	knownbug.ExpectFailure(t, t.Name(), "the depot without vehicles", failure)
}
