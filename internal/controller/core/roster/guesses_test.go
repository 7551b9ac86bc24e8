package roster_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestSessionsAddUpUnderTheDefault(t *testing.T) {
	for name, c := range map[string]struct {
		endHours, gapHours float64
		vehicleID          string
		hasTakeover        bool
		expectedWh         int64
	}{
		"plugged in again":       {2, 0.1, "van", false, 2 * fullHourWh},
		"after a takeover":       {2, 0.1, "van", true, 2 * fullHourWh},
		"an unregistered tag":    {2, 0.1, "shared", false, 0},
		"another vehicle":        {2, 0.1, "other", false, 0},
		"away for an hour":       {2, 1, "van", false, 0},
		"after the default time": {9.9, 0.2, "van", false, 0},
	} {
		f := newFixture(t, 48)
		f.putDefault("")
		f.putItem(&wire.PlanningItem{Vehicle: &wire.Vehicle{Id: "van"}})
		connector := f.reportCharging(strings.Replace(c.vehicleID, "other", "van", 1), 2)
		f.computePlan()
		f.hours = c.endHours
		f.reportEnd(connector)
		if f.computePlan(); c.hasTakeover {
			f.result = nil
		}
		f.hours += c.gapHours
		f.reportConnectors(1, f.newConnector(c.vehicleID))
		for range 2 {
			assert.Equal(t, c.expectedWh, f.computePlan().Vehicles[0].DeliveredWh, name)
			f.hours++
		}
	}
}

func TestSessionThatEndsBeforeTheArrivalIsNotThatStay(t *testing.T) {
	for arrivalHours, expected := range map[float64]string{0.5: "ready", 3: "on_track"} {
		f := newFixture(t, 48)
		f.putDeparture("d", 14, 3, &wire.Departure{VehicleId: "van", ArrivalUnixMicros: getMicros(arrivalHours)})
		connector := f.reportCharging("van", 3)
		f.computePlan()
		f.hours = 1
		f.reportEnd(connector)
		assert.Equal(t, expected, f.planDeparture("d").State)
	}
}

func TestForecastUsesTheMeasuredCurrent(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 5.4, &wire.Departure{ChargerId: "a"})
	f.reportPower(fullHourWh * 10 / 16)
	f.chargers[0].RecordSample(10, f.getInstant())
	v := f.planVehicle()
	assert.Equal(t, "short", v.State)
	assert.InEpsilon(t, 5*fullHourWh, v.ExpectedWh, 0.01)
}

func TestPowerFromBeforeARaiseIsNoMeasurement(t *testing.T) {
	for sampleHours, expected := range map[float64]string{0.001: "on_track", 0.02: "short"} {
		f := newFixture(t, 48)
		f.putDeparture("d", 8, 6, &wire.Departure{ChargerId: "a"})
		connector := f.newConnector("")
		connector.PowerWatts, connector.Session.SampledAt = new(int32(fullHourWh/2)), getMicros(sampleHours)
		f.hours, f.chargers[0].LimitAmps = 0.002, 16
		f.reportConnectors(0, connector)
		f.hours = 0.02
		f.reportConnectors(0, connector)
		assert.Equal(t, expected, f.planVehicle().State)
	}
}

func TestVehicleThatItsChargerSuspendsUnderALimitHasStopped(t *testing.T) {
	for _, hasMeter := range []bool{true, false} {
		f := newFixture(t, 48)
		f.putDeparture("d", 8, 3, &wire.Departure{ChargerId: "a"})
		connector := f.reportCharging("", 1, paused)
		f.chargers[0].LimitAmps = 16
		f.reportConnectors(0, connector)
		assert.Equal(t, "on_track", f.planVehicle().State)
		if f.chargers[0].DrawsNothing = hasMeter; !hasMeter {
			f.hours = 0.05
		}
		assert.True(t, f.reportConnectors(0, connector))
		assert.Equal(t, "short by 2.0 h: stopped", describeState(f.planVehicle()))
	}
}

