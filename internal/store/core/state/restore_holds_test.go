package state_test

import (
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// restoreAfter takes a backup, runs changeState, and restores the backup without any log.
func (h *harness) restoreAfter(changeState func()) {
	backup := restoreCopy(h.t, h.state.TakeSnapshot())
	h.now = h.now.Add(time.Minute)
	changeState()
	h.restoreBackup(backup, "recovery", 2)
}

func (h *harness) restoreBackup(backup *state.State, tokenID string, incarnation uint64) {
	h.now = h.now.Add(time.Minute)
	require.NoError(h.t, backup.StartIncompleteGeneration(backup.GetUnixMicros(), h.now.UnixMicro(), newToken(tokenID, "admin")))
	h.state = restoreCopy(h.t, backup.TakeSnapshot())
	h.connectController("a", incarnation)
}

func (h *harness) readBaseLoadAmps(depotID string) (amps []int32) {
	for _, depot := range decodeSnapshot(h.t, h.state.TakeSnapshot()).Depots {
		for _, reading := range depot.Readings {
			if depot.Id == depotID && reading.CircuitId == "left" {
				amps = reading.Amps
			}
		}
	}
	return amps
}

func newLeftReading(depotID string, amps ...int32) *wire.Write { //nolint:unparam // Each caller names its depot, as with the other writes.
	return &wire.Write{TokenId: "meter", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: depotID, CircuitId: "left", Amps: amps}}}
}

func newAttestWrite(depotIDs ...string) *wire.Write {
	return &wire.Write{TokenId: "recovery", Change: &wire.Write_AttestDepots{AttestDepots: &wire.IdSelection{Ids: depotIDs, All: len(depotIDs) == 0}}}
}

func newEnableWrite(callerID string, tokenIDs ...string) *wire.Write {
	return &wire.Write{TokenId: callerID, Change: &wire.Write_EnableTokens{EnableTokens: &wire.IdSelection{Ids: tokenIDs, All: len(tokenIDs) == 0}}}
}

func (h *harness) answerChargers(depotID string, chargerIDs ...string) {
	for _, id := range chargerIDs {
		h.writeRecord(depotID, id, &wire.ChargerRecord{Responsive: true, LimitCeilingAmps: 6, FallbackCeilingAmps: 6})
	}
}

// listUnconfirmedDepots returns those whose owner may raise no limit.
func (h *harness) listUnconfirmedDepots() (ids []string) {
	for _, entry := range h.state.BuildDirectory(true).Depots {
		if h.getDepot(entry.Id).assignment.IsUnconfirmed {
			ids = append(ids, entry.Id)
		}
	}
	return ids
}

func (h *harness) readReview() *wire.RecoveryReview {
	result := h.state.TakeView(&wire.Read{TokenId: "recovery", Query: &wire.Read_Recovery{Recovery: true}}).Read(func() bool { return false })
	require.Nil(h.t, result.Refusal)
	return result.Recovery
}

func TestDepotIsReleasedOnceItIsConfirmedAndAllItsChargersHaveAnswered(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() {})
	h.answerChargers("south", "s1")
	h.answerChargers("north", "n1")
	assert.Equal(t, []string{"north", "south"}, h.listUnconfirmedDepots())
	assert.NotNil(t, h.getDepot("north").assignment.LostCaps)

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
	assert.Nil(t, h.getDepot("north").assignment.LostCaps)
	assert.Equal(t, []string{"n2"}, h.readReview().Depots[0].SilentChargerIds)
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.answerChargers("north", "n2")
	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestUncontrolledChargerHoldsNoDepot(t *testing.T) {
	h, south := newFleetHarness(t), newDepot("south", "s1", "s2")
	south.Chargers[1].Protocol, south.Chargers[1].Ocpp = "ocpp", &wire.OcppModel{Trust: "uncontrolled"}
	h.putDepots(south)
	h.restoreAfter(func() {})
	h.answerChargers("south", "s1")

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
}

