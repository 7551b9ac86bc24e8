package allocator_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/allocator"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func TestWorkedCases(t *testing.T) {
	data, err := os.ReadFile("testdata/allocation-cases.json")
	require.NoError(t, err)
	var cases []struct {
		Name    string
		Depot   topology.Depot
		Rules   []rules.Rule
		Demands map[string]struct {
			MinAmps  unit.Amps `json:"demand_min_amps"`
			MaxAmps  unit.Amps `json:"demand_max_amps"`
			EnergyWh int64     `json:"session_energy_wh"`

			IsUnresumable bool      `json:"is_unresumable"`
			IsDoubtful    bool      `json:"is_doubtful"`
			UnpacedAmps   unit.Amps `json:"-"`
		}
		ExpectedTargets map[string]unit.Amps `json:"expected_targets"`
	}
	require.NoError(t, json.Unmarshal(data, &cases))
	require.NotEmpty(t, cases)
	for _, testCase := range cases {
		t.Run(testCase.Name, func(t *testing.T) {
			depot := layout.New(wire.EncodeDepot(&testCase.Depot), nil)
			limits := policy.New(depot, nil)
			for index, rule := range testCase.Rules {
				limits.Put(wire.EncodeRule(fmt.Sprint(index), &rule))
			}
			var demands []allocator.Demand
			for _, charger := range depot.Chargers {
				demands = append(demands, allocator.Demand(testCase.Demands[charger.ID]))
			}
			targets := make([]unit.Amps, len(demands))
			allocator.New(depot).Allocate(&limits.Limits, demands, nil, targets)
			actual := map[string]unit.Amps{}
			for index, charger := range depot.Chargers {
				actual[charger.ID] = targets[index]
			}
			require.Equal(t, testCase.ExpectedTargets, actual)
		})
	}
}

// One allocator and one policy serve several rounds, so the test also shows
// that neither keeps anything from an earlier input.
func TestAllocateEqualsTheStepsAmpereByAmpere(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		depot := drawDepot(t)
		limits, subject := policy.New(depot, nil), allocator.New(depot)
		for range 4 {
			for range rapid.IntRange(0, 5).Draw(t, "change_count") {
				id := rapid.SampledFrom([]string{"a", "b", "c", "d", "e", "f"}).Draw(t, "rule_id")
				if rapid.IntRange(0, 4).Draw(t, "deletes") == 0 {
					limits.Delete(id)
				} else {
					limits.Put(drawRule(t, id, depot))
				}
			}
			demands, fixedAmps := drawInputs(t, len(depot.Chargers))
			actual := make([]unit.Amps, len(demands))
			subject.Allocate(&limits.Limits, demands, fixedAmps, actual)
			require.Equal(t, allocateByTheSteps(depot, policy.New(depot, limits.ListRules()), demands, fixedAmps), actual)
		}
	})
}

// Between two calls only one input changes, as in a controller.
func TestAllocateEqualsTheStepsAfterEachSmallChange(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		depot := drawDepot(t)
		limits, subject := policy.New(depot, nil), allocator.New(depot)
		demands, _ := drawInputs(t, len(depot.Chargers))
		noneFixed := slices.Repeat([]unit.Amps{allocator.NotFixed}, len(demands))
		for range 20 {
			index := rapid.IntRange(0, len(demands)-1).Draw(t, "charger")
			switch rapid.IntRange(0, 3).Draw(t, "input") {
			case 0:
				limits.Chargers[index].Priority = rapid.Int32Range(0, 3).Draw(t, "priority")
			case 1:
				limits.Chargers[index].CapAmps = unit.Amps(rapid.Int32Range(4, 16).Draw(t, "charger_cap"))
			case 2:
				counter := index % len(limits.Caps)
				limits.Caps[counter] = max(0, limits.Caps[counter]+unit.Amps(rapid.Int32Range(-12, 12).Draw(t, "cap_change")))
			case 3:
				demands[index].EnergyWh = rapid.Int64Range(0, 7000).Draw(t, "energy")
			}
			actual := make([]unit.Amps, len(demands))
			subject.Allocate(&limits.Limits, demands, nil, actual)
			require.Equal(t, allocateByTheSteps(depot, limits, demands, noneFixed), actual)
		}
	})
}

