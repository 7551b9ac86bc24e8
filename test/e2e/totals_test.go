package e2e

import (
	"fmt"
	"os/exec"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

var feederLabels = map[string]string{"feeder": "f7"}

func newFeederDepot(id string, chargerIDs ...string) topology.Depot {
	depot := newDepot(id, 200, chargerIDs...)
	depot.Labels = feederLabels
	return depot
}

func TestTotalFollowsDemandAcrossDepotsAndFailovers(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newFeederDepot("east", "e1", "e2"), newFeederDepot("west", "w1"), newDepot("other", 64, "o1"))
	c.plug("e1", "e2", "w1", "o1")
	c.waitForLimits(limits{"e1": 32, "e2": 32, "w1": 32, "o1": 32})

	const setRule = "rule set feeder --tier utility --labels feeder=f7"
	assert.Contains(t, c.runCLI(setRule+" --max-watts 41400 --wait --wait-timeout 2m"), "applies to each depot")
	c.waitForLimits(limits{"e1": 30, "e2": 30, "w1": 32})
	assert.Contains(t, c.runCLI("explain e1"), "limited to 60 A by rule feeder, which caps each depot")
	assert.Contains(t, c.runCLI("rule list"), "max_watts=41400 (each depot)")

	assert.Regexp(t, `west +w1 +32 A +20 A\s+east +e1 +30 A +20 A\s+east +e2 +30 A +20 A`, c.runCLI(setRule+" --total-max-watts 41400 --dry-run"))
	assert.Contains(t, c.runCLI(setRule+" --total-max-watts 41400 --wait --wait-timeout 2m"), "enforced")
	assert.LessOrEqual(t, c.getCharger("e1").ActiveAmps+c.getCharger("e2").ActiveAmps+c.getCharger("w1").ActiveAmps, int32(60))
	c.waitForLimits(limits{"e1": 20, "e2": 20, "w1": 20, "o1": 32})
	assert.Contains(t, c.runCLI("explain w1"), "limited to 20 A by its depot's budget of the total of rule feeder")
	c.waitForOutput("rule status feeder", `(?s)enforced.*east +40 A +40 A\s+west +20 A +20 A`)

	c.patchCharger("w1", object{"demand_max_amps": 0})
	c.waitForLimits(limits{"e1": 30, "e2": 30, "w1": 0})

	controllers := c.GetNodes(localcluster.RoleController)
	require.NoError(t, bench.ForEachNode(controllers, (*localcluster.Node).Kill))
	c.startNodes(controllers)
	c.plug("w1")
	c.waitForLimits(limits{"e1": 20, "e2": 20, "w1": 20})

	assert.Contains(t, c.runCLI("rule delete feeder --dry-run"), "Targets that would change: 3")
	c.runCLI("rule delete feeder")
	c.waitForLimits(limits{"e1": 32, "e2": 32, "w1": 32})
}

func TestDarkDepotWithholdsOnlyWhatItHolds(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newFeederDepot("east", "e1"), newFeederDepot("west", "w1"))
	c.plug("e1", "w1")
	c.waitForLimits(limits{"e1": 32, "w1": 32})
	c.setLinkLoss("w1", 1)

	const setRule = "rule set feeder --tier safety --labels feeder=f7 --total-max-amps"
	assert.Contains(t, c.runCLI(setRule+" 42 --wait --wait-timeout 2m"), "enforced")
	assert.LessOrEqual(t, c.getCharger("e1").ActiveAmps+c.getCharger("w1").ActiveAmps, int32(42))

	// Even the dark charger's fallback exceeds this total.
	c.runCLI(setRule + " 5")
	c.waitForOutput("rule status feeder", `west +blocked +\d+ A +w1`)
	assert.Contains(t, c.runRefusedCLI(setRule+" 64"), "raises total_max_amps from 5 to 64")
	c.setLinkLoss("w1", 0)
	assert.Contains(t, c.runCLI("rule status feeder --wait --wait-timeout 2m"), "enforced")
}

func TestTotalGivesNoOtherDepotWhatAReadingFrees(t *testing.T) {
	t.Parallel()
	metered := newFeederDepot("east", "e1")
	metered.Circuits[0].MaxBaseLoadAmps = 20
	c := startUnverifiedCluster(t, metered, newFeederDepot("west", "w1"))
	ctx := t.Context()
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			// A missed reading shows in the limits below.
			_ = exec.CommandContext(ctx, binary, "meter", "report", "east", "main", "0", "0", "0",
				"--api-url", c.APIURL, "--token-file", c.GetTokenPath(token.RoleMeter)).Run()
		}
	})
	c.plug("e1", "w1")
	const setRule = "rule set feeder --tier utility --labels feeder=f7 --total-max-amps"
	c.runCLI(setRule + " 40")
	// Both get 10 A beside the worst case, and only e1 gets the 20 A that its meter frees.
	c.waitForLimits(limits{"e1": 30, "w1": 10})

	c.patchCharger("e1", object{"demand_max_amps": 0})
	c.waitForLimits(limits{"w1": 20})
	c.holdLimits(limits{"w1": 20}, 2*time.Second)

	// w1 keeps 20 A, so the reading leaves no room for a vehicle at e1.
	c.setLinkLoss("w1", 1)
	c.runCLI(setRule + " 24")
	c.waitForOutput("rule status feeder", `east +0 A +20 A`)
	c.plug("e1")
	c.waitForLimits(limits{"e1": 0})
	c.holdLimits(limits{"e1": 0}, 2*time.Second)
}

