package chargeplan

func getRepairMargins(tier int64) margins {
	return margins{chargePermille: P.RepairSupply, minutes: P.RepairMinutes * tier / P.RepairTiers, highNeedPercent: P.RepairScale * tier / P.RepairTiers}
}

func (p *Planner) repairOrder() {
	switch P.Repair {
	case 1:
		p.repairByCuts()
	case 2:
		p.repairByFlow()
	}
}

// repairByCuts puts the jobs first that stay on the source side of the minimum cut as the margins shrink.
func (p *Planner) repairByCuts() {
	for phase := range p.networks {
		n := &p.networks[phase]
		n.resetFlow()
		for tier := P.RepairTiers; tier >= P.RepairMinTier; tier-- {
			n.setDemands(getRepairMargins(tier))
			if n.graph.Augment(); n.getDeficit() == 0 {
				break
			}
			for index := range n.jobs {
				if j := &n.jobs[index]; n.graph.IsOnSourceSide(j.node) {
					j.tier = min(j.tier, int(tier-P.RepairTiers-1))
				}
			}
		}
	}
}

// repairByFlow fixes the order's currents as the first slot's flow, and changes them only where that raises the maximum flow.
func (p *Planner) repairByFlow() {
	plugged := p.listPlugged()
	claims := p.listPresentClaims(plugged)
	p.divideStep(&p.steps[0], plugged, claims, false)
	seeds, planned := make([]int64, len(p.jobs)), make([]int64, len(p.jobs))
	for index, state := range plugged {
		seeds[state.index] = convertToRate(claims[index].amps) * p.slots[0].getMinutes()
	}
	for phase := range p.networks {
		n := &p.networks[phase]
		n.resetFlow()
		for tier := P.RepairTiers; tier >= P.RepairMinTier; tier-- {
			n.setDemands(getRepairMargins(tier))
			if tier == P.RepairTiers {
				for index := range n.jobs {
					if j := &n.jobs[index]; seeds[j.index] > 0 && len(j.arcs) > 0 {
						n.addFlow(j, 0, min(seeds[j.index], n.graph.GetResidual(j.arcs[0]), n.graph.GetResidual(j.supplyArc)))
					}
				}
			}
			type frozen struct{ flow, residual int64 }
			saved := make([]frozen, len(n.jobs))
			for index := range n.jobs {
				if j := &n.jobs[index]; j.firstSlot == 0 && len(j.arcs) > 0 {
					saved[index] = frozen{n.graph.GetFlow(j.arcs[0]), n.graph.GetResidual(j.arcs[0])}
					n.graph.AddFlow(j.arcs[0], -saved[index].flow)
					n.graph.SetCapacity(j.arcs[0], 0)
				}
			}
			n.graph.Augment()
			for index := range n.jobs {
				if j := &n.jobs[index]; j.firstSlot == 0 && len(j.arcs) > 0 {
					n.graph.SetCapacity(j.arcs[0], saved[index].flow+saved[index].residual)
					n.graph.AddFlow(j.arcs[0], saved[index].flow)
				}
			}
			if n.graph.Augment(); n.getDeficit() == 0 {
				break
			}
		}
		for index := range n.jobs {
			if j := &n.jobs[index]; j.firstSlot == 0 && len(j.arcs) > 0 {
				planned[j.index] = max(planned[j.index], n.graph.GetFlow(j.arcs[0]))
			}
		}
	}
	for _, state := range plugged {
		full := convertToRate(state.result.usableAmps) * p.slots[0].getMinutes()
		if change := planned[state.index] - seeds[state.index]; 2*change > full {
			state.tier = -1
		} else if -2*change > full && state.expectedCharge > full {
			state.tier = 1
		}
	}
}
