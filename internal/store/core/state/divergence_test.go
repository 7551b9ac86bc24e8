package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEffectHashCoversWhatOwnersAndWritersGet(t *testing.T) {
	hashWrite := func(prepare func(*harness), amps int32) uint64 {
		h, rule := newFleetHarness(t), newRule("utility", northScope)
		prepare(h)
		rule.MaxAmps = &amps
		return h.applyEntry(newEntry(t, newRuleWrite("utility", "cap", rule))).ExtendHash(0, h.state.GetRevision())
	}
	expected := hashWrite(func(*harness) {}, 10)
	assert.Equal(t, expected, hashWrite(func(*harness) {}, 10))
	assert.NotEqual(t, expected, hashWrite(func(*harness) {}, 11))
	assert.NotEqual(t, expected, hashWrite(func(h *harness) { h.connectController("a", 2) }, 10))
}

func TestDivergenceHoldsAllDepotsUntilAnyAdminConfirms(t *testing.T) {
	h := newFleetHarness(t)
	for range 2 {
		h.applyEntry(&wire.Entry{DivergedMemberNames: []string{"store-1", "store-2"}})
	}
	assert.True(t, h.getDepot("north").assignment.IsUnconfirmed)
	assert.False(t, h.state.IsUnusedRecovery(), "nodes would take the cluster for an abandoned restore")
	h.requireSaved(newRuleWrite("operator", "cap", newRule("operator", northScope)))
	h.requireRefused(&wire.Write{TokenId: "safety", Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}}, wire.Refusal_CODE_FORBIDDEN, "token")
	h.requireSaved(&wire.Write{TokenId: "admin", Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	assert.False(t, h.getDepot("north").assignment.IsUnconfirmed)
}

// BenchmarkHashEffectsOfOneRule is what each member adds to BenchmarkApplyOneRule.
func BenchmarkHashEffectsOfOneRule(b *testing.B) {
	h := newFleetHarness(b)
	effects := h.applyEntry(newEntry(b, newRuleWrite("operator", "cap", newRule("operator", northScope))))
	var hash uint64
	for b.Loop() {
		hash = effects.ExtendHash(hash, 1)
	}
}
