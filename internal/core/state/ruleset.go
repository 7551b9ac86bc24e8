package state

import (
	"slices"
	"strings"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/core/rules"
	"github.com/veltra-depots/ampgrant/internal/wire"
)

func sortRules(list []*wire.Rule) []*wire.Rule {
	slices.SortFunc(list, func(a, b *wire.Rule) int { return strings.Compare(a.Id, b.Id) })
	return list
}

// wideKey is the key in ruleSet.byDepot of the rules with a fleet or label scope.
const wideKey = ""

// savedRule is a rule with its position in the index of its scope's target. Its
// zero value is an absent rule.
type savedRule struct {
	rule *wire.Rule
	// charger is set for a charger scope, if the charger is known.
	charger *chargerEntry
	index   int
	// listIndex is the position in ruleSet.list.
	listIndex int
}

// ruleSet holds the saved rules, which are immutable. Each is also in the list of
// the target that its scope names, whether or not that target exists.
type ruleSet struct {
	byID map[string]savedRule
	// list has all rules, so a snapshot captures them with one copy.
	list []*wire.Rule
	// sortedIDs serves pagination. Replacing a rule does not touch it.
	sortedIDs *btree.Set[string]
	// byDepot has the lists other than those of chargerEntry, in no particular order.
	byDepot map[string][]*wire.Rule
}

func newRuleSet() ruleSet {
	return ruleSet{byID: map[string]savedRule{}, sortedIDs: new(btree.Set[string]), byDepot: map[string][]*wire.Rule{}}
}

// isWide reports whether the rule exists and has a fleet or label scope.
func isWide(rule *wire.Rule) bool {
	return rule != nil && rule.Scope.Depot == "" && rule.Scope.Charger == ""
}

func (r *ruleSet) getRule(id string) savedRule {
	return r.byID[id]
}

func (r *ruleSet) getTargetList(saved savedRule) []*wire.Rule {
	if saved.charger != nil {
		return saved.charger.rules
	}
	return r.byDepot[saved.rule.Scope.Depot]
}

func (r *ruleSet) setTargetList(saved savedRule, list []*wire.Rule) {
	switch {
	case saved.charger != nil:
		saved.charger.rules = list
	case len(list) == 0:
		delete(r.byDepot, saved.rule.Scope.Depot)
	default:
		r.byDepot[saved.rule.Scope.Depot] = list
	}
}

func (r *ruleSet) addRule(added savedRule) {
	targetList := r.getTargetList(added)
	added.index, added.listIndex = len(targetList), len(r.list)
	r.setTargetList(added, append(targetList, added.rule))
	r.list = append(r.list, added.rule)
	r.byID[added.rule.Id] = added
	r.sortedIDs.Insert(added.rule.Id)
}

func (r *ruleSet) removeRule(id string) {
	removed := r.byID[id]
	r.setTargetList(removed, r.removeFromList(r.getTargetList(removed), removed.index, func(moved *savedRule) { moved.index = removed.index }))
	r.list = r.removeFromList(r.list, removed.listIndex, func(moved *savedRule) { moved.listIndex = removed.listIndex })
	delete(r.byID, id)
	r.sortedIDs.Delete(id)
}

// removeFromList moves the last rule of list to index, and calls setIndex for it.
func (r *ruleSet) removeFromList(list []*wire.Rule, index int, setIndex func(*savedRule)) []*wire.Rule {
	lastIndex := len(list) - 1
	moved := r.byID[list[lastIndex].Id]
	setIndex(&moved)
	r.byID[moved.rule.Id] = moved
	list[index] = moved.rule
	return slices.Delete(list, lastIndex, len(list))
}

// replaceRule replaces oldRule with newRule. One of them may be absent.
func (r *ruleSet) replaceRule(oldRule, newRule savedRule) {
	if oldRule.rule != nil && newRule.rule != nil && oldRule.charger == newRule.charger &&
		(newRule.charger != nil || oldRule.rule.Scope.Depot == newRule.rule.Scope.Depot) {
		// A removal since oldRule was read may have changed its indexes.
		saved := r.byID[oldRule.rule.Id]
		saved.rule = newRule.rule
		r.getTargetList(saved)[saved.index], r.list[saved.listIndex], r.byID[saved.rule.Id] = saved.rule, saved.rule, saved
		return
	}
	if oldRule.rule != nil {
		r.removeRule(oldRule.rule.Id)
	}
	if newRule.rule != nil {
		r.addRule(newRule)
	}
}

// resolveRule looks up the charger that rule names, if any. rule may be nil.
func (s *State) resolveRule(rule *wire.Rule) savedRule {
	return savedRule{rule: rule, charger: s.chargers.entries[rule.GetScope().GetCharger()]}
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
func (s *State) appendTargetDepots(depots []*depot, saved savedRule) []*depot {
	switch rule := saved.rule; {
	case saved.charger != nil:
		if depot := saved.charger.countingDepot; depot != nil && depot.config != nil {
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
func (s *State) appendActiveDepots(depots []*depot, saved savedRule) []*depot {
	return slices.DeleteFunc(s.appendTargetDepots(depots, saved), func(depot *depot) bool {
		return !s.clock.isRuleActive(saved.rule, depot)
	})
}

// listDepotRules is the inverse of appendTargetDepots, in rule id order.
func (s *State) listDepotRules(depot *depot) []*wire.Rule {
	if depot.config == nil {
		return nil
	}
	list := slices.Concat(s.rules.byDepot[depot.id], s.rules.byDepot[wideKey])
	list = slices.DeleteFunc(list, func(rule *wire.Rule) bool { return !depot.isInScope(rule.Scope) })
	for _, slot := range depot.slots {
		list = append(list, s.chargers.getCharger(slot.charger.Id).rules...)
	}
	return sortRules(list)
}
