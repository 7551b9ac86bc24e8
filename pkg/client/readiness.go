package client

import (
	"context"
	"net/url"
	"time"
)

// ReadinessState says whether a vehicle will have its energy at departure.
type ReadinessState string

// The states of a vehicle, from the worst.
const (
	// ReadinessShort means that the vehicle is forecast to leave without its energy.
	ReadinessShort ReadinessState = "short"
	// ReadinessUnknown means that its departure or need is missing or implausible.
	ReadinessUnknown ReadinessState = "unknown"
	// ReadinessOnTrack means that it is forecast to have its energy in time.
	ReadinessOnTrack ReadinessState = "on_track"
	// ReadinessReady means that it has its energy, or has stopped because it is full.
	ReadinessReady ReadinessState = "ready"
)

// ReadinessSummary describes one depot's plan.
type ReadinessSummary struct {
	Depot        string     `json:"depot" doc:"The depot's id"`
	TimeZone     string     `json:"time_zone" doc:"The depot's IANA time zone"`
	Plan         string     `json:"plan" enum:"none,pending,order,full" doc:"none: no departure and no default; pending: vehicles share equally until the first plan; order: by urgency only; full: with shedding and the objective"`
	PlanTime     *time.Time `json:"plan_time,omitempty" doc:"When the plan's input was taken"`
	Objective    string     `json:"objective,omitempty" enum:"cost,peak" doc:"What the plan defers charging for"`
	Problem      string     `json:"problem,omitempty" doc:"Which of the depot's data the plan could not use"`
	IsInfeasible bool       `json:"is_infeasible,omitempty" doc:"No schedule meets all needs"`
	DeficitWh    int64      `json:"deficit_wh,omitempty" doc:"An estimate of what the best schedule misses"`
	VehicleCount int32      `json:"vehicle_count" doc:"The plugged and the expected vehicles"`
	ShortCount   int32      `json:"short_count" doc:"Those in the state short"`
	ShortfallWh  int64      `json:"shortfall_wh" doc:"The sum of their shortfalls"`
}

// DepotReadiness is the forecast of one depot.
type DepotReadiness struct {
	ReadinessSummary
	Vehicles []VehicleReadiness `json:"vehicles" doc:"The worst first"`
	Load     []LoadForecast     `json:"load" doc:"From plan_time until the last departure, for at most 48 hours"`
}

// FleetReadiness is the forecast of all depots that the token may see.
type FleetReadiness struct {
	Depots              []ReadinessSummary `json:"depots" doc:"Those with a departure or a default, the largest shortfall first"`
	Vehicles            []VehicleReadiness `json:"vehicles" doc:"The worst first"`
	OmittedVehicleCount int                `json:"omitted_vehicle_count,omitempty" doc:"The vehicles that vehicles lacks, because of limit or because they are ready or on track"`
	UnreportedDepots    []string           `json:"unreported_depots,omitempty" doc:"The depots whose controller did not answer, so that nothing is known of their vehicles"`
}

// VehicleReadiness is a plugged vehicle, or a departure whose vehicle is still to come.
type VehicleReadiness struct {
	Depot     string         `json:"depot" doc:"The depot's id"`
	Departure string         `json:"departure,omitempty" doc:"The id of its departure"`
	Vehicle   string         `json:"vehicle,omitempty" doc:"The vehicle's id, if it is known"`
	Charger   string         `json:"charger,omitempty" doc:"Where it is plugged in or expected"`
	Connector uint32         `json:"connector,omitempty" doc:"The charger's connector, from 1"`
	Source    string         `json:"source,omitempty" enum:"departure,vehicle,default" doc:"Of its time and need: a departure, the vehicle's own message, or the depot's default"`
	State     ReadinessState `json:"state" enum:"short,unknown,on_track,ready" doc:"Whether it will have its energy at departure"`
	IsPlugged bool           `json:"is_plugged" doc:"False for a vehicle that is still expected"`

	ArrivalTime   *time.Time `json:"arrival_time,omitempty" doc:"When a vehicle that is not plugged in is expected"`
	DepartureTime *time.Time `json:"departure_time,omitempty" doc:"When it leaves"`
	StartTime     *time.Time `json:"start_time,omitempty" doc:"When it is forecast to draw current"`
	FinishTime    *time.Time `json:"finish_time,omitempty" doc:"When it is forecast to have its need"`

	NeededWh      int64  `json:"needed_wh,omitempty" doc:"The need of the whole stay, if it is known"`
	DeliveredWh   int64  `json:"delivered_wh" doc:"The energy so far"`
	ExpectedWh    int64  `json:"expected_wh" doc:"The forecast of delivered_wh at departure"`
	ShortfallWh   int64  `json:"shortfall_wh,omitempty" doc:"What it will lack at departure"`
	ChargePercent *int32 `json:"charge_percent,omitempty" doc:"The reported state of charge"`
	TargetPercent *int32 `json:"target_percent,omitempty" doc:"The state of charge to reach"`

	ShortfallReason string `json:"shortfall_reason,omitempty" doc:"time: its stay is too short; cap: the caps leave too little even for it alone; capacity: the vehicles together need more than limiting_circuit carries; uncontrolled: its limit cannot be changed; not_plugged: it is not plugged in; fault: its connector reports a fault; stopped: it is plugged in, but draws nothing"`
	LimitingCircuit string `json:"limiting_circuit,omitempty" doc:"The circuit that causes the shortfall"`
	WaitReason      string `json:"wait_reason,omitempty" doc:"Why it gets no current now: not_plugged, uncontrolled, cap, order (more urgent vehicles charge first), shed, price or peak"`
	Rank            int32  `json:"rank,omitempty" doc:"From 1 for the first to be served; absent if it demands no current"`
	IsShed          bool   `json:"is_shed,omitempty" doc:"It is served last, so that more of the others are fully charged"`
	Problem         string `json:"problem,omitempty" doc:"Which of its data is missing or implausible"`
}

// LoadForecast is the mean power at a depot's root circuit in one interval.
type LoadForecast struct {
	StartTime     time.Time `json:"start_time" doc:"Inclusive"`
	EndTime       time.Time `json:"end_time" doc:"Exclusive"`
	ChargerWatts  int64     `json:"charger_watts" doc:"What the chargers are forecast to draw"`
	CapacityWatts int64     `json:"capacity_watts" doc:"What ratings, caps and the base load leave for chargers"`
	BaseLoadWatts int64     `json:"base_load_watts" doc:"The present load other than chargers"`
}

// ReadinessFilter selects the vehicles of a FleetReadiness.
type ReadinessFilter struct {
	// IncludesReady adds the vehicles that are ready or on track.
	IncludesReady bool
	// Limit is the most vehicles, or 0 for the server's default of 1,000.
	Limit uint32
}

// GetDepotReadiness returns the forecast for each vehicle of a depot, and for its load.
func (c *Client) GetDepotReadiness(ctx context.Context, id string) (*DepotReadiness, error) {
	return fetchJSON[DepotReadiness](ctx, c, newGetRequest("/v1/depots/"+url.PathEscape(id)+"/readiness", nil))
}

// GetFleetReadiness returns the worst vehicles of all depots.
func (c *Client) GetFleetReadiness(ctx context.Context, filter ReadinessFilter) (*FleetReadiness, error) {
	query := newQuery(nil, map[string]uint64{"limit": uint64(filter.Limit)})
	if filter.IncludesReady {
		query.Set("all", "true")
	}
	return fetchJSON[FleetReadiness](ctx, c, newGetRequest("/v1/readiness", query))
}
