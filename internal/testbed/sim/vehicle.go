package sim

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// batteryInterval is how often a battery from the control API is charged.
const batteryInterval = time.Second

// vehicle adds an identity and a battery to a demand. The zero value has neither.
type vehicle struct {
	id string
	// capacityWh is 0 without a battery, and arrivalWh its charge at the start of the session.
	capacityWh, arrivalWh int64
	// departureAt is zero unless the vehicle tells it, together with the energy that fills its battery.
	departureAt time.Time
	// speedup multiplies the energy. It is 0 if churn or the control API sets that.
	speedup float64
	// chargedAt is the time up to which the energy is counted, and remainderWh what rounding has left of it.
	chargedAt   time.Time
	remainderWh float64
}

func (v *vehicle) getMissingWh() int64 {
	return v.capacityWh - v.arrivalWh
}

func (v *vehicle) isFull(energyWh int64) bool {
	return v.capacityWh > 0 && energyWh >= v.getMissingWh()
}

// getPercent returns 0 without a battery.
func (v *vehicle) getPercent(energyWh int64) int32 {
	if v.capacityWh == 0 {
		return 0
	}
	return int32(min((v.arrivalWh+energyWh)*100/v.capacityWh, 100))
}

// limitDeadline brings deadline forward to the next call of charge.
func (v *vehicle) limitDeadline(deadline time.Time) time.Time {
	if v.speedup == 0 {
		return deadline
	}
	return getEarlier(deadline, v.chargedAt.Add(batteryInterval))
}

func (v *vehicle) isChargeDue(now time.Time) bool {
	return v.speedup > 0 && !now.Before(v.chargedAt.Add(batteryInterval))
}

// charge returns demand with the energy of watts since the last call. A full vehicle stays plugged in, without a demand.
func (v *vehicle) charge(now time.Time, watts float64, demand charger.Demand) charger.Demand {
	if v.speedup == 0 {
		return demand
	}
	addedWh := watts*now.Sub(v.chargedAt).Hours()*v.speedup + v.remainderWh
	demand.SessionEnergyWh += int64(addedWh)
	if v.chargedAt, v.remainderWh = now, addedWh-float64(int64(addedWh)); v.isFull(demand.SessionEnergyWh) {
		v.speedup, demand = 0, charger.Demand{SessionEnergyWh: v.getMissingWh()}
	}
	return demand
}

// applyToVehicle takes the result of applyToDemand. A patch with an id or a battery plugs in another vehicle.
func (patch *ChargerPatch) applyToVehicle(now time.Time, v *vehicle, demand *charger.Demand) (isReplaced bool) {
	if isReplaced = patch.VehicleID != nil || patch.BatteryWh != nil; isReplaced {
		*v = vehicle{chargedAt: now}
		demand.SessionEnergyWh = *cmp.Or(patch.SessionEnergyWh, new(int64))
		patchValue(&v.id, patch.VehicleID)
		if patchValue(&v.capacityWh, patch.BatteryWh); v.capacityWh > 0 {
			v.arrivalWh, v.speedup = int64(float64(v.capacityWh)**cmp.Or(patch.StateOfChargePercent, new(0.0))/100), *cmp.Or(patch.EnergySpeedup, new(1.0))
		}
		if patch.DepartureInSeconds != nil {
			v.departureAt = now.Add(time.Duration(*patch.DepartureInSeconds * float64(time.Second)))
		}
	} else if v.speedup > 0 {
		patchValue(&v.speedup, patch.EnergySpeedup)
	}
	if demand.MaxAmps == 0 && (isReplaced || patch.DemandMaxAmps != nil) {
		*v = vehicle{}
	}
	return isReplaced
}

// nativeConnector is the part of a native charger's firmware that follows sessions. It outlasts a reboot.
type nativeConnector struct {
	// isEnabled is set from the first vehicle with an id or a battery, or the first fault. Until then the firmware reports no connectors.
	isEnabled bool
	fault     string
	// registerWh lacks the energy of current.
	registerWh     int64
	current, ended *nativeSession
}

type nativeSession struct {
	vehicle
	sessionID          uint64
	key                []byte
	energyWh           int64
	startedAt, endedAt time.Time
}

// endSession follows the departure of the vehicle, if there is one.
func (c *nativeConnector) endSession(now time.Time) {
	if c.current != nil {
		c.current.endedAt, c.registerWh = now, c.registerWh+c.current.energyWh
		c.current, c.ended = nil, c.current
	}
}

// update returns the report for a vehicle that draws watts.
func (c *nativeConnector) update(now time.Time, clock *driftingClock, v *vehicle, demand charger.Demand, watts float64) *chargerpb.Connector {
	isPlugged := demand.MaxAmps > 0 || v.isFull(demand.SessionEnergyWh)
	if !isPlugged || c.current != nil && demand.SessionEnergyWh < c.current.energyWh {
		c.endSession(now)
	}
	if isPlugged && c.current == nil {
		// A seeded id would recur after a restart of the simulator.
		c.current = &nativeSession{vehicle: *v, sessionID: max(rand.Uint64(), 1), key: charger.HashVehicleID(v.id), startedAt: now}
	}
	report := &chargerpb.Connector{Id: 1, FaultCode: c.fault, PowerWatts: new(int32(watts)), RegisterWh: new(c.registerWh), RegisterSampledAt: clock.getReading(now)}
	if c.current != nil {
		c.current.energyWh = demand.SessionEnergyWh
		*report.RegisterWh += demand.SessionEnergyWh
		report.Session = c.current.encode(now, clock)
	}
	if c.ended != nil {
		report.EndedSessions = []*chargerpb.Session{c.ended.encode(c.ended.endedAt, clock)}
	}
	switch {
	case c.fault != "":
		report.State = chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED
	case !isPlugged:
		report.State = chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE
	case demand.MaxAmps == 0:
		report.State = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE
	case watts == 0:
		report.State = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER
	default:
		report.State = chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING
	}
	return report
}

func (s *nativeSession) encode(sampledAt time.Time, clock *driftingClock) *chargerpb.Session {
	encoded := &chargerpb.Session{Id: s.sessionID, StartedAt: clock.getReading(s.startedAt), EnergyWh: s.energyWh, SampledAt: clock.getReading(sampledAt), VehicleKey: s.key}
	if s.capacityWh > 0 {
		encoded.StateOfChargePercent, encoded.StateOfChargeEnergyWh = new(s.getPercent(s.energyWh)), s.energyWh
	}
	if !s.endedAt.IsZero() {
		encoded.EndedAt = encoded.SampledAt
	} else if !s.departureAt.IsZero() {
		encoded.Needs = &chargerpb.ChargingNeeds{DepartureAt: clock.getReading(s.departureAt), EnergyWh: s.getMissingWh(), BatteryCapacityWh: s.capacityWh}
	}
	return encoded
}

// getDrawWattsLocked returns the power of a vehicle that follows its limit at once.
func (d *device) getDrawWattsLocked() float64 {
	amps := min(d.logic.GetLimit().ActiveAmps, d.demand.MaxAmps)
	if amps < d.demand.MinAmps || d.connector.fault != "" {
		return 0
	}
	return float64(amps) * d.wattsPerAmp
}

// reportConnectorLocked follows each change of the demand or the limit.
func (d *device) reportConnectorLocked(now time.Time) {
	if d.connector.isEnabled {
		d.reportedWatts = d.getDrawWattsLocked()
		d.logic.SetConnectors(d.connector.update(now, &d.clock, &d.vehicle, d.demand, d.reportedWatts))
	}
}
