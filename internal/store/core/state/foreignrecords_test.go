package state_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// writeRecord writes as the depot's owner.
func (h *harness) writeRecord(depotID, chargerID string, record *wire.ChargerRecord) {
	depot := h.getDepot(depotID)
	record.Index = depot.getRecord(chargerID).Index
	h.applyEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{{
		DepotId: depotID, Epoch: depot.epoch, LayoutRevision: depot.getLayoutRevision(), Number: depot.writeNumber + 1, Records: []*wire.ChargerRecord{record},
	}}})
}

func TestRiseOfADrainingChargerReachesItsForeignSlot(t *testing.T) {
	for _, isOverdrawing := range []bool{false, true} {
		h := newHarness(t)
		h.connectController("a", 1)
		h.requireSaved(parseChange("n r/x:a,b"))
		h.writeCeilings("n", "b", 20, 0, "device")
		h.requireSaved(parseChange("-n; m r/x:a,b"))
		// The copy's lease ends, and its circuit is renamed after that.
		h.writeCeilings("m", "b@n", 0, 0, "")
		h.requireSaved(parseChange("m r/y:a,b"))

		h.writeRecord("n", "b", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsOverdrawing: isOverdrawing})

		require.Equal(t, "m/r m/y", h.listCountedCircuits("b"))
		copied := h.getDepot("m").getRecord("b@n")
		assert.Equal(t, []int32{32, 32}, []int32{copied.LimitCeilingAmps, copied.FallbackCeilingAmps})
		assert.Equal(t, isOverdrawing, copied.IsOverdrawing)

		h.requireSaved(newIsolateWrite("b"))
		assert.Empty(t, h.getDepot("m").listDrainingIDs())
	}
}

func TestRiseOfADrainingChargerReachesTheTotalOfItsRemovedDepot(t *testing.T) {
	h := newTotalHarness(t)
	h.writeCeilings("north", "n1", 20, 20, "")
	h.requireSaved(newTopologyWrite([]string{"north"}))
	require.True(t, h.readTotal().IsEnforced)

	h.writeCeilings("north", "n1", 32, 32, "")
	assert.False(t, h.readTotal().IsEnforced)
	h.now = h.now.Add(time.Second)
	h.applyEntry(&wire.Entry{})

	assert.False(t, h.readTotal().IsEnforced)
	assert.EqualValues(t, 32, h.readTotal().Budgets[0].HeldAmps)
}

func TestStoppedUncontrolledChargerLeavesItsSlotOnlyForANewOne(t *testing.T) {
	for name, test := range map[string]struct {
		write           *wire.Write
		expectedDepotID string
	}{
		"renamed circuit": {parseChange("n r/y:a,b"), "n"},
		"renamed depot":   {parseChange("-n; m r/x:a,b"), "m"},
		"removed charger": {parseChange("n r/x:a"), ""},
		"retired device":  {newRetireWrite("b"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.connectController("a", 1)
			h.requireSaved(parseChange("n r/x:a,b"))
			h.writeCeilings("n", "b", 32, 32, "device")
			h.requireSaved(test.write)
			require.Equal(t, []string{"b"}, h.getDepot("n").listDrainingIDs())

			h.writeRecord("n", "b", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsStopped: true})

			if test.expectedDepotID == "" {
				assert.Equal(t, []string{"b"}, h.getDepot("n").listDrainingIDs())
				return
			}
			depot := h.getDepot(test.expectedDepotID)
			require.Equal(t, []string{"a", "b"}, depot.listActiveIDs())
			assert.Empty(t, depot.listDrainingIDs())
			assert.EqualValues(t, 32, depot.getRecord("b").FallbackCeilingAmps)
			assert.False(t, depot.getRecord("b").IsStopped)
		})
	}
}

func TestUpgradeRaisesOrRecreatesTheCopyOfAnOverdrawingCharger(t *testing.T) {
	for _, hasEnded := range []bool{false, true} {
		h := newHarness(t)
		h.connectController("a", 1)
		h.requireSaved(parseChange("n r/x:a,b"))
		h.writeCeilings("n", "b", 20, 6, "device")
		h.requireSaved(parseChange("-n; m r/x:a,b"))

		h.upgradeFromVersion3(func(snapshot *wire.Snapshot) {
			m, n := snapshot.Depots[0], snapshot.Depots[1]
			n.Records[0] = &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsOverdrawing: true}
			if hasEnded {
				m.Draining, m.Records = nil, m.Records[:1]
			}
		})

		require.Equal(t, []string{"b@n"}, h.getDepot("m").listDrainingIDs(), "hasEnded %v", hasEnded)
		assert.Subset(t, h.getDepot("m").assignment.Draining[0].CircuitIds, []string{"r", "x"})
		assert.EqualValues(t, 32, h.getDepot("m").getRecord("b@n").FallbackCeilingAmps)
		h.requireSaved(newIsolateWrite("b"))
		assert.Empty(t, h.getDepot("m").listDrainingIDs())
	}
}
