package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestDashboardReloadsAtAnEventInsteadOfPolling(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	b.openDashboard(c, c.APIURL)
	b.evaluate(`window.ruleRequestTimes = [], window.fetch = new Proxy(fetch, {apply(send, self, parameters) {
		if (parameters[0].startsWith("v1/rules?")) ruleRequestTimes.push(performance.now());
		return send(...parameters);
	}})`)
	b.click("#rules-link")
	b.waitForCondition("performance.now() - ruleRequestTimes.at(-1) > 7000")
	assert.Equal(t, "live", b.getText("#freshness .ok"), "although the list is older than a polled one may be")

	requestCount := b.evaluate("ruleRequestTimes.length")
	c.putRule("curtailment", newDepotCap("north", 20))
	b.waitForText("#rules", "curtailment")
	gapMS, err := strconv.Atoi(b.evaluate("Math.round(ruleRequestTimes[%[1]s] - ruleRequestTimes[%[1]s - 1])", requestCount))
	require.NoError(t, err)
	assert.Less(t, time.Duration(gapMS)*time.Millisecond, 16*time.Second, "the period without events")
}
