package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// PreparedUpdate indexes the rules of a large update in copies, which takes 2 s for a million.
// The reconciler goes on meanwhile, and so applies early caps (S21).
type PreparedUpdate struct {
	update *wire.DepotUpdate
	// layout is set only for an edit, whose active and scheduled are new.
	layout    *layout.Layout
	active    *policy.Policy
	scheduled schedule.Rules
	// These two are the results of schedule.Rules.Apply.
	started            []*wire.Rule
	hasChangedSchedule bool
	// source and sourceBatchCount identify the rules that active is a copy of.
	source           *policy.Policy
	sourceBatchCount uint64
	isIndexed        bool
}

// PrepareUpdate takes the store's next update, in a time that does not depend on the number of rules.
func (r *Reconciler) PrepareUpdate(update *wire.DepotUpdate) *PreparedUpdate {
	if r.failure != nil || update.Assignment != nil {
		return &PreparedUpdate{update: update}
	}
	return &PreparedUpdate{
		update: update, active: r.policy.Clone(), scheduled: r.schedule.rules.Clone(), source: r.policy, sourceBatchCount: r.policy.GetBatchCount(),
	}
}

// IndexRules may run concurrently with the reconciler's methods. After a panic, HandlePreparedUpdate repeats its work and reports the Failure.
func (p *PreparedUpdate) IndexRules() {
	defer func() { p.isIndexed = recover() == nil && p.active != nil }()
	switch update := p.update; {
	case update.Assignment != nil:
		p.layout, p.active, p.scheduled = indexAssignment(update)
	case p.active != nil:
		p.active.Apply(update.PutRules, listDeletedIDs(p.active, update))
		p.scheduled, p.started, p.hasChangedSchedule = applyScheduledRules(p.scheduled, update)
	}
}

// HandlePreparedUpdate is HandleUpdate, after IndexRules has returned.
func (r *Reconciler) HandlePreparedUpdate(now unit.Instant, prepared *PreparedUpdate, wide *policy.WideRules) {
	r.prepared = prepared
	r.HandleUpdate(now, prepared.update, wide)
	r.prepared = nil
}

// findPrepared returns nil unless update has been indexed on top of the present rules. A site alters those by itself.
func (r *Reconciler) findPrepared(update *wire.DepotUpdate) *PreparedUpdate {
	p := r.prepared
	if p == nil || !p.isIndexed || p.update != update || p.layout == nil && (p.source != r.policy || p.sourceBatchCount != r.policy.GetBatchCount()) {
		return nil
	}
	return p
}

func (r *Reconciler) getAssignedRules(update *wire.DepotUpdate) (*layout.Layout, *policy.Policy, schedule.Rules) {
	if p := r.findPrepared(update); p != nil {
		return p.layout, p.active, p.scheduled
	}
	return indexAssignment(update)
}

func indexAssignment(update *wire.DepotUpdate) (*layout.Layout, *policy.Policy, schedule.Rules) {
	depot := layout.New(update.Assignment.Depot, update.Assignment.Draining)
	if update.Assignment.IsDelegated {
		useConfiguredFallbacks(depot)
	}
	return depot, policy.New(depot, update.PutRules), schedule.NewRules(update.ScheduledRules, policy.WideSelection{})
}

// listDeletedIDs returns the ids that update removes from the active rules, before it puts any.
func listDeletedIDs(active *policy.Policy, update *wire.DepotUpdate) []string {
	if update.ReplaceRules {
		return active.ListOwnRuleIDs(func(*wire.Rule) bool { return true })
	}
	deletedIDs := slices.Clip(update.DeletedRuleIds)
	for _, rule := range update.ScheduledRules {
		deletedIDs = append(deletedIDs, rule.Id)
	}
	return deletedIDs
}

// applyActiveRules is policy.Policy.Apply.
func (r *Reconciler) applyActiveRules(update *wire.DepotUpdate, deletedIDs []string) (changed bool) {
	if p := r.findPrepared(update); p != nil {
		r.policy.AdoptRules(p.active)
		return true
	}
	return r.policy.Apply(update.PutRules, deletedIDs)
}

// changeScheduledRules precedes applyActiveRules, and has the results of schedule.Rules.Apply.
func (r *Reconciler) changeScheduledRules(update *wire.DepotUpdate) (started []*wire.Rule, changed bool) {
	var scheduled schedule.Rules
	if p := r.findPrepared(update); p != nil {
		scheduled, started, changed = p.scheduled, p.started, p.hasChangedSchedule
	} else {
		scheduled, started, changed = applyScheduledRules(r.schedule.rules, update)
	}
	r.schedule.rules = scheduled.WithWideRules(r.selection)
	return started, changed
}

// applyScheduledRules may modify scheduled.
func applyScheduledRules(scheduled schedule.Rules, update *wire.DepotUpdate) (result schedule.Rules, started []*wire.Rule, changed bool) {
	if update.ReplaceRules {
		return schedule.NewRules(update.ScheduledRules, policy.WideSelection{}), nil, true
	}
	started, changed = scheduled.Apply(update)
	return scheduled, started, changed
}
