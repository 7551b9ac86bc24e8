package e2e

import (
	"net/http/httptest"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func TestControllersTakeOverFromADeadSite(t *testing.T) {
	t.Parallel()
	depot := newSiteDepot("a", "b", "van")
	useOCPP(depot, 2, leased)
	depot.Circuits[0].RatingAmps = 120
	c := startSiteCluster(t, localcluster.Config{HistoryDirectory: t.TempDir()}, depot)
	c.plug("a", "van")
	c.waitForLimits(limits{"a": maxAmps, "van": maxAmps})

	c.recordMarker(history.MarkerFaultStart)
	require.NoError(t, c.site.Kill())
	c.waitForOutput("status north", `(?s)controller-\d.*The central controllers have run north since`)
	c.plug("b")
	// The offline limit is 72 A, of which the OCPP charger may get its maximum from the site.
	c.waitForLimits(limits{"a": (72 - maxAmps) / 2, "b": (72 - maxAmps) / 2})
	c.rebootCharger("b", 0)
	c.putRule("cap", newDepotCap("north", 66))
	c.waitForLimits(limits{"a": (66 - maxAmps) / 2, "b": (66 - maxAmps) / 2})
	c.waitForOutput("rule status cap", "enforced")
	c.waitForOutput("cluster status", "The central controllers have run depot north since")
	leader, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	assert.Contains(t, fetchMonitorPage(t, leader, "/metrics"), `ampgrant_store_site_takeover_since_timestamp_seconds{depot="north"} 1`)

	require.NoError(t, c.site.Start())
	c.waitForLimits(limits{"a": 22, "b": 22, "van": 22})
	c.waitForOwner("site-north")
	c.recordMarker(history.MarkerFaultEnd)
	assert.NotContains(t, c.runCLI("status"), "central controllers")
}

// The central controllers serve the native charger before the spool is sent. The OCPP charger cannot be taken over.
func TestSiteSendsItsRecordsAfterATakeover(t *testing.T) {
	t.Parallel()
	depot := newSiteDepot("a", "van")
	useOCPP(depot, 1, leased)
	c := startSiteCluster(t, localcluster.Config{}, depot)
	receiver := &eventReceiver{t: t}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	defer c.startWebhookRelay(webhook.URL, filepath.Join(t.TempDir(), "cursor"))()
	c.plug("a")
	c.waitForSessions("running 0")
	receiver.waitForEvents("vehicle.plugged a")

	repair := c.network.BlockLinks(bench.ListUplinks(c.Cluster, c.site))
	c.patchCharger("a", object{"session_energy_wh": 2500, "demand_max_amps": 0})
	c.patchCharger("van", object{"connector_fault": "GroundFailure"})
	time.Sleep(2 * accounting.CollectionPeriod) // A report from before the changes could pass for their own.
	c.waitForSpool(1)
	require.NoError(t, c.site.Kill())
	c.patchCharger("a", object{"session_energy_wh": 0, "demand_max_amps": maxAmps})
	c.patchCharger("van", object{"connector_fault": ""})
	c.waitForOutput("status north", `The central controllers have run north since`)
	c.patchCharger("a", object{"session_energy_wh": 4000, "demand_max_amps": 0})
	c.waitForSessions("finished 4000")

	repair()
	require.NoError(t, c.site.Start())
	c.waitForSessions("finished 2500", "finished 4000")
	receiver.waitForEvents("charger.faulted van Connector.Problem", "charger.fault_ended van Connector.Problem")
	assert.Equal(t, 1, receiver.countEvents("charger.faulted van Connector.Problem"))
	assert.Contains(t, c.runCLI("energy north"), "the chargers of north reported 6.5 kWh")
}
