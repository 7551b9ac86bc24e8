package ocpp

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// highestVoltageFactor is the tolerance of a public supply (EN 50160).
	highestVoltageFactor = 1.1
	// minOutputFactor is the least output power for each volt-ampere of the inlet, at a low voltage and with losses.
	minOutputFactor = 0.7
	// outletSampleDelay is above the usual sample interval of a minute.
	outletSampleDelay = 70 * time.Second
	// maxOutletLag leaves out an outlet that has stopped sampling, which would date every sum.
	maxOutletLag = 2 * time.Minute
	// minReportsWithoutLoad is above the reports at the start of a transaction, which often have only the energy.
	minReportsWithoutLoad = 3
	// sampleTimeout is above twice the usual sample interval of a minute.
	sampleTimeout = 150 * time.Second

	missingPowerProblem = "ocpp.unit W needs Power.Active.Import"
)

// meter holds an outlet's latest values.
type meter struct {
	// startWh is the register at the start of the session if hasSessionStart is set,
	// and otherwise its first value on this connection.
	startWh, registerWh          float64
	hasRegister, hasSessionStart bool
	window                       energyWindow

	// load has the gateway's time, which is zero without a usable sample.
	load        load
	heldLoad    heldLoad
	reportCount int
	// concurrentAmps has, by outlet id, a lower bound of each other outlet's current at the time of load.
	concurrentAmps [][topology.PhaseCount]float64
	// hasPaused is set if the outlet has stopped or resumed charging since that time.
	hasPaused bool
	// zeroSampleCount counts the samples below 1 A while the charger reported Charging under a limit
	// above 0 A. hasShownCurrent is set by any higher sample of this session.
	zeroSampleCount int
	hasShownCurrent bool
	// problem says why the latest sample of the load was not usable, or is empty.
	problem string
}

func (m *meter) startSession(registerWh float64) {
	m.startWh = registerWh
	m.registerWh = registerWh
	m.hasRegister = true
	m.hasSessionStart = true
}

func (m *meter) getEnergyWh() float64 {
	return max(m.registerWh-m.startWh, 0)
}

func (m *meter) recordValues(now time.Time, values *meterValues, clock *clockState) {
	if values.hasStart {
		m.startSession(values.startWh)
	}
	if values.hasRegister {
		m.registerWh = values.registerWh
		if !m.hasRegister {
			m.startWh, m.hasRegister = values.registerWh, true
		}
		m.reportCount++
	}
	if values.load == (load{}) {
		m.problem = cmp.Or(values.problem, m.problem)
		return
	}
	sampledAt := values.load.sampledAt
	if !sampledAt.IsZero() {
		sampledAt = clock.convertTimestamp(now, sampledAt)
	}
	if now.Sub(sampledAt).Abs() > maxSampleAge {
		m.problem = fmt.Sprintf("timestamp %.40q is not the present time", values.loadTimestamp)
		return
	}
	m.load, m.problem = values.load, values.problem
	m.load.sampledAt = sampledAt
}

func (s *Session) recordMeterValues(now time.Time, o *outlet, values *meterValues) {
	s.discardSiteLoad(now, o, &values.load)
	s.discardLoadWithoutPower(o, values)
	s.discardAlignedLoad(now, o, values)
	s.holdAlignedLoad(now, o, values)
	s.applyMeterValues(now, o, values)
}

