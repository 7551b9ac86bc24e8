package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newOfflineDepot returns a depot of 100 A whose chargers have no configured fallback.
func newOfflineDepot(offlinePercent int32, chargerIDs ...string) topology.Depot {
	depot := removeFallbacks(newDepot("north", 100, chargerIDs...))
	depot.OfflinePercent = &offlinePercent
	return depot
}

func (c *testCluster) waitForOfflineStatus(isExpected func(*client.OfflineStatus) bool) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		status, err := c.getStatusOfNorth()
		if err == nil && (status.Offline == nil || !isExpected(status.Offline)) {
			return fmt.Errorf("the offline status is %+v", status.Offline)
		}
		return err
	})
}

func (c *testCluster) waitForOwnerMetric(linePrefix string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		for _, node := range c.GetNodes(localcluster.RoleController) {
			if strings.Contains(fetchMonitorPage(c.t, node, "/metrics"), "\n"+linePrefix) {
				return nil
			}
		}
		return fmt.Errorf("no metric of a controller starts with %s", linePrefix)
	})
}

func TestVehiclesKeepTheOfflineLimitThroughAnOutage(t *testing.T) {
	t.Parallel()
	depot := newOfflineDepot(40, "a", "b", "idle")
	useOCPP(depot, 1, leased)
	c := startCluster(t, depot)
	c.plug("a", "b")
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
	c.waitForOfflineStatus(func(status *client.OfflineStatus) bool {
		return status.KeptAmps == 40 && c.getCharger("a").FallbackAmps == 20
	})
	c.waitForOwnerMetric(`ampgrant_controller_depot_offline_kept_amps{depot="north"} 40`)

	for _, id := range []string{"a", "b", "idle"} {
		c.setLinkLoss(id, 1)
	}
	// A reboot ends the lease at once.
	c.rebootCharger("a", 0)
	c.waitForLimits(limits{"a": 20, "idle": 0})
}

func TestStatusNamesAnOfflineDepot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newOfflineDepot(40, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	c.setLinkLoss("a", 1)
	c.waitForOutput("status north", `north has been offline since .*, and may draw`)
	c.waitForOwnerMetric(`ampgrant_controller_depot_offline_since_timestamp_seconds{depot="north"} 1`)

	c.setLinkLoss("a", 0)
	c.waitForOfflineStatus(func(status *client.OfflineStatus) bool { return status.Since.IsZero() })
}

func TestHigherOfflineLimitIsALoosening(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newOfflineDepot(40, "a"))
	higher := writeTopology(t, newOfflineDepot(60, "a"))
	assert.Contains(t, c.runRefusedCLI("topology apply -f", higher), "--allow-loosening")
	c.runCLI("topology apply --allow-loosening -f", higher)
	c.runCLI("topology apply -f", writeTopology(t, newOfflineDepot(20, "a")))
	c.waitForOfflineStatus(func(status *client.OfflineStatus) bool { return *status.LimitAmps == 20 })
}
