package ocpp

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// highestVoltageFactor is the tolerance of a public supply (EN 50160).
	highestVoltageFactor = 1.1
	// maxOutletLag leaves out an outlet that has stopped sampling, which would date every sum.
	maxOutletLag = 2 * time.Minute
	// minReportsWithoutLoad is above the reports at the start of a transaction, which often have only the energy.
	minReportsWithoutLoad = 3
	// sampleTimeout is above twice the usual sample interval of a minute.
	sampleTimeout = 150 * time.Second
)

// meter holds an outlet's latest values.
type meter struct {
	// startWh is the register at the start of the session if hasSessionStart is set,
	// and otherwise its first value on this connection.
	startWh, registerWh          float64
	hasRegister, hasSessionStart bool

	// load has the gateway's time, which is zero without a usable sample.
	load        load
	reportCount int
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

// recordMeterValues also compares the samples with the outlet's state. Kilowatts without their unit
// read as watts, and so as no current, like the samples of a meter that is not connected.
func (s *Session) recordMeterValues(now time.Time, o *outlet, values *meterValues) {
	m := &o.meter
	m.recordValues(now, values, &s.clock)
	if values.load == (load{}) || s.grants.encoding == nil {
		return
	}
	switch current := m.load.getAmps(s.grants.encoding); {
	case slices.Max(current.amps[:]) >= 1:
		m.hasShownCurrent = true
	case current.isKnown && s.station.isChargingAt(o) && !s.grants.isPaused(now):
		m.zeroSampleCount++
	}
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
func (l *load) getAmps(encoding *chargerpb.OcppEncoding) (result phaseAmps) {
	hasWatts := l.watts.hasPhases || l.watts.hasTotal
	switch {
	case encoding.MilliwattsPerAmp != 0 && hasWatts:
		watts := max(l.watts.values[noPhase], l.watts.values[0]+l.watts.values[1]+l.watts.values[2])
		result.amps[0] = watts * 1000 / float64(encoding.MilliwattsPerAmp)
	case encoding.MilliwattsPerAmp != 0 && !l.sampledAt.IsZero():
		// A DC charger's Current.Import is its output current.
		return phaseAmps{problem: "ocpp.unit W needs Power.Active.Import"}
	case l.amps.hasPhases || l.amps.hasTotal || hasWatts && encoding.Voltage > 0:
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
func (l *load) estimateAmps(encoding *chargerpb.OcppEncoding) phaseAmps {
	isSinglePhase := encoding.PhaseCount == 1
	result := phaseAmps{amps: l.amps.divideAmongPhases(encoding.PhaseCount, 1), isLowerBound: !isSinglePhase}
	if encoding.Voltage > 0 && (!isSinglePhase || result.amps[0] == 0) {
		fromPower := l.watts.divideAmongPhases(encoding.PhaseCount, highestVoltageFactor*float64(encoding.Voltage))
		if slices.Max(fromPower[:]) > result.amps[0] {
			result.amps, result.isLowerBound = fromPower, true
		}
	}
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

// fillMeasurement sums the outlets' currents, as of the oldest of their samples. The
// station's own meter counts only if no outlet has a sample.
func (s *Session) fillMeasurement(now time.Time, extension *chargerpb.OcppStatus) {
	if s.grants.encoding == nil {
		return
	}
	var sums [topology.PhaseCount]float64
	var oldest time.Time
	var problem string
	newest := s.station.findNewestSample()
	for id := len(s.station.outlets) - 1; id >= 0 && (id > 0 || oldest.IsZero()); id-- {
		m := &s.station.outlets[id].meter
		current := m.load.getAmps(s.grants.encoding)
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
		case newest.Sub(m.load.sampledAt) > maxOutletLag:
			extension.IsMeasurementLowerBound = true
		default:
			for phase := range sums {
				sums[phase] += current.amps[phase]
			}
			if oldest.IsZero() || m.load.sampledAt.Before(oldest) {
				oldest = m.load.sampledAt
			}
			extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || current.isLowerBound
		}
	}
	if !oldest.IsZero() {
		extension.MeasuredAmps, extension.MeasuredAt = new(int32(math.Round(slices.Max(sums[:])))), oldest.UnixMicro()
	}
	if problem != "" {
		extension.Warnings = append(extension.Warnings, fmt.Sprintf("sends no meter samples that can be used to check its limit (%s)", problem))
	}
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
