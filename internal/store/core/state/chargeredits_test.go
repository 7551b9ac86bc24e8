package state_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newStationHarness has a DC station n1 in north, with ceilings of 16 A and 0 A.
func newStationHarness(t *testing.T) (*harness, *wire.Depot) {
	h, north := newHarness(t), newDepot("north", "n1", "n2")
	north.Voltage, north.Chargers[0] = 400, wire.EncodeDepot(&topology.Depot{Chargers: []topology.Charger{{
		ID: "n1", Circuit: "left", MaxAmps: 60, MinAmps: new(int32(12)), Protocol: topology.ProtocolOCPP,
		OCPP: &topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC},
	}}}).Chargers[0]
	h.connectController("a", 1)
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north.CloneVT(), newDepot("south", "s1"))))
	require.True(t, h.writeCeilings("north", "n1", 16, 0, ""))
	return h, north
}

func (h *harness) getCeilings(depotID, chargerID string) [2]int32 {
	record := h.getDepot(depotID).getRecord(chargerID)
	return [2]int32{record.LimitCeilingAmps, record.FallbackCeilingAmps}
}

func TestEditRaisesCeilingsToWhatTheHeldProfileAllows(t *testing.T) {
	for name, test := range map[string]struct {
		edit         func(depot *wire.Depot, station *wire.Charger)
		expectedAmps [2]int32
	}{
		"connectors":     {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.Connectors = 2 }, [2]int32{32, 0}},
		"AC":             {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.Output = wire.OcppModel_OUTPUT_AC }, [2]int32{48, 0}},
		"efficiency":     {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.EfficiencyPercent = 70 }, [2]int32{21, 0}},
		"phases":         {func(_ *wire.Depot, c *wire.Charger) { c.PhaseMask = 1 }, [2]int32{48, 0}},
		"unit":           {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.Unit = "A" }, [2]int32{60, 0}},
		"lower voltage":  {func(d *wire.Depot, _ *wire.Charger) { d.Voltage = 230 }, [2]int32{28, 0}},
		"higher voltage": {func(d *wire.Depot, _ *wire.Charger) { d.Voltage = 410 }, [2]int32{16, 0}},
		"removal":        {func(d *wire.Depot, _ *wire.Charger) { d.Voltage, d.Chargers = 230, d.Chargers[1:] }, [2]int32{28, 0}},
		"trust":          {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.Trust = "acknowledged" }, [2]int32{16, 16}},
		"trust and move": {func(_ *wire.Depot, c *wire.Charger) { c.Ocpp.Trust, c.Circuit = "acknowledged", "right" }, [2]int32{16, 16}},
		"settle time":    {func(_ *wire.Depot, c *wire.Charger) { c.SettleSeconds += 10 }, [2]int32{16, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			h, north := newStationHarness(t)
			test.edit(north, north.Chargers[0])
			for _, label := range []string{"first", "second"} {
				north.Labels["edit"] = label
				h.requireSaved(allowLoosening(newTopologyWrite(nil, north.CloneVT())))
				require.Equal(t, test.expectedAmps, h.getCeilings("north", "n1"), label)
			}
		})
	}
}

func TestEditInAnotherDepotRaisesTheCeilingsOfADrainingCharger(t *testing.T) {
	h, north := newStationHarness(t)
	station, south := north.Chargers[0], newDepot("south", "s1")
	north.Chargers, south.Chargers, south.Voltage = north.Chargers[1:], append(south.Chargers, station), north.Voltage
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north, south.CloneVT())))
	station.Ocpp.Connectors = 2
	h.requireSaved(allowLoosening(newTopologyWrite(nil, south)))
	require.Equal(t, [2]int32{32, 0}, h.getCeilings("north", "n1"))
}

