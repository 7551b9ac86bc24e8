package reconciler

import (
	"math/bits"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// nativeSampleLag covers a vehicle's reaction, the period of a Status and the ramp between them.
	nativeSampleLag = 15 * time.Second
	// ocppSampleInterval is the usual interval of an OCPP charger's samples.
	ocppSampleInterval = time.Minute
)

// EstimateBaseLoad takes a valid reading that includes the chargers, before it is saved. It returns nil if the reconciler has failed.
func (r *Reconciler) EstimateBaseLoad(now unit.Instant, request *wire.EstimateBaseLoadRequest) *wire.BaseLoadEstimate {
	if r.failure != nil {
		return nil
	}
	defer r.recoverFailure()
	circuitID := request.Reading.CircuitId
	circuit, exists := r.layout.FindCircuit(circuitID)
	if !exists {
		return new(wire.BaseLoadEstimate)
	}
	estimator := r.meters.gridEstimators[circuitID]
	estimate, err := estimator.Estimate(now, request.Reading, r.describeGridCircuit(circuit))
	if err != nil {
		return &wire.BaseLoadEstimate{Problem: err.Error()}
	}
	if r.meters.gridEstimators == nil {
		r.meters.gridEstimators = map[string]meter.GridEstimator{}
	}
	if !request.IsDryRun {
		r.meters.gridEstimators[circuitID] = estimator
	}
	return estimate
}

func (r *Reconciler) describeGridCircuit(circuit int) *meter.GridCircuit {
	config := &r.layout.Circuits[circuit]
	grid := &meter.GridCircuit{Voltage: r.layout.Voltage, MaxExportAmps: config.MaxExportAmps, SampleLag: nativeSampleLag}
	grid.CapAmps, _ = r.policy.GetCaps(r.layout.GetFirstCounter(circuit))
	if reading := r.meters.readings.Find(circuit); reading != nil && reading.State == meter.Valid {
		grid.BaseLoad = reading.Amps
	}
	maxBaseLoad := r.layout.GetPhases(r.layout.MaxBaseLoad, circuit)
	for phase := range topology.PhaseCount {
		offset := phase % len(maxBaseLoad)
		grid.MaxBaseLoad[phase], grid.Exposure[phase] = maxBaseLoad[offset], r.ledger.GetBound(r.layout.GetFirstCounter(circuit)+int32(offset))
	}
	for _, index := range config.Chargers {
		r.addChargerDraw(grid, index)
	}
	return grid
}

// addChargerDraw counts only what the samples prove for every phase of the charger. A sample has the current
// of the most loaded phase, and a vehicle may use a single one, so the power must show that it uses the others.
func (r *Reconciler) addChargerDraw(grid *meter.GridCircuit, index int) {
	config, progress := &r.layout.Chargers[index], r.chargers[index].progress
	exposureAmps := r.ledger.GetAccount(index).GetExposure()
	if progress.Demand.MaxAmps == 0 || exposureAmps == 0 {
		return
	}
	lag := nativeSampleLag + config.Settle
	if config.OCPP != nil {
		lag += ocppSampleInterval
	}
	grid.SampleLag = max(grid.SampleLag, lag)
	if progress.GetState() == delivery.Silent || config.Draining { // A draining charger may be wired elsewhere.
		grid.HasUnmeasuredDraw = true
		return
	}
	var watts int64
	hasPower := false
	for _, connector := range progress.Connectors {
		watts, hasPower = watts+int64(max(connector.GetPowerWatts(), 0)), hasPower || connector.PowerWatts != nil
	}
	highestAmps, phaseCount := exposureAmps, unit.Amps(bits.OnesCount32(config.PhaseMask))
	if progress.MeasuredAmps != nil {
		highestAmps = unit.Amps(min(*progress.MeasuredAmps, topology.MaxChargerAmps))
	}
	if !hasPower && progress.MeasuredAmps != nil {
		watts = int64(highestAmps) * int64(grid.Voltage)
	}
	sumAmps := unit.Amps(min(watts/int64(grid.Voltage), int64(phaseCount*highestAmps)))
	leastAmps := min(max(sumAmps-(phaseCount-1)*highestAmps, 0), exposureAmps)
	grid.ChargerWatts += watts
	grid.HasUnmeasuredDraw = grid.HasUnmeasuredDraw || 2*leastAmps < min(highestAmps, exposureAmps)
	for phase := range topology.PhaseCount {
		if config.PhaseMask&(1<<phase) != 0 {
			grid.LeastDraw[phase] += leastAmps
		}
	}
}
