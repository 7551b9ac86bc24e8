package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// All tiers and depots share one namespace of ids, and none may block a more important rule by using its id first.
// So the stored rule moves to an unused id. To replace it would let a token lift a cap that it may not change.

const (
	displacedInfix         = ".displaced-"
	maxRevisionDigits      = 16
	maxNamedDisplacedCount = 10
)

// mustDisplaceRule reports whether requested takes the id of stored, which the caller may not change. Either may be nil.
// It does so from a lower tier, and a safety rule also does so from a safety rule of other depots.
func (s *State) mustDisplaceRule(caller *wire.Token, stored, requested *wire.Rule) bool {
	switch {
	case stored == nil || requested == nil || s.isReplaying(migrate.NoRuleDisplacement):
		return false
	case !isAdmin(caller) && (getTierIndex(requested) < getTierIndex(stored) || requested.IsSafety() && !s.canSeeRule(caller, stored)):
		return true
	}
	// The caller may mean its own rule, which stored has displaced.
	return requested.IsSafety() && stored.IsSafety() && !hasSameTarget(stored, requested) &&
		slices.ContainsFunc(s.listDisplacedRules(caller, stored), func(rule *wire.Rule) bool { return rule.IsSafety() && !hasSameTarget(rule, stored) })
}

func hasSameTarget(a, b *wire.Rule) bool {
	return a.Tier == b.Tier && a.Scope.EqualVT(b.Scope)
}

// listDisplacedRules returns the rules that have lost their id to stored, and that the caller may change.
func (s *State) listDisplacedRules(caller *wire.Token, stored *wire.Rule) (displaced []*wire.Rule) {
	prefix := stored.Id + displacedInfix
	if maxLength := topology.MaxIDLength - len(displacedInfix) - maxRevisionDigits; len(stored.Id) > maxLength {
		prefix = stored.Id[:maxLength]
	}
	for id, data := range s.rules.Ascend(prefix) {
		if !bytes.HasPrefix(id, []byte(prefix)) {
			break
		}
		index := bytes.LastIndex(id, []byte(displacedInfix))
		if index < 0 || string(id) != formatDisplacedID(stored.Id, string(id[index:])) {
			continue
		}
		if rule := ruleset.Decode(data); rule.Id != stored.Id && s.authorizeRule(caller, rule) == nil {
			displaced = append(displaced, rule)
		}
	}
	return displaced
}

func formatScope(scope *wire.Scope) string {
	switch {
	case scope.Charger != "":
		return "charger " + scope.Charger
	case scope.Circuit != "":
		return "circuit " + scope.Depot + "/" + scope.Circuit
	case scope.Depot != "":
		return "depot " + scope.Depot
	case scope.Fleet:
		return "the fleet"
	}
	return "the labels " + formatLabels(scope.Labels)
}

func formatDisplacedID(oldID, suffix string) string {
	return oldID[:min(len(oldID), topology.MaxIDLength-len(suffix))] + suffix
}

// checkFormerOwner keeps a cap from a caller that may mean the rule which that cap has displaced, by a refusal or a displacement. A precondition shows
// that the caller has seen the higher tier. It says nothing within the safety tier, because the CLI reads the version by itself.
func (s *State) checkFormerOwner(caller *wire.Token, edits []ruleEdit) *wire.Refusal {
	var isEdited map[string]bool
	for index := range edits {
		edit := &edits[index]
		stored, requested := edit.oldRule.rule, edit.newRule.rule
		if edit.isUpdate || edit.displacesOldRule || !stored.HasCapHistory() || requested != nil && hasSameTarget(stored, requested) {
			continue
		}
		displaced := s.listDisplacedRules(caller, stored)
		if len(displaced) > 0 && isEdited == nil {
			isEdited = map[string]bool{}
			for _, other := range edits {
				isEdited[other.oldRule.rule.GetId()] = true
			}
		}
		if slices.ContainsFunc(displaced, func(rule *wire.Rule) bool {
			return !isEdited[rule.Id] && !hasSameTarget(rule, stored) && (rule.IsSafety() || !edit.isConditional)
		}) {
			// Any tier can save a rule under an id that looks displaced, and must not block a safety cap with it.
			if edit.displacesOldRule = requested.IsSafety(); edit.displacesOldRule {
				continue
			}
			refusal := refuseSharedID(stored, displaced)
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}

func refuseSharedID(stored *wire.Rule, displaced []*wire.Rule) *wire.Refusal {
	var names []string
	for _, rule := range displaced[:min(len(displaced), maxNamedDisplacedCount)] {
		names = append(names, fmt.Sprintf("%s (%s, %s)", rule.Id, rule.Tier, formatScope(rule.Scope)))
	}
	return refuse(wire.Refusal_CODE_CONFLICT, "id", stored.Id,
		"has been used by rules that may have different writers: it now names a %s rule for %s, and earlier ones continue as %s; if you mean one of those, "+
			"use its id; otherwise let a token that is limited to this rule's depots change it, or first give those other ids",
		stored.Tier, formatScope(stored.Scope), strings.Join(names, ", "))
}

// isSafetyCut reports whether the operation adds a safety rule or tightens one.
func (s *State) isSafetyCut(caller *wire.Token, operation *wire.RuleOperation) bool {
	stored := s.rules.GetRule(operation.Id)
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
		for oldID := rule.Id; isInBatch[rule.Id] || s.rules.GetRule(rule.Id) != nil; {
			number++
			rule.Id = formatDisplacedID(oldID, fmt.Sprint(displacedInfix, number))
		}
		edits = append(edits, s.resolveOperation(&wire.RuleOperation{Id: rule.Id, Rule: rule}, &resolver{}))
	}
	return edits
}
