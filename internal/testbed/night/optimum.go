package night

import (
	"cmp"
	"math"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan/maxflow"
)

const (
	slotMinutes = 15
	// flowPerWh makes a flow's unit a milliwatt-hour on one phase.
	flowPerWh = 1000
)

// phaseNetwork is the maximum-flow problem of one phase, with the true sessions.
type phaseNetwork struct {
	graph maxflow.Graph
	// rootArcs and rootCapacities are indexed by slot. The arcs start without capacity.
	rootArcs       []maxflow.Arc
	rootCapacities []int64
	supply         int64
}

func (n *Night) convertToFlow(ampMinutes float64) int64 {
	return int64(ampMinutes * float64(n.getDepot().GetVoltage()) / 60 * flowPerWh)
}

func (n *Night) buildPhaseNetworks() (networks [topology.PhaseCount]phaseNetwork) {
	t, slotCount := newTree(n.getDepot()), (n.DurationMinutes+slotMinutes-1)/slotMinutes
	getNode := func(circuit, slot int) maxflow.Node { return maxflow.Sink + maxflow.Node(1+circuit*slotCount+slot) }
	for phase := range networks {
		networks[phase].graph.Reset()
		networks[phase].graph.AddNodes(len(t.parents) * slotCount)
	}
	for circuit, parent := range t.parents {
		for slot := range slotCount {
			ampMinutes := 0
			for minute := slot * slotMinutes; minute < min((slot+1)*slotMinutes, n.DurationMinutes); minute++ {
				ampMinutes += n.getCapacityAmps(&n.getDepot().Circuits[circuit], minute)
			}
			for phase := range networks {
				network, capacity := &networks[phase], n.convertToFlow(float64(ampMinutes))
				if parent >= 0 {
					network.graph.AddArc(getNode(circuit, slot), getNode(parent, slot), capacity)
					continue
				}
				network.rootArcs = append(network.rootArcs, network.graph.AddArc(getNode(circuit, slot), maxflow.Sink, 0))
				network.rootCapacities = append(network.rootCapacities, capacity)
			}
		}
	}
	for _, v := range n.listVehicles(t) {
		slotWh := v.listSlotEnergies(slotCount, v.wattsPerAmp)
		for _, phase := range v.phases {
			network, supply := &networks[phase], int64(v.EnergyWh*flowPerWh)/int64(len(v.phases))
			node := network.graph.AddNodes(1)
			network.graph.AddArc(maxflow.Source, node, supply)
			network.supply += supply
			for slot, energyWh := range slices.Backward(slotWh) {
				if energyWh > 0 {
					network.graph.AddArc(node, getNode(v.circuit, slot), int64(energyWh*flowPerWh)/int64(len(v.phases)))
				}
			}
		}
	}
	return networks
}

// listSlotEnergies returns the most energy for each slot. The taper is as late as possible, which bounds every complete charge.
func (s *Session) listSlotEnergies(slotCount int, wattsPerAmp float64) []float64 {
	slotWh, laterWh := make([]float64, slotCount), 0.0
	for minute := s.DepartureMinute - 1; minute >= s.ArrivalMinute; minute-- {
		energyWh := s.getAcceptedAmps(laterWh) * wattsPerAmp / 60
		slotWh[minute/slotMinutes] += energyWh
		laterWh += energyWh
	}
	return slotWh
}

// computeMissingKWh returns the energy that the best schedule misses.
func (n *Night) computeMissingKWh() float64 {
	missing, networks := int64(0), n.buildPhaseNetworks()
	for phase := range networks {
		network := &networks[phase]
		for slot, arc := range network.rootArcs {
			network.graph.SetCapacity(arc, network.rootCapacities[slot])
		}
		missing += network.supply - network.graph.Augment()
	}
	return float64(missing) / flowPerWh / 1000
}

// EstimateOptimum solves each phase separately as a maximum flow, in slots of 15 minutes. It ignores whole amperes and
// minimum currents, so the missing energy and the cost are lower bounds. The peak is the sum of the
// phases' least peaks, which may exceed the least peak of their sum. ShortCount stays 0.
func EstimateOptimum(n *Night) Optimum {
	var optimum Optimum
	networks := n.buildPhaseNetworks()
	for phase := range networks {
		network := &networks[phase]
		flow, costEUR := n.minimizeCost(network)
		optimum.RequestedKWh += float64(network.supply) / flowPerWh / 1000
		optimum.MissingKWh += float64(network.supply-flow) / flowPerWh / 1000
		optimum.CostEUR += costEUR
		optimum.PeakKW += float64(n.minimizePeakAmps(network, flow)) * float64(n.getDepot().GetVoltage()) / 1000
	}
	return optimum
}

// minimizeCost opens the slots in ascending order of price, which is optimal because their flows form a polymatroid.
func (n *Night) minimizeCost(network *phaseNetwork) (flow int64, costEUR float64) {
	slots := make([]int, len(network.rootArcs))
	for slot := range slots {
		slots[slot] = slot
	}
	slices.SortStableFunc(slots, func(a, b int) int { return cmp.Compare(n.getPrice(a*slotMinutes), n.getPrice(b*slotMinutes)) })
	for _, slot := range slots {
		network.graph.SetCapacity(network.rootArcs[slot], network.rootCapacities[slot])
		increase := network.graph.Augment()
		flow, costEUR = flow+increase, costEUR+float64(increase)/flowPerWh*n.getPrice(slot*slotMinutes)/1e6
	}
	return flow, costEUR
}

// minimizePeakAmps returns the least limit on the root, base load included, that carries maxFlow.
func (n *Night) minimizePeakAmps(network *phaseNetwork, maxFlow int64) int {
	low, high := slices.Max(n.BaseLoad.Amps), math.MaxInt16
	for low < high {
		amps := (low + high) / 2
		network.graph.ClearFlow()
		for slot, arc := range network.rootArcs {
			limit := n.convertToFlow(float64((amps - n.getBaseLoadAmps(slot*slotMinutes)) * slotMinutes))
			network.graph.SetCapacity(arc, min(limit, network.rootCapacities[slot]))
		}
		if network.graph.Augment() < maxFlow {
			low = amps + 1
		} else {
			high = amps
		}
	}
	return low
}
