package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const meterPeriod = time.Second

// meterActions are added to a schedule with Features.HasMeters.
var meterActions = []action{
	{"change base load", 8, (*world).changeBaseLoad},
	{"stop meter", 6, (*world).stopMeter},
	{"stop meters amid a takeover", 4, (*world).stopMetersAmidTakeover},
	{"stop meter and lose a cut", 3, (*world).stopMeterAndLoseCut},
	{"reset reading", 2, newAdminAction((*world).resetReading)},
}

// circuitMeter measures the other loads on one fuse.
type circuitMeter struct {
	depotIndex, circuitIndex int
	amps                     phaseAmps
	stoppedUntil             time.Duration
	runs                     timeline[readingRun]
	slowMeter
}

// addMeters gives some fuses a base load, and a rating that is as much higher.
func (w *world) addMeters() {
	for depotIndex, depot := range w.site.depots {
		for circuitIndex, circuit := range depot.Circuits {
			if !w.drawBool(0.5) && len(w.meters)+circuitIndex > 0 {
				continue
			}
			circuit.MaxBaseLoadAmps = 4 + w.random.Int32N(28)
			circuit.MaxOverloadPercent = overloadPercents[int(circuit.MaxBaseLoadAmps)%len(overloadPercents)]
			m := &circuitMeter{depotIndex: depotIndex, circuitIndex: circuitIndex}
			w.meters = append(w.meters, m)
			w.recordStaleReading(m, phaseAmps{})
			w.drawBaseLoad(m)
			w.drawMeterPeriod(m, circuit)
			w.schedulePeriodic(meterPeriod, &w.store.process, func() {
				if m.isReadingDue(w.now) {
					w.sendReading(m)
				}
			})
		}
		for circuitIndex, circuit := range depot.Circuits {
			circuit.RatingAmps += w.computeMaxBaseLoad()[depotIndex][circuitIndex][0]
		}
	}
}

// settleMeters makes the targets determinate: which chargers can use a reading is known only at a prompt site.
func (w *world) settleMeters() {
	for _, m := range w.meters {
		if m.stoppedUntil = 0; !w.isSitePrompt || w.drawBool(0.2) {
			m.stoppedUntil = math.MaxInt64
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
	w.schedule(min(w.now+w.drawDuration(0, maxReadingAge), until), nil, func() { w.deposeController(until) })
	w.schedule(min(w.now+w.drawDuration(0, 2*maxReadingAge), until), nil, func() { w.drawDevice().cutOff(until) })
}

// stopMeterAndLoseCut cuts chargers off around the time at which one reading becomes stale.
func (w *world) stopMeterAndLoseCut(until time.Duration) {
	w.stopMeter(until)
	for range 2 {
		w.schedule(min(w.now+w.drawDuration(7*time.Second, maxReadingAge), until), nil, func() { w.drawDevice().cutOff(until) })
	}
}

func (w *world) sendReading(m *circuitMeter) {
	if !w.store.isAvailable() || w.hasLostEdits || w.site.isDeleted[m.depotIndex] {
		return
	}
	ids := &w.site.ids[m.depotIndex]
	reading := &wire.Reading{DepotId: ids.depot, CircuitId: ids.circuits[m.circuitIndex], Amps: slices.Clone(m.amps[:])}
	if w.now < m.stoppedUntil {
		w.sendErrorCode(reading)
		return
	}
	if !w.estimateBaseLoad(m, reading) {
		return
	}
	w.logf(label("meter"), "reports %v A on %s/%s", m.amps, reading.DepotId, reading.CircuitId)
	revision := w.store.commitWrite(&wire.Write{Change: &wire.Write_Reading{Reading: reading}})
	observed := w.computeObservedMax(m)
	if revision != 0 {
		m.sentAt, m.storedRevision = w.now, revision
	}
	switch latest, state := m.getLatestRun(), (meterState{m.amps, true}); {
	case revision == 0:
		if assumed := w.computeWorstCaseBaseLoad()[m.depotIndex][m.circuitIndex]; slices.Max(m.amps[:]) > slices.Max(assumed[:]) {
			w.oracle.reportViolation(PropertyCaps, "the store refuses a reading of %v A, above the assumed %v A", m.amps, assumed)
		}
	case latest.meterState == state && w.now-latest.lastSavedAt < 2*meterPeriod && !latest.isReset:
		latest.lastSavedAt, latest.observedMax = w.now, observed
	default:
		for phase, amps := range m.amps {
			if amps > latest.amps[phase] {
				w.oracle.readingRisenAt[m.depotIndex] = w.now
			}
		}
		m.runs = append(m.runs, timelineEntry[readingRun]{w.now, readingRun{state, revision, w.now, observed}})
		if w.oracle.markSitePending(m.depotIndex); slices.Max(m.amps[:]) > w.computeMaxBaseLoad()[m.depotIndex][m.circuitIndex][0] {
			w.oracle.allowWithdrawal(w.now)
			w.oracle.reportsOutdatedAt = w.now
		}
	}
}

// sendErrorCode is what a failed meter does in some schedules. The oracle takes that for no reading.
func (w *world) sendErrorCode(reading *wire.Reading) {
	if w.options.HasSlowMeters {
		reading.Amps = []int32{-1, -1, -1}
		w.logf(label("meter"), "reports an error code on %s/%s", reading.DepotId, reading.CircuitId)
		w.store.commitWrite(&wire.Write{Change: &wire.Write_Reading{Reading: reading}})
	}
}

func (w *world) resetReading() {
	w.resetMeter(drawOne(w.scheduler, w.meters...))
}

// resetMeter is refused unless the meter has stopped or has an observed maximum.
func (w *world) resetMeter(m *circuitMeter) {
	reset := &wire.Reading{DepotId: depotIDs[m.depotIndex], CircuitId: circuitIDs[m.circuitIndex], IsStale: true}
	w.logf(label("admin"), "resets the reading of %s/%s", reset.DepotId, reset.CircuitId)
	switch {
	case w.store.commitWrite(&wire.Write{Change: &wire.Write_Reading{Reading: reset}}) == 0:
	case w.findStoredReading(m).GetResetsObservedMax():
		m.getLatestRun().isReset = true
	default:
		w.recordStaleReading(m, phaseAmps{})
	}
}

// recordStaleReading follows the start, a restore or a reset, after which the store has amps and no valid reading.
func (w *world) recordStaleReading(m *circuitMeter, amps phaseAmps) {
	for phase := range amps {
		amps[phase] = max(amps[phase], w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps)
	}
	m.runs = append(m.runs, timelineEntry[readingRun]{w.now, readingRun{meterState: meterState{amps: amps}, firstRevision: w.store.state.GetRevision()}})
	w.adoptObservedMax(m)
}

// drawBaseLoadAllowance returns what to add to a cap on a fuse, so that most caps leave the chargers something.
func (w *world) drawBaseLoadAllowance(depotIndex, circuitIndex int) int32 {
	if w.HasMeters && w.drawBool(0.8) {
		return w.computeMaxBaseLoad()[depotIndex][circuitIndex][0]
	}
	return 0
}
