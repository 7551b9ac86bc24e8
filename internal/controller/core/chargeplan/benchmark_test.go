package chargeplan_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/testbed/benchsize"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

// These generate about 450 vans, a third of them single-phase, on a tree of three levels.
const (
	hubSeed        = 92
	hubLoadPercent = 121
)

// recordSnapshots returns the snapshots of a night of the hub, with its ratings scaled to give loadPercent.
func recordSnapshots(b *testing.B, loadPercent int, objective chargeplan.Objective) (snapshots []*chargeplan.Snapshot) {
	var planner chargeplan.Planner
	n := night.Generate(hubSeed, hubLoadPercent)
	for index := range n.Topology.Depots[0].Circuits {
		circuit := &n.Topology.Depots[0].Circuits[index]
		circuit.RatingAmps = circuit.RatingAmps * hubLoadPercent / int32(loadPercent)
	}
	_, err := night.Run(b.Context(), n, &night.CoreController{Objective: objective, ComputePlan: func(s *chargeplan.Snapshot) *chargeplan.Plan {
		snapshots = append(snapshots, s)
		return planner.ComputePlan(s)
	}})
	require.NoError(b, err)
	return snapshots
}

// BenchmarkPlansOfANight reports quantiles of the time of one plan.
func BenchmarkPlansOfANight(b *testing.B) {
	for _, loadPercent := range benchsize.ListCases(70, 92, 110) {
		for _, objective := range benchsize.ListCases(chargeplan.ObjectiveNone, chargeplan.ObjectiveCost, chargeplan.ObjectivePeak) {
			b.Run(fmt.Sprintf("load=%d/objective=%s", loadPercent, cmp.Or(objective, "none")), func(b *testing.B) {
				measurePlans(b, recordSnapshots(b, loadPercent, objective), new(chargeplan.Planner).ComputePlan)
			})
		}
	}
	b.Run("load=110/order", func(b *testing.B) {
		measurePlans(b, recordSnapshots(b, 110, chargeplan.ObjectiveNone), new(chargeplan.Planner).ComputeOrder)
	})
}

func measurePlans(b *testing.B, snapshots []*chargeplan.Snapshot, compute func(*chargeplan.Snapshot) *chargeplan.Plan) {
	var durations []time.Duration
	for b.Loop() {
		for _, snapshot := range snapshots {
			start := time.Now()
			compute(snapshot)
			durations = append(durations, time.Since(start))
		}
	}
	slices.Sort(durations)
	b.ReportMetric(float64(len(snapshots[0].Layout.Chargers)), "chargers")
	b.ReportMetric(durations[len(durations)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkOverloadedDepot plans 10,000 plugged vehicles on mixed phases, which need more than the depot carries.
func BenchmarkOverloadedDepot(b *testing.B) {
	const count = 10_000
	depot, vans := newDepot(4*count, count), make([]van, count)
	for index := range vans {
		if vans[index] = (van{1 + float64(index%97)/20, 8 + float64(index%5)/2}); index%4 == 0 {
			depot.Chargers[index].Phases, vans[index].chargingHours = []int{1 + index%3}, vans[index].chargingHours/3
		}
	}
	snapshot := newSnapshot(depot, vans...)
	var planner chargeplan.Planner
	for b.Loop() {
		require.True(b, planner.ComputePlan(snapshot).IsInfeasible)
	}
}

// BenchmarkAllocation measures the allocator with and without the overlay, at the night's highest count of plugged vehicles.
func BenchmarkAllocation(b *testing.B) {
	var s *chargeplan.Snapshot
	var demands []allocator.Demand
	maxCount := 0
	for _, snapshot := range recordSnapshots(b, 100, chargeplan.ObjectiveNone) {
		plugged := slices.DeleteFunc(slices.Clone(snapshot.Sessions), func(session chargeplan.Session) bool { return session.IsExpected })
		if len(plugged) > maxCount {
			s, maxCount, demands = snapshot, len(plugged), make([]allocator.Demand, len(snapshot.Layout.Chargers))
			for _, session := range plugged {
				demands[session.Charger] = allocator.Demand{MaxAmps: session.MaxAmps, EnergyWh: session.DeliveredWh}
			}
		}
	}
	for _, hasPlan := range []bool{false, true} {
		b.Run(fmt.Sprintf("plan=%t", hasPlan), func(b *testing.B) {
			overlay, subject, targets := chargeplan.NewOverlay(s.Layout), allocator.New(s.Layout), make([]unit.Amps, len(demands))
			if hasPlan {
				overlay.SetPlan(computePlan(s))
			}
			for b.Loop() {
				subject.Allocate(overlay.Apply(s.Now, s.Limits, demands, nil), demands, nil, targets)
			}
		})
	}
}
