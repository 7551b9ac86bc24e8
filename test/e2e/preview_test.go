package e2e

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// previewedFleet has three vans in two depots of one feeder, and compares each write with its dry run.
type previewedFleet struct {
	*testCluster
	admin   *client.Client
	current limits
}

var uncapped = limits{"e1": 32, "e2": 32, "w1": 32}

func startPreviewedFleet(t *testing.T) *previewedFleet {
	c := startUnverifiedCluster(t, newFeederDepot("east", "e1", "e2"), newFeederDepot("west", "w1"))
	c.plug("e1", "e2", "w1")
	c.waitForLimits(uncapped)
	return &previewedFleet{c, client.New(c.APIURL, c.Tokens[token.RoleAdmin]), uncapped}
}

// writeRule deletes the rule if rule is nil.
func (f *previewedFleet) writeRule(id string, rule *client.Rule, options client.WriteOptions) *client.WriteResult {
	f.t.Helper()
	batch := client.RuleBatch{Delete: []string{id}}
	if rule != nil {
		batch = client.RuleBatch{Put: []client.RuleEntry{{ID: id, Rule: *rule}}}
	}
	result, err := f.admin.ApplyRuleBatch(newWaitContext(f.t), batch, options)
	require.NoError(f.t, err)
	return result
}

func (f *previewedFleet) predictLimits(changes []client.TargetChange) limits {
	predicted := maps.Clone(f.current)
	for _, change := range changes {
		assert.Equal(f.t, f.current[change.Charger], change.OldTargetAmps, change.Charger)
		predicted[change.Charger] = change.NewTargetAmps
	}
	return predicted
}

// previewAndSave requires that both the dry run, which it returns, and the write give the expected limits now.
func (f *previewedFleet) previewAndSave(id string, rule *client.Rule, expected limits) *client.WriteResult {
	f.t.Helper()
	preview := f.writeRule(id, rule, client.WriteOptions{DryRun: true})
	changes := preview.TargetChanges
	if preview.Immediate != nil {
		changes = preview.Immediate.TargetChanges
	}
	require.Equal(f.t, expected, f.predictLimits(changes))
	f.writeRule(id, rule, client.WriteOptions{})
	f.waitForLimits(expected)
	f.current = expected
	return preview
}

func TestDryRunPredictsTheBudgetsOfATotal(t *testing.T) {
	t.Parallel()
	f := startPreviewedFleet(t)
	feeder := client.Scope{Labels: feederLabels}
	newCap := func(scope client.Scope, amps int32) *client.Rule {
		return &client.Rule{Tier: client.TierUtility, Scope: scope, MaxAmps: &amps}
	}
	newTotal := func(amps int32) *client.Rule {
		return &client.Rule{Tier: client.TierUtility, Scope: feeder, TotalMaxAmps: &amps}
	}
	f.previewAndSave("feeder", newCap(feeder, 20), limits{"e1": 10, "e2": 10, "w1": 20})
	f.previewAndSave("feeder", newTotal(60), limits{"e1": 20, "e2": 20, "w1": 20})
	// A cap in one depot passes current to the other, and its deletion takes it back.
	f.previewAndSave("stop", newCap(client.Scope{Charger: "w1"}, 0), limits{"e1": 30, "e2": 30, "w1": 0})
	f.previewAndSave("stop", nil, limits{"e1": 20, "e2": 20, "w1": 20})
	f.previewAndSave("feeder", newTotal(30), limits{"e1": 10, "e2": 10, "w1": 10})

	reading, err := f.admin.PutBaseLoad(t.Context(), "west", "main", client.Reading{Amps: []float64{9, 9, 9}}, client.WriteOptions{DryRun: true})
	require.NoError(t, err)
	assert.Equal(t, limits{"e1": 7, "e2": 7, "w1": 7}, f.predictLimits(reading.TargetChanges))

	f.previewAndSave("feeder", newCap(feeder, 24), limits{"e1": 12, "e2": 12, "w1": 24})
}

func TestDryRunPredictsATotalBelowTheMaximumBaseLoad(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 200, "a")
	depot.Circuits[0].MaxBaseLoadAmps = 120
	c := startUnverifiedCluster(t, depot)
	c.plug("a")
	f := &previewedFleet{c, client.New(c.APIURL, c.Tokens[token.RoleAdmin]), limits{"a": 32}}
	c.waitForLimits(f.current)
	_, err := f.admin.PutBaseLoad(t.Context(), "north", "main", client.Reading{Amps: []float64{10, 10, 10}}, client.WriteOptions{})
	require.NoError(t, err)
	f.previewAndSave("feeder", &client.Rule{Tier: client.TierUtility, Scope: client.Scope{Fleet: true}, TotalMaxAmps: new(int32(110))}, limits{"a": 0})
}

