package night

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	testDepotID     = "yard"
	testChargerAmps = 16
	testBatteryWh   = 100_000
	// testTickDuration is the period of the simulated vehicles, and a third of a lease.
	testTickDuration = 10 * time.Second
)

var testStartTime = time.Date(2027, time.January, 11, 22, 0, 0, 0, time.UTC)

// testVehicle is the true state of a vehicle, whose need is exactly the declared one.
type testVehicle struct {
	departure *wire.Departure
	// port is nil while it is unplugged.
	port *testPort
	// deliveredWh is the sum over its sessions. It stops by itself at capacityWh.
	deliveredWh, capacityWh float64
	phaseCount, maxAmps     float64
	// With isAsleep, it draws nothing.
	isAsleep bool
	// falsePercent and ownNeedWh, unless they are 0, are reported as its state of charge and its need.
	falsePercent int32
	ownNeedWh    int64
}

// testPort is a charger with one connector.
type testPort struct {
	*device
	id        string
	vehicle   *testVehicle
	session   *chargerpb.Session
	sessionWh float64
	ended     []*chargerpb.Session
	isFaulted bool
	// stopCount counts the changes of limitAmps to 0 while a vehicle is plugged in.
	limitAmps, stopCount int
}

// testDepot runs vehicles with faults on a cluster.
type testDepot struct {
	*cluster
	t            *testing.T
	ports        []*testPort
	vehicles     []*testVehicle
	sessionCount uint64
}

// newTestDepot has a tariff whose first two hours are expensive.
func newTestDepot(t *testing.T, chargerCount int, ratingAmps int32, objective string) *testDepot {
	config := &topology.Depot{ID: testDepotID, Circuits: []topology.Circuit{{ID: "main", RatingAmps: ratingAmps}}}
	for index := range chargerCount {
		config.Chargers = append(config.Chargers, topology.Charger{ID: fmt.Sprint("charger-", index), Circuit: "main", MaxAmps: testChargerAmps})
	}
	c, err := newCluster(testStartTime, wire.EncodeDepot(config))
	require.NoError(t, err)
	d := &testDepot{cluster: c, t: t}
	for index, config := range c.depot.Chargers {
		d.ports = append(d.ports, &testPort{device: c.devices[index], id: config.Id})
	}
	d.saveItem(wire.PlanningKind_PLANNING_KIND_SETTINGS, testDepotID, &wire.PlanningItem{Settings: &wire.PlanSettings{DepotId: testDepotID, Objective: objective}})
	d.saveItem(wire.PlanningKind_PLANNING_KIND_TARIFF, testDepotID, &wire.PlanningItem{Tariff: &wire.Tariff{
		DepotId: testDepotID, Currency: "EUR", BaseMicrosPerKwh: new(int64(100_000)),
		Prices: []*wire.DatedPrice{{StartUnixMicros: testStartTime.UnixMicro(), EndUnixMicros: testStartTime.Add(2 * time.Hour).UnixMicro(), MicrosPerKwh: 400_000}},
	}})
	return d
}

func (d *testDepot) saveItem(kind wire.PlanningKind, id string, item *wire.PlanningItem) {
	batch := &wire.PlanningBatch{Operations: []*wire.PlanningOperation{{Kind: kind, Id: id, Item: item}}}
	require.NoError(d.t, d.saveWrite(&wire.Write{Change: &wire.Write_Planning{Planning: batch}}))
}

func (d *testDepot) saveDeparture(v *testVehicle) {
	d.saveItem(wire.PlanningKind_PLANNING_KIND_DEPARTURE, v.departure.Id, &wire.PlanningItem{Departure: v.departure.CloneVT()})
}

// addVehicle registers a vehicle, and saves a departure that names port.
func (d *testDepot) addVehicle(port *testPort, stay time.Duration, neededWh int64) *testVehicle {
	id := fmt.Sprint("van-", len(d.vehicles))
	v := &testVehicle{capacityWh: float64(neededWh), phaseCount: topology.PhaseCount, maxAmps: testChargerAmps, departure: &wire.Departure{
		Id: id, VehicleId: id, ChargerId: port.id, DepartureUnixMicros: testStartTime.Add(stay).UnixMicro(), EnergyWh: neededWh,
	}}
	d.vehicles = append(d.vehicles, v)
	d.saveItem(wire.PlanningKind_PLANNING_KIND_VEHICLE, id, &wire.PlanningItem{Vehicle: &wire.Vehicle{Id: id, DepotId: testDepotID, BatteryWh: testBatteryWh}})
	d.saveDeparture(v)
	return v
}

