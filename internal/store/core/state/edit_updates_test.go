package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// editDepot returns what the depot's owner gets.
func (h *harness) editDepot(t *testing.T, depot *wire.Depot) *wire.DepotUpdate {
	effects := h.applyEntry(newEntry(t, allowLoosening(newTopologyWrite(nil, depot))))
	require.Nil(t, effects.Results[0].Refusal)
	return effects.GetSessionUpdate(h.controllers["a"].id).Depots[0]
}

func newEditHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	for id, scope := range map[string]*wire.Scope{"depot": {Depot: "north"}, "right": {Depot: "north", Circuit: "right"}, "n1": {Charger: "n1"}, "n2": {Charger: "n2"}} {
		h.requireSaved(newRuleWrite("operator", id, newRule("operator", scope)))
	}
	h.requireSaved(newPlanningWrite(h.newDeparture("d1", "north", "", "n1", time.Hour)))
	return h
}

func TestEditSendsOnlyTheRulesOfNewChargersAndCircuits(t *testing.T) {
	h := newEditHarness(t)
	reduced := newDepot("north", "n1")
	reduced.Circuits = reduced.Circuits[:2]
	update := h.editDepot(t, reduced)
	require.Empty(t, update.PutRules)
	require.Nil(t, update.Planning)
	require.Equal(t, []string{"depot", "n1"}, h.getDepot("north").listRuleIDs())

	require.Len(t, h.editDepot(t, newDepot("north", "n1", "n2")).PutRules, 2)
	require.Equal(t, []string{"depot", "n1", "n2", "right"}, h.getDepot("north").listRuleIDs())
	h.requireOwnersKnowTheirItems()
}

func TestEditSendsAllRulesBeforeTheFinalization(t *testing.T) {
	h := newEditHarness(t)
	h.downgradeToVersion5()
	update := h.editDepot(t, newDepot("north", "n1", "n2", "n3"))
	require.True(t, update.ReplaceRules)
	require.Len(t, update.PutRules, 4)
}
