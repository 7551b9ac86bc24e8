package chargeplan

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan/maxflow"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// network expands one phase of the circuit tree over time:
// source → job → (circuit, slot) → (parent, slot) → sink. Its flow is charge.
type network struct {
	graph maxflow.Graph
	jobs  []networkJob
	slots []step
	// The nodes of circuits are numbered from firstNode, slot by slot, with circuitCount in each and the root
	// first. exits has the same order. A circuit that the jobs below it cannot exceed has no node.
	firstNode    maxflow.Node
	circuitCount int
	exits        []exit
	// slotArcs holds each job's arcs to its slots.
	slotArcs []maxflow.Arc
}

// exit is the arc from a circuit towards the sink, in one slot.
type exit struct {
	arc maxflow.Arc
	// parent is an index in network.exits, or -1 for the root.
	parent int
	// capacity excludes reservedCharge, which protected currents take, and unusableCharge, which the order leaves unused.
	capacity, reservedCharge, unusableCharge int64
}

// networkJob is a job on one phase. The charge of its protected current is fixed, and not part of the flow.
type networkJob struct {
	*job
	index     int
	node      maxflow.Node
	supplyArc maxflow.Arc
	circuit   int
	// arcs has one arc for each slot from firstSlot on.
	firstSlot int
	arcs      []maxflow.Arc
	// isHopeless is set if the job's own arcs cannot carry its expected need.
	isHopeless bool
}

// margins make a network's demands higher and earlier than expected.
type margins struct {
	// chargePermille raises each need.
	chargePermille int64
	// A job's deadline precedes its departure by minutes, and with coversHighNeed also by the extra time that a high need takes.
	minutes        int64
	coversHighNeed bool
}

// getSlotMinutes returns the longest slot that may start at minute.
func getSlotMinutes(minute int64) int64 {
	switch {
	case minute < 60:
		return stepMinutes
	case minute <= 18*60:
		return 2 * stepMinutes
	}
	return 8 * stepMinutes
}

// listSlots merges steps with equal limits and prices.
func (p *Planner) listSlots() {
	p.slots = p.slots[:0]
	for index, current := range p.steps {
		if index > 0 && p.getClockMinute(current.startMinute)%getSlotMinutes(current.startMinute) != 0 {
			if last := &p.slots[len(p.slots)-1]; last.limits == current.limits && last.price == current.price {
				last.endMinute = current.endMinute
				continue
			}
		}
		p.slots = append(p.slots, current)
	}
	// A flow would also use the remainders that no vehicle can.
	states, division := slices.DeleteFunc(p.listProgress(), func(s *progress) bool { return s.isSatisfied }), p.newDivision(true)
	var usable *policy.Limits
	for index := range p.slots {
		if index == 0 || p.slots[index].limits != p.slots[index-1].limits {
			usable = &policy.Limits{}
			division.setUsableLimits(usable, &p.slots[index], states)
		}
		p.slots[index].usableCaps = usable.Caps
	}
}

func (p *Planner) buildNetworks() {
	p.listSlots()
	depot := p.snapshot.Layout
	phaseCount := len(depot.GetPhases(depot.MaxBaseLoad, depot.Root))
	p.networks = slices.Grow(p.networks[:0], phaseCount)[:phaseCount]
	for phase := range p.networks {
		n := &p.networks[phase]
		n.graph.Reset()
		n.jobs, n.slots, n.slotArcs = n.jobs[:0], p.slots, n.slotArcs[:0]
		for index := range p.jobs {
			if p.jobs[index].charger.PhaseMask&(1<<phase) != 0 {
				n.jobs = append(n.jobs, networkJob{job: &p.jobs[index], index: index})
			}
		}
		p.addCircuits(n, phase)
		// Arcs are searched in reverse, so the earliest departures come first and take the earliest slots.
		slices.SortStableFunc(n.jobs, func(a, b networkJob) int { return cmp.Compare(b.departureMinute, a.departureMinute) })
		for index := range n.jobs {
			n.addJob(&n.jobs[index])
		}
	}
}

