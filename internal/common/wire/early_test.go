package wire

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAnEarlyUpdateHasTheLowestSafetyCapsOfEachScope(t *testing.T) {
	newCap := func(id, tier, chargerID string, amps int32) *Rule {
		return &Rule{Id: id, Tier: tier, Scope: &Scope{Depot: "north", Charger: chargerID}, MaxAmps: &amps, Reason: "safety"}
	}
	percent := &Rule{Id: "percent", Tier: "safety", Scope: &Scope{Depot: "north"}, MaxPercent: new(int32(90))}
	encoded, err := (&DepotUpdate{
		PutRules:       []*Rule{newCap("started", "safety", "a", 5), newCap("operator", "operator", "a", 1)},
		ScheduledRules: []*Rule{newCap("scheduled", "safety", "a", 0)}, DeletedRuleIds: []string{"safety"},
	}).MarshalVT()
	require.NoError(t, err)
	update := &DepotUpdate{EncodedRules: encoded, PutRules: []*Rule{
		newCap("higher", "safety", "a", 6), newCap("depot", "safety", "", 50), percent, {Id: "priority", Tier: "safety", Scope: &Scope{Charger: "b"}},
	}}
	before := update.CloneVT()

	var ids []string
	for _, rule := range update.BuildEarlyUpdate().PutRules {
		require.Empty(t, rule.Reason)
		ids = append(ids, rule.Id)
	}
	require.Equal(t, []string{"started", "depot", "percent"}, ids)
	require.True(t, before.EqualVT(update))
}

func TestOnlySavedRulesAndPlanningItemsMayBeOvertaken(t *testing.T) {
	routine := &DepotUpdate{PutRules: []*Rule{{Id: "a"}}, ScheduledRules: []*Rule{{Id: "b"}}, DeletedRuleIds: []string{"c"}, Planning: &PlanningUpdate{}}
	saved := &WideRuleUpdate{Revision: 2, PutRules: []*Rule{{Version: 2}}}
	require.True(t, (&SessionUpdate{Depots: []*DepotUpdate{routine, {DeferredNumber: 1, IsRoutine: true}}, WideUpdates: []*WideRuleUpdate{saved}}).MayBeOvertaken())
	for name, update := range map[string]*SessionUpdate{
		"complete":         {Complete: true},
		"revocation":       {Depots: []*DepotUpdate{{Revoked: true}}},
		"edit":             {Depots: []*DepotUpdate{{Assignment: &Assignment{}}}},
		"start":            {Depots: []*DepotUpdate{{Clock: &ClockReading{}}}},
		"budget":           {Depots: []*DepotUpdate{{PutRules: []*Rule{{Id: GetBudgetID("total")}}}}},
		"scheduled budget": {Depots: []*DepotUpdate{{ScheduledRules: []*Rule{{Id: GetBudgetID("total")}}}}},
		"placeholder":      {Depots: []*DepotUpdate{{DeferredNumber: 1}}},
		"wide start":       {WideUpdates: []*WideRuleUpdate{{Revision: 3, PutRules: []*Rule{{Version: 2}}}}},
	} {
		require.False(t, update.MayBeOvertaken(), name)
	}
}

func TestAScheduledCapMayBeOvertakenOnlyIfItsStartIsSentAhead(t *testing.T) {
	scheduled := []*Rule{{Id: "cap", Tier: "utility", MaxAmps: new(int32(10)), StartUnixMicros: new(int64(1))}}
	update := &DepotUpdate{ScheduledRules: []*Rule{{MaxAmps: new(int32(10)), StartUnixMicros: new(int64(2))}, scheduled[0]}}
	require.True(t, update.MayBeOvertaken())
	placeholder := update.BuildEarlyUpdate()
	require.EqualValues(t, 1, placeholder.BuildEarlyUpdate().FirstCapStartUnixMicros)
	require.True(t, placeholder.MustPrecedeConfirmation())
	require.False(t, (&WideRuleUpdate{PutRules: scheduled}).MayBeOvertaken())
	scheduled[0].Daily = &DailyWindow{Start: "13:00", End: "14:00"}
	require.False(t, (&DepotUpdate{ScheduledRules: scheduled}).MayBeOvertaken())
	require.False(t, (&WideRuleUpdate{PutRules: scheduled}).MayBeOvertaken())
	scheduled[0].MaxAmps = nil
	require.True(t, (&DepotUpdate{ScheduledRules: scheduled}).MayBeOvertaken())
	require.True(t, (&WideRuleUpdate{PutRules: scheduled}).MayBeOvertaken())
}

func TestAnEarlyUpdateHasTheCapsThatOutlastALowerOne(t *testing.T) {
	newCap := func(id string, amps int32, end *int64, daily *DailyWindow) *Rule {
		return &Rule{Id: id, Tier: "safety", Scope: &Scope{Depot: "north"}, MaxAmps: &amps, EndUnixMicros: end, Daily: daily}
	}
	selected := []*Rule{
		newCap("brief", 0, new(int64(10)), nil), newCap("longer", 8, new(int64(20)), nil), newCap("lasting", 16, nil, nil),
		newCap("daily", 20, nil, &DailyWindow{Start: "13:00", End: "14:00"}),
	}
	update := &DepotUpdate{PutRules: append([]*Rule{newCap("same end", 9, new(int64(20)), nil), newCap("earlier end", 8, new(int64(15)), nil)}, selected...)}
	require.Equal(t, selected, update.BuildEarlyUpdate().PutRules)
}
