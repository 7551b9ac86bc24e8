package policy_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

func newPolicy() *policy.Policy {
	return policy.New(layout.New(&wire.Depot{
		Circuits: []*wire.Circuit{{Id: "main", RatingAmps: 99}, {Id: "panel", Parent: "main", RatingAmps: 63}},
		Chargers: []*wire.Charger{{Id: "a", Circuit: "panel", MaxAmps: 32, PhaseMask: 7}},
	}, nil), nil)
}

func TestEachNarrowerScopeOverridesThePriority(t *testing.T) {
	limits := newPolicy()
	scopes := []*wire.Scope{
		{Fleet: true},
		{Labels: map[string]string{"region": "east"}},
		{Depot: "north"},
		{Depot: "north", Circuit: "main"},
		{Depot: "north", Circuit: "panel"},
		{Charger: "a"},
	}
	for index, scope := range scopes {
		expected := int32(-1 - index)
		require.True(t, limits.Put(&wire.Rule{Id: scope.String(), Scope: scope, Priority: &expected}))
		require.Equal(t, expected, limits.Chargers[0].Priority, scope.String())
	}
	limits.Put(&wire.Rule{Id: "higher", Scope: scopes[5], Priority: new(int32(0))})
	require.Zero(t, limits.Chargers[0].Priority, "the highest value wins within a scope")
}

func TestTheLowestCapWinsAndIsNamed(t *testing.T) {
	limits := newPolicy()
	limits.Put(&wire.Rule{Id: "half", Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxPercent: new(int32(50))})
	limits.Put(&wire.Rule{Id: "sixty", Tier: "safety", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(60))})
	require.False(t, limits.Put(&wire.Rule{Id: "high", Tier: "operator", Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(int32(90))}))
	amps, _ := limits.GetCaps(0)
	require.EqualValues(t, int32(49), amps)
	require.Equal(t, []string{"half"}, limits.ListBindingRules(0, 2))
	require.Equal(t, layout.Counters{60, 63}, limits.SafetyCaps)

	limits.Put(&wire.Rule{Id: "half", Tier: "utility", Scope: &wire.Scope{Charger: "a"}, MaxPercent: new(int32(50))})
	require.Equal(t, layout.Counters{60, 63}, limits.Caps, "a replaced rule leaves its former scope")
	require.Equal(t, policy.Charger{CapAmps: 16, SafetyCapAmps: 32}, limits.Chargers[0])
	require.Equal(t, []string{"half"}, limits.ListBindingRules(2, 2))
}

func TestARuleForAnAbsentTargetHasNoEffect(t *testing.T) {
	limits := newPolicy()
	require.False(t, limits.Put(&wire.Rule{Id: "x", Scope: &wire.Scope{Depot: "north", Circuit: "removed"}, MaxAmps: new(int32(0))}))
	require.False(t, limits.Delete("x"))
	require.Equal(t, layout.Counters{99, 63}, limits.Caps)
}
