package delivery

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// sampleTimeout is above twice the usual sample interval of a minute.
	sampleTimeout = 150 * time.Second
	// maxStatusGap is the gateway's idle timeout. A longer gap is a pause of the gateway, which has read no sample meanwhile.
	maxStatusGap = time.Minute
	// idleSampleLifetime is how long the sample of a charger without a transaction is reported.
	idleSampleLifetime = time.Minute
)

// ocppSamples follows the samples of an OCPP charger across its connections. Its times are by the gateways' clocks.
type ocppSamples struct {
	// startedAt is when the owner got the charger.
	startedAt unit.Instant
	// settledClock is when the vehicle has followed the last cut that a predecessor may have made.
	settledClock int64
	// previousConnectionClock is that of the latest Status of the connection that the owner used before this one.
	previousConnectionClock int64
	// These are from the latest sample.
	clock int64
	amps  int32
	// unsampledDuration is how long the charger has charged since.
	unsampledDuration time.Duration
	// limitsBeforeCuts has the limit before each cut that a Status has accepted, in descending order.
	limitsBeforeCuts []earlierLimit
	// raisedClock is that of the latest Status with an increase since, or 0. unraisedAmps is the lowest limit before any of those.
	raisedClock  int64
	unraisedAmps unit.Amps
}

// recordLimit follows each Status. previous may be nil.
func (s *ocppSamples) recordLimit(previous, status *chargerpb.Status) {
	if previous == nil || status.LimitAmps <= previous.LimitAmps {
		return
	}
	if previousAmps := unit.Amps(previous.LimitAmps); s.raisedClock == 0 || previousAmps < s.unraisedAmps {
		s.unraisedAmps = previousAmps
	}
	s.raisedClock = status.Clock
}

// takeSampledLimit returns the lowest limit that may have been in force at the latest sample. The sample may
// have waited in the charger's queue, or its Status in the gateway, until an increase was accepted.
func (s *ocppSamples) takeSampledLimit(limitAmps unit.Amps) unit.Amps {
	if s.clock < s.raisedClock {
		limitAmps = min(limitAmps, s.unraisedAmps)
	}
	s.raisedClock = 0
	return limitAmps
}

// readSample follows the acceptance of o.status. previous is the Status before it on its connection, or nil.
func (o *ocpp) readSample(now unit.Instant, previous *chargerpb.Status) Observation {
	s, status, reported := &o.samples, o.status, o.status.Ocpp
	s.recordLimit(previous, status)
	if status.LimitAmps < previous.GetLimitAmps() {
		added := earlierLimit{unit.Amps(previous.GetLimitAmps()), status.Clock + o.getConfig().Settle.Microseconds()}
		s.limitsBeforeCuts = append(slices.DeleteFunc(s.limitsBeforeCuts, func(limit earlierLimit) bool { return limit.amps <= added.amps }), added)
	}
	isNewGrant := previous == nil || status.Epoch != previous.Epoch || status.Sequence != previous.Sequence
	if isNewGrant && (s.settledClock == 0 || !o.isOwn(status.Epoch) && !o.isOwn(o.accepted.GetEpoch())) {
		s.settledClock = max(s.settledClock, status.Clock+o.getConfig().Settle.Microseconds())
	}
	age := time.Duration(status.Clock-reported.MeasuredAt) * time.Microsecond
	// Samples end with the transaction, so the last one would be reported for ever.
	isOutdated := reported.Activity != chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING && age > idleSampleLifetime
	if !reported.IsCharging && (reported.MeasuredAmps == nil || isOutdated) {
		o.MeasuredAmps = nil
	}
	// The boot id is the time of the connection.
	isOverdue := status.Clock-max(reported.MeasuredAt, int64(status.BootId)) > sampleTimeout.Microseconds()
	observation := Observation{NeedsService: true, LacksSamples: reported.Handover.GetHasBacklog() || isOverdue}
	// The connectors of a station report their samples of one second in turn, so its sum can still rise.
	observation.HasSample = reported.MeasuredAmps != nil && (reported.MeasuredAt != s.clock || *reported.MeasuredAmps > s.amps)
	// A Status of an abandoned connection may arrive long after a later one, so now does not date its sample.
	if status.Clock+wire.GatewayClockError.Microseconds() < s.previousConnectionClock && !o.hasAcceptedLatest() {
		observation.HasSample = false
	}
	if o.checkSampleInterval(previous); !observation.HasSample {
		return observation
	}
	s.clock, s.amps = reported.MeasuredAt, max(*reported.MeasuredAmps, 0)
	amps, limitAmps := o.recordSample(s.amps), unit.Amps(status.LimitAmps)
	observation.Sample = Sample{Amps: amps, HighestAmps: amps, LimitAmps: s.takeSampledLimit(limitAmps), FollowedAmps: limitAmps, SampledAt: now.Add(-max(age, 0)), IsDated: true}
	// The Status may have been delayed for long, so only the gateway's clock shows that the sample is from after that cut.
	if observation.Sample.TakenAfter = observation.Sample.SampledAt; s.clock <= s.settledClock {
		observation.Sample.TakenAfter = min(observation.Sample.SampledAt, s.startedAt)
	}
	// After such a delay, the ledger may also have released the limit from before an own cut.
	if index := slices.IndexFunc(s.limitsBeforeCuts, func(limit earlierLimit) bool { return s.clock <= limit.untilClock }); index >= 0 {
		observation.Sample.FollowedAmps = max(limitAmps, s.limitsBeforeCuts[index].amps)
	}
	// One connector may draw all of the measured current, which is rounded, and gets only its part of the limit.
	if divisor := unit.Amps(o.encoding.Divisor); divisor > 1 {
		observation.Sample.HighestAmps = (amps+1)*divisor - 1
	}
	if reported.IsMeasurementLowerBound {
		observation.Sample.HighestAmps = max(observation.Sample.HighestAmps, limitAmps)
	}
	return observation
}

// checkSampleInterval withdraws the trust of a charger that charges without samples, because nothing would show that
// it ignores its limits. Two samples within sampleTimeout restore it. A backlog in the charger delays its samples too.
func (o *ocpp) checkSampleInterval(previous *chargerpb.Status) {
	s, reported, lacksSamples := &o.samples, o.status.Ocpp, o.deviceState.LacksSamples
	switch {
	case reported.MeasuredAmps != nil && reported.MeasuredAt > s.clock:
		s.unsampledDuration, lacksSamples = 0, lacksSamples && reported.MeasuredAt-s.clock > sampleTimeout.Microseconds()
	case reported.IsCharging && previous.GetOcpp().GetIsCharging() && !reported.Handover.GetHasBacklog():
		s.unsampledDuration += min(time.Duration(o.status.Clock-previous.Clock)*time.Microsecond, maxStatusGap)
		lacksSamples = lacksSamples || s.unsampledDuration > sampleTimeout
	}
	if lacksSamples != o.deviceState.LacksSamples {
		o.deviceState.LacksSamples = lacksSamples
		o.storeDeviceState()
	}
}
