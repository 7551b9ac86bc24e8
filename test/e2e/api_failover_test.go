package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/internal/testbed/proxy"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestOneFailedAPINodeSpoilsNoRequest(t *testing.T) {
	t.Parallel()
	network := proxy.NewNetwork()
	t.Cleanup(network.Close)
	cluster, err := localcluster.Start(t.Context(), localcluster.Config{
		Binary: binary, Directory: t.TempDir(), APICount: 2, StoreCount: 1,
		Fleet: &topology.Fleet{Depots: []topology.Depot{newDepot("north", 64, "n1")}},
		StartProxy: func(node *localcluster.Node) (string, error) {
			return network.StartProxy(node.ListenAddress, node.SourceAddress)
		},
	})
	require.NoError(t, err)
	c := &testCluster{Cluster: cluster, apiClient: &apiClient{t: t}, t: t}
	t.Cleanup(c.stopAndVerify)
	failed, servers := c.GetNodes(localcluster.RoleAPI)[:1], c.GetNodes(localcluster.RoleStore, localcluster.RoleController)

	reconnect := network.BlockLinks(slices.Concat(localcluster.ListLinks(failed, servers), localcluster.ListLinks(servers, failed)))
	c.checkRequestsPassFirstAPINode("just-cut-off")
	waitUntil(t, func() error {
		if c.Request(t.Context(), http.MethodGet, c.APIURL+"/readyz", nil, nil) == nil {
			return errors.New("api-1 has not noticed that it is cut off")
		}
		return nil
	})
	bearer := c.checkRequestsPassFirstAPINode("long-cut-off")
	_, err = (&client.Client{BaseURL: c.APIURL, Token: bearer, MaxAttempts: 1}).GetOwnToken(t.Context())
	assert.True(t, client.HasStatus(err, http.StatusServiceUnavailable), "a balancer repeats a 503, but no 401: %v", err)
	reconnect()

	require.NoError(t, failed[0].Pause())
	c.checkRequestsPassFirstAPINode("frozen")
}

// checkRequestsPassFirstAPINode creates an admin token on api-2, and returns it. Each
// request then starts at api-1, as that of a CLI command does.
func (c *testCluster) checkRequestsPassFirstAPINode(tokenID string) (bearer string) {
	t, ctx, admin := c.t, newWaitContext(c.t), c.Tokens[token.RoleAdmin]
	healthyURL := c.GetAPIURL(c.GetNodes(localcluster.RoleAPI)[1])
	newClient := func(bearer string) *client.Client { return client.New(c.APIURL, bearer, healthyURL) }

	created, err := newClient(admin).CreateToken(ctx, client.TokenSpec{ID: tokenID, Role: token.RoleAdmin})
	require.NoError(t, err, tokenID)
	cut := client.Rule{Tier: client.TierSafety, Scope: client.Scope{Depot: "north"}, MaxAmps: new(int32(10))}
	result, err := newClient(created.Bearer).PutRule(ctx, tokenID, cut, client.WriteOptions{WaitTimeout: waitTimeout})
	require.NoError(t, err, tokenID)
	assert.Equal(t, client.RuleEnforced, result.Status, tokenID)

	tokens, err := newClient(admin).ListTokens(ctx)
	require.NoError(t, err, tokenID)
	assert.True(t, slices.ContainsFunc(tokens.Tokens, func(listed client.Token) bool { return listed.ID == tokenID }), tokenID)
	var backup bytes.Buffer
	require.NoError(t, newClient(admin).DownloadBackup(ctx, &backup), tokenID)
	assert.Contains(t, backup.String(), tokenID)
	status, err := newClient(admin).GetCluster(ctx)
	require.NoError(t, err, tokenID)
	assert.True(t, status.HasQuorum, tokenID)
	depots, err := newClient(admin).ListDepots(ctx)
	require.NoError(t, err, tokenID)
	assert.True(t, depots.Depots[0].HasFigures(), tokenID)

	err = newClient(admin).ForgetNode(ctx, "gateway-1")
	assert.True(t, client.HasStatus(err, http.StatusConflict), "%s: only the store knows that the gateway runs: %v", tokenID, err)
	_, err = newClient(created.Bearer + "x").GetOwnToken(ctx)
	assert.True(t, client.HasStatus(err, http.StatusUnauthorized), "%s: %v", tokenID, err)
	return created.Bearer
}