func TestHeldDepotHasExcessesButNoEnforcedTime(t *testing.T) {
	h, filter := newFleetHarness(t), &wire.CapHistoryFilter{RuleId: "curtail"}
	version := h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.observeFor(time.Minute, "north")
	h.restoreAfter(func() {})
	h.observeFor(time.Minute, "north")
	h.reportCaps("north", &wire.CapReport{EndedExcesses: []*wire.CapExcess{h.newExcess("curtail", version, 10*time.Second)}, EndedCount: 1})
	held := []string{
		"Jan 7 12:00:00 1m0s north enforced", "RESTORED", "Jan 7 12:01:00 2m0s north UNREPORTED", "Jan 7 12:03:00 50s north RESTORED", "Jan 7 12:03:50 10s north 140 A over",
	}
	assert.Equal(t, held, h.formatTimeline("recovery", filter))

	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(newAttestWrite())
	h.endedCounts["north"] = 0
	h.observeFor(time.Minute, "north")

	assert.Equal(t, append(held, "Jan 7 12:04:00 1m0s north enforced"), h.formatTimeline("recovery", filter))
}

func TestExcessOfAHeldDepotEndsWithItsOwnersLastReport(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "curtail", newRule("utility", northScope)))
	h.restoreAfter(func() {})
	filter := &wire.CapHistoryFilter{RuleId: "curtail", From: h.now.UnixMicro()}
	h.observeFor(10*time.Second, "north")
	open := h.newExcess("curtail", version, 10*time.Second)
	open.End = 0
	h.reportCaps("north", &wire.CapReport{OpenExcesses: []*wire.CapExcess{open}})
	h.now = h.now.Add(time.Minute)

	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(newAttestWrite())
	h.reportCaps("north", &wire.CapReport{ObservedFrom: h.now.UnixMicro()})

	assert.Equal(t, []string{"Jan 7 12:02:00 10s north 140 A over", "Jan 7 12:02:10 1m0s north NO_OWNER"}, h.formatTimeline("recovery", filter))
}

func TestRestoreThatLosesAHighReadingHoldsTheDepotUntilTheMeterReports(t *testing.T) {
	h, north := newFleetHarness(t), newDepot("north", "n1", "n2")
	north.Circuits[1].MaxBaseLoadAmps = 20
	h.putDepots(north)
	h.restoreAfter(func() { h.requireSaved(newLeftReading("north", 80, 0, 0)) })
	h.answerChargers("north", "n1", "n2")
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(newAttestWrite("south"))

	assert.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
	assert.Equal(t, []string{"left"}, h.readReview().Depots[0].UnreportedCircuitIds)

	h.requireSaved(newEnableWrite("recovery", "meter"))
	h.requireSaved(newLeftReading("north", 80, 0, 0))
	assert.Empty(t, h.listUnconfirmedDepots())
	assert.Equal(t, []int32{80, 0, 0}, h.readBaseLoadAmps("north"))
}

func TestDeviceThatIsFirstBoundAfterARestoreNeedsAnAttestation(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() { require.True(t, h.writeCeilings("south", "s1", 20, 6, "first")) })
	h.writeRecord("south", "s1", &wire.ChargerRecord{DeviceId: []byte("second"), Responsive: true})
	h.requireSaved(newConfirmWrite("recovery"))

	assert.Contains(t, h.listUnconfirmedDepots(), "south")
	assert.Equal(t, []string{"s1"}, h.readReview().Depots[1].UnprovenChargerIds)
	h.requireRefused(newAttestWrite("south", "west"), wire.Refusal_CODE_NOT_FOUND, "ids")
	assert.Contains(t, h.listUnconfirmedDepots(), "south")
	h.requireSaved(newAttestWrite("south"))
	assert.Equal(t, []string{"north"}, h.listUnconfirmedDepots())
}

