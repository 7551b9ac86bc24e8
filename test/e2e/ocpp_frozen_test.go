package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// journal/bugs/ocpp-open.md says why this is open. A slow machine only lengthens the delay.
func TestOCPPChargerOfAFrozenGatewayIsCutWithinASecond(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "a")
	useOCPP(depot, 0, leased)
	c := startCluster(t, depot)
	c.plug("a")
	c.requireCapApplies(20)
	gateways, address := c.GetNodes(localcluster.RoleGateway), c.getCharger("a").Gateway
	index := slices.IndexFunc(gateways, func(node *localcluster.Node) bool { return node.OCPPAddress == address })
	require.GreaterOrEqual(t, index, 0, address)

	pausedAt := time.Now()
	require.NoError(t, gateways[index].Pause())
	c.putRule("cap", newDepotCap("north", 10))
	c.waitForLimits(limits{"a": 10})
	var failure error
	if delay := time.Since(pausedAt); delay > time.Second {
		failure = fmt.Errorf("the cut has taken %v", delay)
	}
	require.NoError(t, gateways[index].Resume())
	knownbug.ExpectFailure(t, "ocpp-frozen-gateway", "the cut has taken", failure)
}
