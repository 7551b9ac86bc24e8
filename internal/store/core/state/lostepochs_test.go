package state_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/mirror"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// restoreAfter takes a backup, runs changeState, and restores the backup. It returns the owners' reports.
func (h *harness) restoreAfter(changeState func()) (reports []*wire.LostEpoch) {
	backup := restoreCopy(h.t, h.state.TakeSnapshot())
	h.now = h.now.Add(time.Minute)
	changeState()
	reports = h.listLostEpochs(1)
	h.restoreBackup(backup, "recovery", 2)
	return reports
}

// listLostEpochs returns the reports of controller a on its present epochs.
func (h *harness) listLostEpochs(incarnation uint64) (reports []*wire.LostEpoch) {
	for _, update := range h.state.BuildCompleteUpdate(&wire.SessionOpen{Name: "a", Incarnation: incarnation}).Depots {
		var copied mirror.Depot
		copied.ApplyUpdate(update)
		reports = append(reports, copied.BuildLostEpoch())
	}
	return reports
}

func (h *harness) restoreBackup(backup *state.State, tokenID string, incarnation uint64) {
	h.state, h.now = backup, h.now.Add(time.Minute)
	require.NoError(h.t, h.state.StartGeneration(h.now.UnixMicro(), newToken(tokenID, "admin")))
	h.connectController("a", incarnation)
}

func (h *harness) submitLostEpochs(reports []*wire.LostEpoch) {
	h.applyEntry((&wire.Entry{LostEpochs: reports}).CloneVT())
	h.state = restoreCopy(h.t, h.state.TakeSnapshot())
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

func newLeftReading(depotID string, amps ...int32) *wire.Write {
	return &wire.Write{TokenId: "meter", Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: depotID, CircuitId: "left", Amps: amps}}}
}

func TestReportRestoresAHighReadingUnlessANewerOneExists(t *testing.T) {
	h := newFleetHarness(t)
	rename := newTopologyWrite([]string{"south"}, newDepot("yard", "s1"))
	reports := h.restoreAfter(func() {
		h.requireSaved(rename.CloneVT())
		h.requireSaved(newLeftReading("north", 80, 0, 0))
		h.requireSaved(newLeftReading("yard", 70, 0, 0))
	})
	h.requireSaved(newLeftReading("north", 5, 0, 0))
	assert.Equal(t, []string{"north", "south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)

	h.submitLostEpochs(reports)
	h.requireSaved(withRecoveryToken(rename))

	assert.Equal(t, []string{"south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds, "it had drained, and so had no owner")
	assert.Equal(t, []int32{5, 0, 0}, h.readBaseLoadAmps("north"))
	assert.Equal(t, []int32{70, 0, 0}, h.readBaseLoadAmps("yard"))
}

func TestReportTakesTheIDBackFromASecondDevice(t *testing.T) {
	h := newFleetHarness(t)
	reports := h.restoreAfter(func() { require.True(t, h.writeCeilings("north", "n1", 20, 6, "first")) })
	require.True(t, h.writeCeilings("north", "n1", 0, 0, "second"))
	epoch := h.getDepot("north").epoch

	h.submitLostEpochs(reports)

	assert.Greater(t, h.getDepot("north").epoch, epoch)
	assert.Equal(t, "first", string(h.getDepot("north").getRecord("n1").DeviceId))
	assert.Equal(t, [2]int32{32, 6}, h.getCeilings("north", "n1"))
}

func TestReportKeepsALostReplacementWhetherOrNotItIsRepeated(t *testing.T) {
	for _, isRepeated := range []bool{true, false} {
		h := newFleetHarness(t)
		require.True(t, h.writeCeilings("north", "n1", 0, 0, "old"))
		h.submitLostEpochs(h.restoreAfter(func() {
			h.requireSaved(newRetireWrite("n1"))
			h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("new"), IsOverdrawing: true})
		}))
		if isRepeated {
			h.requireSaved(withRecoveryToken(newRetireWrite("n1")))
			h.requireSaved(withRecoveryToken(newIsolateWrite("n1")))
		}

		h.requireSaved(newConfirmWrite("recovery"))

		record := h.getDepot("north").getRecord("n1")
		assert.Equal(t, "new", string(record.DeviceId), "isRepeated %v", isRepeated)
		assert.Equal(t, [][]byte{[]byte("old")}, record.RetiredDeviceIds)
		assert.True(t, record.IsOverdrawing)
	}
}

func TestConfirmationKeepsALostReplacementWhileTheRetiredDeviceIsOffline(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 32, 6, "old"))
	h.requireSaved(newRetireWrite("n1"))
	h.submitLostEpochs(h.restoreAfter(func() {
		h.writeCeilings("north", "n1", 0, 0, "")
		h.writeCeilings("north", "n1", 10, 6, "new")
	}))

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Empty(t, h.getDepot("north").assignment.Draining)
	assert.Equal(t, "new", string(h.getDepot("north").getRecord("n1").DeviceId))
	assert.Equal(t, [2]int32{32, 6}, h.getCeilings("north", "n1"))
}