func TestRepeatedRetirementOfADeviceWhoseOverdrawIsLostReleasesNoDepot(t *testing.T) {
	h, _ := newStationHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 16, 0, "old"))
	h.restoreAfter(func() {
		h.writeRecord("north", "n1", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsOverdrawing: true})
		h.requireSaved(newRetireWrite("n1"))
	})
	h.requireSaved(withRecoveryToken(newRetireWrite("n1")))
	h.writeRecord("north", "n1", &wire.ChargerRecord{Responsive: true})
	require.Empty(t, h.getDepot("north").assignment.Draining)
	h.answerChargers("north", slices.DeleteFunc(h.getDepot("north").listActiveIDs(), func(id string) bool { return id == "n1" })...)

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Contains(t, h.listUnconfirmedDepots(), "north")
	h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("new"), Responsive: true})
	assert.Contains(t, h.listUnconfirmedDepots(), "north")
}

func TestDepotWaitsForASilentChargerThatALostEditMayHaveMovedThere(t *testing.T) {
	h := newHarness(t)
	h.connectController("a", 1)
	h.requireSaved(parseChange("n r/x:a,b; s r/x:c"))
	require.True(t, h.writeCeilings("n", "b", 16, 16, "device"))
	h.restoreAfter(func() {})
	for _, edit := range []string{"n r/x:a; s r/x:c,b", "n r/x:a; s r/x:c"} {
		h.requireSaved(withRecoveryToken(allowLoosening(parseChange(edit))))
	}
	h.answerChargers("n", "a")
	h.answerChargers("s", "c")
	h.requireSaved(newConfirmWrite("recovery"))

	assert.Equal(t, []string{"n", "s"}, h.listUnconfirmedDepots())
	assert.Equal(t, []string{"b"}, h.readReview().Depots[1].SilentChargerIds)
	h.requireSaved(withRecoveryToken(newIsolateWrite("b")))
	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestDepotWaitsForThoseUnderTheSameTotal(t *testing.T) {
	h := newTotalHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(newConfirmWrite("recovery"))

	h.requireSaved(newAttestWrite("south"))
	assert.Contains(t, h.listUnconfirmedDepots(), "south")

	h.requireSaved(newAttestWrite())
	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestTotalOverAHeldDepotIsNotEnforced(t *testing.T) {
	h := newTotalHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(newEnableWrite("recovery"))
	h.requireSaved(newConfirmWrite("recovery"))
	h.settleBudgets(30, 0)
	assert.False(t, h.readTotal().IsEnforced)

	h.requireSaved(newAttestWrite())
	h.settleBudgets(30, 0)
	assert.True(t, h.readTotal().IsEnforced)
}

func TestRemovedDepotDrainsInTheEntryThatReleasesAnother(t *testing.T) {
	h := newTotalHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(newAttestWrite("north"))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite([]string{"south"}))))

	h.writeRecord("south", "s1", &wire.ChargerRecord{Responsive: true})

	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestAddedDepotIsHeldIfItMayBeALostOrAHeldOne(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(withRecoveryToken(newTopologyWrite(nil, newDepot("repeated", "r1"))))
	h.requireSaved(newConfirmWrite("recovery"))

	h.requireSaved(withRecoveryToken(newTopologyWrite(nil, newDepot("new", "w1"))))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite([]string{"south"}, newDepot("yard", "s1")))))

	assert.Equal(t, []string{"north", "repeated", "south", "yard"}, h.listUnconfirmedDepots())
}

func TestRestoreWithdrawsEachOCPPSetupUnlessItIsComplete(t *testing.T) {
	h, north := newStationHarness(t)
	h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), IsConfigured: true})
	complete := restoreCopy(t, h.state.TakeSnapshot())

	h.restoreAfter(func() {})

	record, deviceState := h.getDepot("north").getRecord("n1"), &chargerpb.OcppDeviceState{}
	require.NoError(t, deviceState.UnmarshalVT(record.OcppDeviceState))
	assert.False(t, record.IsConfigured)
	assert.GreaterOrEqual(t, record.FallbackCeilingAmps, north.Chargers[0].HardwareMaxAmps)
	assert.True(t, deviceState.MayHaveBeenSetUp && deviceState.Handover.GetIsGuardUnconfirmed())

	require.NoError(t, complete.StartGeneration(h.now.Add(time.Minute).UnixMicro(), newToken("recovery", "admin")))
	h.state, h.now = complete, h.now.Add(time.Minute)
	h.connectController("a", 3)
	assert.True(t, h.getDepot("north").getRecord("n1").IsConfigured)
	h.requireSaved(newConfirmWrite("recovery"))
	assert.Empty(t, h.listUnconfirmedDepots())
	assert.Empty(t, h.state.ListDisabledTokenIDs())
}

