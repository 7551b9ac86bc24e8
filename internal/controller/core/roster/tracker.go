package roster

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// rampDuration is the time after a change of its limit in which a vehicle's draw says nothing about what it accepts.
	rampDuration = 30 * time.Second
	maxSampleAge = 5 * time.Minute
)

// Charger is what the owner knows of a charger.
type Charger struct {
	// Demand is the vehicle's own.
	Demand     allocator.Demand
	Connectors connectors.Reports
	// LimitAmps is in force, and IsUncontrolled is set if it cannot be changed.
	LimitAmps      unit.Amps
	IsUncontrolled bool
	// IsFast is set if the charger may use the current that a reading frees.
	IsFast bool
	// HasAnswered is set once the charger has answered this owner.
	HasAnswered bool
	Tracker
}

// Tracker follows a charger between plans. The zero value is that of a charger that has not been observed.
type Tracker struct {
	// VehicleKey changes when a vehicle is plugged in or out.
	VehicleKey uint64
	// fingerprint also covers the other changes that outdate a plan.
	fingerprint uint64

	// These serve firmware that reports no connectors. energyWh is that of the present session, or else of the latest.
	sessionCount            uint64
	wasDemanding, wasVacant bool
	energyWh                int64
	startedAt               unit.Instant
	hasStart                bool

	// limitAmps has been in force since limitSince. sampleAmps, unless it is 0, was measured under it at sampledAt.
	limitAmps, sampleAmps unit.Amps
	limitSince, sampledAt unit.Instant
}

// mixHash is a step of FNV-1a on whole words.
func mixHash(hash, value uint64) uint64 {
	return (hash ^ value) * 1099511628211
}

func convertFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

// Observe follows a change of the charger, and ignores its Tracker. It reports whether a new plan is due.
func (t *Tracker) Observe(now unit.Instant, c *Charger) (needsPlan bool) {
	isDemanding := c.Demand.MaxAmps > 0
	if isDemanding && (!t.wasDemanding || c.Demand.EnergyWh < t.energyWh) {
		t.sessionCount, t.startedAt, t.hasStart = t.sessionCount+1, now, t.wasVacant
	}
	if t.wasDemanding, t.wasVacant = isDemanding, !isDemanding && c.HasAnswered; isDemanding {
		t.energyWh = c.Demand.EnergyWh
	}
	key, details := uint64(0), mixHash(mixHash(uint64(c.Demand.MaxAmps), uint64(c.Demand.MinAmps)), convertFlag(c.Demand.IsDoubtful)<<2|convertFlag(c.Demand.IsUnresumable)<<1|convertFlag(c.IsUncontrolled))
	for _, report := range c.Connectors {
		details = mixHash(details, convertFlag(hasStopped(report.State))<<2|convertFlag(report.HasVehicle())<<1|convertFlag(report.State == chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED))
		if session := report.Session; session != nil {
			key = mixHash(mixHash(key, uint64(report.Id)), session.Id)
			details = mixHash(mixHash(details, uint64(len(session.VehicleKey))), convertFlag(session.StateOfChargePercent != nil))
			details = mixHash(mixHash(details, uint64(session.Needs.GetEnergyWh())), uint64(session.Needs.GetTargetPercent()))
			details = mixHash(details, uint64(session.Needs.GetDepartureAt()/time.Minute.Microseconds()))
		}
	}
	if key == 0 && isDemanding {
		key = t.sessionCount
	}
	if key != t.VehicleKey || c.LimitAmps != t.limitAmps {
		t.limitAmps, t.limitSince, t.sampleAmps = c.LimitAmps, now, 0
	}
	fingerprint := mixHash(details, key)
	needsPlan, t.VehicleKey, t.fingerprint = fingerprint != t.fingerprint, key, fingerprint
	return needsPlan
}

// RecordSample follows Observe.
func (t *Tracker) RecordSample(amps unit.Amps, sampledAt unit.Instant) {
	if sampledAt.Sub(t.limitSince) >= rampDuration {
		t.sampleAmps, t.sampledAt = amps, sampledAt
	}
}

// getSampleAmps returns 0 unless a recent sample shows what the vehicles draw under the limit in force.
func (c *Charger) getSampleAmps(now unit.Instant) unit.Amps {
	if c.limitAmps != c.LimitAmps || now.Sub(c.sampledAt) > maxSampleAge {
		return 0
	}
	return c.sampleAmps
}

// HasOwnDeparture reports whether a vehicle has sent its departure time.
func HasOwnDeparture(reports connectors.Reports) bool {
	return slices.ContainsFunc(reports, func(r connectors.Report) bool { return r.Session.GetNeeds().GetDepartureAt() != 0 })
}

// hasStopped reports whether the vehicle itself has ended or suspended its charging.
func hasStopped(state chargerpb.ConnectorState) bool {
	return state == chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE || state == chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED
}