func TestReportShowsThatACapMayRelyOnALostSetup(t *testing.T) {
	h, _ := newStationHarness(t)
	h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station")})

	h.submitLostEpochs(h.restoreAfter(func() { h.writeRecord("north", "n1", &wire.ChargerRecord{IsConfigured: true}) }))

	var deviceState chargerpb.OcppDeviceState
	require.NoError(t, deviceState.UnmarshalVT(h.getDepot("north").getRecord("n1").OcppDeviceState))
	assert.True(t, deviceState.MayHaveBeenSetUp)
}

func TestReportRestoresTheHighReadingOfARemovedDepot(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("south", "s1", 16, 6, ""))
	reports := h.restoreAfter(func() { h.requireSaved(newLeftReading("south", 70, 0, 0)) })
	h.requireSaved(withRecoveryToken(newTopologyWrite([]string{"south"})))

	h.submitLostEpochs(reports)

	assert.Equal(t, []int32{70, 0, 0}, h.readBaseLoadAmps("south"))
	assert.EqualValues(t, 70, decodeSnapshot(t, h.state.TakeSnapshot()).Depots[1].RemovedConfig.Circuits[1].HighReadingAmps)
}

func TestRemovedDepotIsUnreportedToo(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("south", "s1", 16, 6, ""))
	h.requireSaved(newTopologyWrite([]string{"south"}))

	h.submitLostEpochs(h.restoreAfter(func() {})[:1])

	assert.Equal(t, []string{"south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
}

func TestReportWithdrawsTrustOnce(t *testing.T) {
	h, _ := newStationHarness(t)
	h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), IsConfigured: true})
	lostState := &chargerpb.OcppDeviceState{HasLostProfiles: true, FirmwareVersion: "2.0", UntrustedFirmwareConnectionId: 7}
	encoded, err := lostState.MarshalVT()
	require.NoError(t, err)
	reports := h.restoreAfter(func() {
		h.writeRecord("north", "n1", &wire.ChargerRecord{IsOverdrawing: true, OcppDeviceState: encoded, LimitCeilingAmps: 60, FallbackCeilingAmps: 60})
	})

	h.submitLostEpochs(reports)

	record := h.getDepot("north").getRecord("n1")
	assert.True(t, record.IsOverdrawing)
	assert.False(t, record.IsConfigured)
	assert.Equal(t, encoded, record.OcppDeviceState)
	assert.Equal(t, [2]int32{60, 60}, h.getCeilings("north", "n1"))

	h.requireSaved(&wire.Write{TokenId: "recovery", Change: &wire.Write_ResetChargerId{ResetChargerId: "n1"}})
	h.submitLostEpochs(reports)
	assert.False(t, h.getDepot("north").getRecord("n1").IsOverdrawing, "a repeated report undoes no reset")
}

