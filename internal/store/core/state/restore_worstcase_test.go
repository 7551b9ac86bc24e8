package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newRaisingMove moves n1 to south, and raises its maximum to 63 A and its fallback to 16 A.
func newRaisingMove() *wire.Write {
	south := newDepot("south", "n1", "s1")
	south.Chargers[0].MaxAmps, south.Chargers[0].FallbackAmps = 63, 16
	return newTopologyWrite(nil, newDepot("north", "n2"), south)
}

func TestRestoreCountsADrainingChargerByItsNextConfigToo(t *testing.T) {
	h := newFleetHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "")
	h.requireSaved(newRaisingMove())

	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.connectController("a", 2)

	assert.Equal(t, [2]int32{63, 16}, h.getCeilings("north", "n1"))
	assert.Equal(t, [2]int32{63, 16}, h.getCeilings("south", "n1@north"))
}

func TestRepeatedMoveCountsADrainingChargerByItsNextConfigToo(t *testing.T) {
	h := newRestoredHarness(t)

	h.requireSaved(withRecoveryToken(newRaisingMove()))

	assert.Equal(t, [2]int32{63, 16}, h.getCeilings("north", "n1"))
	assert.Equal(t, [2]int32{63, 16}, h.getCeilings("south", "n1@north"))
}

func TestRepeatedReplacementAssumesTheGrantsOfTheNewDevice(t *testing.T) {
	h := newRestoredHarness(t)
	h.writeCeilings("north", "n1", 32, 6, "old")
	h.requireSaved(withRecoveryToken(newRetireWrite("n1")))
	h.requireSaved(newConfirmWrite("recovery"))
	h.state = restoreCopy(t, h.state.TakeSnapshot())

	h.requireSaved(newIsolateWrite("n1"))

	assert.Equal(t, [2]int32{32, 6}, h.getCeilings("north", "n1"))
}

func TestRepeatedEditUndoesTheExpiryOfASilentCharger(t *testing.T) {
	h := newRestoredHarness(t)
	h.writeCeilings("north", "n1", 6, 6, "")
	h.writeRecord("north", "n2", &wire.ChargerRecord{LimitCeilingAmps: 6, FallbackCeilingAmps: 6, Responsive: true})
	north := newDepot("north", "n1", "n2")
	north.Chargers[0].SettleSeconds, north.Chargers[1].SettleSeconds = 20, 20

	h.requireSaved(withRecoveryToken(newTopologyWrite(nil, north)))

	assert.Equal(t, [2]int32{32, 6}, h.getCeilings("north", "n1"))
	assert.Equal(t, [2]int32{6, 6}, h.getCeilings("north", "n2"))
}

func TestRetiringDeviceDoesNotStandForALostReplacement(t *testing.T) {
	for name, newRetiringHarness := range map[string]func(*testing.T) *harness{
		"repeated": func(t *testing.T) *harness {
			h := newRestoredHarness(t)
			h.writeCeilings("north", "n1", 32, 6, "old")
			h.requireSaved(withRecoveryToken(newRetireWrite("n1")))
			return h
		},
		"in the backup": func(t *testing.T) *harness {
			h := newFleetHarness(t)
			h.writeCeilings("north", "n1", 8, 6, "old")
			h.requireSaved(newRetireWrite("n1"))
			require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
			h.connectController("a", 2)
			return h
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRetiringHarness(t)
			h.requireSaved(newConfirmWrite("recovery"))
			h.state = restoreCopy(t, h.state.TakeSnapshot())
			assert.True(t, h.getDepot("north").assignment.Draining[0].MayRepeatLostDrain)

			h.writeRecord("north", "n1", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsStopped: true})

			assert.Empty(t, h.getDepot("north").assignment.Draining)
			assert.Equal(t, [2]int32{32, 6}, h.getCeilings("north", "n1"))
		})
	}
}
