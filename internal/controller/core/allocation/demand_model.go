package allocation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// DemandModel computes what a depot asks of the totals, for reports and for previews.
type DemandModel struct {
	Layout  *layout.Layout
	Demands []allocator.Demand
	// Fixed has the current of each silent charger after the readings, and allocator.NotFixed for the others.
	Fixed []unit.Amps
	// These describe the present. Targets is within the budgets. Bounds is by phase
	// of the root circuit, and empty unless a charger counts at an inherited ceiling.
	Loads           []Load
	IsFast          []bool
	Targets, Bounds []unit.Amps
	IsFrozen        bool
	// OrderedShares is that of the depot's Planner.
	OrderedShares []unit.Amps
	// Order is nil unless the other depots may have the current that it defers.
	Order *Order
}

// SumPhases returns the root's currents if each charger draws getAmps.
func (m DemandModel) SumPhases(baseLoad layout.Counters, getAmps func(index int) unit.Amps) []unit.Amps {
	sums := slices.Clone(baseLoad)
	for index := range m.Layout.Chargers {
		if amps := getAmps(index); amps > 0 {
			sums.Add(&m.Layout.Chargers[index], amps)
		}
	}
	return m.Layout.GetPhases(sums, m.Layout.Root)
}

// sumChargers returns the root's highest current if each charger that is not silent draws getAmps.
func (m DemandModel) sumChargers(baseLoad layout.Counters, getAmps func(index int) unit.Amps) unit.Amps {
	return slices.Max(m.SumPhases(baseLoad, func(index int) unit.Amps {
		if m.Fixed[index] != allocator.NotFixed {
			return m.Fixed[index]
		}
		return getAmps(index)
	}))
}

// SumFixed counts the silent chargers only.
func (m DemandModel) SumFixed(baseLoad layout.Counters) unit.Amps {
	return m.sumChargers(baseLoad, func(int) unit.Amps { return 0 })
}

// sumLastingFixed is SumFixed without the current that is about to end, or that the stored ceiling of the sum rules out.
func (m DemandModel) sumLastingFixed(baseLoad layout.Counters) unit.Amps {
	sums := m.SumPhases(baseLoad, func(index int) unit.Amps { return m.Loads[index].getWorstCaseFixed() })
	for phase, boundAmps := range m.Bounds {
		sums[phase] = min(sums[phase], m.Layout.GetPhases(baseLoad, m.Layout.Root)[phase]+boundAmps)
	}
	return slices.Max(sums)
}

// ComputeDemand allocates as if the depot had no budgets.
func (m DemandModel) ComputeDemand(scratch *allocator.Allocator, budgeted *policy.Policy, budgetIDs []string) *wire.DepotDemand {
	rules := budgeted.CloneStored()
	rules.Apply(nil, budgetIDs)
	undeferred := m.computeDemandUnder(scratch, rules, &rules.Limits)
	capped := m.Order.CapDeferredVehicles(&rules.Limits, m.Demands)
	if capped == nil {
		return undeferred
	}
	demand := m.computeDemandUnder(scratch, rules, capped)
	demand.Undeferred = &wire.UndeferredDemand{
		MinimumAmps: undeferred.MinimumAmps, VehicleAmps: undeferred.VehicleAmps, StandbyAmps: undeferred.StandbyAmps, LowestBudgetAmps: undeferred.LowestBudgetAmps,
	}
	return demand
}

// computeDemandUnder takes the chargers' limits from chargerLimits, which are those of limits or lower.
func (m DemandModel) computeDemandUnder(scratch *allocator.Allocator, limits *policy.Policy, chargerLimits *policy.Limits) *wire.DepotDemand {
	depot := m.Layout
	p := Planner{layout: depot, Allocator: scratch, demands: m.Demands, isFast: m.IsFast, Targets: make([]unit.Amps, len(m.Demands))}
	p.Allocate(chargerLimits, m.Loads)
	targets, worstCaseTargets, usesReadings := p.Targets, p.GetWorstCaseTargets(), limits.ExceedsWorstCase()

	fixedAmps := m.SumFixed(limits.WorstBaseLoad)
	capAmps, _ := limits.GetCaps(depot.GetFirstCounter(depot.Root))
	// A budget must suffice both beside the readings and after them.
	sumBesideFixed := func(getAmps func(index int, targetAmps unit.Amps) unit.Amps) int32 {
		amps := m.sumChargers(limits.WorstBaseLoad, func(index int) unit.Amps { return getAmps(index, worstCaseTargets[index]) })
		if usesReadings {
			amps = max(amps, m.sumChargers(limits.BaseLoad, func(index int) unit.Amps { return getAmps(index, targets[index]) }))
		}
		return int32(max(amps-fixedAmps, 0))
	}
	minimums := m.listMinimums(scratch, chargerLimits, targets)
	for index, amps := range minimums {
		targets[index] = max(targets[index], amps)
	}
	getFallback := func(index int, _ unit.Amps) unit.Amps { return depot.Chargers[index].FallbackAmps }
	if depot.OfflineLimits != nil {
		fallbacks := depot.ListHighestFallbacks(limits.WorstBaseLoad)
		getFallback = func(index int, _ unit.Amps) unit.Amps { return fallbacks[index] }
	}
	demand := &wire.DepotDemand{
		MinimumAmps: sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps { return min(minimums[index], targetAmps) }),
		VehicleAmps: sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps {
			if m.Demands[index].MaxAmps == 0 && !depot.ReserveStandby {
				return 0
			}
			return targetAmps
		}),
		StandbyAmps:      sumBesideFixed(func(_ int, targetAmps unit.Amps) unit.Amps { return targetAmps }),
		FallbackAmps:     sumBesideFixed(getFallback),
		LowestBudgetAmps: int32(min(m.sumPresentMinimums(limits.BaseLoad, minimums), capAmps)),
		NearSeconds:      int32(schedule.GetNearDuration(depot) / time.Second),
		FixedAmps:        new(int32(m.sumLastingFixed(limits.WorstBaseLoad))),
	}
	// A vehicle without a share stops if the meter does, so a total that has room must not wait for a neighbour to settle.
	// One that the plan pauses waits for no neighbour. A budget for it would end as soon as it had started, again and again.
	if p.isShareMissing(m.Loads, m.OrderedShares) {
		demand.LaggingMinimumAmps = sumBesideFixed(func(index int, targetAmps unit.Amps) unit.Amps {
			amps := min(minimums[index], targetAmps)
			if m.Loads[index].Condition == Lagging {
				return max(amps, m.Loads[index].WorstCaseAmps)
			}
			return amps
		})
	}
	demand.FallbackAmps = min(demand.FallbackAmps, int32(max(capAmps-fixedAmps, 0)))
	demand.FloorAmps = int32(m.sumFloors(limits.BaseLoad, minimums))
	for index, vehicle := range m.Demands {
		if minimums[index] == 0 {
			continue
		}
		demand.AddVehicle(int32(vehicle.GetLowerAmps(depot.Chargers[index].MinAmps)), vehicle.EnergyWh)
		// A slow charger may not use what a reading frees. Presuming that after each takeover would stop vehicles in other depots.
		if !m.IsFast[index] && !m.Loads[index].MayBeFast && usesReadings {
			demand.LowestBudgetAmps = max(demand.LowestBudgetAmps, int32(fixedAmps)+demand.MinimumAmps)
		}
	}
	if demand.LowestStartAmps != demand.HighestStartAmps {
		demand.AdmissionOrder = m.buildAdmissionOrder(scratch, limits.BaseLoad, minimums)
	}
	return demand
}

