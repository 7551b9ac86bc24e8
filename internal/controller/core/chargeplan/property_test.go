package chargeplan_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func drawOne[T any](t *rapid.T, label string, values ...T) T {
	return rapid.SampledFrom(values).Draw(t, label)
}

func drawDepot(t *rapid.T) *topology.Depot {
	depot := newDepot(rapid.Int32Range(10, 120).Draw(t, "rootAmps"), rapid.IntRange(1, 10).Draw(t, "chargerCount"))
	depot.ReserveStandby = drawOne(t, "reserveStandby", false, false, true)
	depot.OfflinePercent = drawOne(t, "offlinePercent", nil, new(int32(100)), new(int32(60)))
	for index := range rapid.IntRange(0, 3).Draw(t, "circuitCount") {
		parent := drawOne(t, "parent", depot.Circuits...).ID
		depot.Circuits = append(depot.Circuits, topology.Circuit{ID: fmt.Sprint("p", index), Parent: parent, RatingAmps: rapid.Int32Range(10, 60).Draw(t, "ratingAmps")})
	}
	for index := range depot.Chargers {
		c := &depot.Chargers[index]
		c.Circuit, c.MaxAmps, c.FallbackAmps = drawOne(t, "circuit", depot.Circuits...).ID, drawOne[int32](t, "maxAmps", 16, 32), drawOne[int32](t, "fallbackAmps", 0, 0, 6, 10)
		c.Phases = drawOne(t, "phases", nil, nil, nil, []int{1}, []int{2}, []int{2, 3})
	}
	return depot
}

func drawLimits(t *rapid.T, ratings *policy.Limits) *policy.Limits {
	limits := ratings.Clone()
	for counter := range limits.Caps {
		limits.Caps[counter] = min(limits.Caps[counter], drawOne[unit.Amps](t, "capAmps", 999, 999, 999, 30, 13, 0))
	}
	for index := range limits.Chargers {
		limit := &limits.Chargers[index]
		limit.CapAmps = min(limit.CapAmps, drawOne[unit.Amps](t, "chargerCapAmps", 999, 999, 999, 8, 3))
		limit.Priority, limit.FloorAmps = drawOne[int32](t, "priority", 0, 0, 0, 5, -5), drawOne[unit.Amps](t, "floorAmps", 0, 0, 0, 3, 12)
	}
	return limits
}

// drawValue returns a value from low to high, or rarely an absurd one.
func drawValue[T ~int | ~int32 | ~int64](t *rapid.T, label string, low, high T) T {
	if rapid.IntRange(0, 19).Draw(t, "isAbsurd") == 19 {
		return T(drawOne[int64](t, label, 0, 1, -1, math.MaxInt32, math.MinInt32, math.MaxInt64, math.MinInt64))
	}
	return T(rapid.Int64Range(int64(low), int64(high)).Draw(t, label))
}

// drawSnapshot returns a snapshot with one session for each charger, and the limits without any rule.
func drawSnapshot(t *rapid.T) (s *chargeplan.Snapshot, ratings *policy.Limits) {
	s = newSnapshot(drawDepot(t))
	s.Now += unit.StoreTime(rapid.Int64Range(0, time.Hour.Microseconds()-1).Draw(t, "offset"))
	ratings, s.Limits, s.Layout.HasSite = s.Limits, drawLimits(t, s.Limits), rapid.Bool().Draw(t, "hasSiteNode")
	for range rapid.IntRange(0, 2).Draw(t, "changeCount") {
		s.LimitChanges = append(s.LimitChanges, chargeplan.LimitChange{Start: drawValue(t, "start", now, getTime(10)), Limits: drawLimits(t, ratings)})
	}
	setHourlyPrices(s, rapid.SliceOfN(rapid.Int64Range(-50, 300), 0, 14).Draw(t, "prices")...)
	s.Objective = drawOne(t, "objective", chargeplan.ObjectiveCost, chargeplan.ObjectivePeak, chargeplan.ObjectiveNone)
	s.PeakWatts = drawValue[int64](t, "peakWatts", 0, 30_000)
	s.Completions = []chargeplan.Completion{{DeclaredWh: drawValue[int64](t, "declaredWh", 1, 50_000), DeliveredWh: drawValue[int64](t, "completedWh", 1, 50_000)}}
	for index := range s.Layout.Chargers {
		s.Sessions = append(s.Sessions, chargeplan.Session{
			ID: fmt.Sprint(index), Charger: index, IsExpected: drawOne(t, "isExpected", false, false, false, true),
			Arrival: drawValue(t, "arrival", getTime(-1), getTime(6)), Departure: drawValue(t, "departure", getTime(3), getTime(60)),
			NeededWh: drawValue[int64](t, "neededWh", 10_000, 90_000), DeliveredWh: drawValue[int64](t, "deliveredWh", 0, 30_000),
			BatteryWh: drawValue[int64](t, "batteryWh", 0, 120_000), TargetPercent: drawValue(t, "targetPercent", 70, 100), ChargePercent: drawValue(t, "chargePercent", 0, 100),
			MinAmps: drawValue[unit.Amps](t, "minAmps", 0, 10), MaxAmps: drawValue[unit.Amps](t, "vehicleAmps", 10, 32),
			LimitAmps: drawValue[unit.Amps](t, "limitAmps", 0, 32), MeasuredMilliamps: drawValue[int64](t, "measuredMilliamps", 0, 32_000),
			CannotResume: drawOne(t, "cannotResume", false, false, true), IsUncontrolled: drawOne(t, "isUncontrolled", false, false, false, false, true),
		})
	}
	return s, ratings
}

