package roster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestEndedSessionCountsOnlyForItsOwnDeparture(t *testing.T) {
	for name, other := range map[string]*wire.Departure{"another vehicle": {VehicleId: "van-2"}, "an earlier shift": {ChargerId: "a"}} {
		for _, hasTakeover := range []bool{false, true} {
			f := newFixture(t, 48)
			f.putDeparture("own", 1.5, 1, &wire.Departure{VehicleId: "van-1", ChargerId: "a"})
			f.putDeparture("other", 0.5, 1, other)
			connector := f.reportCharging(other.VehicleId, 1)
			if f.computePlan(); hasTakeover {
				f.result = nil
			}
			f.hours = 0.25
			f.reportEnd(connector)
			assert.Equal(t, "ready", f.planDeparture("other").State, name)
			f.hours = 0.75
			assert.Zero(t, f.planDeparture("own").DeliveredWh, name)
		}
	}
}

func TestEnergyOfAStayIsTheSumOfItsSessions(t *testing.T) {
	for name, test := range map[string]struct {
		gapHours      float64
		vehicleID     string
		percent       int32
		hasTakeover   bool
		expectedHours int64
	}{
		"moved":                  {0.1, "van", 60, false, 2},
		"moved after a takeover": {0.1, "van", 60, true, 2},
		"away for an hour":       {1, "van", 60, false, 0},
		"has lost charge":        {0.1, "van", 50, false, 0},
	} {
		f := newFixture(t, 48)
		f.putDeparture("d", 8, 3, &wire.Departure{VehicleId: "van"})
		connector := f.reportCharging("van", 2)
		connector.Session.StateOfChargePercent = new(int32(60))
		if f.computePlan(); test.hasTakeover {
			f.result = nil
		}
		f.hours = 2
		f.reportEnd(connector)
		f.hours += test.gapHours
		connector = f.newConnector(test.vehicleID)
		connector.Session.StateOfChargePercent = &test.percent
		f.reportConnectors(1, connector)
		for range 2 {
			assert.Equal(t, test.expectedHours*fullHourWh, f.planDeparture("d").DeliveredWh, name)
		}
	}
}

func TestConnectorWithoutASessionDoesNotSplitAStay(t *testing.T) {
	for name, report := range map[string]func(*fixture){
		"preparing": func(f *fixture) {
			f.reportConnectors(0, &chargerpb.Connector{State: chargerpb.ConnectorState_CONNECTOR_STATE_PREPARING})
		},
		"only a stored demand": func(f *fixture) {
			f.chargers[0].Connectors, f.chargers[0].HasAnswered = nil, false
			f.reportDemand(16, 0)
		},
	} {
		f := newFixture(t, 48)
		f.putDeparture("d", 8, 3, &wire.Departure{ChargerId: "a"})
		connector := f.reportCharging("van", 2)
		f.computePlan()
		f.hours = 0.1
		f.reportEnd(connector)
		f.computePlan()
		f.hours = 0.2
		report(f)
		f.computePlan()
		f.reportConnectors(0, f.newConnector("van"))
		assert.EqualValues(t, 2*fullHourWh, f.planDeparture("d").DeliveredWh, name)
	}
}

func TestFullVehicleIsNotTriedAgain(t *testing.T) {
	for chargingHours, hasRank := range map[float64]bool{0.003: true, 1: false} {
		f := newFixture(t, 48)
		f.putDefault("")
		f.reportCharging("", chargingHours, suspended, paused)
		f.hours = 1
		f.computePlan()
		assert.Equal(t, hasRank, f.result.Chargers[0].Planned.Problem == "")
	}
}

func TestStateOfAChargedAndParkedVehicle(t *testing.T) {
	for name, test := range map[string]struct {
		departureHours, arrivalHours, planHours float64
		hasTakeover                             bool
		expected                                string
	}{
		"delayed":                           {8.2, 0, 7.5, false, "ready"},
		"its id is used for the next day":   {32, 0, 31.5, false, "short by 2.8 h: not_plugged"},
		"takeover with an arrival":          {8, -1, 7.5, true, "ready"},
		"takeover shortly before it leaves": {4.5, 0, 4, true, "ready"},
		"takeover without an arrival":       {8, 0, 7.5, true, "unknown"},
	} {
		f := newFixture(t, 48)
		departure := &wire.Departure{VehicleId: "van"}
		if test.arrivalHours != 0 {
			departure.ArrivalUnixMicros = getMicros(test.arrivalHours)
		}
		f.putDeparture("d", 8, 3, departure)
		connector := f.reportCharging("van", 3)
		f.computePlan()
		f.hours = 3
		f.reportEnd(connector)
		if f.computePlan(); test.hasTakeover {
			f.result = nil
		}
		f.putDeparture("d", test.departureHours, 3, departure.CloneVT())
		f.hours = test.planHours
		assert.Equal(t, test.expected, describeState(f.planDeparture("d")), name)
	}
}

func TestEndedSessionHasTheFinalStateOfCharge(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 0, &wire.Departure{ChargerId: "a", TargetPercent: 80, BatteryWh: 100_000})
	connector := f.newConnector("")
	connector.Session.StateOfChargePercent = new(int32(70))
	f.reportConnectors(0, connector)
	f.computePlan()
	connector = connector.CloneVT()
	connector.Session.StateOfChargePercent = new(int32(82))
	f.reportEnd(connector)
	assert.Equal(t, "ready", f.planDeparture("d").State)
}

func TestStopOfAVehicleWithTheDefaultDeparture(t *testing.T) {
	for name, test := range map[string]struct {
		chargingHours float64
		states        []chargerpb.ConnectorState
		expected      string
	}{
		"by itself":                 {1, []chargerpb.ConnectorState{suspended}, "ready"},
		"by itself, and then 0 A":   {1, []chargerpb.ConnectorState{suspended, paused}, "ready"},
		"again after a short start": {1, []chargerpb.ConnectorState{suspended, paused, charging, suspended}, "ready"},
		"asleep after a pause":      {1, []chargerpb.ConnectorState{paused, charging, suspended}, "unknown"},
		"asleep at once":            {0.003, []chargerpb.ConnectorState{paused, suspended}, "short by 2.0 h: stopped"},
		"its transaction has ended": {1, []chargerpb.ConnectorState{finished}, "unknown"},
	} {
		f := newFixture(t, 48)
		f.putDefault("")
		f.reportCharging("", test.chargingHours, test.states...)
		assert.Equal(t, test.expected, describeState(f.planVehicle()), name)
	}
}

func TestImplausibleReportsOfAVehicleDoNotReplaceItsDepartures(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 6, 3, &wire.Departure{ChargerId: "a"})
	connector := f.newConnector("")
	connector.Session.Needs, connector.Session.EnergyWh = &chargerpb.ChargingNeeds{EnergyWh: 60, DepartureAt: getMicros(0.001)}, 123
	connector.Session.StateOfChargePercent = new(int32(100))
	f.reportConnectors(0, connector)
	v := f.planVehicle()
	assert.Equal(t, []any{"on_track", int64(3 * fullHourWh), getMicros(6)}, []any{v.State, v.NeededWh, v.DepartureUnixMicros})

	connector = connector.CloneVT()
	connector.Session.StateOfChargePercent = new(int32(20))
	assert.True(t, f.reportConnectors(0, connector), "a correction asks for a plan")
}
