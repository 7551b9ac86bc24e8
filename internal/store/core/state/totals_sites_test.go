package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// siteTotalHarness has delegated north to a site. Its four chargers of 32 A share a rating of 100 A and an offline limit of 50 A.
type siteTotalHarness struct {
	*harness
	epoch, writeNumber uint64
}

func newRatedSiteDepot() *wire.Depot {
	depot := newDepot("north", "n1", "n2", "n3", "n4")
	depot.HasSite, depot.OfflinePercent, depot.Circuits[0].RatingAmps = true, new(int32(50)), 100
	return depot
}

func newSiteTotalHarness(t *testing.T) *siteTotalHarness {
	return newSiteTotalHarnessWith(t, newRatedSiteDepot())
}

func newSiteTotalHarnessWith(t *testing.T, north *wire.Depot) *siteTotalHarness {
	h := &siteTotalHarness{harness: newFleetHarness(t)}
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north)))
	h.registerSite(1, "first")
	h.epoch = h.getStoredNorth().Epoch
	write := &wire.DepotWrite{SumCeilings: []int32{100, 100, 0}}
	for index := range uint32(4) {
		write.Records = append(write.Records, &wire.ChargerRecord{Index: index, IsDelegated: true, Responsive: true, LimitCeilingAmps: 32, FallbackCeilingAmps: 6})
	}
	h.writeAsSite(write)
	return h
}

func (h *siteTotalHarness) writeAsSite(write *wire.DepotWrite) {
	h.writeNumber++
	write.DepotId, write.Epoch, write.Number, write.LayoutRevision = "north", h.epoch, h.writeNumber, h.getStoredNorth().EditRevision
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{write}})
	h.advanceTime(time.Second)
}

// advanceTime applies an entry only if the state asks for one, as the leader does.
func (h *siteTotalHarness) advanceTime(duration time.Duration) {
	if h.now = h.now.Add(duration); h.state.IsScheduleDue(h.now.UnixMicro()) {
		h.applyEntry(&wire.Entry{})
	}
}

func (h *siteTotalHarness) reportSite(heldAmps int32) {
	usage := &wire.BudgetUsage{RuleId: "feeder", Version: h.readTotal().Budgets[0].Version, HeldAmps: heldAmps}
	h.writeAsSite(&wire.DepotWrite{BudgetReport: &wire.BudgetReport{Demand: &wire.DepotDemand{VehicleAmps: 100}, Usages: []*wire.BudgetUsage{usage}}})
}

// divideEqually saves total, of which both depots ask for more than half.
func (h *siteTotalHarness) divideEqually(total *wire.Rule) {
	h.requireSaved(newRuleWrite("utility", "feeder", total))
	for range 3 {
		h.reportSite(h.readTotal().Budgets[0].Amps)
		h.reportEnforced("south", 100)
	}
	require.Equal(h.t, *total.TotalMaxAmps/2, h.readTotal().Budgets[0].Amps)
	require.True(h.t, h.readTotal().IsEnforced)
}

func (h *siteTotalHarness) setOutage(isOffline bool) {
	contact := &wire.SiteContact{DepotId: "north", Epoch: h.epoch}
	if isOffline {
		contact.Outage = &wire.SiteOutage{SinceUnixMicros: h.now.UnixMicro()}
	}
	h.applyEntry(&wire.Entry{SiteContacts: []*wire.SiteContact{contact}})
	h.advanceTime(time.Second)
}

// settleSouth returns the budget that south reaches if its vehicles accept vehicleAmps.
func (h *siteTotalHarness) settleSouth(vehicleAmps int32) int32 {
	for range 3 {
		h.reportEnforced("south", vehicleAmps)
	}
	return *h.getBudget("south").MaxAmps
}

func (h *siteTotalHarness) newEndingTotal(duration time.Duration) *wire.Rule {
	total := newTotal(60)
	total.EndUnixMicros = new(h.now.Add(duration).UnixMicro())
	return total
}

func TestLoweredTotalCutsTheReachableDepotFurther(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.setOutage(true)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(40)))
	assert.EqualValues(t, 10, h.settleSouth(100))
}

func TestOfflineSiteGetsNoFreedCurrent(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.setOutage(true)
	h.settleSouth(0)
	assert.EqualValues(t, 30, h.settleSouth(100))
}