// addCircuits adds the root and the circuits that can limit the flow, and attaches each job to the nearest of them.
func (p *Planner) addCircuits(n *network, phase int) {
	depot := p.snapshot.Layout
	getCapAmps := func(slot *step, circuit int) unit.Amps { return depot.GetPhases(slot.limits.Caps, circuit)[phase] }
	demandAmps := make([]int64, len(depot.Circuits))
	for index := range n.jobs {
		for _, circuit := range n.jobs[index].charger.Path {
			demandAmps[circuit] += int64(n.jobs[index].result.usableAmps)
		}
	}
	circuits, parents, nodeIndexes := []int{depot.Root}, []int{-1}, make([]int, len(depot.Circuits))
	for index := range n.jobs {
		j := &n.jobs[index]
		for _, circuit := range slices.Backward(j.charger.Path[:len(j.charger.Path)-1]) {
			if nodeIndexes[circuit] == 0 {
				nodeIndexes[circuit] = j.circuit
				if slices.ContainsFunc(n.slots, func(slot step) bool { return int64(getCapAmps(&slot, circuit)) < demandAmps[circuit] }) {
					nodeIndexes[circuit], circuits, parents = len(circuits), append(circuits, circuit), append(parents, j.circuit)
				}
			}
			j.circuit = nodeIndexes[circuit]
		}
	}
	n.circuitCount, n.firstNode, n.exits = len(circuits), n.graph.AddNodes(len(circuits)*len(n.slots)), n.exits[:0]
	for slotIndex := range n.slots {
		slot := &n.slots[slotIndex]
		for index, circuit := range circuits {
			usableAmps := depot.GetPhases(slot.usableCaps, circuit)[phase]
			next, head := exit{parent: -1, capacity: convertToRate(max(usableAmps, 0)) * slot.getMinutes()}, maxflow.Sink
			next.unusableCharge = convertToRate(getCapAmps(slot, circuit)-usableAmps) * slot.getMinutes()
			if index > 0 {
				next.parent = slotIndex*n.circuitCount + parents[index]
				head = n.firstNode + maxflow.Node(next.parent)
			}
			next.arc = n.graph.AddArc(n.firstNode+maxflow.Node(len(n.exits)), head, 0)
			n.exits = append(n.exits, next)
		}
	}
}

func (n *network) addJob(j *networkJob) {
	j.node = n.graph.AddNodes(1)
	j.supplyArc = n.graph.AddArc(maxflow.Source, j.node, 0)
	endSlot := len(n.slots)
	for endSlot > 0 && n.slots[endSlot-1].startMinute >= j.departureMinute {
		endSlot--
	}
	for j.firstSlot < endSlot && n.slots[j.firstSlot].endMinute <= j.arrivalMinute {
		j.firstSlot++
	}
	start := len(n.slotArcs)
	for slot := endSlot - 1; slot >= j.firstSlot; slot-- {
		exitIndex := slot*n.circuitCount + j.circuit
		n.slotArcs = append(n.slotArcs, n.graph.AddArc(j.node, n.firstNode+maxflow.Node(exitIndex), 0))
		for charge := j.getProtectedCharge(&n.slots[slot]); charge > 0 && exitIndex >= 0; exitIndex = n.exits[exitIndex].parent {
			e := &n.exits[exitIndex]
			e.capacity, e.reservedCharge = max(e.capacity-charge, 0), e.reservedCharge+min(charge, e.capacity)
		}
	}
	j.arcs = n.slotArcs[start:]
	slices.Reverse(j.arcs)
}

// getProtectedCharge returns what the job takes in a slot if it draws its protected current from its arrival on.
func (j *job) getProtectedCharge(slot *step) int64 {
	if j.result.protectedAmps == 0 {
		return 0
	}
	rate := convertToRate(min(j.result.protectedAmps, j.getSoloAmps(slot.limits)))
	return max(min(rate*j.getPluggedMinutes(slot), j.expectedCharge-rate*max(slot.startMinute-j.arrivalMinute, 0)), 0)
}

// resetFlow removes the flow, and opens every circuit. Without any margin, the flow is that of the best schedule, which leaves nothing unused.
func (n *network) resetFlow(m margins) {
	n.graph.ClearFlow()
	for _, e := range n.exits {
		if m == (margins{}) {
			e.capacity += e.unusableCharge
		}
		n.graph.SetCapacity(e.arc, e.capacity)
	}
}

