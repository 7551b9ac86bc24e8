package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestBouncingConnectorStopsItsNeighbourOnceForEachPause(t *testing.T) {
	t.Parallel()
	const minPause = 8 * time.Second
	depot := newDepot("north", 10, "a", "b")
	for index := range depot.Chargers {
		depot.Chargers[index].FallbackAmps = 0
	}
	depot.Chargers[1].MinPauseSeconds = new(int32(minPause.Seconds()))
	c := startCluster(t, depot)
	c.plug("b")
	c.waitForLimits(limits{"b": 10})

	start := time.Now()
	c.plug("a")
	c.waitForLimits(limits{"a": 10, "b": 0})
	for _, amps := range []int32{0, 32, 0, 32, 0} {
		c.patchCharger("a", object{"demand_max_amps": amps})
		time.Sleep(100 * time.Millisecond)
	}
	if output := c.runCLI("explain b"); time.Since(start) < minPause {
		require.Contains(t, output, "a paused vehicle is not restarted")
	}
	c.waitForLimits(limits{"b": 10})
	require.GreaterOrEqual(t, time.Since(start), minPause)
}

func TestChargerThatIgnoresItsLimitCountsAtItsMaximumUntilItIsReset(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "ocpp", "native")
	useOCPP(depot, 0, topology.OCPPModel{Trust: topology.TrustLeased})
	c := startUnverifiedCluster(t, depot)
	c.patchCharger("ocpp", object{"meter_period_ms": 500})
	c.plug("ocpp")
	c.waitForLimits(limits{"ocpp": 32})

	c.patchCharger("ocpp", object{"profile_fault": "ignore"})
	c.plug("native")
	c.waitForOutput("status north", `ocpp draws more than its limit`)
	c.waitForLimits(limits{"native": 8})

	c.patchCharger("ocpp", object{"profile_fault": "none"})
	c.waitForLimits(limits{"ocpp": 20, "native": 8})
	time.Sleep(time.Second)
	c.runCLI("topology reset ocpp")
	c.waitForLimits(limits{"ocpp": 20, "native": 20})
	require.Contains(t, c.runRefusedCLI("topology reset ocpp"), "nothing to reset")
}
