package e2e

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// waitForProblems waits until the cluster's status has each of the expected problems, or none.
func (c *testCluster) waitForProblems(expected ...string) (status client.ClusterStatus) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		status = client.ClusterStatus{}
		if err := c.Request(c.t.Context(), http.MethodGet, c.APIURL+"/v1/cluster", nil, &status); err != nil {
			return err
		}
		isMissing := func(problem string) bool { return !slices.Contains(status.Problems, problem) }
		if status.Healthy != (len(expected) == 0) || slices.ContainsFunc(expected, isMissing) {
			return fmt.Errorf("expected the problems %q, actual %+v", expected, status)
		}
		return nil
	})
	return status
}

func TestClusterStatusNamesEveryNodeThatIsDown(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"), newDepot("south", 64, "b"))
	controllers, gateways := c.GetNodes(localcluster.RoleController), c.GetNodes(localcluster.RoleGateway)
	status := c.waitForProblems()
	assert.Len(t, status.Gateways, len(gateways))
	assert.Equal(t, []client.NodeStatus{{Name: "api-1", Reachable: true, Version: wire.Version}}, status.APIs)
	assert.Equal(t, wire.Version, status.ClusterVersion)
	assert.Contains(t, c.runRefusedCLI("cluster forget gateway-1"), "is running")
	waitUntil(t, func() error {
		var backup strings.Builder
		require.NoError(t, client.New(c.APIURL, c.Tokens[token.RoleAdmin]).DownloadBackup(t.Context(), &backup))
		if !strings.Contains(backup.String(), "gateway-1") {
			return errors.New("gateway-1 is not yet in the replicated state")
		}
		return nil
	})

	require.NoError(t, controllers[0].Kill())
	require.NoError(t, gateways[0].Pause())
	c.waitForProblems("The controller node controller-1 is down.", "The gateway node gateway-1 is down.")
	c.waitForOutput("cluster status", `(?s)Healthy: no.*controller-1 +\S* +0 +no.*gateway-1 +no`)
	require.NoError(t, gateways[0].Kill())
	c.runCLI("cluster forget gateway-1")
	c.runCLI("cluster forget controller-1")
	assert.Len(t, c.waitForProblems().Controllers, 1)

	require.NoError(t, controllers[1].Kill())
	assert.Equal(t, 2, c.waitForProblems("Depots without a live controller: 2 of 2.").UnownedDepotCount)
}

func TestStatusAndOverrideAfterAPowerLossWithOneStoreGone(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	stores := c.GetNodes(localcluster.RoleStore)
	behind, best := stores[0], stores[1]
	c.plug("a")
	require.NoError(t, behind.Kill())
	version := c.putRule("only-on-two-disks", newChargerCap("a", 20))
	c.runCLI("token revoke", token.RoleViewer)
	api := c.GetNodes(localcluster.RoleAPI)[0]
	for _, node := range []*localcluster.Node{stores[1], stores[2], api} {
		require.NoError(t, node.Kill())
	}
	for _, store := range []*localcluster.Node{behind, best} {
		require.NoError(t, os.RemoveAll(store.RuntimeDirectory))
		require.NoError(t, store.Start())
	}
	require.NoError(t, api.Start())

	signer := client.New(c.APIURL, c.signStatusToken())
	waitUntil(t, func() error {
		status, err := signer.GetCluster(t.Context())
		if err == nil && (status.HasQuorum || !slices.Contains(status.Problems, "The store node store-3 is down.")) {
			return fmt.Errorf("expected no quorum and store-3 down, actual %+v", status)
		}
		return errors.Join(err, c.Request(t.Context(), http.MethodGet, c.APIURL+"/readyz", nil, nil))
	})
	assert.Error(t, c.Request(t.Context(), http.MethodGet, c.APIURL+"/v1/cluster", nil, nil), "only a status token works")
	waitUntil(t, func() error {
		if _, err := client.New(c.APIURL, c.Tokens[token.RoleViewer]).GetCluster(t.Context()); err == nil {
			return fmt.Errorf("the token that %s knows to be revoked is accepted", best.Name)
		}
		for _, store := range []*localcluster.Node{behind, best} {
			if ends, _ := os.ReadFile(filepath.Join(store.DataDirectory, "log-ends.json")); strings.Count(string(ends), "term") < 2 {
				return fmt.Errorf("%s has recorded the log ends %q", store.Name, ends)
			}
		}
		return nil
	})

	require.NoError(t, behind.Kill())
	require.NoError(t, best.Kill())
	assert.Contains(t, c.runRefusedCLI("cluster override --confirm-stopped", behind.DataDirectory), "store-2 has a better log")
	const storeUserID = 12345
	isRoot := os.Geteuid() == 0
	if isRoot {
		require.NoError(t, os.Chown(best.DataDirectory, storeUserID, storeUserID))
	}
	output := c.runCLI("cluster override --confirm-stopped", best.DataDirectory)
	assert.Contains(t, output, "may be lost")
	require.NoError(t, filepath.Walk(best.DataDirectory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && isRoot {
			assert.EqualValues(t, storeUserID, info.Sys().(*syscall.Stat_t).Uid, path)
		}
		return err
	}))
	require.NoError(t, best.Start())
	require.NoError(t, api.WaitUntilReady(newWaitContext(t)))
	c.runCLI("token enable admin --token-file", writeRecoveryToken(t, output))
	assert.Equal(t, version, c.listRuleVersions()["only-on-two-disks"])
}
