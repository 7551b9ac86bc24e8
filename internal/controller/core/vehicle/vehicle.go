// Package vehicle lowers a charger's demand for what real vehicles and chargers need: a
// pause lasts, increases are spaced, and current that is not drawn goes to others. The
// allocation itself stays a function of rules and demands, so the verifier can repeat it.
package vehicle

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// Vehicle is the recent history of one charger.
type Vehicle struct {
	// PausedUntil is when a paused vehicle may start again. It outlasts an unplugging,
	// which may be a connector that bounces.
	PausedUntil unit.Instant
	// UsageAmps, unless it is 0, bounds a vehicle that keeps drawing far less than its limit.
	UsageAmps unit.Amps
	// DrawsNothing is set for a vehicle that has drawn none of a limit that sufficed, until it draws or its energy changes.
	DrawsNothing bool
	// Until PacedUntil, the limit does not rise above GrantedAmps again. A step or an expiry lowers that too.
	PacedUntil  unit.Instant
	GrantedAmps unit.Amps
	// reportedAmps is the limit of the latest RecordReport.
	reportedAmps unit.Amps
	// hasUnreportedIncrease is set from the grant of an increase until all grants are answered.
	hasUnreportedIncrease bool
	// mayHaveLostIncrease is the same, except that the report of a higher limit clears it too.
	mayHaveLostIncrease bool
	// IsRunning is set while the limit in force suffices for a plugged vehicle.
	IsRunning bool

	// isStopGranted is set from a grant of 0 A until all grants are answered.
	isStopGranted bool
	// isWithdrawing is set until an idle charger has answered a grant of 0 A. A vehicle that
	// arrives meanwhile has not really started, so neither a pause nor an increase interval delays it.
	isWithdrawing bool
	// sufficientAmps is 0 unless the latest measurement was so far below the limit that the vehicle needs no more than this.
	sufficientAmps unit.Amps
	usage          usageWindow
	idle           idleWindow
	overdraw       overdrawDetector
}

// New returns the history of a charger that has none. An earlier owner may just have lowered it.
func New(now unit.Instant) *Vehicle {
	return &Vehicle{PausedUntil: unit.DistantPast, PacedUntil: unit.DistantPast, overdraw: overdrawDetector{loweredAt: now}}
}

// RecordGrant follows a grant of amps. previousAmps is what steps and an expiry have left of the one before.
// A pause starts here already, because a restart could otherwise overtake the stop's acknowledgement.
func (v *Vehicle) RecordGrant(now unit.Instant, config *layout.Charger, demand allocator.Demand, previousAmps, amps unit.Amps, isIncrease bool) {
	if isIncrease {
		v.PacedUntil, v.hasUnreportedIncrease = now.Add(config.MinIncreaseInterval), true
		v.reportedAmps, v.mayHaveLostIncrease = min(v.reportedAmps, previousAmps), true
	}
	if amps == 0 && demand.MaxAmps > 0 && previousAmps >= max(demand.MinAmps, 1) && !v.isWithdrawing {
		v.PausedUntil = now.Add(config.MinPause)
	}
	v.isWithdrawing = v.isWithdrawing || amps == 0 && demand.MaxAmps == 0
	v.GrantedAmps, v.isStopGranted = amps, v.isStopGranted || amps == 0
}

// AssumeIncrease is for an increase to amps that a predecessor may have granted. Its interval starts again with the first report.
func (v *Vehicle) AssumeIncrease(now unit.Instant, config *layout.Charger, amps unit.Amps) {
	v.PacedUntil, v.GrantedAmps, v.hasUnreportedIncrease = now.Add(config.MinIncreaseInterval), amps, true
}

// HasUnreportedIncrease reports whether the interval may still start again with a report.
func (v *Vehicle) HasUnreportedIncrease() bool {
	return v.hasUnreportedIncrease
}

// RecordReport follows a Status with limitAmps in force. The interval of an increase starts again
// with its report, because an outage may have delayed the grant. It ends if the charger has withheld that increase.
func (v *Vehicle) RecordReport(now unit.Instant, config *layout.Charger, limitAmps unit.Amps, isAwaiting, isWithheld bool) {
	if v.hasUnreportedIncrease && limitAmps > v.reportedAmps {
		v.PacedUntil, v.mayHaveLostIncrease = now.Add(config.MinIncreaseInterval), false
	}
	if isWithheld && v.mayHaveLostIncrease {
		v.PacedUntil = unit.DistantPast
	}
	v.mayHaveLostIncrease = v.mayHaveLostIncrease && isAwaiting
	v.reportedAmps, v.hasUnreportedIncrease = limitAmps, v.hasUnreportedIncrease && isAwaiting
}