func (n *network) getRootExit(slot int) *exit { return &n.exits[slot*n.circuitCount] }

// isRootInCut reports whether the root's capacity in a slot limits the maximum flow.
func (n *network) isRootInCut(slot int) bool {
	return n.graph.IsOnSourceSide(n.firstNode + maxflow.Node(slot*n.circuitCount))
}

// setDemands sets the capacities of the jobs' arcs. A job's supply is at most what its own arcs
// carry, so that only competition leaves a deficit.
func (n *network) setDemands(m margins) {
	for index := range n.jobs {
		n.setDemand(&n.jobs[index], m)
	}
}

func (n *network) setDemand(j *networkJob, m margins) {
	charge := j.expectedCharge * (1000 + m.chargePermille) / 1000
	marginMinutes, profile := m.minutes, &j.profile
	if m.coversHighNeed {
		profile = &j.deferralProfile
		marginMinutes += profile.getMinutes(j.highCharge) - profile.getMinutes(j.expectedCharge)
	}
	deadline := min(max(j.departureMinute-marginMinutes, j.arrivalMinute+profile.getMinutes(charge)), j.departureMinute)
	// The taper is at the latest possible time, which bounds the rate of every feasible schedule.
	laterCharge := profile.getFinalCharge(deadline - j.arrivalMinute)
	deliverable, soloRate := int64(0), int64(0)
	for index, arc := range j.arcs {
		slot := &n.slots[j.firstSlot+index]
		if index == 0 || slot.limits != n.slots[j.firstSlot+index-1].limits {
			soloRate = convertToRate(j.getSoloAmps(slot.limits))
		}
		capacity := laterCharge
		laterCharge = profile.getFinalCharge(deadline - slot.endMinute)
		protectedCharge := j.getProtectedCharge(slot)
		capacity = max(min(capacity-laterCharge, soloRate*j.getPluggedMinutes(slot))-protectedCharge, 0)
		n.graph.SetCapacity(arc, capacity)
		deliverable, charge = deliverable+capacity, charge-protectedCharge
	}
	charge -= laterCharge // It flows after the horizon.
	j.isHopeless = deliverable < charge-j.expectedCharge*m.chargePermille/1000
	if j.isSatisfied || j.result.sharesEqually {
		charge = 0
	}
	n.graph.SetCapacity(j.supplyArc, min(charge, deliverable))
}

// removeJob cancels the job's flow and its supply.
func (n *network) removeJob(j *networkJob) {
	for index, arc := range j.arcs {
		amount := -n.graph.GetFlow(arc)
		n.graph.AddFlow(j.supplyArc, amount)
		n.graph.AddFlow(arc, amount)
		for exitIndex := (j.firstSlot+index)*n.circuitCount + j.circuit; exitIndex >= 0; exitIndex = n.exits[exitIndex].parent {
			n.graph.AddFlow(n.exits[exitIndex].arc, amount)
		}
	}
	n.graph.SetCapacity(j.supplyArc, 0)
}

// getDeficit returns the supply that the flow does not carry.
func (n *network) getDeficit() (charge int64) {
	for index := range n.jobs {
		charge += n.graph.GetResidual(n.jobs[index].supplyArc)
	}
	return charge
}

// getCutCharge returns how much of its supply a job must take from the saturated circuits and slots of the minimum cut.
func (n *network) getCutCharge(j *networkJob) int64 {
	if !n.graph.IsOnSourceSide(j.node) {
		return 0
	}
	charge := n.graph.GetResidual(j.supplyArc)
	for index, arc := range j.arcs {
		if n.graph.IsOnSourceSide(n.firstNode + maxflow.Node((j.firstSlot+index)*n.circuitCount+j.circuit)) {
			charge += n.graph.GetFlow(arc)
		}
	}
	return charge
}

// getPhasesPerNetwork returns 3 if one network stands for all phases, and otherwise 1.
func (p *Planner) getPhasesPerNetwork() int64 { return int64(topology.PhaseCount / len(p.networks)) }