func TestDrainingChargerTakesALongerSettleTime(t *testing.T) {
	for name, depotID := range map[string]string{"move": "north", "renamed depot": "yard"} {
		t.Run(name, func(t *testing.T) {
			h, edited := newFleetHarness(t), newDepot(depotID, "n1", "n2")
			require.True(t, h.writeCeilings("north", "n1", 16, 0, ""))
			edited.Chargers[0].Circuit, edited.Chargers[0].SettleSeconds = "right", 20
			write := newTopologyWrite(nil, edited)
			if depotID != "north" {
				write.GetTopology().DeletedDepotIds = []string{"north"}
			}

			h.requireSaved(write)

			for _, id := range []string{"north", depotID} {
				require.Equal(t, int32(20), h.getDepot(id).assignment.Draining[0].Charger.SettleSeconds, id)
			}
		})
	}
}

func TestDrainingChargerLosesItsTrustByAnEdit(t *testing.T) {
	h, north := newStationHarness(t)
	station, south := north.Chargers[0], newDepot("south", "s1")
	north.Chargers, south.Chargers, south.Voltage = north.Chargers[1:], append(south.Chargers, station), north.Voltage
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north, south.CloneVT())))

	station.Ocpp.Trust = string(topology.TrustUncontrolled)
	h.requireSaved(allowLoosening(newTopologyWrite(nil, south)))

	for depotID, chargerID := range map[string]string{"north": "n1", "south": "n1@north"} {
		require.Equal(t, [2]int32{60, 60}, h.getCeilings(depotID, chargerID))
		require.Equal(t, station.Ocpp.Trust, h.getDepot(depotID).assignment.Draining[0].Charger.Ocpp.Trust)
	}
}

func TestChargerThatGainsPhasesInAnotherDepotCountsOnAllWhereItDrains(t *testing.T) {
	h, north, south := newHarness(t), newDepot("north", "n1", "n2"), newDepot("south", "s1")
	moved := north.Chargers[0]
	moved.PhaseMask = 0b001
	h.connectController("a", 1)
	h.requireSaved(newTopologyWrite(nil, north.CloneVT(), south.CloneVT()))
	require.True(t, h.writeCeilings("north", "n1", 16, 6, ""))
	north.Chargers, south.Chargers = north.Chargers[1:], append(south.Chargers, moved)
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north, south.CloneVT())))

	moved.PhaseMask = 0b011
	h.requireSaved(newTopologyWrite(nil, south))

	require.EqualValues(t, topology.AllPhases, h.getDepot("north").assignment.Draining[0].Charger.PhaseMask)
}

func TestLowerVoltageRaisesTheCeilingsOfAChargerThatMayBeWiredThere(t *testing.T) {
	for name, initialVoltage := range map[string]int32{"with the rename": 230, "after the rename": 400} {
		t.Run(name, func(t *testing.T) {
			h, yard := newStationHarness(t)
			yard.Id, yard.Voltage, yard.Chargers = "yard", initialVoltage, yard.Chargers[1:]
			h.requireSaved(allowLoosening(newTopologyWrite([]string{"north"}, yard.CloneVT())))
			yard.Voltage = 230
			h.requireSaved(allowLoosening(newTopologyWrite(nil, yard)))

			require.Equal(t, [2]int32{28, 0}, h.getCeilings("north", "n1"))
			require.Equal(t, [2]int32{28, 0}, h.getCeilings("yard", "n1@north"))
		})
	}
}

func TestEditVoidsTheSumCeilingsEvenIfNoCeilingCanRise(t *testing.T) {
	h, north := newStationHarness(t)
	view := h.getDepot("north")
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: "north", Epoch: view.epoch, Number: view.writeNumber + 1, LayoutRevision: view.getLayoutRevision(), SumCeilings: []int32{16, 16, 16},
		Records: []*wire.ChargerRecord{{LimitCeilingAmps: 60, FallbackCeilingAmps: 60}},
	}}})
	require.Equal(t, []int32{16, 16, 16}, decodeSnapshot(t, h.state.TakeSnapshot()).Depots[0].SumCeilings)

	north.Chargers[0].Ocpp.Trust = string(topology.TrustUncontrolled)
	h.requireSaved(allowLoosening(newTopologyWrite(nil, north)))

	require.Greater(t, h.getDepot("north").assignment.SumCeilings[0], int32(60))
}