func TestOfflineSiteProvesNoTotalUntilItReportsAgain(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.setOutage(true)
	assert.False(t, h.readTotal().IsEnforced)
	h.setOutage(false)
	assert.False(t, h.readTotal().IsEnforced)
	h.reportSite(30)
	assert.True(t, h.readTotal().IsEnforced)
}

func TestNewTotalCountsAnOfflineSiteAtItsRatingAndThenAtItsOfflineLimit(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.setOutage(true)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(120)))
	assert.EqualValues(t, 20, h.settleSouth(100))
	h.advanceTime(time.Minute)
	assert.EqualValues(t, 70, h.settleSouth(100))
}

func TestOfflineSiteCountsAtTheLimitsOfItsLastWrite(t *testing.T) {
	for isHeard, expectedAmps := range map[bool]int32{false: 70, true: 90} {
		h := newSiteTotalHarness(t)
		lowered := newRatedSiteDepot()
		lowered.OfflinePercent = new(int32(30))
		if h.putDepots(lowered); isHeard {
			h.writeAsSite(&wire.DepotWrite{})
		}
		h.setOutage(true)
		h.state = restoreCopy(t, h.state.TakeSnapshot())
		h.advanceTime(time.Minute)
		h.requireSaved(newRuleWrite("utility", "feeder", newTotal(120)))
		assert.Equal(t, expectedAmps, h.settleSouth(100), "the site has heard of the edit: %t", isHeard)
	}
}

func TestExtendedTotalKeepsItsDivisionUntilAnOfflineSiteEndsItsBudget(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(h.newEndingTotal(time.Hour))
	h.setOutage(true)
	h.requireSaved(newRuleWrite("utility", "feeder", h.newEndingTotal(2*time.Hour)))
	h.requireSaved(newRuleWrite("utility", "feeder", h.newEndingTotal(3*time.Hour)))
	assert.EqualValues(t, 30, h.settleSouth(100))
	h.advanceTime(58 * time.Minute)
	assert.EqualValues(t, 30, h.settleSouth(100))
	h.advanceTime(70 * time.Second)
	assert.EqualValues(t, 10, *h.getBudget("south").MaxAmps)
}

func TestExtendedTotalRaisesNoBudgetOfAnOnlineSite(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.requireSaved(newRuleWrite("utility", "feeder", h.newEndingTotal(time.Hour)))
	for range 3 {
		h.reportUsage("south", 100, &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 60})
		h.reportSite(0)
	}
	before := h.readTotal().Budgets[0].Amps
	h.requireSaved(newRuleWrite("utility", "feeder", h.newEndingTotal(2*time.Hour)))
	assert.Equal(t, []int32{0, 0}, []int32{before, h.readTotal().Budgets[0].Amps})
}

func TestOfflineSiteKeepsItsBudgetInTheNextDailyWindow(t *testing.T) {
	h := newSiteTotalHarness(t)
	total := newTotal(60)
	total.Daily = &wire.DailyWindow{Start: "11:00", End: "13:00"}
	h.divideEqually(total)
	h.setOutage(true)
	h.advanceTime(2 * time.Hour)
	h.advanceTime(22 * time.Hour)
	assert.EqualValues(t, 30, h.settleSouth(100))
}

func TestEditOfAnOfflineSiteAddsOnlyItsOwnLoad(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.setOutage(true)
	edited := newRatedSiteDepot()
	edited.Circuits[0].MaxBaseLoadAmps = 5
	h.putDepots(edited)
	assert.EqualValues(t, 25, h.settleSouth(100))
}

func TestOCPPChargerThatIsAddedAtAnOfflineSiteCountsOnceAtItsMaximum(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(80))
	h.setOutage(true)
	for _, label := range []string{"first", "second"} {
		edited := addOCPPCharger(newRatedSiteDepot(), false)
		edited.Labels["edit"] = label
		h.putDepots(edited)
		assert.EqualValues(t, 80-40-32, h.settleSouth(100), label)
	}
}

