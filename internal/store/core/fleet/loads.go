package fleet

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/division"
)

// Loads is the part of a layout that turns records into the load of the root
// circuit. It is replaced, never modified.
type Loads struct {
	Voltage int32
	// BaseLoadAmps is that of the root circuit without readings. Format version 2 used RootBaseLoadAmps, which omits the circuits below.
	BaseLoadAmps, RootBaseLoadAmps int32
	// FallbackAmps is the sum of the configured fallbacks on the most loaded phase.
	FallbackAmps int32
	// These two replace BaseLoadAmps in a removed depot. The second includes its high readings.
	removedBaseLoadAmps, removedWorstCaseAmps int32
	// isBaseLoadTaken is set if other depots have gained at least removedBaseLoadAmps together with its chargers.
	isBaseLoadTaken bool
	HasForeignSlots bool
	// IsPlaceholder is set for a removed depot whose voltage and base load are unknown.
	IsPlaceholder bool
	ForeignSlots  []ForeignSlot
	// Slots is parallel to the records.
	Slots []SlotLoad
	// circuits starts with the root, and is empty in a removed depot.
	circuits []circuitLoad
	// siteBounds is nil unless the config allows a site node.
	siteBounds *wire.SiteBounds
}

// SlotLoad is what the totals need of a slot.
type SlotLoad struct {
	phaseMask                         uint8
	IsForeign, isUncontrolled, isOCPP bool
	MinAmps, FallbackAmps             int16
	// highestAmps is what the charger draws if it follows no limit.
	highestAmps int16
}

// GetPhaseMask returns the phases that the charger may load.
func (s SlotLoad) GetPhaseMask() uint32 {
	return uint32(s.phaseMask)
}

func (l *Layout) summarizeLoads() Loads {
	loads := Loads{Voltage: l.GetLastConfig().ResolveVoltage(), Slots: make([]SlotLoad, len(l.Slots)), IsPlaceholder: l.RemovedConfig.IsPlaceholder()}
	children := groupByParent(l.GetLastConfig())
	for _, root := range children[""] {
		if amps, worstCaseAmps := sumBaseLoad(root, children); l.Config != nil {
			loads.BaseLoadAmps, loads.RootBaseLoadAmps = amps, root.MaxBaseLoadAmps
			loads.circuits = appendCircuitLoads(make([]circuitLoad, 0, len(l.Config.Circuits)), root, 0, children)
			loads.siteBounds = summarizeSiteBounds(l.Config, root, amps)
		} else {
			loads.removedBaseLoadAmps, loads.removedWorstCaseAmps, loads.isBaseLoadTaken = amps, worstCaseAmps, l.TakenBaseLoadAmps >= amps
		}
	}
	var fallbackSums [3]int32
	for index, slot := range l.Slots {
		phaseMask := slot.getPossiblePhaseMask()
		for phase := range fallbackSums {
			fallbackSums[phase] += slot.Charger.FallbackAmps * int32(phaseMask>>phase&1)
		}
		loads.Slots[index] = SlotLoad{
			phaseMask: uint8(phaseMask), IsForeign: slot.IsForeign, isUncontrolled: IsUncontrolled(slot.Charger), isOCPP: slot.Charger.Ocpp != nil,
			MinAmps: int16(slot.Charger.MinAmps), FallbackAmps: int16(slot.Charger.FallbackAmps), highestAmps: int16(max(slot.Charger.MaxAmps, slot.Charger.HardwareMaxAmps)),
		}
		loads.HasForeignSlots = loads.HasForeignSlots || slot.IsForeign
		if slot.IsForeign {
			loads.ForeignSlots = append(loads.ForeignSlots, ForeignSlot{slot.Charger.Id, index})
		}
	}
	loads.FallbackAmps = slices.Max(fallbackSums[:])
	return loads
}

func groupByParent(config *wire.Depot) map[string][]*wire.Circuit {
	children := map[string][]*wire.Circuit{}
	for _, circuit := range config.GetCircuits() {
		children[circuit.Parent] = append(children[circuit.Parent], circuit)
	}
	return children
}

// ComputeWorstCaseBaseLoad returns the base load of a configured depot's root, with the readings that are above their maximum.
func (d *Depot) ComputeWorstCaseBaseLoad() int32 {
	if len(d.Readings) == 0 {
		return d.Loads.BaseLoadAmps
	}
	children := groupByParent(d.BuildRemovedConfig(d.DecodeLayout().Config))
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

// SumRecords returns the sum on the most loaded phase.
func (d *Depot) SumRecords(getAmps func(*Record, SlotLoad) int32) int32 {
	var sums [3]int32
	for index, slot := range d.Loads.Slots {
		amps := getAmps(&d.Records[index], slot)
		for phase := range sums {
			sums[phase] += amps * int32(slot.phaseMask>>phase&1)
		}
	}
	return slices.Max(sums[:])
}

// SumResponsive leaves out the chargers that are a fixed load.
func (d *Depot) SumResponsive(getAmps func(*Record, SlotLoad) int32) int32 {
	return d.SumRecords(func(r *Record, slot SlotLoad) int32 {
		if !r.IsResponsive {
			return 0
		}
		return getAmps(r, slot)
	})
}

// SumUncontrolledAmps returns the ceilings of the chargers that count at their hardware maximums whatever their limits are.
func (d *Depot) SumUncontrolledAmps() int32 {
	return d.SumRecords(func(r *Record, slot SlotLoad) int32 {
		if !slot.isUncontrolled {
			return 0
		}
		return r.LimitCeilingAmps
	})
}

// ListWeights returns what one ampere of the depot counts against each limit of rule.
func (d *Depot) ListWeights(rule *wire.Rule, firstLimit int) (weights []division.Weight) {
	if rule.TotalMaxAmps != nil {
		weights = append(weights, division.Weight{LimitIndex: firstLimit, UnitsPerAmp: 1})
	}
	if rule.TotalMaxWatts != nil {
		weights = append(weights, division.Weight{LimitIndex: firstLimit + len(weights), UnitsPerAmp: int64(rules.GetWattsPerAmp(d.Loads.Voltage))})
	}
	return weights
}

// GetUnreportedAmps returns by how much the depot's readings exceed the base load in the latest report on budget.
func (d *Depot) GetUnreportedAmps(budget *wire.Budget) int32 {
	if len(d.Loads.circuits) == 0 || len(d.Readings) == 0 || budget.IsScheduled || !budget.IsReported() {
		return 0
	}
	return max(0, d.sumReadings()-max(budget.BaseLoadAmps, budget.MaxBaseLoadAmps))
}
