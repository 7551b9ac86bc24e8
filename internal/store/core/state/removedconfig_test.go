package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

var eastLabelScope = &wire.Scope{Labels: map[string]string{"region": "east"}}

// newRemovedDepotHarness has the removed depot south, at 277 V and 17:30 local time, whose charger holds 16 A.
// North has the same label, at 230 V and 12:00.
func newRemovedDepotHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	north, south := newDepot("north", "n1", "n2"), newDepot("south", "s1")
	north.Labels, south.Labels, south.Voltage, south.TimeZone = eastLabelScope.Labels, eastLabelScope.Labels, 277, "Asia/Kolkata"
	h.putDepots(north, south)
	require.True(t, h.writeCeilings("south", "s1", 16, 16, ""))
	h.requireSaved(newTopologyWrite([]string{"south"}))
	return h
}

func (h *harness) readActiveDepotIDs(tokenID, ruleID string) []string {
	return h.state.Read(&wire.Read{TokenId: tokenID, Query: &wire.Read_RuleId{RuleId: ruleID}}).Decode().ActiveDepotIds
}

func requireTotalCountsRemovedDepot(t *testing.T, h *harness) {
	const heldWatts = 16 * 3 * 277
	for _, watts := range []int32{heldWatts - 1, heldWatts} {
		rule := &wire.Rule{Tier: "safety", Scope: eastLabelScope, TotalMaxWatts: &watts, Daily: &wire.DailyWindow{Start: "17:00", End: "18:00"}}
		h.requireSaved(newRuleWrite("safety", "feeder", rule))
		require.Equal(t, []string{"south"}, h.readActiveDepotIDs("viewer", "feeder"))
		require.Equal(t, watts == heldWatts, h.readTotal().IsEnforced, "%d W", watts)
	}
}

func TestNewTotalCountsARemovedDepotByItsLabelsVoltageAndTimeZone(t *testing.T) {
	requireTotalCountsRemovedDepot(t, newRemovedDepotHarness(t))
}

// upgradeFromVersion3 lets changeSnapshot turn the state into one of that version, and applies the next entry.
func (h *harness) upgradeFromVersion3(changeSnapshot func(*wire.Snapshot)) {
	h.downgradeToVersion3(changeSnapshot)
	h.connectController("a", 2)
}

func (h *harness) downgradeToVersion3(changeSnapshot func(*wire.Snapshot)) {
	snapshot := decodeSnapshot(h.t, h.state.TakeSnapshot())
	snapshot.FormatVersion = state.Version3
	for _, depot := range snapshot.Depots {
		depot.RemovedConfig = nil
	}
	changeSnapshot(snapshot)
	var err error
	h.state, err = state.Restore(snapshot)
	require.NoError(h.t, err)
}

func TestUpgradeRecoversTheConfigOfARemovedDepot(t *testing.T) {
	for _, source := range []string{"removed elements", "audit trail", "cap history"} {
		t.Run(source, func(t *testing.T) {
			h := newRemovedDepotHarness(t)

			h.upgradeFromVersion3(func(snapshot *wire.Snapshot) {
				// Version3 ends the depot's span at its removal.
				span := snapshot.CapHistory.Depots[1].Span
				snapshot.CapHistory.Depots = snapshot.CapHistory.Depots[:1]
				snapshot.CapRecords = append(snapshot.CapRecords, &wire.CapRecord{DepotId: "south", Class: wire.CapRecordClass_CAP_RECORD_CLASS_SPAN, Span: span})
				if source != "removed elements" {
					snapshot.RemovedElements = nil
				}
				if source != "audit trail" {
					snapshot.AuditEntries = nil
				}
			})

			h.requireSaved(newRuleWrite("safety", "stop", newRule("safety", eastLabelScope)))
			assert.Equal(t, []string{"stop"}, h.getDepot("south").listRuleIDs())
			if source != "cap history" { // It has no voltage.
				requireTotalCountsRemovedDepot(t, h)
			}
		})
	}
}

func TestRulesApplyToARemovedDepotUntilItHasDrained(t *testing.T) {
	h := newRemovedDepotHarness(t)
	limited := newToken("east", "safety")
	limited.Labels = eastLabelScope.Labels
	h.requireSaved(newTokenWrite(limited))
	h.requireSaved(allowLoosening(newTopologyWrite(nil, newDepot("yard", "s1"))))
	scopes := map[string]*wire.Scope{"charger": {Charger: "s1"}, "fleet": fleetScope, "label": eastLabelScope}
	for id, scope := range scopes {
		h.requireSaved(newRuleWrite("safety", id, newRule("safety", scope)))
		assert.Contains(t, h.readActiveDepotIDs("east", id), "south", id)
	}
	assert.Equal(t, []string{"charger", "fleet", "label"}, h.getDepot("south").listRuleIDs())
	history := h.state.Read(&wire.Read{TokenId: "viewer", Query: &wire.Read_Shortfalls{Shortfalls: &wire.ShortfallFilter{}}}).Decode()
	assert.Len(t, history.Shortfalls, 3, "the cap history has the removed depot")

	require.True(t, h.writeCeilings("south", "s1", 0, 0, ""))

	for id := range scopes {
		assert.NotContains(t, h.readActiveDepotIDs("viewer", id), "south", id)
	}
	assert.Len(t, decodeSnapshot(t, h.state.TakeSnapshot()).CapHistory.Depots, 2)
}

