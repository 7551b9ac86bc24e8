package state

import (
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/core/rules"
	"github.com/veltra-depots/ampgrant/internal/wire"
)

func sortRules(list []*wire.Rule) []*wire.Rule {
	slices.SortFunc(list, func(a, b *wire.Rule) int { return strings.Compare(a.Id, b.Id) })
	return list
}

// isWide reports whether the rule exists and has a fleet or label scope.
func isWide(rule *wire.Rule) bool {
	return rule != nil && rule.Scope.Depot == "" && rule.Scope.Charger == ""
}

// resolvedRule is a rule with the charger that it names. Its zero value is an absent rule.
type resolvedRule struct {
	rule *wire.Rule
	// charger is set for a charger scope, if the charger is known.
	charger *chargerEntry
}

// resolveRule looks up the charger that rule names, if any. rule may be nil.
func (s *State) resolveRule(rule *wire.Rule) resolvedRule {
	return resolvedRule{rule: rule, charger: s.chargers.entries[rule.GetScope().GetCharger()]}
}

// hasLabels reports whether required is not empty and labels includes all of it.
func hasLabels(labels, required map[string]string) bool {
	return (&rules.Scope{Labels: required}).MatchesLabels(labels)
}

// isInScope decides for all scopes but a charger's.
func (d *depot) isInScope(scope *wire.Scope) bool {
	switch {
	case d.config == nil:
		return false
	case scope.Depot != "":
		return scope.Depot == d.id && (scope.Circuit == "" || d.circuitPaths[scope.Circuit] != nil)
	default:
		return scope.Fleet || hasLabels(d.config.Labels, scope.Labels)
	}
}

// appendTargetDepots appends, in id order, the depots to which a rule applies
// whenever its schedule is active. An absent or dormant rule has none. A charger's
// rules stay with the depot in which it counts until it has drained.
func (s *State) appendTargetDepots(depots []*depot, resolved resolvedRule) []*depot {
	switch rule := resolved.rule; {
	case resolved.charger != nil:
		if depot := resolved.charger.countingDepot; depot != nil && depot.config != nil {
			depots = append(depots, depot)
		}
	case rule == nil || rule.Scope.Charger != "":
	case rule.Scope.Depot != "":
		if depot := s.depots[rule.Scope.Depot]; depot != nil && depot.isInScope(rule.Scope) {
			depots = append(depots, depot)
		}
	default:
		for _, depot := range s.sortedDepots {
			if depot.isInScope(rule.Scope) {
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

// listDepotRules is the inverse of appendTargetDepots, in rule id order.
func (s *State) listDepotRules(depot *depot) []*wire.Rule {
	if depot.config == nil {
		return nil
	}
	saved := slices.Concat(s.rules.byDepot[depot.id], s.rules.byDepot[wideKey])
	for _, slot := range depot.slots {
		saved = append(saved, s.chargers.getCharger(slot.charger.Id).rules...)
	}
	return sortRules(slices.DeleteFunc(decodeRules(saved), func(rule *wire.Rule) bool {
		return rule.Scope.Charger == "" && !depot.isInScope(rule.Scope)
	}))
}
