package state

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// A site node stands in a depot, where its key can be stolen. So its writes are checked like a client's (D12).

// isValidSiteWrite is false for a write with values that no reconciler produces.
func (d *depot) isValidSiteWrite(write *wire.DepotWrite) bool {
	circuitCount := d.lastSummary.circuitIDs.GetLength()
	isValidSums := func(sums []int32) bool {
		return len(sums) == 0 || (len(sums) == circuitCount || len(sums) == topology.PhaseCount*circuitCount) && slices.Min(sums) >= 0
	}
	return isValidSums(write.SumCeilings) && isValidSums(write.StepFreeSumCeilings) && !slices.ContainsFunc(write.Records, func(r *wire.ChargerRecord) bool {
		currents := []int32{r.TargetAmps, r.LimitCeilingAmps, r.FallbackCeilingAmps, r.UsageAmps, r.SuspectedAmps}
		return slices.Min(currents) < 0 || slices.Max(currents) > topology.MaxCircuitAmps+1 || min(r.DemandMinAmps, r.DemandMaxAmps) < 0 ||
			(&chargerpb.OcppDeviceState{}).UnmarshalVT(r.OcppDeviceState) != nil
	})
}

// boundSiteReport returns report, which may be nil, with each current of a site's limited to the depot's rating, or to what the depot holds already.
func (s *State) boundSiteReport(d *depot, report *wire.BudgetReport) *wire.BudgetReport {
	if report == nil || !d.owner.isSite() || d.summary == nil {
		return report
	}
	report = report.CloneVT()
	highestAmps := d.summary.ratingAmps
	clamp := func(maxAmps int32, currents ...*int32) {
		for _, amps := range currents {
			if amps != nil {
				*amps = min(max(*amps, 0), maxAmps)
			}
		}
	}
	for _, usage := range report.Usages {
		// A lowered rating may not hold yet.
		maxAmps := max(d.summary.ratingAmps, s.totals.findTotal(usage.RuleId).findBudget(d.id).GetHeldAmps())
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

// renewSiteBudgets follows an edit of a delegated depot's time zone. A site that has not heard of it ends each daily budget by the old one (D9).
func (s *State) renewSiteBudgets(d *depot) {
	for _, total := range s.totals.list {
		if budget := total.findBudget(d.id); budget != nil && total.rule.Daily != nil {
			budget.Version, budget.RaisedVersion, budget.ReportedVersion = 0, s.revision+1, 0
		}
	}
}
