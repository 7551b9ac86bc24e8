package workload

import (
	"math/rand/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const (
	// maxBaseLoadAmps is a quarter of a transformer.
	maxBaseLoadAmps = transformerAmps / 4
	// meterStream is far above the streams of the events.
	meterStream = 1 << 32
	// A reading differs from the one before by noise, and now and then by a large machine.
	maxNoiseAmps    = 3
	jumpProbability = 0.05
)

// addBaseLoads gives each transformer the base load that its chargers' fallbacks leave room for.
func addBaseLoads(depots []topology.Depot) {
	for _, depot := range depots {
		depot.Circuits[0].MaxBaseLoadAmps = min(maxBaseLoadAmps, transformerAmps-fallbackAmps*int32(len(depot.Chargers)))
	}
}

// Meter generates the readings of one circuit, which stay within its max_base_load_amps.
type Meter struct {
	DepotID, CircuitID string

	maxAmps float64
	amps    [topology.PhaseCount]float64
	random  *rand.Rand
}

// ListMeters returns a meter for each circuit with a max_base_load_amps.
func (w *Workload) ListMeters() (meters []*Meter) {
	for _, depot := range w.Fleet.Depots {
		for _, circuit := range depot.Circuits {
			if circuit.MaxBaseLoadAmps > 0 {
				random := rand.New(rand.NewPCG(w.Seed, meterStream+uint64(len(meters))))
				meters = append(meters, &Meter{DepotID: depot.ID, CircuitID: circuit.ID, maxAmps: float64(circuit.MaxBaseLoadAmps), random: random})
			}
		}
	}
	return meters
}

// GenerateReading returns the next current on L1, L2 and L3.
func (m *Meter) GenerateReading() []float64 {
	hasJump := m.amps == [topology.PhaseCount]float64{} || m.random.Float64() < jumpProbability
	level := m.random.Float64() * m.maxAmps
	for phase, amps := range m.amps {
		if hasJump {
			amps = level
		}
		m.amps[phase] = min(max(amps+(2*m.random.Float64()-1)*maxNoiseAmps, 0), m.maxAmps)
	}
	return []float64{m.amps[0], m.amps[1], m.amps[2]}
}
