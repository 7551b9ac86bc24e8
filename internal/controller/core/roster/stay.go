package roster

import (
	"cmp"
	"strconv"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxEnergyWh bounds what a charger reports, so that no product overflows.
	maxEnergyWh = 1_000_000_000
	// A vehicle that stops by itself with fullPercent of its declared need is taken to be full.
	fullPercent = 90
	// From excessPercent of its declared need on, a vehicle is served last. That is far more than declarations err.
	excessPercent = 135
	noCharger     = -1
)

// These are the values of wire.VehicleReadiness.Source.
const (
	sourceDeparture = "departure"
	sourceVehicle   = "vehicle"
	sourceDefault   = "default"
)

// stay is a vehicle that is plugged in, or a departure without one. A zero value means unknown.
type stay struct {
	// id is unique, and the same in successive plans.
	id string
	// charger is noCharger for an absent vehicle whose departure names none of the depot's.
	charger     int
	connectorID uint32
	vehicle     *wire.Vehicle
	// vehicleKey is that of the session, and sessionID its id.
	vehicleKey []byte
	sessionID  uint64
	departure  *wire.Departure
	source     string

	isPlugged, isDemanding, hasStopped, isFaulted bool
	// hasLeft is set for an absent vehicle that has been plugged in for this departure.
	hasLeft bool
	// arrival is the start of a plugged vehicle's session, and otherwise the expected arrival.
	arrival, leavesAt unit.StoreTime

	declaredWh, deliveredWh, batteryWh int64
	targetPercent                      int32
	// chargePercent was reported at the delivered energy chargeSampleWh.
	chargePercent  *int32
	chargeSampleWh int64
	maxAmps        unit.Amps
}

func clampEnergy(energyWh int64) int64 {
	return min(max(energyWh, 0), maxEnergyWh)
}

func (d *depot) listPluggedStays() {
	for index := range d.Chargers {
		c, config := &d.Chargers[index], &d.Layout.Chargers[index]
		if config.Draining {
			continue
		}
		first := len(d.stays)
		for _, report := range c.Connectors {
			if report.HasVehicle() {
				d.stays = append(d.stays, d.newConnectorStay(index, report))
			}
		}
		if len(d.stays) == first && c.Demand.MaxAmps > 0 && !c.Demand.IsDoubtful {
			s := &stay{id: config.ID + "/" + strconv.FormatUint(c.sessionCount, 10), charger: index, isPlugged: true, isDemanding: true}
			if s.deliveredWh = clampEnergy(c.Demand.EnergyWh); c.hasStart {
				s.arrival = d.convertInstant(c.startedAt)
			}
			d.stays = append(d.stays, s)
		}
		d.isOccupied[index] = len(d.stays) > first
	}
}

func (d *depot) convertInstant(instant unit.Instant) unit.StoreTime {
	return d.Now.Add(instant.Sub(d.Instant))
}

// convertClock returns 0 for a time that the report lacks.
func (d *depot) convertClock(report connectors.Report, clock int64) unit.StoreTime {
	if instant, isKnown := report.ConvertTime(clock); isKnown {
		return d.convertInstant(instant)
	}
	return 0
}

// newConnectorStay returns a stay with the vehicle's own needs.
func (d *depot) newConnectorStay(charger int, report connectors.Report) *stay {
	session, needs := report.Session, report.Session.GetNeeds()
	s := &stay{
		id:      d.Layout.Chargers[charger].ID + "/" + strconv.Itoa(int(report.Id)) + "/" + strconv.FormatUint(session.GetId(), 10),
		charger: charger, connectorID: uint32(report.Id), sessionID: session.GetId(), vehicleKey: session.GetVehicleKey(), vehicle: d.Items.FindVehicle(session.GetVehicleKey()),
		isPlugged: true, hasStopped: hasStopped(report.State), isFaulted: report.State == chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED,
		arrival: min(d.convertClock(report, session.GetStartedAt()), d.Now), deliveredWh: clampEnergy(session.GetEnergyWh()),
		declaredWh: clampEnergy(needs.GetEnergyWh()), batteryWh: clampEnergy(needs.GetBatteryCapacityWh()),
	}
	demand := d.Chargers[charger].Demand
	s.isDemanding = demand.MaxAmps > 0 && !demand.IsDoubtful && !s.isFaulted && report.State != chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED
	if percent := needs.GetTargetPercent(); percent > 0 && percent <= 100 {
		s.targetPercent = percent
	}
	if session != nil && session.StateOfChargePercent != nil && *session.StateOfChargePercent >= 0 && *session.StateOfChargePercent <= 100 {
		s.chargePercent, s.chargeSampleWh = session.StateOfChargePercent, min(clampEnergy(session.StateOfChargeEnergyWh), s.deliveredWh)
	}
	if leavesAt := d.convertClock(report, needs.GetDepartureAt()); leavesAt > d.Now.Add(-maxOverstay) {
		s.leavesAt, s.source = leavesAt, sourceVehicle
	}
	return s
}

// applyDeparture fills in what the vehicle has not said itself. Of two times, the earlier counts unless it has passed.
func (s *stay) applyDeparture(departure *wire.Departure, now unit.StoreTime) {
	s.departure = departure
	if leavesAt := unit.StoreTime(departure.DepartureUnixMicros); s.leavesAt <= now || leavesAt > now && leavesAt <= s.leavesAt {
		s.leavesAt, s.source = leavesAt, sourceDeparture
	}
	s.declaredWh, s.targetPercent = cmp.Or(s.declaredWh, departure.EnergyWh), cmp.Or(s.targetPercent, departure.TargetPercent)
	s.batteryWh, s.maxAmps = cmp.Or(s.batteryWh, departure.BatteryWh), unit.Amps(departure.MaxAmps)
}

func (s *stay) applyVehicle() {
	s.batteryWh, s.maxAmps = cmp.Or(s.batteryWh, s.vehicle.GetBatteryWh()), cmp.Or(s.maxAmps, unit.Amps(s.vehicle.GetMaxAmps()))
}

// getChargePercent adds the energy since the report, less 10% for losses, since some vehicles report only at the start. It is 0 if unknown.
func (s *stay) getChargePercent() int32 {
	if s.chargePercent == nil {
		return 0
	}
	percent := int64(*s.chargePercent)
	if s.batteryWh > 0 && *s.chargePercent < s.targetPercent { // Only a report can show that the target is reached.
		percent = min(percent+90*(s.deliveredWh-s.chargeSampleWh)/s.batteryWh, int64(s.targetPercent-1))
	}
	return int32(max(percent, 1))
}

func (s *stay) hasChargeTarget() bool {
	return s.chargePercent != nil && s.targetPercent > 0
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
	return s.chargePercent != nil && *s.chargePercent >= cmp.Or(s.targetPercent, 100)
}

// isSatisfied reports whether the vehicle certainly has enough.
func (s *stay) isSatisfied() bool {
	return s.hasReachedTarget() || s.hasDelivered(excessPercent) && !s.hasChargeTarget() || s.hasStopped && s.hasDelivered(fullPercent)
}