func TestReportedChargersThatNoEditRepeatsDrainFromTheConfirmation(t *testing.T) {
	h := newFleetHarness(t)
	current := newTopologyWrite(nil, newDepot("north", "n1", "n2", "kept"), newDepot("west", "w1"))
	h.submitLostEpochs(h.restoreAfter(func() {
		h.putDepots(newDepot("north", "n1", "n2", "kept", "removed", "unused"), newDepot("east", "e1"))
		for chargerID, depotID := range map[string]string{"kept": "north", "removed": "north", "e1": "east"} {
			require.True(t, h.writeCeilings(depotID, chargerID, 20, 16, chargerID))
		}
		h.requireSaved(newTopologyWrite([]string{"east"}))
		h.requireSaved(current.CloneVT())
	}))
	h.requireSaved(withRecoveryToken(current))
	assert.Empty(t, h.getDepot("north").listDrainingIDs())

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Equal(t, []string{"removed"}, h.getDepot("north").listDrainingIDs())
	assert.Equal(t, [2]int32{20, 16}, h.getCeilings("north", "removed"))
	assert.Equal(t, "north/left north/root", h.listCountedCircuits("removed"))
	assert.Equal(t, []string{"e1"}, h.getDepot("east").listDrainingIDs())
	assert.Equal(t, []string{"e1@east"}, h.getDepot("west").listDrainingIDs())
	h.requireSaved(newIsolateWrite("e1"))
	assert.Empty(t, h.getDepot("west").listDrainingIDs())
}

func TestReportThatAddsNothingOrPrecedesTheBackupEndsNoEpoch(t *testing.T) {
	h := newFleetHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 20, 6, "device"))
	reports := h.restoreAfter(func() {
		require.True(t, h.writeCeilings("north", "n1", 32, 6, ""))
		h.writeRecord("south", "s1", &wire.ChargerRecord{IsOverdrawing: true})
	})
	reports[1].Epoch--
	epochs := []uint64{h.getDepot("north").epoch, h.getDepot("south").epoch}

	h.submitLostEpochs(reports)

	assert.Equal(t, epochs, []uint64{h.getDepot("north").epoch, h.getDepot("south").epoch})
	assert.Equal(t, []string{"south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
}

func TestReportRepeatsTheRevocationsThatTheBackupLacks(t *testing.T) {
	h, leaked, keyID := newFleetHarness(t), newToken("leaked", "safety"), make([]byte, sha256.Size)
	leaked.SecretSha256[0] = 1
	h.requireSaved(newTokenWrite(leaked))
	var lost *wire.Revocations
	h.restoreAfter(func() {
		h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "leaked"}})
		h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}})
		lost = restoreCopy(t, h.state.TakeSnapshot()).GetRevocations()
	})

	h.applyEntry(&wire.Entry{LostRevocations: lost})

	h.requireRefused(newRuleWrite("leaked", "stop", newRule("safety", northScope)), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	h.requireSaved(newRuleWrite("safety", "stop", newRule("safety", northScope)))
	assert.Equal(t, [][]byte{keyID}, h.state.ListRevokedKeys())
	h.requireSaved(&wire.Write{TokenId: "recovery", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "leaked"}})

	h.requireSaved(&wire.Write{TokenId: "recovery", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: keyID}})
	h.applyEntry(&wire.Entry{LostRevocations: lost})
	assert.Empty(t, h.state.ListRevokedKeys(), "a repeated report undoes no reinstatement")
}

func TestRandomRestoresCountEveryChargerThatMayDrawCurrent(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &model{harness: newHarness(t), locations: map[string]chargerLocation{}}
		editRandomly := func() {
			for range rapid.IntRange(0, 4).Draw(t, "editCount") {
				m.changeTopology(t)
				for _, depotID := range modelDepotIDs {
					for depot := m.getDepot(depotID); depot != nil && len(depot.listActiveIDs()) > 0 && rapid.Bool().Draw(t, "grants"); {
						chargerID := drawFrom(t, "charger", depot.listActiveIDs()...)
						if m.writeCeilings(depotID, chargerID, 6, 6, chargerID+drawFrom(t, "device", "-a", "-b")) {
							m.locations[chargerID] = chargerLocation{}
						}
					}
				}
				m.retireOrIsolate(t)
			}
		}
		m.connectController("a", 1)
		editRandomly()
		reports := m.restoreAfter(editRandomly)
		chargerIDs := slices.Sorted(maps.Keys(m.locations))
		m.restoreReplica(t)
		m.handleEntry = func(entry *wire.Entry) {
			_, err := m.replica.Apply(entry)
			require.NoError(t, err)
		}
		m.adminTokenID = "recovery"

		if rapid.Bool().Draw(t, "editsFirst") {
			m.changeTopology(t)
		}
		m.submitLostEpochs(reports)
		for range rapid.IntRange(0, 2).Draw(t, "editCount") {
			m.changeTopology(t)
		}
		m.requireSaved(newConfirmWrite("recovery"))

		clear(m.locations) // Only the admin can repeat a lost move.
		m.checkInvariants(t)
		for _, chargerID := range chargerIDs {
			require.True(t, slices.ContainsFunc(modelDepotIDs, func(depotID string) bool {
				depot := m.getDepot(depotID)
				return depot != nil && slices.Contains(append(depot.listActiveIDs(), depot.listDrainingIDs()...), chargerID) && depot.getRecord(chargerID).LimitCeilingAmps >= 6
			}), "no depot counts charger %s", chargerID)
		}
		editRandomly()
		clear(m.locations)
		m.checkInvariants(t)
	})
}

