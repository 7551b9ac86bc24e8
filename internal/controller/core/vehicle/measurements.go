package vehicle

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// usageDuration outlasts the ramp of a vehicle that has just started or been raised.
	usageDuration = time.Minute
	// usageMarginAmps is left above the draw, so that a vehicle can show that it wants more.
	usageMarginAmps = 3
	// minUnusedAmps is the least gain that is worth a grant.
	minUnusedAmps = 3

	// confirmationDelay separates two readings that together prove an overdraw.
	confirmationDelay = 3 * time.Second
	// quietDuration is the time after a decrease from which one reading proves it. It
	// allows for a timestamp from a clock that is ahead.
	quietDuration = 10 * time.Second
)

// Measurement is a meter's reading on the charger's most loaded phase.
type Measurement struct {
	Amps      unit.Amps
	SampledAt unit.Instant
	// LimitAmps is the limit that the charger had in force then, as far as it is known.
	LimitAmps unit.Amps
}

// usageWindow covers consecutive readings that are all far below the limit.
type usageWindow struct {
	isOpen   bool
	since    unit.Instant
	peakAmps unit.Amps
}

// idleWindow covers consecutive readings without a draw, at the session energy energyWh.
type idleWindow struct {
	isOpen   bool
	since    unit.Instant
	energyWh int64
}

// recordIdleness sets DrawsNothing. A pause keeps it, because the vehicle would otherwise displace the others again.
func (v *Vehicle) recordIdleness(m Measurement) {
	switch {
	case m.ShowsDraw():
		v.DrawsNothing, v.idle.isOpen = false, false
	case !v.IsRunning || m.LimitAmps == 0:
		v.idle.isOpen = false
	case !v.idle.isOpen:
		v.idle.isOpen, v.idle.since = true, m.SampledAt
	case m.SampledAt.Sub(v.idle.since) >= usageDuration:
		v.DrawsNothing = true
	}
}

// RecordOutage follows the finding that the charger is unreachable. Two samples around an outage show nothing of the time between.
func (v *Vehicle) RecordOutage() {
	v.idle.isOpen, v.usage = false, usageWindow{}
}

// ClearUsage lifts UsageAmps, and forgets the readings so far.
func (v *Vehicle) ClearUsage() {
	v.UsageAmps, v.usage, v.sufficientAmps = 0, usageWindow{}, 0
}

// RecordUsage sets or lifts UsageAmps. lowerAmps is the least limit at which the vehicle charges.
func (v *Vehicle) RecordUsage(m Measurement, lowerAmps unit.Amps) {
	if v.recordIdleness(m); v.UsageAmps > 0 && m.Amps >= v.UsageAmps-1 {
		v.UsageAmps = 0
	}
	getSufficientAmps := func(drawAmps unit.Amps) unit.Amps { return max(drawAmps+usageMarginAmps, lowerAmps) }
	if v.sufficientAmps = getSufficientAmps(m.Amps); !v.IsRunning || v.sufficientAmps > m.LimitAmps {
		v.sufficientAmps = 0
	}
	if !v.IsRunning || getSufficientAmps(m.Amps)+minUnusedAmps > m.LimitAmps {
		v.usage = usageWindow{}
		return
	}
	if !v.usage.isOpen {
		v.usage = usageWindow{isOpen: true, since: m.SampledAt}
	}
	if v.usage.peakAmps = max(v.usage.peakAmps, m.Amps); m.SampledAt.Sub(v.usage.since) >= usageDuration {
		v.UsageAmps, v.usage = getSufficientAmps(v.usage.peakAmps), usageWindow{}
	}
}

// GetNeededAmps returns the part of demandAmps that the vehicle would draw, as far as its measurements show.
func (v *Vehicle) GetNeededAmps(demandAmps unit.Amps) unit.Amps {
	return min(demandAmps, cmp.Or(v.sufficientAmps, demandAmps), cmp.Or(v.UsageAmps, demandAmps))
}

// overdrawDetector avoids blaming a charger for a reading from before its latest decrease.
type overdrawDetector struct {
	exposureAmps unit.Amps
	loweredAt    unit.Instant
	// While isSuspected, highestAmps is the highest exposure since suspectedAt.
	isSuspected bool
	suspectedAt unit.Instant
	highestAmps unit.Amps
}

func (d *overdrawDetector) recordExposure(now unit.Instant, amps unit.Amps) {
	if amps < d.exposureAmps {
		d.loweredAt = now
	}
	d.exposureAmps, d.highestAmps = amps, max(d.highestAmps, amps)
}

// exceeds allows for the meter's error and for the tolerance of the pilot signal.
func exceeds(measuredAmps, limitAmps unit.Amps) bool {
	return measuredAmps > limitAmps+max(1, limitAmps/10)
}

// Exceeds reports whether the measurement is above limitAmps by more than its error.
func (m Measurement) Exceeds(limitAmps unit.Amps) bool {
	return exceeds(m.Amps, limitAmps)
}

// ShowsDraw reports whether the measurement would be an overdraw of a limit of 0 A.
func (m Measurement) ShowsDraw() bool {
	return exceeds(m.Amps, 0)
}

// IsOverdrawing reports whether the reading proves that the vehicle draws more than its
// exposure, which includes the time to settle.
func (v *Vehicle) IsOverdrawing(now unit.Instant, m Measurement) bool {
	d := &v.overdraw
	switch {
	case !exceeds(m.Amps, max(d.exposureAmps, m.LimitAmps)):
		d.isSuspected = false
	case m.SampledAt.Sub(d.loweredAt) >= quietDuration:
		return true
	case !d.isSuspected || !exceeds(m.Amps, d.highestAmps):
		d.isSuspected, d.suspectedAt, d.highestAmps = true, now, d.exposureAmps
	default:
		return m.SampledAt.Sub(d.suspectedAt) >= confirmationDelay
	}
	return false
}
