package state

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// All tiers share one namespace of ids, and no tier may block a higher one by using an id first. So the
// lower tier's rule moves to an unused id. Replacing it would let a token lift another tier's cap.

// mustDisplaceRule is false for an admin, who replaces a rule of any tier.
func (s *State) mustDisplaceRule(caller *wire.Token, edit *ruleEdit) bool {
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	return oldRule != nil && newRule != nil && getTierIndex(newRule) < getTierIndex(oldRule) && !isAdmin(caller) && s.IsVersionAtLeast(Version4)
}

// appendDisplacedRules appends an edit that saves each displaced rule under its new id. That changes no tier's counts.
func (s *State) appendDisplacedRules(edits []ruleEdit) []ruleEdit {
	if !slices.ContainsFunc(edits, func(edit ruleEdit) bool { return edit.displacesOldRule }) {
		return edits
	}
	isInBatch := make(map[string]bool, len(edits))
	for index := range edits {
		isInBatch[edits[index].newRule.rule.GetId()] = true
	}
	number := s.revision
	for index := range edits {
		if !edits[index].displacesOldRule {
			continue
		}
		rule := edits[index].oldRule.rule.CloneVT()
		for oldID := rule.Id; isInBatch[rule.Id] || s.rules.getRule(rule.Id) != nil; {
			number++
			suffix := fmt.Sprintf(".displaced-%d", number)
			rule.Id = oldID[:min(len(oldID), topology.MaxIDLength-len(suffix))] + suffix
		}
		edits = append(edits, s.resolveOperation(&wire.RuleOperation{Id: rule.Id, Rule: rule}))
	}
	return edits
}
