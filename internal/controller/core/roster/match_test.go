package roster_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestDepartureOfAPluggedVehicle(t *testing.T) {
	putShifts := func(f *fixture) {
		f.putDeparture("first", 3, 1, &wire.Departure{ChargerId: "a", ArrivalUnixMicros: getMicros(-1)})
		f.putDeparture("second", 10, 1, &wire.Departure{ChargerId: "a", ArrivalUnixMicros: getMicros(2.5)})
	}
	for name, test := range map[string]struct {
		prepare                 func(*fixture)
		arrivalHours, planHours float64
		expectedID              string
	}{
		"by charger": {prepare: func(f *fixture) { f.putDeparture("d", 8, 1, &wire.Departure{ChargerId: "a"}) }, expectedID: "d"},
		"by tag, before the charger's": {prepare: func(f *fixture) {
			f.putItem(&wire.PlanningItem{Vehicle: &wire.Vehicle{Id: "van", TagHashes: [][]byte{planning.HashTag([]byte("key"), charger.HashVehicleID("tag"))}}})
			f.putDeparture("charger", 4, 1, &wire.Departure{ChargerId: "a"})
			f.putDeparture("vehicle", 8, 1, &wire.Departure{VehicleId: "van"})
		}, expectedID: "vehicle"},
		"by its own id at another charger": {prepare: func(f *fixture) { f.putDeparture("d", 8, 1, &wire.Departure{VehicleId: "tag", ChargerId: "b"}) }, expectedID: "d"},
		"not that of another vehicle": {prepare: func(f *fixture) {
			f.putItem(&wire.PlanningItem{Vehicle: &wire.Vehicle{Id: "tag"}})
			f.putDeparture("d", 8, 1, &wire.Departure{VehicleId: "other", ChargerId: "a"})
		}},
		"not that of another connector": {prepare: func(f *fixture) { f.putDeparture("d", 8, 1, &wire.Departure{ChargerId: "a", ConnectorId: 2}) }},
		"not long before its arrival": {prepare: func(f *fixture) {
			f.putDeparture("d", 20, 1, &wire.Departure{ChargerId: "a", ArrivalUnixMicros: getMicros(9)})
		}},
		"the first shift":                    {prepare: putShifts, expectedID: "first"},
		"the second after an early change":   {prepare: putShifts, arrivalHours: 2.6, planHours: 2.6, expectedID: "second"},
		"the first while it overstays":       {prepare: putShifts, planHours: 4, expectedID: "first"},
		"not one from before it had arrived": {prepare: func(f *fixture) { f.putDeparture("d", 1, 1, &wire.Departure{ChargerId: "a"}) }, arrivalHours: 1.5, planHours: 1.5},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 48)
			test.prepare(f)
			f.hours = test.arrivalHours
			f.reportConnectors(0, f.newConnector("tag"))
			f.hours = test.planHours
			assert.Equal(t, test.expectedID, f.planVehicle().DepartureId)
		})
	}
}

func TestSourcesOfTimeAndNeed(t *testing.T) {
	f := newFixture(t, 48)
	f.putDefault("")
	connector := f.newConnector("")
	f.reportConnectors(0, connector)
	assertSource := func(source string, departureHours float64, neededWh int64) {
		t.Helper()
		v := f.planVehicle()
		assert.Equal(t, []any{source, getMicros(departureHours), neededWh}, []any{v.Source, v.DepartureUnixMicros, v.NeededWh})
	}
	assertSource("default", 10, 2*fullHourWh)

	connector = connector.CloneVT()
	connector.Session.Needs = &chargerpb.ChargingNeeds{DepartureAt: getMicros(7), EnergyWh: 5000}
	assert.True(t, f.reportConnectors(0, connector))
	assertSource("vehicle", 7, 5000)

	f.putDeparture("d", 6, 3, &wire.Departure{ChargerId: "a"})
	assertSource("departure", 6, 5000)
	f.putDeparture("d", 9, 3, &wire.Departure{ChargerId: "a"})
	assertSource("vehicle", 7, 5000)
}

func TestTargetPercentFollowsTheStateOfCharge(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 0, &wire.Departure{ChargerId: "a", TargetPercent: 80, BatteryWh: 100_000})
	connector := f.newConnector("")
	f.reportConnectors(0, connector)
	assert.Equal(t, "unknown", f.planVehicle().State)

	connector.Session.StateOfChargePercent = new(int32(50))
	v := f.planVehicle()
	assert.Equal(t, []any{"on_track", int64(30_000)}, []any{v.State, v.NeededWh})
	// Only a report shows that the target is reached.
	connector.Session.EnergyWh = 40_000
	assert.Equal(t, "on_track", f.planVehicle().State)
	connector.Session.StateOfChargePercent = new(int32(80))
	assert.Equal(t, "ready", f.planVehicle().State)
}

func TestOnlyEventsThatMatterAskForAPlan(t *testing.T) {
	f := newFixture(t, 48)
	assert.True(t, f.reportDemand(16, 0))
	key := f.chargers[0].VehicleKey
	assert.False(t, f.reportDemand(16, 5000))
	assert.True(t, f.reportDemand(10, 5000))
	assert.Equal(t, key, f.chargers[0].VehicleKey)
	assert.True(t, f.reportDemand(10, 0), "the unplugging of the first vehicle was lost")
	assert.NotEqual(t, key, f.chargers[0].VehicleKey)
}
