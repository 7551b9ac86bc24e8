package state_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// newRuleIDHarness has the safety token "north", which is limited to that depot, and a rule in south.
func newRuleIDHarness(t *testing.T, id, storedTier string) (h *harness, storedVersion uint64) {
	h = newFleetHarness(t)
	limited := newToken("north", "safety")
	limited.DepotIds = []string{"north"}
	h.requireSaved(newTokenWrite(limited))
	return h, h.requireSaved(newRuleWrite(storedTier, id, newRule(storedTier, southScope)))
}

func TestRuleTakesItsIDFromALowerTierOrAnotherDepotWhichKeepsItsCap(t *testing.T) {
	for name, test := range map[string]struct {
		id, storedTier, tokenID, tier string
		ifVersion                     *uint64
		isUnconfirmed                 bool
	}{
		"lower tier":             {"stop", "operator", "safety", "safety", nil, false},
		"curtailment":            {"stop", "operator", "utility", "utility", nil, false},
		"longest id":             {strings.Repeat("x", topology.MaxIDLength), "utility", "safety", "safety", nil, false},
		"invisible rule":         {"stop", "operator", "north", "safety", new(uint64(0)), false},
		"safety of other depots": {"stop", "safety", "north", "safety", new(uint64(0)), false},
		"unconfirmed restore":    {"stop", "operator", "safety", "safety", nil, true},
	} {
		t.Run(name, func(t *testing.T) {
			h, _ := newRuleIDHarness(t, test.id, test.storedTier)
			if test.isUnconfirmed {
				require.NoError(t, h.state.StartGeneration(h.now.UnixMicro(), newToken("recovery", "admin")))
				h.connectController("a", 2)
			}

			h.requireSaved(newBatch(test.tokenID, &wire.RuleOperation{Id: test.id, Rule: newRule(test.tier, northScope), IfVersion: test.ifVersion}))

			assert.Equal(t, []string{test.id}, h.getDepot("north").listRuleIDs())
			displacedIDs := h.getDepot("south").listRuleIDs()
			require.Len(t, displacedIDs, 1)
			assert.Contains(t, displacedIDs[0], ".displaced-")
			assert.Equal(t, test.storedTier, h.getDepot("south").rules[displacedIDs[0]].Tier)
			assert.NoError(t, topology.ValidateID("id", displacedIDs[0]))
			assert.Equal(t, displacedIDs[0], readAudit(h.state, "viewer", nil).AuditEntries[0].SubjectId)
		})
	}
}

func TestPreconditionsApplyToAVisibleRuleOfALowerTier(t *testing.T) {
	h, version := newRuleIDHarness(t, "stop", "operator")
	newWrite := func(ifVersion uint64) *wire.Write {
		return newBatch("safety", &wire.RuleOperation{Id: "stop", Rule: newRule("safety", northScope), IfVersion: &ifVersion})
	}

	h.requireRefused(newWrite(0), wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
	h.requireRefused(newWrite(version+1), wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
	h.requireSaved(newWrite(version))
}

func TestNoOtherWriteMovesARule(t *testing.T) {
	h, _ := newRuleIDHarness(t, "stop", "utility")
	h.requireSaved(newRuleWrite("safety", "fleet", newRule("safety", fleetScope)))

	h.requireRefused(newRuleWrite("safety", "stop", nil), wire.Refusal_CODE_FORBIDDEN, "tier")
	h.requireRefused(newRuleWrite("operator", "stop", newRule("operator", northScope)), wire.Refusal_CODE_FORBIDDEN, "tier")
	h.requireRefused(newRuleWrite("operator", "stop", newRule("safety", northScope)), wire.Refusal_CODE_FORBIDDEN, "tier")
	h.requireRefused(newRuleWrite("north", "fleet", newRule("safety", northScope)), wire.Refusal_CODE_FORBIDDEN, "scope")
	h.requireSaved(newRuleWrite("admin", "stop", newRule("safety", northScope)))

	assert.ElementsMatch(t, []string{"fleet", "stop"}, h.readRuleIDs("viewer", nil))
}

func TestDryRunLeavesADisplacedRuleInForce(t *testing.T) {
	h, _ := newRuleIDHarness(t, "stop", "safety")

	preview := h.previewWrite(newRuleWrite("north", "stop", newRule("safety", northScope))).Preview
	require.Len(t, preview.Depots, 1)
	assert.Equal(t, "north", preview.Depots[0].DepotId)

	h.requireSaved(newRuleWrite("operator", "slow", newRule("operator", northScope)))
	north := h.previewWrite(newRuleWrite("north", "slow", newRule("safety", northScope))).Preview.Depots[0]
	assert.Empty(t, north.DeletedRuleIds)
	require.Len(t, north.PutRules, 1)
	assert.NotEqual(t, "slow", north.PutRules[0].Id, "the owner would replace the operator's rule")
}

func TestTotalKeepsItsBudgetsUnderAnotherID(t *testing.T) {
	safetyTotal := newTotal(500)
	safetyTotal.Tier = "safety"
	for name, write := range map[string]*wire.Write{
		"displaced by a cap":   newRuleWrite("safety", "feeder", newRule("safety", southScope)),
		"displaced by a total": newRuleWrite("safety", "feeder", safetyTotal),
		"renamed by a batch":   newBatch("utility", &wire.RuleOperation{Id: "feeder"}, &wire.RuleOperation{Id: "feeder.next", Rule: newTotal(30)}),
	} {
		t.Run(name, func(t *testing.T) {
			h := newTotalHarness(t)
			// The ceilings of north lag behind its cut.
			require.True(t, h.writeCeilings("north", "n1", 30, 0, ""))
			h.settleBudgets(0, 64)
			require.True(t, h.writeCeilings("south", "s1", 30, 0, ""))
			h.reportEnforced("north", 64)

			h.requireSaved(write)

			movedID := h.readRuleIDs("admin", &wire.RuleFilter{Tier: "utility"})[0]
			assert.Zero(t, *h.getDepot("north").rules[wire.GetBudgetID(movedID)].MaxAmps, "south has not been cut yet")
			assert.Equal(t, name == "displaced by a total", h.getBudget("north") != nil)
			assert.True(t, h.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_RuleId{RuleId: movedID}}).Decode().Total.IsEnforced)
		})
	}
}

