package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// replaceInStatus edits the JSON of status responses, for states that a test cannot cause quickly.
func (p *faultyProxy) replaceInStatus(oldAndNewTexts ...string) {
	p.setFault(func(w http.ResponseWriter, r *http.Request, api http.Handler) {
		if !strings.HasSuffix(r.URL.Path, "status") && r.URL.Path != "/v1/depots" {
			api.ServeHTTP(w, r)
			return
		}
		response := httptest.NewRecorder()
		api.ServeHTTP(response, r)
		w.WriteHeader(response.Code)
		fmt.Fprint(w, strings.NewReplacer(oldAndNewTexts...).Replace(response.Body.String()))
	})
}

func TestDashboardAdvisesIsolatingOnlyTheChargerThatIsUnreachable(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 64, "healthy", "silent")
	depot.Chargers[0].SettleSeconds = new(int32(20))
	c := startUnverifiedCluster(t, depot)
	c.plug("healthy", "silent")
	c.waitForLimits(limits{"healthy": 32, "silent": 32})
	b.openDashboard(c, c.APIURL+"/#/depots/north")
	c.setLinkLoss("silent", 1)
	c.runCLI("rule set fire --tier safety --depot north --max-amps 0")
	b.waitForText(getRowSelector("rules", "fire"), "Reconnect silent, or have them isolated. No action is needed for healthy")
}

func TestDashboardShowsBaseLoadsWarningsAndAStoppedController(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "a"))
	c.runCLI("rule set curtail --tier utility --depot north --max-amps 10")
	proxy := startProxy(t, c.APIURL)
	proxy.replaceInStatus(
		`"status":"enforced"`, `"status":"enforced","base_load_excesses":[{"depot":"north","circuit":"main","cap_amps":10,"base_load_amps":30,"source":"stale"}]`,
		`"cap_rule":`, `"base_load":{"amps":[30,30,30],"max_amps":20,"source":"stale","above_max":true},"cap_rule":`,
		`"protocol":`, `"reboot_amps":0,"warning":"sends no samples","protocol":`)
	b := startBrowser(t)
	b.openDashboard(c, proxy.URL+"/#/depots/north")
	b.waitForText("#rules", "exceeded by base load The base load alone is above the cap")
	b.waitForText("#circuits", "The last reading was above the maximum of 20 A.")
	b.waitForText("#chargers", "0 after a reboot")
	b.waitForText("#charger-problems .warning", "a sends no samples.")

	proxy.replaceInStatus(`"condition":"ok"`, `"condition":"stopped"`)
	b.waitForText("#freshness", "old figures")
	assert.Equal(t, "grayscale(1)", b.evaluate(`getComputedStyle(document.querySelector("#chargers")).filter`))
	b.click("#fleet-link")
	b.waitForText("#depots", "controller fault unknown")
	b.waitForText("#totals", "unknown in 1 depot")
}
