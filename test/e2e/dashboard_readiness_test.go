package e2e

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
)

func TestDashboardDrawsTheNightAndNamesTheShortVehicle(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 40, "a", "b")
	depot.TimeZone = "Asia/Kolkata"
	c := startUnverifiedCluster(t, depot, newDepot("south", 40, "c"))
	c.runCLI("vehicle set van-1 --depot north --tag 04A2B3C4")
	c.runCLI("departure set late --vehicle van-1 --time +1h --energy 100kWh")
	c.runCLI("departure set easy --charger b --time +8h --energy 20kWh")
	c.patchCharger("a", object{"demand_max_amps": 32, "vehicle_id": "04A2B3C4", "battery_wh": 200_000, "state_of_charge_percent": 20})
	c.plug("b")
	c.waitForOutput("readiness", `north +van-1 +a/1 +\w+ \d\d:\d\d IST +short +100.0 kWh .* its stay is too short`)

	b.openDashboard(c, c.APIURL)
	b.waitForText("#depots tbody tr", "north vehicles will be short")
	c.waitForOutput("status", `north +short(?s:.*)In north, 1 vehicle will be short`)
	b.click("#readiness-link")
	b.waitForText("#vehicles tbody tr:only-child", "van-1 at a short north")
	b.click("#all-vehicles")
	b.waitForText("#vehicles tbody tr:nth-child(2)", "b on track")
	b.click("#vehicles a")
	b.waitForText("#readiness-summary", "1 of 2 vehicles will be short")
	b.waitForText("#vehicles tbody tr", "Its stay is too short even at full current.")
	b.waitForText(getRowSelector("chargers", "a"), "charging van-1 20% · 22.1 kW")
	assert.NotContains(t, b.evaluate("document.body.innerHTML"), "04A2B3C4")

	// The axis ends at the last departure, 8 hours ahead, and its ticks are whole local hours.
	assert.Regexp(t, `^(\d\d:00,){3,}\d\d:00$`, b.evaluate(`[...document.querySelectorAll("#night .time")].map((text) => text.textContent)`))
	const getWidth = `document.querySelector("#night %s").getBBox().width`
	assert.Equal(t, "8", b.evaluate("Math.round(%s / %s)", fmt.Sprintf(getWidth, ".on_track .stay"), fmt.Sprintf(getWidth, ".short .stay")))
	assert.Equal(t, "true", b.evaluate(`%s > 0 && document.querySelector("#night .exposure").getBBox().y >= document.querySelector("#night .cap").getBBox().y`, fmt.Sprintf(getWidth, ".on_track .charge")))
	assert.Contains(t, b.evaluate(`document.querySelector("#night").textContent`), "27.6 kW")
	for _, width := range []int64{phoneWidth, tabletWidth, desktopWidth} {
		b.runActions(chromedp.EmulateViewport(width, viewportHeight))
		assert.Empty(t, b.listOverflowingElements(width), "%d px", width)
	}

	b.evaluate(`location.hash = "#/depots/south"`)
	b.waitForText("#chargers", "c idle")
	assert.Equal(t, "true", b.evaluate(`document.querySelector("#readiness-section").hidden`))
}

func TestDashboardShowsNoOldConnectorAsLive(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 80, "a", "b", "c"))
	c.runCLI("departure set late --charger c --time +1h --energy 100kWh")
	c.patchCharger("a", object{"demand_max_amps": 32, "vehicle_id": "04A2B3C4", "battery_wh": 200_000, "state_of_charge_percent": 20})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	b.waitForText(getRowSelector("chargers", "a")+" .connector", "22.1 kW")
	b.waitForText("#vehicles tbody tr", "It is not plugged in.")
	b.waitForText("#night-note", "the most that the chargers can draw together")

	c.patchCharger("b", object{"connector_fault": "GroundFailure"})
	b.typeText("filter", "faulted")
	b.waitForText("#chargers tbody tr:only-child", "GroundFailure")
	b.typeText("filter", "")

	// The connection stays open.
	c.setLinkLoss("a", 1)
	b.waitForText(getRowSelector("chargers", "a")+" .connector .muted", "was charging")
	assert.NotContains(t, b.getText(getRowSelector("chargers", "a")+" .connector"), " kW ")
	b.waitForText(`#totals [data-key="Vehicles charging"] strong`, "unknown")
}