// applyMeterValues also compares the samples with the outlet's state. Kilowatts without their unit
// read as watts, and so as no current, like the samples of a meter that is not connected.
func (s *Session) applyMeterValues(now time.Time, o *outlet, values *meterValues) {
	m := &o.meter
	previous := m.load
	m.recordValues(now, values, &s.clock)
	if values.load == (load{}) || s.grants.encoding == nil {
		return
	}
	if m.load != previous {
		if values.hasRegister && !values.hasInletRegister && o != &s.station.outlets[0] {
			m.load.output.overdrawAmps = s.updateEnergyWindow(now, m)
		}
		// Not every model gives a triggered sample the context Trigger.
		isPeriodic := values.isPeriodic && now.Sub(s.station.loadTriggeredAt) > nextStatusTimeout
		if isPeriodic {
			o.skipsAlignedLoad, s.station.outlets[0].skipsAlignedLoad = true, true
		}
		if current := m.load.getAmps(s.grants.encoding); isPeriodic && slices.Max(current.amps[:]) >= 1 {
			s.station.hasInstantaneousSamples, s.station.areSamplesExact = true, !current.isLowerBound
		}
		s.updateConcurrentAmps(o)
		m.hasPaused = false
	}
	switch current := m.load.getAmps(s.grants.encoding); {
	case slices.Max(current.amps[:]) >= 1:
		m.hasShownCurrent = true
	case current.isKnown && s.station.isChargingAt(o) && !s.grants.isPaused(now):
		m.zeroSampleCount++
	}
}

// discardLoadWithoutPower removes a current that cannot check a limit in watts, if the periodic samples may have the power.
// The start and the end of a transaction, and the clock-aligned samples, have their own lists of measurands.
func (s *Session) discardLoadWithoutPower(o *outlet, values *meterValues) {
	encoding := s.grants.encoding
	if encoding != nil && !values.isPeriodic && values.load.getAmps(encoding).problem == missingPowerProblem &&
		(values.isInstantaneous || o.meter.load.getAmps(encoding).isKnown) {
		values.load = load{}
	}
}

// discardAlignedLoad removes what may be a mean from before a cut, if a periodic sample has arrived since the previous one.
func (s *Session) discardAlignedLoad(now time.Time, o *outlet, values *meterValues) {
	st := &s.station
	if values.isInstantaneous || values.load == (load{}) || !st.hasInstantaneousSamples {
		return
	}
	if o.skipsAlignedLoad {
		o.skipsAlignedLoad, o.alignedLoadSkippedAt = false, now
	} else if now.Sub(o.alignedLoadSkippedAt) > maxSampleSpread {
		return
	}
	st.hasInstantaneousSamples = st.countOutlets(func(id int, _ *outlet) bool { return st.getUnsampledDuration(now, id) > sampleTimeout }) == 0
	if st.hasInstantaneousSamples && (st.areSamplesExact || values.load.getAmps(s.grants.encoding).isLowerBound) {
		values.load = load{}
	}
}

// discardSiteLoad removes a sample of only the inlet, which may be the building's, if the station has exact ones or the outlet has
// no vehicle. That of the whole station counts only once a vehicle has charged for outletSampleDelay without a better one.
func (s *Session) discardSiteLoad(now time.Time, sampled *outlet, added *load) {
	st := &s.station
	if encoding := s.grants.encoding; encoding != nil {
		output := added.output.getAmps(encoding)
		st.hasOutputSamples = st.hasOutputSamples || output.isKnown
		st.hasExactOutputSamples = st.hasExactOutputSamples || output.isKnown && !output.isLowerBound && slices.Max(output.amps[:]) >= 1
	}
	isUsable := !st.hasExactOutputSamples && sampled.demand != demandNone
	if sampled == &st.outlets[0] {
		isUsable = !st.hasOutputSamples && slices.ContainsFunc(st.outlets, func(o outlet) bool {
			return o.transaction.state == transactionRunning && min(now.Sub(o.transaction.startedAt), now.Sub(s.openedAt)) > outletSampleDelay
		})
	}
	if added.output == (locationValues{}) && !isUsable {
		*added = load{}
	}
}

