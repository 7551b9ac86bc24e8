package rulebook

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/refusals"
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
func (b *Book) mustDisplaceRule(caller *wire.Token, stored, requested *wire.Rule) bool {
	switch {
	case stored == nil || requested == nil || b.Fleet.IsReplaying(migrate.NoRuleDisplacement):
		return false
	case !access.IsAdmin(caller) && (getTierIndex(requested) < getTierIndex(stored) || requested.IsSafety() && !b.CanSeeRule(caller, stored)):
		return true
	}
	// The caller may mean its own rule, which stored has displaced.
	return requested.IsSafety() && stored.IsSafety() && !hasSameTarget(stored, requested) &&
		slices.ContainsFunc(b.listDisplacedRules(caller, stored), func(rule *wire.Rule) bool { return rule.IsSafety() && !hasSameTarget(rule, stored) })
}

func hasSameTarget(a, b *wire.Rule) bool {
	return a.Tier == b.Tier && a.Scope.EqualVT(b.Scope)
}

// listDisplacedRules returns the rules that have lost their id to stored, and that the caller may change.
func (b *Book) listDisplacedRules(caller *wire.Token, stored *wire.Rule) (displaced []*wire.Rule) {
	prefix := stored.Id + displacedInfix
	if maxLength := topology.MaxIDLength - len(displacedInfix) - maxRevisionDigits; len(stored.Id) > maxLength {
		prefix = stored.Id[:maxLength]
	}
	for id, data := range b.Set.Ascend(prefix) {
		if !bytes.HasPrefix(id, []byte(prefix)) {
			break
		}
		index := bytes.LastIndex(id, []byte(displacedInfix))
		if index < 0 || string(id) != formatDisplacedID(stored.Id, string(id[index:])) {
			continue
		}
		if rule := ruleset.Decode(data); rule.Id != stored.Id && b.Access.AuthorizeRule(caller, rule) == nil {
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
	return "the labels " + fleet.FormatLabels(scope.Labels)
}

func formatDisplacedID(oldID, suffix string) string {
	return oldID[:min(len(oldID), topology.MaxIDLength-len(suffix))] + suffix
}

// checkFormerOwner keeps a cap from a caller that may mean the rule which that cap has displaced, by a refusal or a displacement. A precondition shows
// that the caller has seen the higher tier. It says nothing within the safety tier, because the CLI reads the version by itself.
func (b *Book) checkFormerOwner(caller *wire.Token, edits []Edit) *wire.Refusal {
	var isEdited map[string]bool
	for index := range edits {
		edit := &edits[index]
		stored, requested := edit.OldRule.Rule, edit.NewRule.Rule
		if edit.IsUpdate || edit.DisplacesOldRule || !stored.HasCapHistory() || requested != nil && hasSameTarget(stored, requested) {
			continue
		}
		displaced := b.listDisplacedRules(caller, stored)
		if len(displaced) > 0 && isEdited == nil {
			isEdited = map[string]bool{}
			for _, other := range edits {
				isEdited[other.OldRule.Rule.GetId()] = true
			}
		}
		if slices.ContainsFunc(displaced, func(rule *wire.Rule) bool {
			return !isEdited[rule.Id] && !hasSameTarget(rule, stored) && (rule.IsSafety() || !edit.isConditional)
		}) {
			// Any tier can save a rule under an id that looks displaced, and must not block a safety cap with it.
			if edit.DisplacesOldRule = requested.IsSafety(); edit.DisplacesOldRule {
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
	return refusals.Newf(wire.Refusal_CODE_CONFLICT, "id", stored.Id,
		"has been used by rules that may have different writers: it now names a %s rule for %s, and earlier ones continue as %s; if you mean one of those, "+
			"use its id; otherwise let a token that is limited to this rule's depots change it, or first give those other ids",
		stored.Tier, formatScope(stored.Scope), strings.Join(names, ", "))
}

// IsSafetyCut reports whether the operation adds a safety rule or tightens one.
func (b *Book) IsSafetyCut(caller *wire.Token, operation *wire.RuleOperation) bool {
	stored := b.Set.GetRule(operation.Id)
	if b.mustDisplaceRule(caller, stored, operation.Rule) {
		stored = nil
	}
	return TightensSafety(stored, operation.Rule)
}

// appendDisplacedRules appends an edit that saves each displaced rule under its new id.
func (b *Book) appendDisplacedRules(edits []Edit) []Edit {
	if !slices.ContainsFunc(edits, func(edit Edit) bool { return edit.DisplacesOldRule }) {
		return edits
	}
	isInBatch := make(map[string]bool, len(edits))
	for index := range edits {
		isInBatch[edits[index].NewRule.Rule.GetId()] = true
	}
	number := *b.Revision
	for index := range edits {
		if !edits[index].DisplacesOldRule {
			continue
		}
		rule := edits[index].OldRule.Rule.CloneVT()
		for oldID := rule.Id; isInBatch[rule.Id] || b.Set.GetRule(rule.Id) != nil; {
			number++
			rule.Id = formatDisplacedID(oldID, fmt.Sprint(displacedInfix, number))
		}
		edits = append(edits, b.ResolveOperation(&wire.RuleOperation{Id: rule.Id, Rule: rule}, &Resolver{}))
	}
	return edits
}
