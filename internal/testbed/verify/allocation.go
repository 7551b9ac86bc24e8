package verify

import (
	"cmp"
	"slices"
)

const energyStepWh = 2000

// ruleSet holds the active rules of a depot and what they add up to.
type ruleSet struct {
	depot *depot
	// saved has the latest operation of each rule that applies to the depot.
	saved map[*ruleHistory]*operation
	// activeByNode has, for each node, the active rules with an effect on it.
	activeByNode [][]*operation
	grossCapAmps []int32 // by node, the rating included
	capAmps      []int32 // the same, less the maximum base load
	priorities   []int32 // by charger
	floorAmps    []int32 // by charger
	// directives is by charger, and nil without a plan. It is from the owner with orderEpoch.
	directives []directive
	orderEpoch uint64
}

func newRuleSet(d *depot) *ruleSet {
	s := &ruleSet{
		depot: d, saved: map[*ruleHistory]*operation{}, activeByNode: make([][]*operation, len(d.nodes)),
		grossCapAmps: make([]int32, len(d.nodes)),
		capAmps:      make([]int32, len(d.nodes)), priorities: make([]int32, len(d.chargers)), floorAmps: make([]int32, len(d.chargers)),
	}
	for node := range d.nodes {
		s.updateNode(node)
	}
	return s
}

func (s *ruleSet) applyStep(step ruleStep) {
	previous := s.saved[step.operation.history]
	if !step.isWrite && previous != step.operation {
		return
	}
	if previous != nil {
		for _, node := range previous.rule.listNodes(s.depot) {
			s.activeByNode[node] = slices.DeleteFunc(s.activeByNode[node], func(o *operation) bool { return o == previous })
			s.updateNode(node)
		}
		delete(s.saved, previous.history)
	}
	if step.operation.rule.appliesTo(s.depot) {
		s.saved[step.operation.history] = step.operation
	}
	if step.isActive {
		for _, node := range step.operation.rule.listNodes(s.depot) {
			s.activeByNode[node] = append(s.activeByNode[node], step.operation)
			s.updateNode(node)
		}
	}
}

func (s *ruleSet) updateNode(node int) {
	s.grossCapAmps[node] = s.depot.nodes[node].ratingAmps
	for _, active := range s.activeByNode[node] {
		s.grossCapAmps[node] = min(s.grossCapAmps[node], active.rule.getGrossCap(s.depot, node))
	}
	s.capAmps[node] = s.depot.nodes[node].subtractBaseLoad(s.grossCapAmps[node])
	if s.depot.isCharger(node) {
		s.priorities[node] = selectNarrowest(s.activeByNode[node], func(r *rule) int32 { return r.priority })
		s.floorAmps[node] = selectNarrowest(s.activeByNode[node], func(r *rule) int32 { return r.floorAmps })
	}
}

// selectNarrowest returns the highest value of an effect among the rules with
// the narrowest scope that set it, or 0 if none does.
func selectNarrowest(operations []*operation, getEffect func(*rule) int32) int32 {
	narrowness, selected := -1, int32(0)
	for _, candidate := range operations {
		value := getEffect(candidate.rule)
		if value != unsetAmount && cmp.Or(cmp.Compare(candidate.rule.narrowness, narrowness), cmp.Compare(value, selected)) > 0 {
			narrowness, selected = candidate.rule.narrowness, value
		}
	}
	return selected
}

// demand is a charger's input to the allocation.
type demand struct {
	minAmps, maxAmps int32
	energyStep       int32
	// isFixed makes the charger a load of fixedAmps that takes no part.
	isFixed   bool
	fixedAmps int32
	// unpacedAmps, unless it is 0, is maxAmps once an increase interval has ended.
	unpacedAmps int32
}

// allocator computes the reference targets of a depot, by the steps that
// docs/rules.md specifies and one ampere at a time.
type allocator struct {
	depot   *depot
	rules   *ruleSet
	demands []demand
	targets []int32
	loads   phaseSums
	// These are replaced, never modified. allocatedBaseLoad is the one that loads includes.
	baseLoad, worstBaseLoad, allocatedBaseLoad phaseSums
	// A charger that isBounded gets at most its worstCaseAmps.
	isBounded     []bool
	worstCaseAmps []int32
	// planned is nil without a plan.
	planned []planned
	// admissionOrder is kept between calls, because it is then nearly sorted.
	admissionOrder []*charger
	admitted       []*charger
}