// buildAdmissionOrder lists the vehicles that have minimums. scratch has just allocated them.
func (m DemandModel) buildAdmissionOrder(scratch *allocator.Allocator, baseLoad layout.Counters, minimums []unit.Amps) *wire.AdmissionOrder {
	order := &wire.AdmissionOrder{}
	for _, amps := range m.SumPhases(baseLoad, func(index int) unit.Amps { return m.Loads[index].FixedAmps }) {
		order.FixedAmps = append(order.FixedAmps, int32(amps))
	}
	for index := range scratch.IterateLastToFirst {
		if config := &m.Layout.Chargers[index]; minimums[index] > 0 {
			phaseMask := config.PhaseMask
			if len(order.FixedAmps) == 1 {
				phaseMask = 1
			}
			order.AddVehicle(int32(m.Demands[index].GetLowerAmps(config.MinAmps)), phaseMask)
		}
	}
	slices.Reverse(order.Vehicles)
	return order
}

// listMinimums returns the vehicles' currents under the lowest budget that admits them all. scratch has just computed targets.
func (m DemandModel) listMinimums(scratch *allocator.Allocator, limits *policy.Limits, targets []unit.Amps) []unit.Amps {
	minimums := make([]unit.Amps, len(targets))
	var laterPhaseMask uint32
	for index := range scratch.IterateLastToFirst {
		config, targetAmps := &m.Layout.Chargers[index], targets[index]
		if m.IsFrozen { // Vehicles keep running although they do not fit beside an inherited ceiling.
			targetAmps = max(targetAmps, m.Targets[index])
		}
		if m.Demands[index].MaxAmps == 0 || targetAmps == 0 || m.Fixed[index] != allocator.NotFixed {
			continue
		}
		// Admission gives each vehicle its floor before it admits the next, so only the last one's floor pauses nobody.
		if minimums[index] = m.Demands[index].GetLowerAmps(config.MinAmps); config.PhaseMask&laterPhaseMask != 0 {
			minimums[index] = min(max(minimums[index], limits.Chargers[index].FloorAmps), targetAmps)
		}
		laterPhaseMask |= config.PhaseMask
	}
	return minimums
}

// sumFloors returns the part of sumPresentMinimums that is above the vehicles' own minimums.
func (m DemandModel) sumFloors(baseLoad layout.Counters, minimums []unit.Amps) unit.Amps {
	ownMinimums := make([]unit.Amps, len(minimums))
	for index, amps := range minimums {
		ownMinimums[index] = min(amps, m.Demands[index].GetLowerAmps(m.Layout.Chargers[index].MinAmps))
	}
	if slices.Equal(ownMinimums, minimums) {
		return 0
	}
	return m.sumPresentMinimums(baseLoad, minimums) - m.sumPresentMinimums(baseLoad, ownMinimums)
}

// sumPresentMinimums returns the root's highest current if the silent chargers keep theirs and the others draw minimums.
func (m DemandModel) sumPresentMinimums(baseLoad layout.Counters, minimums []unit.Amps) unit.Amps {
	sums := m.SumPhases(baseLoad, func(index int) unit.Amps { return m.Loads[index].FixedAmps + minimums[index] })
	inForce := m.SumPhases(m.Layout.NewCounters(), func(index int) unit.Amps {
		if !m.Loads[index].IsRunning || minimums[index] == 0 {
			return m.Loads[index].FixedAmps
		}
		return m.Demands[index].GetLowerAmps(m.Layout.Chargers[index].MinAmps)
	})
	// After a takeover a silent charger counts at its ceiling, say 32 A for a limit of 10 A. The depot needs
	// no budget for the part of that which the stored ceiling of the sum rules out.
	for phase, boundAmps := range m.Bounds {
		sums[phase] -= max(inForce[phase]-boundAmps, 0)
	}
	return slices.Max(sums)
}
