package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

var (
	northScope = &wire.Scope{Depot: "north"}
	southScope = &wire.Scope{Depot: "south"}
	fleetScope = &wire.Scope{Fleet: true}
)

func newNumberedBatch(tier, prefix string, count int, rule *wire.Rule) *wire.Write {
	operations := make([]*wire.RuleOperation, count)
	for index := range operations {
		operations[index] = &wire.RuleOperation{Id: fmt.Sprintf("%s-%06d", prefix, index), Rule: rule.CloneVT()}
	}
	return newBatch(tier, operations...)
}

func TestBatchIsAtomicUnderOneVersion(t *testing.T) {
	h := newFleetHarness(t)
	first := &wire.RuleOperation{Id: "first", Rule: newRule("utility", northScope)}
	for field, scope := range map[string]*wire.Scope{
		"scope.depot": {Depot: "west"}, "scope.circuit": {Depot: "north", Circuit: "x"},
		"scope.charger": {Charger: "x"}, "scope.labels": {Labels: map[string]string{"site": "x"}}, "scope": {},
	} {
		refusal := h.requireRefused(newBatch("utility", first, &wire.RuleOperation{Id: "second", Rule: newRule("utility", scope)}),
			wire.Refusal_CODE_INVALID, field)
		assert.EqualValues(t, 1, refusal.OperationIndex)
	}
	h.requireRefused(newBatch("utility", first, first), wire.Refusal_CODE_INVALID, "id")
	h.requireRefused(newBatch("utility", first, &wire.RuleOperation{Id: "absent"}), wire.Refusal_CODE_NOT_FOUND, "id")

	version := h.requireSaved(newBatch("utility", first, &wire.RuleOperation{Id: "second", Rule: newRule("utility", fleetScope)}))

	north := h.getDepot("north")
	assert.Equal(t, []uint64{version, version, version}, []uint64{north.revision, north.rules["first"].Version, north.rules["second"].Version})
	assert.Equal(t, []string{"second"}, h.getDepot("south").listRuleIDs())
}

func TestBatchMixesDeletionsAndReplacementsOnOneTarget(t *testing.T) {
	for _, scope := range []*wire.Scope{northScope, fleetScope, {Charger: "n1"}} {
		h := newFleetHarness(t)
		h.requireSaved(newNumberedBatch("utility", "cap", 4, newRule("utility", scope)))
		version := h.requireSaved(newBatch("utility", &wire.RuleOperation{Id: "cap-000000"},
			&wire.RuleOperation{Id: "cap-000003", Rule: newRule("utility", scope)}, &wire.RuleOperation{Id: "cap-000002"}))

		h.connectController("a", 2)
		assert.Equal(t, []string{"cap-000001", "cap-000003"}, h.getDepot("north").listRuleIDs())
		assert.Equal(t, version, h.getDepot("north").rules["cap-000003"].Version)
	}
}

