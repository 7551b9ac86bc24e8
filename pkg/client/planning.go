package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
)

// What the planner is told.
type (
	// Departure says when a vehicle leaves a depot, and with how much energy.
	Departure = planning.Departure
	// Vehicle is an entry of the registry by which a plugged vehicle is recognized.
	Vehicle = planning.Vehicle
	// PlanSettings are one depot's default departure and objective.
	PlanSettings = planning.PlanSettings
	// DefaultDeparture applies to each plugged vehicle that has no departure.
	DefaultDeparture = planning.DefaultDeparture
	// Tariff has a depot's energy prices.
	Tariff = planning.Tariff
	// PriceWindow is a daily price of a Tariff.
	PriceWindow = planning.PriceWindow
	// DatedPrice is the price of one interval of a Tariff.
	DatedPrice = planning.DatedPrice
)

// DepartureBatch is applied atomically, under one version.
type DepartureBatch struct {
	Put        []Departure       `json:"put,omitempty" doc:"The departures to create or replace"`
	Delete     []string          `json:"delete,omitempty" doc:"The ids of departures to delete"`
	IfVersions map[string]uint64 `json:"if_versions,omitempty" doc:"For ids from put and delete, the version that the departure must have; 0 requires that it does not exist"`
}

// VehicleBatch is applied atomically, under one version.
type VehicleBatch struct {
	Put        []Vehicle         `json:"put,omitempty" doc:"The vehicles to create or replace"`
	Delete     []string          `json:"delete,omitempty" doc:"The ids of vehicles to delete"`
	IfVersions map[string]uint64 `json:"if_versions,omitempty" doc:"For ids from put and delete, the version that the vehicle must have; 0 requires that it does not exist"`
}

// DepartureFilter selects departures. A zero field selects all.
type DepartureFilter struct {
	Depot, Vehicle, Charger, Roster string
	// After is the NextAfter of the previous page.
	After string
	// Limit is the page size.
	Limit uint32
}

// VehicleFilter selects vehicles. A zero field selects all.
type VehicleFilter struct {
	Depot string
	// After is the NextAfter of the previous page.
	After string
	// Limit is the page size.
	Limit uint32
}

// DeparturePage is one page of departures.
type DeparturePage struct {
	Departures []Departure `json:"departures" doc:"In id order"`
	NextAfter  string      `json:"next_after,omitempty" doc:"Absent on the last page"`
	Revision   uint64      `json:"revision" doc:"The store's revision when the page was read"`
}

// VehiclePage is one page of vehicles.
type VehiclePage struct {
	Vehicles  []Vehicle `json:"vehicles" doc:"In id order"`
	NextAfter string    `json:"next_after,omitempty" doc:"Absent on the last page"`
	Revision  uint64    `json:"revision" doc:"The store's revision when the page was read"`
}

func getDeparturePath(id string) string { return "/v1/departures/" + url.PathEscape(id) }
func getVehiclePath(id string) string   { return "/v1/vehicles/" + url.PathEscape(id) }
func getSettingsPath(id string) string  { return "/v1/depots/" + url.PathEscape(id) + "/plan-settings" }
func getTariffPath(id string) string    { return "/v1/depots/" + url.PathEscape(id) + "/tariff" }

// PutDeparture creates or replaces the departure with departure.ID.
func (c *Client) PutDeparture(ctx context.Context, departure Departure, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getDeparturePath(departure.ID), departure, options))
}

// DeleteDeparture deletes a departure. One that is 24 h past is deleted by itself.
func (c *Client) DeleteDeparture(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getDeparturePath(id), nil, options))
}

// ApplyDepartureBatch applies all of batch or none of it.
func (c *Client) ApplyDepartureBatch(ctx context.Context, batch DepartureBatch, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/departures:batch", batch, options))
}

// GetDeparture returns a departure with its version.
func (c *Client) GetDeparture(ctx context.Context, id string) (*Departure, error) {
	return fetchJSON[Departure](ctx, c, newEditableRequest(getDeparturePath(id), nil))
}

