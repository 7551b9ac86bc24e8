package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// demandModel computes what a depot asks of the totals, for reports and for previews.
type demandModel struct {
	layout  *layout.Layout
	demands []allocator.Demand
	// fixed has the current of each silent charger after the readings, and allocator.NotFixed for the others.
	fixed []unit.Amps
	// These describe the present. targets is within the budgets. bounds is by phase
	// of the root circuit, and empty unless a charger counts at an inherited ceiling.
	loads           []load
	isFast          []bool
	targets, bounds []unit.Amps
	isFrozen        bool
}

func (r *Reconciler) newDemandModel() demandModel {
	m := demandModel{
		layout: r.layout, demands: slices.Clone(r.demands), fixed: r.listSilentAmps((*ledger.Account).GetSteppedExposure),
		loads: r.appendLoads(make([]load, 0, len(r.chargers))), isFast: slices.Clone(r.isFast), targets: slices.Clone(r.targets), isFrozen: r.isFrozen,
	}
	if containsIndex(len(r.chargers), func(index int) bool { return r.ledger.GetAccount(index).IsEstimate() }) && r.layout.Root != layout.NoCircuit {
		for counter := range r.layout.IterateCounters(r.layout.Root) {
			m.bounds = append(m.bounds, r.ledger.GetBound(counter))
		}
	}
	for index := range r.chargers {
		// A budget causes pauses and increase intervals. If those lowered the demand, it would move back and forth for ever.
		if c := &r.chargers[index]; c.demandLimit.Remaining > 0 {
			m.demands[index] = c.progress.Demand
		}
		// The store adds the fixed current to the worst-case base load, beside which a silent charger has taken its step.
		if r.meters.horizon != nil && m.fixed[index] != allocator.NotFixed {
			m.fixed[index] = min(m.fixed[index], r.getWorstCaseExposure(index))
		}
		// The depot holds that current until the charger answers, so no division may promise it to another.
		if amps := r.getUnreleasableAmps(index); amps > 0 {
			m.fixed[index], m.loads[index].fixedAmps, m.loads[index].worstCaseAmps = amps, amps, amps
		}
	}
	return m
}

// getUnreleasableAmps returns the lasting exposure of a silent charger if a total counts that although a lower step has passed, and otherwise 0.
func (r *Reconciler) getUnreleasableAmps(index int) unit.Amps {
	account := r.ledger.GetAccount(index)
	if r.chargers[index].condition != silent || account.GetLastingExposure() <= account.GetSteppedExposure() || !r.hasUnscheduledBudget() && account.GetUntrustedStepAmps() == 0 {
		return 0
	}
	return account.GetLastingExposure()
}

// sumEstimatedAmps returns the wire.DepotDemand.EstimatedAmps of model, which must describe the present.
func (r *Reconciler) sumEstimatedAmps(model demandModel) unit.Amps {
	if len(model.bounds) == 0 {
		return 0
	}
	return slices.Max(model.sumPhases(r.layout.NewCounters(), func(index int) unit.Amps {
		if account := r.ledger.GetAccount(index); account.IsEstimate() {
			return model.loads[index].fixedAmps - account.GetFallbackExposure()
		}
		return 0
	}))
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

// sumPhases returns the root's currents if each charger draws getAmps.
func (m demandModel) sumPhases(baseLoad layout.Counters, getAmps func(index int) unit.Amps) []unit.Amps {
	sums := slices.Clone(baseLoad)
	for index := range m.layout.Chargers {
		if amps := getAmps(index); amps > 0 {
			sums.Add(&m.layout.Chargers[index], amps)
		}
	}
	return m.layout.GetPhases(sums, m.layout.Root)
}

// sumChargers returns the root's highest current if each charger that is not silent draws getAmps.
func (m demandModel) sumChargers(baseLoad layout.Counters, getAmps func(index int) unit.Amps) unit.Amps {
	return slices.Max(m.sumPhases(baseLoad, func(index int) unit.Amps {
		if m.fixed[index] != allocator.NotFixed {
			return m.fixed[index]
		}
		return getAmps(index)
	}))
}

// sumFixed counts the silent chargers only.
func (m demandModel) sumFixed(baseLoad layout.Counters) unit.Amps {
	return m.sumChargers(baseLoad, func(int) unit.Amps { return 0 })
}

// sumLastingFixed is sumFixed without the current that is about to end, or that the stored ceiling of the sum rules out.
func (m demandModel) sumLastingFixed(baseLoad layout.Counters) unit.Amps {
	sums := m.sumPhases(baseLoad, func(index int) unit.Amps { return m.loads[index].getWorstCaseFixed() })
	for phase, boundAmps := range m.bounds {
		sums[phase] = min(sums[phase], m.layout.GetPhases(baseLoad, m.layout.Root)[phase]+boundAmps)
	}
	return slices.Max(sums)
}

// computeDemand allocates as if the depot had no budgets.
func (m demandModel) computeDemand(scratch *allocator.Allocator, budgeted *policy.Policy, budgetIDs []string) *wire.DepotDemand {
	depot, limits := m.layout, budgeted.Clone()
	limits.Apply(nil, budgetIDs)
	p := planner{layout: depot, allocator: scratch, demands: m.demands, isFast: m.isFast, targets: make([]unit.Amps, len(m.demands))}
	p.allocate(&limits.Limits, m.loads)
	targets, worstCaseTargets, usesReadings := p.targets, p.getWorstCaseTargets(), limits.ExceedsWorstCase()

	fixedAmps := m.sumFixed(limits.WorstBaseLoad)
	capAmps, _ := limits.GetCaps(depot.GetFirstCounter(depot.Root))
	// A budget must suffice both beside the readings and after them.
	sumBesideFixed := func(getAmps func(index int, targetAmps unit.Amps) unit.Amps) int32 {
		amps := m.sumChargers(limits.WorstBaseLoad, func(index int) unit.Amps { return getAmps(index, worstCaseTargets[index]) })
		if usesReadings {
			amps = max(amps, m.sumChargers(limits.BaseLoad, func(index int) unit.Amps { return getAmps(index, targets[index]) }))
		}
		return int32(max(amps-fixedAmps, 0))
	}
	minimums := m.listMinimums(scratch, &limits.Limits, targets)
	for index, amps := range minimums {
		targets[index] = max(targets[index], amps)
	}
	demand := &wire.DepotDemand{
		MinimumAmps: sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps { return min(minimums[index], targetAmps) }),
		VehicleAmps: sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps {
			if m.demands[index].MaxAmps == 0 && !depot.ReserveStandby {
				return 0
			}
			return targetAmps
		}),
		StandbyAmps:      sumBesideFixed(func(_ int, targetAmps unit.Amps) unit.Amps { return targetAmps }),
		FallbackAmps:     sumBesideFixed(func(index int, _ unit.Amps) unit.Amps { return depot.Chargers[index].FallbackAmps }),
		LowestBudgetAmps: int32(min(m.sumPresentMinimums(limits.BaseLoad, minimums), capAmps)),
		NearSeconds:      int32(schedule.GetNearDuration(depot) / time.Second),
		FixedAmps:        new(int32(m.sumLastingFixed(limits.WorstBaseLoad))),
	}
	// A vehicle without a share stops if the meter does, so a total that has room must not wait for a neighbour to settle.
	if p.isShareMissing(m.loads) {
		demand.LaggingMinimumAmps = sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps {
			amps := min(minimums[index], targetAmps)
			if m.loads[index].condition == lagging {
				return max(amps, m.loads[index].worstCaseAmps)
			}
			return amps
		})
	}
	demand.FallbackAmps = min(demand.FallbackAmps, int32(max(capAmps-fixedAmps, 0)))
	demand.FloorAmps = int32(m.sumFloors(limits.BaseLoad, minimums))
	for index, vehicle := range m.demands {
		if minimums[index] == 0 {
			continue
		}
		demand.AddVehicle(int32(vehicle.GetLowerAmps(depot.Chargers[index].MinAmps)), vehicle.EnergyWh)
		if !m.isFast[index] && usesReadings { // It may not use what a reading frees.
			demand.LowestBudgetAmps = max(demand.LowestBudgetAmps, int32(fixedAmps)+demand.MinimumAmps)
		}
	}
	return demand
}

