package rulebook

import (
	"maps"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// A token that is limited to some depots may use up the limits of its tier. Each other
// token may then exceed them, as long as it has no more than these.
const (
	// TokenRuleReserve counts the token's wide rules, and separately the tier's rules of each depot or charger.
	TokenRuleReserve = 16
	// TokenTotalReserve counts the token's totals that cover one depot.
	TokenTotalReserve = 2
)

// tokenReserve is what a caller may save past the limits of one tier. It is nil if no limited token shares them.
type tokenReserve struct {
	book   *Book
	caller *wire.Token
	tier   string
	// tokenLabels has the labels of the tier's limited tokens.
	tokenLabels labelSelectors
}

func (b *Book) newTokenReserve(caller *wire.Token, tier string) *tokenReserve {
	reserve, isShared := &tokenReserve{b, caller, tier, labelSelectors{}}, false
	for _, other := range b.Access.Tokens {
		if other.Role != tier || !other.IsLimited() {
			continue
		}
		if isShared = true; len(other.Labels) > 0 {
			reserve.tokenLabels.addSelector(other.Labels)
		}
	}
	if !isShared || b.Fleet.IsReplaying(migrate.NoTokenReserves) {
		return nil
	}
	return reserve
}

// listOwnRules returns the wide rules that count as the caller's. A rule has no owner, so those are the
// ones within the caller's limits, or for a caller without limits, the ones that no limited token may write.
func (r *tokenReserve) listOwnRules(wideRules []*wire.Rule) []*wire.Rule {
	return slices.DeleteFunc(slices.Clone(wideRules), func(rule *wire.Rule) bool {
		switch {
		case r == nil || rule.Tier != r.tier:
			return true
		case r.caller.IsLimited():
			return !r.book.Access.CoversScope(r.caller, rule.Scope)
		}
		return r.tokenLabels.countMatches(rule.Scope.Labels) > 0
	})
}

// fitsRules reports whether the rules that the batch saves in the tier are within TokenRuleReserve.
func (r *tokenReserve) fitsRules(edits []Edit) bool {
	if r == nil || len(edits) > TokenRuleReserve {
		return false
	}
	b := r.book
	return !slices.ContainsFunc(edits, func(edit Edit) bool {
		rule := edit.NewRule.Rule
		switch {
		case rule.GetTier() != r.tier:
			return false
		case rule.IsWide():
			return len(r.listOwnRules(b.listWideRulesAfter(edits))) > TokenRuleReserve
		}
		count := len(edits)
		for saved := range b.Set.IterateTargetRules(ruleset.GetTarget(rule.Scope), ruleset.GetClass(rule)) {
			if saved.Tier == r.tier && !b.Clock.HasRuleEnded(saved) {
				count++
			}
			if count > TokenRuleReserve {
				return true
			}
		}
		return false
	})
}

// listWideRulesAfter returns the wide rules that have not ended, as they would be after edits.
func (b *Book) listWideRulesAfter(edits []Edit) (list []*wire.Rule) {
	isEdited := map[string]bool{}
	for index := range edits {
		if rule := edits[index].OldRule.Rule; rule.IsWide() {
			isEdited[rule.Id] = true
		}
		if rule := edits[index].NewRule.Rule; rule.IsWide() {
			list = append(list, rule)
		}
	}
	list = append(list, slices.DeleteFunc(b.Set.ListWideRules(), func(rule *wire.Rule) bool { return isEdited[rule.Id] })...)
	return slices.DeleteFunc(list, b.Clock.HasRuleEnded)
}

// labelSelectors indexes sets of required labels by their first label. An empty set matches all labels.
type labelSelectors map[[2]string][]map[string]string

func (l labelSelectors) addSelector(required map[string]string) {
	var label [2]string
	if len(required) > 0 {
		key := slices.Min(slices.Collect(maps.Keys(required)))
		label = [2]string{key, required[key]}
	}
	l[label] = append(l[label], required)
}

func (l labelSelectors) countMatches(labels map[string]string) int {
	count := len(l[[2]string{}])
	for key, value := range labels {
		for _, required := range l[[2]string{key, value}] {
			if fleet.HasLabels(labels, required) {
				count++
			}
		}
	}
	return count
}