func TestPlanIsDeterministicAndConsistent(t *testing.T) {
	var reused chargeplan.Planner
	rapid.Check(t, func(t *rapid.T) {
		s, _ := drawSnapshot(t)
		s.Previous = reused.ComputePlan(s)
		sessions, limits := slices.Clone(s.Sessions), s.Limits.Clone()
		plan := reused.ComputePlan(s)
		require.Equal(t, computePlan(s), plan)
		require.Equal(t, sessions, s.Sessions)
		require.Equal(t, limits, s.Limits)

		var ranks []int
		for index, v := range plan.Vehicles {
			require.Equal(t, s.Sessions[index].IsExpected, v.Rank == 0)
			require.Equal(t, v.FloorAmps == 0, v.WaitReason != "")
			require.Equal(t, v.ShortfallWh > 0, v.ShortfallReason != "")
			require.GreaterOrEqual(t, min(v.ShortfallWh, v.ExpectedWh), int64(0))
			if v.Problem != "" || plan.Problem != "" || s.Objective == chargeplan.ObjectiveNone && (s.Layout.OfflineLimits == nil || s.Layout.HasSite) {
				require.Equal(t, unit.Unlimited, v.CeilingAmps, "vehicle %d is deferred", index)
			} else if s.Objective == chargeplan.ObjectiveNone {
				require.GreaterOrEqual(t, v.CeilingAmps, s.Layout.Chargers[v.Charger].MinAmps, "vehicle %d is paused for standby current", index)
			}
			require.False(t, v.IsShed && v.Problem != "")
			if v.Rank > 0 {
				ranks = append(ranks, v.Rank)
			}
		}
		for index, rank := range slices.Sorted(slices.Values(ranks)) {
			require.Equal(t, index+1, rank)
		}
		start := s.Now
		for _, interval := range plan.Load {
			require.Equal(t, start, interval.Start)
			require.Greater(t, interval.End, interval.Start)
			require.LessOrEqual(t, interval.ChargerWatts, interval.CapacityWatts)
			start = interval.End
		}
	})
}