// An OCPP charger without a setup counts at its hardware maximum, which may be above its max_amps (D12).
func TestReportOfASiteMayHaveTheHardwareMaximum(t *testing.T) {
	h := newSiteTotalHarness(t)
	depot := newRatedSiteDepot().Decode()
	depot.Chargers = append(depot.Chargers, topology.Charger{ID: "dc", Circuit: "left", MaxAmps: 16, HardwareMaxAmps: 125, Protocol: topology.ProtocolOCPP, OCPP: &topology.OCPPModel{Trust: topology.TrustAcknowledged}})
	h.putDepots(wire.EncodeDepot(&depot))
	h.writeAsSite(&wire.DepotWrite{Records: []*wire.ChargerRecord{{Index: 4, IsDelegated: true, LimitCeilingAmps: 125, FallbackCeilingAmps: 125}}})
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(300)))
	for range 2 {
		h.reportSite(125)
		h.settleSouth(100)
	}
	assert.True(t, h.readTotal().IsEnforced)
}

// A store of v0.5.0 must reach the same state from these entries.
func TestSiteBudgetsAreUnchangedBeforeVersion6(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.downgradeToVersion5()
	expected := h.readTotal()
	h.writeAsSite(&wire.DepotWrite{BudgetReport: &wire.BudgetReport{IsWithdrawal: true, Demand: &wire.DepotDemand{VehicleAmps: 100}}})
	h.setOutage(true)
	assert.True(t, expected.EqualVT(h.readTotal()), "%v", h.readTotal())

	h.reportSite(128)
	assert.EqualValues(t, 100, h.readTotal().Budgets[0].HeldAmps)
	edited := newRatedSiteDepot()
	edited.Circuits[0].MaxBaseLoadAmps = 5
	h.putDepots(edited)
	assert.Nil(t, h.readTotal().Budgets[0].OutdatedReport)
	assert.Nil(t, h.getStoredNorth().Delegation.EarlierBounds)
	assert.EqualValues(t, state.Version5, h.state.GetClusterVersion())
}

func TestOwnerLearnsThatItsDepotHasASite(t *testing.T) {
	h := newFleetHarness(t)
	h.putSiteDepot("", "n1", "n2")
	assert.True(t, h.getDepot("north").assignment.Depot.HasSite)
}

// The chargers never answer, so the site's successor counts each at its max_amps.
func TestClosedSiteHoldsNoMoreThanItsRating(t *testing.T) {
	for _, test := range []struct{ isTotalNew, removesSite bool }{{false, false}, {true, false}, {false, true}, {true, true}} {
		h := newSiteTotalHarness(t)
		if !test.isTotalNew {
			h.divideEqually(newTotal(120))
		}
		h.requireSaved(newCloseSiteWrite("north"))
		if test.removesSite {
			depot := newRatedSiteDepot()
			depot.HasSite = false
			h.putDepots(depot)
		}
		h.requireSaved(newRuleWrite("utility", "feeder", newTotal(120)))
		reportCeilings := func() {
			h.reportDemand("north", &wire.DepotDemand{FixedAmps: new(int32(128))}, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 128, FixedAmps: 128, IsEstimate: true})
		}
		for range 3 {
			reportCeilings()
			h.settleSouth(100)
		}
		assert.EqualValues(t, 20, *h.getBudget("south").MaxAmps)
		h.settleSouth(0)
		for range 3 {
			reportCeilings()
		}
		assert.EqualValues(t, 20, h.settleSouth(100), "after south has had spare current")
		assert.False(t, h.readTotal().IsEnforced)
	}
}

// The site's budget caps its root, whatever the circuits below it are.
func TestRewiringAtAnOfflineSiteAddsLoadOnlyOnOtherPhases(t *testing.T) {
	for name, test := range map[string]struct {
		edit         func(*wire.Depot)
		expectedAmps int32
	}{
		"renamed panel": {func(depot *wire.Depot) {
			depot.Circuits[1].Id = "panel"
			for _, charger := range depot.Chargers {
				charger.Circuit = "panel"
			}
		}, 30},
		"renamed root": {func(depot *wire.Depot) {
			depot.Circuits[0].Id, depot.Circuits[1].Parent, depot.Circuits[2].Parent = "main", "main", "main"
		}, 30},
		"moved charger":    {func(depot *wire.Depot) { depot.Chargers[0].Circuit = "right" }, 30},
		"rephased charger": {func(depot *wire.Depot) { depot.Chargers[0].PhaseMask = 2 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			depot := newRatedSiteDepot()
			depot.Chargers[0].PhaseMask = 1
			h := newSiteTotalHarnessWith(t, depot.CloneVT())
			h.divideEqually(newTotal(60))
			h.setOutage(true)
			test.edit(depot)
			h.requireSaved(allowLoosening(newTopologyWrite(nil, depot)))
			assert.Equal(t, test.expectedAmps, h.settleSouth(100))
			assert.False(t, h.readTotal().IsEnforced)
		})
	}
}

