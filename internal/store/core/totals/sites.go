package totals

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// BoundSiteReport returns report, which may be nil, with each current of a site's limited to the depot's rating, or to what the depot holds already.
func (v *Divider) BoundSiteReport(d *fleet.Depot, report *wire.BudgetReport) *wire.BudgetReport {
	if report == nil || !d.Owner.IsSite() || d.Summary == nil {
		return report
	}
	report = report.CloneVT()
	highestAmps := d.Summary.RatingAmps
	clamp := func(maxAmps int32, currents ...*int32) {
		for _, amps := range currents {
			if amps != nil {
				*amps = min(max(*amps, 0), maxAmps)
			}
		}
	}
	for _, usage := range report.Usages {
		// A lowered rating may not hold yet.
		maxAmps := max(d.Summary.RatingAmps, v.Table.findTotal(usage.RuleId).FindBudget(d.ID).GetHeldAmps())
		usage.IsClamped = usage.HeldAmps > maxAmps
		clamp(maxAmps, &usage.HeldAmps, &usage.FixedAmps, &usage.BaseLoadAmps, &usage.MaxBaseLoadAmps)
		highestAmps = max(highestAmps, maxAmps)
	}
	if demand := report.Demand; demand != nil {
		demand.Undeferred = nil // A site asks for its deferred current too.
		clamp(highestAmps, &demand.MinimumAmps, &demand.VehicleAmps, &demand.StandbyAmps, &demand.FallbackAmps, &demand.LowestStartAmps, &demand.HighestStartAmps,
			&demand.LowestBudgetAmps, demand.FixedAmps, &demand.LaggingMinimumAmps, &demand.FloorAmps, &demand.EstimatedAmps)
	}
	return report
}

// RenewSiteBudgets follows an edit of a delegated depot's time zone. A site that has not heard of it ends each daily budget by the old one (D9).
func (v *Divider) RenewSiteBudgets(d *fleet.Depot) {
	for _, total := range v.Table.List {
		if budget := total.FindBudget(d.ID); budget != nil && total.Rule.Daily != nil {
			budget.Version, budget.RaisedVersion, budget.ReportedVersion = 0, *v.Revision+1, 0
		}
	}
}