func newAllocator(rules *ruleSet) *allocator {
	d := rules.depot
	return &allocator{
		depot: d, rules: rules, demands: make([]demand, len(d.chargers)), targets: make([]int32, len(d.chargers)),
		loads: make(phaseSums, len(d.nodes)), admissionOrder: slices.Clone(d.chargers),
		baseLoad: d.maxBaseLoad, worstBaseLoad: d.maxBaseLoad,
		isBounded: make([]bool, len(d.chargers)), worstCaseAmps: make([]int32, len(d.chargers)),
	}
}

func (a *allocator) assignFixedLoads(baseLoad phaseSums) {
	clear(a.targets)
	copy(a.loads, baseLoad)
	a.allocatedBaseLoad = baseLoad
	for _, c := range a.depot.chargers {
		if a.demands[c.index].isFixed {
			a.assignAmps(c, a.demands[c.index].fixedAmps)
		}
	}
}

func (a *allocator) shareEqually(baseLoad phaseSums) {
	a.assignFixedLoads(baseLoad)
	a.admitVehicles()
	if a.depot.reserveStandby {
		a.assignStandby()
		a.fillVehicles()
	} else {
		a.fillVehicles()
		a.assignStandby()
	}
}

func (a *allocator) assignAmps(c *charger, amps int32) {
	a.targets[c.index] += amps
	a.loads.add(c, amps)
}

// getHeadroom includes the charger's own max_amps and caps.
func (a *allocator) getHeadroom(c *charger) int32 {
	var headroom int32 = unsetAmount
	for _, node := range c.path {
		headroom = min(headroom, a.rules.grossCapAmps[node]-a.loads.getHighestFor(c, node))
		if a.worstBaseLoad[node] != a.allocatedBaseLoad[node] {
			headroom = min(headroom, a.getOverloadHeadroom(c, node))
		}
	}
	if a.isBounded[c.index] {
		headroom = min(headroom, a.worstCaseAmps[c.index]-a.targets[c.index])
	}
	if a.planned != nil {
		headroom = min(headroom, a.planned[c.index].capAmps-a.targets[c.index])
	}
	return headroom
}

func (a *allocator) admitVehicles() {
	priorities := a.rules.priorities
	slices.SortStableFunc(a.admissionOrder, func(x, y *charger) int {
		return cmp.Or(
			int(priorities[y.index]-priorities[x.index]),
			int(a.demands[x.index].energyStep-a.demands[y.index].energyStep),
			x.index-y.index)
	})
	a.admitted = a.admitted[:0]
	for _, c := range a.admissionOrder {
		input := a.demands[c.index]
		if input.isFixed || input.maxAmps <= 0 {
			continue
		}
		lower := max(c.minAmps, input.minAmps)
		if amps := min(max(lower, a.getFloor(c)), max(input.maxAmps, c.minAmps), a.getHeadroom(c)); amps >= lower {
			a.assignAmps(c, amps)
			a.admitted = append(a.admitted, c)
		}
	}
}

func (a *allocator) fillVehicles() {
	for remaining := a.admitted; len(remaining) > 0; {
		count := 1
		for count < len(remaining) && a.rules.priorities[remaining[count].index] == a.rules.priorities[remaining[0].index] {
			count++
		}
		a.fillPriority(remaining[:count])
		remaining = remaining[count:]
	}
}

// fillPriority raises the chargers with the lowest target by 1 A each, in id
// order, until none can rise. It overwrites chargers.
func (a *allocator) fillPriority(chargers []*charger) {
	canRise := func(c *charger) bool { return a.targets[c.index] < a.demands[c.index].maxAmps && a.getHeadroom(c) > 0 }
	chargers = slices.DeleteFunc(chargers, func(c *charger) bool { return !canRise(c) })
	slices.SortFunc(chargers, func(x, y *charger) int { return x.index - y.index })
	for level := int32(0); len(chargers) > 0; level++ {
		rising := chargers[:0]
		for _, c := range chargers {
			if a.targets[c.index] == level {
				if !canRise(c) {
					continue
				}
				a.assignAmps(c, 1)
			}
			rising = append(rising, c)
		}
		chargers = rising
	}
}

func (a *allocator) assignStandby() {
	for _, c := range a.depot.chargers {
		if input := a.demands[c.index]; !input.isFixed && input.maxAmps <= 0 && c.fallbackAmps <= a.getHeadroom(c) {
			a.assignAmps(c, c.fallbackAmps)
		}
	}
}
