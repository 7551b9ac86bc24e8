package night_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

// alertDelay is the time from noon until 22:00, by when an infeasible night should be known.
const alertDelay = 10 * time.Hour

// runPlanner returns the figures of a night, and the plan that was in force at alertDelay.
func runPlanner(t testing.TB, n *night.Night, objective chargeplan.Objective) (figures *night.Figures, eveningPlan *chargeplan.Plan) {
	var planner chargeplan.Planner
	eveningPlan = &chargeplan.Plan{}
	figures = runController(t, n, &night.CoreController{Objective: objective, ComputePlan: func(s *chargeplan.Snapshot) *chargeplan.Plan {
		plan := planner.ComputePlan(s)
		if s.Now.ToTime().Sub(n.StartTime) <= alertDelay {
			eveningPlan = plan
		}
		return plan
	}})
	return figures, eveningPlan
}

func runController(t testing.TB, n *night.Night, controller night.Controller) *night.Figures {
	trace, err := night.Run(t.Context(), n, controller)
	require.NoError(t, err, n.Name)
	figures, err := night.Score(n, trace)
	require.NoError(t, err, n.Name)
	return figures
}

// The figures of equal sharing were computed by another simulator.
func TestPlannerLeavesFewerShortThanEqualSharing(t *testing.T) {
	for name, test := range map[string]struct {
		shortCount, strandedCount, missingKWh int
		maxPlannedShortCount                  int
	}{
		"buses-tight":     {10, 1, 205, 0},
		"curtailed-tight": {13, 8, 679, 1},
		"vans-infeasible": {54, 34, 721, 33},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := readNight(t, name)
			equal := runController(t, n, &night.CoreController{})
			assert.Equal(t, []int{test.shortCount, test.strandedCount, test.missingKWh}, []int{equal.ShortCount, equal.StrandedCount, int(math.Round(equal.MissingKWh))})
			planned, _ := runPlanner(t, n, chargeplan.ObjectiveNone)
			assert.LessOrEqual(t, planned.ShortCount, test.maxPlannedShortCount)
			assert.LessOrEqual(t, planned.StopCount, 2*planned.SessionCount)
		})
	}
}

// summary pools nights. The excesses over the optimum are means of the nights.
type summary struct {
	shortPercent, strandedPercent, stopsPerSession, changesPerSession float64
	priceExcessPercent, peakExcessPercent, missingKWh                 float64
	alertCount                                                        int
}

func summarizeNights(t testing.TB, firstSeed, count uint64, loadPercent int, objective chargeplan.Objective) (s summary) {
	var total night.Figures
	for seed := firstSeed; seed < firstSeed+count; seed++ {
		n := night.Generate(seed, loadPercent)
		f, eveningPlan := runPlanner(t, n, objective)
		total.SessionCount, total.ShortCount, total.StrandedCount = total.SessionCount+f.SessionCount, total.ShortCount+f.ShortCount, total.StrandedCount+f.StrandedCount
		total.StopCount, total.ChangeCount = total.StopCount+f.StopCount, total.ChangeCount+f.ChangeCount
		optimumPrice := n.Optimum.CostEUR / (n.Optimum.RequestedKWh - n.Optimum.MissingKWh)
		s.priceExcessPercent += 100 * (f.CostEUR/f.DeliveredKWh/optimumPrice - 1) / float64(count)
		s.peakExcessPercent += 100 * (f.PeakKW/n.Optimum.PeakKW - 1) / float64(count)
		s.missingKWh += f.MissingKWh / float64(count)
		if eveningPlan.IsInfeasible {
			s.alertCount++
		}
	}
	sessionCount := float64(total.SessionCount)
	s.shortPercent, s.strandedPercent = 100*float64(total.ShortCount)/sessionCount, 100*float64(total.StrandedCount)/sessionCount
	s.stopsPerSession, s.changesPerSession = float64(total.StopCount)/sessionCount, float64(total.ChangeCount)/sessionCount
	return s
}

// scenarios has the targets for pooled nights. A maximum excess of 0 means none.
var scenarios = []struct {
	loadPercent                                 int
	objective                                   chargeplan.Objective
	maxShortPercent, maxStrandedPercent         float64
	maxPriceExcessPercent, maxPeakExcessPercent float64
}{
	{70, chargeplan.ObjectiveNone, 0, 0, 0, 0},
	{92, chargeplan.ObjectiveNone, 0.7, 0.1, 0, 0},
	{110, chargeplan.ObjectiveNone, 20, 10, 0, 0},
	{45, chargeplan.ObjectiveCost, 0.25, 0.25, 4, 0},
	{70, chargeplan.ObjectiveCost, 0.25, 0.25, 6, 0},
	{45, chargeplan.ObjectivePeak, 0.25, 0.25, 0, 25},
	{70, chargeplan.ObjectivePeak, 0.25, 0.25, 0, 25},
}

func TestPlannerMeetsItsTargetsOnGeneratedNights(t *testing.T) {
	const nightCount = 3
	for _, scenario := range scenarios {
		t.Run(fmt.Sprintf("load=%d/objective=%s", scenario.loadPercent, scenario.objective), func(t *testing.T) {
			t.Parallel()
			s := summarizeNights(t, 5, nightCount, scenario.loadPercent, scenario.objective)
			assert.LessOrEqual(t, s.shortPercent, scenario.maxShortPercent)
			assert.LessOrEqual(t, s.strandedPercent, scenario.maxStrandedPercent)
			assert.LessOrEqual(t, s.stopsPerSession, 2.0)
			if scenario.maxPriceExcessPercent > 0 {
				assert.LessOrEqual(t, s.priceExcessPercent, scenario.maxPriceExcessPercent)
			}
			if scenario.maxPeakExcessPercent > 0 {
				assert.LessOrEqual(t, s.peakExcessPercent, scenario.maxPeakExcessPercent)
			}
			if scenario.loadPercent > 100 {
				assert.Equal(t, nightCount, s.alertCount)
			} else {
				assert.Zero(t, s.alertCount)
			}
		})
	}
}

// BenchmarkGeneratedNights reports the planner's figures on 100 nights whose seeds were not used for tuning.
func BenchmarkGeneratedNights(b *testing.B) {
	for _, scenario := range benchsize.ListCases(scenarios...) {
		b.Run(fmt.Sprintf("load=%d/objective=%s", scenario.loadPercent, scenario.objective), func(b *testing.B) {
			var s summary
			for b.Loop() {
				s = summarizeNights(b, 2001, benchsize.Select[uint64](100, 1), scenario.loadPercent, scenario.objective)
			}
			for unit, value := range map[string]float64{
				"short-%": s.shortPercent, "stranded-%": s.strandedPercent, "stops/session": s.stopsPerSession, "changes/session": s.changesPerSession,
				"price-excess-%": s.priceExcessPercent, "peak-excess-%": s.peakExcessPercent, "missing-kWh/night": s.missingKWh, "alerts": float64(s.alertCount),
			} {
				b.ReportMetric(value, unit)
			}
		})
	}
}

func TestReconcilerChargesAllBusesWithinTheCaps(t *testing.T) {
	t.Parallel()
	n := readNight(t, "buses-tight")
	figures := runController(t, n, &night.ReconcilerController{})
	assert.Zero(t, figures.ShortCount)
	assert.LessOrEqual(t, figures.StopCount, 2*figures.SessionCount)
}
