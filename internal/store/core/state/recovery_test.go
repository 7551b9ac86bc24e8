package state_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// newRestoredHarness has the safety rule "cap" of 100 A, and the token "recovery".
func newRestoredHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("safety", "cap", newRule("safety", fleetScope)))
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.state = restoreCopy(t, h.state.TakeSnapshot())
	h.connectController("a", 2)
	return h
}

func withRecoveryToken(write *wire.Write) *wire.Write {
	write.TokenId = "recovery"
	return write
}

func newConfirmWrite(tokenID string) *wire.Write {
	return &wire.Write{TokenId: tokenID, Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}}
}

func newRevokeWrite(tokenID, revokedID string) *wire.Write {
	return &wire.Write{TokenId: tokenID, Change: &wire.Write_RevokeTokenId{RevokeTokenId: revokedID}}
}

func TestRestoredTokensCanOnlyTightenSafetyRules(t *testing.T) {
	editCap := func(edit func(*wire.Rule)) *wire.Write {
		rule := newRule("safety", fleetScope)
		edit(rule)
		return newRuleWrite("admin", "cap", rule)
	}
	h := newRestoredHarness(t)
	for _, write := range []*wire.Write{
		editCap(func(rule *wire.Rule) { rule.MaxAmps = new(int32(101)) }),
		editCap(func(rule *wire.Rule) { rule.MaxAmps, rule.MaxPercent = nil, new(int32(1)) }),
		editCap(func(rule *wire.Rule) { rule.Scope = &wire.Scope{Depot: "north"} }),
		editCap(func(rule *wire.Rule) { rule.Tier = "utility" }),
		editCap(func(rule *wire.Rule) { rule.EndUnixMicros = new(h.now.UnixMicro() + 1) }),
		newRuleWrite("safety", "cap", nil),
		newRuleWrite("utility", "other", newRule("utility", fleetScope)),
		newBatch("admin", &wire.RuleOperation{Id: "other", Rule: newRule("safety", fleetScope)}, &wire.RuleOperation{Id: "cap"}),
		newTopologyWrite(nil, newDepot("west")),
		newIsolateWrite("n1"),
		newTokenWrite(newToken("later", "admin")),
		newRevokeWrite("admin", "viewer"),
		newConfirmWrite("admin"),
	} {
		h.requireRefused(write, wire.Refusal_CODE_FORBIDDEN, "token")
	}
	h.requireRefused(newRuleWrite("operator", "other", newRule("safety", fleetScope)), wire.Refusal_CODE_FORBIDDEN, "tier")

	h.requireSaved(editCap(func(rule *wire.Rule) { rule.MaxAmps = new(int32(99)) }))
	setWatts := func(eachWatts, totalWatts int32) *wire.Write {
		return editCap(func(rule *wire.Rule) {
			rule.MaxAmps, rule.MaxWatts, rule.TotalMaxWatts = new(int32(99)), &eachWatts, &totalWatts
		})
	}
	h.requireSaved(setWatts(5000, 9000))
	h.requireRefused(setWatts(5001, 9000), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireRefused(setWatts(5000, 9001), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireSaved(newRuleWrite("safety", "other", newRule("safety", fleetScope)))
	assert.Equal(t, []string{"cap", "other"}, h.readRuleIDs("viewer", nil))
}

func TestOnlyTheTokenOfTheRestoreConfirmsIt(t *testing.T) {
	h := newRestoredHarness(t)
	h.requireSaved(withRecoveryToken(newTokenWrite(newToken("later", "admin"))))
	h.requireSaved(newRuleWrite("later", "cap", nil))
	h.requireRefused(newConfirmWrite("later"), wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireRefused(newRevokeWrite("later", "recovery"), wire.Refusal_CODE_CONFLICT, "id")
	before := h.getDepot("north")
	require.True(t, before.assignment.IsUnconfirmed)

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Greater(t, h.getDepot("north").epoch, before.epoch)
	assert.False(t, h.getDepot("north").assignment.IsUnconfirmed)
	assert.Nil(t, h.state.BuildDirectory(true).Recovery)
	h.requireRefused(newConfirmWrite("recovery"), wire.Refusal_CODE_CONFLICT, "")
	h.requireSaved(newRevokeWrite("admin", "recovery"))
}

func TestReappliedTopologyAssumesTheGrantsThatTheRestoreLost(t *testing.T) {
	h := newRestoredHarness(t)
	north := newDepot("north", "n1", "n2", "added")
	north.Chargers[0].MaxAmps, north.Chargers[0].FallbackAmps = 63, 16

	h.requireSaved(withRecoveryToken(newTopologyWrite(nil, north)))

	for chargerID, expected := range map[string][]int32{"n1": {63, 16}, "n2": {32, 6}, "added": {32, 6}} {
		record := h.getDepot("north").getRecord(chargerID)
		assert.Equal(t, expected, []int32{record.LimitCeilingAmps, record.FallbackCeilingAmps}, chargerID)
	}
	assert.True(t, h.getDepot("north").assignment.IsUnconfirmed)
}

func TestAuditExportResumesAfterAnEntryThatTheRestoreLost(t *testing.T) {
	h := newFleetHarness(t)
	backup := restoreCopy(t, h.state.TakeSnapshot())
	h.requireSaved(newNumberedBatch("safety", "lost", 3, newRule("safety", northScope)))
	position := readAudit(h.state, "viewer", nil).LatestAuditNumber

	h.state = backup
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.requireSaved(newNumberedBatch("safety", "later", 3, newRule("safety", northScope)))

	var actions []string
	for _, entry := range readAudit(h.state, "viewer", &wire.AuditFilter{AfterNumber: &position}).AuditEntries {
		actions = append(actions, entry.Action)
	}
	assert.Equal(t, []string{"restore", "put_rule", "put_rule", "put_rule"}, actions)
}

func TestConfirmationWithdrawsABudgetThatAnotherDepotHolds(t *testing.T) {
	h := newTotalHarness(t)
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.connectController("a", 2)
	for _, chargerID := range []string{"n1", "n2"} {
		h.writeRecord("north", chargerID, &wire.ChargerRecord{Responsive: true})
	}
	h.writeRecord("south", "s1", &wire.ChargerRecord{Responsive: true, TargetAmps: 30, LimitCeilingAmps: 30})
	h.reportEnforced("north", 64)
	h.reportUsage("south", 32, &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 30})
	require.Positive(t, *h.getBudget("north").MaxAmps)

	h.requireSaved(newConfirmWrite("recovery"))

	assert.Zero(t, *h.getBudget("north").MaxAmps)
	h.settleBudgets(64, 32)
	h.requireBudgets(20, 10)
}

func TestOfflineDepotPausesNoVehicleUnderATotalThatHeldInTheBackup(t *testing.T) {
	for _, isLowered := range []bool{false, true} {
		h := newTotalHarness(t)
		require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
		h.connectController("a", 2)
		if isLowered {
			h.requireSaved(newRuleWrite("recovery", "feeder", newTotal(29)))
		}
		for _, chargerID := range []string{"n1", "n2"} {
			h.writeRecord("north", chargerID, &wire.ChargerRecord{Responsive: true, TargetAmps: 12, LimitCeilingAmps: 12})
		}

		h.reportDemand("south", newDemand(32, 0), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 32, FixedAmps: 32})
		h.reportDemand("north", newDemand(0, 2), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 24})

		assert.Equal(t, !isLowered, h.getBudget("north").FitsMinimums, "isLowered %v", isLowered)
	}
}

