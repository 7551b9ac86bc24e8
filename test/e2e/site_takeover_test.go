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
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// After an attestation, the central controllers serve the native charger before the spool is sent. The OCPP charger does not reach them.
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
	c.patchCharger("van", object{"downlink_loss": 1, "uplink_loss": 1})
	c.waitForOutput("status north", `north has been offline since`)
	c.runCLI("cluster close-site north --confirm-off")
	c.waitForOutput("status north", `controller-\d`)
	c.patchCharger("a", object{"session_energy_wh": 4000, "demand_max_amps": 0})
	c.waitForSessions("finished 4000")

	repair()
	require.NoError(t, c.site.Start())
	c.waitForSessions("finished 2500", "finished 4000")
	c.patchCharger("van", object{"downlink_loss": 0, "uplink_loss": 0})
	receiver.waitForEvents("charger.faulted van Connector.Problem", "charger.fault_ended van Connector.Problem")
	assert.Equal(t, 1, receiver.countEvents("charger.faulted van Connector.Problem"))
	assert.Contains(t, c.runCLI("energy north"), "the chargers of north reported 6.5 kWh")
}
