package metering

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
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
	Register
	// hasMeterStart is set if a StartTransaction has begun Register.
	hasMeterStart bool
	window        energyWindow

	// load has the gateway's time, which is zero without a usable sample.
	load load
	// heldLoad is nil unless a sample is held, which few chargers ever need.
	heldLoad    *heldLoad
	reportCount int
	// concurrentAmps has, by outlet id, a lower bound of each other outlet's current at the time of load.
	concurrentAmps [][topology.PhaseCount]float64
	// hasPaused is set if the outlet has stopped or resumed charging since that time.
	hasPaused bool
	// expiresAt is zero unless later samples of other outlets show an overdraw. From then on isExpired leaves load out of the sum.
	expiresAt time.Time
	isExpired bool
	// zeroSampleCount counts the samples below 1 A while the charger reported Charging under a limit
	// above 0 A. hasShownCurrent is set by any higher sample of this session.
	zeroSampleCount int
	hasShownCurrent bool
	// problem says why the latest sample of the load was not usable, or is empty.
	problem string
}

func (m *meter) recordValues(now time.Time, values *Values, source Source) {
	if m.recordReading(now, values.GetReading(), source.GetEncoding().GetMaxWatts()); values.registers.exists() {
		m.reportCount++
	}
	if values.load == (load{}) {
		m.problem = cmp.Or(values.problem, m.problem)
		return
	}
	sampledAt := values.load.sampledAt
	if !sampledAt.IsZero() {
		sampledAt = source.ConvertTimestamp(now, sampledAt)
	}
	if now.Sub(sampledAt).Abs() > MaxSampleAge {
		m.problem = fmt.Sprintf("timestamp %.40q is not the present time", values.loadTimestamp)
		return
	}
	m.load, m.problem = values.load, values.problem
	m.load.sampledAt = sampledAt
}

// RecordValues takes the samples of a connector.
func (s *Station) RecordValues(now time.Time, id int32, values *Values) {
	o := s.getOutlet(id)
	s.rotateLoad(o, &values.load)
	s.discardSiteLoad(now, o, &values.load)
	s.discardLoadWithoutPower(o, values)
	s.discardAlignedLoad(now, o, values)
	s.holdAlignedLoad(now, o, values)
	s.applyMeterValues(now, o, values)
}

// applyMeterValues also compares the samples with the outlet's state. Kilowatts without their unit
// read as watts, and so as no current, like the samples of a meter that is not connected.
func (s *Station) applyMeterValues(now time.Time, o *outlet, values *Values) {
	m := &o.meter
	previous := m.load
	m.recordValues(now, values, s.source)
	if values.load == (load{}) || s.source.GetEncoding() == nil {
		return
	}
	if m.load != previous {
		if values.registers.isExact() && o != s.outlets[0] {
			m.load.output.overdrawAmps = s.updateEnergyWindow(now, m)
		}
		// Not every model gives a triggered sample the context Trigger.
		isPeriodic := values.isPeriodic && now.Sub(s.loadTriggeredAt) > connector.NextReportTimeout
		if isPeriodic {
			o.skipsAlignedLoad, s.outlets[0].skipsAlignedLoad = true, true
		}
		if current := m.load.getAmps(s.source.GetEncoding()); isPeriodic && slices.Max(current.amps[:]) >= 1 {
			s.hasInstantaneousSamples, s.areSamplesExact = true, !current.isLowerBound
		}
		s.updateConcurrentAmps(o)
		m.hasPaused, m.expiresAt, m.isExpired = false, time.Time{}, false
		s.scheduleExpiries(now)
	}
	switch current := m.load.getAmps(s.source.GetEncoding()); {
	case slices.Max(current.amps[:]) >= 1:
		m.hasShownCurrent = true
	case current.isKnown && s.isChargingAt(o) && !s.mayBeExplainedByLimit(now, slices.Max(current.amps[:])):
		m.zeroSampleCount++
	}
}

// mayBeExplainedByLimit reports whether a limit of 0 A may be the reason for a sample of amps below 1 A. Some models
// report Charging at that limit. While the limit is unknown, only exactly 0 A is explained, which is the same in every unit.
func (s *Station) mayBeExplainedByLimit(now time.Time, amps float64) bool {
	isLimitUnknown := !s.source.HasAcceptedGrant() || s.source.MayHoldOnlyGuard()
	return s.source.IsPaused(now) || isLimitUnknown && amps == 0
}