func TestDemandThatIsOlderThanTheRecordsPausesNoVehicleAfterARestore(t *testing.T) {
	for _, estimatedAmps := range []int32{32, 0} {
		h := newTotalHarness(t)
		require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
		h.connectController("a", 2)
		for _, chargerID := range []string{"n1", "n2"} {
			h.writeRecord("north", chargerID, &wire.ChargerRecord{Responsive: true, TargetAmps: 12, LimitCeilingAmps: 12})
		}
		demand := newDemand(32, 0)
		demand.EstimatedAmps = estimatedAmps
		h.reportDemand("south", demand, &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: 32, FixedAmps: 32})

		h.writeRecord("south", "s1", &wire.ChargerRecord{Responsive: true})
		h.reportDemand("north", newDemand(0, 2), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 24})

		assert.Equal(t, estimatedAmps > 0, h.getBudget("north").FitsMinimums, "estimatedAmps %d", estimatedAmps)
	}
}

func TestTotalThatHasHeldSinceTheRestoreExcusesNoEstimate(t *testing.T) {
	h := newTotalHarness(t)
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.connectController("a", 2)
	require.True(t, h.readTotal().Budgets[0].HeldInBackup)

	h.settleBudgets(64, 0)

	require.True(t, h.readTotal().IsEnforced)
	assert.False(t, h.readTotal().Budgets[0].HeldInBackup)
}

// newAssumedFallbackHarness has a restored total of 30 A. South counts at 24 A plus baseLoadAmps, and north has two vehicles.
func newAssumedFallbackHarness(t *testing.T, baseLoadAmps int32) *harness {
	h, south := newFleetHarness(t), newDepot("south", "s1")
	south.Chargers[0].FallbackAmps = 24
	h.putDepots(south)
	h.requireSaved(newRuleWrite("utility", "feeder", newTotal(30)))
	h.settleBudgets(64, 0)
	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
	h.connectController("a", 2)
	h.writeRecord("south", "s1", &wire.ChargerRecord{LimitCeilingAmps: 24, FallbackCeilingAmps: 24})
	for _, chargerID := range []string{"n1", "n2"} {
		h.writeRecord("north", chargerID, &wire.ChargerRecord{Responsive: true, TargetAmps: 12, LimitCeilingAmps: 12})
	}

	fixedAmps := 24 + baseLoadAmps
	h.reportDemand("south", newDemand(fixedAmps, 0), &wire.BudgetUsage{Version: h.getBudget("south").Version, HeldAmps: fixedAmps, FixedAmps: fixedAmps})
	h.reportDemand("north", newDemand(0, 2), &wire.BudgetUsage{Version: h.getBudget("north").Version, HeldAmps: 24})
	return h
}

func TestBaseLoadPausesVehiclesUnderATotalThatHeldInTheBackup(t *testing.T) {
	assert.False(t, newAssumedFallbackHarness(t, 19).getBudget("north").FitsMinimums)
}

func TestAssumedFallbacksPauseNoVehicleUnderATotalThatHeldInTheBackup(t *testing.T) {
	h := newAssumedFallbackHarness(t, 0)

	var failure error
	if !h.getBudget("north").FitsMinimums {
		failure = errors.New("north must pause its vehicles")
	}
	knownbug.ExpectFailure(t, "restore-stops-depots-under-total", "must pause", failure)
}

func TestTotalWithARemovedDepotHoldsInABackupOfVersion3(t *testing.T) {
	h := newTotalHarness(t)
	h.settleBudgets(64, 32)
	h.writeCeilings("south", "s1", 6, 6, "device")
	h.requireSaved(parseChange("-south"))
	require.True(t, h.readTotal().IsEnforced)
	h.downgradeToVersion3(func(*wire.Snapshot) {})

	require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))

	assert.True(t, h.readTotal().Budgets[0].HeldInBackup)
}
