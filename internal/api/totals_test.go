package api

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newTotalRead returns the store's read of a total of 40 A, on whose budget the owner has last reported heldAmps, or nothing if that is 0.
func newTotalRead(heldAmps int32) *wire.ReadResult {
	budget := &wire.Budget{DepotId: "north", Amps: 40, Version: 7, HeldAmps: heldAmps}
	if heldAmps > 0 {
		budget.ReportedVersion = budget.Version
	}
	return &wire.ReadResult{
		Rules: []*wire.Rule{{Id: "feeder", Version: 7, TotalMaxAmps: new(int32(40))}}, ActiveDepotIds: []string{"north"},
		Total: &wire.TotalStatus{IsEnforced: heldAmps == 40, Budgets: []*wire.Budget{budget}},
	}
}

// startDelayedReport has the first read of a total return first, and all later reads second. The total's owner has no blockers.
func startDelayedReport(t *testing.T, first, second *wire.ReadResult) *fixture {
	f := newFixture(t)
	f.startController("controller-1")
	f.store.setFaults(storeFaults{readResult: first, afterRead: func() { f.store.setFaults(storeFaults{readResult: second}) }})
	return f
}

func TestStatusOfATotalIncludesAReportThatIsOnItsWay(t *testing.T) {
	replaced := newTotalRead(40)
	replaced.Rules[0].Version++
	for name, test := range map[string]struct {
		first, second *wire.ReadResult
		expected      client.RuleState
	}{
		"first report":      {newTotalRead(0), newTotalRead(40), client.RuleEnforced},
		"report of the cut": {newTotalRead(64), newTotalRead(40), client.RuleEnforced},
		"no report":         {newTotalRead(64), newTotalRead(64), client.RuleSaved},
		"another version":   {newTotalRead(64), replaced, client.RuleSaved},
	} {
		t.Run(name, func(t *testing.T) {
			status, err := startDelayedReport(t, test.first, test.second).admin.GetRuleStatus(t.Context(), "feeder", 0)
			require.NoError(t, err)
			assert.Equal(t, test.expected, status.Status)
		})
	}
}

func TestListedTotalThatNoChargerBlocksReadsSaved(t *testing.T) {
	response := startDelayedReport(t, newTotalRead(64), newTotalRead(40)).send("viewer", "GET /v1/rules:status?ids=feeder", "")

	var list client.RuleStatusList
	require.NoError(t, json.Unmarshal([]byte(response.body), &list))
	require.Len(t, list.Statuses, 1)
	assert.Equal(t, client.RuleSaved, list.Statuses[0].Status)
	assert.Equal(t, []client.PendingDepot{{ID: "north", Status: client.RuleSaved}}, list.Statuses[0].PendingDepots)
}

// An owner reports every total as enforced, and names what exceeds its budget.
func TestDepotThatExceedsItsBudgetStaysBlocked(t *testing.T) {
	for _, report := range []*wire.Enforcement{{Blockers: []*wire.Blocker{{}}}, {BaseLoadExcess: &wire.BaseLoadExcess{}}} {
		report.Applied, report.Enforced = true, true

		applyPendingBudgets(map[string]*wire.Enforcement{"north": report}, newTotalRead(64).Total.Budgets)

		assert.True(t, report.Applied && !report.Enforced, "%v", report)
	}
}