// updateConcurrentAmps follows a sample of an outlet. Outlets sample at different times, and a station moves current between
// them. So at the time of one outlet's sample, another counts with the lowest of its samples before and after that.
func (s *Session) updateConcurrentAmps(sampled *outlet) {
	outlets, m := s.station.outlets, &sampled.meter
	sampledID := 0
	for sampled != &outlets[sampledID] {
		sampledID++
	}
	if sampledID == 0 || len(outlets) <= 2 {
		return
	}
	amps := m.load.getAmps(s.grants.encoding).amps
	m.concurrentAmps = make([][topology.PhaseCount]float64, len(outlets))
	for id := 1; id < len(outlets); id++ {
		other := &outlets[id].meter
		if id == sampledID || m.load.sampledAt.Sub(other.load.sampledAt) > maxOutletLag {
			continue
		}
		m.concurrentAmps[id] = other.load.getAmps(s.grants.encoding).amps
		if sampledID >= len(other.concurrentAmps) {
			continue
		}
		switch bound := &other.concurrentAmps[sampledID]; {
		case m.load.sampledAt.Equal(other.load.sampledAt):
			*bound = amps
		case m.hasPaused:
			clear(bound[:])
		default:
			for phase := range bound {
				bound[phase] = min(bound[phase], amps[phase])
			}
		}
	}
}

func (o *outlet) setCharging(isCharging bool) {
	o.meter.hasPaused = o.meter.hasPaused || o.isCharging != isCharging
	o.isCharging = isCharging
}

// phaseAmps is the current on each phase.
type phaseAmps struct {
	amps [topology.PhaseCount]float64
	// isLowerBound is set if the current may be higher.
	isLowerBound bool
	isKnown      bool
	// problem says why an overdraw may go unnoticed, or is empty.
	problem string
}

// getAmps never overstates the current, because a charger loses its trust by an overdraw.
func (l *load) getAmps(encoding *chargerpb.OcppEncoding) phaseAmps {
	result := l.output.getAmps(encoding)
	if result.isKnown && (!result.isLowerBound || !l.isInletConsistent(encoding)) || l.inlet == (locationValues{}) {
		return result
	}
	if encoding.Voltage == 0 { // Qualify knows only milliwatts_per_amp.
		return l.inlet.getAmps(encoding)
	}
	// The inlet of a DC charger is like an AC one. milliwatts_per_amp would count its losses twice.
	return l.inlet.getAmps(&chargerpb.OcppEncoding{PhaseCount: encoding.PhaseCount, Voltage: encoding.Voltage})
}

// isInletConsistent reports whether the inlet has phase currents that the output's power explains, so that they are not the building's.
func (l *load) isInletConsistent(encoding *chargerpb.OcppEncoding) bool {
	amps := l.inlet.amps.values
	return l.inlet.amps.hasPhases && (amps[0]+amps[1]+amps[2])*float64(encoding.Voltage)*minOutputFactor <= l.output.watts.values[noPhase]
}

func (l *locationValues) getAmps(encoding *chargerpb.OcppEncoding) (result phaseAmps) {
	hasWatts := l.watts.hasPhases || l.watts.hasTotal
	switch {
	case encoding.MilliwattsPerAmp != 0 && hasWatts:
		watts := max(l.watts.values[noPhase], l.watts.values[0]+l.watts.values[1]+l.watts.values[2])
		result.amps[0] = watts * 1000 / float64(encoding.MilliwattsPerAmp)
	case encoding.MilliwattsPerAmp != 0 && l.amps != phaseValues{}:
		// A DC charger's Current.Import is its output current.
		return phaseAmps{problem: missingPowerProblem}
	case l.amps.hasPhases || l.amps.hasTotal || l.neutralAmps > 0 && encoding.PhaseCount == 1 || hasWatts && encoding.Voltage > 0:
		result.amps = [topology.PhaseCount]float64(l.amps.values[:noPhase])
		// Some meters report 0 for what they do not measure, so the other samples count then.
		if slices.Max(result.amps[:]) == 0 {
			result = l.estimateAmps(encoding)
		}
	default:
		return phaseAmps{}
	}
	if amps := slices.Max(result.amps[:]); amps > topology.MaxChargerAmps {
		return phaseAmps{problem: fmt.Sprintf("they amount to %.0f A, so their unit is wrong", amps)}
	}
	result.isKnown = true
	return result
}