// discardLoadWithoutPower removes a current that cannot check a limit in watts, if the periodic samples may have the power.
// The start and the end of a transaction, and the clock-aligned samples, have their own lists of measurands.
func (s *Station) discardLoadWithoutPower(o *outlet, values *Values) {
	encoding := s.source.GetEncoding()
	if encoding != nil && !values.isPeriodic && values.load.getAmps(encoding).problem == missingPowerProblem &&
		(values.isInstantaneous || o.meter.load.getAmps(encoding).isKnown) {
		values.load = load{}
	}
}

// discardAlignedLoad removes what may be a mean from before a cut, if a periodic sample has arrived since the previous one.
func (s *Station) discardAlignedLoad(now time.Time, o *outlet, values *Values) {
	if values.isInstantaneous || values.load == (load{}) || !s.hasInstantaneousSamples {
		return
	}
	if o.skipsAlignedLoad {
		o.skipsAlignedLoad, o.alignedLoadSkippedAt = false, now
	} else if now.Sub(o.alignedLoadSkippedAt) > maxSampleSpread {
		return
	}
	s.hasInstantaneousSamples = s.countOutlets(func(id int, _ *outlet) bool { return s.getUnsampledDuration(now, id) > sampleTimeout }) == 0
	if s.hasInstantaneousSamples && (s.areSamplesExact || values.load.getAmps(s.source.GetEncoding()).isLowerBound) {
		values.load = load{}
	}
}

// discardSiteLoad removes a sample of only the inlet, which may be the building's, if the station has exact ones or the outlet has
// no vehicle. That of the whole station counts only once a vehicle has charged for outletSampleDelay without a better one.
func (s *Station) discardSiteLoad(now time.Time, sampled *outlet, added *load) {
	if encoding := s.source.GetEncoding(); encoding != nil {
		output := added.output.getAmps(encoding)
		s.hasOutputSamples = s.hasOutputSamples || output.isKnown
		s.hasExactOutputSamples = s.hasExactOutputSamples || output.isKnown && !output.isLowerBound && slices.Max(output.amps[:]) >= 1
	}
	isUsable := !s.hasExactOutputSamples && sampled.connector.GetDemand() != connector.DemandNone
	if sampled == s.outlets[0] {
		isUsable = !s.hasOutputSamples && slices.ContainsFunc(s.outlets, func(o *outlet) bool {
			return o.connector.IsRunning() && min(now.Sub(o.connector.Transaction.StartedAt), now.Sub(s.openedAt)) > outletSampleDelay
		})
	}
	if added.output == (locationValues{}) && !isUsable {
		*added = load{}
	}
}

// updateConcurrentAmps follows a sample of an outlet. Outlets sample at different times, and a station moves current between
// them. So at the time of one outlet's sample, another counts with the lowest of its samples before and after that.
func (s *Station) updateConcurrentAmps(sampled *outlet) {
	outlets, m := s.outlets, &sampled.meter
	sampledID := 0
	for sampled != outlets[sampledID] {
		sampledID++
	}
	if sampledID == 0 || len(outlets) <= 2 {
		return
	}
	amps := m.load.getAmps(s.source.GetEncoding()).amps
	m.concurrentAmps = make([][topology.PhaseCount]float64, len(outlets))
	for id := 1; id < len(outlets); id++ {
		other := &outlets[id].meter
		if id == sampledID || m.load.sampledAt.Sub(other.load.sampledAt) > maxOutletLag {
			continue
		}
		m.concurrentAmps[id] = other.load.getAmps(s.source.GetEncoding()).amps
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

// RecordNewConversion allows time to settle if the watts fall although the limit in amperes may not.
func (s *Station) RecordNewConversion(now time.Time, previous *chargerpb.OcppEncoding, milliwattsPerAmp int64) {
	if now.Before(s.settledAt) {
		previous = s.settlingEncoding
	}
	s.settlingEncoding, s.settledAt = nil, time.Time{}
	if milliwattsPerAmp != 0 && milliwattsPerAmp < previous.GetMilliwattsPerAmp() {
		s.settlingEncoding, s.settledAt = previous, now.Add(topology.MaxSettleSeconds*time.Second)
	}
}
