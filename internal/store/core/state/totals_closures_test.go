package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// reportAfterClosure reports a silent charger of north that counts at 32 A, of which estimatedAmps are unconfirmed, and south's four vehicles.
func (h *siteTotalHarness) reportAfterClosure(estimatedAmps int32) {
	north := newDemand(32, 2)
	north.EstimatedAmps = estimatedAmps
	for range 2 {
		h.reportDemand("north", north, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 44, FixedAmps: 32})
		h.reportDemand("south", newDemand(0, 4), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 24})
	}
}

func newClosedSiteHarness(t *testing.T) *siteTotalHarness {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: "north"}})
	h.reportAfterClosure(26)
	return h
}

func TestCeilingsOfAClosedSitePauseNoVehicleAndProveNoTotal(t *testing.T) {
	h := newClosedSiteHarness(t)
	assert.True(t, h.getBudget("north").FitsMinimums)
	assert.True(t, h.getBudget("south").FitsMinimums)
	assert.False(t, h.readTotal().IsEnforced)
}

// No report has shown that such a total holds, so the reachable chargers make room for all that the silent one may draw.
func TestTotalThatIsNewerThanAClosureCountsItsCeilings(t *testing.T) {
	for _, ruleID := range []string{"feeder", "second"} {
		h := newClosedSiteHarness(t)
		h.requireSaved(newRuleWrite("utility", ruleID, newTotal(61)))
		h.reportAfterClosure(26)
		south := h.getDepot("south").rules[wire.GetBudgetID(ruleID)]
		assert.False(t, south.FitsMinimums, ruleID)
		assert.LessOrEqual(t, max(*south.MaxAmps, south.KeptAmps), int32(61-32), ruleID)
	}
}

func TestClosureExcusesNothingUnderATotalThatHasNotHeld(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(60))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(56)))
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: "north"}})
	h.reportAfterClosure(26)
	assert.False(t, h.getBudget("south").FitsMinimums)
}

func TestConfirmedLimitAfterAClosurePausesVehicles(t *testing.T) {
	h := newClosedSiteHarness(t)
	for _, id := range []string{"n1", "n2", "n3", "n4"} {
		h.writeCeilings("north", id, 32, 6, "device-"+id)
	}
	h.reportAfterClosure(0)
	require.Nil(t, h.readTotal().Budgets[0].ClosedSiteAmps)
	assert.False(t, h.getBudget("south").FitsMinimums)
}

func TestOutageCountsTheChargersThatIgnoreTheirLimits(t *testing.T) {
	for overdrawingCount, expectedAmps := range []int32{50, 50, 64} {
		h, write := newSiteTotalHarness(t), &wire.DepotWrite{}
		for index := range uint32(overdrawingCount) {
			write.Records = append(write.Records, &wire.ChargerRecord{Index: index, IsDelegated: true, Responsive: true, IsOverdrawing: true, LimitCeilingAmps: 32, FallbackCeilingAmps: 32})
		}
		h.writeAsSite(write)
		h.setOutage(true)
		assert.Equal(t, expectedAmps, h.getStoredNorth().Delegation.Outage.MaxAmps)
	}
}

func TestOutageCountsAnOfflineLimitThatTheSiteMayStillHave(t *testing.T) {
	h, edited := newSiteTotalHarness(t), newRatedSiteDepot()
	edited.OfflinePercent = new(int32(30))
	h.putDepots(edited)
	h.setOutage(true)
	assert.EqualValues(t, 50, h.getStoredNorth().Delegation.Outage.MaxAmps)
}

// The total has no room for all minimums, and north's silent charger alone counts for more than it.
func TestClosureUnderADeepTotalKeepsTheVehiclesThatHadRoom(t *testing.T) {
	h := newSiteTotalHarness(t)
	h.divideEqually(newTotal(30))
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: "north"}})
	h.reportAfterClosure(26)
	south := h.getBudget("south")
	assert.False(t, south.FitsMinimums)
	assert.Zero(t, *south.MaxAmps)
	assert.EqualValues(t, 18, south.KeptAmps)
}

func TestEditThatRaisesTheLoadOfATotalEndsTheExcuseOfAClosure(t *testing.T) {
	for name, edit := range map[string]func(depot *wire.Depot){
		"a higher base load": func(depot *wire.Depot) { depot.Circuits[0].MaxBaseLoadAmps = 5 },
		"a new depot": func(depot *wire.Depot) {
			depot.Id, depot.Chargers[0].Id = "west", "w1"
		},
	} {
		h := newClosedSiteHarness(t)
		require.NotNil(t, h.readTotal().Budgets[0].ClosedSiteAmps, name)
		south := newDepot("south", "s1")
		edit(south)
		h.requireSaved(allowLoosening(newTopologyWrite(nil, south)))
		assert.Nil(t, h.readTotal().Budgets[0].ClosedSiteAmps, name)
	}
}
