package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/access"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
	"github.com/veltra-depots/ampgrant/internal/store/core/totals"
)

// previewBudgets divides the totals as they would be after a change, and returns the
// budgets that differ. It modifies the totals and depots, so it needs a View.
func (s *State) previewBudgets(request access.Credential, query *wire.BudgetQuery) *wire.ReadResult {
	caller, refusal := s.authenticate(request)
	if refusal != nil {
		return &wire.ReadResult{Refusal: refusal}
	}
	preview := newBatchPreview(s, true)
	list := s.totals.BuildTotals(query.PutTotals)
	for _, total := range s.totals.Table.List {
		if !slices.Contains(query.RemovedTotalIds, total.Rule.Id) {
			list = append(list, total)
			continue
		}
		for _, budget := range total.Budgets {
			depot := preview.getDepot(budget.DepotId)
			depot.DeletedRuleIds = append(depot.DeletedRuleIds, wire.GetBudgetID(total.Rule.Id))
		}
	}
	// The order decides who gets the remainder of a division.
	slices.SortFunc(list, func(a, b *totals.Total) int { return cmp.Compare(a.Rule.Id, b.Rule.Id) })
	s.totals.AssumeDemands(list, query.Demands)
	isAffected := map[string]bool{}
	for depotID := range preview.depots {
		isAffected[depotID] = true
	}
	for _, demand := range query.Demands {
		isAffected[demand.DepotId] = true
	}
	list = totals.SelectAffectedTotals(list, query.PutTotals, isAffected)
	for _, entry := range s.totals.PlanBudgets(list).Entries {
		budget := entry.Budget
		isUnchanged := budget.Amps == entry.GoalAmps && budget.Version != 0
		// An overlapping total may pass current to depots that the caller cannot see.
		if isUnchanged || budget.IsScheduled || !s.access.CanAccessDepot(caller, budget.DepotId) {
			continue
		}
		budget.Amps = entry.GoalAmps
		depot := preview.getDepot(budget.DepotId)
		depot.PutRules = append(depot.PutRules, budget.BuildRule(entry.Total.Rule))
	}
	return &wire.ReadResult{BudgetPreviews: maputil.GetSortedValues(preview.depots)}
}