// A disconnected charger that holds exactly its target must not move the others,
// or a gateway restart would change limits.
func TestFixedLoadsAtTheirTargetsChangeNothing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		depot := drawDepot(t)
		limits := policy.New(depot, []*wire.Rule{drawRule(t, "a", depot), drawRule(t, "b", depot)})
		demands, fixedAmps := drawInputs(t, len(depot.Chargers))
		expected, actual := make([]unit.Amps, len(demands)), make([]unit.Amps, len(demands))
		allocator.New(depot).Allocate(&limits.Limits, demands, nil, expected)
		for index := range fixedAmps {
			if fixedAmps[index] != allocator.NotFixed {
				fixedAmps[index] = expected[index]
			}
		}
		allocator.New(depot).Allocate(&limits.Limits, demands, fixedAmps, actual)
		require.Equal(t, expected, actual)
	})
}

func drawDepot(t *rapid.T) *layout.Layout {
	sizeFactor := rapid.SampledFrom([]int32{1, 1, 12}).Draw(t, "size_factor") // 12 needs several words of the bitset.
	depot := &wire.Depot{Id: "north", ReserveStandby: rapid.Bool().Draw(t, "reserve_standby")}
	for index := range rapid.IntRange(1, 5).Draw(t, "circuit_count") {
		circuit := &wire.Circuit{Id: fmt.Sprint("circuit-", index), RatingAmps: rapid.Int32Range(5, 120).Draw(t, "rating") * sizeFactor}
		if index > 0 {
			circuit.Parent = rapid.SampledFrom(depot.Circuits).Draw(t, "parent").Id
		}
		depot.Circuits = append(depot.Circuits, circuit)
	}
	lowestMask := rapid.SampledFrom([]uint32{1, 7}).Draw(t, "lowest_phase_mask")
	for index := range rapid.Int32Range(1, 12).Draw(t, "charger_count") * sizeFactor {
		depot.Chargers = append(depot.Chargers, &wire.Charger{
			Id:           fmt.Sprint("charger-", index),
			Circuit:      rapid.SampledFrom(depot.Circuits).Draw(t, "circuit").Id,
			MinAmps:      6,
			MaxAmps:      rapid.SampledFrom([]int32{16, 32, 80}).Draw(t, "max_amps"),
			FallbackAmps: rapid.SampledFrom([]int32{0, 6, 8}).Draw(t, "fallback"),
			PhaseMask:    rapid.Uint32Range(lowestMask, 7).Draw(t, "phase_mask"),
		})
	}
	var draining []*wire.DrainingCharger
	if last := len(depot.Chargers) - 1; last > 0 && rapid.Bool().Draw(t, "has_draining_charger") {
		charger := depot.Chargers[last]
		depot.Chargers, draining = depot.Chargers[:last], []*wire.DrainingCharger{{Charger: charger, CircuitIds: []string{charger.Circuit}}}
	}
	return layout.New(depot, draining)
}

func drawRule(t *rapid.T, id string, depot *layout.Layout) *wire.Rule {
	drawEffect := func(name string, low, high int32) *int32 {
		return rapid.Ptr(rapid.Int32Range(low, high), true).Draw(t, name)
	}
	return &wire.Rule{
		Id:   id,
		Tier: string(rules.TierOperator),
		Scope: rapid.SampledFrom([]*wire.Scope{
			{Fleet: true},
			{Depot: "north"},
			{Depot: "north", Circuit: rapid.SampledFrom(depot.Circuits).Draw(t, "circuit").ID},
			{Charger: rapid.SampledFrom(depot.Chargers).Draw(t, "charger").ID},
		}).Draw(t, "scope"),
		MaxAmps:        drawEffect("max_amps", 0, 150),
		MaxPercent:     drawEffect("max_percent", 30, 100),
		ChargerMaxAmps: drawEffect("charger_max_amps", 5, 60),
		Priority:       drawEffect("priority", -100, 100),
		FloorAmps:      drawEffect("floor_amps", 0, 20),
	}
}

