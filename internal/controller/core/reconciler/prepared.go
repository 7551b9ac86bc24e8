package reconciler

import (
	"iter"
	"slices"
	"strings"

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
	kept      storedRules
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
	if r.failure != nil {
		return &PreparedUpdate{update: update}
	}
	if update.Assignment != nil {
		return &PreparedUpdate{update: update, kept: r.copyKeptRules(update)}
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
		p.layout, p.active, p.scheduled = indexAssignment(update, p.kept)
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
	return indexAssignment(update, r.copyKeptRules(update))
}

// storedRules yields the depot's own rules as the store has sent them. Its zero value has none.
type storedRules struct {
	active, scheduled iter.Seq[*wire.Rule]
}

// copyKeptRules takes an update with an assignment, in a time that does not depend on the number of rules.
func (r *Reconciler) copyKeptRules(update *wire.DepotUpdate) storedRules {
	if !update.KeepsRules {
		return storedRules{}
	}
	active, scheduled := r.policy.Clone().IterateOwnRules(), r.schedule.rules
	if p := r.site.phases; p != nil {
		active, scheduled = slices.Values(p.storedRules), p.storedScheduled
	}
	return storedRules{active, scheduled.Clone().WithWideRules(policy.WideSelection{}).Iterate()}
}

// listKeptRules returns those of previous, which may be nil, that an edit to depot keeps. See wire.DepotUpdate.KeepsRules.
func listKeptRules(previous iter.Seq[*wire.Rule], depot *layout.Layout) (kept []*wire.Rule) {
	if previous == nil {
		return nil
	}
	for rule := range previous {
		_, hasCharger := depot.FindCharger(rule.Scope.Charger)
		_, hasCircuit := depot.FindCircuit(rule.Scope.Circuit)
		hasTarget := hasCharger || hasCircuit || rule.Scope.Charger == "" && rule.Scope.Circuit == ""
		if hasTarget && !rule.IsBudget() && !strings.HasPrefix(rule.Id, offlineRulePrefix) {
			kept = append(kept, rule)
		}
	}
	return kept
}

func indexAssignment(update *wire.DepotUpdate, previous storedRules) (*layout.Layout, *policy.Policy, schedule.Rules) {
	depot := layout.New(update.Assignment.Depot, update.Assignment.Draining)
	if update.Assignment.IsDelegated {
		useConfiguredFallbacks(depot)
	}
	active, scheduled := append(listKeptRules(previous.active, depot), update.PutRules...), append(listKeptRules(previous.scheduled, depot), update.ScheduledRules...)
	return depot, policy.New(depot, active), schedule.NewRules(scheduled, policy.WideSelection{})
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
