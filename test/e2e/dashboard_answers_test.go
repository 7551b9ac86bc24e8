package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestDashboardSaysThatARepeatedStopWasRefused(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.waitForText("#review", "charger a")
	var firstHeader atomic.Pointer[http.Header]
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		if r.Method == http.MethodPut {
			firstHeader.CompareAndSwap(nil, &r.Header)
		}
		writeBadGateway(w)
	})
	b.click("#confirm")
	b.waitForText("#notices", "Trying again")

	c.runCLI("rule set stop-a --tier operator --charger a --max-amps 16")
	proxy.clearFault()
	b.waitForText("#notices", "Rule stop-a was not saved.")
	b.waitForText("#notices", "A rule stop-a exists already.")
	assert.NotContains(t, b.getText("#notices"), "may still take effect")
	// With this header the store also refuses a delayed copy of the first attempt.
	assert.Regexp(t, `^\d{16}$`, firstHeader.Load().Get("Ampgrant-Call-Time"))
}

func TestDashboardTakesAProxysJSONForNoSavedRule(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.click(getButtonSelector("Stop a"))
	b.click("#review-rule")
	b.waitForText("#review", "charger a")
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.Method == http.MethodPut {
			fmt.Fprint(w, `{"status": "maintenance"}`)
			return
		}
		api.ServeHTTP(w, r)
	})
	b.click("#confirm")
	b.waitForText("#notices", "stop-a")
	assert.Contains(t, b.getText("#notices"), "It is not known whether rule stop-a was saved.")
}

func TestDashboardKeepsAReasonThatWasNotEdited(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	const reason = "Cable fault.\nCall the site first. "
	c.putRule("cap", object{"tier": "safety", "scope": object{"depot": "north"}, "max_amps": 30, "reason": reason})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	b.click(getButtonSelector("Edit rule cap"))
	assert.Equal(t, "Cable fault. Call the site first. ", b.evaluate(`document.querySelector("[name=reason]").value`))
	b.typeText("value", "20\r")
	b.waitForText("#review", "This replaces the safety rule")
	b.click("#confirm")
	b.waitForText("#notices", "Rule cap was saved")
	assert.Equal(t, reason, c.readRule("cap").Reason)
}

func TestDashboardSaysWithoutAPreviewThatALaterStartLiftsTheCap(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.runCLI("rule set cap --tier safety --depot north --max-amps 30")
	proxy := startProxy(t, c.APIURL)
	proxy.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Query().Has("dry_run") {
			writeBadGateway(w)
			return
		}
		api.ServeHTTP(w, r)
	})
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.click(getButtonSelector("Edit rule cap"))
	b.typeText("value", "20\r")
	b.waitForText("#review", "It is not known which vehicles would be paused.")
	assert.NotContains(t, b.getText("#review"), "lifts it")
	b.click("#back")
	b.click("[name=has-dates]")
	b.setValue("start_time", "2099-01-01T00:00")
	b.typeText("value", "20\r")
	b.waitForText("#review", "The rule is active, and saving lifts it at once.")
}

func TestDashboardShowsNoNodeAsRunningWithoutAStore(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	b.openDashboard(c, c.APIURL+"/#/cluster")
	b.waitForText("#cluster-health", "healthy")
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Kill())
	}
	b.waitForText("#problems", "No store node answers")
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		b.waitForText(getRowSelector("stores", store.Name), "unreachable")
	}
	for _, controller := range c.GetNodes(localcluster.RoleController) {
		b.waitForText(getRowSelector("controllers", controller.Name), "not ready")
	}
}

// replaceShortfalls answers with shortfalls of chargerCount chargers, whose order is reversed at each request.
func (p *faultyProxy) replaceShortfalls(t *testing.T, chargerCount int, night client.DepotNight) {
	var requestCount atomic.Int32
	p.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if r.URL.Path != "/v1/shortfalls" {
			api.ServeHTTP(w, r)
			return
		}
		rows := []client.Shortfall{}
		for index := range chargerCount {
			rows = append(rows, client.Shortfall{Charger: fmt.Sprintf("van-%02d", index), Depot: night.Depot, Night: night.Night})
		}
		if requestCount.Add(1)%2 == 0 {
			slices.Reverse(rows)
		}
		assert.NoError(t, json.NewEncoder(w).Encode(client.ShortfallList{Shortfalls: rows, Nights: []client.DepotNight{night}}))
	})
}

func TestDashboardPagesOneListOfShortfallsAndNamesItsLimits(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	proxy := startProxy(t, c.APIURL)
	proxy.replaceShortfalls(t, 22, client.DepotNight{Depot: "north", Night: "2027-01-07", IsTruncated: true})
	b.openDashboard(c, proxy.URL)
	b.click("#history-link")
	b.waitForText("#shortfalls", "Rows 1 to 20 of 22")
	b.waitForText("#shortfalls", "Only the 1,000 longest of each depot are on record. Others may be missing for north.")
	b.click(`#shortfalls button[aria-label="Next page"]`)
	b.waitForText("#shortfalls", "Rows 21 to 22 of 22")
	assert.Regexp(t, `van-20.*van-21`, b.getText("#shortfalls"))

	proxy.replaceShortfalls(t, 0, client.DepotNight{Depot: "north", Night: "2027-01-07"})
	b.click("#show-history")
	b.waitForText("#shortfalls", "below its demand in the night of 2027-01-07.")
}

func TestDashboardRemovesMessagesThatNoLongerHold(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 40, "van-7"))
	c.putReportedCap()
	b.openDashboard(c, c.APIURL)
	b.typeText("filter", "van-7")
	b.waitForText("#charger-match", "Charger van-7 is in depot north")
	assert.NotContains(t, b.getText("#depots"), "No depot has this id")

	b.click("#history-link")
	b.typeText("rule", "unknown")
	b.click("#download-history")
	b.waitForText("#download-status", "No such rule")
	b.typeText("rule", "first\r")
	b.waitForText("#interval-page", "first north 30 A")
	assert.Empty(t, strings.TrimSpace(b.getText("#download-status")))
}

func TestDashboardPromisesNoEndOfAnExcessOnOnePhase(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 64, "a", "b")
	// After both leases, L1 still has 20 A under a cap of 10 A, although 44 A are released in all.
	depot.Chargers[0].Phases, depot.Chargers[0].FallbackAmps = []int{1}, 20
	depot.Chargers[1].Phases, depot.Chargers[1].FallbackAmps = []int{2}, 0
	c := startUnverifiedCluster(t, depot)
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	for _, chargerID := range []string{"a", "b"} {
		c.setLinkLoss(chargerID, 1)
	}
	c.runCLI("rule set cap --tier safety --depot north --max-amps 10")
	b.waitForText(getRowSelector("rules", "cap"), "Waiting may not help")
}
