package state

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/core/rules"
	"github.com/veltra-depots/ampgrant/internal/wire"
)

// ruleMap holds rules by id.
type ruleMap map[string]*wire.Rule

// appendTo appends the rules in no particular order.
func (m ruleMap) appendTo(list []*wire.Rule) []*wire.Rule {
	for _, rule := range m {
		list = append(list, rule)
	}
	return list
}

func sortRules(list []*wire.Rule) []*wire.Rule {
	slices.SortFunc(list, func(a, b *wire.Rule) int { return strings.Compare(a.Id, b.Id) })
	return list
}

// ruleSet holds the saved rules, which are immutable, and indexes them by the
// target that their scope names, whether or not that target exists.
type ruleSet struct {
	// byID is copy-on-write, so a snapshot captures it in constant time.
	byID      *btree.Map[string, *wire.Rule]
	wide      ruleMap
	byDepot   map[string]ruleMap
	byCharger map[string]ruleMap
}

func newRuleSet() ruleSet {
	return ruleSet{
		byID:      new(btree.Map[string, *wire.Rule]),
		wide:      ruleMap{},
		byDepot:   map[string]ruleMap{},
		byCharger: map[string]ruleMap{},
	}
}

// isWide reports whether the rule exists and has a fleet or label scope.
func isWide(rule *wire.Rule) bool {
	return rule != nil && rule.Scope.Depot == "" && rule.Scope.Charger == ""
}

// getRule returns nil if there is no such rule.
func (r *ruleSet) getRule(id string) *wire.Rule {
	rule, _ := r.byID.Get(id)
	return rule
}

// replaceRule replaces oldRule with newRule. One of them may be nil.
func (r *ruleSet) replaceRule(oldRule, newRule *wire.Rule) {
	if newRule == nil {
		r.byID.Delete(oldRule.Id)
	} else {
		r.byID.Set(newRule.Id, newRule)
		r.indexRule(newRule)
	}
	hasSameTarget := oldRule != nil && newRule != nil &&
		oldRule.Scope.Depot == newRule.Scope.Depot && oldRule.Scope.Charger == newRule.Scope.Charger
	if oldRule != nil && !hasSameTarget {
		r.unindexRule(oldRule)
	}
}

// getTargetIndex returns the index and the key of a rule that is not wide.
func (r *ruleSet) getTargetIndex(rule *wire.Rule) (map[string]ruleMap, string) {
	if rule.Scope.Charger != "" {
		return r.byCharger, rule.Scope.Charger
	}
	return r.byDepot, rule.Scope.Depot
}

func (r *ruleSet) indexRule(rule *wire.Rule) {
	if isWide(rule) {
		r.wide[rule.Id] = rule
		return
	}
	index, key := r.getTargetIndex(rule)
	if targeted := index[key]; targeted != nil {
		targeted[rule.Id] = rule
	} else {
		index[key] = ruleMap{rule.Id: rule}
	}
}

func (r *ruleSet) unindexRule(rule *wire.Rule) {
	if isWide(rule) {
		delete(r.wide, rule.Id)
		return
	}
	index, key := r.getTargetIndex(rule)
	if delete(index[key], rule.Id); len(index[key]) == 0 {
		delete(index, key)
	}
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

// appendTargetDepots appends, in id order, the depots to which rule applies
// whenever its schedule is active. A nil or dormant rule has none. A charger's
// rules stay with the depot in which it counts until it has drained.
func (s *State) appendTargetDepots(depots []*depot, rule *wire.Rule) []*depot {
	switch {
	case rule == nil:
	case rule.Scope.Charger != "":
		if depot := s.countingDepots[rule.Scope.Charger]; depot != nil && depot.config != nil {
			depots = append(depots, depot)
		}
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

// appendActiveDepots is appendTargetDepots for the depots in which rule is active now.
func (s *State) appendActiveDepots(depots []*depot, rule *wire.Rule) []*depot {
	return slices.DeleteFunc(s.appendTargetDepots(depots, rule), func(depot *depot) bool {
		return !s.clock.isRuleActive(rule, depot)
	})
}

// listDepotRules is the inverse of appendTargetDepots, in rule id order.
func (s *State) listDepotRules(depot *depot) []*wire.Rule {
	if depot.config == nil {
		return nil
	}
	list := s.rules.byDepot[depot.id].appendTo(s.rules.wide.appendTo(nil))
	list = slices.DeleteFunc(list, func(rule *wire.Rule) bool { return !depot.isInScope(rule.Scope) })
	for _, slot := range depot.slots {
		list = s.rules.byCharger[slot.charger.Id].appendTo(list)
	}
	return sortRules(list)
}
