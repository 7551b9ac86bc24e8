package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEditThatRaisesOnlyAMeteredBaseLoadWithdrawsATotal(t *testing.T) {
	for name, test := range map[string]struct {
		edit                                 func(*wire.Depot)
		isEarlierRelease, expectsEnforcement bool
	}{
		"maximum of the parent": {edit: func(d *wire.Depot) { d.Circuits[0].MaxBaseLoadAmps = 5 }},
		"id of the circuit":     {edit: func(d *wire.Depot) { d.Circuits[2].Id = "workshop" }},
		"earlier release":       {edit: func(d *wire.Depot) { d.Circuits[0].MaxBaseLoadAmps = 5 }, isEarlierRelease: true, expectsEnforcement: true},
		"lower maximum":         {edit: func(d *wire.Depot) { d.Circuits[2].MaxBaseLoadAmps = 7 }, expectsEnforcement: true},
		"empty circuit": {edit: func(d *wire.Depot) {
			d.Circuits = append(d.Circuits, &wire.Circuit{Id: "spare", Parent: "root", RatingAmps: 32})
		}, expectsEnforcement: true},
	} {
		t.Run(name, func(t *testing.T) {
			h, depot := newTotalHarness(t), newDepot("north", "n1", "n2")
			depot.Circuits[2].MaxBaseLoadAmps = 8
			h.requireSaved(newTopologyWrite(nil, depot.CloneVT()))
			h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: "right", Amps: []int32{1, 1, 1}}}})
			view := h.getDepot("north")
			h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
				DepotId: "north", Epoch: view.epoch, Number: view.writeNumber + 1, LayoutRevision: view.getLayoutRevision(), SumCeilings: []int32{30, 30, 30},
			}}})
			h.settleBudgets(64, 0)
			h.reportUsage("north", 64, &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 30, BaseLoadAmps: 1, MaxBaseLoadAmps: 8})
			require.True(t, h.readTotal().IsEnforced)
			if test.isEarlierRelease {
				h.downgradeToVersion5()
			}
			test.edit(depot)
			h.requireSaved(allowLoosening(newTopologyWrite(nil, depot)))
			require.Equal(t, test.expectsEnforcement, h.readTotal().IsEnforced)
		})
	}
}
