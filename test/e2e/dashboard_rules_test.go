package e2e

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func (c *testCluster) readRule(id string) client.RuleEntry {
	c.t.Helper()
	var rule client.RuleEntry
	require.NoError(c.t, c.Request(c.t.Context(), http.MethodGet, c.APIURL+"/v1/rules/"+id, nil, &rule))
	return rule
}

// changeAsOtherUser sends a write that the page learns of only by its refresh.
func (c *testCluster) changeAsOtherUser(method, path string, body any) {
	c.t.Helper()
	require.NoError(c.t, c.Request(c.t.Context(), method, c.APIURL+"/v1/"+path, body, nil))
}

func TestDashboardSavesExactlyTheReviewedRule(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 48, "b", "c", "d", "idle"))
	c.plug("b", "c", "d")
	c.waitForLimits(limits{"b": 16, "c": 16, "d": 16})
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	// A charger is added in front of the one whose form is open.
	b.click(getButtonSelector("Stop c"))
	c.changeAsOtherUser(http.MethodPut, "depots/north", newDepot("north", 48, "a", "b", "c", "d", "idle"))
	b.waitForText(getRowSelector("chargers", "a"), "disconnected")
	for text, expected := range map[string]string{"12,5": "more than one way", "1.000": "more than one way", "1e2": "whole number", "-1": "from 0", "": "whole number"} {
		b.typeText("value", text+"\r")
		b.waitForFieldError("value", expected)
	}
	b.typeText("value", " 0 A")
	b.setValue("tier", "safety")
	b.typeText("scope.charger", "missing\r")
	b.waitForFieldError("scope.charger", "No such charger.")
	b.typeText("scope.charger", "c")
	b.typeText("id", "stop c\r")
	b.waitForFieldError("id", "Rule “stop c” may contain only")
	b.typeText("id", "stop-c\r")
	b.waitForText("#review", "at most 0 A Applies to charger c When until lifted")
	assert.Empty(t, c.listRuleVersions())

	x, y := b.getCenter("#confirm")
	b.runActions(chromedp.MouseClickXY(x, y), chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	b.waitForText("#notices", "At most 0 A, on charger c.")
	b.waitForText(getRowSelector("rules", "stop-c"), "stop-c enforced")
	assert.Equal(t, "false", b.evaluate(`document.querySelector("dialog").open`))
	assert.Equal(t, client.Rule{Tier: client.TierSafety, Scope: client.Scope{Charger: "c"}, MaxAmps: new(int32(0))}, c.readRule("stop-c").Rule)

	b.click("#add-rule")
	b.typeText("value", "11\r")
	b.waitForFieldError("scope", "Choose")
	b.setValue("scope", "fleet")
	b.typeText("id", "stop-c\r")
	b.waitForFieldError("id", "exists already")
	b.typeText("id", "curtail\r")
	b.waitForText("#review", "at most 11 A in each depot")
	b.waitForText("#review", "1 vehicle would be paused. 1 vehicle would charge slower.")
	b.waitForText("#review tbody tr:first-child", "→ 0 A paused")
	b.click("#back")
	b.click("#cancel")

	b.click(getButtonSelector("Lift rule stop-c"))
	b.waitForText("#review", "This is a safety rule.")
	b.waitForText("#review", "1 vehicle would resume.")
	b.click("#confirm")
	b.waitForText("#rules", "No rule applies")
	assert.Empty(t, c.listRuleVersions())

	b.click("#sign-out")
	b.signIn(c.Tokens[token.RoleViewer])
	b.waitForText("#circuits", "main")
	assert.Equal(t, "0", b.evaluate(`document.querySelectorAll("td button, #add-rule:not([hidden])").length`))
}