// listMinimums returns the vehicles' currents under the lowest budget that admits them all. scratch has just computed targets.
func (m demandModel) listMinimums(scratch *allocator.Allocator, limits *policy.Limits, targets []unit.Amps) []unit.Amps {
	minimums := make([]unit.Amps, len(targets))
	var laterPhaseMask uint32
	for index := range scratch.IterateLastToFirst {
		config, targetAmps := &m.layout.Chargers[index], targets[index]
		if m.isFrozen { // Vehicles keep running although they do not fit beside an inherited ceiling.
			targetAmps = max(targetAmps, m.targets[index])
		}
		if m.demands[index].MaxAmps == 0 || targetAmps == 0 || m.fixed[index] != allocator.NotFixed {
			continue
		}
		// Admission gives each vehicle its floor before it admits the next, so only the last one's floor pauses nobody.
		if minimums[index] = m.demands[index].GetLowerAmps(config.MinAmps); config.PhaseMask&laterPhaseMask != 0 {
			minimums[index] = min(max(minimums[index], limits.Chargers[index].FloorAmps), targetAmps)
		}
		laterPhaseMask |= config.PhaseMask
	}
	return minimums
}

// sumFloors returns the part of sumPresentMinimums that is above the vehicles' own minimums.
func (m demandModel) sumFloors(baseLoad layout.Counters, minimums []unit.Amps) unit.Amps {
	ownMinimums := make([]unit.Amps, len(minimums))
	for index, amps := range minimums {
		ownMinimums[index] = min(amps, m.demands[index].GetLowerAmps(m.layout.Chargers[index].MinAmps))
	}
	if slices.Equal(ownMinimums, minimums) {
		return 0
	}
	return m.sumPresentMinimums(baseLoad, minimums) - m.sumPresentMinimums(baseLoad, ownMinimums)
}

// sumPresentMinimums returns the root's highest current if the silent chargers keep theirs and the others draw minimums.
func (m demandModel) sumPresentMinimums(baseLoad layout.Counters, minimums []unit.Amps) unit.Amps {
	sums := m.sumPhases(baseLoad, func(index int) unit.Amps { return m.loads[index].fixedAmps + minimums[index] })
	inForce := m.sumPhases(m.layout.NewCounters(), func(index int) unit.Amps {
		if !m.loads[index].isRunning || minimums[index] == 0 {
			return m.loads[index].fixedAmps
		}
		return m.demands[index].GetLowerAmps(m.layout.Chargers[index].MinAmps)
	})
	// After a takeover a silent charger counts at its ceiling, say 32 A for a limit of 10 A. The depot needs
	// no budget for the part of that which the stored ceiling of the sum rules out.
	for phase, boundAmps := range m.bounds {
		sums[phase] -= max(inForce[phase]-boundAmps, 0)
	}
	return slices.Max(sums)
}