// The end of a site's delegation makes each of its records an estimate again.
func TestOCPPChargerThatHasHadASetupSinceTheRestoreHoldsNoDepot(t *testing.T) {
	for _, isConfigured := range []bool{false, true} {
		h, north := newStationHarness(t)
		h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), Responsive: true, IsConfigured: true})
		h.restoreAfter(func() {})
		for _, charger := range north.Chargers[1:] {
			h.answerChargers("north", charger.Id)
		}
		h.requireSaved(newConfirmWrite("recovery"))
		for _, isResponsive := range []bool{false, true} {
			h.writeRecord("north", "n1", &wire.ChargerRecord{Responsive: isResponsive, IsConfigured: isConfigured, IsEstimate: true, LimitCeilingAmps: 32})
			assert.Equal(t, isConfigured && isResponsive, h.state.GetHeldDepotCount() < 2, "IsConfigured %v, Responsive %v", isConfigured, isResponsive)
		}
	}
}

func TestRestoreThatMayLackWritesRevivesNoToken(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() { h.requireSaved(newRevokeWrite("admin", "safety")) })
	newCut := func(tokenID string) *wire.Write { return newRuleWrite(tokenID, "stop", newRule("safety", northScope)) }

	h.requireRefused(newCut("safety"), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	h.requireRefused(newEnableWrite("admin"), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	h.requireSaved(newCut("recovery"))
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireRefused(newCut("safety"), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	h.requireRefused(newRevokeWrite("recovery", "recovery"), wire.Refusal_CODE_CONFLICT, "id")

	h.requireRefused(newEnableWrite("recovery", "admin", "unknown"), wire.Refusal_CODE_NOT_FOUND, "ids")
	h.requireSaved(newEnableWrite("recovery", "admin"))
	h.requireSaved(newRevokeWrite("admin", "recovery"))
	assert.Contains(t, h.state.ListDisabledTokenIDs(), "safety")
}

func TestEnabledTokenHasAllItsRightsBeforeTheConfirmation(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() {})

	h.requireSaved(newEnableWrite("recovery", "operator"))

	h.requireSaved(newRuleWrite("operator", "slow", newRule("operator", northScope)))
}

func TestConfirmationRevokesTheNodeKeysThatAreNotInUse(t *testing.T) {
	h := newFleetHarness(t)
	var keys []*wire.NodeKey
	for index := range byte(3) {
		keys = append(keys, &wire.NodeKey{KeyId: slices.Repeat([]byte{index}, sha256.Size), Name: "gateway-1", Role: "gateway"})
	}
	h.applyEntry(&wire.Entry{PutNodeKeys: keys[:2]})
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keys[0].KeyId}})
	h.restoreAfter(func() {
		h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keys[1].KeyId}})
	})
	h.applyEntry(&wire.Entry{PutNodeKeys: keys})
	require.Len(t, h.readReview().NodeKeys, 2)

	confirmation := newConfirmWrite("recovery")
	confirmation.KeyIdsInUse = [][]byte{keys[2].KeyId}
	h.requireSaved(confirmation)

	assert.Equal(t, [][]byte{keys[0].KeyId, keys[1].KeyId}, h.state.ListRevokedKeys())
}

func TestCompleteRestoreOfAnIncompleteOneStillLacksItsWrites(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() {})
	first := h.state.GetRecovery()

	require.NoError(t, h.state.StartGeneration(h.now.Add(time.Minute).UnixMicro(), newToken("second", "admin")))

	second := h.state.GetRecovery()
	assert.Equal(t, "second", second.TokenId)
	assert.True(t, second.MayLackWrites)
	assert.Equal(t, first.RecoveredRevision, second.RecoveredRevision)
	assert.Equal(t, first.RecoveredUnixMicros, second.RecoveredUnixMicros)
	assert.Equal(t, 2, h.state.GetHeldDepotCount())
}

