package state

import (
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// depotLoads is the part of a layout that turns records into the load of the root
// circuit. It is replaced, never modified.
type depotLoads struct {
	voltage int32
	// baseLoadAmps is that of the root circuit without readings. Format version 2 used rootBaseLoadAmps, which omits the circuits below.
	baseLoadAmps, rootBaseLoadAmps int32
	// These two replace baseLoadAmps in a removed depot. The second includes its high readings.
	removedBaseLoadAmps, removedWorstCaseAmps int32
	// isBaseLoadTaken is set if other depots have gained at least removedBaseLoadAmps together with its chargers.
	isBaseLoadTaken bool
	hasForeignSlots bool
	// isPlaceholder is set for a removed depot whose voltage and base load are unknown.
	isPlaceholder bool
	foreignSlots  []foreignSlot
	// slots is parallel to the records.
	slots []slotLoad
	// circuits starts with the root, and is empty in a removed depot.
	circuits []circuitLoad
}

type slotLoad struct {
	phaseMask                 uint8
	isForeign, isUncontrolled bool
	minAmps, fallbackAmps     int16
}

func (l *depotLayout) summarizeLoads() depotLoads {
	loads := depotLoads{voltage: l.getLastConfig().ResolveVoltage(), slots: make([]slotLoad, len(l.slots)), isPlaceholder: l.removedConfig.IsPlaceholder()}
	children := groupByParent(l.getLastConfig())
	for _, root := range children[""] {
		if amps, worstCaseAmps := sumBaseLoad(root, children); l.config != nil {
			loads.baseLoadAmps, loads.rootBaseLoadAmps = amps, root.MaxBaseLoadAmps
			loads.circuits = appendCircuitLoads(make([]circuitLoad, 0, len(l.config.Circuits)), root, 0, children)
		} else {
			loads.removedBaseLoadAmps, loads.removedWorstCaseAmps, loads.isBaseLoadTaken = amps, worstCaseAmps, l.takenBaseLoadAmps >= amps
		}
	}
	for index, slot := range l.slots {
		phaseMask := slot.charger.PhaseMask | slot.displacement.GetPhaseMask()
		loads.slots[index] = slotLoad{uint8(phaseMask), slot.isForeign, isUncontrolled(slot.charger), int16(slot.charger.MinAmps), int16(slot.charger.FallbackAmps)}
		loads.hasForeignSlots = loads.hasForeignSlots || slot.isForeign
		if slot.isForeign {
			loads.foreignSlots = append(loads.foreignSlots, foreignSlot{slot.charger.Id, index})
		}
	}
	return loads
}

func groupByParent(config *wire.Depot) map[string][]*wire.Circuit {
	children := map[string][]*wire.Circuit{}
	for _, circuit := range config.GetCircuits() {
		children[circuit.Parent] = append(children[circuit.Parent], circuit)
	}
	return children
}

// computeWorstCaseBaseLoad returns the base load of a configured depot's root, with the readings that are above their maximum.
func (d *depot) computeWorstCaseBaseLoad() int32 {
	if len(d.readings) == 0 {
		return d.loads.baseLoadAmps
	}
	children := groupByParent(d.buildRemovedConfig(d.decodeLayout().config))
	_, amps := sumBaseLoad(children[""][0], children)
	return amps
}

// sumBaseLoad returns the circuit's max_base_load_amps, or the base load of its children if that is more.
// worstCaseAmps also counts the high readings of a removed config.
func sumBaseLoad(circuit *wire.Circuit, children map[string][]*wire.Circuit) (amps, worstCaseAmps int32) {
	for _, child := range children[circuit.Id] {
		childAmps, childWorstCaseAmps := sumBaseLoad(child, children)
		amps, worstCaseAmps = amps+childAmps, worstCaseAmps+childWorstCaseAmps
	}
	return max(amps, circuit.MaxBaseLoadAmps), max(worstCaseAmps, circuit.MaxBaseLoadAmps, circuit.HighReadingAmps)
}

// sumRecords returns the sum on the most loaded phase.
func (d *depot) sumRecords(getAmps func(*record, slotLoad) int32) int32 {
	var sums [3]int32
	for index, slot := range d.loads.slots {
		amps := getAmps(&d.records[index], slot)
		for phase := range sums {
			sums[phase] += amps * int32(slot.phaseMask>>phase&1)
		}
	}
	return slices.Max(sums[:])
}

func getCeilingAmps(r *record, _ slotLoad) int32 {
	return max(r.limitCeilingAmps, r.fallbackCeilingAmps)
}

// sumResponsive leaves out the chargers that are a fixed load.
func (d *depot) sumResponsive(getAmps func(*record, slotLoad) int32) int32 {
	return d.sumRecords(func(r *record, slot slotLoad) int32 {
		if !r.isResponsive {
			return 0
		}
		return getAmps(r, slot)
	})
}

func getSilentAmps(r *record, slot slotLoad) int32 {
	if r.isResponsive {
		return 0
	}
	return getCeilingAmps(r, slot)
}

// getLowestAmps returns the ceiling of a silent charger, and otherwise the minimum of a running vehicle.
func getLowestAmps(r *record, slot slotLoad) int32 {
	if !r.isResponsive || r.demandMaxAmps == 0 || r.targetAmps == 0 {
		return getSilentAmps(r, slot)
	}
	return min(max(r.demandMinAmps, int32(slot.minAmps)), r.targetAmps)
}

func getSilentFallbackAmps(r *record, slot slotLoad) int32 {
	return min(getSilentAmps(r, slot), r.fallbackCeilingAmps)
}

// depotEstimate has the sums over a depot's records, each computed once for all its budgets.
type depotEstimate struct {
	*depot
	// demand is the report that the division goes by, or nil.
	demand *wire.DepotDemand
	// isFirstDivision is as in a budgetEntry.
	isFirstDivision bool
	// removedAmps is the base load of a removed depot.
	removedAmps                                          int32
	getCeilingAmps, getSilentAmps, getSilentFallbackAmps func() int32
	// These two are nil before Version4.
	getWorstCaseBaseLoad, getLowestAmps func() int32
	getDemand                           func() *wire.DepotDemand
	// unexcusedAmps is the UnconfirmedAmps that excuseEstimates has raised, or nil.
	unexcusedAmps *int32
}

func (s *State) newDepotEstimate(d *depot) *depotEstimate {
	estimate := &depotEstimate{
		demand:                d.demand,
		isFirstDivision:       s.isReplaying(migrate.FirstDivision),
		removedAmps:           s.getRemovedBaseLoadAmps(d),
		depot:                 d,
		getCeilingAmps:        sync.OnceValue(func() int32 { return d.sumRecords(getCeilingAmps) }),
		getSilentAmps:         sync.OnceValue(func() int32 { return d.sumRecords(getSilentAmps) }),
		getSilentFallbackAmps: sync.OnceValue(func() int32 { return d.sumRecords(getSilentFallbackAmps) }),
		getDemand:             sync.OnceValue(func() *wire.DepotDemand { return s.estimateDemand(d) }),
	}
	if !s.isReplaying(migrate.SecondDivision) {
		estimate.getWorstCaseBaseLoad = sync.OnceValue(d.computeWorstCaseBaseLoad)
		estimate.getLowestAmps = sync.OnceValue(func() int32 { return d.sumRecords(getLowestAmps) })
	}
	return estimate
}

// estimateBudget counts a depot at its stored ceilings (S7) while its owner cannot report:
// before it has applied the budget, and after the depot was removed.
func (d *depotEstimate) estimateBudget(budget *wire.Budget) {
	switch {
	case d.summary == nil:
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
	case budget.ReportedVersion == 0:
		baseLoadAmps := d.loads.rootBaseLoadAmps
		if !d.isFirstDivision { // After a restore, the backup's report still includes a reading above the maximum.
			baseLoadAmps = max(d.loads.baseLoadAmps, budget.MaxBaseLoadAmps)
		}
		if d.getWorstCaseBaseLoad != nil { // A renamed depot has its high readings, but no report.
			baseLoadAmps = max(baseLoadAmps, d.getWorstCaseBaseLoad())
		}
		// An owner learns that a later ceiling is stored only after it has received the present budget, so an earlier and
		// higher budget holds nothing. A report on a scheduled start goes on counting, because it may have secured the total.
		if !d.isFirstDivision && budget.HeldFromUnixMicros == 0 {
			budget.HeldAmps = budget.Amps
		}
		budget.HeldAmps = max(budget.HeldAmps, baseLoadAmps+d.getCeilingAmps())
		budget.FixedAmps = baseLoadAmps + d.getSilentAmps()
	}
}

// estimateDemand reads the stored targets of a depot that has had no budget, which no total has cut.
func (s *State) estimateDemand(d *depot) *wire.DepotDemand {
	demand := &wire.DepotDemand{
		VehicleAmps: d.sumResponsive(func(r *record, _ slotLoad) int32 {
			if r.demandMaxAmps == 0 {
				return 0
			}
			return r.targetAmps
		}),
		StandbyAmps:  d.sumResponsive(func(r *record, _ slotLoad) int32 { return r.targetAmps }),
		FallbackAmps: d.sumResponsive(func(_ *record, slot slotLoad) int32 { return int32(slot.fallbackAmps) }),
	}
	demand.MinimumAmps = d.sumResponsive(func(r *record, slot slotLoad) int32 {
		if r.demandMaxAmps == 0 || r.targetAmps == 0 {
			return 0
		}
		amps := max(r.demandMinAmps, int32(slot.minAmps))
		if !s.isReplaying(migrate.SecondDivision) { // A charger may report any minimum, and one that ignores its limits keeps a target.
			amps = min(amps, r.targetAmps)
		}
		demand.AddVehicle(amps, r.sessionEnergyWh)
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
		estimatedAmps := max(d.sumRecords(getEstimatedAmps), d.demand.GetEstimatedAmps())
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
	if d.summary == nil {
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
		if slices.ContainsFunc(d.readings, func(reading *wire.Reading) bool { return !reading.IsStale }) {
			claim.UnconfirmedAmps += min(minimumAmps, d.loads.baseLoadAmps)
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
	return claim
}
