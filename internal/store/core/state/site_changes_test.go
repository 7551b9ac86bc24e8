package state_test

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// reconnectSite returns the depot's first update on the new stream.
func (h *harness) reconnectSite() *wire.DepotUpdate {
	view := h.controllers[siteName]
	if view == nil {
		view = &controllerView{id: state.ControllerID{Name: siteName, Incarnation: 1}, depots: map[string]*depotView{}, wideRuleIDs: map[string]bool{}}
		h.controllers[siteName] = view
	}
	view.isConnected = false
	h.registerSite(1, "first")
	complete := h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: siteName, Incarnation: 1, Revision: view.revision})
	view.applyUpdate(h.t, complete)
	view.isConnected = true
	return complete.Depots[0]
}

func newConnectedSiteHarness(t testingT) *harness {
	h := newFleetHarness(t)
	h.putSiteDepot("", "n1", "n2")
	h.reconnectSite()
	return h
}

func TestReconnectedSiteGetsOnlyWhatHasChanged(t *testing.T) {
	h := newConnectedSiteHarness(t)
	rule := newRule("operator", &wire.Scope{Charger: "n1"})
	h.requireSaved(newNumberedBatch("operator", "cap", 100, rule))
	h.requireSaved(newRuleWrite("operator", "deleted", rule.CloneVT()))
	h.requireSaved(newPlanningWrite(h.newDeparture("d1", "north", "", "n1", time.Hour)))
	h.controllers[siteName].isConnected = false
	h.requireSaved(newRuleWrite("operator", "deleted", nil))
	h.requireSaved(newRuleWrite("operator", "added", rule.CloneVT()))
	h.requireSaved(newPlanningWrite(h.newDeparture("d2", "north", "", "n2", time.Hour)))

	update := h.reconnectSite()
	require.Equal(t, []int{1, 1, 1}, []int{len(update.PutRules), len(update.DeletedRuleIds), len(update.Planning.PutItems)})
	require.Len(t, h.getDepot("north").listRuleIDs(), 101)
}

func TestSiteGetsAllRulesOnceItsChangesAreForgotten(t *testing.T) {
	h := newConnectedSiteHarness(t)
	rule := newRule("operator", &wire.Scope{Charger: "n1"})
	h.requireSaved(newRuleWrite("operator", "deleted", rule.CloneVT()))
	h.controllers[siteName].isConnected = false
	h.requireSaved(newRuleWrite("operator", "deleted", nil))
	for range 11 {
		h.requireSaved(newNumberedBatch("operator", "cap", 10_000, rule))
	}
	require.True(t, h.reconnectSite().ReplaceRules)
	require.Len(t, h.getDepot("north").listRuleIDs(), 10_000)
}

func TestReconnectedSiteHasWhatANewOwnerWouldGet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newConnectedSiteHarness(t)
		t.Repeat(map[string]func(*rapid.T){
			"rule": func(t *rapid.T) {
				rule := newRule("operator", drawFrom(t, "scope", &wire.Scope{Charger: "n1"}, &wire.Scope{Charger: "n2"}, &wire.Scope{Charger: "s1"}, &wire.Scope{Depot: "north"}, fleetScope))
				rule.Daily = drawFrom(t, "daily", nil, &wire.DailyWindow{Start: "13:00", End: "22:00"})
				rule.EndUnixMicros = drawFrom(t, "end", nil, new(h.now.Add(6*time.Hour).UnixMicro()))
				h.submitWrite(newRuleWrite("operator", drawFrom(t, "id", "r1", "r2", "r3"), drawFrom(t, "put", rule, rule, nil)))
			},
			"total": func(t *rapid.T) {
				h.submitWrite(newRuleWrite("utility", "feeder", drawFrom(t, "total", newTotal(30), newTotal(60), nil)))
			},
			"departure": func(t *rapid.T) {
				h.submitWrite(newPlanningWrite(h.newDeparture(drawFrom(t, "id", "d1", "d2"), drawFrom(t, "depot", "north", "south"), drawFrom(t, "vehicle", "v1", "v2"), "", time.Hour)))
			},
			"vehicles": func(t *rapid.T) {
				h.submitWrite(newPlanningWrite(newVehicle("v1", drawFrom(t, "home", "north", "south"), "t1"), newVehicle("v2", "south", "t2")))
			},
			"time": func(*rapid.T) {
				h.now = h.now.Add(5 * time.Hour)
				h.applyEntry(&wire.Entry{})
			},
			"edit":       func(t *rapid.T) { h.putSiteDepot("", drawFrom(t, "chargers", []string{"n1"}, []string{"n1", "n2"})...) },
			"restart":    func(t *rapid.T) { h.state = restoreCopy(t, h.state.TakeSnapshot()) },
			"disconnect": func(*rapid.T) { h.controllers[siteName].isConnected = false },
			"reconnect": func(t *rapid.T) {
				h.reconnectSite()
				fresh := &controllerView{depots: map[string]*depotView{}, wideRuleIDs: map[string]bool{}}
				fresh.applyUpdate(t, h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: siteName, Incarnation: 1}))
				expected, actual := fresh.depots["north"], h.getDepot("north")
				require.True(t, maps.EqualFunc(expected.ownRules, actual.ownRules, (*wire.Rule).EqualVT), "active rules")
				require.True(t, maps.EqualFunc(expected.ownScheduledRules, actual.ownScheduledRules, (*wire.Rule).EqualVT), "scheduled rules")
				h.requireOwnersKnowTheirItems()
			},
		})
	})
}
