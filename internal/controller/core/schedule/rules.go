// Package schedule turns a depot's scheduled rules into horizons: the next few times
// at which caps start, and what each charger may keep from then on.
package schedule

import (
	"iter"

	"github.com/tidwall/btree"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// Rules holds the rules of a depot that are not active now and may become so.
type Rules struct {
	byID *btree.Map[string, *wire.Rule]
	// wide has those with a fleet or label scope, which all depots share.
	wide policy.WideSelection
}

// NewRules returns the set of the given rules.
func NewRules(scheduled []*wire.Rule, wide policy.WideSelection) Rules {
	r := Rules{&btree.Map[string, *wire.Rule]{}, wide}
	for _, rule := range scheduled {
		r.byID.Set(rule.Id, rule)
	}
	return r
}

// Apply takes an incremental update. It returns the rules that have started, and
// whether the set changed.
func (r Rules) Apply(update *wire.DepotUpdate) (started []*wire.Rule, changed bool) {
	if r.byID.Len() == 0 && len(update.ScheduledRules) == 0 {
		return nil, false
	}
	for _, id := range update.DeletedRuleIds {
		_, existed := r.byID.Delete(id)
		changed = changed || existed
	}
	for _, rule := range update.PutRules {
		previous, existed := r.byID.Delete(rule.Id)
		changed = changed || existed
		if existed && previous.Version == rule.Version {
			started = append(started, rule)
		}
	}
	for _, rule := range update.ScheduledRules {
		r.byID.Set(rule.Id, rule)
	}
	return started, changed || len(update.ScheduledRules) > 0
}

// WithWideRules returns the set with other wide rules.
func (r Rules) WithWideRules(wide policy.WideSelection) Rules {
	return Rules{r.byID, wide}
}

// Clone returns an independent set in constant time. It counts as a change of r.
func (r Rules) Clone() Rules {
	return Rules{r.byID.Copy(), r.wide}
}

// GetRule returns the scheduled rule with this id, or nil.
func (r Rules) GetRule(id string) *wire.Rule {
	if rule, exists := r.byID.Get(id); exists {
		return rule
	}
	return r.wide.GetScheduledRule(id)
}

// GetCount returns the number of rules.
func (r Rules) GetCount() int {
	return r.byID.Len() + r.wide.CountUpcoming()
}

// Iterate yields the wide rules that decide an effect, and then the others in id order.
func (r Rules) Iterate() iter.Seq[*wire.Rule] {
	return func(yield func(*wire.Rule) bool) {
		for rule := range r.wide.IterateUpcoming() {
			if !yield(rule) {
				return
			}
		}
		r.byID.Scan(func(_ string, rule *wire.Rule) bool { return yield(rule) })
	}
}