func TestStateContinuesOnlyTheBackupsOfItsOwnHistory(t *testing.T) {
	h := newFleetHarness(t)
	older := restoreCopy(t, h.state.TakeSnapshot())
	h.requireSaved(parseChange("-south"))
	newer := h.state
	h.restoreBackup(restoreCopy(t, older.TakeSnapshot()), "recovery", 2)
	other := state.New(nil)
	require.NoError(t, other.StartGeneration(h.now.Add(time.Hour).UnixMicro(), newToken("recovery", "admin")))

	assert.True(t, newer.Continues(older))
	assert.False(t, older.Continues(newer))
	assert.True(t, h.state.Continues(older))
	assert.False(t, h.state.Continues(newer))
	assert.False(t, other.SharesOrigin(older))
}

func TestRemovedDepotUnderADailyTotalDrainsInTheEntryThatReleasesAnother(t *testing.T) {
	h, total := newFleetHarness(t), newTotal(30)
	total.Daily = &wire.DailyWindow{Start: "11:00", End: "17:00"}
	h.requireSaved(newRuleWrite("utility", "feeder", total))
	h.restoreAfter(func() {})
	h.requireSaved(newConfirmWrite("recovery"))
	h.requireSaved(newAttestWrite("north"))
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite([]string{"south"}))))

	h.writeRecord("south", "s1", &wire.ChargerRecord{Responsive: true})

	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestVerifiedDepotWaitsForASilentChargerThatMovesThereBeforeItsRelease(t *testing.T) {
	h := newTotalHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(newConfirmWrite("recovery"))
	h.answerChargers("north", "n1", "n2")
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1", "n2", "s1"), newDepot("south")))))

	h.requireSaved(withRecoveryToken(newRuleWrite("recovery", "feeder", nil)))
	h.applyEntry(&wire.Entry{})

	assert.Equal(t, []string{"north", "south"}, h.listUnconfirmedDepots())
	assert.Equal(t, []string{"s1"}, h.readReview().Depots[0].SilentChargerIds)
	h.requireSaved(newAttestWrite("north"))
	assert.Equal(t, []string{"south"}, h.listUnconfirmedDepots())
}

func TestVerifiedDepotWaitsForAChargerThatIsAddedBeforeItsRelease(t *testing.T) {
	h := newTotalHarness(t)
	h.restoreAfter(func() {})
	h.requireSaved(newConfirmWrite("recovery"))
	h.answerChargers("north", "n1", "n2")
	h.requireSaved(withRecoveryToken(allowLoosening(newTopologyWrite(nil, newDepot("north", "n1", "n2", "added")))))

	h.requireSaved(newAttestWrite("south"))

	require.Equal(t, []string{"north", "south"}, h.listUnconfirmedDepots())
	assert.Equal(t, []string{"added"}, h.readReview().Depots[0].SilentChargerIds)
	h.answerChargers("north", "added")
	assert.Empty(t, h.listUnconfirmedDepots())
}

func TestIncompleteRestoreResumesNoInterruptedTransaction(t *testing.T) {
	for _, isConfigured := range []bool{false, true} {
		h, _ := newStationHarness(t)
		handover := &chargerpb.OcppHandover{Running: []*chargerpb.OcppTransaction{{OutletId: 1}}, Interrupted: []*chargerpb.OcppTransaction{{OutletId: 2}}}
		encoded, err := (&chargerpb.OcppDeviceState{Handover: handover}).MarshalVT()
		require.NoError(t, err)
		h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), IsConfigured: isConfigured, OcppDeviceState: encoded})

		h.restoreAfter(func() {})

		deviceState := &chargerpb.OcppDeviceState{}
		require.NoError(t, deviceState.UnmarshalVT(h.getDepot("north").getRecord("n1").OcppDeviceState))
		assert.Empty(t, deviceState.Handover.Interrupted)
		assert.Len(t, deviceState.Handover.Running, 1)
	}
}
