package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// maxReadingAge is how long a limit may rest on a reading. Like maxLease, it is not the product's constant.
	maxReadingAge = 10 * time.Second
	// maxCutDelay is how long a lower reading may still explain the limits while later ones are valid.
	maxCutDelay = 45 * time.Second
	meterPeriod = time.Second
)

// meterActions are added to a schedule with Options.HasMeters.
var meterActions = []action{
	{"change base load", 8, (*world).changeBaseLoad},
	{"stop meter", 6, (*world).stopMeter},
	{"stop meters amid a takeover", 4, (*world).stopMetersAmidTakeover},
	{"stop meter and lose a cut", 3, (*world).stopMeterAndLoseCut},
}

type phaseAmps = [topology.PhaseCount]int32

// circuitMeter measures the other loads on one fuse.
type circuitMeter struct {
	depotIndex, circuitIndex int
	amps                     phaseAmps
	stoppedUntil             time.Duration
	// saved has the readings of the last maxCutDelay, oldest first.
	saved []savedReading
}

type savedReading struct {
	savedAt time.Duration
	amps    phaseAmps
}

// runMeterSchedule is the whole schedule for Options.HasMeters.
func (w *world) runMeterSchedule() {
	w.maxChargerLatency = min(w.maxChargerLatency, drawOne(w.scheduler, 20*time.Millisecond, 200*time.Millisecond, time.Second))
	w.createSite()
	for _, m := range w.meters {
		w.drawBaseLoad(m)
		w.schedulePeriodic(meterPeriod, &w.store.process, func() { w.sendReading(m) })
	}
	w.runUntil(w.drawDuration(0, 8*time.Second))
	// The oracle knows a base load by its fuse. A reading ends by the store's clock or by
	// the owner's, so one of them must run.
	excluded := drawOne(w.scheduler, []string{"set store clock"}, []string{"pause controller", "freeze controller clock"})
	excluded = append(excluded, "change circuit", "change ids")
	enabled := slices.DeleteFunc(slices.Concat(actions, meterActions), func(a action) bool { return slices.Contains(excluded, a.name) })
	w.injectFaults(enabled, w.now+drawOne(w.scheduler, 30*time.Second, 90*time.Second))
	w.endFaults()
	for _, m := range w.meters {
		m.stoppedUntil = math.MaxInt64
	}
	w.runUntil(w.now + maxReadingAge)
	w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
	w.checkMeteredTargets()
}

// addMeters gives some fuses a base load, and a rating that is as much higher.
func (w *world) addMeters() {
	for depotIndex, depot := range w.site.depots {
		for circuitIndex, circuit := range depot.Circuits {
			if !w.drawBool(0.5) && len(w.meters)+circuitIndex > 0 {
				continue
			}
			circuit.MaxBaseLoadAmps = 4 + w.random.Int32N(28)
			w.meters = append(w.meters, &circuitMeter{depotIndex: depotIndex, circuitIndex: circuitIndex})
		}
		for circuitIndex, circuit := range depot.Circuits {
			circuit.RatingAmps += w.getLowestBaseLoad(depotIndex, circuitIndex)[0]
		}
	}
}

func (w *world) changeBaseLoad(time.Duration) {
	m := drawOne(w.scheduler, w.meters...)
	w.drawBaseLoad(m)
	w.sendReading(m)
}

// drawBaseLoad sometimes exceeds max_base_load_amps.
func (w *world) drawBaseLoad(m *circuitMeter) {
	maxAmps := w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps
	amps, isBalanced := drawOne(w.scheduler, 0, w.random.Int32N(maxAmps), w.random.Int32N(maxAmps+10)), w.drawBool(0.7)
	for phase := range m.amps {
		if m.amps[phase] = amps; !isBalanced {
			m.amps[phase] = w.random.Int32N(amps + 1)
		}
	}
}

func (w *world) stopMeter(until time.Duration) {
	drawOne(w.scheduler, w.meters...).stoppedUntil = until
}

func (w *world) stopMetersAmidTakeover(until time.Duration) {
	for _, m := range w.meters {
		m.stoppedUntil = until
	}
	w.drawDevice().cutOff(until)
	w.schedule(w.now+w.drawDuration(0, maxReadingAge), nil, func() { w.deposeController(until) })
	w.schedule(w.now+w.drawDuration(0, 2*maxReadingAge), nil, func() { w.drawDevice().cutOff(until) })
}

