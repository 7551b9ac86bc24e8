package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	gridVoltage = 230
	// maxGridCutDelay is how long a grid meter may show an overload, and maxGridEstimateDelay how long it may understate the base load.
	maxGridCutDelay      = 12 * time.Second
	maxGridEstimateDelay = 45 * time.Second
)

// gridMeter measures the chargers too. The oracle takes the owner's estimates for its readings.
type gridMeter struct {
	*circuitMeter
	baseLoad phaseAmps
	gridErrors
	// checkEstimate, unless it is nil, follows each estimate.
	checkEstimate func()
}

// listDrawnPhases lets the vehicles at every third device use only the first phase of their charger.
func (w *world) listDrawnPhases(d *device) (phases []int) {
	for _, phase := range d.observation.placement.listCounters {
		phases = appendDistinct(phases, phase)
	}
	if slices.Index(w.devices, d)%3 == 0 {
		return phases[:min(len(phases), 1)]
	}
	if d.usesTwoPhases {
		return phases[:min(len(phases), 2)]
	}
	return phases
}

// addPower lets three of four devices report their power.
func (w *world) addPower(d *device, status *chargerpb.Status) {
	if w.gridMeter != nil && slices.Index(w.devices, d)%4 != 2 {
		watts := d.measureCurrent() * int32(len(w.listDrawnPhases(d))) * (gridVoltage + w.gridMeter.voltageOffset)
		status.Connectors = []*chargerpb.Connector{{Id: 1, PowerWatts: &watts}}
	}
}

func (w *world) measureGrid() phaseAmps {
	amps := w.gridMeter.baseLoad
	for _, d := range w.devices {
		for circuit, phase := range d.observation.placement.listCounters {
			if d.observation.placement.depotIndex == w.gridMeter.depotIndex && circuit == w.gridMeter.circuitIndex && slices.Contains(w.listDrawnPhases(d), phase) {
				amps[phase] += d.measureCurrent()
			}
		}
	}
	return amps
}

// estimateBaseLoad does what an api node does before it writes the reading of m.
func (w *world) estimateBaseLoad(m *circuitMeter, reading *wire.Reading) (isAccepted bool) {
	if w.gridMeter == nil || w.gridMeter.circuitMeter != m {
		return true
	}
	w.fillDelayedReading(reading)
	for _, c := range w.controllers {
		if depot := c.findDepot(reading.DepotId); depot != nil && !depot.hasEnded {
			reading.Estimate = depot.reconciler.EstimateBaseLoad(c.readClock(), &wire.EstimateBaseLoadRequest{Reading: reading})
		}
	}
	w.logf(label("meter"), "measures %v A or %v W with the chargers, and their owner estimates %v", reading.Amps, reading.Watts, reading.Estimate)
	if isAccepted = copy(m.amps[:], reading.Estimate.GetAmps()) > 0; isAccepted && w.gridMeter.checkEstimate != nil {
		w.gridMeter.checkEstimate()
	}
	return isAccepted
}

// runGridMeter changes the base load and the vehicles beside a meter that includes the chargers (S17).
func (w *world) runGridMeter() {
	if !w.isSitePrompt {
		return
	}
	m := w.meters[0]
	fuse := w.site.depots[m.depotIndex].Circuits[m.circuitIndex]
	w.gridMeter = &gridMeter{circuitMeter: m}
	for range 4 {
		for phase := range w.gridMeter.baseLoad {
			w.gridMeter.baseLoad[phase] = drawOne(w.scheduler, 0, w.random.Int32N(fuse.MaxBaseLoadAmps), fuse.MaxBaseLoadAmps)
		}
		w.drawDevice().setDemand(w.drawDemand())
		start := w.now
		w.runUntil(start + maxGridCutDelay)
		if amps := w.measureGrid(); slices.Max(amps[:]) > fuse.RatingAmps {
			w.oracle.reportViolation(PropertyCaps, "the grid meter still shows %v A on a rating of %d A", amps, fuse.RatingAmps)
		}
		w.runUntil(start + maxGridEstimateDelay)
		for phase, amps := range w.gridMeter.baseLoad {
			if m.amps[phase] < amps {
				w.oracle.reportViolation(PropertyCaps, "a base load of %v A still counts as %v A", w.gridMeter.baseLoad, m.amps)
			}
		}
	}
}
