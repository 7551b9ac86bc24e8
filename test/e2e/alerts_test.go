package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
)

const (
	firingAlerts   = `ALERTS{alertstate="firing"}`
	criticalAlerts = `ALERTS{alertstate="firing", severity="critical"}`
	// pastAlerts has every alert that has fired during the test.
	pastAlerts = `max_over_time(ALERTS{alertstate="firing"}[1h])`
)

func readAlertRules(t *testing.T) string {
	content, err := os.ReadFile("../../deploy/prometheus/alerts.yml")
	require.NoError(t, err)
	return string(content)
}

// startClusterWithExceededTotal has base loads of 80 A under the total "feeder" of 60 A and the total "roomy" of 500 A.
func startClusterWithExceededTotal(t *testing.T) *testCluster {
	depots := []topology.Depot{newDepot("north", 63, "north-1"), newDepot("south", 63, "south-1")}
	for _, depot := range depots {
		depot.Circuits[0].MaxBaseLoadAmps = 40
	}
	c := startUnverifiedCluster(t, depots...)
	for ruleID, amps := range map[string]int{"feeder": 60, "roomy": 500} {
		c.putRule(ruleID, object{"tier": "safety", "scope": object{"fleet": true}, "total_max_amps": amps})
	}
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		waitUntil(t, func() error {
			series := regexp.MustCompile(`(?m)^ampgrant_store_total_exceeded.*`).FindAllString(fetchMonitorPage(t, store, "/metrics"), -1)
			if !slices.Equal(series, []string{`ampgrant_store_total_exceeded{rule="feeder"} 1`}) {
				return fmt.Errorf("%s exports %q, expected one series for feeder", store.Name, series)
			}
			return nil
		})
	}
	return c
}

func TestAlertRulesNameOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	c := startClusterWithExceededTotal(t)
	isExported := map[string]bool{}
	for _, node := range c.GetNodes() {
		for _, name := range regexp.MustCompile(`(?m)^\w+`).FindAllString(fetchMonitorPage(t, node, "/metrics"), -1) {
			isExported[name] = true
		}
	}
	names := regexp.MustCompile(`ampgrant_\w+`).FindAllString(readAlertRules(t), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		// A series for one depot exists only during its problem. Package depotmetrics tests those, site_test.go those of sites, and package archive the lag.
		assert.True(t, isExported[name] || regexp.MustCompile(`^ampgrant_(controller_depot|site|store_site)_`).MatchString(name) || name == "ampgrant_archive_lag_seconds", "no node exports %s", name)
	}
}

func TestEveryAlertHasItsRunbookEntry(t *testing.T) {
	t.Parallel()
	runbook, err := os.ReadFile("../../docs/runbook.md")
	require.NoError(t, err)
	entries := map[string]string{}
	for _, entry := range strings.Split(string(runbook), "\n## ")[1:] {
		heading, _, _ := strings.Cut(entry, "\n")
		entries[strings.NewReplacer(" ", "-", "'", "", ",", "").Replace(strings.ToLower(heading))] = entry
	}
	alerts := regexp.MustCompile(`(?s)alert: (\w+).*?runbook: docs/runbook.md#(\S+)`).FindAllStringSubmatch(readAlertRules(t), -1)
	require.Len(t, alerts, strings.Count(readAlertRules(t), "- alert:"))
	for _, alert := range alerts {
		assert.Contains(t, entries[alert[2]], "`"+alert[1]+"`", "entry %q of %v", alert[2], slices.Sorted(maps.Keys(entries)))
	}
}

// alternateCap changes a depot's cap until the test ends, so that some excess is nearly always present.
func (c *testCluster) alternateCap(depotID string, amps ...int) {
	var writer sync.WaitGroup
	c.t.Cleanup(writer.Wait)
	writer.Go(func() {
		for index := 0; c.t.Context().Err() == nil; index++ {
			url := c.APIURL + "/v1/rules/alternating?wait=enforced&timeout=2s"
			// A failed write only makes the depot less busy for a moment.
			_ = c.Request(c.t.Context(), http.MethodPut, url, newDepotCap(depotID, amps[index%len(amps)]), nil)
		}
	})
}

