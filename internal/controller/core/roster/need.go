package roster

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

const (
	// A vehicle that stops by itself with fullPercent of its declared need is taken to be full.
	// From plausiblePercent on, its need may have been declared too high, or it may have failed.
	fullPercent      = 90
	plausiblePercent = 60
	// From excessPercent of its declared need on, a vehicle is served last. That is far more than declarations err.
	excessPercent = 135
	// ownLimitPercent is the lowest state of charge at which vehicles are commonly set to stop.
	ownLimitPercent = 80
)

// fullness says whether a vehicle has had enough.
type fullness int

const (
	notFull fullness = iota
	possiblyFull
	full
)

// getFullness is the only test for StateReady.
func (s *stay) getFullness() fullness {
	percent, hasEnded := s.getReportedPercent(), s.hasStopped || s.hasLeft || s.isFaulted && s.isPlugged
	isPercentCurrent := percent > 0 && s.deliveredWh-s.chargeSampleWh <= planning.MinEnergyWh
	switch neededWh := s.getNeededWh(); {
	case s.hasReachedTarget(), s.hasDelivered(100), s.hasChargeTarget() && percent >= s.targetPercent-1:
		return full
	case hasEnded && (percent >= 99 || neededWh > 0 && neededWh-s.deliveredWh <= s.getToleranceWh()):
		return full
	case isPercentCurrent && percent < cmp.Or(s.targetPercent, ownLimitPercent)-1, s.hasChargeTarget() && s.declaredWh == 0:
		return notFull
	case s.hasStopped:
		return s.getStoppedFullness(isPercentCurrent)
	case s.hasLeft && s.hasDelivered(fullPercent) && s.lacksConnectors: // Such firmware reports a full vehicle as unplugged.
		return full
	case s.hasLeft && s.hasDelivered(fullPercent) && s.isUnobserved:
		return possiblyFull
	}
	return notFull
}

// getStoppedFullness is for a vehicle that has stopped below its need. With hasHighCharge, it reports a state of charge at which it may have been set to stop.
func (s *stay) getStoppedFullness(hasHighCharge bool) fullness {
	hasEndedCharging := s.hasDrawnUntilStop && (s.wasSuspended || hasHighCharge)
	// A default is no statement about one vehicle's need.
	hasOwnNeed := s.declaredWh > 0 && (s.departure != nil || s.ownNeedWh > 0)
	switch {
	case hasEndedCharging && (s.hasDelivered(fullPercent) || !hasOwnNeed && s.deliveredWh >= planning.MinEnergyWh):
		return full
	case s.hasDelivered(plausiblePercent), !hasOwnNeed && (s.hasDrawnUntilStop || hasHighCharge || s.deliveredWh >= planning.MinEnergyWh):
		return possiblyFull
	}
	return notFull
}

// getToleranceWh returns the shortfall that is within the error of a forecast.
func (s *stay) getToleranceWh() int64 {
	return cmp.Or(s.batteryWh/100, s.getNeededWh()/50)
}

// getReportedPercent returns the state of charge, or 0 if it is unknown. Some firmware reports 100% until the vehicle has sent its own.
func (s *stay) getReportedPercent() int32 {
	if s.chargePercent == nil || *s.chargePercent == 100 && s.isEarlyCharge && !s.hasStopped {
		return 0
	}
	return max(*s.chargePercent, 1)
}

// getChargePercent adds the energy since the report, less 10% for losses, since some vehicles report only at the start. It is 0 if unknown.
func (s *stay) getChargePercent() int32 {
	percent := s.getReportedPercent()
	if percent > 0 && s.batteryWh > 0 && percent < s.targetPercent { // Only a report can show that the target is reached.
		return int32(min(int64(percent)+90*(s.deliveredWh-s.chargeSampleWh)/s.batteryWh, int64(s.targetPercent-1)))
	}
	return percent
}

func (s *stay) hasChargeTarget() bool {
	return s.getReportedPercent() > 0 && s.targetPercent > 0
}

// getNeededWh returns the need of the whole stay, or 0 if that is unknown.
func (s *stay) getNeededWh() int64 {
	if s.declaredWh == 0 && s.hasChargeTarget() && s.batteryWh > 0 {
		return s.deliveredWh + s.batteryWh*int64(max(s.targetPercent-s.getChargePercent(), 0))/100
	}
	return s.declaredWh
}

func (s *stay) hasDelivered(percent int64) bool {
	return s.declaredWh > 0 && 100*s.deliveredWh >= percent*s.declaredWh
}

func (s *stay) hasReachedTarget() bool {
	return s.getReportedPercent() >= cmp.Or(s.targetPercent, 100)
}

// isSatisfied reports whether the vehicle is served last, because it certainly has enough.
func (s *stay) isSatisfied() bool {
	return s.hasReachedTarget() || s.hasDelivered(excessPercent) && !s.hasChargeTarget() || s.hasStopped && s.hasDelivered(fullPercent) && s.getFullness() == full
}
