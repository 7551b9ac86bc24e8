package roster

import (
	"cmp"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

const (
	// minPossibleStay is the time before the default departure from which no further vehicle is expected on a vacant charger.
	minPossibleStay = 6 * time.Hour
	// A plan has the earliest expected vehicles, up to these many, so that its time follows the depot's size.
	maxExpectedPerCharger, maxExpectedBaseCount = 4, 200
)

// listAbsentStays adds the departures within the horizon that have no plugged vehicle.
func (d *depot) listAbsentStays() {
	// isEngaged has the vehicles and connectors with an earlier departure.
	isMatched, isEngaged := map[*wire.Departure]bool{}, map[subject]bool{}
	for _, s := range d.stays {
		isMatched[s.departure] = true
	}
	maxCount := len(d.stays) + maxExpectedBaseCount + maxExpectedPerCharger*len(d.Chargers)
	for _, departure := range d.Items.ListDepartures() {
		leavesAt, arrival, subject := unit.StoreTime(departure.DepartureUnixMicros), unit.StoreTime(departure.ArrivalUnixMicros), getSubject(departure)
		if leavesAt > d.Now.Add(horizon) {
			break
		}
		if leavesAt <= d.Now {
			continue
		}
		// Without an arrival, nothing can be said of a stay until the one before it has ended.
		isLater := arrival == 0 && isEngaged[subject]
		if isEngaged[subject] = true; isMatched[departure] || isLater {
			continue
		}
		if len(d.stays) == maxCount {
			d.problem = fmt.Sprintf("the vehicles that leave from %s on are left out, because too many are expected for the depot's chargers", leavesAt.ToTime().In(d.location).Format(time.RFC3339))
			break
		}
		s := &stay{id: "/" + departure.Id, charger: noCharger, connectorID: departure.ConnectorId, vehicle: d.Items.GetVehicle(departure.VehicleId), arrival: arrival}
		if index, exists := d.Layout.FindCharger(departure.ChargerId); exists && !d.Layout.Chargers[index].Draining {
			s.charger = index
		}
		s.applyDeparture(departure, d.Now)
		s.applyVehicle()
		d.recallStay(s)
		d.stays = append(d.stays, s)
	}
}

// subject is what a departure is for.
type subject struct {
	vehicleID, chargerID string
	connectorID          uint32
}

func getSubject(departure *wire.Departure) subject {
	if departure.VehicleId != "" {
		return subject{vehicleID: departure.VehicleId}
	}
	return subject{chargerID: departure.ChargerId, connectorID: departure.ConnectorId}
}

// recallStay finds out whether an absent vehicle has come and gone. A new owner has only the charger's ended sessions.
func (d *depot) recallStay(s *stay) {
	if known := d.memory.matched[s.departure.Id]; known != nil && known.departure.DepartureUnixMicros == s.departure.DepartureUnixMicros {
		s.hasLeft, s.hasStopped, s.deliveredWh = true, known.hasStopped, known.deliveredWh
		s.chargePercent, s.chargeSampleWh = known.chargePercent, known.chargeSampleWh
		return
	}
	if s.charger == noCharger {
		return
	}
	for _, report := range d.Chargers[s.charger].Connectors {
		for _, ended := range report.EndedSessions {
			isSameConnector := s.connectorID == 0 || s.connectorID == uint32(report.Id)
			if isSameConnector && d.convertClock(report, ended.GetEndedAt()) > max(s.arrival, s.leavesAt.Add(-maxOverstay)) {
				s.hasLeft, s.deliveredWh = true, clampEnergy(ended.GetEnergyWh())
			}
		}
	}
}

// isExpected reports whether the plan must leave room for an absent vehicle. One that has left with too little may be plugged in again.
func (s *stay) isExpected() bool {
	return !s.isPlugged && (!s.hasLeft || !s.isFull())
}

// listVacantChargers returns the chargers without a vehicle that no expected vehicle's departure names.
func (d *depot) listVacantChargers() (indexes []int) {
	isNamed := make([]bool, len(d.Chargers))
	for _, s := range d.stays {
		if s.isExpected() && s.charger != noCharger {
			isNamed[s.charger] = true
		}
	}
	for index := range d.Chargers {
		if !d.isOccupied[index] && !isNamed[index] && !d.Layout.Chargers[index].Draining {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listExpectedSessions spreads the vehicles whose chargers are unknown evenly over the vacant ones, or else over all.
func (d *depot) listExpectedSessions() (sessions []chargeplan.Session) {
	vacant, guessCount, guessIndex := d.listVacantChargers(), d.countUnplacedStays(), 0
	for _, s := range d.stays {
		if !s.isExpected() || len(d.Chargers) == 0 {
			continue
		}
		session := s.buildSession()
		session.IsExpected, session.Arrival, session.DeliveredWh, session.ChargePercent = true, cmp.Or(s.arrival, d.Now), 0, 0
		if s.hasLeft {
			session.Arrival, session.NeededWh = d.Now, max(s.declaredWh-s.deliveredWh, 0)
		}
		if s.charger == noCharger {
			if session.Charger = guessIndex * len(d.Chargers) / guessCount; len(vacant) >= guessCount {
				session.Charger = vacant[guessIndex*len(vacant)/guessCount]
			}
			guessIndex++
		}
		sessions, d.groups = append(sessions, session), append(d.groups, group{stays: []*stay{s}})
	}
	return sessions
}

func (d *depot) countUnplacedStays() (count int) {
	for _, s := range d.stays {
		if s.isExpected() && s.charger == noCharger {
			count++
		}
	}
	return count
}

// listPossibleSessions returns a session with the depot's default for each charger that no known vehicle needs.
func (d *depot) listPossibleSessions() (sessions []chargeplan.Session) {
	settings := d.Items.GetSettings()
	leavesAt, exists := planning.FindDefaultDeparture(settings, d.Now.ToTime(), d.location)
	if !exists || convertTime(leavesAt).Sub(d.Now) < minPossibleStay {
		return nil
	}
	vacant := d.listVacantChargers()
	for _, index := range vacant[min(d.countUnplacedStays(), len(vacant)):] {
		sessions = append(sessions, chargeplan.Session{
			Charger: index, IsExpected: true, Arrival: d.Now, Departure: convertTime(leavesAt), NeededWh: settings.DefaultDeparture.EnergyWh,
		})
	}
	return sessions
}
