package ocpp

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// At a station that shares its profile, a limit above 0 A can be too low for all vehicles. Some models then charge one at a time, and need
// nothing. Others divide it equally, and so suspend every vehicle or end a transaction.

const (
	// suspensionTimeout is above the time in which a vehicle starts once it has current.
	suspensionTimeout = 15 * time.Second
	// pausedVehicleTimeout replaces it beside a vehicle that has paused, to which a model that charges one at a time offers the limit first.
	pausedVehicleTimeout = 45 * time.Second
	// After raisedMinimumTimeout at 0 A, a lower limit is tried again, because the suspension may have had another cause.
	raisedMinimumTimeout = 2 * time.Minute
	// maxPartErrorAmps covers a part that is rounded down, and a vehicle that stays a little below it.
	maxPartErrorAmps = 1.5
	maxLowLimitCount = 16
	// A transaction that starts minStartDelay after a cut is taken to have its samples under the lower limit.
	minStartDelay = 5 * time.Second
)

// lowLimit is a time in which the limit was above 0 A, but below the minimum for all connectors. end is zero if it has none.
type lowLimit struct {
	start, end time.Time
	// vehicleCount is the number of vehicles for which it suffices.
	vehicleCount int32
}

type sharedLimitState struct {
	// lowLimits is in order of time, and includes those of the accepted profile's later periods.
	lowLimits []lowLimit
	// suspendedSince is the time from which no vehicle has charged under a low limit, or zero.
	suspendedSince time.Time
	// needsMinimumForAll is set from suspensionTimeout later, until fewer than two transactions run.
	needsMinimumForAll bool
	// retryCount is the number of expiries since a vehicle last charged. The first two each quadruple raisedMinimumTimeout.
	retryCount int
	// profileAmps is the first limit of the accepted profile, and loweredAt the time at which it last fell.
	profileAmps int32
	loweredAt   time.Time
	// sufficientAmps is the lowest limit of which samples have shown that each vehicle gets the whole profile, or 0.
	sufficientAmps int32
	// hasRequestedSamples is set once those have been triggered for the present transactions.
	hasRequestedSamples bool
}

func (l *sharedLimitState) recordProfile(now time.Time, written profile.Profile, encoding *chargerpb.OcppEncoding) {
	l.lowLimits = slices.DeleteFunc(l.lowLimits, func(low lowLimit) bool { return low.start.After(now) })
	if written.Periods[0].Amps < l.profileAmps || l.loweredAt.IsZero() {
		l.loweredAt = now
	}
	l.profileAmps = written.Periods[0].Amps
	isShared := encoding.Divisor <= 1 && encoding.MilliwattsPerAmp == 0
	for _, period := range written.Periods {
		start := now.Add(max(written.Start.Add(time.Duration(period.StartSeconds)*time.Second).Sub(now), 0))
		vehicleCount := period.Amps / topology.DefaultMinAmps
		isLow := isShared && vehicleCount > 0 && vehicleCount < encoding.ConnectorCount
		if count := len(l.lowLimits); count > 0 && l.lowLimits[count-1].contains(start, 0) {
			last := &l.lowLimits[count-1]
			if last.end = start; isLow && last.vehicleCount == vehicleCount {
				last.end = time.Time{}
				continue
			}
		}
		if isLow {
			l.lowLimits = append(l.lowLimits, lowLimit{start: start, vehicleCount: vehicleCount})
		}
	}
	l.lowLimits = slices.Delete(l.lowLimits, 0, max(len(l.lowLimits)-maxLowLimitCount, 0))
}

func (l lowLimit) contains(instant time.Time, margin time.Duration) bool {
	return l.start.Sub(instant) <= margin && (l.end.IsZero() || instant.Sub(l.end) < margin)
}

func (l *sharedLimitState) isTooLow(instant time.Time, margin time.Duration, vehicleCount int32) bool {
	return slices.ContainsFunc(l.lowLimits, func(low lowLimit) bool { return low.vehicleCount < vehicleCount && low.contains(instant, margin) })
}

// mayHaveLackedShare reports whether the limit at instant was too low for the vehicles that were plugged in then.
func (s *Session) mayHaveLackedShare(instant time.Time) bool {
	return s.sharedLimit.isTooLow(instant, maxClockOffset, s.station.Count(func(o *connector.Connector) bool { return o.MayHaveHadVehicle(instant) }))
}

// lacksShare reports whether a restart at o would leave a vehicle below its minimum. Lower ids go first.
func (s *Session) lacksShare(now time.Time, o *outlet) bool {
	// A model that divides its limit among paused vehicles too would end each new transaction at once.
	o.hasTriedUnusedShare = o.hasTriedUnusedShare && s.isTooLowWith(now, o, true)
	return o.hasTriedUnusedShare || s.isTooLowWith(now, o, false)
}

func (s *Session) isTooLowWith(now time.Time, restarted *outlet, countsPaused bool) bool {
	return s.sharedLimit.isTooLow(now, 0, s.station.Count(func(o *connector.Connector) bool {
		return o.IsRunning() && (countsPaused || o.GetDemand() != connector.DemandMinimum) || o.ID <= restarted.ID && o.AwaitsResume()
	}))
}

