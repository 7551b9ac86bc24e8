package state

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// ruleTarget is a charger or a depot, whether or not it exists. It ends with a
// character that no id has, so it is not a prefix of another one.
type ruleTarget string

func getChargerTarget(chargerID string) ruleTarget { return ruleTarget("c" + chargerID + "/") }
func getDepotTarget(depotID string) ruleTarget     { return ruleTarget("d" + depotID + "/") }

// getRuleTarget needs a rule that is not wide.
func getRuleTarget(rule *wire.Rule) ruleTarget {
	if rule.Scope.Charger != "" {
		return getChargerTarget(rule.Scope.Charger)
	}
	return getDepotTarget(rule.Scope.Depot)
}

// getTargetKey returns the key in ruleSet.byTarget of a rule that is not wide.
func getTargetKey(rule *wire.Rule) string {
	return string(getRuleTarget(rule)) + rule.Id
}

// ruleClass is a bit of a rule's value in ruleSet.byTarget. With it, a change of a
// depot decodes only the rules that it concerns, and not each of an operator's.
type ruleClass byte

const (
	classAny ruleClass = 1 << iota
	// classGuarded has the safety and utility rules.
	classGuarded
	classDaily
)

func getRuleClasses(rule *wire.Rule) ruleClass {
	classes := classAny
	if rule.Tier != string(rules.TierOperator) {
		classes |= classGuarded
	}
	if rule.Daily != nil {
		classes |= classDaily
	}
	return classes
}

// ruleSet holds the saved rules.
type ruleSet struct {
	// byID has an encodedRule for each id. The values of byTarget are one byte of classes.
	byID, byTarget packed.Map
	// wide has the rules with a fleet or label scope by id, decoded, since every
	// depot's list of rules reads all of them.
	wide   btree.Map[string, *wire.Rule]
	counts tierCounts
}

func (r *ruleSet) clone() ruleSet {
	return ruleSet{byID: r.byID.Clone(), byTarget: r.byTarget.Clone(), wide: *r.wide.Copy(), counts: r.counts}
}

// getRule returns nil for an unused id.
func (r *ruleSet) getRule(id string) *wire.Rule {
	data, _ := r.byID.Get(id)
	return decodeRule(data)
}

// appendTargetRules appends the rules of a class whose scope names target, in id order.
func (r *ruleSet) appendTargetRules(list []*wire.Rule, target ruleTarget, class ruleClass) []*wire.Rule {
	return slices.AppendSeq(list, r.iterateTargetRules(target, class))
}

func (r *ruleSet) iterateTargetRules(target ruleTarget, class ruleClass) iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		for key, classes := range r.byTarget.Ascend(string(target)) {
			if len(key) < len(target) || ruleTarget(key[:len(target)]) != target {
				return
			}
			if ruleClass(classes[0])&class != 0 && !yield(r.getRule(string(key[len(target):]))) {
				return
			}
		}
	}
}

// addRule needs an unused id.
func (r *ruleSet) addRule(rule *wire.Rule, encoded encodedRule) {
	r.updateRule(rule, encoded)
	r.counts.addRule(rule, 1)
	if !rule.IsWide() {
		r.byTarget.Put(getTargetKey(rule), string([]byte{byte(getRuleClasses(rule))}))
	}
}

func (r *ruleSet) removeRule(rule *wire.Rule) {
	r.byID.Delete(rule.Id)
	r.counts.addRule(rule, -1)
	if rule.IsWide() {
		r.wide.Delete(rule.Id)
	} else {
		r.byTarget.Delete(getTargetKey(rule))
	}
}

// updateRule replaces a rule by one with the same identity.
func (r *ruleSet) updateRule(rule *wire.Rule, encoded encodedRule) {
	r.byID.Put(rule.Id, string(encoded))
	if rule.IsWide() {
		r.wide.Set(rule.Id, rule)
	}
}
