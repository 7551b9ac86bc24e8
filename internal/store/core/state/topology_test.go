package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestUnchangedDepotKeepsItsEpoch(t *testing.T) {
	h := newFleetHarness(t)
	northEpoch, southEpoch := h.getDepot("north").epoch, h.getDepot("south").epoch
	h.writeCeilings("north", "n1", 32, 6, "device-1")

	north := newDepot("north", "n0", "n1", "n2")
	north.Circuits[0].RatingAmps, north.Chargers[1].FallbackAmps = 100, 0
	h.putDepots(north, newDepot("south", "s1"))

	assert.Equal(t, southEpoch, h.getDepot("south").epoch)
	assert.Greater(t, h.getDepot("north").getLayoutRevision(), northEpoch)
	assert.Empty(t, h.getDepot("north").listDrainingIDs(), "a new rating or fallback needs no drain")
	record := h.getDepot("north").getRecord("n1")
	assert.Equal(t, []int32{32, 6}, []int32{record.LimitCeilingAmps, record.FallbackCeilingAmps})
	assert.Equal(t, "device-1", string(record.DeviceId))
}

func TestChargerCountsWhereItWasUntilDrained(t *testing.T) {
	for name, edit := range map[string]func(*wire.Depot){
		"move":     func(depot *wire.Depot) { depot.Chargers[0].Circuit = "right" },
		"rephase":  func(depot *wire.Depot) { depot.Chargers[0].PhaseMask = 1 },
		"reparent": func(depot *wire.Depot) { depot.Circuits[1].Parent = "right" },
		"remove":   func(depot *wire.Depot) { depot.Chargers = depot.Chargers[1:] },
	} {
		t.Run(name, func(t *testing.T) {
			h := newFleetHarness(t)
			h.writeCeilings("north", "n1", 32, 6, "device-1")
			edited := newDepot("north", "n1", "n2")
			edit(edited)
			h.requireSaved(allowLoosening(newTopologyWrite(nil, edited)))

			north := h.getDepot("north")
			require.Equal(t, []string{"n1"}, north.listDrainingIDs())
			assert.Equal(t, []string{"n2"}, north.listActiveIDs())
			assert.Equal(t, []string{"left", "root"}, north.assignment.Draining[0].CircuitIds[:2])
			assert.EqualValues(t, 7, north.assignment.Draining[0].Charger.PhaseMask)

			h.writeCeilings("north", "n1", 6, 6, "")
			h.writeCeilings("north", "n1", 0, 6, "")
			assert.Same(t, north, h.getDepot("north"), "a fallback above 0 still counts")
			h.writeCeilings("north", "n1", 0, 0, "")
			assert.True(t, edited.EqualVT(h.getDepot("north").assignment.Depot))
			assert.Empty(t, h.getDepot("north").listDrainingIDs())
		})
	}
}

func TestMoveBetweenDepotsCarriesDeviceAndRules(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "device-1")
	h.requireSaved(newRuleWrite("safety", "cap", newRule("safety", &wire.Scope{Charger: "n1"})))
	h.putDepots(newDepot("north", "n2"), newDepot("south", "s1", "n1"))
	assert.Equal(t, []string{"s1"}, h.getDepot("south").listActiveIDs())
	assert.Equal(t, []string{"cap"}, h.getDepot("north").listRuleIDs())
	drainEpoch := h.getDepot("north").epoch

	h.writeCeilings("north", "n1", 0, 0, "")

	south := h.getDepot("south")
	assert.Greater(t, south.getLayoutRevision(), drainEpoch)
	assert.Equal(t, "device-1", string(south.getRecord("n1").DeviceId))
	assert.Equal(t, []string{"cap"}, south.listRuleIDs())
	assert.Empty(t, h.getDepot("north").listRuleIDs())
}

func TestRevertedRemovalEndsTheDrainAndKeepsCeilings(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "")
	h.putDepots(newDepot("north", "n2"))
	h.putDepots(newDepot("north", "n1", "n2"))

	assert.Equal(t, []string{"n1", "n2"}, h.getDepot("north").listActiveIDs())
	assert.EqualValues(t, 32, h.getDepot("north").getRecord("n1").LimitCeilingAmps)
}

func TestRevertedMoveKeepsDrainingWhereverTheChargerMayBe(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "")
	h.putDepots(newDepot("north", "n2"), newDepot("south", "s1", "n1"))
	h.putDepots(newDepot("south", "s1"), newDepot("west", "n1"))
	assert.Empty(t, h.getDepot("west").listActiveIDs())

	h.putDepots(newDepot("north", "n1", "n2"), newDepot("west"))
	assert.EqualValues(t, 32, h.getDepot("north").getRecord("n1").LimitCeilingAmps)
	assert.Equal(t, []string{"n1@north"}, h.getDepot("south").listDrainingIDs())
	assert.Equal(t, []string{"n1@north"}, h.getDepot("west").listDrainingIDs())

	h.writeCeilings("north", "n1", 0, 0, "")
	assert.Equal(t, []string{"n1", "n2"}, h.getDepot("north").listActiveIDs())
	assert.Empty(t, h.getDepot("south").listDrainingIDs())
	assert.Empty(t, h.getDepot("west").listDrainingIDs())
}

