package totals

import (
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

func getCeilingAmps(r *fleet.Record, _ fleet.SlotLoad) int32 {
	return max(r.LimitCeilingAmps, r.FallbackCeilingAmps)
}

func getSilentAmps(r *fleet.Record, slot fleet.SlotLoad) int32 {
	if r.IsResponsive {
		return 0
	}
	return getCeilingAmps(r, slot)
}

// getLowestAmps returns the ceiling of a silent charger, and otherwise the minimum of a running vehicle.
func getLowestAmps(r *fleet.Record, slot fleet.SlotLoad) int32 {
	if !r.IsResponsive || r.DemandMaxAmps == 0 || r.TargetAmps == 0 {
		return getSilentAmps(r, slot)
	}
	return min(max(r.DemandMinAmps, int32(slot.MinAmps)), r.TargetAmps)
}

// getSilentFallbackAmps returns what a silent charger is known to keep after its lease.
func (v *Divider) getSilentFallbackAmps(r *fleet.Record, slot fleet.SlotLoad) int32 {
	// A delegated record has the highest fallback that a site may grant, whatever it has granted (D2).
	if r.IsDelegated && !r.IsOverdrawing && !v.Fleet.IsReplaying(migrate.UncheckedSiteBudgets) {
		return min(getSilentAmps(r, slot), r.FallbackCeilingAmps, r.TargetAmps)
	}
	return min(getSilentAmps(r, slot), r.FallbackCeilingAmps)
}

// depotEstimate has the sums over a depot's records, each computed once for all its budgets.
type depotEstimate struct {
	*fleet.Depot
	// demand is the report that the division goes by, or nil.
	demand *wire.DepotDemand
	// isFirstDivision is as in a BudgetEntry.
	isFirstDivision bool
	// roundsMinimums is false while migrate.UnroundedMinimums is replayed.
	roundsMinimums bool
	// removedAmps is the base load of a removed depot.
	removedAmps                                          int32
	getCeilingAmps, getSilentAmps, getSilentFallbackAmps func() int32
	// getRatedAmps is nil unless the ceilings are those of a site.
	getRatedAmps func() int32
	// These two are nil before Version4.
	getWorstCaseBaseLoad, getLowestAmps func() int32
	getDemand                           func() *wire.DepotDemand
	// unexcusedAmps is the UnconfirmedAmps that excuseEstimates has raised, or nil.
	unexcusedAmps *int32
	// isOffline is the result of Divider.isOffline.
	isOffline bool
	// nextMicros is when the passing of time alone may change an estimate that was made at nowMicros.
	nowMicros, nextMicros int64
}

func (v *Divider) newDepotEstimate(d *fleet.Depot) *depotEstimate {
	estimate := &depotEstimate{
		demand:                d.Demand,
		isFirstDivision:       v.Fleet.IsReplaying(migrate.FirstDivision),
		roundsMinimums:        !v.Fleet.IsReplaying(migrate.UnroundedMinimums),
		removedAmps:           v.Fleet.GetRemovedBaseLoadAmps(d),
		Depot:                 d,
		isOffline:             v.isOffline(d),
		nowMicros:             v.Rules.Clock.UnixMicros,
		nextMicros:            rulebook.Never,
		getCeilingAmps:        sync.OnceValue(func() int32 { return d.SumRecords(getCeilingAmps) }),
		getSilentAmps:         sync.OnceValue(func() int32 { return d.SumRecords(getSilentAmps) }),
		getSilentFallbackAmps: sync.OnceValue(func() int32 { return d.SumRecords(v.getSilentFallbackAmps) }),
		getDemand:             sync.OnceValue(func() *wire.DepotDemand { return v.estimateDemand(d) }),
	}
	if d.Summary != nil && v.countsSiteCeilings(d) {
		estimate.getRatedAmps = sync.OnceValue(func() int32 {
			return max(d.GetSiteBounds().GetRatedAmps(), d.Summary.RatingAmps-d.Loads.BaseLoadAmps) + d.SumUnlimitedAmps(nil)
		})
	}
	if !v.Fleet.IsReplaying(migrate.SecondDivision) {
		estimate.getWorstCaseBaseLoad = sync.OnceValue(d.ComputeWorstCaseBaseLoad)
		estimate.getLowestAmps = sync.OnceValue(func() int32 { return d.SumRecords(getLowestAmps) })
	}
	return estimate
}

// estimateBudget counts a depot at its stored ceilings (S7) while its owner cannot report:
// before it has applied the budget, and after the depot was removed.
func (d *depotEstimate) estimateBudget(budget *wire.Budget) {
	switch {
	case d.Summary == nil:
		// All its chargers drain, so the last report holds until applyDepotWrite sees a ceiling rise.
		heldAmps := d.removedAmps + d.getCeilingAmps()
		if budget.IsReported() && !budget.IsScheduled {
			heldAmps = min(heldAmps, max(budget.HeldAmps, d.removedAmps))
		}
		budget.Amps, budget.HeldAmps, budget.FixedAmps = min(budget.Amps, heldAmps), heldAmps, heldAmps
		budget.ReportedVersion, budget.HeldFromUnixMicros = max(budget.Version, 1), 0
		if !d.isFirstDivision { // The others are about to stop, so no vehicle elsewhere is paused for them.
			budget.FixedAmps = min(heldAmps, d.removedAmps+d.getSilentAmps())
		}
		if d.isOffline {
			budget.FixedAmps = min(heldAmps, d.boundOfflineLoad(budget, heldAmps, d.removedAmps))
		}
	case budget.ReportedVersion == 0:
		baseLoadAmps := d.Loads.RootBaseLoadAmps
		if !d.isFirstDivision { // After a restore, the backup's report still includes a reading above the maximum.
			baseLoadAmps = max(d.Loads.BaseLoadAmps, budget.MaxBaseLoadAmps)
		}
		if d.getWorstCaseBaseLoad != nil { // A renamed depot has its high readings, but no report.
			baseLoadAmps = max(baseLoadAmps, d.getWorstCaseBaseLoad())
		}
		if report := budget.OutdatedReport; report != nil { // The site may have heard of any budget since.
			report.HeldAmps = max(report.HeldAmps, budget.Amps)
		}
		ceilingAmps := baseLoadAmps + d.getCeilingAmps()
		if d.getRatedAmps != nil { // A lowered rating may not hold yet, so it frees nothing that the depot has held.
			ceilingAmps = min(ceilingAmps, max(baseLoadAmps+d.getRatedAmps(), budget.HeldAmps))
		}
		if d.isOffline {
			budget.FixedAmps = d.boundOfflineLoad(budget, ceilingAmps, baseLoadAmps)
			budget.HeldAmps = max(budget.Amps, budget.FixedAmps)
			return
		}
		// An owner learns that a later ceiling is stored only after it has received the present budget, so an earlier and
		// higher budget holds nothing. A report on a scheduled start goes on counting, because it may have secured the total.
		if !d.isFirstDivision && budget.HeldFromUnixMicros == 0 {
			budget.HeldAmps = budget.Amps
		}
		budget.HeldAmps = max(budget.HeldAmps, ceilingAmps)
		budget.FixedAmps = baseLoadAmps + d.getSilentAmps()
	}
}

// estimateDemand reads the stored targets of a depot that has had no budget, which no total has cut.
func (v *Divider) estimateDemand(d *fleet.Depot) *wire.DepotDemand {
	demand := &wire.DepotDemand{
		VehicleAmps: d.SumResponsive(func(r *fleet.Record, _ fleet.SlotLoad) int32 {
			if r.DemandMaxAmps == 0 {
				return 0
			}
			return r.TargetAmps
		}),
		StandbyAmps:  d.SumResponsive(func(r *fleet.Record, _ fleet.SlotLoad) int32 { return r.TargetAmps }),
		FallbackAmps: d.SumResponsive(func(_ *fleet.Record, slot fleet.SlotLoad) int32 { return int32(slot.FallbackAmps) }),
	}
	demand.MinimumAmps = d.SumResponsive(func(r *fleet.Record, slot fleet.SlotLoad) int32 {
		if r.DemandMaxAmps == 0 || r.TargetAmps == 0 {
			return 0
		}
		amps := max(r.DemandMinAmps, int32(slot.MinAmps))
		if !v.Fleet.IsReplaying(migrate.SecondDivision) { // A charger may report any minimum, and one that ignores its limits keeps a target.
			amps = min(amps, r.TargetAmps)
		}
		demand.AddVehicle(amps, r.SessionEnergyWh)
		return amps
	})
	return demand
}

// excuseEstimates keeps the ceilings that a restore has assumed from pausing vehicles, if all active totals of the depot held in
// the backup. If its chargers do hold that current, the other depots gave it up before the restore, and cannot rise.
func (d *depotEstimate) excuseEstimates(claim *division.Claim, budget *wire.Budget) {
	switch {
	case budget.IsScheduled:
	case budget.HeldInBackup && len(claim.Weights) == 0:
		d.unexcusedAmps = new(claim.UnconfirmedAmps)
		// The demand may still count a charger whose answer the records already have.
		estimatedAmps := max(d.SumRecords(getEstimatedAmps), d.demand.GetEstimatedAmps())
		claim.UnconfirmedAmps = max(claim.UnconfirmedAmps, min(estimatedAmps, claim.StageAmps[division.StageFixed]))
	case !budget.HeldInBackup && d.unexcusedAmps != nil:
		claim.UnconfirmedAmps = *d.unexcusedAmps
	}
}

// newClaim returns a claim without weights. Unless followsDemand, it asks for the fallbacks
// only, because no lease reaches the start and nobody knows the vehicles of that time.
func (d *depotEstimate) newClaim(budget *wire.Budget, followsDemand bool) *division.Claim {
	// A new owner counts a silent charger at its ceiling, which may be more than the depot holds.
	fixedAmps := min(budget.FixedAmps, budget.HeldAmps)
	claim := &division.Claim{PreviousAmps: budget.Amps}
	claim.StageAmps[division.StageFixed] = fixedAmps
	if d.Summary == nil {
		return claim
	}
	demand := d.demand
	if demand == nil {
		// The lease of a silent charger may have ended, because its owner stores that up to a second later.
		demand, claim.UnconfirmedAmps = d.getDemand(), min(d.getSilentAmps()-d.getSilentFallbackAmps(), fixedAmps)
	}
	if !followsDemand {
		claim.StageAmps[division.StageStandby] = fixedAmps + demand.FallbackAmps
		return claim
	}
	minimumAmps := demand.MinimumAmps
	if d.demand == nil && d.getLowestAmps != nil { // The silent chargers may load another phase than the vehicles.
		minimumAmps = d.getLowestAmps() - d.getSilentAmps()
		// Only the owner knows how much of the worst-case base load its readings free for those minimums.
		if slices.ContainsFunc(d.Readings, func(reading *wire.Reading) bool { return !reading.IsStale }) {
			claim.UnconfirmedAmps += min(minimumAmps, d.Loads.BaseLoadAmps)
		}
	}
	claim.StageAmps[division.StageMinimum] = fixedAmps + minimumAmps
	claim.StageAmps[division.StageWorstCaseMinimum] = fixedAmps + minimumAmps
	// These are about the time of their report, so they say nothing of a budget that starts later.
	if !d.isFirstDivision && demand.FixedAmps != nil && !budget.IsScheduled && budget.HeldFromUnixMicros == 0 {
		claim.StageAmps[division.StageFixed], claim.StageAmps[division.StageMinimum] = *demand.FixedAmps, demand.LowestBudgetAmps
		claim.StageAmps[division.StageWorstCaseMinimum] = fixedAmps + max(demand.MinimumAmps, demand.LaggingMinimumAmps)
	}
	claim.StageAmps[division.StageVehicles] = fixedAmps + demand.VehicleAmps
	claim.StageAmps[division.StageStandby] = fixedAmps + demand.StandbyAmps
	claim.FloorAmps = demand.FloorAmps
	claim.LowestStartAmps, claim.HighestStartAmps, claim.Rank = demand.LowestStartAmps, demand.HighestStartAmps, demand.LowestEnergyStep
	if d.roundsMinimums {
		claim.SumAdmittedAmps = d.findAdmission(claim, demand)
	}
	return claim
}