func TestRestoreWithoutAReportKeepsAHighReading(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() { h.requireSaved(newLeftReading("north", 80, 0, 0)) })
	h.requireSaved(newConfirmWrite("recovery"))

	var failure error
	if amps := h.readBaseLoadAmps("north"); !slices.Equal(amps, []int32{80, 0, 0}) {
		failure = fmt.Errorf("expected the reading of 80 A, actual amps: %v", amps)
	}
	knownbug.ExpectFailure(t, "restore-loses-evidence", "actual amps: []", failure)
}

func TestRestoreWithoutAReportKeepsARevocation(t *testing.T) {
	h := newFleetHarness(t)
	h.restoreAfter(func() {
		h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "safety"}})
	})

	var failure error
	if result := h.submitWrite(newRuleWrite("safety", "stop", newRule("safety", northScope))); result.Refusal == nil {
		failure = fmt.Errorf("the revoked token saved version %d", result.Version)
	}
	knownbug.ExpectFailure(t, "restore-undoes-revocation", "the revoked token saved", failure)
}

func TestRepeatedRestoreTakesTheReportOfAnEarlierEpochToo(t *testing.T) {
	h := newFleetHarness(t)
	backup := restoreCopy(t, h.state.TakeSnapshot())
	first := h.restoreAfter(func() {
		h.putDepots(newDepot("north", "n1", "n2", "removed"))
		require.True(t, h.writeCeilings("north", "removed", 20, 16, "device"))
		h.putDepots(newDepot("north", "n1", "n2"))
	})
	h.submitLostEpochs(first)
	second := h.listLostEpochs(2)
	h.restoreBackup(backup, "recovery", 3)

	h.submitLostEpochs(second)
	assert.Equal(t, []string{"north", "south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
	h.submitLostEpochs(first)
	assert.Empty(t, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
	h.requireSaved(newConfirmWrite("recovery"))

	assert.Equal(t, []string{"removed"}, h.getDepot("north").listDrainingIDs())
}

func TestBackupOfAnUnconfirmedStateNeedsNewReports(t *testing.T) {
	h := newFleetHarness(t)
	first := h.restoreAfter(func() {})
	h.submitLostEpochs(first)
	second := h.listLostEpochs(2)

	h.restoreBackup(restoreCopy(t, h.state.TakeSnapshot()), "second-recovery", 3)

	h.submitLostEpochs(first)
	assert.Equal(t, []string{"north", "south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
	h.submitLostEpochs(second)
	assert.Empty(t, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
}

func TestSilentChargerCountsWhereItsOwnerReportsIt(t *testing.T) {
	for name, test := range map[string]struct {
		// Charger b gets current after the edit wired. The lost edit current is repeated unless it is empty.
		backup, wired, current, expected string
		hasAnswered                      bool
	}{
		"moved and removed":          {"n r/x:a,b; s r/x:c", "n r/x:a; s r/x:c,b", "n r/x:a; s r/x:c", "n/r n/x s/r s/x", false},
		"moved in a depot":           {"n r/x:a,b r/y:c r/z:d", "n r/x:a r/y:c,b r/z:d", "n r/x:a r/y:c r/z:d", "n/r n/x n/y", false},
		"added and moved":            {"n r/x:a; s r/x:c", "n r/x:a,b; s r/x:c", "n r/x:a; s r/x:c,b", "n/r n/x s/r s/x", false},
		"added, moved and answered":  {"n r/x:a; s r/x:c", "n r/x:a,b; s r/x:c", "n r/x:a; s r/x:c,b", "", true},
		"added on a lost circuit":    {"n r/x:a r/z:c", "n r/x:a r/x/y:b r/z:c", "", "n/r n/x", false},
		"added on a renamed circuit": {"n r/x:a r/z:c", "n r/y:a,b r/z:c", "", "n/r n/x", false},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.connectController("a", 1)
			h.requireSaved(parseChange(test.backup))
			h.submitLostEpochs(h.restoreAfter(func() {
				h.requireSaved(allowLoosening(parseChange(test.wired)))
				for _, depotID := range []string{"n", "s"} {
					if depot := h.getDepot(depotID); depot != nil && slices.Contains(depot.listActiveIDs(), "b") {
						require.True(t, h.writeCeilings(depotID, "b", 16, 16, "device"))
					}
				}
				if test.current != "" {
					h.requireSaved(allowLoosening(parseChange(test.current)))
				}
			}))
			if test.current != "" {
				h.requireSaved(withRecoveryToken(allowLoosening(parseChange(test.current))))
			}
			if test.hasAnswered {
				h.writeRecord("s", "b", &wire.ChargerRecord{Responsive: true, LimitCeilingAmps: 16})
			}

			h.requireSaved(newConfirmWrite("recovery"))

			assert.Equal(t, test.expected, h.listCountedCircuits("b"))
			if test.expected != "" {
				h.requireSaved(newIsolateWrite("b"))
				assert.Empty(t, h.listCountedCircuits("b"))
			}
		})
	}
}

func TestEachNodesRevokedTokensCountInAnyOrder(t *testing.T) {
	h, leaked := newFleetHarness(t), newToken("leaked", "safety")
	leaked.SecretSha256[0] = 1
	revision := h.requireSaved(newTokenWrite(leaked))
	h.restoreAfter(func() {})
	lost := &wire.Revocations{Revision: revision + 1, TokenFingerprints: []uint64{leaked.GetFingerprint()}}

	h.applyEntry(&wire.Entry{LostRevocations: &wire.Revocations{Revision: revision + 2}})
	h.applyEntry(&wire.Entry{LostRevocations: lost})

	h.requireRefused(newRuleWrite("leaked", "stop", newRule("safety", northScope)), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	assert.False(t, h.state.LacksRevocations(lost))
}

func TestKeyThatWasRevokedInAnEarlierRestoreIsRevokedOnce(t *testing.T) {
	h, keyID := newFleetHarness(t), make([]byte, sha256.Size)
	lost := &wire.Revocations{UnconfirmedRevision: uint64(h.now.UnixMicro()), UnconfirmedKeyIds: [][]byte{keyID}}
	h.restoreAfter(func() {})

	h.applyEntry(&wire.Entry{LostRevocations: lost})

	assert.Equal(t, [][]byte{keyID}, h.state.ListRevokedKeys())
	assert.False(t, h.state.LacksRevocations(lost))
}

func TestKeyListOfARestoreBeforeTheBackupRevokesNothing(t *testing.T) {
	h := newFleetHarness(t)
	outdated := &wire.Revocations{UnconfirmedRevision: h.state.GetRevision(), UnconfirmedKeyIds: [][]byte{make([]byte, sha256.Size)}}
	h.restoreAfter(func() {})

	h.applyEntry(&wire.Entry{LostRevocations: outdated})

	assert.Empty(t, h.state.ListRevokedKeys(), "the key was reinstated before the backup")
}

func TestSecondRestoreTakesOnlyTheKeysRevokedDuringTheFirst(t *testing.T) {
	h, reinstatedID, leakedID := newFleetHarness(t), make([]byte, sha256.Size), slices.Repeat([]byte{1}, sha256.Size)
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: reinstatedID}})
	older := restoreCopy(t, h.state.TakeSnapshot())
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: reinstatedID}})
	current := h.state
	h.state = older
	require.NoError(t, older.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.requireSaved(&wire.Write{TokenId: "recovery", Change: &wire.Write_RevokeKeyId{RevokeKeyId: leakedID}})

	require.NoError(t, current.StartGeneration(h.now.Add(time.Minute).UnixMicro(), newToken("recovery", "admin")))
	current.RepeatRevocations([]*wire.Revocations{h.state.GetRevocationsByOrigin()})

	assert.Equal(t, [][]byte{leakedID}, current.ListRevokedKeys())
}

