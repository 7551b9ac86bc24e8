package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	// maxGridReadingDelay is the longest time from a measurement until its reading reaches the owner.
	maxGridReadingDelay   = 5 * time.Second
	gridMeasurementPeriod = 50 * time.Millisecond
	// minTaperDuration lets a charger that samples often enough to be subtracted see each taper.
	minTaperDuration = 15 * time.Second
)

// gridErrors are what keeps a truthful meter's readings from matching the chargers' samples.
type gridErrors struct {
	// voltageOffset is the supply's voltage less gridVoltage.
	voltageOffset int32
	// powerFactorPercent is 0 for a meter that reports amperes.
	powerFactorPercent int32
	maxDelay           time.Duration
	// measurements has one for each gridMeasurementPeriod.
	measurements []phaseAmps
}

// gridSampling is how a device measures its vehicle, and how far that draws below its demand.
type gridSampling struct {
	sampleInterval, nextSampleAt time.Duration
	taperAmps                    int32
	taperedUntil                 time.Duration
	omitsCurrent                 bool
	usesTwoPhases                bool
}

// fillDelayedReading sets the values of reading to those of a random time within maxDelay.
func (w *world) fillDelayedReading(reading *wire.Reading) {
	g := w.gridMeter
	amps := w.measureGrid()
	if count := len(g.measurements); count > 0 {
		amps = g.measurements[max(count-1-int(w.drawDuration(0, g.maxDelay)/gridMeasurementPeriod), 0)]
	}
	if reading.Amps, reading.IncludesChargers = amps[:], true; g.powerFactorPercent == 0 {
		return
	}
	reading.Amps, reading.PowerFactorPercent = nil, g.powerFactorPercent
	for phase, baseLoadAmps := range g.baseLoad {
		volts := gridVoltage + g.voltageOffset
		reading.Watts = append(reading.Watts, (amps[phase]-baseLoadAmps)*volts+(baseLoadAmps*volts*g.powerFactorPercent+99)/100)
	}
}

// runSteadyGridMeter changes everything but the base load. No estimate may be below that, nor above its maximum (S17).
func (w *world) runSteadyGridMeter() {
	m := w.meters[0]
	maxAmps := w.computeMaxBaseLoad()[m.depotIndex][m.circuitIndex][0]
	if slices.Max(m.amps[:]) > maxAmps {
		return
	}
	g := &gridMeter{circuitMeter: m, baseLoad: m.amps, gridErrors: gridErrors{
		voltageOffset:      drawOne[int32](w.scheduler, 0, 0, -23, -10, 12, 23),
		powerFactorPercent: drawOne[int32](w.scheduler, 0, 0, 80, 100),
		maxDelay:           drawOne(w.scheduler, 0, 2*time.Second, maxGridReadingDelay),
	}}
	g.checkEstimate = func() {
		for phase, amps := range m.amps {
			// Watts have a margin for the voltage, which may take a true base load above the maximum.
			highestAmps := maxAmps
			if g.powerFactorPercent != 0 {
				highestAmps = max(maxAmps, g.baseLoad[phase]*(gridVoltage+g.voltageOffset)/(gridVoltage*9/10)+1)
			}
			if amps < g.baseLoad[phase] || amps > highestAmps {
				w.oracle.reportViolation(PropertyCaps, "a constant base load of %v A, with a maximum of %d A, counts as %v A", g.baseLoad, maxAmps, m.amps)
			}
		}
	}
	w.gridMeter = g
	for _, d := range w.devices {
		d.sampleInterval, d.usesTwoPhases = drawOne(w.scheduler, 0, 0, 0, 8*time.Second, time.Minute, 140*time.Second), w.drawBool(0.2)
		d.omitsCurrent = w.drawBool(0.2)
	}
	w.schedulePeriodic(gridMeasurementPeriod, nil, func() { g.measurements = append(g.measurements, w.measureGrid()) })
	if m.period > maxGridReadingDelay && w.drawBool(0.5) {
		w.plugVehiclesBeforeReadings()
		return
	}
	meanInterval := drawOne(w.scheduler, time.Second, 5*time.Second, 20*time.Second)
	for end := w.now + 150*time.Second + 2*m.period; w.now < end && w.oracle.violation == nil; {
		w.runUntil(w.now + w.drawDuration(0, 2*meanInterval))
		switch d, kind := w.drawDevice(), w.random.Float64(); {
		case kind < 0.05:
			w.forceTakeover()
		case w.now < d.taperedUntil:
		case kind < 0.5:
			d.taperAmps, d.taperedUntil = drawOne[int32](w.scheduler, 0, 0, 2, 8, 24), w.now+minTaperDuration
		default:
			d.taperedUntil = w.now + minTaperDuration
			d.setDemand(w.drawDemand())
		}
	}
}

// plugVehiclesBeforeReadings has all vehicles arrive while each reading of a slow meter is on its way, and leave after it.
func (w *world) plugVehiclesBeforeReadings() {
	g := w.gridMeter
	setDemands := func(maxAmps int32) {
		for _, d := range w.devices {
			d.setDemand(charger.Demand{MaxAmps: maxAmps})
		}
	}
	for range 6 {
		setDemands(0)
		w.runUntil(max(g.sentAt+g.period-w.drawDuration(0, g.maxDelay), w.now))
		setDemands(32)
		w.runUntil(w.now + g.maxDelay + 2*meterPeriod)
	}
}
