package state

import (
	"slices"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/wire"
)

// wideKey is the key in ruleSet.byDepot of the rules with a fleet or label scope.
const wideKey = ""

// savedRule is the current value of a rule id.
type savedRule struct {
	encoded encodedRule
	// identityBytes is the length of the identity at the start of encoded.
	identityBytes int
	version       uint64
	// charger is set for a charger scope.
	charger *chargerEntry
	// These are the positions in the list of the scope's target and in ruleSet.list.
	targetIndex, listIndex int32
}

// resolve accepts nil, for which it returns an absent rule.
func (r *savedRule) resolve() resolvedRule {
	if r == nil {
		return resolvedRule{}
	}
	return resolvedRule{r.encoded.decode(), r.charger}
}

func (r *savedRule) hasSameIdentity(other *savedRule) bool {
	return r != nil && r.encoded[:r.identityBytes] == other.encoded[:other.identityBytes]
}

func newSavedRule(rule *wire.Rule) savedRule {
	encoded, identityBytes := encodeRule(rule)
	return savedRule{encoded: encoded, identityBytes: identityBytes, version: rule.Version}
}

func decodeRules(list []*savedRule) []*wire.Rule {
	decoded := make([]*wire.Rule, len(list))
	for index, saved := range list {
		decoded[index] = saved.encoded.decode()
	}
	return decoded
}

// ruleSet holds the saved rules. Each is also in the list of the target that its
// scope names, whether or not that target exists.
type ruleSet struct {
	byID map[string]*savedRule
	list []*savedRule
	// encoded is parallel to list, so a snapshot captures all rules with one copy.
	encoded []encodedRule
	// sortedIDs serves pagination.
	sortedIDs *btree.Set[string]
	// byDepot has the lists other than those of chargerEntry, in no particular order.
	byDepot map[string][]*savedRule
}

func newRuleSet() ruleSet {
	return ruleSet{byID: map[string]*savedRule{}, sortedIDs: new(btree.Set[string]), byDepot: map[string][]*savedRule{}}
}

func (r *ruleSet) getTargetList(resolved resolvedRule) []*savedRule {
	if resolved.charger != nil {
		return resolved.charger.rules
	}
	return r.byDepot[resolved.rule.Scope.Depot]
}

func (r *ruleSet) setTargetList(resolved resolvedRule, list []*savedRule) {
	switch {
	case resolved.charger != nil:
		resolved.charger.rules = list
	case len(list) == 0:
		delete(r.byDepot, resolved.rule.Scope.Depot)
	default:
		r.byDepot[resolved.rule.Scope.Depot] = list
	}
}

// addRule needs an unused id. saved is newSavedRule(added.rule).
func (r *ruleSet) addRule(added resolvedRule, saved savedRule) {
	targetList := r.getTargetList(added)
	saved.charger, saved.targetIndex, saved.listIndex = added.charger, int32(len(targetList)), int32(len(r.list))
	r.setTargetList(added, append(targetList, &saved))
	r.list, r.encoded = append(r.list, &saved), append(r.encoded, saved.encoded)
	r.byID[added.rule.Id] = &saved
	r.sortedIDs.Insert(added.rule.Id)
}

// removeRule moves the last rule of each list to the position of the removed one.
func (r *ruleSet) removeRule(removed resolvedRule) {
	saved, targetList := r.byID[removed.rule.Id], r.getTargetList(removed)
	targetList[len(targetList)-1].targetIndex, r.list[len(r.list)-1].listIndex = saved.targetIndex, saved.listIndex
	r.setTargetList(removed, replaceWithLast(targetList, saved.targetIndex))
	r.list, r.encoded = replaceWithLast(r.list, saved.listIndex), replaceWithLast(r.encoded, saved.listIndex)
	delete(r.byID, removed.rule.Id)
	r.sortedIDs.Delete(removed.rule.Id)
}

func replaceWithLast[T any](list []T, index int32) []T {
	list[index] = list[len(list)-1]
	return slices.Delete(list, len(list)-1, len(list))
}

// updateRule gives saved the value of next, which has the same identity.
func (r *ruleSet) updateRule(saved, next *savedRule) {
	saved.encoded, saved.version, r.encoded[saved.listIndex] = next.encoded, next.version, next.encoded
}