// divideDistantTotal saves a total that starts in an hour. Each depot reports the given DepotDemand.FallbackAmps.
func (h *siteTotalHarness) divideDistantTotal(totalAmps, siteAmps, southAmps int32) {
	total := newTotal(totalAmps)
	total.StartUnixMicros = new(h.now.Add(time.Hour).UnixMicro())
	h.requireSaved(newRuleWrite("utility", "feeder", total))
	newUsage := func(index int) *wire.BudgetUsage {
		budget := h.readTotal().Budgets[index]
		return &wire.BudgetUsage{RuleId: "feeder", Version: budget.Version, HeldAmps: budget.Amps, HeldFromUnixMicros: *total.StartUnixMicros}
	}
	for range 4 {
		h.writeAsSite(&wire.DepotWrite{BudgetReport: &wire.BudgetReport{Demand: &wire.DepotDemand{FallbackAmps: siteAmps}, Usages: []*wire.BudgetUsage{newUsage(0)}}})
		h.reportDemand("south", &wire.DepotDemand{FallbackAmps: southAmps}, newUsage(1))
	}
}

// The configured fallbacks are 24 A in north and 6 A in south. North reports an offline limit of 100 A.
func TestSiteHoldsAnEqualPartOfADistantTotal(t *testing.T) {
	for name, test := range map[string]struct{ totalAmps, southRatingAmps, southReportedAmps, expectedAmps int32 }{
		"equal part beside the fallbacks": {90, 2000, 6, 54},
		"large offline limit in south":    {90, 2000, 2000, 54},
		"low rating in south":             {90, 16, 6, 74},
		"no room for the fallbacks":       {15, 2000, 6, 12},
	} {
		t.Run(name, func(t *testing.T) {
			h, south := newSiteTotalHarness(t), newDepot("south", "s1")
			south.Circuits[0].RatingAmps = test.southRatingAmps
			h.putDepots(south)
			h.divideDistantTotal(test.totalAmps, 100, test.southReportedAmps)
			assert.Equal(t, test.expectedAmps, h.readTotal().Budgets[0].Amps)
			h.setOutage(true)
			h.advanceTime(time.Hour)
			assert.Equal(t, test.totalAmps-test.expectedAmps, h.settleSouth(100))
		})
	}
}

// A store of v0.5.0 divides in proportion to the reported fallbacks.
func TestDistantTotalIsUnchangedBeforeVersion6(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.downgradeToVersion5()
	h.divideDistantTotal(90, 100, 0)
	assert.EqualValues(t, 90, h.readTotal().Budgets[0].Amps)
}

func TestLoweredRatingFreesNothingThatASiteStillHolds(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	depot := newRatedSiteDepot()
	depot.Circuits[0].RatingAmps, depot.OfflinePercent = 25, new(int32(100))
	h.requireSaved(allowLoosening(newTopologyWrite(nil, depot.CloneVT())))
	usage := &wire.BudgetUsage{RuleId: "feeder", Version: h.readTotal().Budgets[0].Version, HeldAmps: 30}
	h.writeAsSite(&wire.DepotWrite{BudgetReport: &wire.BudgetReport{Demand: &wire.DepotDemand{VehicleAmps: 25}, Usages: []*wire.BudgetUsage{usage}}})
	require.Less(t, h.readTotal().Budgets[0].Amps, int32(25))
	depot.Chargers[0].Circuit = "right"
	h.requireSaved(allowLoosening(newTopologyWrite(nil, depot)))
	assert.EqualValues(t, 30, h.settleSouth(100))
}

func TestOtherDepotMakesRoomForASiteThatHasMissedAStepBack(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(h.newEndingTotal(time.Hour))
	h.setOutage(true)
	h.correctClock(-20 * time.Minute)
	h.advanceTime(58 * time.Minute)
	assert.EqualValues(t, 30, h.settleSouth(100))
	h.advanceTime(70 * time.Second)
	assert.EqualValues(t, 10, *h.getBudget("south").MaxAmps, "the site ends its budget 20 minutes before the store")
	h.setOutage(false)
	h.divideEqually(h.newEndingTotal(time.Hour))
}
