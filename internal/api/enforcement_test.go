package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

var blockedNorth = []client.PendingDepot{{
	ID: "north", Status: client.RuleBlocked, ExcessAmps: 12,
	Blockers: []client.Blocker{{Charger: "n1", ExposureAmps: 32, ExcessAmps: 12, LeaseRemainingMS: 20_500, FallbackAmps: 6, Reason: client.BlockerUnreachable}},
}}

// startBlockedWait puts a rule that stays blocked, and returns once the api node polls for it.
func (f *fixture) startBlockedWait(controller *fakeController) <-chan *client.WriteResult {
	controller.blockedDepotID.Store("north")
	initialCallCount := controller.callCount.Load()
	results := make(chan *client.WriteResult, 1)
	go func() {
		result, err := f.admin.PutRule(f.t.Context(), "cut", fleetCap, client.WriteOptions{WaitTimeout: maxWaitTimeout})
		assert.NoError(f.t, err)
		results <- result
	}()
	require.Eventually(f.t, func() bool { return controller.callCount.Load() > initialCallCount+2 }, testTimeout, testPollInterval)
	return results
}

func TestWaitEndsWhenEveryDepotIsEnforced(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	results := f.startBlockedWait(controller)
	status, err := f.admin.GetRuleStatus(t.Context(), "cut", 0)
	require.NoError(t, err)
	assert.Equal(t, &client.RuleStatus{
		ID: "cut", Version: f.store.getRevision(), Status: client.RuleBlocked, DepotCount: 2, PendingDepots: blockedNorth, CapScope: client.CapEachDepot,
	}, status)
	require.Empty(t, results)

	controller.blockedDepotID.Store("")
	assert.Equal(t, &client.WriteResult{Version: status.Version, Status: client.RuleEnforced, CapScope: client.CapEachDepot}, <-results)
	assert.Equal(t, http.StatusOK, f.send("viewer", "GET /v1/rules/cut/status?wait=enforced&timeout=20", "").status)
}

func TestWaitReportsAReplacedRule(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	results := f.startBlockedWait(controller)
	f.putRule("cut", northCap)
	assert.Equal(t, client.RuleSuperseded, (<-results).Status)

	results = f.startBlockedWait(controller)
	_, err := f.admin.DeleteRule(t.Context(), "cut", client.WriteOptions{})
	require.NoError(t, err)
	assert.Equal(t, client.RuleSuperseded, (<-results).Status)
}

func TestDrainEndsAWaitWithItsBlockers(t *testing.T) {
	f := newFixture(t)
	results := f.startBlockedWait(f.startController("controller-1"))
	f.stop()
	assert.Equal(t, &client.WriteResult{Version: f.store.getRevision(), Status: client.RuleBlocked, PendingDepots: blockedNorth, CapScope: client.CapEachDepot}, <-results)
}

func TestRuleIsNotEnforcedWhileAnOwnerIsSilent(t *testing.T) {
	f := newFixture(t)
	response := f.send("safety", "PUT /v1/rules/cut?wait=enforced&timeout=20ms", northCapJSON)
	assert.Equal(t, http.StatusAccepted, response.status)
	assert.Contains(t, response.body, `"status":"saved","pending_depots":[{"id":"north","status":"saved"}]`)

	f.startController("controller-1")
	f.startController("controller-2").isPaused.Store(true)
	result, err := f.admin.PutRule(t.Context(), "cut", fleetCap, client.WriteOptions{WaitTimeout: time.Second})
	require.NoError(t, err)
	assert.Equal(t, client.RuleSaved, result.Status)
	assert.Len(t, result.PendingDepots, 1)
}

func TestStatusOfRulesOutsideTheirSchedule(t *testing.T) {
	f := newFixture(t)
	future, past := northCap, northCap
	future.StartTime, past.EndTime = new(time.Now().Add(time.Hour)), new(time.Now().Add(-time.Hour))
	for expected, rule := range map[client.RuleState]client.Rule{client.RuleScheduled: future, client.RuleInactive: past} {
		// A past end_time may only end a stored rule.
		f.putRule("cut", northCap)
		result, err := f.admin.PutRule(t.Context(), "cut", rule, client.WriteOptions{WaitTimeout: maxWaitTimeout})
		require.NoError(t, err)
		assert.Equal(t, expected, result.Status)
	}
}

func TestDryRunCollectsEveryOwnersChanges(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	f.startController("controller-2")
	revision := f.store.getRevision()
	actual, err := f.admin.PutRule(t.Context(), "cut", fleetCap, client.WriteOptions{DryRun: true})
	require.NoError(t, err)
	assert.Equal(t, &client.WriteResult{DryRun: true, TargetChanges: []client.TargetChange{
		{Depot: "north", Charger: "n1", OldTargetAmps: 50, NewTargetAmps: 40},
		{Depot: "south", Charger: "s1", OldTargetAmps: 50, NewTargetAmps: 40},
	}}, actual)
	assert.Equal(t, revision, f.store.getRevision())
}

func TestResponseIsDegradedOnlyIfTheNodeMissedAnAnswer(t *testing.T) {
	f := newFixture(t)
	owner := f.startController("controller-1")
	isDegraded := func(route, body string) bool {
		return f.send("admin", route, body).header.Get(client.DegradedHeader) != ""
	}
	assert.False(t, isDegraded("GET /v1/identity", ""))
	owner.isPaused.Store(true)
	assert.True(t, isDegraded("GET /v1/depots", ""))
	assert.True(t, isDegraded("PUT /v1/rules/cut?wait=enforced&timeout=20ms", northCapJSON))
	f.store.setFaults(storeFaults{noQuorum: true})
	assert.True(t, isDegraded("GET /v1/identity", ""))
}

func TestWaitNeedsEveryDepotToFitTheCapAtOnce(t *testing.T) {
	f := newFixture(t)
	controller := f.startController("controller-1")
	results := f.startBlockedWait(controller)
	controller.blockedDepotID.Store("south")
	callCount := controller.callCount.Load()
	require.Eventually(t, func() bool { return controller.callCount.Load() > callCount+3 || len(results) > 0 }, testTimeout, testPollInterval)
	require.Empty(t, results)
	controller.blockedDepotID.Store("")
	assert.Equal(t, client.RuleEnforced, (<-results).Status)
}
