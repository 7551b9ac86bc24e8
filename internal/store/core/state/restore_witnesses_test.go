package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// newWitness describes an epoch that the latest restore has lost. Each charger has the device with its own id.
func (h *harness) newWitness(depotID string, chargerIDs ...string) *wire.EpochWitness {
	gap := decodeSnapshot(h.t, h.state.TakeSnapshot()).Witnesses.Gap
	witness := &wire.EpochWitness{DepotId: depotID, Epoch: gap.RecoveredRevision + 1, EditRevision: gap.RecoveredRevision + 1, GenerationRevision: gap.GenerationRevision}
	for _, id := range chargerIDs {
		witness.Devices = append(witness.Devices, &wire.CountedDevice{ChargerId: id, DeviceId: []byte(id)})
	}
	return witness
}

func (h *harness) applyWitness(witness *wire.EpochWitness) {
	h.applyEntry(&wire.Entry{Witnesses: []*wire.EpochWitness{witness}})
	h.state = restoreCopy(h.t, h.state.TakeSnapshot())
}

// newAnsweredHarness has an unconfirmed restore after which every charger has answered.
func newAnsweredHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	h.restoreAfter(func() {})
	h.answerChargers("north", "n1", "n2")
	h.answerChargers("south", "s1")
	return h
}

func TestMissingChargerHoldsItsDepotUntilThatIsAttestedByName(t *testing.T) {
	for _, isLate := range []bool{false, true} {
		h := newAnsweredHarness(t)
		witness := h.newWitness("north", "forgotten")
		if !isLate {
			h.applyWitness(witness)
		}
		h.requireSaved(newConfirmWrite("recovery"))
		h.applyWitness(witness)
		h.requireSaved(newAttestWrite())
		require.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
		assert.Equal(t, []string{"forgotten"}, h.readReview().Depots[0].MissingChargerIds)

		h.requireSaved(newAttestWrite("north"))
		h.applyWitness(witness)

		assert.Empty(t, h.listUnconfirmedDepots())
	}
}

func TestOnlyItsOwnDeviceEndsTheAbsenceOfACharger(t *testing.T) {
	for deviceID, expectedCount := range map[string]int{"added": 0, "other": 1} {
		h := newAnsweredHarness(t)
		h.applyWitness(h.newWitness("north", "added"))
		h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1", "n2", "added")))))
		require.Equal(t, []string{"added"}, h.readReview().Depots[0].MissingChargerIds)

		h.writeRecord("north", "added", &wire.ChargerRecord{DeviceId: []byte(deviceID)})

		assert.Len(t, h.readReview().Depots[0].MissingChargerIds, expectedCount)
	}
}

func TestMissingChargerOfAnUnknownDepotHoldsAllDepots(t *testing.T) {
	h := newAnsweredHarness(t)
	h.applyWitness(h.newWitness("west", "w1"))
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("renamed", "r1")))))
	h.requireSaved(newAttestWrite())
	require.Equal(t, []string{"north", "renamed", "south"}, h.listUnconfirmedDepots())

	h.requireSaved(newAttestWrite("west"))

	assert.Empty(t, h.listUnconfirmedDepots())
	assert.Empty(t, h.readReview().Depots)
}

func TestWitnessFromBeforeTheBackupIsIgnored(t *testing.T) {
	h := newAnsweredHarness(t)
	witness := h.newWitness("north", "drained")
	witness.Epoch = 1

	h.applyWitness(witness)

	held := h.readReview().Depots[0]
	assert.True(t, held.LacksWitness)
	assert.Empty(t, held.MissingChargerIds)
}

func TestOnlyAWitnessOfTheLatestRestoreBoundsTheLostCaps(t *testing.T) {
	h := newAnsweredHarness(t)
	earlier, north, south := h.newWitness("north"), h.newWitness("north"), h.newWitness("south")
	earlier.Epoch, earlier.GenerationRevision = earlier.Epoch+1, 1
	south.LostCaps = &wire.LostCaps{FirstStartUnixMicros: 7}
	h.applyWitness(earlier)
	require.NotNil(t, h.getDepot("north").assignment.LostCaps)

	h.applyWitness(north)
	h.applyWitness(south)

	assert.Nil(t, h.getDepot("north").assignment.LostCaps)
	assert.EqualValues(t, 7, h.getDepot("south").assignment.LostCaps.GetFirstStartUnixMicros())
	assert.Equal(t, []string{"north", "south"}, h.listUnconfirmedDepots())
}

