package reconciler

import (
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// ocppSampleInterval is the usual interval of an OCPP charger's samples.
	ocppSampleInterval = time.Minute
	// gridMeterTimeout is above the longest period of a meter.
	gridMeterTimeout = 2 * time.Minute
)

// gridMeters has the history from which readings that include the chargers are judged.
type gridMeters struct {
	// layout is the one that the indexes in circuits refer to.
	layout *layout.Layout
	// circuits has those with a base load or with such a reading.
	circuits []*gridCircuit
	// draws is a buffer.
	draws []meter.ChargerDraw
}

type gridCircuit struct {
	id        string
	index     int
	estimator meter.GridEstimator
	// drawsUntil ends the recording of each charger's draw, which only a grid meter needs.
	drawsUntil unit.Instant
}

// EstimateBaseLoad takes a valid reading that includes the chargers, before it is saved. It returns nil if the reconciler has failed.
func (r *Reconciler) EstimateBaseLoad(now unit.Instant, request *wire.EstimateBaseLoadRequest) *wire.BaseLoadEstimate {
	if r.failure != nil {
		return nil
	}
	defer r.recoverFailure()
	circuit, exists := r.layout.FindCircuit(request.Reading.CircuitId)
	if !exists {
		return new(wire.BaseLoadEstimate)
	}
	r.updateGridLayout()
	grid := r.ensureGridCircuit(circuit)
	grid.drawsUntil = now.Add(gridMeterTimeout)
	r.recordGridCircuit(now, grid)
	estimator := grid.estimator
	estimate, err := estimator.Estimate(now, request.Reading, r.describeGridCircuit(circuit))
	if err != nil {
		return &wire.BaseLoadEstimate{Problem: err.Error()}
	}
	if !request.IsDryRun {
		grid.estimator = estimator
	}
	return estimate
}

// recordGridCircuits is due in each scan.
func (r *Reconciler) recordGridCircuits(now unit.Instant) {
	r.updateGridLayout()
	for _, grid := range r.meters.grid.circuits {
		r.recordGridCircuit(now, grid)
	}
}

// updateGridLayout keeps the exposures of the circuits that outlast an edit.
func (r *Reconciler) updateGridLayout() {
	g := &r.meters.grid
	if g.layout == r.layout {
		return
	}
	previous := g.circuits
	g.layout, g.circuits = r.layout, nil
	for _, grid := range previous {
		if index, exists := r.layout.FindCircuit(grid.id); exists {
			grid.estimator.ResetDraws()
			grid.index, g.circuits = index, append(g.circuits, grid)
		}
	}
	for circuit := range r.layout.Circuits {
		if r.layout.GetPhases(r.layout.MaxBaseLoad, circuit)[0] > 0 {
			r.ensureGridCircuit(circuit)
		}
	}
}

func (r *Reconciler) ensureGridCircuit(circuit int) *gridCircuit {
	g := &r.meters.grid
	for _, grid := range g.circuits {
		if grid.index == circuit {
			return grid
		}
	}
	grid := &gridCircuit{id: r.layout.Circuits[circuit].ID, index: circuit, drawsUntil: unit.DistantPast}
	g.circuits = append(g.circuits, grid)
	return grid
}

func (r *Reconciler) recordGridCircuit(now unit.Instant, grid *gridCircuit) {
	var exposure meter.PhaseAmps
	counterCount := len(r.layout.GetPhases(r.layout.MaxBaseLoad, grid.index))
	for phase := range exposure {
		exposure[phase] = r.ledger.GetBound(r.layout.GetFirstCounter(grid.index) + int32(phase%counterCount))
	}
	if grid.estimator.RecordExposure(now, exposure); now > grid.drawsUntil {
		return
	}
	g := &r.meters.grid
	g.draws = g.draws[:0]
	for _, index := range r.layout.Circuits[grid.index].Chargers {
		g.draws = append(g.draws, r.measureChargerDraw(now, index))
	}
	grid.estimator.RecordDraws(now, g.draws)
}

