package roster_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func describeState(v *wire.VehicleReadiness) string {
	if v.State == "short" {
		return fmt.Sprintf("short by %.1f h: %s", float64(v.ShortfallWh)/fullHourWh, v.ShortfallReason)
	}
	return v.State
}

func TestStateOfAVehicleThatNeedsFourHours(t *testing.T) {
	report := func(state chargerpb.ConnectorState, deliveredHours float64, percent ...int32) func(*fixture) {
		return func(f *fixture) {
			connector := f.newConnector("")
			if connector.State, connector.Session.EnergyWh = state, int64(deliveredHours*fullHourWh); len(percent) > 0 {
				connector.Session.StateOfChargePercent, connector.Session.StateOfChargeEnergyWh = &percent[0], connector.Session.EnergyWh
			}
			f.reportConnectors(0, connector)
		}
	}
	addCap := func(rule *wire.Rule) *wire.Rule {
		rule.Id, rule.Tier, rule.Scope, rule.MaxAmps = "cap", "utility", &wire.Scope{Depot: "north"}, new(int32(0))
		return rule
	}
	for name, test := range map[string]struct {
		prepare  func(*fixture)
		expected string
	}{
		"charging":                         {report(charging, 0), "on_track"},
		"has its need":                     {report(charging, 4), "ready"},
		"stopped near its need":            {func(f *fixture) { f.reportCharging("", 3.7, suspended) }, "ready"},
		"stopped well below its need":      {func(f *fixture) { f.reportCharging("", 3, suspended) }, "unknown"},
		"found stopped near its need":      {report(suspended, 3.7), "unknown"},
		"stopped at a low state of charge": {report(suspended, 3.7, 50), "short by 0.3 h: stopped"},
		"stopped early":                    {report(suspended, 1), "short by 3.0 h: stopped"},
		"stopped early but full":           {report(suspended, 1, 100), "ready"},
		"faulted":                          {report(faulted, 1), "short by 3.0 h: fault"},
		"expected":                         {func(*fixture) {}, "on_track"},
		"too late":                         {func(f *fixture) { f.hours = 3.75 }, "short by 2.0 h: not_plugged"},
		"long overdue":                     {func(f *fixture) { f.hours = 5 }, "short by 4.0 h: not_plugged"},
		"past its departure":               {func(f *fixture) { report(charging, 1)(f); f.hours = 6.5 }, "short by 3.0 h: time"},
		"unreachable at 0 A":               {func(f *fixture) { report(charging, 0)(f); f.chargers[0].IsUncontrolled = true }, "short by 4.0 h: uncontrolled"},
		"a scheduled cap": {func(f *fixture) {
			f.scheduled = []*wire.Rule{addCap(&wire.Rule{StartUnixMicros: new(getMicros(1)), EndUnixMicros: new(getMicros(5))})}
			report(charging, 0)(f)
		}, "short by 2.0 h: cap"},
		"a cap that ends": {func(f *fixture) {
			f.active = []*wire.Rule{addCap(&wire.Rule{EndUnixMicros: new(getMicros(1))})}
			report(charging, 0)(f)
		}, "on_track"},
		"a daily cap": {func(f *fixture) {
			f.active = []*wire.Rule{addCap(&wire.Rule{Daily: &wire.DailyWindow{Start: "19:00", End: "23:00"}})}
			report(charging, 0)(f)
		}, "short by 1.0 h: cap"},
		"left early with its need": {func(f *fixture) {
			f.reportDemand(16, 0)
			f.computePlan()
			f.hours = 5
			f.reportDemand(16, 4*fullHourWh)
			f.reportDemand(0, 0)
		}, "ready"},
		"left before a takeover": {func(f *fixture) {
			f.hours = 5.5
			f.reportConnectors(0, &chargerpb.Connector{State: available, EndedSessions: []*chargerpb.Session{{Id: 1, EndedAt: getMicros(5.4), EnergyWh: 4 * fullHourWh}}})
		}, "ready"},
		"full or gone on old firmware after a takeover": {func(f *fixture) { f.hours = 5; f.reportDemand(0, 4*fullHourWh) }, "unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 48)
			f.putDeparture("d", 6, 4, &wire.Departure{ChargerId: "a", ArrivalUnixMicros: getMicros(0)})
			test.prepare(f)
			assert.Equal(t, test.expected, describeState(f.planDeparture("d")))
		})
	}
}

func TestManyScheduledCapsCountForWholeHours(t *testing.T) {
	f := newFixture(t, 48)
	for index := range 60 {
		start := 1 + float64(index)/30
		f.scheduled = append(f.scheduled, &wire.Rule{
			Id: fmt.Sprint("cap-", index), Tier: "utility", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(0)),
			StartUnixMicros: new(getMicros(start + 0.01)), EndUnixMicros: new(getMicros(start + 0.02)),
		})
	}
	f.putDeparture("d", 5, 4, &wire.Departure{ChargerId: "a"})
	f.reportDemand(16, 0)
	assert.Equal(t, "short by 1.0 h: cap", describeState(f.planVehicle()))
}