func (s *Session) stepSharedLimit(now time.Time) {
	l, transactionCount := &s.sharedLimit, s.countTransactions()
	l.needsMinimumForAll = l.needsMinimumForAll && transactionCount > 1
	if transactionCount < 2 || s.isCharging() && !s.grants.pauses.IsPaused(now) {
		l.retryCount = 0
	}
	isStateKnown := !s.backlog.exists() // The report that a vehicle charges may wait in it.
	if l.needsMinimumForAll && isStateKnown && s.grants.pauses.IsPaused(now) && s.isDue(now, s.grants.pauses.Start.Add(raisedMinimumTimeout<<min(2*l.retryCount, 4))) {
		l.needsMinimumForAll, s.isStatusDue = false, true
		l.retryCount++
	}
	s.stepSufficientLimit(now, transactionCount)
	isTooLow := l.isTooLow(now, 0, transactionCount) || s.isDividedLimitTooLow(now, transactionCount) && s.station.Count(isSuspended) == transactionCount
	if !isTooLow || s.isCharging() || !s.hasVehicle() || !isStateKnown {
		l.suspendedSince = time.Time{}
		return
	}
	if l.suspendedSince.IsZero() {
		l.suspendedSince = now
	}
	timeout := suspensionTimeout
	if s.station.Count(func(o *connector.Connector) bool { return o.GetDemand() == connector.DemandMinimum }) > 0 {
		timeout = pausedVehicleTimeout
	}
	if !l.needsMinimumForAll && s.isDue(now, l.suspendedSince.Add(timeout)) {
		l.needsMinimumForAll, s.isStatusDue = true, true
	}
}

func isSuspended(o *connector.Connector) bool {
	return o.IsRunning() && (o.State == connector.StateSuspendedByStation || o.State == connector.StateSuspendedByVehicle)
}

// stepSufficientLimit looks for samples which show that a later suspension has another cause than the limit, such as a timer of the station.
func (s *Session) stepSufficientLimit(now time.Time, transactionCount int32) {
	l := &s.sharedLimit
	switch {
	case transactionCount < 2:
		l.sufficientAmps, l.hasRequestedSamples = 0, false
	case s.exceedsSharedProfile():
		l.sufficientAmps = min(cmp.Or(l.sufficientAmps, l.profileAmps), l.profileAmps)
		l.needsMinimumForAll, s.isStatusDue = false, s.isStatusDue || l.needsMinimumForAll
	case !l.hasRequestedSamples && s.station.Count((*connector.Connector).IsCharging) > 1 && s.isDividedLimitTooLow(now, transactionCount):
		l.hasRequestedSamples = true
		s.queueTrigger(codec.ActionMeterValues)
	}
}

// isDividedLimitTooLow reports whether a model that shares the profile of limit_mode per_connector would suspend its vehicles.
func (s *Session) isDividedLimitTooLow(now time.Time, vehicleCount int32) bool {
	encoding := s.grants.encoding
	if vehicleCount < 2 || s.grants.accepted == nil || encoding.Divisor <= 1 || encoding.MilliwattsPerAmp != 0 || encoding.UsesTransactionDefault {
		return false
	}
	limitAmps, sufficientAmps := profile.Forms[s.setup.formIndex].NewProfile(s.grants.accepted).FindAmps(now), s.sharedLimit.sufficientAmps
	servedCount := limitAmps / encoding.Divisor / topology.DefaultMinAmps
	return servedCount > 0 && servedCount < vehicleCount && (sufficientAmps == 0 || limitAmps < sufficientAmps)
}

// exceedsSharedProfile reports whether the vehicles draw more than a model that shares a divided limit would allow.
func (s *Session) exceedsSharedProfile() bool {
	encoding := s.grants.encoding
	if s.grants.accepted == nil || encoding.Divisor <= 1 {
		return false
	}
	halfAmps := float64(s.grants.accepted.LimitAmps/encoding.Divisor) / 2
	return 2*halfAmps >= topology.DefaultMinAmps && s.station.Count(func(o *connector.Connector) bool {
		amps, sampledAt := s.meters.GetLatestAmps(o.ID)
		loweredAt := s.sharedLimit.loweredAt
		isCurrent := sampledAt.Sub(loweredAt) >= suspensionTimeout || o.Transaction.StartedAt.Sub(loweredAt) >= minStartDelay
		return o.IsCharging() && isCurrent && slices.Max(amps[:]) > halfAmps+maxPartErrorAmps
	}) > 1
}

// fillSharedLimit follows FillMeasurement.
func (s *Session) fillSharedLimit(status *chargerpb.Status) {
	if s.sharedLimit.needsMinimumForAll {
		status.Ocpp.MinAmps = s.countTransactions() * topology.DefaultMinAmps * max(s.grants.encoding.GetDivisor(), 1)
	}
	// The owner would otherwise keep the limit at what the other vehicles draw.
	if s.holdsBackVehicle() {
		status.Ocpp.IsMeasurementLowerBound = true
	}
}

// holdsBackVehicle reports whether one of several vehicles gets nothing of a shared limit, or draws just an equal part of it.
func (s *Session) holdsBackVehicle() bool {
	hasSession := func(o *connector.Connector) bool { return o.IsRunning() || o.AwaitsResume() }
	sessionCount := s.station.Count(hasSession)
	if sessionCount < 2 || s.grants.accepted == nil {
		return false
	}
	partAmps := float64(s.grants.accepted.LimitAmps) / float64(sessionCount*max(s.grants.encoding.Divisor, 1))
	return s.station.Count(func(o *connector.Connector) bool {
		amps, _ := s.meters.GetLatestAmps(o.ID)
		isLimited := !o.IsCharging() || math.Abs(slices.Max(amps[:])-partAmps) <= maxPartErrorAmps
		return o.AwaitsResume() || hasSession(o) && o.GetDemand() == connector.DemandMaximum && isLimited
	}) > 0
}
