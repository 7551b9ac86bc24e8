package chargeplan

import (
	"cmp"
	"math"
	"slices"
)

// solveNetworks raises the demands to m, and returns the deficit of the maximum flows, summed over the phases.
func (p *Planner) solveNetworks(m margins) (deficit int64) {
	for phase := range p.networks {
		n := &p.networks[phase]
		n.setDemands(m)
		n.graph.Augment()
		deficit += n.getDeficit() * p.getPhasesPerNetwork()
	}
	return deficit
}

// shedJobs measures the deficit, and sheds as few jobs as it can so that the others fit.
func (p *Planner) shedJobs() {
	p.resetFlows()
	if p.solveNetworks(margins{chargePermille: P.ShedTrigger, minutes: P.TriggerMinutes}) == 0 {
		return
	}
	p.resetFlows()
	p.plan.DeficitWh = p.solveNetworks(margins{}) * int64(p.snapshot.Layout.Voltage) / 60_000
	isCompeting, variance := make([]bool, len(p.jobs)), int64(0)
	for phase := range p.networks {
		n := &p.networks[phase]
		for index := range n.jobs {
			if j := &n.jobs[index]; n.graph.IsOnSourceSide(j.node) && !isCompeting[j.index] {
				isCompeting[j.index], variance = true, variance+j.deviationWh*j.deviationWh
			}
		}
	}
	p.plan.IsInfeasible = 100*p.plan.DeficitWh > P.AlertPermille*int64(math.Sqrt(float64(variance)))
	if P.Sheds == 0 {
		return
	}
	p.resetFlows()
	p.solveNetworks(margins{chargePermille: P.ShedMargin, minutes: P.ShedMinutes})
	for p.shedBatch() {
	}
}

func (p *Planner) resetFlows() {
	for phase := range p.networks {
		p.networks[phase].resetFlow()
	}
}

// shedCandidate is a job on the source side of a minimum cut.
type shedCandidate struct {
	*job
	// cutCharges is indexed by phase.
	cutCharges [3]int64
	score      int64
}

// shedBatch sheds the jobs that need most from the minimum cuts, until they cover a part of the
// deficit. The cuts then change, so the rest is left to later batches. It reports whether it shed any.
func (p *Planner) shedBatch() (hasShed bool) {
	var deficits, goals [3]int64
	candidates := make([]shedCandidate, len(p.jobs))
	for phase := range p.networks {
		n := &p.networks[phase]
		deficits[phase] = n.getDeficit()
		goals[phase] = deficits[phase] * (100 - P.ShedBatch) / 100
		for index := range n.jobs {
			j := &n.jobs[index]
			if charge := n.getCutCharge(j); charge > 0 && j.isFlexible && !j.result.IsShed {
				c := &candidates[j.index]
				c.job, c.cutCharges[phase] = j.job, charge
				// A job that is larger than the deficit is no better than one that just covers it.
				score := charge
				if P.Sheds == 2 {
					score = min(charge, 2*deficits[phase]) + charge/100
				}
				if P.Sheds == 3 {
					score = j.expectedCharge
				}
				if j.isHopeless {
					score += score * P.ShedHopeless / 100
				}
				if j.wasShed {
					score += score * P.ShedBonus / 100
				}
				c.score += score
			}
		}
	}
	candidates = slices.DeleteFunc(candidates, func(c shedCandidate) bool { return c.job == nil })
	slices.SortStableFunc(candidates, func(a, b shedCandidate) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(b.score, a.score))
	})
	for index := range candidates {
		c := &candidates[index]
		gain, charge, isNeeded := int64(0), int64(0), false
		for phase, cutCharge := range c.cutCharges {
			gain, charge = gain+min(cutCharge, max(deficits[phase], 0)), charge+cutCharge
			isNeeded = isNeeded || cutCharge > 0 && deficits[phase] > goals[phase]
		}
		if isNeeded && 100*gain > P.ShedMin*charge {
			c.result.IsShed, hasShed = true, true
			for phase, cutCharge := range c.cutCharges {
				deficits[phase] -= cutCharge
			}
		}
	}
	for phase := 0; hasShed && phase < len(p.networks); phase++ {
		n := &p.networks[phase]
		for index := range n.jobs {
			if j := &n.jobs[index]; j.result.IsShed {
				n.removeJob(j)
			}
		}
		n.graph.Augment()
	}
	return hasShed
}