func TestRemovedDepotStaysOwnedUntilDrained(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "")
	h.requireSaved(newTopologyWrite([]string{"north"}))
	assert.Empty(t, h.getDepot("north").listActiveIDs())
	assert.Len(t, h.getDepot("north").assignment.Depot.Circuits, 3)
	read := h.state.Read(&wire.Read{TokenId: "viewer", Query: &wire.Read_Topology{}}).Decode()
	assert.Len(t, read.Depots, 1)
	assert.Equal(t, []string{"n1"}, read.DrainingChargerIds)

	h.requireRefused(newIsolateWrite("s1"), wire.Refusal_CODE_CONFLICT, "charger_id")
	h.requireSaved(newIsolateWrite("n1"))

	assert.Nil(t, h.getDepot("north"))
	assert.Len(t, h.state.BuildDirectory(false).Depots, 1)
}

func TestRetiredDeviceCannotBindAgain(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 32, 6, "device-1"))
	assert.False(t, h.writeCeilings("north", "n1", 0, 0, "device-2"))

	h.requireSaved(newRetireWrite("n1"))
	h.putDepots(newDepot("north", "n1", "n2", "n3"))
	require.Equal(t, []string{"n1"}, h.getDepot("north").listDrainingIDs())
	assert.False(t, h.writeCeilings("north", "n1", 0, 0, "device-2"), "only the bound device ends the drain")
	h.writeCeilings("north", "n1", 0, 0, "")

	assert.Empty(t, h.getDepot("north").getRecord("n1").DeviceId)
	assert.False(t, h.writeCeilings("north", "n1", 6, 6, "device-1"))
	assert.True(t, h.writeCeilings("north", "n1", 6, 6, "device-2"))
}

func TestRetiredDeviceStaysLockedOutWhenItsIDIsRemovedAndAdded(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "stolen")
	h.requireSaved(newRetireWrite("n1"))
	h.requireSaved(newTopologyWrite([]string{"north"}))
	h.requireSaved(newIsolateWrite("n1"))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	h.putDepots(newDepot("south", "s1", "n1"))

	assert.False(t, h.writeCeilings("south", "n1", 6, 6, "stolen"))
	assert.True(t, h.writeCeilings("south", "n1", 6, 6, "genuine"))
}

func TestChargerWithoutABoundDeviceCannotBeRetired(t *testing.T) {
	h := newFleetHarness(t)
	assert.Contains(t, h.requireRefused(newRetireWrite("n1"), wire.Refusal_CODE_CONFLICT, "charger_id").Message, "no bound device")
}

func TestDepotWritesAreFenced(t *testing.T) {
	h := newFleetHarness(t)
	epoch := h.getDepot("north").epoch
	writeLimit := func(epoch, number uint64, index uint32, amps int32) {
		h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{DepotId: "north", Epoch: epoch, Number: number,
			Records: []*wire.ChargerRecord{{LimitCeilingAmps: amps}, {Index: index, LimitCeilingAmps: amps}}}}})
	}
	writeLimit(epoch, 5, 1, 32)
	writeLimit(epoch, 4, 1, 1)
	writeLimit(epoch, 5, 1, 2)
	writeLimit(epoch, 6, 2, 3)
	assert.EqualValues(t, 5, h.getDepot("north").writeNumber)
	h.connectController("a", 2)
	writeLimit(epoch, 7, 1, 4)

	h.connectController("a", 3)
	assert.EqualValues(t, 32, h.getDepot("north").getRecord("n1").LimitCeilingAmps)
}

func TestInvalidTopologyChangeIsRefused(t *testing.T) {
	h := newFleetHarness(t)
	h.requireRefused(newTopologyWrite(nil, newDepot("west", "n1")), wire.Refusal_CODE_INVALID, "chargers.id")
	h.requireRefused(newTopologyWrite(nil, newDepot("west", "w"), newDepot("east", "w")), wire.Refusal_CODE_INVALID, "depots[1].chargers[0].id")
	h.requireRefused(newTopologyWrite([]string{"west"}), wire.Refusal_CODE_NOT_FOUND, "depot_id")
	h.requireRefused(newTopologyWrite([]string{"north"}, newDepot("north")), wire.Refusal_CODE_INVALID, "deleted_depot_ids")
	cyclic := newDepot("west")
	cyclic.Circuits[1].Parent, cyclic.Circuits[2].Parent = "right", "left"
	h.requireRefused(newTopologyWrite(nil, cyclic), wire.Refusal_CODE_INVALID, "depots[0].circuits[1].parent")

	write := newTopologyWrite(nil, newDepot("west"))
	write.GetTopology().IfRevision = new(uint64(1))
	h.requireRefused(write, wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
	write.TokenId = "safety"
	h.requireRefused(write, wire.Refusal_CODE_FORBIDDEN, "token")
}

func TestATopologyWritePastTheChargerLimitIsRefusedBeforeTheLog(t *testing.T) {
	depot := &wire.Depot{Id: "north", Chargers: make([]*wire.Charger, topology.MaxWriteSize/2)}
	change := &wire.TopologyChange{PutDepots: []*wire.Depot{depot, depot}}
	_, refusal := state.PrepareWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Topology{Topology: change}})
	require.Equal(t, "chargers", refusal.GetField())
	require.Equal(t, "80008", refusal.GetValue())
}

func TestRemovedAndShrunkDepotsCountTowardTheSizeOfAWrite(t *testing.T) {
	h := newHarness(t)
	var ids []string
	var emptied []*wire.Depot
	for index := range topology.MaxWriteSize / bigChargerCount {
		ids = append(ids, fmt.Sprint("depot", index))
		emptied = append(emptied, newDepot(ids[index]))
		h.putDepots(newSizedDepot(ids[index], bigChargerCount))
	}
	for _, write := range []*wire.Write{newTopologyWrite(ids), newTopologyWrite(nil, emptied...)} {
		require.Equal(t, "chargers", h.submitWrite(write).Refusal.GetField())
	}
	h.requireSaved(newTopologyWrite(ids[1:]))
}
