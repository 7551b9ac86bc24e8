package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	overlayFile  = "internal/controller/core/chargeplan/overlay.go"
	jobFile      = "internal/controller/core/chargeplan/job.go"
	chargingFile = "internal/controller/core/reconciler/charging.go"
)

var (
	selectPlans          = []string{"-run", "^TestPlanSchedules$"}
	selectStoppedPlanner = []string{"-run", "^TestMissingPlanDefersNoVehicle$"}
)

// planMutations remove what a plan guarantees.
var planMutations = []directedMutation{
	{selectPlans, mutation{"P4 plan takes a vehicle below its fallback", []edit{
		{jobFile, "if depot.HasSite {", "if true {"},
	}}},
	{selectPlans, mutation{"P8 plan pauses a vehicle that has a fallback", []edit{
		{jobFile, "if depot.HasSite {", "if true {"},
	}}},
	{selectPlans, mutation{"P4 ranks go before the operator's priority", []edit{
		{overlayFile, "priority: limit.Priority, ", ""},
	}}},
	{selectPlans, mutation{"P4 later departures go first", []edit{
		{"internal/controller/core/chargeplan/order.go", "cmp.Compare(a.urgency, b.urgency)", "cmp.Compare(b.urgency, a.urgency)"},
	}}},
	{selectPlans, mutation{"P4 plan defers a vehicle with a priority", []edit{
		{overlayFile, "hasCeilings && limit.Priority <= 0", "hasCeilings"},
		{"internal/controller/core/chargeplan/division.go", " && s.priority <= 0", ""},
	}}},
	{selectPlans, mutation{"P4 vehicle without a departure loses its equal share", []edit{
		{overlayFile, "protectedAmps: unit.Unlimited}", "protectedAmps: 0}"},
	}}},
	{[]string{"-run", "^TestTotalPassesDeferredCurrentOn$"}, mutation{"P4 depot asks a total for its deferred current", []edit{
		{"internal/controller/core/allocation/demand_model.go", "if capped == nil {", "if true {"},
	}}},
	{[]string{"-run", "^TestPlanTotalSchedules$"}, mutation{"P4 budget keeps the vehicles that a plan pauses", []edit{
		{"internal/controller/core/reconciler/totals_stops.go", "(p.Order == nil || getEqualShares()[index] == 0)", "getEqualShares != nil"},
	}}},
	{selectStoppedPlanner, mutation{"P4 next vehicle inherits the plan", []edit{
		{chargingFile, "if tracker.VehicleKey != previousKey &&", "if false && tracker.VehicleKey != previousKey &&"},
	}}},
	{selectStoppedPlanner, mutation{"P4 old plan keeps deferring", []edit{
		{"internal/controller/core/chargeplan/plan.go", "CeilingLifetime = 3 * Interval", "CeilingLifetime = 30 * Interval"},
	}}},
	{[]string{"-run", "^TestPlanPausesNoUnresumableStation$"}, mutation{"P8 plan pauses a charger that cannot resume", []edit{
		{jobFile, "session.CannotResume || ", ""},
		{overlayFile, " || demand.IsUnresumable", ""},
	}}},
}

func TestPlanSchedules(t *testing.T) {
	result := checkSchedules(t, (*scheduleCount+4)/5, testOptions[t.Name()])
	if *scheduleCount >= defaultScheduleCount {
		require.NotContains(t, []int{result.DepartureCount, result.OrderCount, result.PauseCount}, 0)
	}
}

func TestPlanTotalSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestPlanOfflineSchedules(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, testOptions[t.Name()])
}

func TestMissingPlanDefersNoVehicle(t *testing.T) {
	checkSchedules(t, (*scheduleCount+39)/40, Options{Features: Features{HasSecondPath: true}, runSequence: (*world).runStoppedPlanner})
}

func TestPlanPausesNoUnresumableStation(t *testing.T) {
	checkSchedules(t, (*scheduleCount+39)/40, Options{Features: Features{HasOCPP: true, HasQuirks: true}, runSequence: (*world).runUnresumableStations})
}

func TestTotalPassesDeferredCurrentOn(t *testing.T) {
	checkSchedules(t, (*scheduleCount+19)/20, Options{Features: Features{HasTotals: true}, HasDepartures: true, runSequence: func(w *world) {
		w.deferAllVehicles()
		w.savePlanSettings(&wire.PlanSettings{DepotId: w.site.depots[0].Id})
		w.saveRule(&wire.Rule{Id: "binding", Tier: "utility", Scope: &wire.Scope{Fleet: true}, TotalMaxAmps: new(12 + w.random.Int32N(30))})
		w.checkConvergence(w.getConvergenceTimeout(), settlingDuration)
	}})
}
