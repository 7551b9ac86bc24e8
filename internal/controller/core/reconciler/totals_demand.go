package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocation"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// reportsDeferrals reports whether the depot's demand leaves out what its plan defers. An offline site could not get that budget back.
func (r *Reconciler) reportsDeferrals() bool {
	return r.charging.items.GetSettings().GetObjective() != "" && !r.layout.HasSite
}

// newDemandModel returns one that shares only its Order with the reconciler.
func (r *Reconciler) newDemandModel() allocation.DemandModel {
	m := allocation.DemandModel{
		Layout: r.layout, Demands: slices.Clone(r.demands), Fixed: r.listSilentAmps((*ledger.Account).GetSteppedExposure),
		Loads: r.appendLoads(make([]allocation.Load, 0, len(r.chargers))), IsFast: slices.Clone(r.isFast), Targets: slices.Clone(r.targets), IsFrozen: r.isFrozen,
		OrderedShares: slices.Clone(r.planner.OrderedShares),
	}
	if r.reportsDeferrals() {
		m.Order = r.charging.order
	}
	if layout.ContainsIndex(len(r.chargers), func(index int) bool { return r.ledger.GetAccount(index).IsEstimate() }) && r.layout.Root != layout.NoCircuit {
		for counter := range r.layout.IterateCounters(r.layout.Root) {
			amps := r.authority.GetLikelyBound(counter)
			if r.authority.IsUnconfirmed() { // Only the store knows whether the totals held in the backup.
				amps = r.ledger.GetBound(counter)
			}
			m.Bounds = append(m.Bounds, amps)
		}
	}
	for index := range r.chargers {
		// A budget causes pauses and increase intervals. If those lowered the demand, it would move back and forth for ever.
		if c := &r.chargers[index]; c.demandLimit.Remaining > 0 {
			m.Demands[index] = c.progress.Demand
		}
		// The store adds the fixed current to the worst-case base load, beside which a silent charger has taken its step.
		if r.meters.horizon != nil && m.Fixed[index] != allocator.NotFixed {
			m.Fixed[index] = min(m.Fixed[index], r.getWorstCaseExposure(index))
		}
		// The depot holds that current until the charger answers, so no division may promise it to another.
		if amps := r.getUnreleasableAmps(index); amps > 0 {
			m.Fixed[index], m.Loads[index].FixedAmps, m.Loads[index].WorstCaseAmps = amps, amps, amps
		}
	}
	return m
}

// getUnreleasableAmps returns the lasting exposure of a silent charger if a total counts that although a lower step has passed, and otherwise 0.
func (r *Reconciler) getUnreleasableAmps(index int) unit.Amps {
	account := r.ledger.GetAccount(index)
	if r.chargers[index].condition != allocation.Silent || account.GetLastingExposure() <= account.GetSteppedExposure() || !r.hasUnscheduledBudget() && account.GetUntrustedStepAmps() == 0 {
		return 0
	}
	return account.GetLastingExposure()
}

// sumEstimatedAmps returns the wire.DepotDemand.EstimatedAmps of model, which must describe the present.
func (r *Reconciler) sumEstimatedAmps(model allocation.DemandModel) unit.Amps {
	if len(model.Bounds) == 0 {
		return 0
	}
	return slices.Max(model.SumPhases(r.layout.NewCounters(), func(index int) unit.Amps {
		if account := r.ledger.GetAccount(index); account.IsEstimate() {
			return model.Loads[index].FixedAmps - account.GetFallbackExposure()
		}
		return 0
	}))
}

func (r *Reconciler) listSilentAmps(getAmps func(*ledger.Account) unit.Amps) []unit.Amps {
	fixed := slices.Repeat([]unit.Amps{allocator.NotFixed}, len(r.chargers))
	for index := range r.chargers {
		if r.chargers[index].condition == allocation.Silent {
			fixed[index] = getAmps(r.ledger.GetAccount(index))
		}
	}
	return fixed
}
