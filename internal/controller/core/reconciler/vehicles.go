package reconciler

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/controller/core/vehicle"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// assignVehicle gives the charger a history if its settings or its stored record call for one.
// Any other charger gets one with its first measurement, so that it costs nothing until then.
func (r *Reconciler) assignVehicle(now unit.Instant, index int) {
	c, config, usageAmps := &r.chargers[index], &r.layout.Chargers[index], r.authority.GetGoal(index).UsageAmps
	if c.vehicle == nil && (config.MinPause > 0 || config.MinIncreaseInterval > 0 || usageAmps > 0) {
		c.vehicle = vehicle.New(now)
		c.vehicle.UsageAmps = usageAmps
	}
	r.observeVehicle(now, index)
}

// inheritPauses runs once the store's clock is known. That clock may be wrong, so no
// pause lasts longer than a new one would.
func (r *Reconciler) inheritPauses() {
	clock := r.authority.GetClock()
	for index := range r.chargers {
		if v, until := r.chargers[index].vehicle, r.authority.GetGoal(index).PausedUntil; v != nil && until != 0 {
			v.PausedUntil = max(v.PausedUntil, min(clock.GetEarliest(until), clock.ConfirmedAt.Add(r.layout.Chargers[index].MinPause)))
			r.observeVehicle(clock.ConfirmedAt, index)
			r.observeProgress(index)
		}
	}
}

// getVehicleState returns what a successor needs to know of the charger's history.
func (r *Reconciler) getVehicleState(now unit.Instant, index int) authority.VehicleState {
	v, clock := r.chargers[index].vehicle, r.authority.GetClock()
	if v == nil {
		return authority.VehicleState{}
	}
	state := authority.VehicleState{PausedUntil: r.authority.GetGoal(index).PausedUntil, UsageAmps: v.UsageAmps}
	// The estimate varies with each confirmation, which is no reason for a write.
	if until := clock.GetStoreTime(v.PausedUntil); clock.IsKnown() && now < v.PausedUntil && until.Sub(state.PausedUntil).Abs() > time.Second/10 {
		state.PausedUntil = until
	}
	return state
}

// recordGrant follows a grant that has changed the charger's limit from previousAmps.
func (r *Reconciler) recordGrant(now unit.Instant, index int, previousAmps unit.Amps) {
	c := &r.chargers[index]
	c.vehicle.RecordGrant(now, &r.layout.Chargers[index], c.progress.Demand, previousAmps, c.progress.GrantedAmps)
	// The restraint applies from the next Step, since this one is serving its lists.
	c.restraintDeadline, r.scanAt = now, min(r.scanAt, now)
}

// observeVehicle updates the charger's restraint. observeProgress must follow.
func (r *Reconciler) observeVehicle(now unit.Instant, index int) {
	c := &r.chargers[index]
	if c.vehicle == nil {
		return
	}
	c.vehicle.RecordLimit(now, &r.layout.Chargers[index], c.progress.Demand, r.getLimitInForce(index), r.authority.GetExposure(index))
	c.restraint, c.restraintDeadline = c.vehicle.GetRestraint(now), c.vehicle.GetDeadline(now)
}

// readMeasurement acts on the metered current in a Status, if it has a new one.
func (r *Reconciler) readMeasurement(now unit.Instant, index int, status *chargerpb.Status) {
	c := &r.chargers[index]
	amps, sampleClock := status.MeasuredAmps, status.Clock
	if status.Ocpp != nil {
		amps, sampleClock = status.Ocpp.MeasuredAmps, status.Ocpp.MeasuredAt
	}
	if amps == nil || sampleClock == c.sampleClock || !r.authority.IsFenced(index) {
		return
	}
	if c.vehicle == nil {
		c.vehicle = vehicle.New(now)
		r.observeVehicle(now, index)
	}
	c.sampleClock, c.measuredAmps = sampleClock, new(max(*amps, 0))
	m := vehicle.Measurement{
		Amps:      unit.Amps(*c.measuredAmps),
		SampledAt: now.Add(-time.Duration(max(status.Clock-sampleClock, 0)) * time.Microsecond),
		LimitAmps: unit.Amps(status.LimitAmps),
	}
	if c.vehicle.IsOverdrawing(now, m) {
		r.authority.RecordOverdraw(now, index)
	}
	if status.Ocpp.GetIsMeasurementLowerBound() {
		m.Amps = max(m.Amps, m.LimitAmps) // The vehicle may use all of its limit.
	}
	c.vehicle.RecordUsage(m, c.progress.Demand.GetLowerAmps(r.layout.Chargers[index].MinAmps))
	r.observeVehicle(now, index)
}

func (r *Reconciler) getRestraint(now unit.Instant, index int) vehicle.Restraint {
	if v := r.chargers[index].vehicle; v != nil {
		return v.GetRestraint(now)
	}
	return vehicle.Restraint{}
}

func (r *Reconciler) describeCharger(index int) delivery.Description {
	description := r.chargers[index].machine.Describe()
	if r.authority.IsOverdrawing(index) && !description.ExplainsOverdraw {
		description.Fault = "draws more than its limit"
		description.UncontrolledReason = "its meter has shown that, and no admin has reset it since"
	}
	return description
}
