package roster

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Charger is what the owner knows of a charger.
type Charger struct {
	// Demand is the vehicle's own.
	Demand     allocator.Demand
	Connectors connectors.Reports
	// LimitAmps is in force, and IsUncontrolled is set if it cannot be changed.
	LimitAmps      unit.Amps
	IsUncontrolled bool
	// These are for an uncontrolled charger. It offers a vehicle AssuredAmps until its departure, and HeldAmps stay reserved for it.
	AssuredAmps, HeldAmps unit.Amps
	IsUnreachable         bool
	// FollowsLimits is set if it answers, and has neither refused nor exceeded a limit.
	FollowsLimits bool
	// DrawsNothing is set if the charger's meter has shown that its vehicles leave all of their limit unused.
	DrawsNothing bool
	// IsPowerKnown is that of the latest ChargerResult. A measurement then asks for no plan, since each plan may change the order.
	IsPowerKnown bool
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

	wasUnreachable   bool
	unreachableSince unit.Instant
	draw             drawTracker
	// sessions is indexed like Charger.Connectors.
	sessions []sessionTracker
}

// Clone returns a copy that Observe does not change.
func (t *Tracker) Clone() Tracker {
	clone := *t
	clone.sessions = slices.Clone(t.sessions)
	return clone
}

// mixHash is a step of FNV-1a on whole words.
func mixHash(hash, value uint64) uint64 {
	return (hash ^ value) * 1099511628211
}

// packFlags returns a bit for each of flags.
func packFlags(flags ...bool) (bits uint64) {
	for _, isSet := range flags {
		if bits <<= 1; isSet {
			bits |= 1
		}
	}
	return bits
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
	if t.wasUnreachable != c.IsUnreachable {
		t.wasUnreachable, t.unreachableSince = c.IsUnreachable, now
	}
	if len(t.sessions) != len(c.Connectors) {
		t.sessions = make([]sessionTracker, len(c.Connectors))
	}
	key, details := uint64(0), mixHash(mixHash(uint64(c.Demand.MaxAmps), uint64(c.Demand.MinAmps)), mixHash(uint64(c.AssuredAmps), uint64(c.HeldAmps)))
	details = mixHash(details, packFlags(c.Demand.IsDoubtful, c.Demand.IsUnresumable, c.IsUncontrolled, c.DrawsNothing))
	for index, report := range c.Connectors {
		tracked := &t.sessions[index]
		tracked.observeReport(now, report, c)
		details = mixHash(details, packFlags(tracked.hasStopped, tracked.hasDrawn(), report.HasVehicle(), isOutOfOrder(report.State)))
		if count := len(report.EndedSessions); count > 0 {
			details = mixHash(mixHash(details, report.EndedSessions[count-1].GetId()), uint64(report.EndedSessions[count-1].GetEnergyWh()))
		}
		if session := report.Session; session != nil {
			key = mixHash(mixHash(key, uint64(report.Id)), session.Id)
			details = mixHash(mixHash(details, uint64(len(session.VehicleKey))), packFlags(session.StateOfChargePercent != nil)|tracked.chargeDropCount<<1)
			details = mixHash(mixHash(details, uint64(session.Needs.GetEnergyWh())), uint64(session.Needs.GetTargetPercent()))
			details = mixHash(details, uint64(session.Needs.GetDepartureAt()/time.Minute.Microseconds()))
		}
	}
	if key == 0 && isDemanding {
		key = t.sessionCount
	}
	if key != t.VehicleKey {
		t.draw = drawTracker{limitWindow: limitWindow{limitAmps: c.LimitAmps, limitSince: now}}
	}
	hasProvenMore := t.draw.observeCharger(now, c)
	fingerprint := mixHash(details, key)
	needsPlan, t.VehicleKey, t.fingerprint = fingerprint != t.fingerprint || hasProvenMore && !c.IsPowerKnown, key, fingerprint
	return needsPlan
}

// HasOwnDeparture reports whether a vehicle has sent its departure time.
func HasOwnDeparture(reports connectors.Reports) bool {
	return slices.ContainsFunc(reports, func(r connectors.Report) bool { return r.Session.GetNeeds().GetDepartureAt() != 0 })
}

// isOutOfOrder reports whether a connector in state cannot charge.
func isOutOfOrder(state chargerpb.ConnectorState) bool {
	return state == chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED || state == chargerpb.ConnectorState_CONNECTOR_STATE_UNAVAILABLE
}
