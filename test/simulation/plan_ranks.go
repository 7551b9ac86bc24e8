package simulation

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// This file checks a plan's ranks against the saved departures, by the order in docs/planning.md.

const (
	rankChargingPercent = 70
	// minChargingWatts is 6 A on one phase.
	minChargingWatts = 6 * 230
	rankHysteresis   = time.Hour
	// rankTolerance covers a vehicle that cannot be filled, and the rounding to minutes.
	rankTolerance = 30 * time.Minute
)

// rankedVehicle has the bounds of its departure less the weighted charging time, from the time of the plan.
type rankedVehicle struct {
	chargerID        string
	rank, priority   int32
	earliest, latest time.Duration
}

// listRankedVehicles leaves out those that are served last: shed ones, and those that are near their need.
func listRankedVehicles(input *roster.Input, result *roster.Result) (vehicles []rankedVehicle) {
	departures := map[string]*wire.Departure{}
	for _, departure := range input.Items.ListDepartures() {
		departures[departure.Id] = departure
	}
	for index, charger := range result.Chargers {
		if len(charger.Vehicles) != 1 || charger.Planned == nil || charger.Planned.Problem != "" || input.Chargers[index].IsUncontrolled {
			continue
		}
		v := charger.Vehicles[0]
		departure := departures[v.DepartureId]
		if departure == nil || v.Rank == 0 || v.IsShed || v.DeliveredWh >= departure.EnergyWh/2 || v.ChargePercent != nil {
			continue
		}
		// No charging time counts beyond the stay, but the uncertainty of a need may add a quarter to it.
		stay := unit.StoreTime(departure.DepartureUnixMicros).Sub(input.Now)
		chargingTime := min(stay, time.Duration(departure.EnergyWh)*time.Hour/minChargingWatts) * 5 / 4
		vehicles = append(vehicles, rankedVehicle{
			chargerID: v.ChargerId, rank: v.Rank, priority: input.Policy.Limits.Chargers[index].Priority,
			earliest: stay - chargingTime*rankChargingPercent/100 - min(rankHysteresis, stay/4) - rankTolerance, latest: stay + rankTolerance,
		})
	}
	return vehicles
}

// checkRanks requires a vehicle to precede each of a lower priority, and each of its own that is less urgent whatever their needs are.
func (c *controller) checkRanks(input *roster.Input, result *roster.Result) {
	vehicles := listRankedVehicles(input, result)
	for _, first := range vehicles {
		for _, second := range vehicles {
			mustPrecede := first.priority > second.priority || first.priority == second.priority && first.latest < second.earliest
			if mustPrecede && first.rank > second.rank {
				c.oracle.reportViolation(PropertyConvergence, "a plan ranks %+v behind %+v", first, second)
			}
		}
	}
}
