package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// demandModel computes what a depot asks of the totals, for reports and for previews.
type demandModel struct {
	layout  *layout.Layout
	demands []allocator.Demand
	// fixed has the current of each silent charger, and allocator.NotFixed for the others.
	fixed []unit.Amps
}

func (r *Reconciler) newDemandModel() demandModel {
	m := demandModel{r.layout, slices.Clone(r.demands), r.listSilentAmps((*ledger.Account).GetSteppedExposure)}
	for index := range r.chargers {
		// A budget causes pauses and increase intervals. If those lowered the demand, it would move back and forth for ever.
		if c := &r.chargers[index]; c.demandLimit.Remaining > 0 {
			m.demands[index] = c.progress.Demand
		}
		// The store adds the fixed current to the worst-case base load, beside which a silent charger has taken its step.
		if r.meters.horizon != nil && m.fixed[index] != allocator.NotFixed {
			m.fixed[index] = min(m.fixed[index], r.getWorstCaseExposure(index))
		}
		// An inherited ceiling of 10 A for a limit of 6 A must not push a running neighbour out of the demand.
		if m.fixed[index] != allocator.NotFixed && r.ledger.GetAccount(index).IsEstimate() {
			m.fixed[index] = min(m.fixed[index], r.getKeptLimit(index))
		}
	}
	return m
}

func (r *Reconciler) listSilentAmps(getAmps func(*ledger.Account) unit.Amps) []unit.Amps {
	fixed := slices.Repeat([]unit.Amps{allocator.NotFixed}, len(r.chargers))
	for index := range r.chargers {
		if r.chargers[index].condition == silent {
			fixed[index] = getAmps(r.ledger.GetAccount(index))
		}
	}
	return fixed
}

// sumChargers returns the root's current if each charger that is not silent draws getAmps.
func (m demandModel) sumChargers(baseLoad layout.Counters, getAmps func(index int) unit.Amps) unit.Amps {
	depot := m.layout
	sums := slices.Clone(baseLoad)
	for index, amps := range m.fixed {
		if amps == allocator.NotFixed {
			amps = getAmps(index)
		}
		if amps > 0 {
			sums.Add(&depot.Chargers[index], amps)
		}
	}
	return depot.GetHighestPhase(sums, depot.Root)
}

// sumFixed counts the silent chargers only.
func (m demandModel) sumFixed(baseLoad layout.Counters) unit.Amps {
	return m.sumChargers(baseLoad, func(int) unit.Amps { return 0 })
}

// computeDemand allocates as if the depot had no budgets.
func (m demandModel) computeDemand(scratch *allocator.Allocator, budgeted *policy.Policy, budgetIDs []string) *wire.DepotDemand {
	depot, limits, targets := m.layout, budgeted.Clone(), make([]unit.Amps, len(m.demands))
	limits.Apply(nil, budgetIDs)
	scratch.Allocate(&limits.Limits, m.demands, m.fixed, targets)

	fixedAmps := m.sumFixed(limits.WorstBaseLoad)
	// The store adds the demand to the worst-case base load. The depot could not use a budget above its cap.
	capAmps, _ := limits.GetCaps(depot.GetFirstCounter(depot.Root))
	usableAmps := max(capAmps-fixedAmps, 0)
	sumBesideFixed := func(getAmps func(index int) unit.Amps) int32 {
		return int32(min(m.sumChargers(limits.WorstBaseLoad, getAmps)-fixedAmps, usableAmps))
	}
	demand := &wire.DepotDemand{
		StandbyAmps:  sumBesideFixed(func(index int) unit.Amps { return targets[index] }),
		FallbackAmps: sumBesideFixed(func(index int) unit.Amps { return depot.Chargers[index].FallbackAmps }),
	}
	demand.VehicleAmps = sumBesideFixed(func(index int) unit.Amps {
		if m.demands[index].MaxAmps == 0 && !depot.ReserveStandby {
			return 0
		}
		return targets[index]
	})
	demand.MinimumAmps = sumBesideFixed(func(index int) unit.Amps {
		if m.demands[index].MaxAmps == 0 || targets[index] == 0 {
			return 0
		}
		lowerAmps := m.demands[index].GetLowerAmps(depot.Chargers[index].MinAmps)
		demand.AddVehicle(int32(lowerAmps), m.demands[index].EnergyWh)
		// Admission gives each vehicle its floor before it admits the next.
		return min(max(lowerAmps, limits.Chargers[index].FloorAmps), targets[index])
	})
	return demand
}
