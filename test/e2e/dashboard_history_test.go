package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// captureDownloads sets window.download to the name and the text of each saved file.
func (b *browser) captureDownloads() {
	b.evaluate(`URL.createObjectURL = (blob) => (window.blob = blob, ""), HTMLAnchorElement.prototype.click = async function () {
		window.download = this.download + "\n" + await window.blob.text();
	}`)
}

// putReportedCap saves the rule "first" and waits for its owner's report, which is due every 2 s.
// The history has no interval before that, and its view loads only on request.
func (c *testCluster) putReportedCap() {
	c.runCLI("rule set first --tier utility --depot north --max-amps 30")
	c.waitForOutput("rule history first", "Active: 1 rule in 1 depot")
}

func TestDashboardLeadsTheHistoryWithItsLongestExcessAndPagesTheRest(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depots := newZonedDepots(30)
	var chargerIDs []string
	for index := range depots {
		depots[index].TimeZone = getZoneAtHour(2)
		chargerIDs = append(chargerIDs, depots[index].Chargers[0].ID)
	}
	// A change of the store's leader would end the excess's interval, and a slow disk can cause one.
	c := startClusterWithConfig(t, localcluster.Config{Fleet: &topology.Fleet{Depots: depots}, StoreCount: 1})
	c.plug(chargerIDs...)
	expectedLimits := limits{}
	for _, id := range chargerIDs {
		expectedLimits[id] = 32
	}
	c.waitForLimits(expectedLimits)
	// Even this charger's fallback exceeds the cap.
	c.setLinkLoss("van+1", 1)
	c.runCLI("rule set curtail --tier utility --fleet --max-watts 3000")
	const excess = "Up to 22080 W against 3000 W on circuit main. Not cut: van+1 (32 A"
	c.waitForOutput("rule history curtail --limit 1", `The longest excesses.*\n\nSTART +END .*\n.* depot-1 .*Not cut`)
	assert.Contains(t, c.runCLI("rule history curtail --state exceeded --order longest --limit 1 --csv"), excess)
	// van+1 is the 30th once its lease has ended.
	c.waitForOutput("shortfalls --offset 25 --limit 2", `\n[23] more`)

	b.openDashboard(c, c.APIURL)
	b.click("#history-link")
	b.typeText("rule", "curtail\r")
	b.waitForText("#history-summary", "Active: 1 rule in 30 depots")
	assert.Regexp(t, `^[\d:.]{12} .* [\d:.]{12} .* not ended by then .* curtail depot-1 3000 W in each depot exceeded`, b.getText("#longest-excesses tbody tr"))
	assert.Contains(t, b.getText("#longest-excesses"), excess)
	assert.Equal(t, "does not refresh", b.getText("#freshness"))

	b.waitForText("#interval-page", "Rows 1 to 50 of ")
	b.click("#interval-page " + getButtonSelector("Next page"))
	b.waitForText("#interval-page", "Rows 51 to ")
	b.waitForText("#shortfalls", "Rows 1 to 20 of ")
	b.click("#shortfalls " + getButtonSelector("Next page"))
	b.waitForText("#shortfalls", "Rows 21 to ")
	assert.Regexp(t, `^Rows 21 to (29 of 29|30 of 30) `, b.getText("#shortfalls .pager"))

	b.runActions(chromedp.Reload())
	b.waitForText("#interval-page", "Rows 51 to ")
	b.waitForText("#shortfalls", "Rows 21 to ")
	b.evaluate(`location.hash = "#/history?rule=curtail&intervals-page=99"`)
	b.waitForText("#interval-page", "Rows 1 to 50 of ")
}

func TestDashboardNeverShowsOrExportsTheHistoryOfAnotherQuery(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.putReportedCap()
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL)
	b.captureDownloads()
	b.click("#history-link")
	b.typeText("rule", "first\r")
	b.waitForText("#interval-page", "first north 30 A")

	queries := make(chan string, 10)
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if strings.HasSuffix(r.URL.Path, "/history") {
			<-r.Context().Done()
			return
		}
		if strings.HasSuffix(r.URL.Path, ".csv") {
			queries <- r.URL.Query().Get("from")
		}
		api.ServeHTTP(w, r)
	})
	b.typeText("depot", "north")
	assert.Equal(t, "Choose Show to load this query.", b.getText("#intervals"))
	b.click("#show-history")
	b.waitForText("#intervals", "Loading…")

	// This is a date without a time.
	b.typeText("from", "01012020")
	b.click("#download-history")
	b.waitForFieldError("from", "Complete the date and the time")
	b.setValue("from", "2020-01-01T00:00")
	b.setValue("zone", "Europe/Berlin")
	b.click("#download-history")
	b.waitForCondition(`window.download?.startsWith("first-north-history.csv\nstart_utc,") && window.download.includes(",first,")`)
	assert.Equal(t, "2019-12-31T23:00:00.000Z", <-queries)

	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if !strings.HasSuffix(r.URL.Path, ".csv") {
			api.ServeHTTP(w, r)
			return
		}
		w.Header().Set("Content-Length", "1000")
		fmt.Fprint(w, "start_utc,")
	})
	b.click("#download-history")
	b.waitForText("#download-status", "The download was interrupted")
	b.typeText("rule", "unknown\r")
	b.waitForText("#intervals", "Rule “unknown”: No such rule")
}