// RecordLostGrants follows the finding that a connected charger answers nothing. A later limit of 0 A is then no late report of a granted stop.
func (v *Vehicle) RecordLostGrants() {
	v.isStopGranted = false
}

// RecordLimit follows the limit in force, which an expiry, a step or a reboot also lowers.
func (v *Vehicle) RecordLimit(now unit.Instant, config *layout.Charger, demand allocator.Demand, limitAmps, exposureAmps unit.Amps, isAwaiting bool) {
	isPlugged := demand.MaxAmps > 0
	// A charger that takes longer than the pause to apply a limit reports its stop after the restart was granted.
	if v.IsRunning && isPlugged && limitAmps == 0 && (!v.isStopGranted || v.GrantedAmps == 0) {
		v.PausedUntil = now.Add(config.MinPause)
	}
	if v.isWithdrawing && isPlugged {
		v.PacedUntil, v.hasUnreportedIncrease = unit.DistantPast, false
	}
	v.isStopGranted = v.isStopGranted && isAwaiting
	v.isWithdrawing = v.isWithdrawing && isAwaiting
	if v.IsRunning = isPlugged && limitAmps >= max(demand.MinAmps, 1) && !v.isWithdrawing; !isPlugged {
		v.ClearUsage()
	}
	if !isPlugged || demand.EnergyWh != v.idle.energyWh {
		v.DrawsNothing, v.idle = false, idleWindow{energyWh: demand.EnergyWh}
	}
	v.idle.isOpen = v.idle.isOpen && v.IsRunning
	// A vehicle at 0 A could never show that it needs more, so this bound follows a minimum that has risen.
	if v.UsageAmps > 0 {
		v.UsageAmps = max(v.UsageAmps, demand.GetLowerAmps(config.MinAmps))
	}
	v.overdraw.recordExposure(now, exposureAmps)
}

// DemandLimit is what lowers a demand.
type DemandLimit struct {
	// Kind is a wire.Constraint's, or empty if the demand is not lowered.
	Kind string
	Amps unit.Amps
	// Remaining is 0 for one that does not end by itself.
	Remaining time.Duration
	// IsLast is Vehicle.DrawsNothing, which makes the demand doubtful.
	IsLast bool
}

// GetDemandLimit returns the lowest bound on the charger's target at now.
func (v *Vehicle) GetDemandLimit(now unit.Instant) DemandLimit {
	switch {
	case now < v.PausedUntil:
		return DemandLimit{"min_pause", 0, v.PausedUntil.Sub(now), v.DrawsNothing}
	case now < v.PacedUntil && (v.UsageAmps == 0 || v.GrantedAmps < v.UsageAmps):
		return DemandLimit{"increase_interval", v.GrantedAmps, v.PacedUntil.Sub(now), v.DrawsNothing}
	case v.UsageAmps > 0:
		return DemandLimit{Kind: "usage", Amps: v.UsageAmps, IsLast: v.DrawsNothing}
	}
	return DemandLimit{IsLast: v.DrawsNothing}
}

// GetDeadline returns when GetDemandLimit next changes by itself.
func (v *Vehicle) GetDeadline(now unit.Instant) unit.Instant {
	switch {
	case now < v.PausedUntil:
		return v.PausedUntil
	case now < v.PacedUntil:
		return v.PacedUntil
	}
	return unit.DistantFuture
}

// Apply returns the demand by which the charger is allocated.
func (l DemandLimit) Apply(config *layout.Charger, demand allocator.Demand) allocator.Demand {
	neededAmps := demand.GetLowerAmps(config.MinAmps)
	if demand.MaxAmps == 0 {
		neededAmps = config.FallbackAmps
	}
	demand.IsDoubtful = demand.IsDoubtful || l.IsLast
	switch {
	case l.Kind == "":
	case l.Amps < neededAmps || l.Amps == 0 && demand.MaxAmps > 0:
		// It is neither admitted nor idle, so it gets no standby current either.
		demand.MinAmps, demand.MaxAmps = unit.Unlimited, max(demand.MaxAmps, 1)
	default:
		if l.Remaining > 0 {
			demand.UnpacedAmps = demand.MaxAmps
		}
		demand.MaxAmps = min(demand.MaxAmps, l.Amps)
	}
	return demand
}