func TestScheduledTotalHoldsFromItsStartWithoutServers(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newFeederDepot("east", "e1"), newFeederDepot("west", "w1"))
	c.plug("e1", "w1")
	c.waitForLimits(limits{"e1": 32, "w1": 32})
	utility := client.New(c.APIURL, c.Tokens[token.RoleUtility])
	var start time.Time
	// A start that passes before the chargers have confirmed it is tried again, twice as far ahead.
	for lead, isSecured := 4*time.Second, false; !isSecured; lead *= 2 {
		start = time.Now().Add(lead)
		rule := client.Rule{Tier: client.TierUtility, Scope: client.Scope{Labels: feederLabels}, TotalMaxAmps: new(int32(24)), StartTime: &start}
		_, err := utility.PutRule(newWaitContext(t), "feeder", rule, client.WriteOptions{})
		require.NoError(t, err)
		waitUntil(t, func() error {
			status, err := utility.GetRuleStatus(newWaitContext(t), "feeder", 0)
			require.NoError(t, err)
			if isSecured = status.Secured != nil && *status.Secured; !isSecured && status.Status == client.RuleScheduled {
				return fmt.Errorf("the status is %+v", status)
			}
			return nil
		})
	}
	require.NoError(t, bench.ForEachNode(c.GetNodes(localcluster.RoleController), (*localcluster.Node).Kill))
	time.Sleep(time.Until(start))
	assert.LessOrEqual(t, c.getCharger("e1").ActiveAmps+c.getCharger("w1").ActiveAmps, int32(24))
	c.startNodes(c.GetNodes(localcluster.RoleController))
	c.waitForLimits(limits{"e1": 12, "w1": 12})
}

func TestDashboardSavesATotal(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newFeederDepot("east", "e1"), newFeederDepot("west", "w1"))
	c.plug("e1", "w1")
	c.waitForLimits(limits{"e1": 32, "w1": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/east")

	b.click("#add-rule")
	b.setValue("effect", "total_max_watts")
	b.setValue("scope", "depot")
	b.typeText("value", "27600\r")
	b.waitForFieldError("effect", "several depots")
	b.setValue("scope", "fleet")
	b.typeText("id", "feeder\r")
	b.waitForText("#review", "27.6 kW for the depots together")
	b.waitForText("#review", "2 vehicles would charge slower.")
	b.click("#confirm")
	b.waitForText(getRowSelector("rules", "feeder"), "feeder enforced")
	b.waitForText("#circuits", "feeder (this depot's part of a total)")
	c.waitForLimits(limits{"e1": 20, "w1": 20})
	assert.Contains(t, c.runCLI("rule audit"), "total_max_watts=27600")
}

func TestTotalGivesDeferredCurrentToTheOtherDepots(t *testing.T) {
	t.Parallel()
	east := newFeederDepot("east", "e1")
	removeFallbacks(east)
	c := startUnverifiedCluster(t, east, newFeederDepot("west", "w1"))
	operator, now := c.newOperatorClient(), time.Now()
	expensive := client.DatedPrice{StartTime: now.Add(-time.Hour), EndTime: now.Add(3 * time.Hour), PricePerKWh: 0.4}
	_, err := operator.PutTariff(t.Context(), client.Tariff{Depot: "east", Currency: "EUR", PricePerKWh: new(0.1), Prices: []client.DatedPrice{expensive}}, client.WriteOptions{})
	require.NoError(t, err)
	c.runCLI("departure set van --charger e1 --energy 20kWh --time", now.Add(12*time.Hour).Format(time.RFC3339))
	c.runCLI("rule set feeder --tier utility --labels feeder=f7 --total-max-amps 32")
	c.plug("e1", "w1")
	c.waitForLimits(limits{"e1": 16, "w1": 16})

	c.runCLI("plan set east --objective cost")
	c.waitForLimits(limits{"e1": 0, "w1": 32})
	// The next plan has a budget of 0 A, and must still count on the depot's part of the total.
	c.runCLI("departure set van --charger e1 --energy 21kWh --time", now.Add(12*time.Hour).Format(time.RFC3339))
	c.waitForOutput("readiness east", `21\.0 kWh.*waits for a lower price`)
	require.NoError(t, c.checkLimits(limits{"e1": 0, "w1": 32}))

	c.runCLI("plan set east --objective none")
	c.waitForLimits(limits{"e1": 16, "w1": 16})
}
