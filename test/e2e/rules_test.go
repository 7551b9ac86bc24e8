package e2e

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func TestCLIReplacesARuleOfAnotherScopeOnlyOnRequest(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"), newDepot("south", 64, "b"))
	const setRule = "rule set curtail --tier utility --depot "
	assert.NotContains(t, c.runCLI(setRule+"north --max-amps 10"), "Replaced")
	assert.Contains(t, c.runCLI(setRule+"north --max-amps 12 --reason", "feeder 7"), "utility, depot north, max_amps=10")

	assert.Contains(t, c.runRefusedCLI(setRule+"south --max-amps 12"), "--replace")
	assert.Contains(t, c.runRefusedCLI("rule set curtail --tier operator --depot north --max-amps 12"), "from utility to operator")
	file := writeFile(t, "rules.yaml", "rules: [{id: curtail, tier: utility, scope: {fleet: true}, max_amps: 12}]")
	assert.Contains(t, c.runRefusedCLI("rule apply -f", file), "--replace-rule curtail")

	assert.Contains(t, c.runCLI(setRule+"south --max-amps 12 --replace"), `depot north, max_amps=12, always, reason "feeder 7"`)
	assert.Regexp(t, `change +curtail +utility, depot south.* +utility, fleet`, c.runCLI("rule apply --replace-rule curtail -f", file))
}

func TestCalendarRuleCapsAChargerWithAnEVSEID(t *testing.T) {
	t.Parallel()
	const chargerID = "+49*VLT*E1#2"
	c := startUnverifiedCluster(t, newDepot("DE*VLT#1", 64, chargerID))
	c.plug(chargerID)
	getWeekday := func(dayOffset int) string { return time.Now().UTC().AddDate(0, 0, dayOffset).Weekday().String() }

	const setRule = "rule set tariff#1 --tier utility --charger " + chargerID
	later := setRule + " --max-amps 8 --daily 10pm-6:30 --weekdays " + getWeekday(3)
	assert.Regexp(t, `Targets that would change: \d`, c.runCLI(later+" --dry-run"))
	c.runCLI(later)
	assert.Contains(t, c.runCLI("rule status tariff#1"), "scheduled")
	assert.Contains(t, c.runCLI("rule get tariff#1"), "daily 22:00-06:30 on "+strings.ToLower(getWeekday(3)[:3]))
	c.waitForLimits(limits{chargerID: 32})

	// The range of dates ends in the middle of a window.
	_, notices := c.runCLIExpecting(0, fmt.Sprintf("%s --max-amps 10.5 --weekdays %s-%s --end-time +6s", setRule, getWeekday(0), getWeekday(1)))
	assert.Contains(t, notices, "rounded down to 10")
	c.waitForLimits(limits{chargerID: 10})
	c.waitForOutput("rule status tariff#1", "inactive")
	c.waitForLimits(limits{chargerID: 32})
	c.waitForOutput("explain "+chargerID, `32 A`)
}

func startClusterWithTwoAPINodes(t *testing.T, depot topology.Depot) *testCluster {
	t.Helper()
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: binary, Directory: t.TempDir(), APICount: 2, Fleet: &topology.Fleet{Depots: []topology.Depot{depot}},
	})
	require.NoError(t, err)
	c := &testCluster{t: t, Cluster: cluster, apiClient: &apiClient{t: t, url: cluster.APIURL, bearer: cluster.Tokens["admin"]}}
	t.Cleanup(c.stopAndVerify)
	return c
}

func TestCLIGetsPastAFrozenAPINode(t *testing.T) {
	t.Parallel()
	c := startClusterWithTwoAPINodes(t, newDepot("north", 64, "a"))
	frozen := c.GetNodes(localcluster.RoleAPI)[0]
	require.NoError(t, frozen.Pause())

	// A timeout cannot be what moves the CLI on.
	c.runCLI("rule set cut --tier safety --depot north --max-amps 10 --request-timeout 1h")
	c.runCLI("token create kiosk --role viewer --request-timeout 1h")
	require.NoError(t, frozen.Resume())
	assert.Equal(t, 1, strings.Count(c.runCLI("rule audit cut"), "put_rule"))
}