func drawInputs(t *rapid.T, chargerCount int) (demands []allocator.Demand, fixedAmps []unit.Amps) {
	for range chargerCount {
		demands = append(demands, allocator.Demand{
			MinAmps:  rapid.SampledFrom([]unit.Amps{0, 0, 10}).Draw(t, "demand_min"),
			MaxAmps:  rapid.SampledFrom([]unit.Amps{32, 0, 5, 8, 100}).Draw(t, "demand_max"),
			EnergyWh: rapid.Int64Range(0, 7000).Draw(t, "energy"),
		})
		fixedAmps = append(fixedAmps, rapid.SampledFrom([]unit.Amps{allocator.NotFixed, allocator.NotFixed, allocator.NotFixed, 0, 20}).Draw(t, "fixed"))
	}
	return demands, fixedAmps
}

// allocateByTheSteps follows docs/rules.md literally.
func allocateByTheSteps(depot *layout.Layout, limits *policy.Policy, demands []allocator.Demand, fixedAmps []unit.Amps) []unit.Amps {
	targets, used := make([]unit.Amps, len(demands)), depot.NewCounters()
	give := func(index int, amps unit.Amps) {
		targets[index] += amps
		used.Add(&depot.Chargers[index], amps)
	}
	getRoom := func(index int, upperAmps unit.Amps) unit.Amps {
		amps := upperAmps - targets[index]
		for _, counter := range depot.Chargers[index].Counters {
			amps = min(amps, limits.Caps[counter]-used[counter])
		}
		return amps
	}
	getVehicleRoom := func(index int) unit.Amps {
		return getRoom(index, min(limits.Chargers[index].CapAmps, max(demands[index].MaxAmps, depot.Chargers[index].MinAmps)))
	}
	var plugged, idle, admitted []int
	for index := range demands {
		switch {
		case fixedAmps[index] != allocator.NotFixed:
			give(index, fixedAmps[index])
		case depot.Chargers[index].Draining:
		case demands[index].MaxAmps > 0:
			plugged = append(plugged, index)
		default:
			idle = append(idle, index)
		}
	}
	comparePriority := func(a, b int) int { return cmp.Compare(limits.Chargers[b].Priority, limits.Chargers[a].Priority) }
	slices.SortStableFunc(plugged, func(a, b int) int {
		return cmp.Or(comparePriority(a, b), cmp.Compare(demands[a].EnergyWh/2000, demands[b].EnergyWh/2000))
	})
	for _, index := range plugged {
		lowerAmps := max(depot.Chargers[index].MinAmps, demands[index].MinAmps)
		if amps := min(max(lowerAmps, limits.Chargers[index].FloorAmps), getVehicleRoom(index)); amps >= lowerAmps {
			give(index, amps)
			admitted = append(admitted, index)
		}
	}
	allocateStandby := func() {
		for _, index := range idle {
			if amps := depot.Chargers[index].FallbackAmps; amps <= getRoom(index, limits.Chargers[index].CapAmps) {
				give(index, amps)
			}
		}
	}
	if depot.ReserveStandby {
		allocateStandby()
	}
	for {
		if admitted = slices.DeleteFunc(admitted, func(index int) bool { return getVehicleRoom(index) < 1 }); len(admitted) == 0 {
			break
		}
		give(slices.MinFunc(admitted, func(a, b int) int {
			return cmp.Or(comparePriority(a, b), cmp.Compare(targets[a], targets[b]), cmp.Compare(a, b))
		}), 1)
	}
	if !depot.ReserveStandby {
		allocateStandby()
	}
	return targets
}