func TestRepeatedRevocationOutlastsRestoresOfBackupsFromTheFirstRevocation(t *testing.T) {
	h, keyID := newFleetHarness(t), make([]byte, sha256.Size)
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}})
	revoked := h.state.TakeSnapshot()
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_ReinstateKeyId{ReinstateKeyId: keyID}})
	reinstated := h.state.TakeSnapshot()
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_RevokeKeyId{RevokeKeyId: keyID}})

	for index, backup := range []*state.Snapshot{revoked, revoked, reinstated} {
		replaced := h.state.GetRevocationsByOrigin()
		h.state, h.now = restoreCopy(t, backup), h.now.Add(time.Minute)
		require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
		h.state.RepeatRevocations([]*wire.Revocations{replaced})

		assert.Equal(t, [][]byte{keyID}, h.state.ListRevokedKeys(), "restore %d", index)
	}
}

func TestAbandonedRestoreBringsBackNoDrainedCharger(t *testing.T) {
	for _, hasConfirmedReport := range []bool{true, false} {
		h := newFleetHarness(t)
		older := restoreCopy(t, h.state.TakeSnapshot())
		h.requireSaved(newTopologyWrite([]string{"south"}, newDepot("north", "n1")))
		current, confirmed := h.state, h.listLostEpochs(1)
		h.restoreBackup(older, "recovery", 2)
		unconfirmed := h.listLostEpochs(2)
		h.restoreBackup(current, "recovery", 3)

		h.submitLostEpochs(unconfirmed)
		if hasConfirmedReport {
			h.submitLostEpochs(confirmed)
		}
		h.requireSaved(newConfirmWrite("recovery"))

		assert.Equal(t, hasConfirmedReport, len(h.getDepot("north").listDrainingIDs()) == 0)
		assert.Equal(t, []string{"s1"}, h.getDepot("south").listDrainingIDs(), "a depot without a confirmed report may have returned")
	}
}