func TestDashboardFollowsFaultsAndNamesAMissingForecast(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	var eventTypes atomic.Value
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path == "/v1/readiness" {
			w.Header().Set("Content-Type", "application/json")
			fmt.Fprint(w, `{"depots": [], "vehicles": [], "unreported_depots": ["north"]}`)
			return
		}
		if r.URL.Path == "/v1/events" {
			eventTypes.Store(r.URL.Query().Get("type"))
		}
		api.ServeHTTP(w, r)
	})
	b.openDashboard(c, proxy.URL)
	// The page polls until its stream is open, so a long gap shows that the api takes these types.
	b.evaluate(`window.requestTime = performance.now(), window.fetch = new Proxy(fetch, {apply(send, self, parameters) {
		if (parameters[0].startsWith("v1/depots")) requestTime = performance.now();
		return send(...parameters);
	}})`)
	b.waitForCondition("performance.now() - requestTime > 5000")
	assert.Contains(t, eventTypes.Load(), "charger")

	b.click("#readiness-link")
	b.waitForText("#vehicles", "The vehicles of the depots without a forecast are not known.")
}

func TestDashboardTakesKilowattsFindsRulesAndEditsAPriority(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a", "neighbour"), newDepot("south", 40, "b"))
	c.plug("a", "neighbour")
	var rules []object
	for number := range 51 {
		rules = append(rules, object{"id": fmt.Sprint("rule-", number), "tier": "utility", "scope": object{"depot": "south"}, "max_amps": 39})
	}
	rules = append(rules, object{"id": "early-bus", "tier": "operator", "scope": object{"charger": "a"}, "priority": 5})
	c.changeAsOtherUser(http.MethodPost, "rules:batch", object{"put": rules})
	b.openDashboard(c, c.APIURL+"/#/depots/north")

	b.waitForText("#rules", "early-bus")
	b.click(getButtonSelector("Prioritize a"))
	b.typeText("value", "20\r")
	b.click("#confirm")
	b.waitForText("#rules tbody tr:only-child", "priority 20")
	b.waitForText(getRowSelector("chargers", "neighbour"), "serves chargers with a higher priority first, such as a, and is fully allocated")

	b.click("#add-rule")
	b.setValue("scope", "depot")
	b.typeText("id", "grid")
	b.typeText("value", "150 kW\r")
	b.waitForFieldError("value", "choose one with the unit W")
	b.setValue("effect", "max_watts")
	b.typeText("value", "1.500 kW\r")
	b.waitForFieldError("value", "more than one way")
	b.typeText("value", "13,8 kW\r")
	b.waitForText("#review", "t most 13.8 kW")
	b.click("#confirm")
	c.waitForOutput("rule get grid --json", `"max_watts": 13800`)

	b.click("#rules-link")
	b.typeText("filter", "rule-50")
	b.waitForText("#rules tbody tr:only-child", "the whole depot south")
	b.click("#rules a")
	b.waitForText("#rules tbody tr:only-child", "rule-50 enforced")

	b.typeText("rules", "")
	b.click("#rules " + getButtonSelector("Next page"))
	b.click("#history-link")
	b.setValue("from", "2999-01-01T00:00")
	b.click("#show-history")
	b.waitForFieldError("from", "still ahead in Asia/Tokyo")
	b.evaluate("history.back()")
	b.waitForText("#rules", "Rows 51 to 51 of 51")
}

func TestDashboardNamesTheOtherDepotThatBlocksATotal(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"), newDepot("south", 40, "b"))
	c.plug("b")
	c.waitForLimits(limits{"b": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	c.patchCharger("b", object{"downlink_loss": 1})
	c.changeAsOtherUser(http.MethodPut, "rules/feeder", object{"tier": "utility", "scope": object{"fleet": true}, "total_max_amps": 4})
	b.waitForText(getRowSelector("rules", "feeder"), "The total waits for south.")
	b.waitForText(getRowSelector("rules", "feeder"), "Not yet cut: b")
}
