package roster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func (f *fixture) listStates() (states []string) {
	for _, v := range f.computePlan().Vehicles {
		states = append(states, describeState(v))
	}
	return states
}

// putEveningPeak makes the first hours expensive.
func (f *fixture) putEveningPeak(hours float64) {
	f.putItem(&wire.PlanningItem{Settings: &wire.PlanSettings{Objective: "cost"}})
	f.putItem(&wire.PlanningItem{Tariff: &wire.Tariff{
		BaseMicrosPerKwh: new(int64(100_000)), Prices: []*wire.DatedPrice{{StartUnixMicros: getMicros(0), EndUnixMicros: getMicros(hours), MicrosPerKwh: 300_000}},
	}})
}

func TestForecastUsesThePowerThatAChargerOffers(t *testing.T) {
	for name, test := range map[string]struct {
		maxAmps    int32
		model      topology.OCPPModel
		expectedWh int64
	}{
		"DC":              {269, topology.OCPPModel{Unit: topology.UnitWatts, Output: topology.OutputDC}, 300_000},
		"AC in watts":     {32, topology.OCPPModel{Unit: topology.UnitWatts, Output: topology.OutputAC}, 11_900},
		"a divided limit": {32, topology.OCPPModel{Connectors: 2}, 2 * fullHourWh},
	} {
		f := newFixture(t, 400)
		f.setOCPPModel(test.maxAmps, test.model)
		f.putDeparture("d", 2, 40, &wire.Departure{ChargerId: "a"})
		f.reportDemand(unit.Amps(test.maxAmps), 0)
		assert.InEpsilon(t, test.expectedWh, f.planVehicle().ExpectedWh, 0.01, name)
	}
}

func TestExpectedVehiclesNeedAConnectorEach(t *testing.T) {
	f := newFixture(t, 200)
	for index := range 5 {
		f.putDeparture(fmt.Sprint(index), 5, 4, &wire.Departure{VehicleId: fmt.Sprint("van-", index)})
	}
	f.putDeparture("after the others", 10, 4, &wire.Departure{VehicleId: "van-5"})
	assert.Equal(t, []string{"unknown", "unknown", "on_track", "on_track", "on_track", "on_track"}, f.listStates())
	assert.NotEmpty(t, f.result.Readiness.Problem)
	assert.GreaterOrEqual(t, f.planDeparture("after the others").StartUnixMicros, getMicros(5))
}

func TestExpectedVehiclesShareTheLimitOfAStation(t *testing.T) {
	f := newFixture(t, 400)
	f.setOCPPModel(16, topology.OCPPModel{Connectors: 2, LimitMode: topology.LimitStation})
	for connector := range uint32(2) {
		f.putDeparture(fmt.Sprint(connector), 5, 3, &wire.Departure{ChargerId: "a", ConnectorId: connector + 1, ArrivalUnixMicros: getMicros(1)})
	}
	assert.Equal(t, []string{"short by 1.0 h: time", "short by 1.0 h: time"}, f.listStates())
}

func TestVehicleIsNotDeferredWhileAnotherNeedsItsCharger(t *testing.T) {
	f := newFixture(t, 48)
	f.putEveningPeak(4)
	f.putDeparture("d", 10, 1, &wire.Departure{ChargerId: "a"})
	f.reportPower(fullHourWh)
	assert.Equal(t, "price", f.planVehicle().WaitReason)
	f.putDeparture("next", 10.5, 2, &wire.Departure{VehicleId: "van", ChargerId: "a"})
	assert.Equal(t, []any{"", "unknown"}, []any{f.planVehicle().WaitReason, f.planDeparture("next").State})
}

func TestExpectedVehicleAtAChargerThatCannotChargeIt(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 4, &wire.Departure{ChargerId: "a", ArrivalUnixMicros: getMicros(1)})
	f.reportConnectors(0, &chargerpb.Connector{State: faulted})
	assert.Equal(t, []string{"short by 4.0 h: fault"}, f.listStates())

	f.putDeparture("small", 12, 0.05, &wire.Departure{ChargerId: "a", BatteryWh: 100_000, ArrivalUnixMicros: getMicros(9)})
	assert.Equal(t, "short", f.planDeparture("small").State, "its whole need is within the tolerance")
	f.items = f.items.Apply(&wire.PlanningUpdate{DeletedItems: []*wire.PlanningItemId{{Kind: wire.PlanningKind_PLANNING_KIND_DEPARTURE, Id: "small"}}})

	f.chargers[0].IsUncontrolled, f.chargers[0].IsUnreachable = true, true
	assert.True(t, f.reportConnectors(0, &chargerpb.Connector{State: available}))
	assert.Equal(t, []string{"unknown"}, f.listStates())
	assert.Less(t, f.result.ValidUntil, unit.DistantFuture)
	f.hours = 0.01
	assert.Equal(t, []string{"short by 4.0 h: uncontrolled"}, f.listStates())
}