// estimateAmps uses the power, and a current without a phase. That is the sum of the phases in
// some models and their mean in others, so on several phases it gives only a lower bound.
func (l *locationValues) estimateAmps(encoding *chargerpb.OcppEncoding) phaseAmps {
	isSinglePhase := encoding.PhaseCount == 1
	result := phaseAmps{amps: l.amps.divideAmongPhases(encoding.PhaseCount, 1), isLowerBound: !isSinglePhase}
	if isSinglePhase {
		result.amps[0] = cmp.Or(result.amps[0], l.neutralAmps)
	}
	if encoding.Voltage > 0 && (!isSinglePhase || result.amps[0] == 0) {
		fromPower := l.watts.divideAmongPhases(encoding.PhaseCount, highestVoltageFactor*float64(encoding.Voltage))
		if slices.Max(fromPower[:]) > result.amps[0] {
			result.amps, result.isLowerBound = fromPower, true
		}
	}
	result.amps[0] = max(result.amps[0], l.overdrawAmps)
	if slices.Max(result.amps[:]) < 1 {
		result.isLowerBound = false // The vehicle draws nothing.
	} else if !isSinglePhase && !l.watts.hasPhases {
		result.problem = fmt.Sprintf("they have no phase, but the topology gives it %d, so only their mean is checked", encoding.PhaseCount)
	}
	return result
}

// divideAmongPhases returns the value of each phase divided by divisor. A value without a phase is divided equally.
func (p *phaseValues) divideAmongPhases(phaseCount int32, divisor float64) (result [topology.PhaseCount]float64) {
	for phase := range result {
		if slices.Max(p.values[:noPhase]) > 0 {
			result[phase] = p.values[phase] / divisor
		} else if phase < int(phaseCount) {
			result[phase] = p.values[noPhase] / float64(phaseCount) / divisor
		}
	}
	return result
}

// recordNewConversion allows time to settle if the watts fall although the limit in amperes may not.
func (s *station) recordNewConversion(now time.Time, previous *chargerpb.OcppEncoding, milliwattsPerAmp int64) {
	if now.Before(s.settledAt) {
		previous = s.settlingEncoding
	}
	s.settlingEncoding, s.settledAt = nil, time.Time{}
	if milliwattsPerAmp != 0 && milliwattsPerAmp < previous.GetMilliwattsPerAmp() {
		s.settlingEncoding, s.settledAt = previous, now.Add(topology.MaxSettleSeconds*time.Second)
	}
}

// fillMeasurement sums the outlets' currents, as of the oldest of their samples. The
// station's own meter counts only if no outlet has a sample.
func (s *Session) fillMeasurement(now time.Time, extension *chargerpb.OcppStatus) {
	if s.grants.encoding == nil {
		s.fillInheritedDraw(extension)
		return
	}
	var latestSums, sums [topology.PhaseCount]float64
	var oldest time.Time
	var problem string
	newest := s.station.findNewestSample()
	for id := len(s.station.outlets) - 1; id >= 0 && (id > 0 || oldest.IsZero()); id-- {
		m := &s.station.outlets[id].meter
		current := m.load.getAmps(s.grants.encoding)
		if m.load.sampledAt.Before(s.station.settledAt) {
			current = m.load.getAmps(s.station.settlingEncoding)
			current.isLowerBound = true
		}
		problem = cmp.Or(problem, m.problem, current.problem)
		sendsOnlyEnergy := m.reportCount >= minReportsWithoutLoad && newest.IsZero()
		if id > 0 && (sendsOnlyEnergy || s.station.getUnsampledDuration(now, id) > sampleTimeout) {
			problem = cmp.Or(problem, "neither Current.Import nor Power.Active.Import arrives while it charges")
		}
		switch {
		case !current.isKnown:
		case m.zeroSampleCount >= minReportsWithoutLoad && !m.hasShownCurrent:
			problem = cmp.Or(problem, "they amount to less than 1 A while it reports Charging, as kilowatts do without the unit kW")
			extension.IsMeasurementLowerBound = true
		case m.load.sampledAt.Before(newest) && slices.Max(current.amps[:]) < 1 && s.station.hasLoadedOutlet(s.grants.encoding):
			// It adds nothing, and would date the sum.
			extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || s.station.outlets[id].isCharging
		case newest.Sub(m.load.sampledAt) > maxOutletLag:
			extension.IsMeasurementLowerBound = true
		default:
			for phase := range sums {
				latestSums[phase] += current.amps[phase]
			}
			if oldest.IsZero() || m.load.sampledAt.Before(oldest) {
				oldest, sums = m.load.sampledAt, s.station.addConcurrentAmps(m, current.amps)
			}
			extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || current.isLowerBound
		}
	}
	// The owner reads one sum for each time, so it would ignore a held sample after a partial sum.
	if !oldest.IsZero() && s.station.findHeldLoadDeadline().IsZero() {
		extension.MeasuredAmps, extension.MeasuredAt = new(int32(math.Round(slices.Max(sums[:])))), oldest.UnixMicro()
		extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || slices.Max(latestSums[:]) >= slices.Max(sums[:])+1
	}
	if problem != "" {
		extension.Warnings = append(extension.Warnings, fmt.Sprintf("sends no meter samples that can be used to check its limit (%s)", problem))
	}
}

