package e2e

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// signStatusToken uses the key of the first api node.
func (c *testCluster) signStatusToken() string {
	return strings.TrimSpace(c.runCLI("token sign --credentials", c.GetFiles().GetCredentialsPath("api-1")))
}

// startClusterWithProxies puts a proxy in front of each node.
func startClusterWithProxies(t *testing.T, config localcluster.Config) (*testCluster, *proxy.Network) {
	network := proxy.NewNetwork()
	t.Cleanup(network.Close)
	config.StartProxy = func(node *localcluster.Node) (string, error) {
		return network.StartProxy(node.ListenAddress, node.SourceAddress)
	}
	return startClusterWithConfig(t, config), network
}

func TestRevokedTokenReadsNothingOnANodeThatIsCutOffWithTheControllers(t *testing.T) {
	t.Parallel()
	c, network := startClusterWithProxies(t, localcluster.Config{APICount: 2, StoreCount: 1, Fleet: &topology.Fleet{Depots: []topology.Depot{newDepot("north", 64, "n1")}}})
	api, stores := c.GetNodes(localcluster.RoleAPI)[1], c.GetNodes(localcluster.RoleStore)
	newClient := func(bearer string) *client.Client {
		return &client.Client{BaseURL: c.GetAPIURL(api), Token: bearer, MaxAttempts: 1}
	}
	viewer := newClient(c.Tokens[token.RoleViewer])
	waitUntil(t, func() error { _, err := viewer.ListDepots(t.Context()); return err })

	isolated := append(c.GetNodes(localcluster.RoleController), api)
	reconnect := network.BlockLinks(slices.Concat(localcluster.ListLinks(isolated, stores), localcluster.ListLinks(stores, isolated)))
	result, err := client.New(c.APIURL, c.Tokens[token.RoleAdmin]).RevokeToken(t.Context(), token.RoleOperator, client.WriteOptions{})
	require.NoError(t, err)
	assert.Positive(t, *result.CompletesInSeconds)
	c.runCLI("token revoke", token.RoleViewer)

	_, err = viewer.ListDepots(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusServiceUnavailable), err)
	assert.ErrorContains(t, err, "ampgrant token sign")
	signer := newClient(c.signStatusToken())
	waitUntil(t, func() error { _, err := signer.GetDepotStatus(t.Context(), "north"); return err })

	reconnect()
	waitUntil(t, func() error { _, err := newClient(c.Tokens[token.RoleAdmin]).ListTokens(t.Context()); return err })
	_, err = viewer.ListDepots(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusUnauthorized), err)
}