func TestVehicleBehindAnUnknownNeedIsUnknown(t *testing.T) {
	for batteryWh, expected := range map[int64]string{0: "unknown", 300_000: "unknown", 30_000: "on_track"} {
		f := newFixture(t, 16)
		f.active = []*wire.Rule{{Id: "first", Tier: "operator", Scope: &wire.Scope{Charger: "b"}, Priority: new(int32(10))}}
		f.putDeparture("d", 8, 2, &wire.Departure{ChargerId: "a"})
		f.reportConnectors(0, f.newConnector(""))
		bus := f.newConnector("")
		bus.Session.Needs = &chargerpb.ChargingNeeds{BatteryCapacityWh: batteryWh}
		f.reportConnectors(1, bus)
		assert.Equal(t, expected, f.planVehicle().State, "battery of %d Wh", batteryWh)
	}
}

func TestCapsLastBeyondTheHorizon(t *testing.T) {
	for capAmps, expected := range map[int32]string{0: "short", 6: "unknown", 16: "on_track"} {
		f := newFixture(t, 48)
		f.active = []*wire.Rule{{Id: "cap", Tier: "safety", Scope: &wire.Scope{Charger: "a"}, MaxAmps: &capAmps}}
		f.putDeparture("d", 70, 20, &wire.Departure{ChargerId: "a"})
		f.reportConnectors(0, f.newConnector(""))
		assert.Equal(t, expected, f.planVehicle().State, "cap of %d A", capAmps)
	}
}

func TestExpectedVehicleAvoidsCappedChargers(t *testing.T) {
	for capAmps, expected := range map[int32]string{0: "on_track", 6: "unknown", 14: "on_track"} {
		for _, chargerID := range []string{"a", "b", "c"} {
			f := newFixture(t, 48)
			f.active = []*wire.Rule{{Id: "cap", Tier: "safety", Scope: &wire.Scope{Charger: chargerID}, MaxAmps: &capAmps}}
			f.putDeparture("d", 6, 4, &wire.Departure{VehicleId: "van", ArrivalUnixMicros: getMicros(1)})
			assert.Equal(t, expected, f.planDeparture("d").State, "%d A on %s", capAmps, chargerID)
		}
	}
}

func TestStopOfOneVehicleMakesNoOtherOnTrack(t *testing.T) {
	for state, expected := range map[chargerpb.ConnectorState]string{finished: "short", suspended: "unknown"} {
		f := newFixture(t, 48)
		f.putDeparture("stopped", 8, 3, &wire.Departure{ChargerId: "a"})
		f.putDeparture("d", 8, 8.5, &wire.Departure{ChargerId: "b"})
		f.reportConnectors(1, f.newConnector(""))
		f.reportCharging("", 2, state)
		assert.Equal(t, expected, f.planDeparture("d").State, state)
	}
}

func TestEachVehicleOfAStationIsJudgedByItsOwnPower(t *testing.T) {
	for watts, expected := range map[int32]string{fullHourWh: "on_track", fullHourWh / 2: "unknown", fullHourWh / 3: "short"} {
		f := newFixture(t, 48)
		f.setOCPPModel(32, topology.OCPPModel{Connectors: 2})
		f.putDeparture("first", 4, 3.5, &wire.Departure{ChargerId: "a", ConnectorId: 1})
		f.putDeparture("second", 4, 3.5, &wire.Departure{ChargerId: "a", ConnectorId: 2})
		first, second := f.newConnector(""), f.newConnector("")
		first.PowerWatts, second.PowerWatts, f.chargers[0].LimitAmps = new(int32(fullHourWh)), &watts, 32
		for _, f.hours = range []float64{0, 0.02} {
			f.reportConnectors(0, first, second)
		}
		f.chargers[0].Demand.MaxAmps = 32
		assert.Equal(t, []string{"on_track", expected}, []string{f.planDeparture("first").State, f.planDeparture("second").State}, "%d W", watts)
	}
}

