package state

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// All tiers and depots share one namespace of ids, and none may block a more important rule by using its id first.
// So the stored rule moves to an unused id. To replace it would let a token lift a cap that it may not change.

// mustDisplaceRule reports whether requested takes the id of stored, which the caller may not change. Either may be nil.
// It does so from a lower tier, and a safety rule also does so from a safety rule of other depots.
func (s *State) mustDisplaceRule(caller *wire.Token, stored, requested *wire.Rule) bool {
	if stored == nil || requested == nil || isAdmin(caller) || !s.IsVersionAtLeast(Version4) {
		return false
	}
	return getTierIndex(requested) < getTierIndex(stored) || requested.IsSafety() && !s.canSeeRule(caller, stored)
}

// isSafetyCut reports whether the operation adds a safety rule or tightens one.
func (s *State) isSafetyCut(caller *wire.Token, operation *wire.RuleOperation) bool {
	stored := s.rules.getRule(operation.Id)
	if s.mustDisplaceRule(caller, stored, operation.Rule) {
		stored = nil
	}
	return tightensSafety(stored, operation.Rule)
}

// appendDisplacedRules appends an edit that saves each displaced rule under its new id.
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