func TestIfMatch(t *testing.T) {
	h := newFleetHarness(t)
	newPut := func(version uint64) *wire.Write {
		return newBatch("utility", &wire.RuleOperation{Id: "cap", Rule: newRule("utility", northScope), IfVersion: &version})
	}
	h.requireRefused(newPut(1), wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
	version := h.requireSaved(newPut(0))
	h.requireRefused(newPut(0), wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
	assert.Equal(t, version+1, h.requireSaved(newPut(version)))
	h.requireRefused(newPut(version), wire.Refusal_CODE_VERSION_MISMATCH, "If-Match")
}

func TestTokenWritesItsOwnTierOnly(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newRuleWrite("safety", "cap", newRule("safety", northScope)))
	const forbidden = wire.Refusal_CODE_FORBIDDEN
	h.requireRefused(newRuleWrite("operator", "other", newRule("safety", northScope)), forbidden, "tier")
	h.requireRefused(newRuleWrite("operator", "cap", newRule("operator", northScope)), forbidden, "tier")
	h.requireRefused(newRuleWrite("utility", "cap", nil), forbidden, "tier")
	h.requireRefused(newRuleWrite("viewer", "other", newRule("operator", northScope)), forbidden, "tier")
	h.requireRefused(newRuleWrite("nobody", "cap", nil), wire.Refusal_CODE_UNAUTHENTICATED, "token")
	h.requireSaved(newRuleWrite("admin", "cap", nil))
	assert.Empty(t, h.getDepot("north").rules)
}

func TestLimitedTokenStaysWithinItsDepots(t *testing.T) {
	byID, byLabel := newToken("limited", "utility"), newToken("limited", "utility")
	byID.DepotIds, byLabel.Labels = []string{"north"}, map[string]string{"site": "north"}
	for _, limited := range []*wire.Token{byID, byLabel} {
		h := newFleetHarness(t)
		h.requireSaved(newTokenWrite(limited))
		h.requireSaved(newRuleWrite("utility", "south-cap", newRule("utility", southScope)))
		h.requireSaved(newRuleWrite("utility", "fleet-cap", newRule("utility", fleetScope)))
		h.requireSaved(newRuleWrite("limited", "own", newRule("utility", &wire.Scope{Charger: "n1"})))
		for _, scope := range []*wire.Scope{southScope, fleetScope, {Charger: "s1"}, {Labels: map[string]string{"site": "south"}}} {
			h.requireRefused(newRuleWrite("limited", "own", newRule("utility", scope)), wire.Refusal_CODE_FORBIDDEN, "scope")
		}
		h.requireRefused(newRuleWrite("limited", "south-cap", newRule("utility", northScope)), wire.Refusal_CODE_FORBIDDEN, "scope")
		h.requireRefused(newRuleWrite("limited", "fleet-cap", nil), wire.Refusal_CODE_FORBIDDEN, "scope")

		assert.Equal(t, []string{"fleet-cap", "own"}, h.readRuleIDs("limited", nil))
		assert.Len(t, h.state.Read(&wire.Read{TokenId: "limited", Query: &wire.Read_Topology{}}).Decode().Depots, 1)
		assert.Len(t, h.state.Read(&wire.Read{TokenId: "limited", Query: &wire.Read_Audit{}}).Decode().AuditEntries, 2)
		assert.Equal(t, "north", h.state.Read(&wire.Read{TokenId: "limited", Query: &wire.Read_ChargerId{ChargerId: "n1"}}).Decode().ChargerDepotId)
		assert.NotNil(t, h.state.Read(&wire.Read{TokenId: "limited", Query: &wire.Read_ChargerId{ChargerId: "s1"}}).Decode().Refusal)
	}
}

func TestLastAdminTokenCannotBeRevoked(t *testing.T) {
	h := newHarness(t)
	revoke := &wire.Write{TokenId: "admin", Change: &wire.Write_RevokeTokenId{RevokeTokenId: "admin"}}
	h.requireRefused(revoke, wire.Refusal_CODE_CONFLICT, "id")
	h.requireRefused(newTokenWrite(newToken("viewer", "admin")), wire.Refusal_CODE_CONFLICT, "id")
	second := newToken("second", "admin")
	second.DepotIds = []string{"north"}
	h.requireRefused(newTokenWrite(second), wire.Refusal_CODE_INVALID, "role")
	h.requireSaved(newTokenWrite(newToken("second", "admin")))
	h.requireSaved(revoke)
	h.requireRefused(revoke, wire.Refusal_CODE_UNAUTHENTICATED, "token")
	assert.Empty(t, h.state.BuildDirectory(false).Tokens)
	assert.Len(t, h.state.BuildDirectory(true).Tokens, 6)
}

func TestDryRunPreviewsAndChangesNothing(t *testing.T) {
	h := newFleetHarness(t)
	version := h.requireSaved(newRuleWrite("utility", "cap", newRule("utility", northScope)))
	scheduled := newRule("utility", southScope)
	scheduled.Daily = &wire.DailyWindow{Start: "22:00", End: "23:00"}

	previews := h.previewWrite(newRuleWrite("utility", "cap", scheduled)).Preview.Depots

	require.Len(t, previews, 2)
	assert.Equal(t, []string{"cap"}, previews[0].DeletedRuleIds)
	assert.Equal(t, "cap", previews[1].PutRules[0].Id)
	assert.Equal(t, version, h.state.GetRevision())
	assert.Equal(t, []string{"cap"}, h.getDepot("north").listRuleIDs())
}

func TestEachTierHasItsOwnRuleLimit(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newNumberedBatch("utility", "wide", rulebook.MaxWideRuleCount, newRule("utility", fleetScope)))
	h.requireRefused(newRuleWrite("utility", "more", newRule("utility", fleetScope)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")
	h.requireSaved(newNumberedBatch("operator", "lower", rulebook.MaxWideRuleCount, newRule("operator", fleetScope)))
	h.requireSaved(newNumberedBatch("safety", "cut", rulebook.MaxWideRuleCount+rulebook.SafetyWideRuleReserve, newRule("safety", fleetScope)))
	h.requireRefused(newRuleWrite("safety", "more", newRule("safety", fleetScope)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")
	h.requireSaved(newRuleWrite("utility", "wide-000000", newRule("utility", fleetScope)))
	h.requireRefused(newNumberedBatch("utility", "x", state.MaxBatchOperationCount+1, nil), wire.Refusal_CODE_LIMIT_EXCEEDED, "operations")
}

func TestRulesAreFilteredAndPaged(t *testing.T) {
	h := newFleetHarness(t)
	for id, rule := range map[string]*wire.Rule{
		"a-fleet": newRule("safety", fleetScope), "b-n1": newRule("utility", &wire.Scope{Charger: "n1"}),
		"b-right": newRule("utility", &wire.Scope{Depot: "north", Circuit: "right"}), "c-south": newRule("safety", southScope),
	} {
		h.requireSaved(newRuleWrite("admin", id, rule))
	}
	assert.Equal(t, []string{"a-fleet", "c-south"}, h.readRuleIDs("viewer", &wire.RuleFilter{Tier: "safety"}))
	assert.Equal(t, []string{"a-fleet", "b-n1", "b-right"}, h.readRuleIDs("viewer", &wire.RuleFilter{DepotId: "north"}))
	assert.Equal(t, []string{"a-fleet", "b-n1"}, h.readRuleIDs("viewer", &wire.RuleFilter{ChargerId: "n1"}))
	assert.Equal(t, []string{"b-right"}, h.readRuleIDs("viewer", &wire.RuleFilter{IdPrefix: "b-", AfterId: "b-n1"}))
	for limit, expected := range map[uint32]bool{3: true, 4: false} {
		result := h.state.Read(&wire.Read{TokenId: "viewer", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{Limit: limit}}}).Decode()
		assert.Len(t, result.Rules, int(limit))
		assert.Equal(t, expected, result.Truncated)
	}
}

func TestALargeBatchIsRefusedAtItsFirstInvalidOperation(t *testing.T) {
	h := newFleetHarness(t)
	write := newNumberedBatch("utility", "cap", 10_000, newRule("utility", northScope))
	operations := write.GetRules().Operations
	operations[9_000].Rule = newRule("safety", northScope)
	for index := 3_000; index < 6_000; index += 100 {
		operations[index].Rule = newRule("utility", &wire.Scope{Labels: map[string]string{"site": "absent"}})
	}
	assert.EqualValues(t, 3_000, h.requireRefused(write, wire.Refusal_CODE_INVALID, "scope.labels").OperationIndex)
}
