package metering

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// maxImbalanceAmps is the margin that an owner leaves above the draw when it takes unused current away.
const maxImbalanceAmps = 3

// FillMeasurement sums the outlets' currents, as of the oldest of their samples. The
// station's own meter counts only if no outlet has a sample.
func (s *Station) FillMeasurement(now time.Time, extension *chargerpb.OcppStatus) {
	s.addOutlets()
	if s.source.GetEncoding() == nil {
		s.fillInheritedDraw(extension)
		return
	}
	var latestSums, sums [topology.PhaseCount]float64
	var peakSum float64
	var oldest time.Time
	var problem string
	newest := s.findNewestSample()
	for id := len(s.outlets) - 1; id >= 0 && (id > 0 || oldest.IsZero()); id-- {
		m := &s.outlets[id].meter
		current := m.load.getAmps(s.source.GetEncoding())
		if m.load.sampledAt.Before(s.settledAt) {
			current = m.load.getAmps(s.settlingEncoding)
			current.isLowerBound = true
		}
		problem = cmp.Or(problem, m.problem, current.problem)
		sendsOnlyEnergy := m.reportCount >= minReportsWithoutLoad && newest.IsZero()
		if id > 0 && (sendsOnlyEnergy || s.getUnsampledDuration(now, id) > sampleTimeout) {
			problem = cmp.Or(problem, "neither Current.Import nor Power.Active.Import arrives while it charges")
		}
		isDoubtful := current.isKnown && m.zeroSampleCount >= minReportsWithoutLoad && !m.hasShownCurrent
		if isDoubtful {
			problem = cmp.Or(problem, "they amount to less than 1 A while it reports Charging, as kilowatts do without the unit kW")
			extension.IsMeasurementLowerBound = true
		}
		switch {
		case !current.isKnown, isDoubtful && current.dependsOnPowerUnit:
		case m.load.sampledAt.Before(newest) && slices.Max(current.amps[:]) < 1 && s.hasLoadedOutlet(s.source.GetEncoding()):
			// It adds nothing, and would date the sum.
			extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || s.outlets[id].connector.IsCharging()
		case m.isExpired || newest.Sub(m.load.sampledAt) > maxOutletLag:
			extension.IsMeasurementLowerBound = true
		default:
			for phase := range sums {
				latestSums[phase] += current.amps[phase]
			}
			peakSum += slices.Max(current.amps[:])
			if oldest.IsZero() || m.load.sampledAt.Before(oldest) {
				oldest, sums = m.load.sampledAt, s.addConcurrentAmps(m, current.amps)
			}
			extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || current.isLowerBound
		}
	}
	// The owner reads one sum for each time, so it would ignore a held sample after a partial sum.
	if !oldest.IsZero() && s.findHeldLoadDeadline().IsZero() && s.rotationsDueAt.IsZero() {
		extension.MeasuredAmps, extension.MeasuredAt = new(int32(math.Round(slices.Max(sums[:])))), oldest.UnixMicro()
		s.unsampled.recordMeasurement(extension.MeasuredAt)
		extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || slices.Max(latestSums[:]) >= slices.Max(sums[:])+1
		// A station may divide its limit among its vehicles whatever their phases.
		extension.IsMeasurementLowerBound = extension.IsMeasurementLowerBound || peakSum >= slices.Max(latestSums[:])+maxImbalanceAmps
	}
	if problem != "" {
		extension.Warnings = append(extension.Warnings, fmt.Sprintf("sends no meter samples that can be used to check its limit (%s)", problem))
	}
}

// addConcurrentAmps adds the outlets that have had a sample since that of m.
func (s *Station) addConcurrentAmps(m *meter, amps [topology.PhaseCount]float64) [topology.PhaseCount]float64 {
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

func (s *Station) hasLoadedOutlet(encoding *chargerpb.OcppEncoding) bool {
	return s.countOutlets(func(_ int, o *outlet) bool {
		current := o.meter.load.getAmps(encoding)
		return slices.Max(current.amps[:]) >= 1
	}) > 0
}

func (s *Station) findNewestSample() (newest time.Time) {
	for id := range s.outlets {
		if sampledAt := s.outlets[id].meter.load.sampledAt; sampledAt.After(newest) {
			newest = sampledAt
		}
	}
	return newest
}

// isChargingAt reports whether current should flow through the meter of o, which may be the whole station.
func (s *Station) isChargingAt(o *outlet) bool {
	return o.connector.IsCharging() || o == s.outlets[0] && s.connectors.Count((*connector.Connector).IsCharging) > 0
}

// getUnsampledDuration returns for how long neither the outlet's meter nor the station's has had a
// usable sample in this transaction and on this connection, or 0 if the outlet is not charging.
func (s *Station) getUnsampledDuration(now time.Time, id int) time.Duration {
	o := s.outlets[id]
	if !o.connector.IsCharging() {
		return 0
	}
	instants := []time.Time{s.observedSince, o.connector.Transaction.StartedAt, o.meter.load.sampledAt, s.outlets[0].meter.load.sampledAt}
	return now.Sub(slices.MaxFunc(instants, time.Time.Compare))
}

// fillInheritedDraw reports the highest current of a charging outlet under the profile of an earlier connection.
// It assumes three phases and ignores the inlet, so that it never overstates that current.
func (s *Station) fillInheritedDraw(extension *chargerpb.OcppStatus) {
	for id := 1; id < len(s.outlets); id++ {
		o := s.outlets[id]
		current := o.meter.load.output.getAmps(&chargerpb.OcppEncoding{PhaseCount: topology.PhaseCount})
		if amps := int32(math.Round(slices.Max(current.amps[:]))); o.connector.IsCharging() && amps > extension.InheritedDrawAmps {
			extension.InheritedDrawAmps, extension.InheritedDrawAt = amps, o.meter.load.sampledAt.UnixMicro()
		}
	}
}