func (r *Reconciler) describeGridCircuit(circuit int) *meter.GridCircuit {
	config := &r.layout.Circuits[circuit]
	grid := &meter.GridCircuit{Voltage: r.layout.Voltage, RatingAmps: config.RatingAmps, MaxExportAmps: config.MaxExportAmps}
	grid.CapAmps, _ = r.policy.GetCaps(r.layout.GetFirstCounter(circuit))
	if reading := r.meters.readings.Find(circuit); reading != nil && reading.State == meter.Valid {
		grid.BaseLoad = reading.Amps
		for phase, amps := range reading.ObservedMaxAmps {
			if !reading.ResetsObservedMax {
				grid.ObservedMax[phase] = unit.Amps(amps)
			}
		}
	}
	maxBaseLoad := r.layout.GetPhases(r.layout.MaxBaseLoad, circuit)
	for phase := range topology.PhaseCount {
		grid.MaxBaseLoad[phase] = maxBaseLoad[phase%len(maxBaseLoad)]
	}
	return grid
}

// measureChargerDraw counts only the samples of the last SampleLag, so that no window passes without a new one.
func (r *Reconciler) measureChargerDraw(now unit.Instant, index int) meter.ChargerDraw {
	config, c := &r.layout.Chargers[index], &r.chargers[index]
	progress, exposureAmps := c.progress, r.ledger.GetAccount(index).GetExposure()
	draw := meter.ChargerDraw{PhaseMask: config.PhaseMask, IsPrompt: config.OCPP == nil}
	if progress.Demand.MaxAmps == 0 || exposureAmps == 0 {
		return draw
	}
	if draw.SampleLag, draw.IsUnmeasured = meter.PromptSampleLag+config.Settle, true; !draw.IsPrompt {
		draw.SampleLag += ocppSampleInterval
	}
	if progress.GetState() == delivery.Silent || config.Draining { // A draining charger may be wired elsewhere.
		return draw
	}
	isRecent := func(sampledAt unit.Instant) bool { return sampledAt > now.Add(-draw.SampleLag) }
	hasCurrent := progress.MeasuredAmps != nil && isRecent(c.sampledAt)
	var recentWatts int64
	hasPower := false
	for _, connector := range progress.Connectors {
		watts := int64(max(connector.GetPowerWatts(), 0))
		// A gateway repeats the power of an OCPP charger in each Status, so only the current dates it.
		if draw.Watts += watts; connector.PowerWatts != nil && isRecent(connector.ReceivedAt) && (draw.IsPrompt || hasCurrent) {
			recentWatts, hasPower = recentWatts+watts, true
		}
	}
	voltage, highestAmps := int64(r.layout.Voltage), exposureAmps
	if hasCurrent {
		highestAmps = unit.Amps(min(*progress.MeasuredAmps, topology.MaxChargerAmps))
	}
	if !hasPower && hasCurrent {
		// A gateway withdraws the power of a vehicle that has paused since its sample.
		if draw.Watts = int64(highestAmps) * voltage; draw.IsPrompt {
			recentWatts = draw.Watts
		}
	}
	if progress.IsUncontrolled {
		return draw
	}
	draw.LeastAmps = min(computeLeastAmps(recentWatts, voltage, highestAmps, hasCurrent, config.PhaseMask), exposureAmps)
	draw.IsUnmeasured = 2*draw.LeastAmps < min(highestAmps, exposureAmps)
	return draw
}

// computeLeastAmps returns what watts prove for every phase of a charger whose most loaded phase has at most highestAmps.
// A vehicle loads the phases that it uses equally. It may use only some, so the power must show that it uses all at any voltage.
func computeLeastAmps(watts, voltage int64, highestAmps unit.Amps, isMeasured bool, phaseMask uint32) unit.Amps {
	otherPhasesAmps := int64(bits.OnesCount32(phaseMask)-1) * int64(highestAmps)
	amps := watts*100/(voltage*meter.HighestVoltagePercent) - otherPhasesAmps
	if amps > 0 && isMeasured {
		amps = watts/voltage - otherPhasesAmps
	}
	return unit.Amps(min(max(amps, 0), int64(highestAmps)))
}
