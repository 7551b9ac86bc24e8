package night_test

import (
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

func readNight(t *testing.T, name string) *night.Night {
	n, err := night.ReadFile(filepath.Join("testdata", name+".json"))
	require.NoError(t, err)
	return n
}

// newSmallNight has a three-phase vehicle on the root and two single-phase vehicles on a panel, each plugged in from minute 10 to 100.
func newSmallNight() *night.Night {
	n := &night.Night{
		StartTime: time.Date(2027, time.January, 11, 12, 0, 0, 0, time.UTC), DurationMinutes: 120,
		Topology: topology.Fleet{Depots: []topology.Depot{{
			ID:       "depot",
			Circuits: []topology.Circuit{{ID: "root", RatingAmps: 40}, {ID: "panel", Parent: "root", RatingAmps: 20}},
			Chargers: []topology.Charger{
				{ID: "a", Circuit: "root", MaxAmps: 32},
				{ID: "b", Circuit: "panel", MaxAmps: 16, Phases: []int{2}},
				{ID: "c", Circuit: "panel", MaxAmps: 16, Phases: []int{2}},
			},
		}}},
		BaseLoad:     night.BaseLoad{IntervalMinutes: 60, Amps: []int{4, 10}},
		Prices:       night.Prices{IntervalMinutes: 60, EURPerMWh: []float64{100, 300}},
		Curtailments: []night.Curtailment{{Circuit: "root", MaxAmps: 25, StartMinute: 90, EndMinute: 110, AnnounceMinute: 80}},
	}
	for _, charger := range n.Topology.Depots[0].Chargers {
		n.Sessions = append(n.Sessions, night.Session{
			RosterEntry: night.RosterEntry{Charger: charger.ID, DemandMaxAmps: 16, BatteryWh: 50_000, TargetPercent: 80, Declared: night.Stay{DepartureMinute: 120, EnergyWh: 7000}},
			Stay:        night.Stay{ArrivalMinute: 10, DepartureMinute: 100, EnergyWh: 6900},
		})
	}
	return n
}

func TestParseRejectsInvalidNights(t *testing.T) {
	for expectedError, modify := range map[string]func(*night.Night){
		"":                           func(*night.Night) {},
		"topology":                   func(n *night.Night) { n.Topology.Depots[0].Chargers[0].Circuit = "none" },
		"duration_minutes is 0":      func(n *night.Night) { n.DurationMinutes = 0 },
		"start_time is missing":      func(n *night.Night) { n.StartTime = time.Time{} },
		"base_load does not cover":   func(n *night.Night) { n.DurationMinutes = 121 },
		"prices does not cover":      func(n *night.Night) { n.Prices.IntervalMinutes = 0 },
		`circuit "none"`:             func(n *night.Night) { n.Curtailments[0].Circuit = "none" },
		"announce_minute <=":         func(n *night.Night) { n.Curtailments[0].AnnounceMinute = 95 },
		`charger "none"`:             func(n *night.Night) { n.Sessions[0].Charger = "none" },
		"departure_minute 5 are not": func(n *night.Night) { n.Sessions[0].DepartureMinute = 5 },
		"battery_wh 0":               func(n *night.Night) { n.Sessions[0].BatteryWh = 0 },
		"target_percent is 101":      func(n *night.Night) { n.Sessions[0].TargetPercent = 101 },
		"has another session":        func(n *night.Night) { n.Sessions[1].Charger = "a" },
	} {
		n := newSmallNight()
		modify(n)
		data, err := json.Marshal(n)
		require.NoError(t, err)
		if parsed, err := night.Parse(data); expectedError != "" {
			assert.ErrorContains(t, err, expectedError)
		} else if assert.NoError(t, err) {
			assert.Equal(t, n.Sessions, parsed.Sessions)
		}
	}
}

func TestScoreComputesTheFigures(t *testing.T) {
	// Vehicle a takes 6.9 kW for 60 minutes, around a pause. b takes 3.68 kW for 30 minutes, and c 2.3 kW for 40.
	figures, err := night.Score(newSmallNight(), &night.Trace{Limits: [][][2]int{{{10, 10}, {40, 0}, {50, 10}}, {{10, 16}, {40, 0}}, {{40, 10}, {80, 0}, {105, 6}}}})
	require.NoError(t, err)
	assert.Equal(t, []int{1, 2}, figures.ShortSessions)
	assert.Equal(t, []int{3, 2, 2, 3, 7}, []int{figures.SessionCount, figures.ShortCount, figures.StrandedCount, figures.StopCount, figures.ChangeCount})
	deliveredKWh := 6.9 + 1.84 + 2.3*40/60
	assert.InDelta(t, deliveredKWh, figures.DeliveredKWh, 1e-6)
	assert.InDelta(t, 3*6.9-deliveredKWh, figures.MissingKWh, 1e-6)
	assert.InDelta(t, 0.1*deliveredKWh+0.2*(6.9+2.3)*20/60, figures.CostEUR, 1e-6)
	assert.InDelta(t, 6.9+2.3+6.9, figures.PeakKW, 1e-6)
}

func TestScoreRejectsInvalidTraces(t *testing.T) {
	for expectedError, limits := range map[string][][][2]int{
		`minute 20: the limits on circuit "panel", phase 2, sum to 21 A`:                          {{}, {{10, 15}}, {{20, 6}}},
		`minute 10: the limits on circuit "root", phase 2, sum to 37 A, above the available 36 A`: {{{0, 21}}, {{0, 16}}, {}},
		`minute 60: the limits on circuit "root", phase 1, sum to 31 A, above the available 30 A`: {{{59, 31}}, {}, {}},
		`minute 90: the limits on circuit "root", phase 2, sum to 16 A, above the available 15 A`: {{}, {{10, 16}}, {}},
		"the limit is 5 A":                   {{{10, 5}}, {}, {}},
		"the limit is 17 A":                  {{}, {{10, 17}}, {}},
		"minute 10 is not after minute 10":   {{{10, 6}, {10, 7}}, {}, {}},
		"the trace has 1 sessions, expected": {{}},
	} {
		_, err := night.Score(newSmallNight(), &night.Trace{Limits: limits})
		assert.ErrorContains(t, err, expectedError)
	}
}

// recordingController gives the first session 10 A.
type recordingController struct {
	observations []night.Observation
}

func (*recordingController) Start(*night.Setup) error { return nil }

func (c *recordingController) SetLimits(observation *night.Observation, limitAmps []int) error {
	recorded := *observation
	recorded.Sessions = slices.Clone(recorded.Sessions)
	c.observations, limitAmps[0] = append(c.observations, recorded), 10
	return nil
}

func TestControllerLearnsOfEventsWhenTheyHappen(t *testing.T) {
	controller := &recordingController{}
	trace, err := night.Run(t.Context(), newSmallNight(), controller)
	require.NoError(t, err)
	data, err := json.Marshal(trace)
	require.NoError(t, err)
	assert.JSONEq(t, `{"limits": [[[10, 10]], [], []]}`, string(data))
	for minute, expected := range map[int]night.SessionStatus{
		9:   {State: night.Expected},
		10:  {State: night.Demanding},
		69:  {State: night.Demanding, DeliveredWh: 6785, DrawAmps: 10},
		70:  {State: night.Charged, DeliveredWh: 6900, DrawAmps: 10},
		100: {State: night.Departed, DeliveredWh: 6900},
	} {
		assert.Equal(t, expected, controller.observations[minute].Sessions[0], "minute %d", minute)
	}
	assert.Empty(t, controller.observations[79].Curtailments)
	assert.Len(t, controller.observations[80].Curtailments, 1)
	assert.Equal(t, []int{4, 10}, []int{controller.observations[59].BaseLoadAmps, controller.observations[60].BaseLoadAmps})
}

// The files' optimum comes from linear programs.
func TestEstimatedOptimumMatchesTheFiles(t *testing.T) {
	for _, name := range []string{"buses-tight", "curtailed-tight", "vans-infeasible"} {
		n := readNight(t, name)
		estimate := night.EstimateOptimum(n)
		assert.InDelta(t, n.Optimum.RequestedKWh, estimate.RequestedKWh, 0.1, name)
		assert.InDelta(t, n.Optimum.MissingKWh, estimate.MissingKWh, 0.01*n.Optimum.RequestedKWh, name)
		assert.InEpsilon(t, n.Optimum.CostEUR, estimate.CostEUR, 0.01, name)
		assert.InEpsilon(t, n.Optimum.PeakKW, estimate.PeakKW, 0.02, name)
	}
}

func TestGeneratedNightIsReproducibleValidAndAtItsLoad(t *testing.T) {
	for seed := range uint64(2) {
		feasible, overloaded := night.Generate(seed, 100), night.Generate(seed, 110)
		assert.Equal(t, feasible, night.Generate(seed, 100))
		assert.LessOrEqual(t, feasible.Optimum.MissingKWh, 0.1)
		assert.Greater(t, overloaded.Optimum.MissingKWh, 0.1)
		data, err := json.Marshal(overloaded)
		require.NoError(t, err)
		_, err = night.Parse(data)
		assert.NoError(t, err)
	}
}
