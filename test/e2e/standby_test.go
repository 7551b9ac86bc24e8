package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// waitForTwoPaths returns the gateway of the connection of charger "a", the cluster's only one.
func (c *testCluster) waitForTwoPaths() *localcluster.Node {
	c.t.Helper()
	gateways, index := c.GetNodes(localcluster.RoleGateway), -1
	waitUntil(c.t, func() error {
		view := c.getCharger("a")
		index = slices.IndexFunc(gateways, func(node *localcluster.Node) bool { return node.Address == view.Gateway })
		if index < 0 || view.StandbyGateway == "" || view.StandbyGateway == view.Gateway || c.sumMetric(localcluster.RoleController, "ampgrant_controller_two_path_chargers") != 1 {
			return fmt.Errorf("the owner does not have two paths to %+v", view)
		}
		return nil
	})
	return gateways[index]
}

func (c *testCluster) getStatusOfNorth() (status client.DepotStatus, err error) {
	err = c.call(http.MethodGet, "/v1/depots/north/status", nil, &status)
	return status, err
}

func TestCutsAndPlugEventsGoAroundAFrozenGateway(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a"))
	c.waitForLimits(limits{"a": fallbackAmps})
	home := c.waitForTwoPaths()
	require.NoError(t, home.Pause())
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	c.requireCapApplies(10)
	require.Equal(t, home.Address, c.getCharger("a").Gateway, "the charger has not had to reconnect")

	waitUntil(t, func() error {
		if view := c.getCharger("a"); view.Gateway == "" || view.Gateway == home.Address {
			return fmt.Errorf("%+v has not moved", view)
		}
		return nil
	})
	require.NoError(t, home.Resume())
	waitUntil(t, func() error {
		if view := c.getCharger("a"); view.Gateway != home.Address {
			require.True(t, view.Connected)
			return fmt.Errorf("%+v has not returned to %s", view, home.Address)
		}
		return nil
	})
	c.waitForTwoPaths()
}

func TestCutArrivesWhenAGatewayAndTheOwnerFreezeTogether(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	gateway := c.waitForTwoPaths()
	status, err := c.getStatusOfNorth()
	require.NoError(t, err)
	for _, node := range c.GetNodes() {
		if node == gateway || node.Name == status.Owner {
			require.NoError(t, node.Pause())
		}
	}
	c.requireCapApplies(10)
	require.Equal(t, gateway.Address, c.getCharger("a").Gateway, "the charger has not had to reconnect")
}

func TestStandbySessionDoesNotHideThatAChargerIsOff(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newDepot("north", 64, "a"))
	c.waitForTwoPaths()
	c.rebootCharger("a", time.Hour)
	start := time.Now()
	waitUntil(t, func() error {
		status, err := c.getStatusOfNorth()
		if err == nil && status.Chargers[0].Connected {
			err = fmt.Errorf("charger %+v is still connected", status.Chargers[0])
		}
		return err
	})
	require.Less(t, time.Since(start), 30*time.Second, "the idle timeout of 60 s must not be what ends the session")
}
