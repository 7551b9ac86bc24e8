package state_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

func TestLargestTopologyFitsOneMessage(t *testing.T) {
	const maxChargerCount = 1_000_000
	longID := strings.Repeat("x", topology.MaxIDLength)
	depot := newDepot("north", longID)
	depot.Chargers[0].Circuit = longID

	var failure error
	if sizeBytes := maxChargerCount * depot.Chargers[0].SizeVT(); sizeBytes > stream.MaxMessageBytes {
		failure = fmt.Errorf("its %d bytes exceed the limit of %d", sizeBytes, stream.MaxMessageBytes)
	}
	knownbug.ExpectFailure(t, "largest-topology-exceeds-message", "exceed the limit", failure)
}

func TestTotalCountsADrainingChargerOnce(t *testing.T) {
	h := newDuplicateHarness(t)
	h.requireSaved(newRuleWrite("utility", "feeder", nil))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(32)))

	var failure error
	if heldAmps := h.sumHeldAmps(); heldAmps > 32 {
		failure = fmt.Errorf("one charger of 32 A holds %d A", heldAmps)
	}
	knownbug.ExpectFailure(t, "total-multiplies-draining-charger", "holds 64 A", failure)
}

func TestTotalCountsTheLeaseOfADrainingChargerOnce(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("south", "s1", 32, 0, "device")
	h.requireSaved(parseChange("-south; a r:a1; b r:b1; c r:c1"))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(100)))

	var failure error
	if heldAmps := h.sumHeldAmps(); heldAmps > 100 {
		failure = fmt.Errorf("one charger of 32 A holds %d A", heldAmps)
	}
	knownbug.ExpectFailure(t, "total-multiplies-draining-charger", "holds 128 A", failure)
}

func TestTotalAddsItsDepotsByPhase(t *testing.T) {
	h, north, south := newHarness(t), newDepot("north", "n1"), newDepot("south", "s1")
	north.Chargers[0].PhaseMask, south.Chargers[0].PhaseMask = 1, 2
	h.connectController("a", 1)
	h.putDepots(north, south)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	h.settleBudgets(30, 30)

	var failure error
	if amps := *h.getBudget("north").MaxAmps; amps != 30 {
		failure = fmt.Errorf("expected 30 A, got %d A", amps)
	}
	knownbug.ExpectFailure(t, "total-adds-different-phases", "got 15 A", failure)
}

func TestReadingFreesCurrentForAnotherDepotOfATotal(t *testing.T) {
	h := newTotalHarness(t)
	for range 3 {
		h.reportUsage("north", 0, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30, FixedAmps: 30, BaseLoadAmps: 5, MaxBaseLoadAmps: 30})
		h.reportEnforced("south", 32)
	}

	var failure error
	if amps := *h.getBudget("south").MaxAmps; amps != 25 {
		failure = fmt.Errorf("expected 25 A, got %d A", amps)
	}
	knownbug.ExpectFailure(t, "total-reserves-maximum-base-load", "got 0 A", failure)
}

// The site claims an unreachable load of its whole rating, which nothing else confirms.
func TestFalseReportOfASiteStopsNoOtherDepot(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	usage := &wire.BudgetUsage{RuleId: "feeder", Version: h.readTotal().Budgets[0].Version, HeldAmps: 100, FixedAmps: 100}
	h.writeAsSite(&wire.DepotWrite{BudgetReport: &wire.BudgetReport{Demand: &wire.DepotDemand{}, Usages: []*wire.BudgetUsage{usage}}})

	var failure error
	if amps := h.settleSouth(100); amps != 30 {
		failure = fmt.Errorf("expected 30 A, got %d A", amps)
	}
	knownbug.ExpectFailure(t, "stolen-site-misreports-share", "got 0 A", failure)
}

// The site still goes by the shorter time, so the store takes its report for no bound.
func TestLongerSettleTimeAtAnOfflineSiteStopsNoOtherDepot(t *testing.T) {
	h, edited := newSiteTotalHarness(t), newRatedSiteDepot()
	h.divideEqually(newTotal(60))
	h.setOutage(true)
	edited.Chargers[0].SettleSeconds = 20
	h.putDepots(edited)

	var failure error
	if amps := h.settleSouth(100); amps != 30 {
		failure = fmt.Errorf("expected 30 A, got %d A", amps)
	}
	knownbug.ExpectFailure(t, "settle-time-adds-load-to-offline-site", "got 0 A", failure)
}

// North's first vehicle has a floor, so the store does not know which budgets start its second.
func TestFloorBesideMixedMinimumsPausesNoVehicleThatFits(t *testing.T) {
	h, north, south := newTotalHarness(t), newMixedDemand(16, 20), newDemand(0, 2)
	north.FloorAmps, north.MinimumAmps, north.LowestBudgetAmps, south.LowestEnergyStep = 1, 37, 37, 1
	for range 3 {
		h.reportHeldDemand("north", north, 0)
		h.reportHeldDemand("south", south, 0)
	}

	var failure error
	if amps := *h.getBudget("south").MaxAmps; amps != 12 {
		failure = fmt.Errorf("expected 12 A, got %d A", amps)
	}
	knownbug.ExpectFailure(t, "total-wastes-minimums-beside-floor", "expected 12 A", failure)
}
