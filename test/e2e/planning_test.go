package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (c *testCluster) newOperatorClient() *client.Client {
	return client.New(c.APIURL, c.Tokens[token.RoleOperator])
}

// waitForVehicles waits until isExpected accepts the vehicles of the depot north, by charger id.
func (c *testCluster) waitForVehicles(isExpected func(map[string]client.VehicleReadiness) bool) (vehicles map[string]client.VehicleReadiness) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		readiness, err := c.newOperatorClient().GetDepotReadiness(c.t.Context(), "north")
		if err != nil {
			return err
		}
		vehicles = map[string]client.VehicleReadiness{}
		for _, vehicle := range readiness.Vehicles {
			vehicles[vehicle.Charger] = vehicle
		}
		if readiness.Plan != "full" || !isExpected(vehicles) {
			return fmt.Errorf("unexpected readiness: plan %s, %+v", readiness.Plan, readiness.Vehicles)
		}
		return nil
	})
	return vehicles
}

// The circuit carries one vehicle, which gets 300 Wh in a second. The vehicle with the impossible need has the least laxity, and would starve the others.
func TestShortNightChargesEveryFeasibleVehicleThroughATakeover(t *testing.T) {
	t.Parallel()
	const neededWh, impossibleWh = 1000, 60_000
	depot := newDepot("north", maxAmps, "impossible", "native-1", "native-2", "ocpp-1", "ocpp-2")
	removeFallbacks(depot)
	useOCPP(depot, 3, leased)
	useOCPP(depot, 4, leased)
	c := startCluster(t, depot)
	operator, start := c.newOperatorClient(), time.Now()
	c.waitForNorthStatus(func(status *client.DepotStatus) bool {
		return status.Condition == client.ConditionOK && status.ConnectedCount == 5
	})

	_, err := operator.PutVehicle(t.Context(), client.Vehicle{ID: "bus", Depot: "north", Tags: []string{"tag-ocpp-2"}}, client.WriteOptions{})
	require.NoError(t, err)
	feasibleIDs := []string{"ocpp-2", "native-2", "ocpp-1", "native-1"}
	departures := []client.Departure{{ID: "impossible", Charger: "impossible", DepartureTime: start.Add(time.Hour), EnergyWh: impossibleWh}}
	for index, id := range feasibleIDs {
		departures = append(departures, client.Departure{ID: id, Charger: id, DepartureTime: start.Add(time.Duration(30+5*index) * time.Minute), EnergyWh: neededWh})
	}
	departures[1].Charger, departures[1].Vehicle = "", "bus"
	_, err = operator.ApplyDepartureBatch(t.Context(), client.DepartureBatch{Put: departures}, client.WriteOptions{})
	require.NoError(t, err)

	// It is named before any vehicle has arrived.
	short := c.waitForVehicles(func(vehicles map[string]client.VehicleReadiness) bool { return len(vehicles) == 5 })["impossible"]
	assert.Equal(t, client.ReadinessShort, short.State)
	assert.Greater(t, short.ShortfallWh, int64(impossibleWh-23_000))

	for _, id := range feasibleIDs {
		c.patchCharger(id, object{"demand_max_amps": maxAmps, "vehicle_id": "tag-" + id, "battery_wh": 2 * neededWh, "state_of_charge_percent": 50, "energy_speedup": 50})
	}
	c.patchCharger("impossible", object{"demand_max_amps": maxAmps, "vehicle_id": "truck", "battery_wh": 2 * impossibleWh, "state_of_charge_percent": 50, "energy_speedup": 50})
	isReady := func(vehicle client.VehicleReadiness) bool { return vehicle.State == client.ReadinessReady }
	vehicles := c.waitForVehicles(func(vehicles map[string]client.VehicleReadiness) bool { return isReady(vehicles[feasibleIDs[0]]) })
	assert.Equal(t, "bus", vehicles[feasibleIDs[0]].Vehicle)
	assert.False(t, isReady(vehicles[feasibleIDs[3]]), "the last to leave was not the last to charge")
	c.waitForOutput("explain impossible", `(?s)serves this one last.*forecast to leave [\d.]+ kWh short`)

	c.recordMarker(history.MarkerFaultStart)
	require.NoError(t, c.findNorthOwner().Kill())
	c.recordMarker(history.MarkerFaultEnd)
	vehicles = c.waitForVehicles(func(vehicles map[string]client.VehicleReadiness) bool {
		return !slices.ContainsFunc(feasibleIDs, func(id string) bool { return !isReady(vehicles[id]) })
	})
	for _, id := range feasibleIDs {
		assert.GreaterOrEqual(t, vehicles[id].DeliveredWh, int64(neededWh*9/10), id)
	}
	assert.Equal(t, client.ReadinessShort, vehicles["impossible"].State)
	waitUntil(t, func() error {
		if amps := c.getCharger("impossible").ActiveAmps; amps == 0 {
			return fmt.Errorf("the remaining vehicle gets %d A", amps)
		}
		return nil
	})
}

func TestObjectivesDeferOnlyWhatMayWait(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 200, "flexible", "urgent", "fallback", "unplanned")
	removeFallbacks(depot)
	depot.Chargers[2].FallbackAmps = fallbackAmps
	c := startCluster(t, depot)
	operator, now := c.newOperatorClient(), time.Now()
	setObjective := func(objective string) {
		_, err := operator.PutPlanSettings(t.Context(), client.PlanSettings{Depot: "north", Objective: objective}, client.WriteOptions{})
		require.NoError(t, err)
	}
	expensive := client.DatedPrice{StartTime: now.Add(-time.Hour), EndTime: now.Add(3 * time.Hour), PricePerKWh: 0.4}
	_, err := operator.PutTariff(t.Context(), client.Tariff{Depot: "north", Currency: "EUR", PricePerKWh: new(0.1), Prices: []client.DatedPrice{expensive}}, client.WriteOptions{})
	require.NoError(t, err)
	_, err = operator.ApplyDepartureBatch(t.Context(), client.DepartureBatch{Put: []client.Departure{
		{ID: "flexible", Charger: "flexible", DepartureTime: now.Add(12 * time.Hour), EnergyWh: 20_000},
		{ID: "fallback", Charger: "fallback", DepartureTime: now.Add(12 * time.Hour), EnergyWh: 20_000},
		{ID: "urgent", Charger: "urgent", DepartureTime: now.Add(90 * time.Minute), EnergyWh: 20_000},
	}}, client.WriteOptions{})
	require.NoError(t, err)
	c.plug("flexible", "urgent", "fallback", "unplanned")

	setObjective("cost")
	c.waitForLimits(limits{"flexible": 0, "urgent": maxAmps, "fallback": fallbackAmps, "unplanned": maxAmps})
	c.waitForOutput("explain flexible", `deferred to a lower price\. It is forecast to start in [23] h \d+ min`)
	c.waitForOutput("status north", `flexible +main +paused .*plan \(price\), starts in 1\d\d min`)

	setObjective("peak")
	c.waitForOutput("explain flexible", `deferred to keep the depot's peak low`)
	c.waitForLimits(limits{"urgent": maxAmps, "unplanned": maxAmps})

	setObjective("")
	c.waitForLimits(limits{"flexible": maxAmps, "urgent": maxAmps, "fallback": maxAmps, "unplanned": maxAmps})
}