func (d *testDepot) plugVehicle(v *testVehicle, port *testPort) {
	d.sessionCount++
	v.port, port.vehicle, port.sessionWh = port, v, 0
	port.session = &chargerpb.Session{Id: d.sessionCount, StartedAt: d.readChargerClock(), VehicleKey: charger.HashVehicleID(v.departure.VehicleId)}
}

func (d *testDepot) unplugVehicle(v *testVehicle) {
	if port := v.port; port != nil {
		port.session.EndedAt, port.session.EnergyWh = d.readChargerClock(), int64(port.sessionWh)
		v.port, port.vehicle, port.session, port.ended = nil, nil, nil, append(port.ended, port.session)
	}
}

// runTick charges each vehicle under the limit in force, and then lets the chargers report.
func (d *testDepot) runTick() {
	d.now = unit.Instant((time.Duration(d.now) + testTickDuration).Truncate(testTickDuration))
	for _, port := range d.ports {
		connector, demand := port.chargeVehicle(d.readChargerClock())
		port.SetConnectors(connector)
		actions := port.HandleDemand(d.readChargerClock(), demand)
		if actions.Status == nil {
			actions = port.RequestStatus(d.readChargerClock())
		}
		d.performActions(port.device, actions)
	}
	require.NoError(d.t, d.exchangeMessages())
}

func (d *testDepot) runFor(duration time.Duration) {
	for range duration / testTickDuration {
		d.runTick()
	}
}

// chargeVehicle advances by one tick, and returns what the charger reports. As in OCPP, a limit of 0 A hides that a vehicle has stopped.
func (p *testPort) chargeVehicle(clock int64) (*chargerpb.Connector, charger.Demand) {
	connector, v := &chargerpb.Connector{Id: 1, State: chargerpb.ConnectorState_CONNECTOR_STATE_AVAILABLE, EndedSessions: p.ended}, p.vehicle
	previousAmps := p.limitAmps
	if p.limitAmps = int(p.GetLimit().ActiveAmps); v != nil && previousAmps > 0 && p.limitAmps == 0 {
		p.stopCount++
	}
	demand, drawAmps := charger.Demand{}, 0.0
	switch {
	case p.isFaulted:
		connector.State = chargerpb.ConnectorState_CONNECTOR_STATE_FAULTED
	case v == nil:
	case p.limitAmps == 0:
		connector.State, demand.MaxAmps = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_CHARGER, testChargerAmps
	case v.isAsleep || v.deliveredWh >= v.capacityWh:
		connector.State, demand.MaxAmps = chargerpb.ConnectorState_CONNECTOR_STATE_SUSPENDED_BY_VEHICLE, topology.DefaultMinAmps
	default:
		connector.State, demand.MaxAmps, drawAmps = chargerpb.ConnectorState_CONNECTOR_STATE_CHARGING, testChargerAmps, min(float64(p.limitAmps), v.maxAmps)
	}
	if v == nil {
		return connector, demand
	}
	watts := drawAmps * v.phaseCount * float64(topology.DefaultVoltage)
	v.deliveredWh, p.sessionWh = v.deliveredWh+watts*testTickDuration.Hours(), p.sessionWh+watts*testTickDuration.Hours()
	connector.Session, connector.PowerWatts, p.measuredAmps = p.session.CloneVT(), new(int32(watts)), new(int32(math.Round(drawAmps)))
	connector.Session.EnergyWh, connector.Session.SampledAt, demand.SessionEnergyWh = int64(p.sessionWh), clock, int64(p.sessionWh)
	if v.falsePercent > 0 {
		connector.Session.StateOfChargePercent, connector.Session.StateOfChargeEnergyWh = new(v.falsePercent), int64(p.sessionWh)
	}
	if v.ownNeedWh > 0 {
		connector.Session.Needs = &chargerpb.ChargingNeeds{EnergyWh: v.ownNeedWh}
	}
	return connector, demand
}

// findReadiness returns nil if the vehicle's departure is not listed.
func (d *testDepot) findReadiness(v *testVehicle) *wire.VehicleReadiness {
	for _, listed := range d.owner.GetReadiness().Vehicles {
		if listed.DepartureId == v.departure.Id {
			return listed
		}
	}
	return nil
}

// hasNeed allows the tolerance of docs/planning.md.
func (v *testVehicle) hasNeed() bool {
	return v.deliveredWh >= float64(v.departure.EnergyWh)-testBatteryWh/100
}
