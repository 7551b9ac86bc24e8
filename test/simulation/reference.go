package simulation

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// This file is the allocation of docs/rules.md, on the wires. It shares no code with the controller.

const (
	unlimitedAmps = math.MaxInt32 / 2
	notFixed      = -1
)

type phaseAmps = [topology.PhaseCount]int32

// circuitAmps is indexed by site, fuse and phase.
type circuitAmps [maxDepotCount][circuitCount]phaseAmps

func (c *circuitAmps) add(wires placement, amps int32) {
	for circuit, phase := range wires.listCounters {
		c[wires.depotIndex][circuit][phase] += amps
	}
}

func (c *circuitAmps) getLowest(wires placement) int32 {
	amps := int32(unlimitedAmps)
	for circuit, phase := range wires.listCounters {
		amps = min(amps, c[wires.depotIndex][circuit][phase])
	}
	return amps
}

// limits is what a topology, its active rules and its base loads allow.
type limits struct {
	headroom        circuitAmps
	chargers        [maxSlotCount]chargerLimits
	reservesStandby [maxDepotCount]bool
	order           order
}

type chargerLimits struct {
	capAmps, floorAmps, fallbackAmps, priority int32
	// isAtSite is set in a depot with site_node, where a plan may go below the fallback.
	isAtSite bool
}

// load is one device as an input of the allocation. The zero value takes no current.
type load struct {
	slotIndex int
	placement placement
	demand    charger.Demand
	// fixedAmps is notFixed for a device that follows its target.
	fixedAmps int32
}

func (s *site) computeLimits(installed *wiring, activeRules []*wire.Rule, baseLoad, worstBaseLoad *circuitAmps) (result limits) {
	var capAmps [maxDepotCount][circuitCount]int32
	for depotIndex, depot := range installed.depots {
		result.reservesStandby[depotIndex] = depot.ReserveStandby
		for index, circuit := range depot.Circuits {
			if capAmps[depotIndex][index] = circuit.RatingAmps; installed.ids[depotIndex].isOmitted[index] {
				capAmps[depotIndex][index] = unlimitedAmps
			}
		}
		for _, config := range depot.Chargers {
			result.chargers[s.getSlot(config.Id).index] = chargerLimits{capAmps: config.MaxAmps, fallbackAmps: config.FallbackAmps, isAtSite: depot.HasSite}
		}
	}
	for _, rule := range activeRules {
		if rule.Scope.Charger != "" {
			result.chargers[s.getSlot(rule.Scope.Charger).index].applyRule(rule)
			continue
		}
		for _, depotID := range installed.listScopeDepotIDs(rule.Scope) {
			if depotIndex, index, exists := installed.findCircuit(depotID, rule.Scope.Circuit); exists && rule.MaxAmps != nil {
				capAmps[depotIndex][index] = min(capAmps[depotIndex][index], *rule.MaxAmps)
			}
		}
	}
	for depotIndex := range capAmps {
		for index, amps := range capAmps[depotIndex] {
			for phase, baseLoadAmps := range baseLoad[depotIndex][index] {
				result.headroom[depotIndex][index][phase] = amps - baseLoadAmps
				if worstAmps := worstBaseLoad[depotIndex][index][phase]; worstAmps > baseLoadAmps && !installed.ids[depotIndex].isOmitted[index] {
					fuse := installed.depots[depotIndex].Circuits[index]
					result.headroom[depotIndex][index][phase] = min(amps-baseLoadAmps, addOverload(fuse, fuse.RatingAmps)-worstAmps)
				}
			}
		}
	}
	return result
}

// applyRule relies on drawRule, which gives a charger at most one floor and one priority.
func (c *chargerLimits) applyRule(rule *wire.Rule) {
	if rule.MaxAmps != nil {
		c.capAmps = min(c.capAmps, *rule.MaxAmps)
	}
	c.floorAmps, c.priority = max(c.floorAmps, rule.GetFloorAmps()), max(c.priority, rule.GetPriority())
}

// allocation is one run of the steps. Its headroom falls as its targets rise.
type allocation struct {
	limits
	loads   []load
	targets [maxDeviceCount]int32
}

// admitVehicles runs the first step, which decides who is paused.
func admitVehicles(allowed *limits, loads []load) allocation {
	a := allocation{limits: *allowed, loads: loads}
	if allowed.order != (order{}) {
		a.limits = applyOrder(allowed, loads)
	}
	order := make([]int, 0, maxDeviceCount)
	for index, l := range loads {
		if l.fixedAmps != notFixed {
			a.raiseTarget(index, l.fixedAmps)
		} else if l.demand.MaxAmps > 0 {
			order = append(order, index)
		}
	}
	slices.SortFunc(order, func(i, j int) int {
		first, second := &loads[i], &loads[j]
		return cmp.Or(
			cmp.Compare(allowed.chargers[second.slotIndex].priority, allowed.chargers[first.slotIndex].priority),
			cmp.Compare(first.demand.SessionEnergyWh/charger.EnergyStepWh, second.demand.SessionEnergyWh/charger.EnergyStepWh),
			cmp.Compare(first.slotIndex, second.slotIndex))
	})
	for _, index := range order {
		lowerAmps := getLowerAmps(loads[index].demand)
		if amps := min(max(lowerAmps, a.chargers[loads[index].slotIndex].floorAmps), a.getMaxIncrease(index)); amps >= lowerAmps {
			a.raiseTarget(index, amps)
		}
	}
	return a
}

