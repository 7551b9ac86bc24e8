package roster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// fullHourWh is the energy of an hour at 16 A on three phases.
const fullHourWh = 16 * 3 * 230

const (
	available = chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE
	charging  = chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING
	suspended = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE
	paused    = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER
	finished  = chargerpb.ConnectorState_CONNECTOR_STATE_FINISHED
	faulted   = chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED
)

// startTime is 20:00 on a Monday.
var startTime = time.Date(2027, time.January, 11, 20, 0, 0, 0, time.UTC)

func getMicros(hours float64) int64 {
	return startTime.Add(time.Duration(hours * float64(time.Hour))).UnixMicro()
}

// fixture is a depot with the chargers a, b and c of 16 A. Its chargers' clocks read the Unix time.
type fixture struct {
	t                 *testing.T
	layout            *layout.Layout
	items             *planning.Depot
	active, scheduled []*wire.Rule
	chargers          []roster.Charger
	hours             float64
	sessionCount      uint64
	result            *roster.Result
}

func newFixture(t *testing.T, ratingAmps int32) *fixture {
	depot := &topology.Depot{ID: "north", Circuits: []topology.Circuit{{ID: "main", RatingAmps: ratingAmps}}}
	for _, id := range []string{"a", "b", "c"} {
		depot.Chargers = append(depot.Chargers, topology.Charger{ID: id, Circuit: "main", MaxAmps: 16})
	}
	f := &fixture{t: t, layout: layout.New(wire.EncodeDepot(depot), nil), chargers: slices.Repeat([]roster.Charger{{IsFast: true, HasAnswered: true}}, 3)}
	for index := range f.chargers {
		f.observeCharger(index)
	}
	return f
}

func (f *fixture) getInstant() unit.Instant {
	return unit.Instant(f.hours * float64(time.Hour))
}

func (f *fixture) observeCharger(index int) (needsPlan bool) {
	return f.chargers[index].Observe(f.getInstant(), &f.chargers[index])
}

func (f *fixture) putItem(item *wire.PlanningItem) {
	f.items = f.items.Apply(&wire.PlanningUpdate{PutItems: []*wire.PlanningItem{item}, TagKey: []byte("key")})
}

// putDeparture completes departure, which may name a charger, a vehicle and an arrival.
func (f *fixture) putDeparture(id string, departureHours, chargingHours float64, departure *wire.Departure) {
	departure.Id, departure.DepartureUnixMicros, departure.EnergyWh = id, getMicros(departureHours), int64(chargingHours*fullHourWh)
	f.putItem(&wire.PlanningItem{Departure: departure})
}

func (f *fixture) putDefault(objective string) {
	f.putItem(&wire.PlanningItem{Settings: &wire.PlanSettings{Objective: objective, DefaultDeparture: &wire.DefaultDeparture{Time: "06:00", EnergyWh: 2 * fullHourWh}}})
}

// reportConnectors gives the charger a demand if a connector is charging.
func (f *fixture) reportConnectors(index int, connectors ...*chargerpb.Connector) (needsPlan bool) {
	c := &f.chargers[index]
	c.Demand.MaxAmps = 0
	for position, connector := range connectors {
		if connector.Id = int32(position + 1); connector.State == charging || connector.State == paused {
			c.Demand.MaxAmps = 16
		}
	}
	c.Connectors.Record(f.getInstant(), &chargerpb.Status{Clock: getMicros(f.hours), Connectors: connectors})
	return f.observeCharger(index)
}

func (f *fixture) newConnector(vehicleID string) *chargerpb.Connector {
	f.sessionCount++
	return &chargerpb.Connector{State: charging, Session: &chargerpb.Session{Id: f.sessionCount, StartedAt: getMicros(f.hours), VehicleKey: charger.HashVehicleID(vehicleID)}}
}

// reportCharging lets a new vehicle at the charger a draw for chargingHours, in no time, and then reports each of states.
func (f *fixture) reportCharging(vehicleID string, chargingHours float64, states ...chargerpb.ConnectorState) *chargerpb.Connector {
	connector := f.newConnector(vehicleID)
	f.chargers[0].LimitAmps = 16
	f.reportConnectors(0, connector)
	for _, state := range append([]chargerpb.ConnectorState{charging}, states...) {
		connector = connector.CloneVT()
		if connector.State, connector.Session.EnergyWh, f.chargers[0].LimitAmps = state, int64(chargingHours*fullHourWh), 16; state == paused {
			f.chargers[0].LimitAmps = 0
		}
		f.reportConnectors(0, connector)
	}
	return connector
}

// reportPower lets a new vehicle at the charger a draw watts under a limit of 16 A for a minute.
func (f *fixture) reportPower(watts int32) {
	connector := f.newConnector("")
	connector.PowerWatts, f.chargers[0].LimitAmps = &watts, 16
	f.reportConnectors(0, connector)
	f.hours += 1.0 / 60
	f.reportConnectors(0, connector)
}

// reportEnd ends the session of connector at the charger a.
func (f *fixture) reportEnd(connector *chargerpb.Connector) {
	session := connector.Session.CloneVT()
	session.EndedAt = getMicros(f.hours)
	f.reportConnectors(0, &chargerpb.Connector{State: available, EndedSessions: []*chargerpb.Session{session}})
}

// setOCPPModel makes the charger a an OCPP charger with maxAmps.
func (f *fixture) setOCPPModel(maxAmps int32, model topology.OCPPModel) {
	depot := &topology.Depot{ID: "north", Circuits: []topology.Circuit{{ID: "main", RatingAmps: 400}}, Chargers: []topology.Charger{
		{ID: "a", Circuit: "main", MaxAmps: maxAmps, Protocol: topology.ProtocolOCPP, OCPP: &model},
	}}
	f.layout, f.chargers = layout.New(wire.EncodeDepot(depot), nil), f.chargers[:1]
}

// reportDemand is a Status of the charger a, with firmware that reports no connectors.
func (f *fixture) reportDemand(maxAmps unit.Amps, energyWh int64) (needsPlan bool) {
	f.chargers[0].Demand = allocator.Demand{MaxAmps: maxAmps, EnergyWh: energyWh}
	return f.observeCharger(0)
}

func (f *fixture) newInput() *roster.Input {
	return &roster.Input{
		Now: unit.StoreTime(getMicros(f.hours)), Instant: f.getInstant(), Layout: f.layout, Items: f.items, Location: time.UTC, Previous: f.result,
		Policy: policy.New(f.layout, f.active), Scheduled: schedule.NewRules(f.scheduled, policy.WideSelection{}), Chargers: slices.Clone(f.chargers),
	}
}

func (f *fixture) computePlan() *wire.DepotReadiness {
	f.t.Helper()
	f.result = new(roster.Planner).ComputeResult(f.newInput())
	require.Empty(f.t, f.result.Failure)
	return f.result.Readiness
}

// planVehicle returns the first vehicle at the charger a.
func (f *fixture) planVehicle() *wire.VehicleReadiness {
	f.t.Helper()
	f.computePlan()
	require.NotEmpty(f.t, f.result.Chargers[0].Vehicles)
	return f.result.Chargers[0].Vehicles[0]
}

func (f *fixture) planDeparture(id string) *wire.VehicleReadiness {
	f.t.Helper()
	vehicles := f.computePlan().Vehicles
	index := slices.IndexFunc(vehicles, func(v *wire.VehicleReadiness) bool { return v.DepartureId == id })
	require.GreaterOrEqual(f.t, index, 0, "departure %s is not listed", id)
	return vehicles[index]
}
