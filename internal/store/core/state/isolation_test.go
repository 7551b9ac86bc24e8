package state_test

import (
	"testing"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

func newSiteScope(depotID string) *wire.Scope {
	return &wire.Scope{Labels: map[string]string{"site": depotID}}
}

func newSiteTotal(depotID string, amps int32) *wire.Rule {
	return &wire.Rule{Tier: "utility", Scope: newSiteScope(depotID), TotalMaxAmps: &amps}
}

// newSharedTierHarness has the utility tokens "north" and "south", each limited to that depot's label.
func newSharedTierHarness(t *testing.T) *harness {
	h := newFleetHarness(t)
	h.controllers["a"].isConnected = false
	for _, depotID := range []string{"north", "south"} {
		limited := newToken(depotID, "utility")
		limited.Labels = newSiteScope(depotID).Labels
		h.requireSaved(newTokenWrite(limited))
	}
	return h
}

func TestLimitedTokenCannotUseUpTheWideRulesOfOthers(t *testing.T) {
	h := newSharedTierHarness(t)
	h.requireSaved(newNumberedBatch("north", "tariff", rulebook.MaxWideRuleCount, newRule("utility", newSiteScope("north"))))
	h.requireRefused(newRuleWrite("north", "extra", newRule("utility", newSiteScope("north"))), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")

	for tokenID, scope := range map[string]*wire.Scope{"south": newSiteScope("south"), "utility": fleetScope} {
		h.requireSaved(newNumberedBatch(tokenID, tokenID, rulebook.TokenRuleReserve, newRule("utility", scope)))
		h.requireRefused(newRuleWrite(tokenID, "extra", newRule("utility", scope)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")
	}
}

func TestLimitedTokenCannotUseUpTheTotalsOfOthers(t *testing.T) {
	h := newSharedTierHarness(t)
	h.requireSaved(newNumberedBatch("north", "day", rulebook.MaxTotalsPerDepot, newSiteTotal("north", 80)))
	h.requireRefused(newRuleWrite("north", "extra", newSiteTotal("north", 80)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")

	h.requireSaved(newNumberedBatch("utility", "fleet", rulebook.TokenTotalReserve, newTotal(50)))
	h.requireRefused(newRuleWrite("utility", "extra", newTotal(50)), wire.Refusal_CODE_LIMIT_EXCEEDED, "rules")

	// North is now above the limit, and these do not raise its count.
	h.requireSaved(newRuleWrite("south", "south", newSiteTotal("south", 10)))
	h.requireSaved(newRuleWrite("north", "day-000000", newSiteTotal("north", 10)))
}

func TestLabelsCannotRaiseTheTotalsOfADepotAboveTheLimit(t *testing.T) {
	h := newFleetHarness(t)
	south := newDepot("south", "s1")
	south.Labels["feeder"] = "f7"
	h.putDepots(south)
	feederTotal := newTotal(80)
	feederTotal.Scope = &wire.Scope{Labels: map[string]string{"feeder": "f7"}}
	h.requireSaved(newNumberedBatch("utility", "feeder", 9, feederTotal))
	h.requireSaved(newNumberedBatch("utility", "site", 8, newSiteTotal("north", 80)))

	for _, depot := range []*wire.Depot{newDepot("north", "n1", "n2"), newDepot("added")} {
		depot.Labels = map[string]string{"site": "north", "feeder": "f7"}
		h.requireRefused(newTopologyWrite(nil, depot), wire.Refusal_CODE_LIMIT_EXCEEDED, "labels")
	}
}