func TestAbandonedRestoreKeepsADepotThatWasReinstalledAfterBothBackups(t *testing.T) {
	h := newFleetHarness(t)
	older := restoreCopy(t, h.state.TakeSnapshot())
	h.requireSaved(parseChange("-south"))
	newer := restoreCopy(t, h.state.TakeSnapshot())
	h.putDepots(newDepot("south", "s1"))
	require.True(t, h.writeCeilings("south", "s1", 16, 16, "device"))
	// Its controller ends with the stores, and the charger answers the next one.
	h.restoreBackup(older, "recovery", 2)
	require.True(t, h.writeCeilings("south", "s1", 16, 16, "device"))
	unconfirmed := h.listLostEpochs(2)
	h.restoreBackup(newer, "recovery", 3)

	h.submitLostEpochs(unconfirmed)
	h.requireSaved(newConfirmWrite("recovery"))

	require.Equal(t, 2, h.state.GetCounts().DepotCount)
	assert.Equal(t, []string{"s1"}, h.getDepot("south").listDrainingIDs())
}

func TestReplacedLogOfVersion3ShowsItsRevokedTokens(t *testing.T) {
	h, leaked := newFleetHarness(t), newToken("leaked", "safety")
	leaked.SecretSha256[0] = 1
	h.requireSaved(newTokenWrite(leaked))
	copyAsVersion3 := func() *state.State {
		current := h.state
		defer func() { h.state = current }()
		h.downgradeToVersion3(func(snapshot *wire.Snapshot) { snapshot.RevokedTokenFingerprints = nil })
		return h.state
	}
	backup := copyAsVersion3()
	h.requireSaved(newRevokeWrite("admin", "leaked"))
	replaced := copyAsVersion3()

	assert.Equal(t, []uint64{leaked.GetFingerprint()}, replaced.FindAuditedRevocations(backup).TokenFingerprints)

	h.requireSaved(newTokenWrite(newToken("leaked", "safety")))
	assert.Empty(t, replaced.FindAuditedRevocations(copyAsVersion3()).TokenFingerprints, "a later backup has a new token with that id")
}