func TestPrometheusAlertsNameOnlyTheDepotsWithALastingProblem(t *testing.T) {
	t.Parallel()
	findPrometheus(t)
	c := startUnverifiedCluster(t, newDepot("busy", 64, "b1", "b2"), newDepot("blocked", 64, "k1", "k2"), newDepot("offline", 64, "o1", "o2"))
	require.NoError(t, c.Request(t.Context(), http.MethodPut, c.APIURL+"/v1/depots/planned", newDepot("planned", 64, "p1"), nil))
	c.plug("b1", "b2", "k1", "k2", "o1")
	c.waitForLimits(limits{"b1": 32, "b2": 32, "k1": 32, "k2": 32, "o1": 32})
	p := startPrometheus(t, c)

	for _, chargerID := range []string{"b1", "b2"} {
		c.patchCharger(chargerID, object{"apply_delay_ms": 200})
	}
	c.alternateCap("busy", 60, 50, 40, 30, 20)
	for _, chargerID := range []string{"k1", "o1", "o2"} {
		c.setLinkLoss(chargerID, 1)
	}
	c.putRule("below-fallback", newChargerCap("k1", 0))
	expected := []string{"AmpgrantCapNotEnforced blocked", "AmpgrantDepotOffline offline"}
	p.waitForSeries(firingAlerts, expected...)

	for _, chargerID := range []string{"k1", "o1", "o2"} {
		c.setLinkLoss(chargerID, 0)
	}
	p.waitForSeries(firingAlerts)
	p.waitForSeries(pastAlerts, expected...)
}

func TestPrometheusAlertsFollowFaultsOfWholeRoles(t *testing.T) {
	t.Parallel()
	findPrometheus(t)
	network := proxy.NewNetwork()
	t.Cleanup(network.Close)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: binary, Directory: t.TempDir(),
		Fleet: &topology.Fleet{Depots: []topology.Depot{newDepot("north", 64, "n1"), newDepot("south", 64, "s1")}},
		StartProxy: func(node *localcluster.Node) (string, error) {
			return network.StartProxy(node.ListenAddress, node.SourceAddress)
		},
	})
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, apiClient: &apiClient{t: t, url: cluster.APIURL, bearer: cluster.Tokens[token.RoleAdmin]}, t: t}
	t.Cleanup(c.stopAndVerify)
	p := startPrometheus(t, c)
	controllers := c.GetNodes(localcluster.RoleController)
	disconnectFromStores := func(node *localcluster.Node) (reconnect func()) {
		var links []proxy.Link
		for _, store := range c.GetNodes(localcluster.RoleStore) {
			links = append(links, proxy.Link{From: node.SourceAddress, To: store.SourceAddress}, proxy.Link{From: store.SourceAddress, To: node.SourceAddress})
		}
		return network.BlockLinks(links)
	}
	applyToRoles := func(action func(*localcluster.Node) error, roles ...localcluster.Role) {
		for _, node := range c.GetNodes(roles...) {
			require.NoError(t, action(node))
		}
	}

	reconnectFirst := disconnectFromStores(controllers[0])
	p.waitForSeries(pastAlerts, "AmpgrantControllerUnconfirmed controller-1")
	reconnectSecond := disconnectFromStores(controllers[1])
	p.waitForSeries(criticalAlerts, "AmpgrantUnownedDepots")
	reconnectFirst()
	reconnectSecond()
	p.waitForSeries(firingAlerts)

	applyToRoles((*localcluster.Node).Kill, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
	p.waitForSeries(criticalAlerts, "AmpgrantUnownedDepots", "AmpgrantNoGateway", "AmpgrantNoAPI")
	applyToRoles((*localcluster.Node).Start, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
	for _, store := range c.GetNodes(localcluster.RoleStore)[1:] {
		require.NoError(t, store.Kill())
	}
	p.waitForSeries(criticalAlerts, "AmpgrantNoQuorum")
}