func TestDryRunCountsAPauseBesideASettlingCharger(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "settling", "prompt")
	depot.Chargers[0].SettleSeconds = new(int32(15))
	c := startUnverifiedCluster(t, depot)
	c.plug("settling", "prompt")
	c.waitForLimits(limits{"settling": 32, "prompt": 32})
	const command = "rule set cap --tier safety --depot north --max-amps 36 --dry-run"
	assert.Regexp(t, `(?s)would be paused: 1\..*prompt +32 A +18 A, after a pause`, c.runCLI(command))
	// Chargers step down in time for a scheduled cap.
	assert.NotContains(t, c.runCLI(command+" --start-time 2099-01-01T00:00:00Z"), "pause")
}

func TestDryRunSaysWhatSavingDoesNowAndLater(t *testing.T) {
	t.Parallel()
	f := startPreviewedFleet(t)
	past, future := time.Now().Add(-time.Hour).Truncate(time.Second).UTC(), time.Now().Add(48*time.Hour).Truncate(time.Second).UTC()
	const absent, active, scheduled, ended = client.ActivityState(""), client.ActivityActive, client.ActivityScheduled, client.ActivityEnded
	activities := map[client.ActivityState]*client.Activity{
		active: {State: active}, scheduled: {State: scheduled, StartTime: future}, ended: {State: ended},
	}
	for _, test := range []struct {
		rule   client.Rule
		capped limits
	}{
		{client.Rule{Scope: client.Scope{Depot: "east"}, MaxAmps: new(int32(20))}, limits{"e1": 10, "e2": 10, "w1": 32}},
		{client.Rule{Scope: client.Scope{Fleet: true}, MaxAmps: new(int32(20))}, limits{"e1": 10, "e2": 10, "w1": 20}},
		{client.Rule{Scope: client.Scope{Fleet: true}, TotalMaxAmps: new(int32(60))}, limits{"e1": 20, "e2": 20, "w1": 20}},
	} {
		oldState := absent
		for _, state := range []client.ActivityState{scheduled, scheduled, active, active, scheduled, absent, active, ended, ended, active, ended, scheduled, active, ended, absent, active, absent} {
			rule, expectedNow, expectedLater := new(test.rule), uncapped, uncapped
			rule.Tier, rule.StartTime = client.TierSafety, &past
			switch state {
			case absent:
				rule = nil
			case active:
				expectedNow, expectedLater = test.capped, test.capped
			case scheduled:
				rule.StartTime, expectedLater = &future, test.capped
			case ended:
				rule.EndTime = new(past.Add(time.Minute))
			}
			t.Logf("from %q to %q", oldState, state)
			assert.Equal(t, expectedLater, f.predictLimits(f.writeRule("cap", rule, client.WriteOptions{DryRun: true}).TargetChanges))
			preview := f.previewAndSave("cap", rule, expectedNow)
			assert.Equal(t, state == scheduled, preview.Immediate != nil)
			assert.Equal(t, []client.ScheduleChange{{Rule: "cap", TimeZone: "UTC", Old: activities[oldState], New: activities[state]}}, preview.Schedules)
			oldState = state
		}
	}
}

func TestCLIDescribesAndRefusesSchedules(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "a")
	depot.TimeZone = "Asia/Tokyo"
	c := startUnverifiedCluster(t, depot)
	c.plug("a")
	const setRule = "rule set cap --tier utility --depot north --max-amps "
	c.waitForLimits(limits{"a": 32})
	assert.Regexp(t, `(?s)would take effect at once.*paused: 1`, c.runCLI(setRule+"0 --start-time 2020-01-01T00:00:00Z --dry-run"))
	c.runCLI(setRule + "10")
	c.waitForLimits(limits{"a": 10})

	assert.Regexp(t, `(?s)\(Asia/Tokyo\) is active, and would be lifted at once; it would next apply from Thu 2099-01-01 22:00:00 until Fri 2099-01-02 06:00:00`+
		`.*Now: .*a +10 A +32 A.*From the start.*a +32 A +8 A`, c.runCLI(setRule+"8 --start-time 2099-01-01T00:00:00Z --daily 22:00-06:00 --dry-run"))
	assert.Contains(t, c.runRefusedCLI(setRule+"8 --weekdays sat --start-time 2099-01-01T00:00:00Z --end-time 2099-01-02T00:00:00Z"), "would never be active")

	c.runCLI(setRule + "0")
	c.waitForLimits(limits{"a": 0})
	assert.Regexp(t, `(?s)Now: .*a +0 A +32 A.*From the start.*would be paused: 1.*a +32 A +0 A`, c.runCLI(setRule+"0 --start-time 2099-01-01T00:00:00Z --dry-run"))

	c.runCLI(setRule + "10")
	c.runCLI(setRule + "10 --end-time 2020-01-01T00:00:00Z")
	assert.Contains(t, c.runRefusedCLI(setRule+"0 --end-time 2020-01-01T00:00:00Z --dry-run"), "has passed")
	exported := writeFile(t, "rules.yaml", c.runCLI("rule export"))
	assert.Equal(t, "No changes.\n", c.runCLI("rule apply -f", exported))
	c.runCLI("rule delete cap")
	assert.Regexp(t, `put\[0\].end_time.*--skip-ended`, c.runRefusedCLI("rule apply -f", exported))
	assert.Equal(t, "No changes.\n", c.runCLI("rule apply --skip-ended -f", exported))
}