// addConcurrentAmps adds the outlets that have had a sample since that of m.
func (s *station) addConcurrentAmps(m *meter, amps [topology.PhaseCount]float64) [topology.PhaseCount]float64 {
	for id, concurrent := range m.concurrentAmps {
		if s.outlets[id].meter.load.sampledAt.Before(m.load.sampledAt) {
			continue
		}
		for phase := range amps {
			amps[phase] += concurrent[phase]
		}
	}
	return amps
}

func (s *station) hasLoadedOutlet(encoding *chargerpb.OcppEncoding) bool {
	return s.countOutlets(func(_ int, o *outlet) bool {
		current := o.meter.load.getAmps(encoding)
		return slices.Max(current.amps[:]) >= 1
	}) > 0
}

func (s *station) findNewestSample() (newest time.Time) {
	for id := range s.outlets {
		if sampledAt := s.outlets[id].meter.load.sampledAt; sampledAt.After(newest) {
			newest = sampledAt
		}
	}
	return newest
}

// isChargingAt reports whether current should flow through the meter of o, which may be the whole station.
func (s *station) isChargingAt(o *outlet) bool {
	return o.isCharging || o == &s.outlets[0] && s.isCharging()
}

// getUnsampledDuration returns for how long neither the outlet's meter nor the station's has had a
// usable sample in this transaction and on this connection, or 0 if the outlet is not charging.
func (s *station) getUnsampledDuration(now time.Time, id int) time.Duration {
	o := &s.outlets[id]
	if !o.isCharging {
		return 0
	}
	instants := []time.Time{s.observedSince, o.transaction.startedAt, o.meter.load.sampledAt, s.outlets[0].meter.load.sampledAt}
	return now.Sub(slices.MaxFunc(instants, time.Time.Compare))
}

// requestInheritedDraw asks for the reports that fillInheritedDraw needs, unless the first grant may still be on its way.
func (s *Session) requestInheritedDraw(now time.Time) {
	if s.grants.encoding == nil && now.Sub(s.openedAt) > handoverTimeout {
		s.queueTrigger(s.config.Version.Choose(codec.ActionStatus, "TransactionEvent"))
		s.queueTrigger("MeterValues")
	}
}

// fillInheritedDraw reports the highest current of a charging outlet under the profile of an earlier connection.
// It assumes three phases and ignores the inlet, so that it never overstates that current.
func (s *Session) fillInheritedDraw(extension *chargerpb.OcppStatus) {
	for id := 1; id < len(s.station.outlets); id++ {
		o := &s.station.outlets[id]
		current := o.meter.load.output.getAmps(&chargerpb.OcppEncoding{PhaseCount: topology.PhaseCount})
		if amps := int32(math.Round(slices.Max(current.amps[:]))); o.isCharging && amps > extension.InheritedDrawAmps {
			extension.InheritedDrawAmps, extension.InheritedDrawAt = amps, o.meter.load.sampledAt.UnixMicro()
		}
	}
}