func TestFormerOwnerOfAnIDDoesNotLiftTheCapThatTookIt(t *testing.T) {
	for _, id := range []string{"stop", strings.Repeat("x", topology.MaxIDLength)} {
		h, _ := newRuleIDHarness(t, id, "safety")
		version := h.requireSaved(newRuleWrite("north", id, newRule("safety", northScope)))
		displacedID := h.getDepot("south").listRuleIDs()[0]

		refusal := h.requireRefused(newRuleWrite("safety", id, nil), wire.Refusal_CODE_CONFLICT, "id")
		assert.Contains(t, refusal.Message, "rule for depot north, and earlier ones continue as "+displacedID+" (safety, depot south)")
		h.requireRefused(newBatch("safety", &wire.RuleOperation{Id: id, IfVersion: &version}), wire.Refusal_CODE_CONFLICT, "id")
		assert.Nil(t, h.previewWrite(newRuleWrite("north", id, nil)).Refusal, "its own writer lifts it")
		assert.Nil(t, h.previewWrite(newBatch("safety", &wire.RuleOperation{Id: id}, &wire.RuleOperation{Id: displacedID})).Refusal)

		h.requireSaved(newRuleWrite("safety", id, newRule("safety", southScope)))
		assert.Len(t, h.getDepot("north").listRuleIDs(), 1, "a cut is saved, and replaces no other depot's cap")
		assert.Contains(t, h.requireRefused(newRuleWrite("safety", id, nil), wire.Refusal_CODE_CONFLICT, "id").Message, displacedID)
	}
}

func TestAdminNeedsAVersionToLiftACapThatDisplacedALowerTier(t *testing.T) {
	h, _ := newRuleIDHarness(t, "stop", "operator")
	version := h.requireSaved(newRuleWrite("safety", "stop", newRule("safety", northScope)))

	h.requireRefused(newRuleWrite("admin", "stop", nil), wire.Refusal_CODE_CONFLICT, "id")
	h.requireRefused(newRuleWrite("admin", "stop", newRule("operator", southScope)), wire.Refusal_CODE_CONFLICT, "id")
	h.requireSaved(newBatch("admin", &wire.RuleOperation{Id: "stop", IfVersion: &version}))
}

func TestIDThatLooksDisplacedBlocksNoSafetyCap(t *testing.T) {
	h, _ := newRuleIDHarness(t, "stop.displaced-1", "operator")
	h.requireSaved(newRuleWrite("admin", "stop", newRule("safety", &wire.Scope{Charger: "n1"})))

	h.requireSaved(newRuleWrite("admin", "stop", newRule("safety", northScope)))

	assert.Equal(t, "north", h.getDepot("north").rules["stop"].Scope.Depot)
	assert.Len(t, h.getDepot("north").rules, 2, "the earlier cap stays in force")
}