// TestOverlayKeepsItsGuarantees allocates under limits and demands that are unrelated to those of the plan.
func TestOverlayKeepsItsGuarantees(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s, ratings := drawSnapshot(t)
		plan, overlay, limits := computePlan(s), chargeplan.NewOverlay(s.Layout), drawLimits(t, ratings)
		overlay.SetPlan(plan)
		count := len(s.Layout.Chargers)
		demands, fixedAmps := make([]allocator.Demand, count), make([]unit.Amps, count)
		for index := range demands {
			demands[index] = allocator.Demand{MinAmps: drawOne[unit.Amps](t, "demandMinAmps", 0, 0, 9), MaxAmps: drawOne[unit.Amps](t, "demandAmps", 32, 16, 10, 0)}
			fixedAmps[index] = drawOne[unit.Amps](t, "fixedAmps", allocator.NotFixed, allocator.NotFixed, allocator.NotFixed, allocator.NotFixed, 7)
		}
		original, baseline, targets := limits.Clone(), make([]unit.Amps, count), make([]unit.Amps, count)
		allocator.New(s.Layout).Allocate(limits, demands, fixedAmps, baseline)
		overlaid := overlay.Apply(s.Now, limits, demands, fixedAmps)
		allocator.New(s.Layout).Allocate(overlaid, demands, fixedAmps, targets)
		require.Equal(t, original, limits)
		require.Equal(t, limits.Caps, overlaid.Caps)

		sums, hasCeiling := s.Layout.NewCounters(), false
		for index := range targets {
			sums.Add(&s.Layout.Chargers[index], targets[index])
			hasCeiling = hasCeiling || plan.Vehicles[index].CeilingAmps != unit.Unlimited
		}
		for index, target := range targets {
			config, limit, session := &s.Layout.Chargers[index], limits.Chargers[index], s.Sessions[index]
			if fixedAmps[index] != allocator.NotFixed || demands[index].MaxAmps == 0 {
				continue
			}
			require.LessOrEqual(t, target, limit.CapAmps)
			headroomAmps := unit.Unlimited
			for _, counter := range config.Counters {
				headroomAmps = min(headroomAmps, limits.Caps[counter]-sums[counter])
			}
			lowerAmps := demands[index].GetLowerAmps(config.MinAmps)
			if target > 0 {
				require.GreaterOrEqual(t, headroomAmps, unit.Amps(0))
			} else if !hasCeiling && lowerAmps <= limit.CapAmps {
				require.Less(t, headroomAmps, lowerAmps, "charger %d is paused needlessly", index)
			}

			protectedAmps := limit.FloorAmps
			if !s.Layout.HasSite {
				protectedAmps = max(protectedAmps, config.FallbackAmps)
			}
			if session.CannotResume {
				protectedAmps = max(protectedAmps, lowerAmps)
			}
			if session.IsExpected || session.Departure <= s.Now || session.Departure > getTime(24*32) {
				protectedAmps = unit.Unlimited
			}
			require.GreaterOrEqual(t, target, min(protectedAmps, baseline[index]), "charger %d lost protected current", index)
		}
	})
}

// TestDeficitEqualsBruteForceCut compares the deficit with the most violated condition of Hall's theorem: in any set
// of hours, the vehicles cannot need more than the capacity, beyond what they can take in the other hours.
func TestDeficitEqualsBruteForceCut(t *testing.T) {
	const hourCount = 6
	rapid.Check(t, func(t *rapid.T) {
		s := newSnapshot(newDepot(64, 6))
		capAmps := rapid.SliceOfN(rapid.Int64Range(16, 40), hourCount, hourCount).Draw(t, "capAmps")
		for hour, amps := range capAmps {
			addRootCap(s, float64(hour), unit.Amps(amps))
		}
		s.Limits = s.LimitChanges[0].Limits
		type stay struct{ arrival, departure, ampHours int64 }
		stays := make([]stay, len(s.Layout.Chargers))
		for index := range stays {
			arrival := rapid.Int64Range(0, hourCount-1).Draw(t, "arrival")
			departure := rapid.Int64Range(arrival+1, hourCount).Draw(t, "departure")
			stays[index] = stay{arrival, departure, rapid.Int64Range(1, 16*(departure-arrival)).Draw(t, "ampHours")}
			s.Sessions = append(s.Sessions, chargeplan.Session{
				Charger: index, IsExpected: arrival > 0, Arrival: getTime(float64(arrival)), Departure: getTime(float64(departure)), NeededWh: 690 * stays[index].ampHours,
			})
		}
		expectedAmpHours := int64(0)
		for hours := range 1 << hourCount {
			excess := int64(0)
			for hour, amps := range capAmps {
				excess -= amps * int64(hours>>hour&1)
			}
			for _, v := range stays {
				for hour := v.arrival; hour < v.departure; hour++ {
					v.ampHours -= 16 * int64(^hours>>hour&1)
				}
				excess += max(v.ampHours, 0)
			}
			expectedAmpHours = max(expectedAmpHours, excess)
		}
		require.Equal(t, 690*expectedAmpHours, computePlan(s).DeficitWh)
	})
}
