package night

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// tree indexes a depot's topology. It is independent of the controller's layout, which it checks.
type tree struct {
	circuitIndexes map[string]int
	root           int
	// parents is indexed by circuit, with -1 for the root.
	parents  []int
	chargers map[string]*wiring
}

// wiring is a charger's position in the tree.
type wiring struct {
	config  *topology.Charger
	circuit int
	// phases has values from 0 to 2.
	phases      []int
	wattsPerAmp float64
}

func newTree(depot *topology.Depot) *tree {
	t := &tree{circuitIndexes: map[string]int{}, chargers: map[string]*wiring{}}
	for index, circuit := range depot.Circuits {
		t.circuitIndexes[circuit.ID] = index
	}
	for index, circuit := range depot.Circuits {
		parent := t.circuitIndexes[circuit.Parent]
		if circuit.Parent == "" {
			t.root, parent = index, -1
		}
		t.parents = append(t.parents, parent)
	}
	for index := range depot.Chargers {
		w := &wiring{config: &depot.Chargers[index], circuit: t.circuitIndexes[depot.Chargers[index].Circuit]}
		for _, phase := range w.config.Phases {
			w.phases = append(w.phases, phase-1)
		}
		if w.phases == nil {
			w.phases = []int{0, 1, 2}
		}
		w.wattsPerAmp = float64(depot.GetVoltage()) * float64(len(w.phases))
		t.chargers[w.config.ID] = w
	}
	return t
}

// getCapacityAmps returns what a circuit's rating and active caps leave for chargers.
func (n *Night) getCapacityAmps(circuit *topology.Circuit, minute int) int {
	amps := int(circuit.RatingAmps)
	for _, c := range n.Curtailments {
		if c.StartMinute <= minute && minute < c.EndMinute && c.Circuit == circuit.ID {
			amps = min(amps, c.MaxAmps)
		}
	}
	if circuit.Parent == "" {
		amps -= n.getBaseLoadAmps(minute)
	}
	return max(amps, 0)
}

// getAcceptedAmps returns the most that the vehicle draws while missingWh is missing.
func (s *Session) getAcceptedAmps(missingWh float64) float64 {
	state := float64(s.TargetPercent)/100 - missingWh/s.BatteryWh
	return float64(s.DemandMaxAmps) * (1 - 0.75*max(state-0.8, 0)/0.2)
}

// vehicle is the physical state of a session.
type vehicle struct {
	*Session
	*wiring
	limitAmps             int
	drawAmps, deliveredWh float64
}

func (n *Night) listVehicles(t *tree) []vehicle {
	vehicles := make([]vehicle, len(n.Sessions))
	for index := range vehicles {
		vehicles[index] = vehicle{Session: &n.Sessions[index], wiring: t.chargers[n.Sessions[index].Charger]}
	}
	return vehicles
}

func (v *vehicle) isPlugged(minute int) bool {
	return v.ArrivalMinute <= minute && minute < v.DepartureMinute
}

func (v *vehicle) isDemanding(minute int) bool {
	const toleranceWh = 1e-6
	return v.isPlugged(minute) && v.deliveredWh < v.EnergyWh-toleranceWh
}

// chargeOneMinute returns the delivered energy.
func (v *vehicle) chargeOneMinute() (energyWh float64) {
	missingWh := v.EnergyWh - v.deliveredWh
	v.drawAmps = min(float64(v.limitAmps), v.getAcceptedAmps(missingWh))
	energyWh = min(v.drawAmps*v.wattsPerAmp/60, missingWh)
	v.deliveredWh += energyWh
	return energyWh
}
