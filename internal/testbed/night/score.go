package night

import (
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// A session is short or stranded if it leaves with more than this fraction of its battery missing.
const (
	shortFraction    = 0.01
	strandedFraction = 0.1
)

const peakIntervalMinutes = 15

// Figures is the result of a night.
type Figures struct {
	SessionCount  int `json:"session_count"`
	ShortCount    int `json:"short_count"`
	StrandedCount int `json:"stranded_count"`
	// StopCount counts the changes of a demanding session's limit to 0, and ChangeCount those to any value.
	StopCount    int     `json:"stop_count"`
	ChangeCount  int     `json:"change_count"`
	DeliveredKWh float64 `json:"delivered_kwh"`
	MissingKWh   float64 `json:"missing_kwh"`
	CostEUR      float64 `json:"cost_eur"`
	// PeakKW is the highest mean of chargers and base load in an aligned quarter of an hour.
	PeakKW float64 `json:"peak_kw"`
	// ShortSessions has the indexes of the short sessions.
	ShortSessions []int `json:"short_sessions"`
}

// Score replays trace. It returns an error for the first invalid limit, and for the first minute in which the
// limits of the demanding sessions and the base load exceed a rating or a cap on any phase.
func Score(n *Night, trace *Trace) (*Figures, error) {
	tree := newTree(n.getDepot())
	vehicles := n.listVehicles(tree)
	if err := checkLimits(trace, vehicles); err != nil {
		return nil, err
	}
	figures, pending := &Figures{SessionCount: len(vehicles)}, slices.Clone(trace.Limits)
	sums, intervalWh := make([][topology.PhaseCount]int, len(tree.parents)), 0.0
	for minute := range n.DurationMinutes {
		clear(sums)
		for index := range vehicles {
			v := &vehicles[index]
			previousAmps := v.limitAmps
			if changes := pending[index]; len(changes) > 0 && changes[0][0] == minute {
				v.limitAmps, pending[index] = changes[0][1], changes[1:]
			}
			if !v.isDemanding(minute) {
				continue
			}
			figures.countChange(previousAmps, v.limitAmps)
			for circuit := v.circuit; circuit >= 0; circuit = tree.parents[circuit] {
				for _, phase := range v.phases {
					sums[circuit][phase] += v.limitAmps
				}
			}
			energyWh := v.chargeOneMinute()
			intervalWh += energyWh
			figures.CostEUR += energyWh * n.getPrice(minute) / 1e6
		}
		if err := n.checkCaps(minute, sums); err != nil {
			return nil, err
		}
		intervalWh += float64(n.getBaseLoadAmps(minute)*topology.PhaseCount*int(n.getDepot().GetVoltage())) / 60
		figures.PeakKW = max(figures.PeakKW, intervalWh*60/peakIntervalMinutes/1000)
		if (minute+1)%peakIntervalMinutes == 0 {
			intervalWh = 0
		}
	}
	for index := range vehicles {
		figures.countDeparture(index, &vehicles[index])
	}
	return figures, nil
}

func checkLimits(trace *Trace, vehicles []vehicle) error {
	if len(trace.Limits) != len(vehicles) {
		return fmt.Errorf("the trace has %d sessions, expected %d", len(trace.Limits), len(vehicles))
	}
	for index, changes := range trace.Limits {
		config, previousMinute := vehicles[index].config, -1
		for _, change := range changes {
			minute, amps := change[0], change[1]
			if minute <= previousMinute {
				return fmt.Errorf("session %d: minute %d is not after minute %d", index, minute, previousMinute)
			}
			if amps != 0 && (amps < int(config.GetMinAmps()) || amps > int(config.MaxAmps)) {
				return fmt.Errorf("session %d, minute %d: the limit is %d A, expected 0 or %d to %d A", index, minute, amps, config.GetMinAmps(), config.MaxAmps)
			}
			previousMinute = minute
		}
	}
	return nil
}

func (n *Night) checkCaps(minute int, sums [][topology.PhaseCount]int) error {
	for index, phases := range sums {
		circuit := &n.getDepot().Circuits[index]
		capacityAmps := n.getCapacityAmps(circuit, minute)
		for phase, amps := range phases {
			if amps > capacityAmps {
				return fmt.Errorf("minute %d: the limits on circuit %q, phase %d, sum to %d A, above the available %d A", minute, circuit.ID, phase+1, amps, capacityAmps)
			}
		}
	}
	return nil
}

func (f *Figures) countChange(previousAmps, amps int) {
	if amps == previousAmps {
		return
	}
	f.ChangeCount++
	if amps == 0 {
		f.StopCount++
	}
}

func (f *Figures) countDeparture(index int, v *vehicle) {
	missingWh := v.EnergyWh - v.deliveredWh
	f.DeliveredKWh += v.deliveredWh / 1000
	f.MissingKWh += missingWh / 1000
	if missingWh > shortFraction*v.BatteryWh {
		f.ShortCount, f.ShortSessions = f.ShortCount+1, append(f.ShortSessions, index)
	}
	if missingWh > strandedFraction*v.BatteryWh {
		f.StrandedCount++
	}
}