func TestReleasedDepotIsHeldAgainForASilentChargerThatMovesThere(t *testing.T) {
	for _, destinationID := range []string{"south", "west"} {
		h := newFleetHarness(t)
		h.restoreAfter(func() {})
		h.answerChargers("north", "n1")
		h.answerChargers("south", "s1")
		h.requireSaved(newConfirmWrite("recovery"))
		require.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
		destination := map[string]*wire.Depot{"south": newDepot("south", "s1", "n2"), "west": newDepot("west", "n2")}[destinationID]

		h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1"), destination))))

		assert.Equal(t, []string{"north", destinationID}, h.listUnconfirmedDepots())
		assert.Equal(t, []string{"n2"}, h.readReview().Depots[1].SilentChargerIds)
	}
}

func TestLateWitnessWithoutALostEditMissesNoChargerThatHasDrained(t *testing.T) {
	h := newAnsweredHarness(t)
	witness := h.newWitness("north", "drained")
	witness.EditRevision--
	h.requireSaved(newConfirmWrite("recovery"))

	h.applyWitness(witness)

	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestLateWitnessMissesNoDrainedDeviceWhoseIDIsReused(t *testing.T) {
	for _, test := range []struct{ isEditLost, hasAnswered, expectsHold bool }{{false, false, false}, {true, true, false}, {true, false, true}} {
		h := newFleetHarness(t)
		h.writeRecord("north", "n2", &wire.ChargerRecord{DeviceId: []byte("n2")})
		h.restoreAfter(func() {})
		h.answerChargers("north", "n1", "n2")
		h.answerChargers("south", "s1")
		witness := h.newWitness("north", "n2")
		if !test.isEditLost {
			witness.EditRevision--
		}
		h.requireSaved(newConfirmWrite("recovery"))
		h.writeRecord("north", "n2", &wire.ChargerRecord{LimitCeilingAmps: 16, Responsive: true})
		h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1")))))
		if test.hasAnswered {
			h.writeRecord("north", "n2", &wire.ChargerRecord{Responsive: true})
		} else {
			h.requireSaved(withRecoveryToken(newIsolateWrite("n2")))
		}
		h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1", "n2")))))
		h.writeRecord("north", "n2", &wire.ChargerRecord{DeviceId: []byte("other")})
		h.state = restoreCopy(t, h.state.TakeSnapshot())
		require.Empty(t, h.listUnconfirmedDepots())

		h.applyWitness(witness)

		assert.Equal(t, test.expectsHold, len(h.listUnconfirmedDepots()) > 0, "%+v", test)
	}
}

func TestLateWitnessMissesNoChargerThatHasDrainedBeforeASecondRestore(t *testing.T) {
	h := newFleetHarness(t)
	h.writeRecord("north", "n2", &wire.ChargerRecord{DeviceId: []byte("n2")})
	h.restoreAfter(func() {})
	witness := h.newWitness("north", "n2")
	h.writeRecord("north", "n2", &wire.ChargerRecord{LimitCeilingAmps: 16, Responsive: true})
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1")))))
	h.writeRecord("north", "n2", &wire.ChargerRecord{Responsive: true})
	h.restoreAfter(func() {})
	h.answerChargers("north", "n1")
	h.answerChargers("south", "s1")
	h.requireSaved(newConfirmWrite("recovery"))
	require.Empty(t, h.listUnconfirmedDepots())

	h.applyWitness(witness)

	var failure error
	if heldIDs := h.listUnconfirmedDepots(); len(heldIDs) > 0 {
		failure = fmt.Errorf("the depots %v are held again", heldIDs)
	}
	knownbug.ExpectFailure(t, "second-restore-forgets-drain", "held again", failure)
}

// Otherwise the owner would take the later witness's epoch, which the gateways have seen, for one without a witness.
func TestOwnerLearnsOfEachLaterWitness(t *testing.T) {
	h := newAnsweredHarness(t)
	former, successor := h.newWitness("north"), h.newWitness("north")
	successor.Epoch, successor.EditRevision = former.Epoch+1, former.Epoch+2
	h.applyWitness(former)
	require.Equal(t, former.Epoch, h.getDepot("north").assignment.WitnessedEpoch)

	h.applyWitness(successor)

	assert.Equal(t, successor.EditRevision, h.getDepot("north").assignment.WitnessedEpoch)
	assert.Equal(t, successor.GenerationRevision, h.getDepot("north").assignment.GenerationRevision)
}
