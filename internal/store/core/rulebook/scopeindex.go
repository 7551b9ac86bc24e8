package rulebook

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

// ScopeIndex finds the wide rules that cover a depot, without a test of every pair of rule and depot.
type ScopeIndex struct {
	// rulesByLabel has each rule under that of its labels which the fewest rules require, and a fleet rule under the zero label.
	rulesByLabel map[[2]string][]*wire.Rule
}

// NewScopeIndex takes rules with a fleet or label scope.
func NewScopeIndex(wideRules []*wire.Rule) ScopeIndex {
	ruleCounts := map[[2]string]int{}
	for _, rule := range wideRules {
		for key, value := range rule.Scope.Labels {
			ruleCounts[[2]string{key, value}]++
		}
	}
	index := ScopeIndex{map[[2]string][]*wire.Rule{}}
	for _, rule := range wideRules {
		var rarest [2]string
		for key, value := range rule.Scope.Labels {
			if label := [2]string{key, value}; rarest[0] == "" || ruleCounts[label] < ruleCounts[rarest] {
				rarest = label
			}
		}
		index.rulesByLabel[rarest] = append(index.rulesByLabel[rarest], rule)
	}
	return index
}

// listCandidates returns a superset of the rules that cover a depot with these labels.
func (i ScopeIndex) listCandidates(labels map[string]string) []*wire.Rule {
	candidates := slices.Clone(i.rulesByLabel[[2]string{}])
	for key, value := range labels {
		candidates = append(candidates, i.rulesByLabel[[2]string{key, value}]...)
	}
	return candidates
}

// ListRules returns the rules that cover the depot, in no defined order. It accepts a nil summary.
func (i ScopeIndex) ListRules(summary *fleet.ConfigSummary) []*wire.Rule {
	return slices.DeleteFunc(i.listCandidates(summary.GetLabels()), func(rule *wire.Rule) bool { return !summary.IsInScope(rule.Scope) })
}

// indexGuardedRules indexes the wide rules that may restrict a change of the topology.
func (b *Book) indexGuardedRules() ScopeIndex {
	return NewScopeIndex(slices.DeleteFunc(b.Set.ListWideRules(), func(rule *wire.Rule) bool { return ruleset.GetClass(rule) != ruleset.ClassGuarded }))
}
