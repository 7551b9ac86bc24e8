package policy_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

var (
	modelLayout = layout.New(&wire.Depot{
		Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 100}, {Id: "panel", Parent: "main", RatingAmps: 63}},
		Chargers: []*wire.Charger{{Id: "a", Circuit: "panel", MaxAmps: 32, PhaseMask: 7}, {Id: "b", Circuit: "main", MaxAmps: 16, PhaseMask: 7}},
	}, nil)
	// modelScopes is ordered from narrow to wide. The first three do not cover charger b.
	modelScopes = []*wire.Scope{
		{Charger: "absent"}, {Charger: "a"}, {Depot: "north", Circuit: "panel"}, {Depot: "north", Circuit: "main"},
		{Depot: "north"}, {Labels: map[string]string{"region": "east"}}, {Fleet: true},
	}
	modelRuleIDs = rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"r0", "r1", "r2", "r3", "r4", "r5"}), 0, 6, rapid.ID)
)

func drawRule(t *rapid.T, id string, scopes []*wire.Scope) *wire.Rule {
	drawValue := func(label string) *int32 {
		return rapid.Ptr(rapid.SampledFrom([]int32{0, 10, 20, 100}), true).Draw(t, label)
	}
	return &wire.Rule{
		Id: id, Tier: rapid.SampledFrom([]string{"safety", "operator"}).Draw(t, "tier"), Scope: rapid.SampledFrom(scopes).Draw(t, "scope"),
		MaxAmps: drawValue("max_amps"), MaxPercent: drawValue("max_percent"), ChargerMaxAmps: drawValue("charger_max_amps"),
		MaxWatts: rapid.Ptr(rapid.SampledFrom([]int32{0, 10_900, 14_400}), true).Draw(t, "max_watts"),
		Priority: drawValue("priority"), FloorAmps: drawValue("floor_amps"),
	}
}

// computeCharger scans the rules of the scopes that cover a charger.
func computeCharger(rules map[string]*wire.Rule, scopes []*wire.Scope, maxAmps int32) policy.Charger {
	expected := policy.Charger{CapAmps: unit.Amps(maxAmps), SafetyCapAmps: unit.Amps(maxAmps)}
	for _, scope := range slices.Backward(scopes) {
		var priorities, floors []int32
		for _, rule := range rules {
			if rule.Scope != scope {
				continue
			}
			expected.CapAmps = min(expected.CapAmps, policy.GetChargerCap(rule, unit.Amps(maxAmps), modelLayout.Voltage))
			if rule.IsSafety() {
				expected.SafetyCapAmps = min(expected.SafetyCapAmps, policy.GetChargerCap(rule, unit.Amps(maxAmps), modelLayout.Voltage))
			}
			if rule.Priority != nil {
				priorities = append(priorities, *rule.Priority)
				expected.Priority = slices.Max(priorities)
			}
			if rule.FloorAmps != nil {
				floors = append(floors, *rule.FloorAmps)
				expected.FloorAmps = unit.Amps(slices.Max(floors))
			}
		}
	}
	return expected
}

func requireEffects(t *rapid.T, rules map[string]*wire.Rule, actual *policy.Policy) {
	require.Equal(t, []policy.Charger{computeCharger(rules, modelScopes[1:], 32), computeCharger(rules, modelScopes[3:], 16)}, actual.Chargers)
	for circuit, scopes := range [][]*wire.Scope{modelScopes[3:], modelScopes[2:3]} {
		ratingAmps := modelLayout.Circuits[circuit].RatingAmps
		capAmps, safetyCapAmps, ruleID := ratingAmps, ratingAmps, ""
		for _, id := range slices.Sorted(maps.Keys(rules)) {
			if !slices.Contains(scopes, rules[id].Scope) {
				continue
			}
			amps := policy.GetSumCap(rules[id], ratingAmps, modelLayout.Voltage)
			tiers := []string{"safety", "utility", "operator"}
			if amps < capAmps || amps == capAmps && ruleID != "" && slices.Index(tiers, rules[id].Tier) < slices.Index(tiers, rules[ruleID].Tier) {
				capAmps, ruleID = amps, id
			}
			if rules[id].IsSafety() {
				safetyCapAmps = min(safetyCapAmps, amps)
			}
		}
		actualID := strings.Join(actual.ListBindingRules(int32(circuit), 1), "")
		require.Equal(t, []any{capAmps, safetyCapAmps, ruleID}, []any{actual.Caps[circuit], actual.SafetyCaps[circuit], actualID})
	}
	require.ElementsMatch(t, slices.Collect(maps.Values(rules)), actual.ListRules())
}

func TestWattsAreRoundedDownAtTheDepotsVoltage(t *testing.T) {
	for voltage, expectedAmps := range map[int32]int32{0: 144, 120: 277, 277: 120} {
		depot := layout.New(&wire.Depot{Voltage: voltage, Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 400}}}, nil)
		subject := policy.New(depot, []*wire.Rule{{Id: "r", Scope: &wire.Scope{Depot: "north"}, MaxWatts: new(int32(100_000))}})
		require.EqualValues(t, expectedAmps, subject.Caps[0], "voltage %d", voltage)
	}
}

