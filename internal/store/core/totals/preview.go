package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/maputil"
)

// SelectAffectedTotals returns the totals of putRules or over an affected depot, and those that overlap them. It adds
// their depots to isAffected. The others may have a division pending, which the change does not cause.
func SelectAffectedTotals(list []*Total, putRules []*wire.Rule, isAffected map[string]bool) []*Total {
	isPut, isSelected := maputil.NewSet(putRules), map[*Total]bool{}
	hasAffectedDepot := func(budget *wire.Budget) bool { return isAffected[budget.DepotId] }
	for previousCount := -1; len(isSelected) > previousCount; {
		previousCount = len(isSelected)
		for _, total := range list {
			if isSelected[total] || !isPut[total.Rule] && !slices.ContainsFunc(total.Budgets, hasAffectedDepot) {
				continue
			}
			isSelected[total] = true
			for _, budget := range total.Budgets {
				isAffected[budget.DepotId] = true
			}
		}
	}
	return slices.DeleteFunc(list, func(total *Total) bool { return !isSelected[total] })
}

// AssumeDemands treats demands as the owners' reports on their budgets.
func (v *Divider) AssumeDemands(list []*Total, demands []*wire.DemandPreview) {
	demandsByDepot := make(map[string]*wire.DemandPreview, len(demands))
	for _, demand := range demands {
		demandsByDepot[demand.DepotId] = demand
	}
	for _, total := range list {
		for _, budget := range total.Budgets {
			if report := demandsByDepot[budget.DepotId]; report != nil {
				v.Fleet.Depots[budget.DepotId].Demand = report.Demand
				budget.FixedAmps, budget.HeldAmps = report.FixedAmps, max(budget.HeldAmps, report.FixedAmps)
				budget.ReportedVersion, budget.MaxBaseLoadAmps = *v.Revision, report.MaxBaseLoadAmps
			}
		}
	}
}
