package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

func TestChargersRefuseTheOldCredentialsOfALeakedGateway(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a")
	gateways := c.GetNodes(localcluster.RoleGateway)
	leaked, other := gateways[0], gateways[1]
	credentials, oldCopy, newCopy := c.GetFiles().GetCredentialsPath(leaked.Name), t.TempDir(), filepath.Join(t.TempDir(), "new")
	require.NoError(t, os.CopyFS(oldCopy, os.DirFS(credentials)))
	require.NoError(t, leaked.Kill())
	waitForMetric := func(node *localcluster.Node, name string, minimum float64) {
		waitUntil(t, func() error {
			if actual := sumNodeMetric(t, node, name); actual < minimum {
				return fmt.Errorf("%s of %s is %v, expected at least %v", name, node.Name, actual, minimum)
			}
			return nil
		})
	}
	waitForMetric(other, "ampgrant_gateway_connections", 2)

	assert.Contains(t, c.runInit("renew --leaked", leaked.Name), "native chargers refuse")
	waitForMetric(other, "ampgrant_gateway_reauthentications_total", 2)
	waitForMetric(other, "ampgrant_gateway_connections", 2)
	c.requireCapApplies(20)

	require.NoError(t, os.Rename(credentials, newCopy))
	require.NoError(t, os.Rename(oldCopy, credentials))
	require.NoError(t, other.Kill())
	require.NoError(t, leaked.Start())
	waitForLogLines(t, leaked, `"handshake failed".*"cause":"refused_by_peer"`, 1)
	assert.Zero(t, sumNodeMetric(t, leaked, "ampgrant_gateway_connections"))

	require.NoError(t, leaked.Kill())
	require.NoError(t, os.RemoveAll(credentials))
	require.NoError(t, os.Rename(newCopy, credentials))
	require.NoError(t, leaked.Start())
	c.requireCapApplies(21)
}
