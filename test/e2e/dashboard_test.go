package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// newZonedDepots returns depot-N with the label zone=N and the charger van+N, for N from 1 to count.
func newZonedDepots(count int) []topology.Depot {
	var depots []topology.Depot
	for number := 1; number <= count; number++ {
		depot := newDepot(fmt.Sprint("depot-", number), 40, fmt.Sprint("van+", number))
		depot.Labels = map[string]string{"zone": fmt.Sprint(number), "note": "<img src=x>"}
		depots = append(depots, depot)
	}
	return depots
}

func TestDashboardKeepsFilterPositionAndFocus(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newZonedDepots(40)...)
	b.openDashboard(c, c.APIURL)
	b.waitForText("#depots", "note=<img src=x>")
	for _, filter := range []string{"zone=1", "Zone = 1", "depot-1", "note=<img src=x>"} {
		b.typeText("filter", filter)
		b.waitForText("#depots tbody", "depot-1 ok")
		assert.Equal(t, filter != "note=<img src=x>", b.evaluate(`document.querySelector("#depots tbody").rows.length`) == "1", filter)
	}

	b.typeText("filter", "depot")
	b.click(getRowSelector("depots", "depot-9") + " a")
	b.waitForText("#chargers", "van+9")
	for _, script := range []string{"history.back()", "setTimeout(() => location.reload()), window.isOld = true"} {
		b.evaluate("%s", script)
		waitUntil(t, func() error {
			// The reload may interrupt an evaluation.
			actual, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string](
				`[window.isOld, document.querySelector("#filter")?.value, document.activeElement.text, scrollY > 300].join()`))
			if actual != ",depot,depot-9,true" {
				return fmt.Errorf("after %s: %q", script, actual)
			}
			return nil
		})
	}

	// The focused row moves to the top, and its figures change.
	c.changeAsOtherUser(http.MethodPut, "rules/stop", object{"tier": "safety", "scope": object{"depot": "depot-9"}, "max_amps": 0})
	c.plug("van+9")
	b.waitForText("#depots tbody tr:first-child", "depot-9 vehicles paused")
	assert.Equal(t, "depot-9", b.evaluate("document.activeElement.text"))

	// From a charger's id to a saved rule, by keyboard alone.
	b.typeText("filter", "van+17")
	b.waitForText("#charger-match", "Charger van+17 is in depot depot-17")
	b.runActions(chromedp.KeyEvent("\t\r"))
	b.waitForText("#chargers tbody tr:only-child", "van+17")
	for count := 0; b.evaluate("document.activeElement.ariaLabel") != "Cap van+17"; count++ {
		require.Less(t, count, 20)
		b.runActions(chromedp.KeyEvent("\t"))
	}
	c.plug("van+17")
	b.waitForText("#chargers", "charging")
	b.runActions(chromedp.KeyEvent("\r" + kb.Escape + "\r9\r"))
	b.waitForText("#review", "32 → 9 A")
	for count := 0; b.evaluate("document.activeElement.id") != "confirm"; count++ {
		require.Less(t, count, 20)
		b.runActions(chromedp.KeyEvent("\t"))
	}
	b.runActions(chromedp.KeyEvent("\r"))
	b.waitForText("#chargers", "rule cap-van+17 caps it at 9 A")
	assert.Equal(t, "Cap van+17", b.evaluate("document.activeElement.ariaLabel"))
}

func TestDashboardFitsAPhoneAndAcceptsPastedTokens(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	const longID = "a_charger_with_an_id_that_is_much_wider_than_the_screen_of_a_phone"
	c := startUnverifiedCluster(t, newDepot("north", 40, longID))
	c.changeAsOtherUser(http.MethodPut, "rules/"+longID, object{"tier": "safety", "scope": object{"charger": longID}, "max_amps": 8})
	b.runActions(chromedp.EmulateViewport(phoneWidth, viewportHeight), chromedp.Navigate(c.APIURL))
	b.signIn("admin.wr’ong")
	b.waitForFieldError("token", "Copy the token again")
	b.signIn("admin.wrong")
	b.waitForFieldError("token", "This token is unknown")
	b.signIn("“" + c.Tokens[token.RoleAdmin] + "” ")

	for _, step := range []struct{ control, selector, expected string }{
		{"#cluster-link", "#stores", "leader"},
		{"#fleet-link", "#depots", "north"},
		{"#depots a", "#rules", "enforced"},
		{getButtonSelector("Edit rule " + longID), "dialog", "Applies to"},
		{"[name=has-dates]", "dialog", "Time zone"},
		{"[name=has-dates]", "dialog", "Applies to"},
		{"#review-rule", "#review", "at most 8 A"},
		{"#confirm", "#notices", "enforced"},
	} {
		b.click(step.control)
		b.waitForText(step.selector, step.expected)
		assert.Empty(t, b.listOverflowingElements(phoneWidth), step.control)
	}
}

