package roster

import (
	"bytes"
	"cmp"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/connectors"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// maxEnergyWh bounds what a charger reports, so that no product overflows.
	maxEnergyWh = 1_000_000_000
	// minOwnStay is the least time from its arrival to a departure that a vehicle sends. Some send a departure in 0 s for none.
	minOwnStay = 5 * time.Minute
	// maxReplugDuration is less than it usually takes to replace a vehicle by another.
	maxReplugDuration = 2 * time.Minute
	noCharger         = -1
)

// These are the values of wire.VehicleReadiness.Source.
const (
	sourceDeparture = "departure"
	sourceVehicle   = "vehicle"
	sourceDefault   = "default"
)

// stay is a vehicle that is plugged in, a session that has ended, or a departure without a plugged vehicle. A zero value means unknown.
type stay struct {
	// id is unique, and the same in successive plans.
	id string
	// charger is noCharger for an absent vehicle whose departure names none of the depot's.
	charger     int
	connectorID uint32
	// vehicleKey is that of the session, and recognized the registered vehicle that has it. vehicle is that one, or else the departure's.
	vehicleKey          []byte
	recognized, vehicle *wire.Vehicle
	departure           *wire.Departure
	source              string

	isPlugged, isDemanding, isFaulted bool
	// hasLeft is set for an absent vehicle that has been plugged in for this departure.
	hasLeft bool
	// lacksSession is set for a plugged vehicle that is not authorized yet.
	lacksSession bool
	// isDoubtful is set for an ended session that may have been for an earlier departure, and for an absent vehicle whose last one is.
	isDoubtful bool
	// mayBeReplugged is set if the connector's previous session had the same tag, and ended within maxReplugDuration.
	mayBeReplugged bool
	// isRetryDue is set for a stopped vehicle that is to be offered current again.
	isRetryDue bool
	// arrival is the start of a session, and otherwise the expected arrival. endedAt is the end of a session.
	arrival, endedAt, leavesAt unit.StoreTime

	declaredWh, batteryWh int64
	targetPercent         int32
	maxAmps               unit.Amps
	sessionState

	// slot is the connector of an expected vehicle, which has it from startsAt on. problem says why an absent vehicle is not planned.
	slot     *slot
	startsAt unit.StoreTime
	problem  string
	// sharerCount is as in countStationShares.
	sharerCount int64
	// isAwaited is set if another vehicle needs the connector. needsFastCharger is set if some chargers that it may use are too slow.
	isAwaited, needsFastCharger bool
}

// sessionState is what a session shows of its vehicle. An absent vehicle has that of its last one.
type sessionState struct {
	deliveredWh int64
	// chargePercent was reported at the delivered energy chargeSampleWh. isEarlyCharge is set if the session had hardly any energy then.
	chargePercent  *int32
	chargeSampleWh int64
	isEarlyCharge  bool
	// These two are the vehicle's own statements.
	ownNeedWh        int64
	ownTargetPercent int32
	// These three are as in a sessionTracker.
	hasStopped, hasDrawnUntilStop, wasSuspended bool
	// isUnobserved is set if no plan has seen the session before its end, and lacksConnectors if only a demand has shown it.
	isUnobserved, lacksConnectors bool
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
		for position, report := range c.Connectors {
			if report.HasVehicle() {
				d.stays = append(d.stays, d.newConnectorStay(index, report, &c.sessions[position]))
			}
		}
		if len(d.stays) == first && c.Demand.MaxAmps > 0 && !c.Demand.IsDoubtful {
			s := &stay{id: config.ID + "/" + strconv.FormatUint(c.sessionCount, 10), charger: index, isPlugged: true, isDemanding: true}
			s.lacksConnectors, s.hasStopped = true, c.DrawsNothing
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

// newSessionStay returns a stay with what the vehicle has reported in session, which may be nil.
func (d *depot) newSessionStay(charger int, report connectors.Report, session *chargerpb.Session) *stay {
	needs, recognized := session.GetNeeds(), d.Items.FindVehicle(session.GetVehicleKey())
	s := &stay{
		id:      d.Layout.Chargers[charger].ID + "/" + strconv.Itoa(int(report.Id)) + "/" + strconv.FormatUint(session.GetId(), 10),
		charger: charger, connectorID: uint32(report.Id), vehicleKey: session.GetVehicleKey(), recognized: recognized, vehicle: recognized,
		arrival: min(d.convertClock(report, session.GetStartedAt()), d.Now), batteryWh: clampEnergy(needs.GetBatteryCapacityWh()),
	}
	if s.deliveredWh = clampEnergy(session.GetEnergyWh()); needs.GetEnergyWh() >= planning.MinEnergyWh {
		s.ownNeedWh = clampEnergy(needs.GetEnergyWh())
	}
	if percent := needs.GetTargetPercent(); percent > 0 && percent <= 100 {
		s.ownTargetPercent = percent
	}
	s.declaredWh, s.targetPercent = s.ownNeedWh, s.ownTargetPercent
	if session != nil && session.StateOfChargePercent != nil && *session.StateOfChargePercent >= 0 && *session.StateOfChargePercent <= 100 {
		s.chargePercent, s.chargeSampleWh = session.StateOfChargePercent, min(clampEnergy(session.StateOfChargeEnergyWh), s.deliveredWh)
		s.isEarlyCharge = s.chargeSampleWh < planning.MinEnergyWh
	}
	return s
}

// newConnectorStay returns the stay of a plugged vehicle, with its own needs.
func (d *depot) newConnectorStay(charger int, report connectors.Report, tracked *sessionTracker) *stay {
	s, demand := d.newSessionStay(charger, report, report.Session), d.Chargers[charger].Demand
	s.isPlugged, s.isFaulted, s.lacksSession = true, isOutOfOrder(report.State), report.Session == nil
	s.hasStopped, s.hasDrawnUntilStop, s.wasSuspended, s.isRetryDue = tracked.hasStopped, tracked.hasDrawn(), tracked.wasSuspended, tracked.isRetryDue(d.Instant)
	s.isDemanding = demand.MaxAmps > 0 && !demand.IsDoubtful && !s.isFaulted && report.State != chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED
	if count := len(report.EndedSessions); count > 0 && len(s.vehicleKey) > 0 {
		previous := report.EndedSessions[count-1]
		s.mayBeReplugged = bytes.Equal(previous.GetVehicleKey(), s.vehicleKey) && s.arrival.Sub(d.convertClock(report, previous.GetEndedAt())).Abs() <= maxReplugDuration
	}
	if leavesAt := d.convertClock(report, report.Session.GetNeeds().GetDepartureAt()); leavesAt > max(d.Now.Add(-maxOverstay), s.arrival.Add(minOwnStay)) {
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
