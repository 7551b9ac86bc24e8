package metering

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
)

// A clock-aligned sample may be the mean of an interval that began before a cut. So one that exceeds
// the limit waits for a triggered sample, and counts only if none that is as exact arrives.

// heldLoad is such a sample.
type heldLoad struct {
	load              load
	timestamp         codec.Text
	receivedAt, dueAt time.Time
	// isWithinLimit is set if it waits only because another outlet's sample is held.
	isWithinLimit bool
	// isExplained is set if it may be the mean of a transaction that has ended, for which many models trigger no sample, or has fallen after a cut.
	isExplained bool
}

// usualSettleTime is the time after a cut that the next mean may still include.
const usualSettleTime = topology.DefaultOCPPSettleSeconds * time.Second

// recordMean reports whether the clock-aligned sample of amps is below the previous one, and its interval may include a higher limit.
// A charger that ignores a cut keeps its current, so its overdraw counts at once.
func (s *Station) recordMean(now time.Time, o *outlet, amps float64) (followsCut bool) {
	followsCut = amps <= o.previousMeanAmps-1 && s.loweredAt.After(o.previousMeanAt.Add(-usualSettleTime))
	o.hasChargedSinceMean, o.previousMeanAmps, o.previousMeanAt = false, amps, now
	return followsCut
}

// holdAlignedLoad moves the load of values into the outlet's heldLoad, or lets it replace that.
func (s *Station) holdAlignedLoad(now time.Time, o *outlet, values *Values) {
	encoding, m := s.source.GetEncoding(), &o.meter
	if encoding == nil || values.load == (load{}) {
		return
	}
	if sampledAt := values.load.sampledAt; sampledAt.IsZero() || now.Sub(s.source.ConvertTimestamp(now, sampledAt)).Abs() > MaxSampleAge {
		return
	}
	current, followsEnd := values.load.getAmps(encoding), o.hasChargedSinceMean && !s.isTransactionRunningAt(o)
	followsCut := !values.isInstantaneous && s.recordMean(now, o, slices.Max(current.amps[:]))
	switch {
	case !current.isKnown:
	case values.isInstantaneous:
		// Some meters report 0 for what they do not measure.
		isPlausible := slices.Max(current.amps[:]) >= 1 || !s.isChargingAt(o)
		isAsExact := func(other *heldLoad) bool {
			return other == nil || isPlausible && (!current.isLowerBound || other.load.getAmps(encoding).isLowerBound)
		}
		if isAsExact(m.heldLoad) && isAsExact(s.outlets[0].meter.heldLoad) {
			if m.heldLoad != nil {
				s.discardHeldLoadsWithinLimit()
			}
			m.heldLoad = nil
		} else {
			values.load = load{} // The owner would take it for a refutation of the held one.
		}
	case s.exceedsLimit(now, o, current):
		if m.heldLoad == nil {
			m.heldLoad = &heldLoad{dueAt: cmp.Or(s.findHeldLoadDeadline(), now.Add(connector.NextReportTimeout))}
			s.needsSample = true
		}
		*m.heldLoad = heldLoad{load: values.load, timestamp: values.loadTimestamp, receivedAt: now, dueAt: m.heldLoad.dueAt, isExplained: followsEnd || followsCut}
		values.load = load{}
	case slices.Max(current.amps[:]) >= 1 && followsEnd:
		m.heldLoad, values.load = nil, load{} // It would be added to the later sample of another outlet.
	case slices.Max(current.amps[:]) >= 1 && m.heldLoad == nil && !s.findHeldLoadDeadline().IsZero():
		// This mean would be added to the other outlet's triggered sample of the same second.
		m.heldLoad = &heldLoad{load: values.load, timestamp: values.loadTimestamp, receivedAt: now, dueAt: s.findHeldLoadDeadline(), isWithinLimit: true}
		values.load = load{}
	default:
		m.heldLoad = nil
	}
}

// exceedsLimit adds the latest samples of the other outlets, including held ones, to current, which is that of sampled.
func (s *Station) exceedsLimit(now time.Time, sampled *outlet, current phaseAmps) bool {
	if slices.Max(current.amps[:]) < 1 {
		return false
	}
	for id := 1; id < len(s.outlets) && sampled != s.outlets[0]; id++ {
		if other := s.outlets[id]; other != sampled {
			latest := &other.meter.load
			if held := other.meter.heldLoad; held != nil {
				latest = &held.load
			}
			for phase, amps := range latest.getAmps(s.source.GetEncoding()).amps {
				current.amps[phase] += amps
			}
		}
	}
	return !s.source.HasAcceptedGrant() || slices.Max(current.amps[:]) > float64(s.source.FindAcceptedAmps(now))+1
}

// stepHeldLoads applies the samples that nothing has replaced, and reports whether there were any.
func (s *Station) stepHeldLoads(now time.Time, deadlines *timer.Timer) (hasChanged bool) {
	for id := range s.outlets {
		o := s.outlets[id]
		o.hasChargedSinceMean = o.hasChargedSinceMean || s.isChargingAt(o) && s.isTransactionRunningAt(o)
		if held := o.meter.heldLoad; held != nil && deadlines.IsDue(now, held.dueAt) {
			o.meter.heldLoad, hasChanged = nil, true
			if !held.isExplained {
				s.applyMeterValues(held.receivedAt, o, &Values{samples: samples{load: held.load}, loadTimestamp: held.timestamp})
			}
		}
	}
	return hasChanged
}

// isTransactionRunningAt reports whether a transaction runs at o, which may be the whole station.
func (s *Station) isTransactionRunningAt(o *outlet) bool {
	return o.connector.IsRunning() || o == s.outlets[0] && s.connectors.Count((*connector.Connector).IsRunning) > 0
}

// discardHeldLoadsWithinLimit follows the replacement of a held sample, because the other means of its interval are outdated too.
func (s *Station) discardHeldLoadsWithinLimit() {
	for id := range s.outlets {
		if m := &s.outlets[id].meter; m.heldLoad != nil && m.heldLoad.isWithinLimit {
			m.heldLoad = nil
		}
	}
}

// RecordTriggerRefusal follows the refusal of a trigger, after which no better sample will come.
func (s *Station) RecordTriggerRefusal(now time.Time) {
	for id := range s.outlets {
		if held := s.outlets[id].meter.heldLoad; held != nil {
			held.dueAt = now
		}
	}
}

// findHeldLoadDeadline returns the dueAt that all held samples share, or zero.
func (s *Station) findHeldLoadDeadline() time.Time {
	for id := range s.outlets {
		if held := s.outlets[id].meter.heldLoad; held != nil {
			return held.dueAt
		}
	}
	return time.Time{}
}