func TestDashboardShowsDeadNodesAndUnknownFigures(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.plug("a")
	b.openDashboard(c, c.APIURL+"/#/cluster")
	b.waitForText("#cluster-health", "healthy")

	controllers, gateway := c.GetNodes(localcluster.RoleController), c.GetNodes(localcluster.RoleGateway)[0]
	require.NoError(t, controllers[0].Kill())
	require.NoError(t, gateway.Kill())
	b.waitForText(getRowSelector("controllers", controllers[0].Name), "unreachable")
	b.waitForText(getRowSelector("gateways", gateway.Name), "unreachable")
	b.waitForText("#problems", gateway.Name)
	b.waitForText("#cluster-health", "degraded")

	require.NoError(t, controllers[1].Kill())
	b.waitForText("#totals", "Depots without a controller 1")
	b.click("#fleet-link")
	b.waitForText(getRowSelector("depots", "north"), "no controller unknown unknown")
	assert.NotContains(t, b.getText("#totals"), "0")
	assert.Regexp(t, `north +no_owner( +unknown){8}`, c.runCLI("status"))

	// A cap can still be saved, and nothing claims that it holds.
	b.click("#depots a")
	b.waitForText("#error", "No controller answers")
	b.click("#add-rule")
	b.setValue("scope", "depot")
	b.typeText("value", "10")
	b.typeText("id", "cut\r")
	b.waitForText("#review", "It is not known which vehicles would be paused.")
	b.click("#confirm")
	b.waitForText(getRowSelector("rules", "cut"), "not confirmed")
	assert.NotContains(t, b.getText("#totals"), "0")
}

func TestDashboardMarksOldFigures(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.changeAsOtherUser(http.MethodPut, "rules/cut", object{"tier": "safety", "scope": object{"depot": "north"}, "max_amps": 10})
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	checkOutage := func(expected string, start, end func()) {
		b.waitForText(getRowSelector("rules", "cut"), "cut enforced")
		b.waitForCondition(`document.querySelector("#error").hidden && !document.querySelector(".stale")`)
		start()
		defer end()
		b.waitForText("#error", expected)
		b.waitForText("#cluster-health", "unknown")
		b.waitForText("#title", "unknown")
		b.waitForText(getRowSelector("rules", "cut"), "status unknown")
		b.waitForCondition(`document.querySelector("#totals").matches(".stale")`)
	}
	api := c.GetNodes(localcluster.RoleAPI)[0]
	checkOutage("Not live. The server", func() { require.NoError(t, api.Pause()) }, func() { require.NoError(t, api.Resume()) })
	checkOutage("a proxy in front of it sent HTTP 502", func() {
		proxy.setFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { writeBadGateway(w) })
	}, proxy.clearFault)
}

func TestDashboardDoesNotCountVehiclesAtZeroFallbackAsCharging(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 64, "a", "b")
	depot.Chargers[1].FallbackAmps = 0
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b")
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	b.waitForText("#totals", "Vehicles charging 2 of 2")
	b.click("#only-no-fallback")
	b.waitForText("#chargers tbody tr:only-child", "b charging")

	for _, store := range c.GetNodes(localcluster.RoleStore)[1:] {
		require.NoError(t, store.Kill())
	}
	b.waitForText("#cluster-health", "no quorum")
	b.waitForText("#title", "store unreachable")
	b.waitForText("body", "ampgrant token sign")
	b.click("#sign-out")
	b.signIn(c.signStatusToken())
	b.waitForText("#title", "store unreachable")
	b.waitForText("#totals", "Vehicles charging 1 of 2")
	assert.NotContains(t, b.getText(getRowSelector("chargers", "b")), "charging")
}

func TestDashboardShowsAnUnconfirmedRestore(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	backupFile := filepath.Join(t.TempDir(), "backup")
	c.runCLI("cluster backup", backupFile)
	tokenFile := c.recoverStores("cluster restore", backupFile, c.GetNodes(localcluster.RoleStore))
	b.waitForText("#cluster-health", "restore not confirmed")
	b.waitForText("#condition", "ampgrant cluster confirm")
	c.confirmRecovery(tokenFile)
	b.waitForText("#cluster-health", "healthy")
}