// stopMeterAndLoseCut cuts chargers off around the time at which one reading becomes stale.
func (w *world) stopMeterAndLoseCut(until time.Duration) {
	w.stopMeter(until)
	for range 2 {
		w.schedule(w.now+w.drawDuration(7*time.Second, maxReadingAge), nil, func() { w.drawDevice().cutOff(until) })
	}
}

func (w *world) sendReading(m *circuitMeter) {
	if w.now < m.stoppedUntil || !w.store.isAvailable() {
		return
	}
	reading := &wire.Reading{DepotId: depotIDs[m.depotIndex], CircuitId: circuitIDs[m.circuitIndex], Amps: slices.Clone(m.amps[:])}
	w.logf(label("meter"), "reports %v A on %s/%s", m.amps, reading.DepotId, reading.CircuitId)
	if w.store.commitWrite(&wire.Write{Change: &wire.Write_Reading{Reading: reading}}) != 0 {
		m.saved = slices.DeleteFunc(m.saved, func(old savedReading) bool { return w.now-old.savedAt > maxCutDelay })
		m.saved = append(m.saved, savedReading{w.now, m.amps})
	}
}

// getLowestBaseLoad returns the least base load on which the limits under a fuse may rest now.
func (w *world) getLowestBaseLoad(depotIndex, circuitIndex int) (amps phaseAmps) {
	circuits := w.site.depots[depotIndex].Circuits
	for child := circuitIndex + 1; child < circuitCount; child++ {
		if circuits[child].Parent == circuitIDs[circuitIndex] {
			for phase, childAmps := range w.getLowestBaseLoad(depotIndex, child) {
				amps[phase] += childAmps
			}
		}
	}
	for phase := range amps {
		amps[phase] = max(amps[phase], circuits[circuitIndex].MaxBaseLoadAmps)
	}
	for _, m := range w.meters {
		isValid := len(m.saved) > 0 && w.now-m.saved[len(m.saved)-1].savedAt < maxReadingAge
		if m.depotIndex != depotIndex || m.circuitIndex != circuitIndex || !isValid {
			continue
		}
		for _, reading := range m.saved {
			for phase := range amps {
				amps[phase] = min(amps[phase], reading.amps[phase])
			}
		}
	}
	return amps
}

// checkBaseLoad checks a cap on a circuit, whose chargers have exposures by phase.
func (o *oracle) checkBaseLoad(c *capacity, exposures phaseAmps) {
	if len(o.meters) == 0 {
		return
	}
	for phase, baseLoadAmps := range o.getLowestBaseLoad(c.depotIndex, c.circuitIndex) {
		if exposures[phase] > max(c.enforcedAmps-baseLoadAmps, 0) {
			o.reportViolation(PropertyCaps, "exposure of %d A on L%d beside a base load of %d A exceeds %d A, the enforced value of %s:%s",
				exposures[phase], phase+1, baseLoadAmps, c.enforcedAmps, c.name, o.formatExposures())
		}
	}
}

// checkMeteredTargets requires that prompt chargers take all that readings of 0 A leave, and keep it in a takeover.
func (w *world) checkMeteredTargets() {
	const duration = 20 * time.Second
	isPrompt := w.getSlowestResponse()+2*w.tickPeriod < time.Second/2 && w.maxChargerLatency < 100*time.Millisecond
	if w.oracle.violation != nil || !isPrompt || w.isNearBoundary(time.Hour) {
		return
	}
	w.statistics.ActionCounts["steady readings"]++
	installed := w.site.depots
	w.site.depots = nil
	for _, depot := range installed {
		unloaded := depot.CloneVT()
		for _, circuit := range unloaded.Circuits {
			circuit.MaxBaseLoadAmps = 0
		}
		w.site.depots = append(w.site.depots, unloaded)
	}
	targets, _ := w.computeReference(nil)
	w.site.depots = installed
	for _, m := range w.meters {
		m.amps, m.stoppedUntil = phaseAmps{}, 0
	}
	w.runUntil(w.now + maxReadingAge)
	w.schedule(w.now+w.drawDuration(0, duration/2), nil, w.forceTakeover)
	hasOtherLimit := func(d *device) bool { return d.commandAmps != targets[d] }
	for end := w.now + duration; w.now < end && w.oracle.violation == nil; w.runUntil(w.now + 20*time.Millisecond) {
		if index := slices.IndexFunc(w.devices, hasOtherLimit); index >= 0 {
			w.oracle.reportViolation(PropertyConvergence, "%v holds %d A under steady readings, expected %d A",
				w.devices[index], w.devices[index].commandAmps, targets[w.devices[index]])
		}
	}
}