func TestCapThatEndsMakesNoUncontrolledChargerShort(t *testing.T) {
	for _, c := range []struct {
		endHours      float64
		followsLimits bool
		expected      string
	}{{1, true, "unknown"}, {1, false, "short"}, {9, true, "short"}} {
		f := newFixture(t, 48)
		f.active = []*wire.Rule{{Id: "cap", Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(8)), EndUnixMicros: new(getMicros(c.endHours))}}
		f.putDeparture("d", 8, 6, &wire.Departure{ChargerId: "a"})
		f.chargers[0].LimitAmps, f.chargers[0].IsUncontrolled, f.chargers[0].FollowsLimits = 8, true, c.followsLimits
		f.reportConnectors(0, f.newConnector(""))
		assert.Equal(t, c.expected, f.planVehicle().State, c)
	}
}

func TestStopAfterADeepCutIsNoEndOfCharging(t *testing.T) {
	for limitAmps, expected := range map[unit.Amps]string{7: "unknown", 12: "ready"} {
		f := newFixture(t, 48)
		f.putDefault("")
		connector := f.reportCharging("", 0.2).CloneVT()
		f.chargers[0].LimitAmps = limitAmps
		f.observeCharger(0)
		connector.State = suspended
		f.reportConnectors(0, connector)
		assert.Equal(t, expected, f.planVehicle().State, "%d A", limitAmps)
	}
}

func TestChargingWithoutPowerOrEnergyIsAStop(t *testing.T) {
	for energyWh, expected := range map[int64]string{0: "short", 500: "on_track"} {
		f := newFixture(t, 48)
		f.putDeparture("d", 8, 3, &wire.Departure{ChargerId: "a"})
		connector := f.newConnector("")
		connector.PowerWatts, f.chargers[0].LimitAmps = new(int32), 16
		f.reportConnectors(0, connector.CloneVT())
		f.hours, connector.Session.EnergyWh = 0.05, energyWh
		f.reportConnectors(0, connector)
		assert.Equal(t, expected, f.planVehicle().State, "%d Wh", energyWh)
	}
}

func TestSuspensionThatBeginsAtZeroIsAPause(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 3, &wire.Departure{ChargerId: "a"})
	connector := f.reportCharging("", 1).CloneVT()
	connector.State = suspended
	for _, c := range []struct {
		limitAmps unit.Amps
		expected  string
	}{{0, "on_track"}, {16, "short"}, {0, "short"}} {
		f.chargers[0].LimitAmps = c.limitAmps
		f.reportConnectors(0, connector)
		f.chargers[0].Demand.MaxAmps = 16
		assert.Equal(t, c.expected, f.planVehicle().State, "%d A", c.limitAmps)
	}
}

func TestUnregisteredTagThatIsPluggedInAgainIsUnknown(t *testing.T) {
	for gapHours, expected := range map[float64]string{0.01: "unknown", 0.1: "short"} {
		f := newFixture(t, 48)
		f.putDefault("")
		f.hours = 9
		first := f.reportCharging("shared", 2)
		first.Session.EndedAt, f.hours = getMicros(9), 9+gapHours
		second := f.newConnector("shared")
		second.EndedSessions = []*chargerpb.Session{first.Session}
		f.reportConnectors(0, second)
		assert.Equal(t, expected, f.planVehicle().State)
	}
}

func TestLateSampleIsNoDrawAfterACut(t *testing.T) {
	f := newFixture(t, 48)
	f.putDefault("")
	connector := f.reportCharging("", 0.2).CloneVT()
	connector.Session.SampledAt, f.hours = getMicros(0.01), 0.02
	f.reportConnectors(0, connector.CloneVT())
	f.chargers[0].LimitAmps = 6
	f.observeCharger(0)
	f.hours, connector.State, connector.Session.SampledAt = 0.03, suspended, getMicros(0.03)
	connector.Session.EnergyWh += 110
	f.reportConnectors(0, connector)
	assert.Equal(t, "unknown", f.planVehicle().State)
}

func TestAbsentVehicleMayBeAtAChargerThatHasNotAnswered(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 8, 3, &wire.Departure{VehicleId: "van"})
	assert.Equal(t, "on_track", f.planDeparture("d").State)
	f.chargers[0].HasAnswered = false
	f.reportDemand(16, 0)
	assert.Equal(t, "unknown", f.planDeparture("d").State)
}