// computeTargets runs all steps. The result is indexed like loads.
func computeTargets(allowed *limits, loads []load) [maxDeviceCount]int32 {
	a := admitVehicles(allowed, loads)
	a.allocateStandby(true)
	a.fillVehicles()
	a.allocateStandby(false)
	return a.targets
}

func (a *allocation) fillVehicles() {
	for {
		var candidates []int
		for index, l := range a.loads {
			if l.fixedAmps == notFixed && l.demand.MaxAmps > 0 && a.targets[index] > 0 && a.getMaxIncrease(index) > 0 {
				candidates = append(candidates, index)
			}
		}
		if len(candidates) == 0 {
			return
		}
		a.raiseTarget(slices.MinFunc(candidates, func(i, j int) int {
			first, second := a.loads[i].slotIndex, a.loads[j].slotIndex
			return cmp.Or(cmp.Compare(a.chargers[second].priority, a.chargers[first].priority), cmp.Compare(a.targets[i], a.targets[j]), cmp.Compare(first, second))
		}), 1)
	}
}

// allocateStandby serves the depots whose reserve_standby equals isReserved.
func (a *allocation) allocateStandby(isReserved bool) {
	for slotIndex, c := range a.chargers {
		for index, l := range a.loads {
			isDue := l.slotIndex == slotIndex && l.fixedAmps == notFixed && l.demand.MaxAmps == 0 && a.reservesStandby[l.placement.depotIndex] == isReserved
			if isDue && c.fallbackAmps <= min(c.capAmps, a.headroom.getLowest(l.placement)) {
				a.raiseTarget(index, c.fallbackAmps)
			}
		}
	}
}

func (a *allocation) getMaxIncrease(index int) int32 {
	l := &a.loads[index]
	upperAmps := min(a.chargers[l.slotIndex].capAmps, max(l.demand.MaxAmps, topology.DefaultMinAmps))
	return min(upperAmps-a.targets[index], a.headroom.getLowest(l.placement))
}

func (a *allocation) raiseTarget(index int, amps int32) {
	a.targets[index] += amps
	a.headroom.add(a.loads[index].placement, -amps)
}

// getLowerAmps returns the least current at which a vehicle charges.
func getLowerAmps(demand charger.Demand) int32 {
	if demand.MaxAmps == 0 {
		return topology.DefaultMinAmps
	}
	return max(topology.DefaultMinAmps, demand.MinAmps)
}

// listLoads returns the present loads, indexed like listAllDevices.
func (w *world) listLoads(fixedAmps map[*device]int32) (loads []load) {
	for _, d := range w.listAllDevices() {
		l := load{d.slot.index, d.slot.placement, d.demand, notFixed}
		if amps, isFixed := fixedAmps[d]; isFixed || !d.isActive() || d.getUncontrolledAmps() > 0 {
			l.fixedAmps = max(amps, d.getUncontrolledAmps())
		}
		loads = append(loads, l)
	}
	return loads
}

// listActiveRules leaves out the budgets of totals.
func (w *world) listActiveRules() []*wire.Rule {
	return slices.DeleteFunc(slices.Clone(w.site.rules), func(rule *wire.Rule) bool { return !isActiveAt(rule, w.store.readWallClock()) })
}

// computeReference allocates from the administrator's topology and rules, the store's budgets and the true demands.
func (w *world) computeReference(baseLoad *circuitAmps, fixedAmps map[*device]int32) map[*device]int32 {
	return w.computeReferenceUnder(append(w.listActiveRules(), w.listBudgets()...), w.getPresentOrder(), baseLoad, fixedAmps)
}

func (w *world) computeReferenceUnder(activeRules []*wire.Rule, planned order, baseLoad *circuitAmps, fixedAmps map[*device]int32) map[*device]int32 {
	return w.allocateReference(w.site.computeLimits(&w.site.wiring, activeRules, baseLoad, w.computeWorstCaseBaseLoad()), planned, fixedAmps)
}

func (w *world) allocateReference(allowed limits, planned order, fixedAmps map[*device]int32) map[*device]int32 {
	allowed.order = planned
	amps, targets := computeTargets(&allowed, w.listLoads(fixedAmps)), map[*device]int32{}
	for index, d := range w.listAllDevices() {
		targets[d] = amps[index]
	}
	return targets
}
