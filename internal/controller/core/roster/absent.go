package roster

import (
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
	// maxLaterShift bounds the listed departures that have no forecast because they follow another and have no arrival.
	maxLaterShift = 24 * time.Hour
	// A plan has the earliest expected vehicles, up to these many, so that its time follows the depot's size.
	maxExpectedPerCharger, maxExpectedBaseCount = 4, 200
)

// listAbsentStays adds the departures within the horizon that have no plugged vehicle.
func (d *depot) listAbsentStays() {
	// earlier has the latest departure so far of each vehicle and connector.
	isMatched, earlier := map[*wire.Departure]bool{}, map[subject]*wire.Departure{}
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
		previous := earlier[subject]
		isLater := arrival == 0 && previous != nil
		if earlier[subject] = departure; isMatched[departure] || isLater && leavesAt > d.Now.Add(maxLaterShift) {
			continue
		}
		if len(d.stays) == maxCount {
			d.problem = fmt.Sprintf("the vehicles that leave from %s on are left out, because too many are expected for the depot's chargers", leavesAt.ToTime().In(d.location).Format(time.RFC3339))
			break
		}
		s := &stay{id: "/" + departure.Id, charger: noCharger, connectorID: departure.ConnectorId, vehicle: d.Items.GetVehicle(departure.VehicleId), arrival: arrival}
		if index, exists := d.Layout.FindCharger(departure.ChargerId); exists && !d.Layout.Chargers[index].Draining {
			s.charger = index
		} else if departure.VehicleId == "" {
			s.problem = fmt.Sprintf("charger %q is not in the depot", departure.ChargerId)
		}
		if isLater {
			s.problem = fmt.Sprintf("it has no arrival, and follows departure %q", previous.Id)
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

// isExpected reports whether the plan must leave room for an absent vehicle. One that has left with too little may be plugged in again.
func (s *stay) isExpected() bool {
	return !s.isPlugged && s.problem == "" && (!s.hasLeft || s.getFullness() != full)
}

// listVacantChargers returns the controlled chargers without a vehicle that no expected vehicle's departure names.
func (d *depot) listVacantChargers() (indexes []int) {
	isNamed := make([]bool, len(d.Chargers))
	for _, s := range d.stays {
		if s.isExpected() && s.charger != noCharger {
			isNamed[s.charger] = true
		}
	}
	for index := range d.Chargers {
		if !d.isOccupied[index] && !isNamed[index] && !d.Layout.Chargers[index].Draining && !d.Chargers[index].IsUncontrolled {
			indexes = append(indexes, index)
		}
	}
	return indexes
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
			Charger: index, ShareCount: d.getDivisor(index), IsExpected: true, Arrival: d.Now, Departure: convertTime(leavesAt), NeededWh: settings.DefaultDeparture.EnergyWh,
		})
	}
	return sessions
}
