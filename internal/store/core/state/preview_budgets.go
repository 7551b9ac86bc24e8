package state

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// previewBudgets divides the totals as they would be after a change, and returns the
// budgets that differ. It modifies the totals and depots, so it needs a View.
func (s *State) previewBudgets(request credential, query *wire.BudgetQuery) *wire.ReadResult {
	caller, refusal := s.authenticate(request)
	if refusal != nil {
		return &wire.ReadResult{Refusal: refusal}
	}
	preview := newBatchPreview(s, true)
	totals := s.buildTotals(query.PutTotals)
	for _, total := range s.totals.list {
		if !slices.Contains(query.RemovedTotalIds, total.rule.Id) {
			totals = append(totals, total)
			continue
		}
		for _, budget := range total.budgets {
			depot := preview.getDepot(budget.DepotId)
			depot.DeletedRuleIds = append(depot.DeletedRuleIds, wire.GetBudgetID(total.rule.Id))
		}
	}
	// The order decides who gets the remainder of a division.
	slices.SortFunc(totals, func(a, b *total) int { return cmp.Compare(a.rule.Id, b.rule.Id) })
	s.assumeDemands(totals, query.Demands)
	isAffected := map[string]bool{}
	for depotID := range preview.depots {
		isAffected[depotID] = true
	}
	for _, demand := range query.Demands {
		isAffected[demand.DepotId] = true
	}
	totals = selectAffectedTotals(totals, query.PutTotals, isAffected)
	for _, entry := range s.planBudgets(totals).entries {
		budget := entry.budget
		isUnchanged := budget.Amps == entry.goalAmps && budget.Version != 0
		// An overlapping total may pass current to depots that the caller cannot see.
		if isUnchanged || budget.IsScheduled || !s.canAccessDepot(caller, budget.DepotId) {
			continue
		}
		budget.Amps = entry.goalAmps
		depot := preview.getDepot(budget.DepotId)
		depot.PutRules = append(depot.PutRules, budget.BuildRule(entry.total.rule))
	}
	return &wire.ReadResult{BudgetPreviews: getSortedValues(preview.depots)}
}

// selectAffectedTotals returns the totals of putRules or over an affected depot, and those that overlap them. It adds
// their depots to isAffected. The others may have a division pending, which the change does not cause.
func selectAffectedTotals(totals []*total, putRules []*wire.Rule, isAffected map[string]bool) []*total {
	isPut, isSelected := newSet(putRules), map[*total]bool{}
	hasAffectedDepot := func(budget *wire.Budget) bool { return isAffected[budget.DepotId] }
	for previousCount := -1; len(isSelected) > previousCount; {
		previousCount = len(isSelected)
		for _, total := range totals {
			if isSelected[total] || !isPut[total.rule] && !slices.ContainsFunc(total.budgets, hasAffectedDepot) {
				continue
			}
			isSelected[total] = true
			for _, budget := range total.budgets {
				isAffected[budget.DepotId] = true
			}
		}
	}
	return slices.DeleteFunc(totals, func(total *total) bool { return !isSelected[total] })
}

// assumeDemands treats demands as the owners' reports on their budgets.
func (s *State) assumeDemands(totals []*total, demands []*wire.DemandPreview) {
	demandsByDepot := make(map[string]*wire.DemandPreview, len(demands))
	for _, demand := range demands {
		demandsByDepot[demand.DepotId] = demand
	}
	for _, total := range totals {
		for _, budget := range total.budgets {
			if report := demandsByDepot[budget.DepotId]; report != nil {
				s.depots[budget.DepotId].demand = report.Demand
				budget.FixedAmps, budget.HeldAmps = report.FixedAmps, max(budget.HeldAmps, report.FixedAmps)
				budget.ReportedVersion, budget.MaxBaseLoadAmps = s.revision, report.MaxBaseLoadAmps
			}
		}
	}
}
