package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet/fleettest"
)

func TestChargerIsFoundInTheSlotOfItsDepot(t *testing.T) {
	config := fleettest.NewConfig("a", "north", 2)
	f := fleettest.NewFleet(config, fleettest.NewConfig("b", "south", 1))
	layout, index, refusal := f.FindCharger("a-1")
	require.Nil(t, refusal)
	assert.True(t, config.EqualVT(layout.Config))
	assert.Equal(t, 1, index)
	assert.Equal(t, []string{"main"}, layout.Slots[index].CircuitPath)
	assert.Equal(t, []string{"a-0", "a-1", "b-0"}, f.Host.(*fleettest.Host).MovedChargerIDs)
	_, _, refusal = f.FindCharger("a-2")
	assert.Equal(t, wire.Refusal_CODE_NOT_FOUND, refusal.GetCode())
}

func TestChargerIDMayMoveButNotRepeat(t *testing.T) {
	f := fleettest.NewFleet(fleettest.NewConfig("a", "north", 1), fleettest.NewConfig("b", "south", 1))
	plan := &fleet.TopologyPlan{Arrivals: map[string]*fleet.DepotEdit{}, Layouts: fleet.NewLayoutSet()}
	gaining := fleettest.NewConfig("b", "south", 2)
	gaining.Chargers[1].Id = "a-0"
	plan.AddEdit(f.Depots["b"].DecodeLayout(), gaining)
	assert.Contains(t, f.CheckFleet(plan.Edits).GetMessage(), "already in depot a")

	plan.AddEdit(f.Depots["a"].DecodeLayout(), nil)
	assert.Nil(t, f.CheckFleet(plan.Edits))
	assert.Same(t, plan.Edits[0], plan.FindDestination(plan.Edits[1], "a-0"))
	assert.Len(t, f.Depots["b"].DecodeLayout().Config.Chargers, 1, "a plan must not change the fleet")
}

func TestChargerThatCountsElsewhereGetsNoSecondSlot(t *testing.T) {
	f := fleettest.NewFleet(fleettest.NewConfig("a", "north", 1), fleettest.NewConfig("b", "south", 0))
	layout, gaining := f.Depots["b"].DecodeLayout(), fleettest.NewConfig("b", "south", 2)
	gaining.Chargers[0].Id = "a-0"
	layout.SetConfig(gaining)
	f.Chargers.RemoveConfigured("a-0")
	f.ConfigureDepot(layout.Depot, gaining, nil)
	f.FillSlots(fleet.DepotRebuild{Layout: layout}, nil)
	assert.Equal(t, map[string]int{"b-1": 0}, f.Depots["b"].DecodeLayout().IndexSlots())
	assert.Equal(t, fleet.ChargerLocation{ConfiguredDepot: f.Depots["b"], CountingDepot: f.Depots["a"]}, f.Chargers.GetCharger("a-0"))
}

func TestSlotIsReleasedOnlyWithoutCeilings(t *testing.T) {
	f := fleettest.NewFleet(fleettest.NewConfig("a", "north", 1))
	slot, record := &f.Depots["a"].DecodeLayout().Slots[0], &fleet.Record{LimitCeilingAmps: 16}
	assert.False(t, f.CanReleaseSlot(slot, record))
	record.AttestIsolation()
	assert.True(t, f.CanReleaseSlot(slot, record))
	slot.IsForeign = true
	assert.False(t, f.CanReleaseSlot(slot, record), "a foreign slot ends with the home slot")
}

func TestRetiredDeviceStaysLockedOutWhenItsChargerIsAddedAgain(t *testing.T) {
	f, device := fleettest.NewFleet(fleettest.NewConfig("a", "north", 0)), []byte("stolen")
	f.KeepRetiredDevices("a-0", f.RetireDevice(fleet.Binding{DeviceID: device}))
	layout := f.Depots["a"].DecodeLayout()
	layout.SetConfig(fleettest.NewConfig("a", "north", 1))
	f.ConfigureDepot(layout.Depot, layout.Config, nil)
	f.FillSlots(fleet.DepotRebuild{Layout: layout}, nil)
	assert.True(t, layout.Depot.GetBinding(0).HasRetired(device))
	assert.Empty(t, layout.Depot.GetBinding(0).DeviceID)
	assert.Empty(t, f.RemovedBindings)
}

func TestUnownedDepotsGoToControllersThatAreNotDraining(t *testing.T) {
	f := fleettest.NewFleet(fleettest.NewConfig("a", "north", 9), fleettest.NewConfig("b", "north", 4), fleettest.NewConfig("c", "north", 4))
	for _, name := range []string{"draining", "x", "y"} {
		f.Controllers[name] = &fleet.Controller{ID: fleet.ControllerID{Name: name}, IsDraining: name == "draining"}
	}
	plan := f.NewAssignmentPlan()
	plan.AssignUnowned()
	for depotID, expectedName := range map[string]string{"a": "x", "b": "y", "c": "y"} {
		assert.Equal(t, expectedName, plan.Owners[f.Depots[depotID]].GetName(), depotID)
	}
}