func TestConnectorsOfAStationShareItsLimit(t *testing.T) {
	f := newFixture(t, 16)
	f.putDeparture("early", 3, 1, &wire.Departure{ChargerId: "a", ConnectorId: 1})
	f.putDeparture("late", 12, 5, &wire.Departure{ChargerId: "a", ConnectorId: 2})
	f.putDeparture("single", 10, 1, &wire.Departure{ChargerId: "b"})
	f.reportConnectors(0, f.newConnector(""), f.newConnector(""))
	f.reportConnectors(1, f.newConnector(""))
	assert.Zero(t, f.computePlan().ShortCount)
	assert.Equal(t, 1, f.result.Chargers[0].Planned.Rank)

	// Each vehicle gets half of the limit, so one hour of charging takes two.
	f.putDeparture("early", 1, 1, &wire.Departure{ChargerId: "a", ConnectorId: 1})
	f.reportConnectors(1, &chargerpb.Connector{State: available})
	f.items = f.items.Apply(&wire.PlanningUpdate{DeletedItems: []*wire.PlanningItemId{{Kind: wire.PlanningKind_PLANNING_KIND_DEPARTURE, Id: "single"}}})
	assert.Equal(t, "short by 0.5 h: time", describeState(f.planDeparture("early")))
	assert.Equal(t, "on_track", describeState(f.planDeparture("late")))
}

func TestSinglePhaseVehicleOnAThreePhaseChargerIsSlower(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 6.1, 4, &wire.Departure{ChargerId: "a"})
	connector := f.newConnector("")
	connector.PowerWatts, f.chargers[0].LimitAmps = new(int32(16*230)), 16
	f.reportConnectors(0, connector)
	f.chargers[0].RecordSample(16, f.getInstant())
	assert.Equal(t, "on_track", describeState(f.planVehicle()), "the sample may be from its ramp")
	f.hours = 0.1
	f.chargers[0].RecordSample(16, f.getInstant())
	assert.Equal(t, "short by 2.0 h: time", describeState(f.planVehicle()))
}

func TestCostDefersOnlyWithRoomForTheVacantChargers(t *testing.T) {
	for ratingAmps, isDeferred := range map[int32]bool{48: true, 8: false} {
		f := newFixture(t, ratingAmps)
		f.putDefault("cost")
		f.putItem(&wire.PlanningItem{Tariff: &wire.Tariff{
			BaseMicrosPerKwh: new(int64(100_000)), Prices: []*wire.DatedPrice{{StartUnixMicros: getMicros(0), EndUnixMicros: getMicros(2), MicrosPerKwh: 300_000}},
		}})
		f.reportPower(fullHourWh)
		readiness := f.computePlan()
		assert.Equal(t, isDeferred, readiness.Vehicles[0].WaitReason == "price", "%d A", ratingAmps)
		assert.Equal(t, []any{int32(1), int32(0), false}, []any{readiness.VehicleCount, readiness.ShortCount, readiness.IsInfeasible})

		input := f.newInput()
		input.IsIncomplete = true
		assert.Equal(t, unit.Unlimited, new(roster.Planner).ComputeResult(input).Chargers[0].Planned.CeilingAmps)
	}
}

func TestPanicGivesWayToEqualSharing(t *testing.T) {
	f := newFixture(t, 48)
	f.putDefault("")
	input := f.newInput()
	input.Policy = nil
	result := new(roster.Planner).ComputeResult(input)
	require.Contains(t, result.Failure, "nil pointer")
	assert.Nil(t, result.Plan)
	assert.Len(t, result.Chargers, 3)
	assert.NotEmpty(t, result.Readiness.Problem)
}

func TestExpectedVehicleGivesItsChargerAnArrivalAndACurrent(t *testing.T) {
	f := newFixture(t, 48)
	f.putDeparture("d", 10, 4, &wire.Departure{ChargerId: "b", ArrivalUnixMicros: getMicros(2)})
	f.computePlan()
	assert.Equal(t, roster.ChargerResult{ExpectedArrival: unit.StoreTime(getMicros(2)), SteadyAmps: 9}, f.result.Chargers[1])
}

func TestPlanLeavesOutTheLatestOfTooManyExpectedVehicles(t *testing.T) {
	f := newFixture(t, 48)
	for index := range 300 {
		f.putDeparture(fmt.Sprint(index), 1+float64(index)/10, 0.1, &wire.Departure{VehicleId: fmt.Sprint("van-", index)})
	}
	readiness := f.computePlan()
	assert.Equal(t, int32(212), readiness.VehicleCount)
	assert.Contains(t, readiness.Problem, "from 2027-01-12T18:12:00Z on are left out")
}

func TestOverdueVehicleMayBeAtAChargerThatHasNotAnswered(t *testing.T) {
	for hasAnswered, expectedState := range map[bool]string{false: roster.StateUnknown, true: roster.StateShort} {
		f := newFixture(t, 48)
		f.putDeparture("early", 1, 3, &wire.Departure{VehicleId: "van-1"})
		f.chargers[0].HasAnswered, f.chargers[0].Demand.MaxAmps = hasAnswered, 16
		vehicle := f.planDeparture("early")
		assert.Equal(t, []any{expectedState, !hasAnswered}, []any{vehicle.State, f.result.GetUnconfirmedVehicles()[vehicle]})
	}
}
