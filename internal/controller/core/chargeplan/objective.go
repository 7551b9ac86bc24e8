package chargeplan

import "slices"

// These keep time in reserve for high needs, early departures and unannounced caps. A peak
// budget needs less, because it leaves capacity unused that later plans can take.
var (
	costMargins = margins{chargePermille: 30, minutes: 40, coversHighNeed: true}
	peakMargins = margins{minutes: 30, coversHighNeed: true}
)

// priceBandPermille of the mean price is too small a saving to defer or pause a vehicle.
const priceBandPermille = 25

// setBudgets sets the steps' budgets and the jobs' highest prices. It reports whether they apply.
func (p *Planner) setBudgets() (defers bool) {
	switch p.snapshot.Objective {
	case ObjectiveCost:
		p.setCostBudgets()
		return true
	case ObjectivePeak:
		return p.setPeakBudgets()
	default:
		return false
	}
}

// prepareBudgets removes the flow and the root's capacity, and sets the demands.
func (n *network) prepareBudgets(m margins) {
	n.resetFlow(m)
	n.setDemands(m)
	for slot := range n.slots {
		n.graph.SetCapacity(n.getRootExit(slot).arc, 0)
	}
}

// groupPrices rounds each known price down to a band, and returns the distinct results in ascending order. The last is unknownPrice.
func (p *Planner) groupPrices() (levels []int64) {
	// The band depends on all given prices, not on the steps, so that it does not change from plan to plan.
	sum := int64(0)
	for _, price := range p.snapshot.Prices {
		sum += max(price.Amount, -price.Amount)
	}
	band := max(sum/int64(len(p.snapshot.Prices))*priceBandPermille/1000, 1)
	levels = []int64{unknownPrice}
	for _, steps := range [][]step{p.steps, p.slots} {
		for index := range steps {
			if price := &steps[index].price; *price != unknownPrice {
				*price -= (*price%band + band) % band
				levels = append(levels, *price)
			}
		}
	}
	slices.Sort(levels)
	return slices.Compact(levels)
}

// setCostBudgets gives each slot its flow in a cheapest schedule. The cheapest slots and the full ones need no budget.
func (p *Planner) setCostBudgets() {
	levels, charges, isFull := p.groupPrices(), make([]int64, len(p.slots)), make([]bool, len(p.slots))
	for index := range p.jobs {
		p.jobs[index].maxPrice = levels[0]
	}
	for phase := range p.networks {
		n := &p.networks[phase]
		n.minimizeCost(levels)
		for slot := range n.slots {
			root := n.getRootExit(slot)
			charges[slot] += (n.graph.GetFlow(root.arc) + root.reservedCharge) * p.getPhasesPerNetwork()
			isFull[slot] = isFull[slot] || n.graph.GetFlow(root.arc) == root.capacity
		}
	}
	slot := 0
	for index := range p.steps {
		if p.steps[index].startMinute >= p.slots[slot].endMinute {
			slot++
		}
		if !isFull[slot] && p.steps[index].price != levels[0] {
			p.steps[index].budgetAmps = divideRoundingUp(charges[slot], 1000*p.slots[slot].getMinutes())
		}
	}
}

// minimizeCost opens the slots in ascending order of price, which is optimal because their flows form a
// polymatroid. A job that has left the source side of the minimum cut needs no dearer slot.
func (n *network) minimizeCost(levels []int64) {
	n.prepareBudgets(costMargins)
	for levelIndex, level := range levels {
		for slot := range n.slots {
			if root := n.getRootExit(slot); n.slots[slot].price == level {
				n.graph.SetCapacity(root.arc, root.capacity)
			}
		}
		if n.graph.Augment(); n.getDeficit() == 0 || level == unknownPrice {
			return
		}
		for index := range n.jobs {
			if j := &n.jobs[index]; n.graph.IsOnSourceSide(j.node) {
				j.maxPrice = max(j.maxPrice, levels[levelIndex+1])
			}
		}
	}
}

// setPeakBudgets sets the least flat budget that carries all needs, or that of the peak so far if that is higher.
// It returns false if no budget does. The budget is a sum over the phases, since separate ones would block three-phase vehicles.
func (p *Planner) setPeakBudgets() (exists bool) {
	budgetAmps := int64(0)
	for phase := range p.networks {
		amps, exists := p.networks[phase].minimizePeak()
		if !exists {
			return false
		}
		budgetAmps += amps * p.getPhasesPerNetwork()
	}
	unusedWatts := min(max(p.snapshot.PeakWatts, 0), unlimitedBudget) - p.getBaseLoadWatts()
	for index := range p.steps {
		p.steps[index].budgetAmps = max(budgetAmps, unusedWatts/int64(p.snapshot.Layout.Voltage))
	}
	return true
}

// minimizePeak returns the least current at the root that carries all supplies. It takes Newton's steps
// on the minimum cut, which never overshoot.
func (n *network) minimizePeak() (amps int64, exists bool) {
	n.prepareBudgets(peakMargins)
	for slot := range n.slots {
		amps = max(amps, n.getRootExit(slot).reservedCharge/(1000*n.slots[slot].getMinutes()))
	}
	for {
		for slot := range n.slots {
			root := n.getRootExit(slot)
			n.graph.SetCapacity(root.arc, min(root.capacity, 1000*amps*n.slots[slot].getMinutes()-root.reservedCharge))
		}
		n.graph.Augment()
		cutMinutes := int64(0)
		for slot := range n.slots {
			if root := n.getRootExit(slot); n.isRootInCut(slot) && n.graph.GetFlow(root.arc) < root.capacity {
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