func TestDepotThatDrainsAfterARestoreStaysUnreportedUntilItsReport(t *testing.T) {
	h := newFleetHarness(t)
	rename := newTopologyWrite([]string{"south"}, newDepot("yard", "s1"))
	reports := h.restoreAfter(func() {
		h.writeRecord("south", "s1", &wire.ChargerRecord{DeviceId: []byte("first"), LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsOverdrawing: true})
		h.requireSaved(rename.CloneVT())
	})
	h.submitLostEpochs(slices.DeleteFunc(slices.Clone(reports), func(report *wire.LostEpoch) bool { return report.Depot.Id == "south" }))
	h.requireSaved(withRecoveryToken(rename))
	require.True(t, h.writeCeilings("south", "s1", 0, 0, "first"))

	assert.Equal(t, []string{"south"}, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
	h.submitLostEpochs(reports)
	assert.Empty(t, h.state.BuildDirectory(true).Recovery.UnreportedDepotIds)
	assert.True(t, h.getDepot("yard").getRecord("s1").IsOverdrawing)
}

func TestReportShowsThatAFailedWriteMayHaveDeletedTheGuard(t *testing.T) {
	for _, handover := range []*chargerpb.OcppHandover{{GuardFailure: "Rejected"}, {IsGuardUnconfirmed: true}, {MayHaveStopped: true}} {
		h, _ := newStationHarness(t)
		h.writeRecord("north", "n1", &wire.ChargerRecord{DeviceId: []byte("station"), IsConfigured: true})
		encoded, err := (&chargerpb.OcppDeviceState{Handover: handover}).MarshalVT()
		require.NoError(t, err)

		h.submitLostEpochs(h.restoreAfter(func() {
			h.writeRecord("north", "n1", &wire.ChargerRecord{IsConfigured: true, OcppDeviceState: encoded})
		}))

		var deviceState chargerpb.OcppDeviceState
		require.NoError(t, deviceState.UnmarshalVT(h.getDepot("north").getRecord("n1").OcppDeviceState))
		assert.Equal(t, !handover.MayHaveStopped, deviceState.Handover.GetIsGuardUnconfirmed(), "handover {%v}", handover)
	}
}

func TestRepeatedRetirementDrainsWithTheReportedLossOfTrust(t *testing.T) {
	h, north := newStationHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 16, 0, "old"))
	h.submitLostEpochs(h.restoreAfter(func() {
		h.requireSaved(newRetireWrite("n1"))
		north.Chargers[0].Ocpp.Trust = "uncontrolled"
		h.requireSaved(allowLoosening(newTopologyWrite(nil, north.CloneVT())))
	}))

	h.requireSaved(withRecoveryToken(newRetireWrite("n1")))

	assert.Equal(t, "uncontrolled", h.getDepot("north").assignment.Draining[0].Charger.Ocpp.Trust)
}

func TestLateReportCountsAnOverdrawingDeviceWhoseRetirementWasRepeated(t *testing.T) {
	h, _ := newStationHarness(t)
	require.True(t, h.writeCeilings("north", "n1", 16, 0, "old"))
	reports := h.restoreAfter(func() {
		h.writeRecord("north", "n1", &wire.ChargerRecord{LimitCeilingAmps: 32, FallbackCeilingAmps: 32, IsOverdrawing: true})
		h.requireSaved(newRetireWrite("n1"))
	})
	h.requireSaved(withRecoveryToken(newRetireWrite("n1")))
	h.writeCeilings("north", "n1", 0, 0, "")
	require.Empty(t, h.getDepot("north").assignment.Draining)

	h.submitLostEpochs(reports)
	h.requireSaved(newConfirmWrite("recovery"))

	var failure error
	if draining := h.getDepot("north").assignment.Draining; len(draining) != 1 {
		failure = fmt.Errorf("expected the retired device to count, actual draining chargers: %d", len(draining))
	}
	knownbug.ExpectFailure(t, "drain-precedes-report", "actual draining chargers: 0", failure)
}
