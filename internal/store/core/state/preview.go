package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// batchPreview collects the effect of a batch on the depots' active rules, as if every
// schedule in the batch were active.
type batchPreview struct {
	state  *State
	depots map[string]*wire.DepotPreview
	wide   *wire.WideRuleUpdate
	// wideScopes has the formatted labels of the scopes whose depots are listed.
	wideScopes map[string]bool
}

func (s *State) previewRuleBatch(caller *wire.Token, edits []ruleEdit) *wire.WriteResult {
	preview := &batchPreview{state: s, depots: map[string]*wire.DepotPreview{}, wide: s.newWideUpdate(), wideScopes: map[string]bool{}}
	for index := range edits {
		if s.isQueryCanceled() {
			break
		}
		preview.addEdit(&edits[index])
	}
	preview.addBudgets(caller, edits)
	result := &wire.WriteResult{Previews: getSortedValues(preview.depots)}
	if len(preview.wideScopes) > 0 {
		result.WidePreview = preview.wide
	}
	return result
}

// addEdit relies on deletions being applied before puts.
func (p *batchPreview) addEdit(edit *ruleEdit) {
	oldRule, newRule := edit.oldRule.rule, edit.newRule.rule
	switch {
	case edit.isUpdate:
	case oldRule.IsWide():
		p.listWideScope(oldRule.Scope)
		p.wide.DeletedRuleIds = append(p.wide.DeletedRuleIds, oldRule.Id)
	default:
		for _, depot := range p.state.appendActiveDepots(nil, edit.oldRule) {
			preview := p.getDepot(depot.id)
			preview.DeletedRuleIds = append(preview.DeletedRuleIds, oldRule.Id)
		}
	}
	if newRule.IsWide() {
		p.listWideScope(newRule.Scope)
		unscheduled := newRule.CloneVT()
		unscheduled.StartUnixMicros, unscheduled.EndUnixMicros, unscheduled.Daily = nil, nil, nil
		p.wide.PutRules = append(p.wide.PutRules, unscheduled)
		return
	}
	for _, depot := range p.state.appendTargetDepots(nil, edit.newRule) {
		preview := p.getDepot(depot.id)
		preview.PutRules = append(preview.PutRules, newRule)
	}
}

func (p *batchPreview) getDepot(id string) *wire.DepotPreview {
	if p.depots[id] == nil {
		p.depots[id] = &wire.DepotPreview{DepotId: id}
	}
	return p.depots[id]
}

func (p *batchPreview) listWideScope(scope *wire.Scope) {
	key := formatLabels(scope.Labels)
	if p.wideScopes[key] {
		return
	}
	p.wideScopes[key] = true
	for summary := range p.state.iterateLabeledDepots(scope.Labels) {
		p.getDepot(summary.id)
	}
	for _, depot := range p.state.sortedDepots {
		if scope.Fleet && depot.summary != nil {
			p.getDepot(depot.id)
		}
	}
}
