package roster

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	// maxOverstay is how long a vehicle that is still plugged in keeps a departure that has passed, and so
	// its equal share. Its next departure would defer it while its driver may be waiting.
	maxOverstay = 2 * time.Hour
	// maxEarliness is how long before its expected arrival a vehicle may come. An earlier session is another stay.
	maxEarliness = 4 * time.Hour
	// maxShiftOverlap is how long before a departure the next vehicle of its charger may be due. An earlier one shares the station.
	maxShiftOverlap = time.Hour
)

// matchDepartures gives each plugged vehicle its departure: by its id, else by its charger, else the depot's default.
func (d *depot) matchDepartures() {
	// byKey finds the vehicles that send their own id, and so need no registration.
	byVehicle, byKey, byCharger := map[string][]*wire.Departure{}, map[string][]*wire.Departure{}, map[string][]*wire.Departure{}
	for _, departure := range d.Items.ListDepartures() {
		if unit.StoreTime(departure.DepartureUnixMicros) <= d.Now.Add(-maxOverstay) {
			continue
		}
		if id := departure.VehicleId; id != "" && d.Items.GetVehicle(id) != nil {
			byVehicle[id] = append(byVehicle[id], departure)
		} else if id != "" {
			key := string(charger.HashVehicleID(id))
			byKey[key] = append(byKey[key], departure)
		}
		if id := departure.ChargerId; id != "" {
			byCharger[id] = append(byCharger[id], departure)
		}
	}
	isTaken := map[*wire.Departure]bool{}
	takeDeparture := func(s *stay, candidates []*wire.Departure, isEligible func(*wire.Departure) bool) {
		var eligible []*wire.Departure
		for _, departure := range candidates {
			if !isTaken[departure] && isEligible(departure) {
				eligible = append(eligible, departure)
			}
		}
		if departure := d.selectDeparture(s, eligible); departure != nil {
			isTaken[departure] = true
			s.applyDeparture(departure, d.Now)
		}
	}
	for _, s := range d.stays {
		candidates := byKey[string(s.vehicleKey)]
		if s.vehicle != nil {
			candidates = byVehicle[s.vehicle.Id]
		}
		takeDeparture(s, candidates, func(*wire.Departure) bool { return true })
	}
	for _, s := range d.stays {
		if s.departure != nil {
			continue
		}
		takeDeparture(s, byCharger[d.Layout.Chargers[s.charger].ID], func(departure *wire.Departure) bool {
			isOtherVehicle := s.vehicle != nil && departure.VehicleId != "" && departure.VehicleId != s.vehicle.Id
			return !isOtherVehicle && (departure.ConnectorId == 0 || departure.ConnectorId == max(s.connectorID, 1))
		})
	}
	for _, s := range d.stays {
		if s.vehicle == nil {
			s.vehicle = d.Items.GetVehicle(s.departure.GetVehicleId())
		}
		s.applyVehicle()
		d.applyDefault(s)
	}
}

// selectDeparture returns the first of candidates, which are in time order, that ends the stay, or nil.
func (d *depot) selectDeparture(s *stay, candidates []*wire.Departure) *wire.Departure {
	for index, departure := range candidates {
		leavesAt, arrival := unit.StoreTime(departure.DepartureUnixMicros), unit.StoreTime(departure.ArrivalUnixMicros)
		if leavesAt <= s.arrival {
			continue
		}
		// This departure's vehicle may have left early, and the plugged one be that of the next shift.
		if index+1 < len(candidates) {
			nextArrival := unit.StoreTime(candidates[index+1].ArrivalUnixMicros)
			if nextArrival > arrival && nextArrival >= leavesAt.Add(-maxShiftOverlap) && s.arrival >= nextArrival {
				continue
			}
		}
		if cmp.Or(s.arrival, d.Now) < arrival.Add(-maxEarliness) && d.Now < arrival {
			return nil
		}
		return departure
	}
	return nil
}

// applyDefault fills in what is still unknown.
func (d *depot) applyDefault(s *stay) {
	settings := d.Items.GetSettings()
	if settings.GetDefaultDeparture() == nil || s.departure != nil || d.Location == nil {
		return
	}
	if s.declaredWh == 0 && s.targetPercent == 0 {
		s.declaredWh, s.targetPercent = settings.DefaultDeparture.EnergyWh, settings.DefaultDeparture.TargetPercent
	}
	if s.leavesAt != 0 {
		return
	}
	if leavesAt, exists := planning.FindDefaultDeparture(settings, max(s.arrival, d.Now.Add(-maxOverstay)).ToTime(), d.location); exists {
		s.leavesAt, s.source = convertTime(leavesAt), sourceDefault
	}
}
