package state

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func sortRules(list []*wire.Rule) []*wire.Rule {
	slices.SortFunc(list, func(a, b *wire.Rule) int { return strings.Compare(a.Id, b.Id) })
	return list
}

// resolvedRule is a rule with the charger that it names. Its zero value is an absent rule.
type resolvedRule struct {
	rule *wire.Rule
	// charger is zero unless the rule has a charger scope and the charger is known.
	charger chargerLocation
}

// resolveRule looks up the charger that rule names, if any. rule may be nil.
func (s *State) resolveRule(rule *wire.Rule) resolvedRule {
	resolved := resolvedRule{rule: rule}
	if chargerID := rule.GetScope().GetCharger(); chargerID != "" {
		resolved.charger = s.chargers.getCharger(chargerID)
	}
	return resolved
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
		if depot := resolved.charger.countingDepot; depot != nil && depot.summary != nil {
			depots = append(depots, depot)
		}
	case rule.Scope.Depot != "":
		if depot := s.depots[rule.Scope.Depot]; depot != nil && depot.summary.isInScope(rule.Scope) {
			depots = append(depots, depot)
		}
	default:
		for _, depot := range s.sortedDepots {
			if depot.summary.isInScope(rule.Scope) {
				depots = append(depots, depot)
			}
		}
	}
	return depots
}

// appendActiveDepots is appendTargetDepots for the depots in which the rule is active now.
func (s *State) appendActiveDepots(depots []*depot, resolved resolvedRule) []*depot {
	return slices.DeleteFunc(s.appendTargetDepots(depots, resolved), func(depot *depot) bool {
		return !s.clock.isRuleActive(resolved.rule, depot)
	})
}

// appendInformedDepots is appendTargetDepots for a rule that is active or scheduled.
// Version1 tells owners of active rules only.
func (s *State) appendInformedDepots(depots []*depot, resolved resolvedRule) []*depot {
	if !s.IsVersionAtLeast(Version2) {
		return s.appendActiveDepots(depots, resolved)
	}
	if resolved.rule == nil || s.clock.hasRuleEnded(resolved.rule) {
		return depots
	}
	return s.appendTargetDepots(depots, resolved)
}

// listDepotRules is the inverse of appendTargetDepots, in rule id order.
func (s *State) listDepotRules(layout *depotLayout) []*wire.Rule {
	if layout.config == nil {
		return nil
	}
	list := s.listSharedRules(layout.depot.summary)
	for _, slot := range layout.slots {
		list = s.rules.appendTargetRules(list, getChargerTarget(slot.charger.Id))
	}
	return sortRules(list)
}

// listSharedRules returns the rules of a depot that do not name a charger.
func (s *State) listSharedRules(summary *configSummary) []*wire.Rule {
	list := s.rules.appendTargetRules(s.rules.wide.Values(), getDepotTarget(summary.id))
	return slices.DeleteFunc(list, func(rule *wire.Rule) bool { return !summary.isInScope(rule.Scope) })
}