func TestDashboardSchedulesAndEditsRulesInTheDepotsZone(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 40, "a")
	depot.TimeZone = "Europe/Berlin"
	c := startUnverifiedCluster(t, depot)
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	b.waitForText("#rules", "No rule applies")

	b.click(getButtonSelector("Cap main"))
	b.typeText("value", "20")
	b.setValue("tier", "operator")
	b.typeText("reason", "<b>tariff</b>")
	b.click("[name=daily]")
	b.typeText("daily.start", "22:00")
	b.typeText("daily.end", "6.30")
	b.click("[value=sat]")
	b.click("[value=sun]")
	b.click("[name=has-dates]")
	b.typeText("start_time", "11")
	b.click("#review-rule")
	b.waitForFieldError("start_time", "Complete the date")
	for wallClock, expected := range map[string]string{"2099-03-29T02:30": "skip", "2099-10-25T02:30": "twice"} {
		b.setValue("start_time", wallClock)
		b.click("#review-rule")
		b.waitForFieldError("start_time", expected)
	}
	b.setValue("start_time", "2099-07-01T00:00")
	b.click("#review-rule")
	b.waitForText("#review", "Mon, Tue, Wed, Thu, Fri 22:00 to 06:30 the next day, Europe/Berlin time")
	b.click("#confirm")
	const id = "cap-north-main"
	b.waitForText(getRowSelector("rules", id), "<b>tariff</b> scheduled")
	b.waitForText(getRowSelector("rules", id), "1 Jul 2099, 00:00 CEST")
	expected := client.Rule{
		Tier: client.TierOperator, Scope: client.Scope{Depot: "north", Circuit: "main"}, MaxAmps: new(int32(20)), Reason: "<b>tariff</b>",
		StartTime: new(time.Date(2099, time.June, 30, 22, 0, 0, 0, time.UTC)),
		Daily:     &client.DailyWindow{Start: "22:00", End: "06:30", Weekdays: []string{"mon", "tue", "wed", "thu", "fri"}},
	}
	assert.Equal(t, expected, c.readRule(id).Rule)

	// An edit neither overwrites another user's change nor alters what it does not touch.
	b.click(getButtonSelector("Edit rule " + id))
	expected.FloorAmps, expected.StartTime = new(int32(8)), new(expected.StartTime.Add(15*time.Second))
	c.changeAsOtherUser(http.MethodPut, "rules/"+id, expected)
	b.typeText("value", "30\r")
	b.waitForText("#rule-form .message", "Someone has changed")
	b.click("#cancel")
	b.waitForText("#notices", "changed since")
	b.waitForText(getRowSelector("rules", id), "a floor of 8 A")
	b.click(getButtonSelector("Edit rule " + id))
	b.typeText("value", "30\r")
	b.waitForText("#review", "This replaces the operator rule: at most 20 A in total")
	b.click("#confirm")
	b.waitForText(getRowSelector("rules", id), "at most 30 A")
	expected.MaxAmps = new(int32(30))
	assert.Equal(t, expected, c.readRule(id).Rule)
}

func TestDashboardShowsEachRulesLiveStatus(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	c.patchCharger("a", object{"downlink_loss": 1})
	c.changeAsOtherUser(http.MethodPut, "rules/mild", object{"tier": "utility", "scope": object{"depot": "north"}, "max_amps": 10})
	b.waitForText(getRowSelector("rules", "mild"), "not enforced 22 A too much. Not yet cut: a (32 A). Waiting will help")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.click("#confirm")
	b.waitForText("#notices", "Waiting will not help")
	b.waitForText(getRowSelector("rules", "stop-a"), "Waiting will not help")

	c.patchCharger("a", object{"downlink_loss": 0})
	b.waitForText(getRowSelector("rules", "stop-a"), "stop-a enforced")
	b.waitForText("#notices", "charger a. enforced")
	c.changeAsOtherUser(http.MethodDelete, "rules/stop-a", nil)
	b.waitForText("#notices", "lifted since")
	b.waitForText("#rules tbody tr:only-child", "mild enforced")
}

func TestDashboardRepeatsAWriteWhoseOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.waitForText("#review", "charger a")

	// The rule is saved but the answer is lost, and then the store refuses every attempt.
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		api.ServeHTTP(httptest.NewRecorder(), r)
		writeBadGateway(w)
	})
	b.click("#confirm")
	b.waitForText("#notices", "It is not known whether rule stop-a was saved.")
	version := c.readRule("stop-a").Version
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Kill())
	}
	proxy.clearFault()
	b.waitForText("#notices", "The store, which keeps the rules,")
	b.waitForText("#notices", "It is not known")

	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Start())
	}
	b.waitForText("#notices", "Rule stop-a was saved at")
	assert.Equal(t, version, c.readRule("stop-a").Version)
}

func TestDashboardKeepsAnUnknownOutcomeAfterASignOut(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.waitForText("#review", "charger a")
	proxy.setFault(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { writeBadGateway(w) })
	b.click("#confirm")
	b.waitForText("#notices", "Trying again")

	b.click("#sign-out")
	b.waitForText("#notices", "It may still take effect.")
	proxy.clearFault()
	b.signIn(c.Tokens["operator"])
	b.waitForText("#freshness .ok", "live")
	b.waitForText("#notices", "It is not known whether rule stop-a was saved.")
	assert.Empty(t, c.listRuleVersions())
}

func TestDashboardAdvisesNoIsolationWhileLeasesUnderATotalRun(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"), newDepot("south", 16, "b", "c"))
	for _, id := range []string{"a", "b", "c"} {
		c.plug(id)
	}
	c.waitForLimits(limits{"a": 32, "b": 8, "c": 8})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	for _, id := range []string{"a", "b", "c"} {
		c.patchCharger(id, object{"downlink_loss": 1})
	}

	// The three fallbacks fit the total, but not every budget that is divided by the leases.
	c.changeAsOtherUser(http.MethodPut, "rules/feeder", object{"tier": "utility", "scope": object{"fleet": true}, "total_max_amps": 18})
	b.waitForText(getRowSelector("rules", "feeder"), "Waiting")
	assert.NotContains(t, b.getText(getRowSelector("rules", "feeder")), "will not help")
}
