package main

import (
	"cmp"
	"math"
	"slices"
)

const energyStepWh = 2000

// candidate is a charger during an allocation.
type candidate struct {
	*charger
	demand                                   demand
	conductors                               []conductor
	capAmps, priority, floorAmps, targetAmps int32
}

// allocation follows the steps of "Allocation" in docs/rules.md literally, 1 A at a time.
type allocation struct {
	remainingAmps map[conductor]int32
	// candidates is in id order.
	candidates []*candidate
}

// computeTargets returns the target of each charger of d, if all are responsive.
func computeTargets(d *depot, rules []*rule, demands map[string]demand) map[string]int32 {
	a := newAllocation(d, rules, demands)
	a.admitVehicles()
	if d.ReserveStandby {
		a.assignStandby()
		a.fillVehicles()
	} else {
		a.fillVehicles()
		a.assignStandby()
	}
	targets := map[string]int32{}
	for _, c := range a.candidates {
		targets[c.ID] = c.targetAmps
	}
	return targets
}

func newAllocation(d *depot, rules []*rule, demands map[string]demand) *allocation {
	a := &allocation{remainingAmps: map[conductor]int32{}}
	for _, c := range d.Circuits {
		capAmps := c.RatingAmps
		for _, r := range rules {
			if r.Scope.getCircuit(d) == c.ID {
				capAmps = min(capAmps, r.getCapAmps(c.RatingAmps))
			}
		}
		for phase := 1; phase <= 3; phase++ {
			a.remainingAmps[conductor{d.ID, c.ID, phase}] = capAmps
		}
	}
	for _, configured := range d.Chargers {
		c := &candidate{charger: &configured, demand: demands[configured.ID], conductors: d.listConductors(&configured), capAmps: configured.MaxAmps}
		covering := slices.DeleteFunc(slices.Clone(rules), func(r *rule) bool { return !r.Scope.coversCharger(d, c.charger) })
		for _, r := range covering {
			c.capAmps = min(c.capAmps, r.getChargerCapAmps(c.MaxAmps))
		}
		c.priority = selectNarrowest(d, covering, func(r *rule) *int32 { return r.Priority })
		c.floorAmps = selectNarrowest(d, covering, func(r *rule) *int32 { return r.FloorAmps })
		a.candidates = append(a.candidates, c)
	}
	slices.SortFunc(a.candidates, func(x, y *candidate) int { return cmp.Compare(x.ID, y.ID) })
	return a
}

// selectNarrowest returns the highest value among the narrowest scopes that set one, or 0.
func selectNarrowest(d *depot, rules []*rule, getValue func(*rule) *int32) (selected int32) {
	selectedDepth := -1
	for _, r := range rules {
		depth := len(d.listAncestors(&charger{Circuit: r.Scope.Circuit}))
		if r.Scope.Charger != "" {
			depth = math.MaxInt
		}
		if value := getValue(r); value != nil && (depth > selectedDepth || depth == selectedDepth && *value > selected) {
			selected, selectedDepth = *value, depth
		}
	}
	return selected
}

func (a *allocation) getHeadroom(c *candidate) int32 {
	headroom := int32(math.MaxInt32)
	for _, key := range c.conductors {
		headroom = min(headroom, a.remainingAmps[key])
	}
	return headroom
}

func (a *allocation) addAmps(c *candidate, amps int32) {
	c.targetAmps += amps
	for _, key := range c.conductors {
		a.remainingAmps[key] -= amps
	}
}

func (a *allocation) admitVehicles() {
	order := slices.DeleteFunc(slices.Clone(a.candidates), func(c *candidate) bool { return c.demand.maxAmps == 0 })
	slices.SortStableFunc(order, func(x, y *candidate) int {
		return cmp.Or(cmp.Compare(y.priority, x.priority), cmp.Compare(x.demand.energyWh/energyStepWh, y.demand.energyWh/energyStepWh))
	})
	for _, c := range order {
		lower := max(minAmps, c.demand.minAmps)
		if amps := min(max(lower, c.floorAmps), c.capAmps, max(c.demand.maxAmps, minAmps), a.getHeadroom(c)); amps >= lower {
			a.addAmps(c, amps)
		}
	}
}

func (a *allocation) fillVehicles() {
	open := slices.DeleteFunc(slices.Clone(a.candidates), func(c *candidate) bool { return c.demand.maxAmps == 0 || c.targetAmps == 0 })
	for len(open) > 0 {
		next := slices.MinFunc(open, func(x, y *candidate) int {
			return cmp.Or(cmp.Compare(y.priority, x.priority), cmp.Compare(x.targetAmps, y.targetAmps))
		})
		if next.targetAmps < min(next.capAmps, next.demand.maxAmps) && a.getHeadroom(next) > 0 {
			a.addAmps(next, 1)
		} else {
			open = slices.DeleteFunc(open, func(c *candidate) bool { return c == next })
		}
	}
}

func (a *allocation) assignStandby() {
	for _, c := range a.candidates {
		if c.demand.maxAmps == 0 && c.FallbackAmps <= min(c.capAmps, a.getHeadroom(c)) {
			a.addAmps(c, c.FallbackAmps)
		}
	}
}