func TestCutOffChargerOffersItsFallbackAndKeepsItsReservedCurrent(t *testing.T) {
	f := newFixture(t, 24)
	f.putDeparture("cut off", 4, 3, &wire.Departure{ChargerId: "a"})
	f.putDeparture("neighbour", 4, 3, &wire.Departure{ChargerId: "b"})
	c := &f.chargers[0]
	c.IsUncontrolled, c.IsUnreachable, c.LimitAmps, c.HeldAmps, c.AssuredAmps = true, true, 16, 16, 8
	f.reportConnectors(0, f.newConnector(""))
	f.reportConnectors(1, f.newConnector(""))
	f.hours = 1
	assert.Equal(t, []string{"short by 1.5 h: uncontrolled", "short by 1.5 h: cap"}, f.listStates())
}

func TestVehicleIsDeferredOnlyAsFarAsItsProvenPowerAllows(t *testing.T) {
	for name, test := range map[string]struct {
		watts                             int32
		chargingHours, expectedStartHours float64
	}{
		"not measured":                    {0, 1.5, 0},
		"not measured, with a small need": {0, 0.8, 2},
		"one phase":                       {fullHourWh / 3, 1.5, 0},
		"three phases":                    {fullHourWh, 1.5, 6},
	} {
		f := newFixture(t, 48)
		f.putEveningPeak(6)
		f.putDeparture("d", 10, test.chargingHours, &wire.Departure{ChargerId: "a"})
		f.reportPower(test.watts)
		assert.InDelta(t, getMicros(test.expectedStartHours), f.planVehicle().StartUnixMicros, float64(getMicros(0.25)-getMicros(0)), name)
	}
}

func TestMeasuredVehiclesShowThePhasesOfTheirModel(t *testing.T) {
	for watts, isDeferred := range map[int32]bool{fullHourWh: true, fullHourWh / 3: false} {
		f := newFixture(t, 48)
		f.putEveningPeak(4)
		f.putDeparture("d", 10, 3, &wire.Departure{ChargerId: "a", BatteryWh: 80_000, MaxAmps: 16})
		f.reportPower(0)
		assert.Empty(t, f.planVehicle().WaitReason)
		for _, measured := range []int32{watts, fullHourWh} {
			f.reportPower(measured)
			f.chargers[0].RecordSample(16, f.getInstant())
			f.computePlan()
		}
		f.reportPower(0)
		assert.Equal(t, isDeferred, f.planVehicle().WaitReason == "price")
	}
}

func TestRisingEnergyShowsASlowVehicleOnFirmwareWithoutConnectors(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 6.1, 4, &wire.Departure{ChargerId: "a"})
	f.chargers[0].LimitAmps = 16
	for minute := range 7 {
		f.hours = float64(minute) / 60
		f.reportDemand(16, int64(minute*fullHourWh/3/60))
	}
	assert.Equal(t, "short by 2.0 h: time", describeState(f.planVehicle()))
}

func TestObjectiveInventsNoShortfall(t *testing.T) {
	f := newFixture(t, 48)
	f.putEveningPeak(1)
	f.putDeparture("d", 5, 4.8, &wire.Departure{ChargerId: "a"})
	f.reportDemand(16, 0)
	assert.Equal(t, []string{"on_track"}, f.listStates())
}

func TestLaterShiftWithoutAnArrivalIsListedAsUnknownAndFirst(t *testing.T) {
	f := newFixture(t, 48)
	for _, hours := range []float64{4, 12, 28} {
		f.putDeparture(fmt.Sprint(hours), hours, 1, &wire.Departure{ChargerId: "a"})
	}
	assert.Equal(t, []string{"unknown", "on_track"}, f.listStates())
}

func TestCapOnAnOccupiedChargerLeavesAVehicleWithoutOneAlone(t *testing.T) {
	f := newFixture(t, 48)
	f.active = []*wire.Rule{{Id: "cap", Tier: "operator", Scope: &wire.Scope{Charger: "a"}, MaxAmps: new(int32(6))}}
	f.reportConnectors(0, f.newConnector(""))
	f.putDeparture("d", 3.25, 4, &wire.Departure{VehicleId: "van-1"})
	for _, id := range []string{"van-2", "van-3"} {
		f.putDeparture(id, 9, 1, &wire.Departure{VehicleId: id})
	}
	assert.Equal(t, "short by 1.0 h: not_plugged", describeState(f.planDeparture("d")))
}
