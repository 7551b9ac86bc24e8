package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// saveDemoPlanning registers the simulated vehicles, and gives each depot a default departure and a tariff.
// The first depot also gets a roster with one departure that cannot be met, and the last the objective cost.
func saveDemoPlanning(ctx context.Context, api *client.Client, fleet *topology.Fleet, now time.Time) error {
	var vehicles client.VehicleBatch
	for index, depot := range fleet.Depots {
		for _, charger := range depot.Chargers {
			vehicles.Put = append(vehicles.Put, client.Vehicle{ID: sim.GetChurnVehicleID(charger.ID), Depot: depot.ID})
		}
		settings := client.PlanSettings{Depot: depot.ID, DefaultDeparture: &client.DefaultDeparture{
			// A fixed time would be minutes ahead for some users, and leave every vehicle short.
			Time: getDemoDepartureTime(now, depot.TimeZone), EnergyWh: 60_000,
		}}
		if index == len(fleet.Depots)-1 {
			settings.Objective = "cost"
		}
		if _, err := api.PutPlanSettings(ctx, settings, client.WriteOptions{}); err != nil {
			return err
		}
		tariff := client.Tariff{Depot: depot.ID, Currency: "EUR", PricePerKWh: new(0.28), Windows: []client.PriceWindow{{Start: "22:00", End: "06:00", PricePerKWh: 0.16}}}
		if _, err := api.PutTariff(ctx, tariff, client.WriteOptions{}); err != nil {
			return err
		}
	}
	if _, err := api.ApplyVehicleBatch(ctx, vehicles, client.WriteOptions{}); err != nil {
		return err
	}
	_, err := api.ApplyDepartureBatch(ctx, client.DepartureBatch{Put: listDemoDepartures(&fleet.Depots[0], now)}, client.WriteOptions{})
	return err
}

// getDemoDepartureTime returns the local hour that is about 12 hours ahead.
func getDemoDepartureTime(now time.Time, timeZone string) string {
	if location, err := time.LoadLocation(timeZone); err == nil {
		now = now.In(location)
	}
	return fmt.Sprintf("%02d:00", now.Add(12*time.Hour).Hour())
}

func listDemoDepartures(depot *topology.Depot, now time.Time) (departures []client.Departure) {
	const spacing = 15 * time.Minute
	for index, charger := range depot.Chargers {
		vehicleID := sim.GetChurnVehicleID(charger.ID)
		departures = append(departures, client.Departure{
			ID: "demo." + vehicleID, Vehicle: vehicleID, Charger: charger.ID,
			DepartureTime: now.Truncate(spacing).Add(4*time.Hour + time.Duration(index*7%29)*spacing), EnergyWh: int64(40_000 + index%5*8_000),
		})
	}
	departures[0].DepartureTime, departures[0].EnergyWh = now.Truncate(spacing).Add(2*time.Hour), 120_000
	return departures
}