func TestBatchesMatchAScanAndLeaveClonesUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		subject, rules := policy.New(modelLayout, nil), map[string]*wire.Rule{}
		for range 8 {
			clone, clonedRules := subject.Clone(), maps.Clone(rules)
			deletedIDs := modelRuleIDs.Draw(t, "deleted")
			maps.DeleteFunc(rules, func(id string, _ *wire.Rule) bool { return slices.Contains(deletedIDs, id) })
			var put []*wire.Rule
			for _, id := range modelRuleIDs.Draw(t, "put") {
				rules[id] = drawRule(t, id, modelScopes)
				put = append(put, rules[id])
			}
			changed := subject.Apply(put, deletedIDs)
			requireEffects(t, rules, subject)
			requireEffects(t, clonedRules, clone)
			format := func(p *policy.Policy) string { return fmt.Sprint(p.Caps, p.SafetyCaps, p.Chargers) }
			require.Equal(t, format(clone) != format(subject), changed)
		}
	})
}

func TestSharedWideRulesMatchAScan(t *testing.T) {
	otherScope := &wire.Scope{Labels: map[string]string{"region": "east", "vehicles": "buses"}}
	scopes := []*wire.Scope{modelScopes[5], modelScopes[6], otherScope}
	rapid.Check(t, func(t *rapid.T) {
		subject, rules := policy.New(modelLayout, nil), map[string]*wire.Rule{}
		var wide *policy.WideRules
		var updates []*wire.WideRuleUpdate
		for range 8 {
			// It is noon in the depot's time zone, and 10:00 in UTC.
			update := &wire.WideRuleUpdate{
				DeletedRuleIds: modelRuleIDs.Draw(t, "deleted"), Clock: &wire.ClockReading{UnixMicros: (10 * time.Hour).Microseconds()}, UtcOffsetSeconds: map[string]int32{"east": 7200},
			}
			maps.DeleteFunc(rules, func(id string, _ *wire.Rule) bool { return slices.Contains(update.DeletedRuleIds, id) })
			for _, id := range modelRuleIDs.Draw(t, "put") {
				rules[id] = drawRule(t, id, scopes)
				rules[id].Daily = rapid.SampledFrom([]*wire.DailyWindow{nil, {Start: "09:00", End: "11:00"}, {Start: "11:00", End: "13:00"}}).Draw(t, "daily")
				update.PutRules = append(update.PutRules, rules[id])
			}
			// The same updates arrive one by one, and as one message.
			updates = append(updates, update)
			wide = wide.Apply(update)
			if rapid.Bool().Draw(t, "merged") {
				wide = (*policy.WideRules)(nil).ApplySession(&wire.SessionUpdate{WideUpdates: updates}, nil)
			}
			selection := wide.Select(map[string]string{"region": "east", "vehicles": "vans"}, "east")
			subject.SetWideRules(selection)

			active, scheduled := map[string]*wire.Rule{}, []*wire.Rule{}
			for id, rule := range rules {
				switch {
				case rule.Scope == otherScope:
				case rule.Daily.GetStart() == "09:00":
					scheduled = append(scheduled, rule)
					require.Same(t, rule, selection.GetScheduledRule(id))
				default:
					active[id] = rule
				}
				require.True(t, active[id] == subject.GetRule(id))
			}
			requireEffects(t, active, subject)
			// The daily rules that are active end at 11:00 in UTC.
			windowEnd, zone := unit.StoreTime((11 * time.Hour).Microseconds()), time.FixedZone("east", 7200)
			require.Equal(t, subject.Limits, subject.CloneAt(windowEnd-1, newEndCheck(windowEnd-1, zone)).Limits)
			maps.DeleteFunc(active, func(_ string, rule *wire.Rule) bool { return rule.Daily != nil })
			require.Equal(t, policy.New(modelLayout, slices.Collect(maps.Values(active))).Limits, subject.CloneAt(windowEnd, newEndCheck(windowEnd, zone)).Limits)
			all, upcoming := policy.New(modelLayout, scheduled), policy.New(modelLayout, slices.Collect(selection.IterateUpcoming()))
			require.Equal(t, []any{all.Caps, all.SafetyCaps, all.Chargers}, []any{upcoming.Caps, upcoming.SafetyCaps, upcoming.Chargers})
		}
	})
}

// BenchmarkApply replaces all depot-scope priorities of a depot with 150 chargers.
func BenchmarkApply(b *testing.B) {
	depot := &wire.Depot{Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 2000}}}
	for index := range 150 {
		depot.Chargers = append(depot.Chargers, &wire.Charger{Id: fmt.Sprint(index), Circuit: "main", MaxAmps: 32, PhaseMask: 7})
	}
	for _, ruleCount := range []int{1_000, 10_000, 100_000} {
		var put []*wire.Rule
		for index := range ruleCount {
			put = append(put, &wire.Rule{Id: fmt.Sprint(index), Scope: &wire.Scope{Depot: "north"}, Priority: new(int32(index % 100))})
		}
		subject := policy.New(layout.New(depot, nil), put)
		b.Run(fmt.Sprint(ruleCount), func(b *testing.B) {
			for b.Loop() {
				subject.Clone().Apply(put, nil)
			}
		})
	}
}
