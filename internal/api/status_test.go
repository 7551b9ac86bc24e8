package api

import (
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func listConditions(t *testing.T, c *client.Client) []string {
	list, err := c.ListDepots(t.Context())
	require.NoError(t, err)
	return convertAll(list.Depots, func(depot client.DepotSummary) string { return depot.ID + " " + string(depot.Condition) })
}

func TestDepotsAreSortedBySeverityAndSurviveAPausedOwner(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	controller.blockedDepotID.Store("south")
	assert.Equal(t, []string{"south over_cap", "north ok"}, listConditions(t, f.admin))
	controller.isPaused.Store(true)
	assert.Equal(t, []string{"north no_owner", "south no_owner"}, listConditions(t, f.admin))
}

func TestDepotWithAFailedAssertionIsStopped(t *testing.T) {
	assert.Equal(t, client.ConditionStopped, classifyDepot(&wire.DepotSummary{AssertionFailure: "exposure exceeds the rating"}))
}

func TestDepotWithAFaultyChargerIsNotOK(t *testing.T) {
	assert.Equal(t, client.ConditionFaulty, classifyDepot(&wire.DepotSummary{FaultyCount: 1}))
}

func TestDepotWithoutOwnerHasNoFigures(t *testing.T) {
	f := newFixture(t)
	body := f.send("viewer", "GET /v1/depots?charger=s1", "").body
	assert.Contains(t, body, `"id":"south"`)
	assert.NotRegexp(t, "north|_amps|_count", body)
	f.startController("controller-1")
	assert.Contains(t, f.send("viewer", "GET /v1/depots?charger=s1", "").body, `"exposure_amps":0`)
}

func TestUnknownChargerFindsNoDepot(t *testing.T) {
	list, err := newFixture(t).admin.FindDepots(t.Context(), "w1")
	require.NoError(t, err)
	assert.Empty(t, list.Depots)
}

func TestRuleStatusesCoverTheRequestedRulesAndDepot(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1").blockedDepotID.Store("south")
	_, err := f.admin.PutRule(t.Context(), "cut", fleetCap, client.WriteOptions{})
	require.NoError(t, err)
	for depotID, expected := range map[string]client.RuleState{"": client.RuleBlocked, "south": client.RuleBlocked, "north": client.RuleEnforced} {
		list, err := f.clients["viewer"].ListRuleStatuses(t.Context(), []string{"missing", "cut"}, depotID)
		require.NoError(t, err)
		require.Len(t, list.Statuses, 1)
		assert.Equal(t, expected, list.Statuses[0].Status, depotID)
	}
	_, err = f.admin.ListRuleStatuses(t.Context(), []string{"cut"}, "west")
	requireStatus(t, http.StatusNotFound, err)
	_, err = f.admin.ListRuleStatuses(t.Context(), slices.Repeat([]string{"cut"}, 101), "")
	requireStatus(t, http.StatusUnprocessableEntity, err)
}

func TestPreviewCountsPausedVehiclesAndListsThemFirst(t *testing.T) {
	expected := []client.TargetChange{
		{Charger: "paused", OldTargetAmps: 6, Plugged: true},
		{Charger: "large-cut", OldTargetAmps: 32, NewTargetAmps: 6, Plugged: true},
		{Charger: "small-cut", OldTargetAmps: 8, NewTargetAmps: 6, Plugged: true},
		{Charger: "increase", OldTargetAmps: 6, NewTargetAmps: 32, Plugged: true},
		{Charger: "idle", OldTargetAmps: 6},
	}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	assert.Equal(t, &client.Effect{TargetChanges: expected, PausedCount: 1}, newEffect(actual))
}

func TestDepotStatusFollowsAChangeOfOwner(t *testing.T) {
	f := newFixture(t)
	controllers := map[string]*fakeController{}
	for _, name := range []string{"controller-1", "controller-2"} {
		controllers[name] = f.startController(name)
	}
	before, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	assert.Equal(t, []client.CircuitStatus{{ID: "main", RatingAmps: 100, CapAmps: 40, CapRule: "cut"}}, before.Circuits)

	// The api node's directory names the old owner until that owner has been called.
	oldOwner := controllers[before.Owner]
	initialCallCount := oldOwner.callCount.Load()
	f.store.setFaults(storeFaults{directoryPaused: true})
	oldOwner.expire()
	go func() {
		assert.Eventually(t, func() bool { return oldOwner.callCount.Load() > initialCallCount }, testTimeout, testPollInterval)
		f.store.setFaults(storeFaults{})
	}()
	after, err := f.admin.GetDepotStatus(t.Context(), "north")
	require.NoError(t, err)
	assert.NotEqual(t, before.Owner, after.Owner)
}

func TestDepotStatusDistinguishesUnknownFromUnowned(t *testing.T) {
	f := newFixture(t)
	_, err := f.admin.GetDepotStatus(t.Context(), "west")
	requireStatus(t, http.StatusNotFound, err)
	_, err = f.admin.GetDepotStatus(t.Context(), "north")
	requireStatus(t, http.StatusServiceUnavailable, err)
	assert.ErrorContains(t, err, "depot north has no owner")
}

func TestExplanationFindsTheChargersDepot(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	actual, err := f.clients["viewer"].ExplainCharger(t.Context(), "s1")
	require.NoError(t, err)
	assert.Equal(t, "south", actual.Depot)
	assert.Equal(t, "s1 has a limit of 10 A because the vehicle accepts at most 10 A.", actual.Explanation)
	_, err = f.admin.ExplainCharger(t.Context(), "w1")
	requireStatus(t, http.StatusNotFound, err)
}

func TestExplanationNamesConstraintAndDelay(t *testing.T) {
	circuit := &wire.Constraint{Kind: "circuit", Amps: 40, CircuitId: "left", RuleId: "cut"}
	cuts := &wire.PendingIncrease{WaitingFor: "cuts", CircuitId: "main", Blockers: []*wire.Blocker{
		{ChargerId: "a"}, {ChargerId: "b"}, {ChargerId: "c"}, testBlocker,
	}}
	for expected, report := range map[string]*wire.ChargerReport{
		"x has a limit of 0 A because circuit left, limited to 40 A by rule cut, has too little left for its minimum current.": {
			Constraint: circuit,
		},
		"x has a limit of 6 A and a target of 20 A because circuit left, limited to 40 A by rule cut, is fully allocated; " +
			"the increase waits for cuts of a, b, c and 1 more on circuit main, whose leases end within 21 s.": {
			LimitAmps: 6, ExposureAmps: 6, TargetAmps: 20, Constraint: circuit, PendingIncrease: cuts,
		},
		"x has a limit of 32 A and a target of 8 A because rule slow caps it at 8 A; it counts as 32 A until it acknowledges the cut.": {
			LimitAmps: 32, ExposureAmps: 32, TargetAmps: 8, Constraint: &wire.Constraint{Kind: "charger_rule", Amps: 8, RuleId: "slow"},
		},
		"x has a limit of 8 A because rule slow caps it at 8 A; it has accepted the cut, and counts as 32 A until its settle_seconds have passed.": {
			LimitAmps: 8, ExposureAmps: 32, TargetAmps: 8, Connected: true, Settling: true, Constraint: &wire.Constraint{Kind: "charger_rule", Amps: 8, RuleId: "slow"},
		},
		"x has an unknown limit of at most 32 A and a target of 32 A because it is not connected, so it gets no increase.": {
			ExposureAmps: 32, TargetAmps: 32, Constraint: &wire.Constraint{Kind: "unresponsive"},
		},
		"x has an unknown limit of at most 14 A and a target of 14 A because it is not connected, so it gets no increase.": {
			LimitAmps: 14, LimitIsUpperBound: true, ExposureAmps: 14, TargetAmps: 14, Constraint: &wire.Constraint{Kind: "unresponsive"},
		},
		"x has a limit of 6 A because it is not connected, so it gets no increase.": {
			LimitAmps: 6, ExposureAmps: 6, TargetAmps: 6, Constraint: &wire.Constraint{Kind: "unresponsive"},
		},
	} {
		report.Id = "x"
		assert.Equal(t, expected, convertChargerReport(report, "north").Explanation)
	}
}

func TestStatusNeedsCurrentTokensUnlessTheStoreIsDownForAll(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	f.store.setFaults(storeFaults{noQuorum: true})
	for _, route := range []string{"GET /v1/depots", "GET /v1/depots/north/status"} {
		controller.confirmationAgeMs.Store(50)
		response := f.send("viewer", route, "")
		assert.Equal(t, http.StatusServiceUnavailable, response.status, route)
		assert.Contains(t, response.body, "use another api node", route)
		controller.confirmationAgeMs.Store(3000)
		assert.Equal(t, http.StatusOK, f.send("viewer", route, "").status, route)
	}
}