func TestShortfallsOutlastTheRenameOfTheirDepot(t *testing.T) {
	h := newFleetHarness(t)
	south := h.getDepot("south")
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: "south", Epoch: south.epoch, LayoutRevision: south.getLayoutRevision(), Number: 1,
		CapReport: &wire.CapReport{Nights: []*wire.NightTotals{{Date: "2027-01-06"}}},
	}}})
	listNights := func() (nights []string) {
		for _, depot := range h.state.Read(&wire.Read{TokenId: "viewer", Query: &wire.Read_Shortfalls{Shortfalls: &wire.ShortfallFilter{}}}).Decode().Shortfalls {
			for _, night := range depot.Nights {
				nights = append(nights, depot.DepotId+" "+night.Date)
			}
		}
		return nights
	}

	h.requireSaved(newTopologyWrite([]string{"south"}, newDepot("yard", "s1")))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	assert.Equal(t, []string{"south 2027-01-06"}, listNights())
	h.putDepots(newDepot("south"))
	assert.Equal(t, []string{"south 2027-01-06"}, listNights())
}

func TestTotalCountsTheBaseLoadOfARemovedDepotUnlessAnotherHasIt(t *testing.T) {
	for name, test := range map[string]struct {
		readingAmps, expectedAmps int32
		isRenamed                 bool
	}{
		"maximum":      {10, 16 + 20, false},
		"high reading": {70, 16 + 70, false},
		"rename":       {70, 16, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, south := newFleetHarness(t), newDepot("south", "s1")
			south.Circuits[1].MaxBaseLoadAmps = 20
			h.putDepots(south.CloneVT())
			require.True(t, h.writeCeilings("south", "s1", 16, 16, ""))
			reading := &wire.Reading{DepotId: "south", CircuitId: "left", Amps: []int32{0, test.readingAmps, 0}}
			h.requireSaved(&wire.Write{TokenId: "meter", Change: &wire.Write_Reading{Reading: reading}})
			removal := newTopologyWrite([]string{"south"})
			if south.Id = "yard"; test.isRenamed {
				removal.GetTopology().PutDepots = []*wire.Depot{south}
			}
			h.requireSaved(removal)

			h.requireSaved(newRuleWrite("utility", "feeder", newTotal(500)))
			h.reportEnforced("north", 0)

			assert.Equal(t, "south", h.readTotal().Budgets[1].DepotId)
			assert.Equal(t, test.expectedAmps, h.readTotal().Budgets[1].HeldAmps)
		})
	}
}

func TestTotalCountsTheHighReadingOfARenamedDepotBeforeItsFirstReport(t *testing.T) {
	h, south := newFleetHarness(t), newDepot("south", "s1")
	south.Circuits[1].MaxBaseLoadAmps = 20
	h.putDepots(south.CloneVT())
	h.requireSaved(&wire.Write{TokenId: "meter", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "south", CircuitId: "left", Amps: []int32{0, 70, 0}}}})
	south.Id = "yard"
	h.requireSaved(newTopologyWrite([]string{"south"}, south))

	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(60)))

	assert.Equal(t, "yard", h.readTotal().Budgets[1].DepotId)
	assert.EqualValues(t, 70, h.readTotal().Budgets[1].FixedAmps)
}

func TestRemovedDepotKeepsTheCircuitsOfADrainingCharger(t *testing.T) {
	h, north := newFleetHarness(t), newDepot("north", "n1", "n2")
	h.writeCeilings("north", "n1", 32, 6, "")
	north.Chargers[0].Circuit = "right"
	h.putDepots(north)
	circuitIDs := h.getDepot("north").assignment.Draining[0].CircuitIds
	require.Subset(t, circuitIDs, []string{"left", "right"})

	h.requireSaved(newTopologyWrite([]string{"north"}))

	assert.Equal(t, circuitIDs, h.getDepot("north").assignment.Draining[0].CircuitIds)
}

func TestUpgradeAddsTheBaseLoadOfARemovedDepotToItsReport(t *testing.T) {
	h, south := newFleetHarness(t), newDepot("south", "s1")
	south.Circuits[1].MaxBaseLoadAmps = 20
	h.putDepots(south)
	require.True(t, h.writeCeilings("south", "s1", 16, 16, ""))
	h.requireSaved(newTopologyWrite([]string{"south"}))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(500)))

	h.upgradeFromVersion3(func(snapshot *wire.Snapshot) { snapshot.Totals.Totals[0].Budgets[1].HeldAmps = 16 })

	assert.EqualValues(t, 16+20, h.readTotal().Budgets[1].HeldAmps)
}

func TestTotalCountsTheBaseLoadOfARemovedDepotBesideThatOfItsChargersNewDepot(t *testing.T) {
	h, north, south := newFleetHarness(t), newDepot("north", "n1", "n2"), newDepot("south", "s1")
	north.Circuits[1].MaxBaseLoadAmps, south.Circuits[1].MaxBaseLoadAmps = 30, 20
	h.putDepots(north.CloneVT(), south)
	require.True(t, h.writeCeilings("south", "s1", 16, 16, ""))
	north.Chargers = append(north.Chargers, south.Chargers[0].CloneVT())
	h.requireSaved(allowLoosening(newTopologyWrite([]string{"south"}, north.CloneVT())))
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(500)))
	h.reportEnforced("north", 0)
	assert.EqualValues(t, 16+20, h.readTotal().Budgets[1].HeldAmps)

	north.Circuits[1].MaxBaseLoadAmps = 50
	h.putDepots(north)
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(400)))
	h.reportEnforced("north", 0)
	assert.EqualValues(t, 16, h.readTotal().Budgets[1].HeldAmps)
}
