package roster

import (
	"cmp"
	"slices"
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

// departureIndex has the departures in time order. byKey is for the vehicles that send their own id, and so need no registration.
type departureIndex struct {
	byVehicle, byKey, byCharger map[string][]*wire.Departure
}

func newDepartureIndex(items *planning.Depot) departureIndex {
	index := departureIndex{map[string][]*wire.Departure{}, map[string][]*wire.Departure{}, map[string][]*wire.Departure{}}
	for _, departure := range items.ListDepartures() {
		if id := departure.VehicleId; id != "" && items.GetVehicle(id) != nil {
			index.byVehicle[id] = append(index.byVehicle[id], departure)
		} else if id != "" {
			key := string(charger.HashVehicleID(id))
			index.byKey[key] = append(index.byKey[key], departure)
		}
		if id := departure.ChargerId; id != "" {
			index.byCharger[id] = append(index.byCharger[id], departure)
		}
	}
	return index
}

// getVehicleID returns the id of the session's vehicle, if the registry or a departure has it.
func (d *depot) getVehicleID(s *stay) string {
	if own := d.departures.byKey[string(s.vehicleKey)]; s.recognized == nil && len(own) > 0 {
		return own[0].VehicleId
	}
	return s.recognized.GetId()
}

// findVehicleDeparture returns the departure that the session's vehicle has at the time at, or nil.
func (d *depot) findVehicleDeparture(s *stay, at unit.StoreTime, isTaken map[*wire.Departure]bool) *wire.Departure {
	candidates := d.departures.byKey[string(s.vehicleKey)]
	if s.recognized != nil {
		candidates = d.departures.byVehicle[s.recognized.Id]
	}
	return s.selectDeparture(at, candidates, func(departure *wire.Departure) bool { return !isTaken[departure] })
}

// findChargerDeparture returns the departure that the session's connector has at the time at, or nil.
// One that names a vehicle is not for another known one, nor for an unknown one once its own has been seen.
func (d *depot) findChargerDeparture(s *stay, at unit.StoreTime, isTaken map[*wire.Departure]bool) *wire.Departure {
	vehicleID := d.getVehicleID(s)
	return s.selectDeparture(at, d.departures.byCharger[d.Layout.Chargers[s.charger].ID], func(departure *wire.Departure) bool {
		isOwn := func(other *stay) bool { return d.getVehicleID(other) == departure.VehicleId }
		isOtherVehicle := departure.VehicleId != "" && departure.VehicleId != vehicleID &&
			(vehicleID != "" || len(s.vehicleKey) > 0 && slices.ContainsFunc(d.memory.sessions[departure.Id], isOwn))
		return !isTaken[departure] && !isOtherVehicle && (departure.ConnectorId == 0 || departure.ConnectorId == max(s.connectorID, 1))
	})
}

// matchDepartures gives each plugged vehicle its departure: by its id, else by its charger, else the depot's default.
func (d *depot) matchDepartures() {
	isTaken := map[*wire.Departure]bool{}
	for _, findDeparture := range []func(*stay, unit.StoreTime, map[*wire.Departure]bool) *wire.Departure{d.findVehicleDeparture, d.findChargerDeparture} {
		for _, s := range d.stays {
			if s.departure != nil {
				continue
			}
			if departure := findDeparture(s, d.Now, isTaken); departure != nil {
				isTaken[departure] = true
				s.applyDeparture(departure, d.Now)
			}
		}
	}
	for _, s := range d.stays {
		if s.vehicle == nil {
			s.vehicle = d.Items.GetVehicle(s.departure.GetVehicleId())
		}
		s.applyVehicle()
		d.applyDefault(s)
	}
}

// selectDeparture returns the first eligible one of departures, which are in time order, that ends the stay as of the time at, or nil.
func (s *stay) selectDeparture(at unit.StoreTime, departures []*wire.Departure, isEligible func(*wire.Departure) bool) *wire.Departure {
	var candidates []*wire.Departure
	for _, departure := range departures {
		if unit.StoreTime(departure.DepartureUnixMicros) > max(s.arrival, at.Add(-maxOverstay)) && isEligible(departure) {
			candidates = append(candidates, departure)
		}
	}
	for index, departure := range candidates {
		leavesAt, arrival := unit.StoreTime(departure.DepartureUnixMicros), unit.StoreTime(departure.ArrivalUnixMicros)
		// This departure's vehicle may have left early, and the plugged one be that of the next shift.
		if index+1 < len(candidates) {
			nextArrival := unit.StoreTime(candidates[index+1].ArrivalUnixMicros)
			if nextArrival > arrival && nextArrival >= leavesAt.Add(-maxShiftOverlap) && s.arrival >= nextArrival {
				continue
			}
		}
		if cmp.Or(s.arrival, at) < arrival.Add(-maxEarliness) && at < arrival {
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
