package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// resolvedRule is a rule with the charger that it names. Its zero value is an absent rule.
type resolvedRule struct {
	rule *wire.Rule
	// charger is zero unless the rule has a charger scope and the charger is known.
	charger chargerLocation
}

// resolveRule looks up the charger that rule names, if any. rule may be nil.
func (s *State) resolveRule(rule *wire.Rule) resolvedRule {
	return s.resolveRuleNear(rule, nil)
}

func (s *State) resolveRuleNear(rule *wire.Rule, cursor *packed.Cursor) resolvedRule {
	resolved := resolvedRule{rule: rule}
	if chargerID := rule.GetScope().GetCharger(); chargerID != "" {
		resolved.charger = s.chargers.getChargerNear(chargerID, cursor)
	}
	return resolved
}

// getChargerDepotID returns "" unless the rule names a charger that a depot counts.
func (r resolvedRule) getChargerDepotID() string {
	if r.charger.countingDepot == nil {
		return ""
	}
	return r.charger.countingDepot.id
}

// hasLabels reports whether required is not empty and labels includes all of it.
func hasLabels(labels, required map[string]string) bool {
	return (&rules.Scope{Labels: required}).MatchesLabels(labels)
}

// isInScope decides for all scopes but a charger's. An absent config is in none.
func (c *configSummary) isInScope(scope *wire.Scope) bool {
	switch {
	case c == nil || scope.Depot != "" && scope.Depot != c.id:
		return false
	case scope.Circuit != "":
		_, exists := c.circuitIDs.Get(scope.Circuit)
		return exists
	default:
		return scope.Depot != "" || scope.Fleet || hasLabels(c.labels, scope.Labels)
	}
}

// appendTargetDepots appends, in id order, the depots to which a rule applies
// whenever its schedule is active. An absent or dormant rule has none. A charger's
// rules stay with the depot in which it counts until it has drained.
func (s *State) appendTargetDepots(depots []*depot, resolved resolvedRule) []*depot {
	switch rule := resolved.rule; {
	case rule == nil:
	case rule.Scope.Charger != "":
		if depot := resolved.charger.countingDepot; depot != nil && depot.lastSummary != nil {
			depots = append(depots, depot)
		}
	case rule.Scope.Depot != "":
		if depot := s.depots[rule.Scope.Depot]; depot != nil && depot.lastSummary.isInScope(rule.Scope) {
			depots = append(depots, depot)
		}
	default:
		for _, depot := range s.sortedDepots {
			if depot.lastSummary.isInScope(rule.Scope) {
				depots = append(depots, depot)
			}
		}
	}
	return depots
}

// appendInformedDepots appends the depots whose own updates carry the rule: it is
// active or scheduled, and not wide. In Version1 they carry all active rules.
func (s *State) appendInformedDepots(depots []*depot, resolved resolvedRule) []*depot {
	if s.isReplaying(migrate.ActiveRulesInEachDepot) {
		return s.appendActiveDepots(depots, resolved)
	}
	if resolved.rule == nil || resolved.rule.IsWide() || s.clock.hasRuleEnded(resolved.rule) {
		return depots
	}
	return s.appendTargetDepots(depots, resolved)
}

// listDepotRules is the inverse of appendTargetDepots, in rule id order.
func (s *State) listDepotRules(layout *depotLayout) []*wire.Rule {
	summary := layout.depot.lastSummary
	if summary == nil {
		return nil
	}
	list := s.listDepotScopeRules(summary, ruleset.ClassAny)
	for _, slot := range layout.slots {
		list = slices.AppendSeq(list, s.rules.IterateTargetRules(ruleset.GetChargerTarget(slot.charger.Id), ruleset.ClassAny))
	}
	return wire.SortRules(s.appendWideRules(list, summary))
}

// listDepotScopeRules returns the rules of a class that name the depot or one of its circuits.
func (s *State) listDepotScopeRules(summary *configSummary, class ruleset.Class) []*wire.Rule {
	list := slices.Collect(s.rules.IterateTargetRules(ruleset.GetDepotTarget(summary.id), class))
	return slices.DeleteFunc(list, func(rule *wire.Rule) bool { return !summary.isInScope(rule.Scope) })
}

// appendWideRules accepts a nil summary.
func (s *State) appendWideRules(list []*wire.Rule, summary *configSummary) []*wire.Rule {
	return append(list, slices.DeleteFunc(s.rules.ListWideRules(), func(rule *wire.Rule) bool { return !summary.isInScope(rule.Scope) })...)
}

// listSharedRules returns the rules of a depot that do not name a charger and that may
// restrict a change of its topology, in no defined order. guardedRules is from indexGuardedRules.
func (s *State) listSharedRules(guardedRules scopeIndex, summary *configSummary) []*wire.Rule {
	return append(guardedRules.listRules(summary), s.listDepotScopeRules(summary, ruleset.ClassGuarded)...)
}