// ListDepartures returns one page of departures.
func (c *Client) ListDepartures(ctx context.Context, filter DepartureFilter) (*DeparturePage, error) {
	query := newQuery(map[string]string{
		"depot": filter.Depot, "vehicle": filter.Vehicle, "charger": filter.Charger, "roster": filter.Roster, "after": filter.After,
	}, map[string]uint64{"limit": uint64(filter.Limit)})
	return fetchJSON[DeparturePage](ctx, c, newEditableRequest("/v1/departures", query))
}

// ListAllDepartures returns the departures of every page. Each page is a separate read.
func (c *Client) ListAllDepartures(ctx context.Context, filter DepartureFilter) ([]Departure, error) {
	departures := []Departure{}
	for {
		page, err := c.ListDepartures(ctx, filter)
		if err != nil {
			return nil, err
		}
		if departures, filter.After = append(departures, page.Departures...), page.NextAfter; filter.After == "" {
			return departures, nil
		}
	}
}

// PutVehicle creates or replaces the vehicle with vehicle.ID. If vehicle.Tags is nil, the stored tags remain.
func (c *Client) PutVehicle(ctx context.Context, vehicle Vehicle, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getVehiclePath(vehicle.ID), vehicle, options))
}

// DeleteVehicle deletes a vehicle, but not its departures.
func (c *Client) DeleteVehicle(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getVehiclePath(id), nil, options))
}

// ApplyVehicleBatch applies all of batch or none of it.
func (c *Client) ApplyVehicleBatch(ctx context.Context, batch VehicleBatch, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/vehicles:batch", batch, options))
}

// GetVehicle returns a vehicle with its version, and without its tags.
func (c *Client) GetVehicle(ctx context.Context, id string) (*Vehicle, error) {
	return fetchJSON[Vehicle](ctx, c, newEditableRequest(getVehiclePath(id), nil))
}

// ListVehicles returns one page of vehicles.
func (c *Client) ListVehicles(ctx context.Context, filter VehicleFilter) (*VehiclePage, error) {
	query := newQuery(map[string]string{"depot": filter.Depot, "after": filter.After}, map[string]uint64{"limit": uint64(filter.Limit)})
	return fetchJSON[VehiclePage](ctx, c, newEditableRequest("/v1/vehicles", query))
}

// ListAllVehicles returns the vehicles of every page. Each page is a separate read.
func (c *Client) ListAllVehicles(ctx context.Context, filter VehicleFilter) ([]Vehicle, error) {
	vehicles := []Vehicle{}
	for {
		page, err := c.ListVehicles(ctx, filter)
		if err != nil {
			return nil, err
		}
		if vehicles, filter.After = append(vehicles, page.Vehicles...), page.NextAfter; filter.After == "" {
			return vehicles, nil
		}
	}
}

// PutPlanSettings replaces the settings of settings.Depot.
func (c *Client) PutPlanSettings(ctx context.Context, settings PlanSettings, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getSettingsPath(settings.Depot), settings, options))
}

// DeletePlanSettings removes a depot's default departure and objective.
func (c *Client) DeletePlanSettings(ctx context.Context, depotID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getSettingsPath(depotID), nil, options))
}

// GetPlanSettings fails with the status 404 if the depot has none.
func (c *Client) GetPlanSettings(ctx context.Context, depotID string) (*PlanSettings, error) {
	return fetchJSON[PlanSettings](ctx, c, newEditableRequest(getSettingsPath(depotID), nil))
}

// PutTariff replaces the tariff of tariff.Depot.
func (c *Client) PutTariff(ctx context.Context, tariff Tariff, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getTariffPath(tariff.Depot), tariff, options))
}

// DeleteTariff removes a depot's tariff.
func (c *Client) DeleteTariff(ctx context.Context, depotID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getTariffPath(depotID), nil, options))
}

// GetTariff fails with the status 404 if the depot has none.
func (c *Client) GetTariff(ctx context.Context, depotID string) (*Tariff, error) {
	return fetchJSON[Tariff](ctx, c, newEditableRequest(getTariffPath(depotID), nil))
}
