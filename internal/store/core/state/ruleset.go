package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/packed"
)

// ruleTarget is a charger or a depot, whether or not it exists. It ends with a
// character that no id has, so it is not a prefix of another one.
type ruleTarget string

// wideTarget has the rules with a fleet or label scope.
const wideTarget ruleTarget = "w/"

func getChargerTarget(chargerID string) ruleTarget { return ruleTarget("c" + chargerID + "/") }
func getDepotTarget(depotID string) ruleTarget     { return ruleTarget("d" + depotID + "/") }

// getTargetKey returns the rule's key in ruleSet.byTarget.
func getTargetKey(rule *wire.Rule) string {
	switch {
	case rule.Scope.Charger != "":
		return string(getChargerTarget(rule.Scope.Charger)) + rule.Id
	case rule.Scope.Depot != "":
		return string(getDepotTarget(rule.Scope.Depot)) + rule.Id
	default:
		return string(wideTarget) + rule.Id
	}
}

// ruleSet holds the saved rules.
type ruleSet struct {
	// byID has an encodedRule for each id. The values of byTarget are empty.
	byID, byTarget packed.Map
	wideCount      int
}

// getRule returns nil for an unused id.
func (r *ruleSet) getRule(id string) *wire.Rule {
	data, _ := r.byID.Get(id)
	return decodeRule(data)
}

// appendTargetRules appends the rules whose scope names target, in id order.
func (r *ruleSet) appendTargetRules(list []*wire.Rule, target ruleTarget) []*wire.Rule {
	for key := range r.byTarget.Ascend(string(target)) {
		if len(key) < len(target) || ruleTarget(key[:len(target)]) != target {
			break
		}
		list = append(list, r.getRule(string(key[len(target):])))
	}
	return list
}

// addRule needs an unused id.
func (r *ruleSet) addRule(rule *wire.Rule, encoded encodedRule) {
	r.byID.Put(rule.Id, string(encoded))
	r.byTarget.Put(getTargetKey(rule), "")
	r.wideCount += countIf(isWide(rule))
}

func (r *ruleSet) removeRule(rule *wire.Rule) {
	r.byID.Delete(rule.Id)
	r.byTarget.Delete(getTargetKey(rule))
	r.wideCount -= countIf(isWide(rule))
}

// updateRule replaces a rule by one with the same scope.
func (r *ruleSet) updateRule(id string, encoded encodedRule) {
	r.byID.Put(id, string(encoded))
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
