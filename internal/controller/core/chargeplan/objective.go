package chargeplan

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan/maxflow"
)

// deferJobs sets the steps' budgets, and the jobs' highest prices.
func (p *Planner) deferJobs() {
	switch p.snapshot.Objective {
	case ObjectiveCost:
		p.setCostBudgets()
	case ObjectivePeak:
		p.setPeakBudgets()
	case ObjectiveNone:
	}
}

// closeRoot removes the flow, and the capacity of the root in all slots.
func (n *network) closeRoot() {
	n.resetFlow()
	for slot := range n.slots {
		n.graph.SetCapacity(n.getRootExit(slot).arc, 0)
	}
}

// groupPrices rounds each known price down to a band, so that a small saving neither defers nor pauses a vehicle.
func (p *Planner) groupPrices() (levels []int64) {
	// The band depends on all given prices, not on the steps, so that it does not change from plan to plan.
	sum := int64(0)
	for _, price := range p.snapshot.Prices {
		sum += max(price.Amount, -price.Amount)
	}
	band := max(sum/int64(len(p.snapshot.Prices))*P.PriceBand/1000, 1)
	for _, steps := range [][]step{p.steps, p.slots} {
		for index := range steps {
			if price := &steps[index].price; *price != unknownPrice {
				*price -= (*price%band + band) % band
			}
			levels = append(levels, steps[index].price)
		}
	}
	slices.Sort(levels)
	return slices.Compact(levels)
}

// setCostBudgets opens the slots in ascending order of price, and earlier ones first. The increase of the maximum flow
// is a slot's share in a cheapest schedule. A job that has left the source side needs no dearer slot.
func (p *Planner) setCostBudgets() {
	levels, charges := p.groupPrices(), make([]int64, len(p.slots))
	isFull := make([]bool, len(p.slots))
	for index := range p.jobs {
		p.jobs[index].maxPrice = levels[0]
	}
	for phase := range p.networks {
		n := &p.networks[phase]
		n.closeRoot()
		n.setDemands(margins{chargePermille: P.DeferSupply, minutes: P.DeferMinutes, highNeedPercent: P.DeferScale})
		for levelIndex, level := range levels {
			if level == n.slots[0].price && P.DeferSlot == 0 {
				n.graph.SetCapacity(n.getRootExit(0).arc, n.getRootExit(0).capacity)
				n.graph.Augment()
			}
			for slot := range n.slots {
				if e := n.getRootExit(slot); n.slots[slot].price == level {
					capacity := e.capacity
					if n.slots[slot].startMinute > 60 {
						capacity -= capacity * P.DeferReserve / 100
					}
					n.graph.SetCapacity(e.arc, capacity)
				}
			}
			if n.graph.Augment(); n.getDeficit() == 0 {
				break
			}
			for index := range n.jobs {
				if j := &n.jobs[index]; n.graph.IsOnSourceSide(j.node) {
					j.maxPrice = max(j.maxPrice, append(levels, unknownPrice)[levelIndex+1])
				}
			}
		}
		for slot := range n.slots {
			e := n.getRootExit(slot)
			charges[slot] += (n.graph.GetFlow(e.arc) + e.reservedCharge) * p.getPhasesPerNetwork()
			isFull[slot] = isFull[slot] || n.graph.GetFlow(e.arc) >= e.capacity
		}
	}
	slot := 0
	for index := range p.steps {
		if p.steps[index].startMinute >= p.slots[slot].endMinute {
			slot++
		}
		p.steps[index].budgetAmps = divideRoundingUp(charges[slot], 1000*p.slots[slot].getMinutes())
		if isFull[slot] || p.steps[index].price == levels[0] || P.DeferSlot == 2 {
			p.steps[index].budgetAmps = unlimitedBudget - 1
		}
	}
}

// setPeakBudgets sets the least flat budget that loses no flow, or that of the peak so far if that is higher.
func (p *Planner) setPeakBudgets() {
	budgetAmps := int64(0)
	for phase := range p.networks {
		n := &p.networks[phase]
		n.closeRoot()
		n.setDemands(margins{chargePermille: P.PeakSupply, minutes: P.PeakMinutes, highNeedPercent: P.PeakScale})
		amps, isLimited := n.findFlatLimit()
		if !isLimited {
			return
		}
		budgetAmps += amps * p.getPhasesPerNetwork()
	}
	unusedWatts := min(max(p.snapshot.PeakWatts, 0), unlimitedBudget/2) - p.getRootWatts(p.snapshot.BaseLoad)
	budgetAmps = max(budgetAmps, unusedWatts/int64(p.snapshot.Layout.Voltage))
	for index := range p.steps {
		p.steps[index].budgetAmps = budgetAmps
	}
}

// findFlatLimit returns the least current at the root that carries the most flow. It takes
// Newton's steps on the minimum cut, which never overshoot. isLimited is false if the root's capacity does not suffice.
func (n *network) findFlatLimit() (amps int64, isLimited bool) {
	for {
		for slot := range n.slots {
			e := n.getRootExit(slot)
			n.graph.SetCapacity(e.arc, min(e.capacity, 1000*amps*n.slots[slot].getMinutes()-e.reservedCharge))
		}
		n.graph.Augment()
		cutMinutes := int64(0)
		for slot := range n.slots {
			if e := n.getRootExit(slot); n.graph.IsOnSourceSide(n.firstNode+maxflow.Node(slot*n.circuitCount)) && n.graph.GetFlow(e.arc) < e.capacity {
				cutMinutes += n.slots[slot].getMinutes()
			}
		}
		deficit := n.getDeficit()
		if deficit == 0 || cutMinutes == 0 {
			return amps, deficit == 0
		}
		amps += divideRoundingUp(deficit, 1000*cutMinutes)
	}
}
