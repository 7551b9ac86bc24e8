package totals

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// BoundSiteReport returns the budget report of write, which may be nil. Each current in that of a site, or of a successor that counts
// the site's ceilings, is limited to what the store's own data makes possible, or to what the depot holds already (D12).
func (v *Divider) BoundSiteReport(d *fleet.Depot, write *wire.DepotWrite) *wire.BudgetReport {
	report := write.BudgetReport
	if report == nil || d.Summary == nil || !d.Owner.IsSite() && !v.countsSiteCeilings(d) {
		return report
	}
	report = report.CloneVT()
	possibleAmps := d.Summary.RatingAmps
	exceedsRating := slices.ContainsFunc(report.Usages, func(usage *wire.BudgetUsage) bool { return usage.HeldAmps > possibleAmps })
	if exceedsRating && !v.Fleet.IsReplaying(migrate.UncheckedSiteBudgets) {
		possibleAmps = max(possibleAmps, d.ComputeWorstCaseBaseLoad()) + d.SumUnlimitedAmps(write.Records)
	}
	highestAmps := possibleAmps
	clamp := func(maxAmps int32, currents ...*int32) {
		for _, amps := range currents {
			if amps != nil {
				*amps = min(max(*amps, 0), maxAmps)
			}
		}
	}
	for _, usage := range report.Usages {
		// A lowered rating may not hold yet.
		maxAmps := max(possibleAmps, v.Table.findTotal(usage.RuleId).FindBudget(d.ID).GetHeldAmps())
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

// countsSiteCeilings reports whether a charger counts at the max_amps that a site has stored. For an
// unreachable OCPP charger no closure ends that (O10), although the site has kept the sum of its limits within the rating.
// An edit that removes site_node does not end it either. A released depot may have such ceilings from a restore, and its rating bounds those too.
func (v *Divider) countsSiteCeilings(d *fleet.Depot) bool {
	return !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) && !v.Host.IsDepotUnconfirmed(d.ID) &&
		slices.ContainsFunc(d.Records, func(r fleet.Record) bool { return r.HasSiteCeilings() })
}

// RenewSiteBudgets follows an edit of a delegated depot's time zone. A site that has not heard of it ends each daily budget by the old one (D9).
func (v *Divider) RenewSiteBudgets(d *fleet.Depot) {
	for _, total := range v.Table.List {
		if budget := total.FindBudget(d.ID); budget != nil && total.Rule.Daily != nil {
			budget.Version, budget.RaisedVersion, budget.ReportedVersion, budget.OutdatedReport = 0, *v.Revision+1, 0, nil
		}
	}
}

// withdrawReports keeps the depot's totals from reading enforced or secured until its site reports again (D9).
func (v *Divider) withdrawReports(depotID string) {
	for _, total := range v.Table.List {
		if budget := total.FindBudget(depotID); budget != nil && !budget.IsUnproven {
			budget.IsUnproven = true
			v.Table.scheduleDivision()
		}
	}
}

// forgetUnprovenReports follows a write of a removed depot. Its owner reports on no budget, so only its ceilings can replace an unproven report.
func (v *Divider) forgetUnprovenReports(depotID string) {
	for _, total := range v.Table.List {
		if budget := total.FindBudget(depotID); budget.GetIsUnproven() && !v.Fleet.IsReplaying(migrate.ReachableOfflineSites) {
			budget.IsUnproven, budget.ReportedVersion = false, 0
		}
	}
}
