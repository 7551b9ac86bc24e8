package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// previewRuleBatch describes a batch that has passed all checks. displaced is from appendDisplacedRules.
func (s *State) previewRuleBatch(edits, displaced []rulebook.Edit) *wire.WriteResult {
	// The applier needs only the refusal of a dry run, and a preview may visit every depot.
	if !s.isView() {
		return &wire.WriteResult{}
	}
	scopes := &scopeCache{state: s, wideScopes: map[string]*scopeTargets{}}
	whenActive, immediate := newBatchPreview(s, false), newBatchPreview(s, true)
	result := &wire.WriteResult{UnixMicros: s.rules.Clock.UnixMicros}
	for index := range edits {
		if s.isQueryCanceled() {
			break
		}
		edit, put := &edits[index], edits[index].NewRule.Rule
		// A displaced rule changes no target, and may be of other depots. So it keeps its id here, and the new one takes the unused id.
		if edit.DisplacesOldRule {
			put = put.CloneVT()
			put.Id, edit.OldRule, displaced = displaced[0].NewRule.Rule.Id, rulebook.ResolvedRule{}, displaced[1:]
		}
		oldTargets, newTargets := scopes.findTargets(edit.OldRule), scopes.findTargets(edit.NewRule)
		for _, preview := range [...]*batchPreview{whenActive, immediate} {
			preview.removeRule(edit.OldRule.Rule, oldTargets)
			preview.putRule(put, newTargets)
		}
		result.ScheduleEdits = appendScheduleEdits(result.ScheduleEdits, edit, oldTargets.timeZones, newTargets.timeZones)
	}
	result.Preview = whenActive.build()
	if slices.ContainsFunc(result.ScheduleEdits, s.rules.Clock.StartsLater) {
		result.ImmediatePreview = immediate.build()
	}
	return result
}

// scopeTargets has the depots of a scope, and their distinct time zones in order.
type scopeTargets struct {
	depots    []*fleet.Depot
	timeZones []string
}

// scopeCache resolves each fleet or label scope of a batch once.
type scopeCache struct {
	state *State
	// wideScopes is by formatted labels.
	wideScopes map[string]*scopeTargets
}

func (c *scopeCache) findTargets(resolved rulebook.ResolvedRule) *scopeTargets {
	if !resolved.Rule.IsWide() {
		return c.state.findTargets(resolved)
	}
	key := fleet.FormatLabels(resolved.Rule.Scope.Labels)
	if c.wideScopes[key] == nil {
		c.wideScopes[key] = c.state.findTargets(resolved)
	}
	return c.wideScopes[key]
}

func (s *State) findTargets(resolved rulebook.ResolvedRule) *scopeTargets {
	targets := &scopeTargets{depots: s.rules.AppendTargetDepots(nil, resolved)}
	for _, depot := range targets.depots {
		zone := wire.ResolveTimeZone(depot.LastSummary.TimeZone)
		if index, exists := slices.BinarySearch(targets.timeZones, zone); !exists {
			targets.timeZones = slices.Insert(targets.timeZones, index, zone)
		}
	}
	return targets
}

// batchPreview collects the effect of a batch on the depots' active rules. Owners apply
// its deletions before its puts.
type batchPreview struct {
	state *State
	// followsSchedules leaves out a saved rule where it starts later. Otherwise it counts as active.
	followsSchedules bool
	depots           map[string]*wire.DepotPreview
	wide             *wire.WideRuleUpdate
	listedScopes     map[*scopeTargets]bool
	budgetQuery      *wire.BudgetQuery
}

func newBatchPreview(s *State, followsSchedules bool) *batchPreview {
	return &batchPreview{
		state: s, followsSchedules: followsSchedules, depots: map[string]*wire.DepotPreview{},
		wide: s.newWideUpdate(), listedScopes: map[*scopeTargets]bool{}, budgetQuery: &wire.BudgetQuery{},
	}
}

// removeRule accepts an absent rule, which has no targets.
func (p *batchPreview) removeRule(rule *wire.Rule, targets *scopeTargets) {
	if rule.IsWide() {
		p.listDepots(targets)
		p.wide.DeletedRuleIds = append(p.wide.DeletedRuleIds, rule.Id)
		// In an edit of effects only, rule has the new ones.
		if stored := p.state.rules.Set.GetWideRule(rule.Id); stored.IsTotal() {
			p.budgetQuery.RemovedTotalIds = append(p.budgetQuery.RemovedTotalIds, rule.Id)
		}
		return
	}
	for _, depot := range targets.depots {
		preview := p.getDepot(depot.ID)
		preview.DeletedRuleIds = append(preview.DeletedRuleIds, rule.Id)
	}
}

func (p *batchPreview) putRule(rule *wire.Rule, targets *scopeTargets) {
	if rule == nil || p.state.rules.Clock.HasRuleEnded(rule) {
		return
	}
	if rulebook.HasSchedule(rule) && !p.followsSchedules {
		rule = rule.CloneVT()
		rule.StartUnixMicros, rule.EndUnixMicros, rule.Daily = nil, nil, nil
	}
	if rule.IsTotal() {
		p.budgetQuery.PutTotals = append(p.budgetQuery.PutTotals, rule)
	}
	if rule.IsWide() {
		p.listDepots(targets)
		p.wide.PutRules = append(p.wide.PutRules, rule)
		return
	}
	for _, depot := range targets.depots {
		if p.state.rules.Clock.IsRuleActive(rule, depot) {
			preview := p.getDepot(depot.ID)
			preview.PutRules = append(preview.PutRules, rule)
		}
	}
}

func (p *batchPreview) getDepot(id string) *wire.DepotPreview {
	if p.depots[id] == nil {
		p.depots[id] = &wire.DepotPreview{DepotId: id}
	}
	return p.depots[id]
}

func (p *batchPreview) listDepots(targets *scopeTargets) {
	if p.listedScopes[targets] {
		return
	}
	p.listedScopes[targets] = true
	for _, depot := range targets.depots {
		p.getDepot(depot.ID)
	}
}

func (p *batchPreview) build() *wire.Preview {
	preview := p.state.newPreview(maputil.GetSortedValues(p.depots)...)
	if len(p.listedScopes) > 0 {
		preview.Wide = p.wide
	}
	if len(p.budgetQuery.PutTotals)+len(p.budgetQuery.RemovedTotalIds) > 0 {
		preview.BudgetQuery = p.budgetQuery
	}
	return preview
}

// newPreview asks for the budgets if a total covers one of the depots, because any
// change of that depot's demand moves current to or from the others.
func (s *State) newPreview(depots ...*wire.DepotPreview) *wire.Preview {
	preview := &wire.Preview{Depots: depots}
	if slices.ContainsFunc(depots, func(changed *wire.DepotPreview) bool { return s.fleet.Depots[changed.DepotId].HasBudget }) {
		preview.BudgetQuery = &wire.BudgetQuery{}
	}
	return preview
}
